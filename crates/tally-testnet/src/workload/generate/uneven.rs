//! Uneven traffic: programs on one timer, brokers, carriers with one bid, and a hot lane.

use std::ops::RangeInclusive;

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use tally_protocol::LaneIndex;

use super::GenerateOptions;
use crate::workload::WorkloadError;

const TIMER_PERIODS_MS: [i64; 5] = [1_000, 5_000, 10_000, 30_000, 60_000];
/// The time from the timer's last tick to the end of the schedule.
const TIMER_LEAD_MS: RangeInclusive<i64> = 1_000..=3_000;
/// The time from a tick to a program's send.
const TIMER_JITTER_MS: RangeInclusive<i64> = 0..=50;
/// The share of the lanes on which the mean broker's key bids.
const BROKER_LANE_FRACTION: RangeInclusive<f64> = 0.5..=0.9;
/// The mean number of bids in one broker's submissions.
const BROKER_SUBMISSION_SIZE: RangeInclusive<u32> = 20..=500;

type PercentRange = RangeInclusive<u32>;

fn parse_percent_range(text: &str) -> Result<PercentRange, &'static str> {
    match crate::parse_range(text) {
        Some((min, max @ ..=100)) => Ok(min..=max),
        _ => Err("expected a percentage from 0 to 100, or an ascending range such as 10-30"),
    }
}

/// How unevenly the valid bids are distributed. The seed selects a value from each range.
#[derive(Clone, Debug, clap::Args)]
pub struct UnevenOptions {
    /// Default to --timer-percent 10-30 --broker-percent 40-50 --single-bid-percent 20-50
    /// --hot-lane-percent 40.
    #[arg(long = "uneven")]
    pub is_uneven: bool,
    /// The share of the carriers that are programs on one timer, which last ticks 1 to 3 s before the end.
    #[arg(long, value_name = "MIN-MAX", value_parser = parse_percent_range)]
    #[arg(default_value_if("is_uneven", "true", "10-30"))]
    pub timer_percent: Option<PercentRange>,
    /// The share of the bids that come from brokers' keys, which bid on most lanes.
    #[arg(long, value_name = "MIN-MAX", value_parser = parse_percent_range)]
    #[arg(default_value_if("is_uneven", "true", "40-50"))]
    pub broker_percent: Option<PercentRange>,
    /// The share of the carriers that have exactly one bid.
    #[arg(long, value_name = "MIN-MAX", value_parser = parse_percent_range)]
    #[arg(default_value_if("is_uneven", "true", "20-50"))]
    pub single_bid_percent: Option<PercentRange>,
    /// The share of the carriers that bid on one random lane, whatever its popularity.
    #[arg(long, value_name = "MIN-MAX", value_parser = parse_percent_range)]
    #[arg(default_value_if("is_uneven", "true", "40"))]
    pub hot_lane_percent: Option<PercentRange>,
}

/// Consecutive carriers whose sizes have one distribution.
#[derive(Clone, Copy, Debug)]
pub(super) struct CarrierGroup {
    pub carrier_count: u32,
    pub bid_count: u32,
}

struct Timer {
    carrier_fraction: f64,
    period_ms: i64,
    last_tick_ms: i64,
}

/// The values that were drawn for [`UnevenOptions`]. An absent option draws nothing, so it does not
/// change a seed's workload.
pub(super) struct Population {
    /// The brokers, the carriers with one bid, and the others.
    pub groups: [CarrierGroup; 3],
    hot_lane: Option<(LaneIndex, f64)>,
    hot_lane_bid_count: u32,
    timer: Option<Timer>,
}

fn sample_fraction(range: Option<&PercentRange>, rng: &mut impl Rng) -> Option<f64> {
    Some(f64::from(rng.random_range(range?.clone())) / 100.0)
}

