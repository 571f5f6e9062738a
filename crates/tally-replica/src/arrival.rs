//! The messages about arrival certificates (replication.md, section 2.3).
//!
//! | Role | Module |
//! |---|---|
//! | The origin, which announces its batches' submissions and collects signatures | `ingress::certifier` |
//! | A peer, which signs and then awaits those submissions | `mempool::witness` |
//! | A node that gets a certificate from a client, and admits its submission again | `ingress::readmission` |

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::merkle::MerkleTree;
use tally_protocol::{
    Arrival, ArrivalCertificate, ArrivalRoot, Digest, ItemKind, NodeId, RoundId, Signature,
    Submission,
};

use crate::{Batch, BatchId};

/// The content of a batch's id.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AnnouncedBatch {
    /// Whether the batch names the sender as its origin.
    pub has_origin: bool,
    /// The ids of its submissions.
    pub submissions: Vec<Digest>,
}

impl AnnouncedBatch {
    /// Describes a `batch` of the sender.
    pub fn new(batch: &Batch) -> Self {
        Self {
            has_origin: batch.origin().is_some(),
            submissions: batch.submissions().iter().map(Submission::id).collect(),
        }
    }

    pub(crate) fn get_id(&self, kind: ItemKind, sender: NodeId) -> BatchId {
        BatchId::from_submissions(kind, self.has_origin.then_some(sender), &self.submissions)
    }
}

/// The batches that the sender has published since its last announcement.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    /// What their items are.
    pub kind: ItemKind,
    /// The batches, with at most [`ArrivalRoot::MAX_LEAF_COUNT`] submissions in all.
    pub batches: Vec<AnnouncedBatch>,
}

impl Announcement {
    pub(crate) fn count_submissions(&self) -> usize {
        (self.batches.iter().map(|batch| batch.submissions.len())).sum()
    }

    /// Returns the statement on this announcement of `origin`, with its leaves and tree, unless it is empty.
    pub fn build_root(
        &self,
        round: RoundId,
        origin: NodeId,
        readmission_period: Duration,
    ) -> Option<(ArrivalRoot, Vec<Arrival>, MerkleTree)> {
        let arrivals = Vec::from_iter(self.batches.iter().flat_map(|announced| {
            let batch = announced.get_id(self.kind, origin).digest;
            (announced.submissions.iter()).map(move |&submission| Arrival { batch, submission })
        }));
        let tree = Arrival::build_tree(&arrivals);
        let statement = ArrivalRoot {
            round,
            kind: self.kind,
            origin,
            readmission_period_ms: readmission_period.as_millis() as u64,
            leaf_count: arrivals.len() as u32,
            root: tree.root()?,
        };
        Some((statement, arrivals, tree))
    }
}

/// A batch of the sender that has one submission, which was announced in time in another batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadmittedBatch {
    /// Whether the batch names the sender as its origin.
    pub has_origin: bool,
    /// What the items are.
    pub kind: ItemKind,
    /// The submission's id.
    pub submission: Digest,
    /// The proof of that announcement, for the peers that have not signed it.
    pub certificate: Option<ArrivalCertificate>,
}

impl ReadmittedBatch {
    /// The largest number in one message.
    pub(crate) const MAX_COUNT: usize = 64;

    pub(crate) fn get_id(&self, sender: NodeId) -> BatchId {
        let origin = self.has_origin.then_some(sender);
        BatchId::from_submissions(self.kind, origin, &[self.submission])
    }
}

/// A message about arrival certificates.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ArrivalMessage {
    /// Asks for a signature.
    Announce(Announcement),
    /// The sender's signature on the receiver's [`ArrivalRoot`] that has this Merkle root.
    Signature(Digest, Signature),
    /// Makes batches timely.
    Readmit(Vec<ReadmittedBatch>),
}
