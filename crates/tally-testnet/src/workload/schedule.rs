//! The distribution of send times in a generated workload.

use std::ops::RangeInclusive;

use rand::{Rng, RngExt};
use rand_distr::Distribution;
use rand_distr::weighted::WeightedIndex;

use super::WorkloadError;

const MAX_BURST_COUNT: u32 = 1_000;

/// How the bid rate changes over time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Shape {
    /// 30% of the bids in the lead time, then a rising burst with 12.5% in its last twelfth.
    Thursday,
    /// One rate throughout.
    Constant,
    /// One rate, then a spike.
    Spike,
    /// One rate, and bursts of random times, lengths and rates. The last one ends the schedule.
    Bursts,
}

fn parse_positive_range(text: &str) -> Result<RangeInclusive<u32>, &'static str> {
    match crate::parse_range(text) {
        Some((min @ 1.., max)) => Ok(min..=max),
        _ => Err("expected a number above 0, or an ascending range such as 2-5"),
    }
}

/// When the bids of a generated workload are sent.
#[derive(Clone, Debug, clap::Args)]
pub struct ScheduleOptions {
    /// How the bid rate changes over time.
    #[arg(long, value_enum, default_value_t = Shape::Thursday)]
    pub shape: Shape,
    /// The length of the closing burst (thursday) or of the whole schedule (other shapes).
    #[arg(long, default_value_t = 120_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub duration_ms: u32,
    /// The time before the burst into which the early 30% are compressed (thursday).
    #[arg(long, default_value_t = 180_000)]
    pub lead_ms: u32,
    /// The length of the spike (spike).
    #[arg(long, default_value_t = 3_000)]
    pub spike_ms: u32,
    /// The fraction of the bids that is sent in the spike (spike).
    #[arg(long, default_value_t = 0.5, value_parser = super::arguments::parse_fraction)]
    pub spike_fraction: f64,
    /// The range from which the number of bursts is drawn (bursts).
    #[arg(long = "bursts", value_name = "MIN-MAX", default_value = "2-5", value_parser = parse_positive_range)]
    pub burst_count: RangeInclusive<u32>,
    /// The range of each burst's length (bursts).
    #[arg(long, value_name = "MIN-MAX", default_value = "3000-12000", value_parser = parse_positive_range)]
    pub burst_ms: RangeInclusive<u32>,
    /// The range of each burst's bids/s (bursts) [default: 2 to 4 times the mean rate].
    #[arg(long, value_name = "MIN-MAX", value_parser = parse_positive_range)]
    pub burst_rate: Option<RangeInclusive<u32>>,
    /// How long before the close the schedule ends, so that its last bid can reach a node.
    #[arg(long, default_value_t = 250)]
    pub margin_ms: u32,
}

/// A piecewise constant rate.
pub(super) struct Schedule {
    /// The start and end of each segment, in milliseconds before the end of the schedule.
    segments: Vec<(f64, f64)>,
    weights: WeightedIndex<f64>,
    /// The time of the last possible send, relative to the close.
    pub(super) end_ms: i64,
}

impl Schedule {
    pub(super) fn new(
        options: &ScheduleOptions,
        bid_count: u32,
        rng: &mut impl Rng,
    ) -> Result<Self, WorkloadError> {
        let duration = f64::from(options.duration_ms);
        let segments = match options.shape {
            Shape::Constant => vec![((duration, 0.0), 1.0)],
            Shape::Spike => {
                let (spike, fraction) = (f64::from(options.spike_ms), options.spike_fraction);
                if spike > duration {
                    let message = format!("spike_ms is {spike}, above duration_ms {duration}");
                    return Err(WorkloadError(message));
                }
                vec![
                    ((duration, spike), 1.0 - fraction),
                    ((spike, 0.0), fraction),
                ]
            }
            Shape::Bursts
                if *options.burst_count.end() > options.duration_ms.min(MAX_BURST_COUNT) =>
            {
                return Err(WorkloadError(format!(
                    "bursts is up to {}; expected at most {MAX_BURST_COUNT}, and at most duration_ms",
                    options.burst_count.end()
                )));
            }
            Shape::Bursts => sample_burst_segments(options, bid_count.into(), rng),
            Shape::Thursday => get_thursday_segments(duration, options.lead_ms.into()),
        };
        let (segments, weights): (_, Vec<_>) = segments.into_iter().unzip();
        let weights = WeightedIndex::new(weights).map_err(|e| WorkloadError(e.to_string()))?;
        Ok(Self {
            segments,
            weights,
            end_ms: -1 - i64::from(options.margin_ms),
        })
    }

