//! The summaries of a few lanes, with the proof that they belong to a certified result.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::merkle::{MerkleTree, compute_root};
use crate::overview::{LANES_PER_GROUP, hash_lane_results, hash_summary_group};
use crate::{
    Certificate, Digest, LaneIndex, LaneSummary, ResultError, ResultOverview, ResultSummary,
    VerifiedRound,
};

/// The summaries of consecutive lanes, and the siblings from their leaf to the root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct ProvenGroup {
    summaries: Vec<LaneSummary>,
    path: Vec<Digest>,
}

/// The part of a [`ResultOverview`] that covers the requested lanes. Rounds have it from version 5 on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ResultExcerpt {
    /// Each group that has a requested lane, in ascending order.
    groups: Vec<ProvenGroup>,
    group_root: Digest,
    curve_root: Digest,
    certificate: Certificate<ResultSummary>,
}

fn list_group_indices(lanes: &[LaneIndex]) -> BTreeSet<u32> {
    BTreeSet::from_iter(lanes.iter().map(|lane| lane.0 / LANES_PER_GROUP as u32))
}

impl ResultExcerpt {
    /// The most lanes in one request.
    pub const MAX_LANE_COUNT: usize = 256;

    /// Checks that this is the certified excerpt of `round` for `lanes`. Returns their summaries, and
    /// those of the other lanes of their groups.
    pub fn verify(
        &self,
        round: &VerifiedRound,
        lanes: &[LaneIndex],
    ) -> Result<BTreeMap<LaneIndex, LaneSummary>, ResultError> {
        self.certificate.verify(round.committee())?;
        let (statement, lane_count) = (&self.certificate.statement, round.manifest().lanes.len());
        let digest = hash_lane_results(lane_count as u32, self.group_root, self.curve_root);
        let indices = list_group_indices(lanes);
        let group_count = lane_count.div_ceil(LANES_PER_GROUP) as u32;
        let is_proven = |(&index, group): (&u32, &ProvenGroup)| {
            let leaf = hash_summary_group(&group.summaries);
            compute_root(leaf, index, group_count, &group.path) == Some(self.group_root)
        };
        if (statement.round, statement.lanes) != (round.id(), digest)
            || indices.len() != self.groups.len()
            || !indices.iter().zip(&self.groups).all(is_proven)
        {
            return Err(ResultError::Mismatch("lane results"));
        }
        let entries = indices.iter().zip(&self.groups).flat_map(|(index, group)| {
            let lanes = (index * LANES_PER_GROUP as u32..).map(LaneIndex);
            lanes.zip(group.summaries.iter().copied())
        });
        Ok(entries.collect())
    }
}

/// What a node keeps to answer requests for excerpts of one result.
#[derive(Debug)]
pub struct ExcerptSource {
    overview: ResultOverview,
    tree: MerkleTree,
}

impl ExcerptSource {
    /// Hashes the summaries of `overview`.
    pub fn new(overview: ResultOverview) -> Self {
        Self {
            tree: overview.summaries.build_group_tree(),
            overview,
        }
    }

    /// Returns the excerpt for `lanes`, or the first of them that the round does not have.
    pub fn create_excerpt(&self, lanes: &[LaneIndex]) -> Result<ResultExcerpt, LaneIndex> {
        let summaries = &self.overview.summaries;
        if let Some(lane) = (lanes.iter()).find(|lane| lane.0 as usize >= summaries.lanes.len()) {
            return Err(*lane);
        }
        let prove_group = |index: u32| {
            let rest = summaries.lanes[index as usize * LANES_PER_GROUP..].iter();
            ProvenGroup {
                summaries: rest.take(LANES_PER_GROUP).copied().collect(),
                path: self.tree.get_path(index),
            }
        };
        Ok(ResultExcerpt {
            groups: Vec::from_iter(list_group_indices(lanes).into_iter().map(prove_group)),
            group_root: self.tree.root().unwrap_or(Digest([0; 32])),
            curve_root: summaries.curves,
            certificate: self.overview.certificate.clone(),
        })
    }
}
