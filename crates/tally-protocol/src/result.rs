//! The closed set of bids, and the supply curves and clearing prices decrypted from it.

use std::collections::BTreeSet;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tally_crypto::Context;
use tally_crypto::bid::LaneTotal;
use tally_crypto::threshold::EncodedTotal;

use crate::encoding::hash;
use crate::{
    Certificate, CertificateError, Digest, Format, LaneIndex, LaneSet, LaneSummaries, LaneSummary,
    Manifest, NodeSet, ResultOverview, RoundEvents, RoundId, Statement, VerifiedRound,
};

/// The most lanes that one record of decryption shares covers.
pub const LANES_PER_CHUNK: usize = 128;
/// The most chunks of a closed set.
pub const MAX_CHUNKS: usize = Manifest::MAX_LANES.div_ceil(LANES_PER_CHUNK) + NodeSet::CAPACITY;

/// Returns the size of every chunk but the last, if `lane_count` lanes are decrypted (protocol.md 9.2). The
/// result waits for the node that combines the most lanes, so all get the same number of chunks.
pub fn get_chunk_size(format: Format, node_count: usize, lane_count: usize) -> usize {
    match lane_count.div_ceil(LANES_PER_CHUNK * node_count) {
        chunks_per_node @ 2.. if format >= Format::V5 => {
            lane_count.div_ceil(chunks_per_node * node_count)
        }
        _ => LANES_PER_CHUNK,
    }
}

/// The bids that a round counts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClosedSet {
    /// Binds the round, every accepted bid and the withdrawn lanes.
    pub digest: Digest,
    /// One entry per lane of the manifest.
    pub lanes: Vec<LaneSet>,
    /// The lanes that are never decrypted, whatever their number of bids.
    pub withdrawn_lanes: BTreeSet<LaneIndex>,
    /// The other lanes with at least `min_bids` bids, in order, in chunks of [`get_chunk_size`]. There
    /// is one empty chunk if no lane qualifies, since each chunk also carries the public seed.
    pub chunks: Vec<Vec<LaneIndex>>,
    /// The round's version, which selects how lane results are hashed.
    pub format: Format,
}

impl ClosedSet {
    /// Returns the set with one element of `lanes` per lane of `round`.
    pub fn new(
        round: &VerifiedRound,
        lanes: Vec<LaneSet>,
        withdrawn_lanes: BTreeSet<LaneIndex>,
    ) -> Self {
        let decrypted_lanes: Vec<_> = (0..)
            .map(LaneIndex)
            .zip(&lanes)
            .filter(|(_, lane)| lane.bid_count >= round.manifest().min_bids)
            .map(|(index, _)| index)
            .filter(|index| !withdrawn_lanes.contains(index))
            .collect();
        let (format, node_count) = (round.manifest().format, round.committee().node_count());
        let mut chunks: Vec<_> = decrypted_lanes
            .chunks(get_chunk_size(format, node_count, decrypted_lanes.len()))
            .map(Vec::from)
            .collect();
        if chunks.is_empty() {
            chunks.push(Vec::new());
        }
        let mut digest = hash("tally v1 closed set", &(round.digest(), &lanes));
        if !withdrawn_lanes.is_empty() {
            digest = hash("tally v3 withdrawn lanes", &(digest, &withdrawn_lanes));
        }
        Self {
            digest,
            lanes,
            withdrawn_lanes,
            chunks,
            format,
        }
    }

    /// Returns the same bids, of which those on `lanes` are not decrypted.
    #[must_use]
    pub fn with_withdrawn_lanes(self, round: &VerifiedRound, lanes: BTreeSet<LaneIndex>) -> Self {
        Self::new(round, self.lanes, lanes)
    }

    /// Returns the context of the decryption shares of `chunk`.
    pub fn get_share_context(&self, chunk: u32) -> Context {
        hash("tally v1 share context", &(self.digest, chunk)).0
    }

