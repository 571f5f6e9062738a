//! The lanes' results as far as a carrier has them: all from the overview, or its own from excerpts.

use std::collections::BTreeMap;

use tally_protocol::encoding::decode_versioned;
use tally_protocol::{Format, LaneIndex, LaneSummary, ResultExcerpt, VerifiedRound};

use crate::DocumentError;

/// One lane of an excerpt takes as many bytes as about this many lanes of a compressed overview.
const EXCERPT_LANE_COST: usize = 80;
/// So does an excerpt's certificate, together with a later request for further lanes.
const EXCERPT_FIXED_COST: usize = 1_000;

/// The verified summaries of some lanes.
pub type KnownSummaries = BTreeMap<LaneIndex, LaneSummary>;

/// Finds a lane's summary.
pub trait SummaryLookup {
    /// Returns the summary of `lane`, if it is known.
    fn get_summary(&self, lane: LaneIndex) -> Option<&LaneSummary>;
}

impl SummaryLookup for Vec<LaneSummary> {
    fn get_summary(&self, lane: LaneIndex) -> Option<&LaneSummary> {
        self.get(lane.0 as usize)
    }
}

impl<const N: usize> SummaryLookup for [LaneSummary; N] {
    fn get_summary(&self, lane: LaneIndex) -> Option<&LaneSummary> {
        self.get(lane.0 as usize)
    }
}

impl SummaryLookup for KnownSummaries {
    fn get_summary(&self, lane: LaneIndex) -> Option<&LaneSummary> {
        self.get(&lane)
    }
}

/// Returns the path and query below `round` of the excerpt for `lanes`, or `None` if the round has no
/// excerpts or its overview is the cheaper download.
pub fn get_excerpt_resource(round: &VerifiedRound, lanes: &[LaneIndex]) -> Option<String> {
    let manifest = round.manifest();
    let is_cheaper = EXCERPT_FIXED_COST + EXCERPT_LANE_COST * lanes.len() < manifest.lanes.len();
    (manifest.format >= Format::V5 && lanes.len() <= ResultExcerpt::MAX_LANE_COUNT && is_cheaper)
        .then(|| {
            let indices = Vec::from_iter(lanes.iter().map(LaneIndex::to_string));
            format!("result/excerpt?lanes={}", indices.join(","))
        })
}

/// Decodes and verifies the body of [`get_excerpt_resource`].
pub fn decode_excerpt(
    round: &VerifiedRound,
    lanes: &[LaneIndex],
    bytes: &[u8],
) -> Result<KnownSummaries, DocumentError> {
    Ok(decode_versioned::<ResultExcerpt>(bytes)?.verify(round, lanes)?)
}