    /// Draws a send time. Independent draws make the arrivals a Poisson process.
    pub(super) fn sample_time(&self, rng: &mut impl Rng) -> i64 {
        let (start, end) = self.segments[self.weights.sample(rng)];
        self.end_ms - (end + (start - end) * rng.random::<f64>()) as i64
    }
}

/// Draws one burst in each of equal intervals of the schedule. Weights are bids. The bursts are
/// shortened if they would have more than `bid_count`, and the other bids arrive between them.
fn sample_burst_segments(
    options: &ScheduleOptions,
    bid_count: f64,
    rng: &mut impl Rng,
) -> Vec<((f64, f64), f64)> {
    let duration = f64::from(options.duration_ms);
    let burst_count = rng.random_range(options.burst_count.clone());
    let interval = duration / f64::from(burst_count);
    let sample_burst = |_| {
        let bids_per_ms = match &options.burst_rate {
            Some(range) => f64::from(rng.random_range(range.clone())) / 1e3,
            None => rng.random_range(2.0..4.0) * bid_count / duration,
        };
        let length = f64::from(rng.random_range(options.burst_ms.clone()));
        (length.min(interval), bids_per_ms)
    };
    let bursts: Vec<_> = (0..burst_count).map(sample_burst).collect();
    let burst_bid_count: f64 = bursts.iter().map(|(length, rate)| length * rate).sum();
    let scale = (bid_count / burst_bid_count).min(1.0);
    let idle_time = duration - scale * bursts.iter().map(|(length, _)| length).sum::<f64>();
    let idle_rate = (bid_count - burst_bid_count).max(0.0) / idle_time.max(1.0);
    let (mut segments, mut idle_end) = (Vec::new(), duration);
    for (index, (length, rate)) in bursts.into_iter().enumerate().rev() {
        let length = scale * length;
        let offset = if index == 0 { 0.0 } else { rng.random::<f64>() };
        let end = index as f64 * interval + offset * (interval - length);
        let start = end + length;
        segments.push(((idle_end, start), idle_rate * (idle_end - start).max(0.0)));
        segments.push(((start, end), rate * length));
        idle_end = end;
    }
    segments
}

/// Weights are bids of the full Thursday, in which one slot is one second: 240,000 early, 460,000
/// on a quadratic ramp of 110 s, and 10,000 a second for the last 10 s.
fn get_thursday_segments(duration: f64, lead: f64) -> Vec<((f64, f64), f64)> {
    const PEAK_RATE: f64 = 10_000.0;
    // The mean of a quadratic ramp is a third of the way from its initial rate to its peak.
    const INITIAL_RATE: f64 = (3.0 * 460_000.0 / 110.0 - PEAK_RATE) / 2.0;
    let burst = (0..120).map(f64::from).map(|slot| {
        let progress = ((slot + 0.5) / 110.0).min(1.0);
        let start = duration * (120.0 - slot) / 120.0;
        let rate = INITIAL_RATE + (PEAK_RATE - INITIAL_RATE) * progress * progress;
        ((start, start - duration / 120.0), rate)
    });
    burst
        .chain([((duration + lead, duration), 240_000.0)])
        .collect()
}
