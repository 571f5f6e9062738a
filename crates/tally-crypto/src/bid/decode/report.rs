//! The form in which one node reports the plaintext of a chunk to the others (decryption.md,
//! section 5).

use borsh::{BorshDeserialize, BorshSerialize};
use tally_kernel::{PointBatch, PointBytes};

use super::lane::count_solved_bids;
use super::{Decoder, LanePlaintext};

/// The elements of some lanes that are not zero, by ascending index among the elements of all of
/// them. Every node encodes the same totals alike, whichever tables its decoder has built.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReportedPlaintext(pub Vec<(u16, ReportedElement)>);

/// One decrypted element.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReportedElement {
    /// `μ`, of an element that every decoder solves.
    Solved(u64),
    /// `μ·G`, of an element with more bids.
    Hard(PointBytes),
    /// A solved `μ` of at least 2^64, which only four steps an element and a large roster give.
    SolvedWide(u128),
}

impl Decoder {
    /// Encodes `lanes`, which are this decoder's outputs for one chunk.
    ///
    /// # Panics
    /// If they have more than 2^16 elements.
    pub fn report_lanes(&self, lanes: &[LanePlaintext]) -> ReportedPlaintext {
        let mut entries = Vec::new();
        for (lane_index, lane) in lanes.iter().enumerate() {
            for (index, &plaintext) in lane.plaintexts.iter().enumerate() {
                let is_easy = || count_solved_bids(self.layout, &[plaintext]) < self.max_bid_count;
                let element = match plaintext {
                    Some(0) => continue,
                    Some(value) if is_easy() => (value.try_into())
                        .map_or(ReportedElement::SolvedWide(value), ReportedElement::Solved),
                    Some(value) => encode_hard(&self.base_multiples.multiply_base([value])),
                    None => encode_hard(&lane.elements.select([index])),
                };
                let index = lane_index * self.layout.element_count() + index;
                entries.push((index.try_into().expect("a chunk is small"), element));
            }
        }
        ReportedPlaintext(entries)
    }

    /// Returns whether the bids of a reported `lane` suffice for its solved elements, and for the
    /// least that makes each other one hard. A check passes for easy elements that are reported as
    /// hard, so this bounds the search that a reporter can cause.
    pub fn is_plausible(&self, lane: &LanePlaintext) -> bool {
        let hard_count = lane
            .plaintexts
            .iter()
            .filter(|value| value.is_none())
            .count() as u64;
        let solved_count = count_solved_bids(self.layout, &lane.plaintexts);
        solved_count.saturating_add(hard_count * self.max_bid_count) <= lane.bid_count.into()
    }

    /// Returns the lanes of `report`, which have `bid_counts`, or `None` if an index is out of order or
    /// out of range, or an element is not canonical.
    pub(crate) fn parse_report(
        &self,
        report: &ReportedPlaintext,
        bid_counts: &[u32],
    ) -> Option<Vec<LanePlaintext>> {
        let (element_count, backend) = (
            self.layout.element_count(),
            self.base_multiples.get_backend(),
        );
        let mut lanes = vec![(vec![Some(0); element_count], Vec::new()); bid_counts.len()];
        let mut next_index = 0;
        for &(index, element) in &report.0 {
            let index = Some(usize::from(index)).filter(|index| *index >= next_index)?;
            next_index = index + 1;
            let (plaintexts, hard_encodings) = lanes.get_mut(index / element_count)?;
            plaintexts[index % element_count] = match element {
                ReportedElement::Solved(value) => Some(value.into()),
                ReportedElement::SolvedWide(value) if value > u64::MAX.into() => Some(value),
                ReportedElement::SolvedWide(_) => return None,
                ReportedElement::Hard(encoding) => {
                    hard_encodings.push(encoding);
                    None
                }
            };
        }
        let create_lane = |((plaintexts, hard_encodings), &bid_count): ((Vec<_>, Vec<_>), _)| {
            let mut elements = backend.create_identities(0);
            if !hard_encodings.is_empty() {
                let values = plaintexts
                    .iter()
                    .map(|value: &Option<u128>| value.unwrap_or(0));
                let mut table = self.base_multiples.multiply_base(values);
                table.append(&backend.decompress(&hard_encodings).ok()?);
                let mut rows = Vec::from_iter(0..element_count);
                let hard_indices = (0..element_count).filter(|&index| plaintexts[index].is_none());
                hard_indices
                    .zip(element_count..)
                    .for_each(|(index, row)| rows[index] = row);
                elements = table.select(rows);
            }
            Some(LanePlaintext {
                layout: self.layout,
                bid_count,
                plaintexts: plaintexts.into(),
                elements,
            })
        };
        lanes.into_iter().zip(bid_counts).map(create_lane).collect()
    }
}

fn encode_hard(point: &PointBatch) -> ReportedElement {
    ReportedElement::Hard(point.compress()[0])
}
