//! An entry node that lies about its screening. It omits valid bids from its batches, other ones for
//! each half of its peers, and tells clients that their bids are invalid.

use rand::RngExt;
use tally_protocol::{
    Answer, Answers, ItemKind, NodeSet, Reason, Refusal, RefusalScope, Submission,
};
use tally_replica::{Batch, Message, Request};

use super::{Behaviour, Context};

#[derive(Default)]
pub(super) struct FalseOmission;

impl Behaviour for FalseOmission {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        let batch = match &message {
            Message::Batch(batch)
                if batch.id().kind == Some(ItemKind::Bid) && recipients == context.peers() =>
            {
                batch
            }
            _ => return context.forward_message(recipients, message),
        };
        for half in context.split_peers(batch.bytes().len() as u64) {
            let omit_items = |submission: &Submission| {
                submission.retain_items(submission.items().map(|_| context.random.random()))
            };
            let submissions: Vec<_> = batch.submissions().iter().filter_map(omit_items).collect();
            if !submissions.is_empty() {
                context.publish_batch(half, Batch::from_submissions(ItemKind::Bid, submissions));
            }
        }
    }

    fn answer_request(&mut self, context: &mut Context, request: &Request) -> Option<Answers> {
        let Request::Submit(submission) = request else {
            return None;
        };
        let header = submission.header();
        let reason = if context.random.random() {
            Reason::InvalidProof
        } else {
            Reason::Duplicate
        };
        let ids = header.item_ids.iter().copied();
        let scope = RefusalScope::Items(header.kind, ids.clone().map(|id| (id, reason)).collect());
        context.count_action();
        Some(Answers {
            items: ids.map(|id| (id, Answer::Refused(reason))).collect(),
            refusal: Some(context.sign(Refusal {
                round: header.round,
                scope,
            })),
            storage: None,
            ..Default::default()
        })
    }
}
