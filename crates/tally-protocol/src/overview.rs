//! The parts of a result that a client can download and verify separately (protocol.md 9.5).

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;

use crate::encoding::hash;
use crate::merkle::{MerkleTree, compute_root};
use crate::{
    Certificate, Digest, Format, LaneIndex, LaneResult, LaneStatus, ResultError, ResultSummary,
    VerifiedRound,
};

/// The result of one lane without its curve.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LaneSummary {
    /// The number of bids that were counted.
    pub bid_count: u32,
    /// The lowest step at which supply meets demand.
    pub clearing_step: Option<u16>,
    /// The supply at `clearing_step`, or else at the last step. It is `None` unless the lane is
    /// decrypted.
    pub supply: Option<u32>,
    /// The supply at the step below `clearing_step`, or 0 if there is no such step.
    pub cheaper_supply: u32,
    /// Whether the lane was withdrawn.
    pub is_withdrawn: bool,
}

impl LaneSummary {
    /// How the lane ended.
    pub fn status(&self) -> LaneStatus {
        match (self.clearing_step, self.supply) {
            _ if self.is_withdrawn => LaneStatus::Withdrawn,
            (Some(_), _) => LaneStatus::Cleared,
            (None, Some(_)) => LaneStatus::Uncleared,
            (None, None) if self.bid_count == 0 => LaneStatus::NoBids,
            (None, None) => LaneStatus::Withheld,
        }
    }
}

impl From<&LaneResult> for LaneSummary {
    fn from(lane: &LaneResult) -> Self {
        let get_supply = |step: u16| lane.supply.get(usize::from(step)).copied();
        let cheaper_step = lane.clearing_step.and_then(|step| step.checked_sub(1));
        Self {
            bid_count: lane.bids.bid_count,
            clearing_step: lane.clearing_step,
            supply: (lane.clearing_step).map_or(lane.supply.last().copied(), get_supply),
            cheaper_supply: cheaper_step.and_then(get_supply).unwrap_or(0),
            is_withdrawn: lane.is_withdrawn,
        }
    }
}

fn get_leaf(lane: &LaneResult) -> Digest {
    hash("tally v2 lane result", lane)
}

/// Builds the tree whose paths make [`LaneCurve`]s, on the current Rayon pool.
pub fn build_curve_tree(lanes: &[LaneResult]) -> MerkleTree {
    MerkleTree::new(lanes.par_iter().map(get_leaf).collect())
}

/// Every lane's summary, and a commitment to the curves.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneSummaries {
    /// One entry per lane of the manifest.
    pub lanes: Vec<LaneSummary>,
    /// The root of [`build_curve_tree`].
    pub curves: Digest,
}

impl LaneSummaries {
    /// Summarizes the results of all lanes.
    pub fn new(lanes: &[LaneResult]) -> Self {
        Self {
            lanes: lanes.iter().map(LaneSummary::from).collect(),
            curves: build_curve_tree(lanes).root().unwrap_or(Digest([0; 32])),
        }
    }

    /// Returns [`ResultSummary::lanes`].
    pub(crate) fn get_digest(&self, format: Format) -> Digest {
        if format < Format::V5 {
            return hash("tally v2 lane results", self);
        }
        let groups = self.build_group_tree().root().unwrap_or(Digest([0; 32]));
        hash_lane_results(self.lanes.len() as u32, groups, self.curves)
    }

    /// Builds the tree whose leaves are the [`hash_summary_group`] of [`LANES_PER_GROUP`] lanes each.
    pub(crate) fn build_group_tree(&self) -> MerkleTree {
        let groups = self.lanes.chunks(LANES_PER_GROUP);
        MerkleTree::new(groups.map(hash_summary_group).collect())
    }
}

/// The number of consecutive lanes whose summaries one Merkle path proves.
pub(crate) const LANES_PER_GROUP: usize = 8;

pub(crate) fn hash_summary_group(summaries: &[LaneSummary]) -> Digest {
    hash("tally v5 lane summaries", summaries)
}

/// Returns [`ResultSummary::lanes`] from version 5 on, given the roots of both trees.
pub(crate) fn hash_lane_results(lane_count: u32, groups: Digest, curves: Digest) -> Digest {
    hash("tally v5 lane results", &(lane_count, groups, curves))
}

/// A result without its curves, which are 99% of its bytes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ResultOverview {
    /// The lanes.
    pub summaries: LaneSummaries,
    /// The result's certificate.
    pub certificate: Certificate<ResultSummary>,
}

impl ResultOverview {
    /// Checks that the committee certified these summaries for `round`.
    pub fn verify(&self, round: &VerifiedRound) -> Result<(), ResultError> {
        self.certificate.verify(round.committee())?;
        let summary = &self.certificate.statement;
        if summary.round != round.id() {
            return Err(ResultError::Mismatch("bids"));
        }
        if summary.lanes != self.summaries.get_digest(round.manifest().format) {
            return Err(ResultError::Mismatch("lane results"));
        }
        Ok(())
    }

    /// Checks that `curve` belongs to this overview.
    pub fn verify_curve(&self, curve: &LaneCurve) -> Result<(), ResultError> {
        let LaneSummaries { lanes, curves } = &self.summaries;
        let leaf = get_leaf(&curve.result);
        if compute_root(leaf, curve.lane.0, lanes.len() as u32, &curve.path) == Some(*curves) {
            Ok(())
        } else {
            Err(ResultError::Mismatch("curves"))
        }
    }
}

/// One lane's whole result, with the proof that it belongs to a [`ResultOverview`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneCurve {
    /// The lane.
    pub lane: LaneIndex,
    /// Its result.
    pub result: LaneResult,
    /// The siblings from the lane's leaf to [`LaneSummaries::curves`].
    pub path: Vec<Digest>,
}
