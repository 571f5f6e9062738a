//! Additional carriers whose traffic competes with the ordinary bids: floods and bulk uploads.

use std::collections::BTreeSet;

use rand::RngExt;
use tally_protocol::CarrierIndex;

use super::Generator;
use crate::workload::BidKind;
use crate::workload::arguments::parse_up_to;

/// What a flood consists of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FloodKind {
    /// Proofs with one bit changed.
    Invalid,
    /// Proofs that are forged to be slow to isolate.
    Forged,
    /// Valid bids, again and again on the same lanes.
    Duplicate,
}

/// The floods and bulk uploads of a generated workload.
#[derive(Clone, Debug, clap::Args)]
pub struct BurstOptions {
    /// The flood carriers also send at this multiple of the ordinary rate.
    #[arg(long, default_value_t = 0.0, requires = "flood_carrier_count")]
    #[arg(value_parser = |text: &str| parse_up_to(text, 10.0))]
    pub flood_factor: f64,
    /// What that flood consists of.
    #[arg(long, value_enum, default_value_t = FloodKind::Invalid)]
    pub flood_kind: FloodKind,
    /// Additional carriers that each upload many lanes at once, in each wave.
    #[arg(long = "fleets", default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=100))]
    pub bulk_upload_count: u32,
    /// The most lanes of a bulk upload; each has at least half as many, if the round does.
    #[arg(long = "fleet-lanes", default_value_t = 3_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub bulk_upload_lane_count: u32,
    /// The number of waves, which start at random times of the schedule.
    #[arg(long = "fleet-waves", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=20))]
    pub bulk_upload_wave_count: u32,
    /// The time within which the bulk uploads of a wave start.
    #[arg(long = "fleet-window-ms", default_value_t = 1_000)]
    pub bulk_upload_window_ms: u32,
}

impl BurstOptions {
    /// The number of bulk uploads of all waves.
    pub(super) fn total_bulk_upload_count(&self) -> u32 {
        self.bulk_upload_count * self.bulk_upload_wave_count
    }
}

impl Generator<'_> {
    /// Adds the rows of the flood carriers, the first of which has index `first_carrier`.
    pub(super) fn add_flood_rows(&mut self, first_carrier: u32) {
        let options = self.options;
        let kind = match options.bursts.flood_kind {
            FloodKind::Invalid => BidKind::InvalidProof,
            FloodKind::Forged => BidKind::ForgedProof,
            FloodKind::Duplicate => BidKind::Valid,
        };
        let submission_size = options.submission_size.min(options.lane_count) as usize;
        let mut lane_sets = vec![BTreeSet::new(); options.flood_carrier_count as usize];
        for _ in 0..self.get_row_count(options.bursts.flood_factor) / submission_size {
            let offset = self.rng.random_range(0..options.flood_carrier_count);
            let lanes = &mut lane_sets[offset as usize];
            self.sample_distinct_lanes(lanes, submission_size);
            let time = self.schedule.sample_time(&mut self.rng);
            for lane in lanes.iter() {
                self.add_row(time, CarrierIndex(first_carrier + offset), *lane, kind);
            }
        }
    }

    /// Adds the rows of the bulk uploads, whose first carrier has index `first_carrier`.
    pub(super) fn add_bulk_upload_rows(&mut self, first_carrier: u32) {
        let (options, mut carriers) = (&self.options.bursts, (first_carrier..).map(CarrierIndex));
        for _ in 0..options.bulk_upload_wave_count {
            let start = self.schedule.sample_time(&mut self.rng);
            let end = self
                .schedule
                .end_ms
                .min(start + i64::from(options.bulk_upload_window_ms));
            for carrier in carriers.by_ref().take(options.bulk_upload_count as usize) {
                let sizes =
                    options.bulk_upload_lane_count.div_ceil(2)..=options.bulk_upload_lane_count;
                let size = self.rng.random_range(sizes).min(self.options.lane_count);
                let (time, mut lanes) = (self.rng.random_range(start..=end), BTreeSet::new());
                self.sample_distinct_lanes(&mut lanes, size as usize);
                for lane in lanes {
                    self.add_row(time, carrier, lane, BidKind::Valid);
                }
            }
        }
    }
}
