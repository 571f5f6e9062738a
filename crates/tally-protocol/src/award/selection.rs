//! How all runs of the exchange agree on the lanes that it re-lists (section 7.5).
//!
//! This is single-decree Paxos. Each run is a proposer, and each node an acceptor. A node's state
//! consists of the exchange's signed requests, so a malicious node can omit one but not invent one.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{AwardError, ExchangeSigned};
use crate::{Committee, Digest, LaneIndex, Manifest, Statement};

/// The priority of one attempt to fix the selection. The default value changes no node's state.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Ballot {
    /// Above that of every attempt that the run knows of.
    pub number: u64,
    /// Random, so that no two runs use the same ballot.
    pub nonce: u64,
}

/// Asks a node to ignore lower ballots, and to accept `lanes` if there are any.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SelectionRequest {
    /// The digest of the round's [`Checkpoint`](crate::Checkpoint).
    pub checkpoint: Digest,
    /// The attempt.
    pub ballot: Ballot,
    /// The lanes to re-list in ascending order, or `None` in the first phase.
    pub lanes: Option<Vec<LaneIndex>>,
}

impl SelectionRequest {
    /// The size in bytes of the longest signed request.
    pub const MAX_SIZE: usize = 128 + size_of::<LaneIndex>() * Manifest::MAX_LANES;
}

impl Statement for SelectionRequest {
    const DOMAIN: &'static str = "tally v3 award selection";
}

/// What a node stores of the requests for one round, and replies to each.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SelectionState {
    promised: Option<ExchangeSigned<SelectionRequest>>,
    accepted: Option<ExchangeSigned<SelectionRequest>>,
}

impl SelectionState {
    /// Returns the requests that make up the state.
    pub fn iterate_requests(&self) -> impl Iterator<Item = &ExchangeSigned<SelectionRequest>> {
        self.promised.iter().chain(&self.accepted)
    }

    /// Returns the ballot below which the node ignores requests.
    pub fn get_highest_ballot(&self) -> Ballot {
        let ballots = self
            .iterate_requests()
            .map(|signed| signed.statement.ballot);
        ballots.max().unwrap_or_default()
    }

    /// Applies the authentic `request`, and returns whether the state has changed.
    pub fn apply_request(&mut self, request: ExchangeSigned<SelectionRequest>) -> bool {
        let ballot = request.statement.ballot;
        if ballot == Ballot::default() || ballot < self.get_highest_ballot() {
            return false;
        }
        let slot = match request.statement.lanes {
            None => &mut self.promised,
            Some(_) => &mut self.accepted,
        };
        slot.replace(request) != *slot
    }

    /// Checks that the exchange signed the state for the round whose checkpoint has the digest `checkpoint`.
    pub fn verify(&self, committee: &Committee, checkpoint: Digest) -> Result<(), AwardError> {
        for signed in self.iterate_requests() {
            if signed.statement.checkpoint != checkpoint {
                return Err(AwardError::Mismatch("checkpoint"));
            }
            signed.verify_signature(committee)?;
        }
        Ok(())
    }

    /// Checks that the exchange signed the state for the round of `request`, and that it is the
    /// state of a node that has handled `request`.
    pub fn verify_reply(
        &self,
        committee: &Committee,
        request: &ExchangeSigned<SelectionRequest>,
    ) -> Result<(), AwardError> {
        self.verify(committee, request.statement.checkpoint)?;
        match self.clone().apply_request(request.clone()) {
            true => Err(AwardError::Mismatch("selection request")),
            false => Ok(()),
        }
    }

    /// Returns the lanes that any of `states` has accepted with the highest ballot. If the states
    /// are those of a quorum, no other selection can be final.
    pub fn find_latest_lanes(states: &[Self]) -> Option<Vec<LaneIndex>> {
        let requests = states.iter().flat_map(|state| &state.accepted);
        let selections = requests
            .filter_map(|signed| Some((signed.statement.ballot, signed.statement.lanes.as_ref()?)));
        selections.max().map(|(_, lanes)| lanes.clone())
    }
}
