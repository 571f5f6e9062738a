//! Publishes each bid of another shard's carriers in its own shard's log, where it would count twice, or
//! count after its own shard has closed. The submissions carry the carriers' valid signatures.

use std::collections::BTreeSet;

use tally_protocol::{ItemId, ItemKind, Submission};
use tally_replica::Batch;

use super::{Behaviour, Context};
use crate::fixture::get_carrier_key;

#[derive(Default)]
pub(super) struct MisroutedBids {
    seen_ids: BTreeSet<ItemId>,
}

impl Behaviour for MisroutedBids {
    fn poll(&mut self, context: &mut Context) {
        if self.seen_ids.len() == context.record.items.len() {
            return;
        }
        let items = context.record.items.iter();
        let submissions = items
            .filter(|(id, facts)| {
                self.seen_ids.insert(**id)
                    && facts.log != context.log
                    && facts.kind == ItemKind::Bid
            })
            .filter_map(|(_, facts)| {
                let (key, items) = (
                    get_carrier_key(facts.carrier_index),
                    [facts.content.item.clone()],
                );
                Submission::sign(
                    context.round_committee,
                    key,
                    ItemKind::Bid,
                    context.round,
                    &items,
                )
                .ok()
            });
        for submissions in Vec::from_iter(submissions).chunks(Batch::MAX_ITEMS) {
            context.publish_batch(
                context.peers(),
                Batch::from_submissions(ItemKind::Bid, submissions.to_vec()),
            );
        }
    }
}
