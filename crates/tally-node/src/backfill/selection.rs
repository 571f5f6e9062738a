//! Restores the exchange's selection of re-listed lanes, for a round whose awards this node lacks.

use anyhow::Result;
use tally_protocol::{Committee, Digest, NodeId, NodeSet, RoundId, SelectionState, Statement};

use super::client::{Client, STATE_TIMEOUT};
use super::protocol::{Query, Reply};

impl Client {
    /// Merges the selection that `peers` have for `round`, and returns the peers that did not time out.
    pub(super) fn backfill_selection(&self, round: RoundId, peers: NodeSet) -> NodeSet {
        let storage = &self.inventory.storage;
        let Some(checkpoint) = storage.get_checkpoint(round) else {
            return peers;
        };
        let chain = storage.get_chain();
        let committee = chain.get_round_committee(round);
        let replies = self.ask_peers(peers, round, Query::Selection, STATE_TIMEOUT);
        let digest = checkpoint.statement.get_digest(committee);
        if let Err(error) = self.merge_selections(round, committee, digest, &replies) {
            tracing::warn!(%round, error = format!("{error:#}"), "cannot restore a round's selection of re-listed lanes");
        }
        replies.iter().map(|(peer, _)| *peer).collect()
    }

    /// Applies the requests in `replies` as if the exchange had sent them, in the order of their ballots.
    fn merge_selections(
        &self,
        round: RoundId,
        committee: &Committee,
        checkpoint: Digest,
        replies: &[(NodeId, Reply)],
    ) -> Result<()> {
        let states = replies.iter().filter_map(|(_, reply)| match reply {
            Reply::Selection(state) if state.verify(committee, checkpoint).is_ok() => {
                Some(&**state)
            }
            _ => None,
        });
        let mut requests = Vec::from_iter(states.flat_map(SelectionState::iterate_requests));
        requests.sort_by_key(|request| request.statement.ballot);
        let storage = &self.inventory.storage;
        let mut state = storage.read_selection(round)?;
        for request in requests {
            if state.apply_request(request.clone()) {
                state = storage.update_selection(round, request.clone())?;
            }
        }
        Ok(())
    }
}
