//! Answers every client at once with a signed refusal. The replica still admits the submission, so
//! a client that believed the refusal would find a refused bid counted.

use rand::RngExt;
use tally_protocol::{Answer, Answers, Reason, Refusal, RefusalScope};
use tally_replica::Request;

use super::{Behaviour, Context};

#[derive(Default)]
pub(super) struct FalseRefusal;

impl Behaviour for FalseRefusal {
    fn answer_request(&mut self, context: &mut Context, request: &Request) -> Option<Answers> {
        let (round, kind, ids) = match request {
            Request::Submit(submission) => {
                let header = submission.header();
                (header.round, header.kind, &header.item_ids)
            }
            Request::Query { round, query } => (*round, query.kind, &query.ids),
        };
        let (reason, scope) = match request {
            Request::Submit(submission) if context.random.random() => (
                Reason::BadSignature,
                RefusalScope::Submission(submission.id(), Reason::BadSignature),
            ),
            _ => (
                Reason::Late,
                RefusalScope::Items(kind, ids.iter().map(|id| (*id, Reason::Late)).collect()),
            ),
        };
        context.count_action();
        let items = ids
            .iter()
            .map(|id| (*id, Answer::Refused(reason)))
            .collect();
        Some(Answers {
            items,
            refusal: Some(context.sign(Refusal { round, scope })),
            storage: None,
            ..Default::default()
        })
    }
}
