//! Learns the earlier committees from peers, for a node whose committee file lacks them.

use std::sync::atomic::Ordering;

use tally_protocol::{Committee, RoundId};

use crate::Store;
use crate::client::{Client, STATE_TIMEOUT};
use crate::protocol::{Query, Reply};

impl<S: Store> Client<S> {
    /// Stores each earlier committee that a weak quorum of the peers reports.
    pub async fn backfill_chain(&self) {
        let (inventory, storage) = (&self.inventory, &self.inventory.storage);
        if !inventory.is_coordinator() {
            return;
        }
        let earliest = storage.get_chain().get_earliest_round();
        if earliest > RoundId(1) {
            let replies = self
                .ask_peers(self.peers, earliest, Query::Chain, STATE_TIMEOUT)
                .await;
            let reports: Vec<_> = (replies.into_iter())
                .filter_map(|(_, reply)| match reply {
                    Reply::Chain(text) => Committee::from_toml(&text).ok(),
                    _ => None,
                })
                .collect();
            let adopt_predecessors = |chain: &Committee| {
                let running = chain.find_committee(inventory.committee.id());
                chain.continue_chain(&running.unwrap_or(chain).adopt_predecessors(&reports))
            };
            if let Err(error) = storage.update_chain(adopt_predecessors) {
                return tracing::warn!(error = format!("{error:#}"), "cannot store the chain");
            }
            if storage.get_chain().get_earliest_round() < earliest {
                tracing::info!("learned of an earlier committee from peers");
            }
            if !self.is_quorum(reports.len()) {
                return;
            }
        }
        inventory
            .has_chain_quorum_read
            .store(true, Ordering::Relaxed);
    }
}
