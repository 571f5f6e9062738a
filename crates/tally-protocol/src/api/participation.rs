//! The counts of a running round that only the exchange may read.

use serde::{Deserialize, Serialize};

use crate::Manifest;

define_json! {
    /// A number of bids, split in two ways.
    #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
    pub struct BidCounts {
        /// In the order of the roster.
        pub by_carrier: Vec<u32>,
        /// In the order of the lanes.
        pub by_lane: Vec<u32>,
    }

    /// One node's unsigned counts of the current round.
    #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
    pub struct Participation {
        /// The accepted bids.
        pub accepted: BidCounts,
        /// The accepted bids on cleared lanes that have no claim, once the node has the result.
        pub unclaimed: Option<BidCounts>,
    }
}

impl BidCounts {
    /// Returns whether there is one count for each carrier and each lane of `manifest`.
    pub fn has_shape_of(&self, manifest: &Manifest) -> bool {
        self.by_carrier.len() == manifest.carriers.len()
            && self.by_lane.len() == manifest.lanes.len()
    }

    /// Returns the median of each count. If most `reports` are honest, it lies between two honest ones.
    ///
    /// # Panics
    ///
    /// If `reports` is empty, or they differ in shape.
    pub fn select_medians(reports: &[Self]) -> Self {
        let select_column = |get_counts: fn(&Self) -> &[u32]| {
            let mut values = Vec::with_capacity(reports.len());
            let select_median = |index: usize| {
                values.clear();
                values.extend(reports.iter().map(|report| get_counts(report)[index]));
                *values.select_nth_unstable(reports.len() / 2).1
            };
            (0..get_counts(&reports[0]).len())
                .map(select_median)
                .collect()
        };
        Self {
            by_carrier: select_column(|report| &report.by_carrier),
            by_lane: select_column(|report| &report.by_lane),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn minority_of_reports_cannot_hide_or_invent_a_bid() {
        let create_counts = |counts: [u32; 2]| BidCounts {
            by_carrier: counts.to_vec(),
            by_lane: vec![counts[0].saturating_add(counts[1])],
        };
        let reports = [[u32::MAX, 0], [0, 3], [0, 3]].map(create_counts);
        assert_eq!(BidCounts::select_medians(&reports), create_counts([0, 3]));
    }
}