    /// Returns what the proofs of share sets bind of `total`, which is that of `lane`.
    pub fn encode_total(
        &self,
        manifest: &Manifest,
        lane: LaneIndex,
        total: &LaneTotal,
    ) -> EncodedTotal {
        EncodedTotal {
            ciphertext: match self.format >= Format::V5 {
                true => total.get_base().compress().into_flattened(),
                false => total.to_bytes(),
            },
            bid_count: self.count_units(manifest, lane),
        }
    }

    /// Returns the number of ciphertexts in the total of `lane`.
    pub fn count_units(&self, manifest: &Manifest, lane: LaneIndex) -> u32 {
        manifest.count_units(lane, self.lanes[lane.0 as usize].bid_count)
    }

    /// Clears every lane. `histograms` has one entry per lane in [`Self::chunks`], in order.
    pub fn clear_lanes(
        &self,
        manifest: &Manifest,
        histograms: impl IntoIterator<Item = Vec<u32>>,
    ) -> Vec<LaneResult> {
        let mut results: Vec<_> = self
            .lanes
            .iter()
            .zip((0..).map(LaneIndex))
            .map(|(&bids, lane)| LaneResult {
                bids,
                supply: Vec::new(),
                clearing_step: None,
                is_withdrawn: self.withdrawn_lanes.contains(&lane),
            })
            .collect();
        for (lane, mut supply) in self.chunks.iter().flatten().zip(histograms) {
            let index = lane.0 as usize;
            for step in 1..supply.len() {
                supply[step] = supply[step].saturating_add(supply[step - 1]);
            }
            let step = supply
                .iter()
                .position(|count| *count >= manifest.lanes[index].demand);
            results[index].clearing_step = step.map(|step| step as u16);
            results[index].supply = supply;
        }
        results
    }

    /// Returns what nodes sign for `lanes`, the output of [`Self::clear_lanes`].
    pub fn summarize(
        &self,
        round: RoundId,
        lanes: &[LaneResult],
        seed: Digest,
        events: &RoundEvents,
    ) -> ResultSummary {
        ResultSummary {
            round,
            closed_set: self.digest,
            lanes: self.hash_lanes(lanes),
            seed,
            events: events.get_digest(self.format),
        }
    }

    fn hash_lanes(&self, lanes: &[LaneResult]) -> Digest {
        match self.format {
            Format::V1 => hash("tally v1 lane results", lanes),
            format => LaneSummaries::new(lanes).get_digest(format),
        }
    }
}

impl VerifiedRound {
    /// Returns whether the result's certificate also verifies without the curves, as it does from
    /// version 2 on.
    pub fn has_result_overview(&self) -> bool {
        self.manifest().format != Format::V1
    }
}

/// How a lane ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LaneStatus {
    /// Supply meets demand at some step.
    Cleared,
    /// Supply is below demand at every step.
    Uncleared,
    /// The lane has fewer than `min_bids` bids, so its total stays encrypted.
    Withheld,
    /// Nobody bid.
    NoBids,
    /// The exchange withdrew the lane before the close, so its total stays encrypted.
    Withdrawn,
}

impl LaneStatus {
    /// The code in JSON and CSV.
    pub fn code(self) -> &'static str {
        match self {
            Self::Cleared => "cleared",
            Self::Uncleared => "uncleared",
            Self::Withheld => "withheld",
            Self::NoBids => "no_bids",
            Self::Withdrawn => "withdrawn",
        }
    }
}

/// The result of one lane.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LaneResult {
    /// The bids that were counted.
    pub bids: LaneSet,
    /// The number of units that say yes at each step. It is empty unless the lane is decrypted.
    pub supply: Vec<u32>,
    /// The lowest step at which supply meets demand.
    pub clearing_step: Option<u16>,
    /// Whether the lane was withdrawn. It then has no supply and no clearing step.
    pub is_withdrawn: bool,
}

impl LaneResult {
    /// How the lane ended.
    pub fn status(&self) -> LaneStatus {
        LaneSummary::from(self).status()
    }
}

