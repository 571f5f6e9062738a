//! Checks the promises against what nodes write, send and answer. It never looks inside a replica.
//!
//! | Module | Checks |
//! |---|---|
//! | [`model`] | Nothing: it executes the log independently, and gives the expected verdicts. |
//! | [`messages`] | Each write and message of an honest node, as it happens. |
//! | [`votes`] | Each vote and proposal of an honest node, as it happens. |
//! | [`answers`] | Each answer to a client, as it happens. |
//! | [`conclusion`] | The result, shares, archives and verdicts of each round, after the run. |
//! | [`liveness`] | That the round, each admitted bid and each client got as far as promised. |

mod answers;
mod conclusion;
mod liveness;
mod messages;
mod model;
mod votes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tally_client::PreparedBid;
use tally_protocol::{
    Certificate, Checkpoint, ItemId, ItemKind, NodeId, NodeSet, PublishedResult, Reason, RoundId,
    VerifiedRound,
};
use tally_replica::{Batch, BatchId, Envelope, Message, RequestId};

use self::answers::{Admission, OpenRequest};
pub(crate) use self::liveness::VERDICT_TIMEOUT;
use self::model::LogModel;
use self::votes::SignedBlocks;
use crate::Scenario;
use crate::disk::Disk;
use crate::fixture::get_round_index;

/// Returns a [`Violation`](crate::Violation) of the promise unless the condition holds.
macro_rules! require {
    ($promise:expr, $condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::Violation { promise: $promise, message: format!($($message)+) });
        }
    };
}
pub(crate) use require;

/// What only the carrier knows about an item.
pub(crate) struct ItemFacts {
    pub(crate) kind: ItemKind,
    pub(crate) carrier_index: u32,
    pub(crate) content: PreparedBid,
    /// Why the item must be refused wherever it is in the log.
    pub(crate) defect: Option<Reason>,
    pub(crate) created_at: Duration,
}

/// Everything that was observed about one round.
#[derive(Default)]
pub(crate) struct RoundRecord {
    pub(crate) round: Option<Arc<VerifiedRound>>,
    pub(crate) result: Option<Arc<PublishedResult>>,
    checkpoint: Option<Certificate<Checkpoint>>,
    pub(crate) model: LogModel,
    pub(crate) items: BTreeMap<ItemId, ItemFacts>,
    signed_blocks: SignedBlocks,
    /// The decryption shares that honest nodes sent, by node and chunk.
    shares: BTreeSet<(NodeId, u32, Vec<u8>)>,
    /// The items with a certified acceptance.
    accepted_items: BTreeSet<ItemId>,
    /// The items with a certified refusal, or one that an honest node signed.
    refused_items: BTreeSet<ItemId>,
    admissions: Vec<Admission>,
    /// When each item first reached a running node.
    arrival_times: BTreeMap<ItemId, Duration>,
}

#[derive(Default)]
pub(crate) struct Checker {
    /// One per round of the scenario, and one for the round that the nodes enter last.
    rounds: Vec<RoundRecord>,
    batches: BTreeMap<BatchId, Arc<Batch>>,
    /// The nodes on whose disks each item has been durable.
    holders: BTreeMap<ItemId, NodeSet>,
    /// When a node first sent each item to a peer.
    send_times: BTreeMap<ItemId, Duration>,
    requests: BTreeMap<RequestId, OpenRequest>,
}

impl Checker {
    pub(crate) fn new(scenario: &Scenario) -> Self {
        let rounds = (0..=scenario.rounds.len())
            .map(|_| RoundRecord::default())
            .collect();
        Self {
            rounds,
            ..Self::default()
        }
    }

    pub(crate) fn get_round(&self, round: RoundId) -> &RoundRecord {
        &self.rounds[get_round_index(round)]
    }

    pub(crate) fn get_round_mut(&mut self, round: RoundId) -> &mut RoundRecord {
        &mut self.rounds[get_round_index(round)]
    }

    pub(crate) fn observe_transmission(&mut self, time: Duration, envelope: &Envelope) {
        if let Message::Batch(batch) = &envelope.message {
            for (id, _) in batch.items() {
                self.send_times.entry(id).or_insert(time);
            }
        }
    }

    pub(crate) fn observe_durable_batches(&mut self, node: NodeId, disk: &mut Disk) {
        for batch in disk.newly_durable.drain(..) {
            for (id, _) in batch.items() {
                self.holders.entry(id).or_default().insert(node);
            }
        }
    }
}
