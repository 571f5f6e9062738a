//! Restores the exchange's selection of re-listed lanes, for a round whose awards this node lacks.

use anyhow::Result;
use tally_protocol::{Committee, Digest, NodeId, NodeSet, RoundId, SelectionState, Statement};

use crate::attempts::Part;
use crate::client::Client;
use crate::protocol::{Query, Reply};
use crate::{AwardStorage, Store};

impl<S: Store> Client<S> {
    /// Merges the selection that `responders` have for `round`, and removes those that time out. Returns
    /// whether this node has merged a quorum's, or cannot have any because no peer supplies the checkpoint.
    pub(crate) async fn backfill_selection(
        &self,
        awards: &dyn AwardStorage,
        round: RoundId,
        responders: &mut NodeSet,
    ) -> bool {
        let storage = &self.inventory.storage;
        let Some(checkpoint) = storage.get_checkpoint(round) else {
            return self.inventory.attempts.is_lost(round, Part::Documents)
                && self.is_quorum(responders.len());
        };
        let chain = storage.get_chain();
        let committee = chain.get_round_committee(round);
        let replies = self
            .ask_responders(responders, round, Query::Selection)
            .await;
        let digest = checkpoint.statement.get_digest(committee);
        let result = merge_selections(awards, round, committee, digest, &replies);
        if let Err(error) = &result {
            tracing::warn!(%round, error = format!("{error:#}"), "cannot restore a round's selection of re-listed lanes");
        }
        let states = replies
            .iter()
            .filter(|(_, reply)| matches!(reply, Reply::Selection(_)));
        result.is_ok() && self.is_quorum(states.count())
    }
}

/// Applies the requests in `replies` as if the exchange had sent them, in the order of their ballots.
fn merge_selections(
    awards: &dyn AwardStorage,
    round: RoundId,
    committee: &Committee,
    checkpoint: Digest,
    replies: &[(NodeId, Reply)],
) -> Result<()> {
    let states = replies.iter().filter_map(|(_, reply)| match reply {
        Reply::Selection(state) if state.verify(committee, checkpoint).is_ok() => Some(&**state),
        _ => None,
    });
    let mut requests = Vec::from_iter(states.flat_map(SelectionState::iterate_requests));
    requests.sort_by_key(|request| request.statement.ballot);
    let mut state = awards.read_selection(round)?;
    for request in requests {
        if state.apply_request(request.clone()) {
            state = awards.update_selection(round, request.clone())?;
        }
    }
    Ok(())
}