fn sample_groups(
    options: &GenerateOptions,
    carrier_count: u32,
    rng: &mut impl Rng,
) -> Result<[CarrierGroup; 3], WorkloadError> {
    let mut sample_count = |range: &Option<PercentRange>, total: u32| {
        (sample_fraction(range.as_ref(), rng).unwrap_or(0.0) * f64::from(total)) as u32
    };
    let single_count = sample_count(&options.uneven.single_bid_percent, carrier_count);
    let broker_bid_count = sample_count(&options.uneven.broker_percent, options.bid_count);
    let broker_count = match broker_bid_count {
        0 => 0,
        _ => {
            let mean_size = rng.random_range(BROKER_LANE_FRACTION) * f64::from(options.lane_count);
            broker_bid_count.div_ceil(mean_size.ceil() as u32)
        }
    };
    let other_counts = (carrier_count.checked_sub(broker_count + single_count))
        .zip(
            options
                .bid_count
                .checked_sub(broker_bid_count + single_count),
        )
        .filter(|&(carrier_count, bid_count)| {
            carrier_count <= bid_count && bid_count.div_ceil(options.lane_count) <= carrier_count
        });
    let Some(other_counts) = other_counts else {
        return Err(WorkloadError(format!(
            "broker_percent gives {broker_count} carriers {broker_bid_count} bids, and \
             single_bid_percent gives {single_count} carriers one each; the rest of \
             {carrier_count} carriers cannot have the rest of {} bids, at 1 to {} each",
            options.bid_count, options.lane_count
        )));
    };
    let counts = [
        (broker_count, broker_bid_count),
        (single_count, single_count),
        other_counts,
    ];
    Ok(counts.map(|(carrier_count, bid_count)| CarrierGroup {
        carrier_count,
        bid_count,
    }))
}

impl Population {
    /// `end_ms` is the end of the schedule.
    pub fn sample(
        options: &GenerateOptions,
        carrier_count: u32,
        end_ms: i64,
        rng: &mut impl Rng,
    ) -> Result<Self, WorkloadError> {
        let uneven = &options.uneven;
        let groups = sample_groups(options, carrier_count, rng)?;
        let hot_lane = sample_fraction(uneven.hot_lane_percent.as_ref(), rng)
            .map(|fraction| (LaneIndex(rng.random_range(0..options.lane_count)), fraction));
        let timer = sample_fraction(uneven.timer_percent.as_ref(), rng).map(|fraction| Timer {
            carrier_fraction: fraction,
            period_ms: *TIMER_PERIODS_MS.choose(rng).expect("there are periods"),
            last_tick_ms: end_ms - rng.random_range(TIMER_LEAD_MS),
        });
        Ok(Self {
            groups,
            hot_lane,
            hot_lane_bid_count: 0,
            timer,
        })
    }

    /// Returns the hot lane if it needs the bid of `carrier` to have its share of the carriers so far.
    pub fn take_hot_lane(&mut self, carrier: u32) -> Option<LaneIndex> {
        let (lane, fraction) = self.hot_lane?;
        let is_needed = f64::from(self.hot_lane_bid_count) < fraction * f64::from(carrier + 1);
        self.hot_lane_bid_count += u32::from(is_needed);
        is_needed.then_some(lane)
    }

    /// Returns the number of submissions for the `bid_count` bids of `carrier`, if it is a broker.
    pub fn sample_broker_submission_count(
        &self,
        carrier: u32,
        bid_count: u32,
        rng: &mut impl Rng,
    ) -> Option<u32> {
        (carrier < self.groups[0].carrier_count)
            .then(|| bid_count.div_ceil(rng.random_range(BROKER_SUBMISSION_SIZE)))
    }

    /// Draws whether a carrier is a program. If so, moves each of its `times_ms` to the next tick,
    /// or to the last one.
    pub fn apply_timer(&self, times_ms: &mut [i64], rng: &mut impl Rng) {
        if let Some(timer) = &self.timer
            && rng.random_bool(timer.carrier_fraction)
        {
            for time_ms in times_ms {
                let tick_count = (timer.last_tick_ms - *time_ms).max(0) / timer.period_ms;
                let tick_ms = timer.last_tick_ms - tick_count * timer.period_ms;
                *time_ms = tick_ms + rng.random_range(TIMER_JITTER_MS);
            }
        }
    }
}
