//! Builds a node's answers with its signed refusal, for the running round and for ended ones.

use tally_protocol::{
    Answer, Answers, Digest, ItemId, ItemKind, Reason, Refusal, RefusalScope, RoundId, Signed,
};

/// Why a node refuses every item of a request.
#[derive(Clone, Copy)]
pub(crate) enum Cause {
    Cancellation,
    /// The submission with this id is not authentic.
    Defect(Digest, Reason),
}

/// Builds the answers about items of one round and kind.
pub(crate) struct Refuser<F> {
    pub round: RoundId,
    pub kind: ItemKind,
    /// `None` if this node is not in the round's committee. It then refuses nothing.
    pub sign: Option<F>,
}

impl<F: FnOnce(Refusal) -> Signed<Refusal>> Refuser<F> {
    /// Signs the refusals without a receipt among `items`.
    pub fn sign_answers(self, items: Vec<(ItemId, Answer)>) -> Answers {
        let get_refusal = |(id, answer): &(ItemId, Answer)| match answer {
            Answer::Refused(reason) => Some((*id, *reason)),
            Answer::Duplicate { .. } => Some((*id, Reason::Duplicate)),
            _ => None,
        };
        let (kind, refused) = (
            self.kind,
            Vec::from_iter(items.iter().filter_map(get_refusal)),
        );
        let scope = (!refused.is_empty()).then_some(RefusalScope::Items(kind, refused));
        self.sign_scope(items, scope)
    }

    /// Refuses all of `ids`.
    pub fn refuse_items(self, ids: &[ItemId], cause: Cause) -> Answers {
        let create_items = |reason| {
            ids.iter()
                .map(|id| (*id, Answer::Refused(reason)))
                .collect()
        };
        match cause {
            Cause::Cancellation => self.sign_answers(create_items(Reason::RoundCancelled)),
            Cause::Defect(id, reason) => self.sign_scope(
                create_items(reason),
                Some(RefusalScope::Submission(id, reason)),
            ),
        }
    }

    fn sign_scope(self, mut items: Vec<(ItemId, Answer)>, scope: Option<RefusalScope>) -> Answers {
        for (_, answer) in items.iter_mut().filter(|_| self.sign.is_none()) {
            if matches!(answer, Answer::Refused(_)) {
                *answer = Answer::Unknown;
            }
        }
        let round = self.round;
        Answers {
            items,
            refusal: (self.sign.zip(scope)).map(|(sign, scope)| sign(Refusal { round, scope })),
            ..Answers::default()
        }
    }
}
