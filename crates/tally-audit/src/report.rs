//! What a passed audit establishes.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::Serialize;
use tally_protocol::{
    Cancellation, Certificate, Checkpoint, Claim, DeclarationSummary, Declarations, DeclaredTotal,
    Digest, NodeSet, PublishedResult, RoundId, Timestamp, VerifiedRound,
};

use crate::{CountedBids, CountedCiphertexts, OutageHold};

/// How far into its round a valid archive reaches (section 7).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ArchiveState {
    /// The result is final. No checkpoint certifies that the list of claims is complete.
    ResultPublished,
    /// The result and the list of claims are final.
    Completed,
    /// A quorum approved a cancellation. No checkpoint certifies that it preceded the close.
    CancellationApproved,
    /// The round was cancelled or voided.
    Cancelled,
}

/// The verified content of an archive.
#[derive(Debug)]
pub struct Report {
    /// The round's number.
    pub round_id: RoundId,
    /// The manifest and keys, unless the round was cancelled before they were certified.
    pub round: Option<Arc<VerifiedRound>>,
    /// The close including extensions, unless the round was cancelled before it had a manifest.
    pub close_time: Option<Timestamp>,
    /// The number of adopted extensions.
    pub extension_count: usize,
    /// The digests of the adopted proposals.
    pub adopted_proposals: BTreeSet<Digest>,
    /// The median time of the seals. A cancelled round has none, nor has a version 1 round.
    pub seal_time: Option<Timestamp>,
    /// The outage holds, oldest first.
    pub holds: Vec<OutageHold>,
    /// Whether a certificate shows that the archive omits no hold and no adopted proposal. That takes
    /// a manifest of version 4, and a result or a checkpoint.
    pub has_certified_events: bool,
    /// Whether decryption shares of each lane's total prove the result. Otherwise those of a plaintext
    /// check prove it, or there is no result.
    pub has_lane_shares: bool,
    /// The nodes that a valid complaint shows to have dealt a wrong share.
    pub disqualified_dealers: NodeSet,
    /// How and why the round was cancelled or voided, if it was.
    pub cancellation: Option<Cancellation>,
    /// The closed set. It is empty if the archive [is public](Self::is_public), and so is `claims`.
    pub bids: CountedBids,
    /// The closed set of a public archive.
    pub ciphertexts: Option<CountedCiphertexts>,
    /// The curves and clearing prices, unless the round was cancelled.
    pub result: Option<Arc<PublishedResult>>,
    /// Who declared on which lane, or in a version 1 round who claimed it, in ascending order.
    pub claims: Vec<Claim>,
    /// The ranked declarations, if a full archive has a result and is not of version 1.
    pub declarations: Option<(DeclarationSummary, Arc<Declarations>)>,
    /// The sum of each lane's declarations, if the archive has a checkpoint that certifies them.
    pub declared_totals: Option<Vec<DeclaredTotal>>,
    /// The certified end of the round, if the archive reaches it.
    pub checkpoint: Option<Certificate<Checkpoint>>,
}

impl Report {
    /// Whether the archive has ciphertexts in place of submissions. That each is a valid bid of another
    /// carrier of the roster then rests on the result's signers, and the claims on the checkpoint's.
    pub fn is_public(&self) -> bool {
        self.ciphertexts.is_some()
    }

    /// Returns the number of bids of the closed set, for either kind of archive.
    pub fn count_bids(&self) -> usize {
        let lanes = self.result.iter().flat_map(|result| &result.lanes);
        lanes.map(|lane| lane.bids.bid_count as usize).sum()
    }

    /// Returns the number of claims, for either kind of archive.
    pub fn count_claims(&self) -> usize {
        let count_declarers = |total: &DeclaredTotal| total.declarer_count as usize;
        (self.declared_totals.as_ref()).map_or(self.claims.len(), |totals| {
            totals.iter().map(count_declarers).sum()
        })
    }

    /// How far into its round the archive reaches.
    pub fn state(&self) -> ArchiveState {
        match (&self.result, &self.checkpoint) {
            (Some(_), None) => ArchiveState::ResultPublished,
            (Some(_), Some(_)) => ArchiveState::Completed,
            (None, None) => ArchiveState::CancellationApproved,
            (None, Some(_)) => ArchiveState::Cancelled,
        }
    }
}
