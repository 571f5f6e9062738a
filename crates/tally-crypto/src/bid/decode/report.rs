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
                    Some(value) if is_easy() => ReportedElement::Solved(value),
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

    /// Returns the lanes of `report`, which have `bid_counts`, and every `μ·G` of them. Returns `None`
    /// if an index is out of order or out of range, or a point is invalid.
    pub(crate) fn parse_report(
        &self,
        report: &ReportedPlaintext,
        bid_counts: &[u32],
    ) -> Option<(Vec<LanePlaintext>, PointBatch)> {
        let element_count = self.layout.element_count();
        let mut plaintexts = vec![Some(0); bid_counts.len() * element_count];
        // The row of each element in a table of the identity, the solved elements and the hard ones.
        let mut rows = vec![0; plaintexts.len()];
        let (mut values, mut hard_indices, mut encodings) = (vec![0], Vec::new(), Vec::new());
        let mut free_indices = 0..plaintexts.len();
        for &(index, element) in &report.0 {
            let index = Some(index.into()).filter(|index| free_indices.contains(index))?;
            free_indices.start = index + 1;
            match element {
                ReportedElement::Solved(value) => {
                    (plaintexts[index], rows[index]) = (Some(value), values.len());
                    values.push(value);
                }
                ReportedElement::Hard(encoding) => {
                    plaintexts[index] = None;
                    hard_indices.push(index);
                    encodings.push(encoding);
                }
            }
        }
        for (index, row) in hard_indices.into_iter().zip(values.len()..) {
            rows[index] = row;
        }
        let mut table = self.base_multiples.multiply_base(values);
        table.append(&table.get_backend().decompress(&encodings).ok()?);
        let points = table.select(rows);

        let create_lane = |(lane_index, &bid_count): (usize, &u32)| {
            let range = lane_index * element_count..(lane_index + 1) * element_count;
            let plaintexts = plaintexts[range.clone()].to_vec();
            let is_solved = !plaintexts.contains(&None);
            LanePlaintext {
                layout: self.layout,
                bid_count,
                plaintexts,
                elements: points.select(if is_solved { 0..0 } else { range }),
            }
        };
        let lanes = bid_counts.iter().enumerate().map(create_lane).collect();
        Some((lanes, points))
    }
}

fn encode_hard(point: &PointBatch) -> ReportedElement {
    ReportedElement::Hard(point.compress()[0])
}