/// What nodes sign for a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ResultSummary {
    /// The round.
    pub round: RoundId,
    /// [`ClosedSet::digest`].
    pub closed_set: Digest,
    /// The hash of the lane results.
    pub lanes: Digest,
    /// The public seed for drawing among claims.
    pub seed: Digest,
    /// [`RoundEvents::get_digest`].
    pub events: Option<Digest>,
}

/// Starts the encoding of a summary with `events`. Any other starts with its round's number.
const EVENTS_PREFIX: RoundId = RoundId(u64::MAX);

impl BorshSerialize for ResultSummary {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let fields = (self.round, self.closed_set, self.lanes, self.seed);
        match self.events {
            Some(events) => BorshSerialize::serialize(&(EVENTS_PREFIX, fields, events), writer),
            None => BorshSerialize::serialize(&fields, writer),
        }
    }
}

impl BorshDeserialize for ResultSummary {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut round = RoundId::deserialize_reader(reader)?;
        let has_events = round == EVENTS_PREFIX;
        if has_events {
            round = RoundId::deserialize_reader(reader)?;
        }
        let (closed_set, lanes, seed) = <_>::deserialize_reader(reader)?;
        let events = has_events.then(|| Digest::deserialize_reader(reader));
        Ok(Self {
            round,
            closed_set,
            lanes,
            seed,
            events: events.transpose()?,
        })
    }
}

impl Statement for ResultSummary {
    const DOMAIN: &'static str = "tally v1 result";

    fn round(&self) -> Option<RoundId> {
        Some(self.round)
    }
}

/// A result as a node serves it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PublishedResult {
    /// One entry per lane of the manifest.
    pub lanes: Vec<LaneResult>,
    /// The certified summary.
    pub certificate: Certificate<ResultSummary>,
}

/// Why a published result or claim list is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ResultError {
    /// The committee did not certify it.
    #[error("it is not certified: {0}")]
    Certificate(#[from] CertificateError),
    /// The certificate is for something else.
    #[error("the certificate is for different {0}")]
    Mismatch(&'static str),
}

impl PublishedResult {
    /// Returns the result without its curves. That of a version 1 round does not verify.
    pub fn get_overview(&self) -> ResultOverview {
        ResultOverview {
            summaries: LaneSummaries::new(&self.lanes),
            certificate: self.certificate.clone(),
        }
    }

    /// Checks that the committee certified these lane results for `round`. An audit of the
    /// archive checks that they follow from the bids.
    pub fn verify(&self, round: &VerifiedRound) -> Result<(), ResultError> {
        self.certificate.verify(round.committee())?;
        let summary = &self.certificate.statement;
        let withdrawn_lanes = ((0..).map(LaneIndex).zip(&self.lanes))
            .filter_map(|(index, lane)| lane.is_withdrawn.then_some(index));
        let bids = self.lanes.iter().map(|lane| lane.bids);
        let set = ClosedSet::new(round, bids.collect(), withdrawn_lanes.collect());
        if summary.round != round.id() || summary.closed_set != set.digest {
            return Err(ResultError::Mismatch("bids"));
        }
        if summary.lanes != set.hash_lanes(&self.lanes) {
            return Err(ResultError::Mismatch("lane results"));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_are_balanced_once_they_outnumber_the_nodes() {
        let sizes =
            [0, 2_688, 2_689, 3_000, 30_000].map(|count| get_chunk_size(Format::V5, 21, count));
        assert_eq!(sizes, [128, 128, 65, 72, 120]);
        assert_eq!(get_chunk_size(Format::V4, 21, 3_000), 128);
        for node_count in 1..=NodeSet::CAPACITY {
            for lane_count in 0..=Manifest::MAX_LANES {
                let size = get_chunk_size(Format::V5, node_count, lane_count);
                let max_count = lane_count
                    .div_ceil(LANES_PER_CHUNK)
                    .next_multiple_of(node_count);
                assert!(size <= LANES_PER_CHUNK && lane_count.div_ceil(size) <= max_count);
                assert!(lane_count.div_ceil(size) <= MAX_CHUNKS);
            }
        }
    }
}
