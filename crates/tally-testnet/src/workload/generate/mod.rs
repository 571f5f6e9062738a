//! Seeded workloads with skewed lanes, clustered prices and uneven submissions.

mod bursts;
mod faults;
#[cfg(test)]
mod tests;
mod uneven;

use std::collections::BTreeSet;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::weighted::WeightedIndex;
use rand_distr::{Distribution, StandardNormal};
use tally_protocol::{CarrierIndex, Lane, LaneIndex, Manifest, Price};

pub use self::bursts::{BurstOptions, FloodKind};
use self::faults::generate_faults;
pub use self::faults::{FaultKind, FaultOptions};
pub use self::uneven::UnevenOptions;
use self::uneven::{CarrierGroup, Population};
use super::arguments::{parse_exponent, parse_fraction};
use super::schedule::{Schedule, ScheduleOptions};
use super::{BidKind, BidRow, Workload, WorkloadError};

const CENT: u64 = 10_000;
const MAX_BID_COUNT: i64 = 100_000_000;
const CITIES: [&str; 24] = [
    "Atlanta, GA",
    "Boise, ID",
    "Charlotte, NC",
    "Chicago, IL",
    "Columbus, OH",
    "Dallas, TX",
    "Denver, CO",
    "Detroit, MI",
    "El Paso, TX",
    "Fresno, CA",
    "Houston, TX",
    "Indianapolis, IN",
    "Jacksonville, FL",
    "Kansas City, MO",
    "Laredo, TX",
    "Los Angeles, CA",
    "Memphis, TN",
    "Minneapolis, MN",
    "Newark, NJ",
    "Omaha, NE",
    "Phoenix, AZ",
    "Reno, NV",
    "Savannah, GA",
    "Seattle, WA",
];

/// The parameters of a generated workload. The defaults are Thursday's round.
#[derive(Clone, Debug, clap::Parser)]
pub struct GenerateOptions {
    /// The same seed and options give the same files.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The number of valid on-time bids, each for a different carrier and lane.
    #[arg(long = "bids", default_value_t = 800_000)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=MAX_BID_COUNT))]
    pub bid_count: u32,
    /// The number of carriers [default: one per 20 bids].
    #[arg(long = "carriers")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=Manifest::MAX_CARRIERS as i64))]
    pub carrier_count: Option<u32>,
    /// Draw each lane's demand from 1 to this [default: 10% to 60% of its bids].
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub max_demand: Option<u32>,
    /// The number of lanes.
    #[arg(long = "lanes", default_value_t = 3_000)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=Manifest::MAX_LANES as i64))]
    pub lane_count: u32,
    /// The exponent of the Zipf distribution of lane popularity; 0 is uniform.
    #[arg(long, default_value_t = 0.8, value_parser = parse_exponent)]
    pub lane_skew: f64,
    /// The fewest bids on a lane; 5 leaves no lane thin.
    #[arg(long, default_value_t = 0)]
    pub min_lane_bids: u32,
    /// The mean number of bids per submission, if the carriers have that many.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    pub submission_size: u32,
    /// When the bids are sent.
    #[command(flatten)]
    pub schedule: ScheduleOptions,
    /// Which carriers send how many of them.
    #[command(flatten)]
    pub uneven: UnevenOptions,
    /// Additional rows with an invalid proof, as a fraction of the bids.
    #[arg(long, default_value_t = 0.0, value_parser = parse_fraction)]
    pub invalid_fraction: f64,
    /// The additional carriers that send the flood and the invalid rows; 0 scatters invalid rows.
    #[arg(long = "flood-carriers", default_value_t = 0)]
    #[arg(value_parser = clap::value_parser!(u32).range(..=10_000))]
    pub flood_carrier_count: u32,
    /// Additional second bids of a carrier on a lane, as a fraction; a quarter race the first.
    #[arg(long, default_value_t = 0.0, value_parser = parse_fraction)]
    pub duplicate_fraction: f64,
    /// Additional resends of the same bytes, as a fraction; a quarter are after the close.
    #[arg(long, default_value_t = 0.0, value_parser = parse_fraction)]
    pub resend_fraction: f64,
    /// Additional bids in the 2 s after the close, as a fraction.
    #[arg(long, default_value_t = 0.0, value_parser = parse_fraction)]
    pub late_fraction: f64,
    /// Floods and bulk uploads.
    #[command(flatten)]
    pub bursts: BurstOptions,
    /// Randomly drawn faults.
    #[command(flatten)]
    pub faults: FaultOptions,
}

impl Default for GenerateOptions {
    fn default() -> Self {
        clap::Parser::parse_from(["generate"])
    }
}

/// Generates the workload that `options` describe.
pub fn generate_workload(options: &GenerateOptions) -> Result<Workload, WorkloadError> {
    let (bid_count, lane_count) = (u64::from(options.bid_count), u64::from(options.lane_count));
    let bulk_upload_count = options.bursts.total_bulk_upload_count();
    let carrier_count = options.carrier_count.unwrap_or_else(|| {
        let count = options.bid_count.div_ceil(options.lane_count.min(20));
        count.min(Manifest::MAX_CARRIERS as u32 - options.flood_carrier_count - bulk_upload_count)
    });
    let lowest = (lane_count * u64::from(options.min_lane_bids)).max(carrier_count.into());
    let highest = lane_count * u64::from(carrier_count);
    if !(lowest..=highest).contains(&bid_count) {
        return Err(WorkloadError(format!(
            "bids is {bid_count}; expected {lowest} to {highest} for {carrier_count} carriers, \
             {lane_count} lanes and min_lane_bids {}",
            options.min_lane_bids
        )));
    }
    if options.bursts.flood_factor > 0.0 && options.flood_carrier_count == 0 {
        return Err(WorkloadError(
            "flood_factor needs at least 1 flood carrier".to_owned(),
        ));
    }
    let mut generator = Generator::new(options)?;
    generator.add_valid_rows(carrier_count)?;
    generator.set_demands();
    if let Some(max_demand) = options.max_demand {
        for lane in &mut generator.lanes {
            lane.demand = generator.rng.random_range(1..=max_demand);
        }
    }
    generator.add_invalid_rows(carrier_count);
    generator.add_repeated_and_late_rows();
    generator.add_flood_rows(carrier_count);
    generator.add_bulk_upload_rows(carrier_count + options.flood_carrier_count);

    let Generator {
        lanes,
        mut rows,
        mut rng,
        ..
    } = generator;
    rows.sort_by_key(|row| (row.send_at_ms, row.carrier));
    let carriers = (1..=carrier_count).map(|number| format!("C{number:06}"));
    let flooders = (1..=options.flood_carrier_count).map(|number| format!("F{number:06}"));
    let uploaders = (1..=bulk_upload_count).map(|number| format!("FLEET{number:04}"));
    let faults = generate_faults(&options.faults, rows[0].send_at_ms, &mut rng)?;
    let carrier_ids = carriers.chain(flooders).chain(uploaders).collect();
    Ok(Workload {
        faults,
        ..Workload::new(lanes, carrier_ids, rows)?
    })
}

struct Generator<'a> {
    options: &'a GenerateOptions,
    rng: ChaCha8Rng,
    schedule: Schedule,
    lanes: Vec<Lane>,
    /// The mean and standard deviation of each lane's prices, in steps.
    price_models: Vec<(f64, f64)>,
    lane_weights: Vec<f64>,
    lane_distribution: WeightedIndex<f64>,
    rows: Vec<BidRow>,
}

impl<'a> Generator<'a> {
    fn new(options: &'a GenerateOptions) -> Result<Self, WorkloadError> {
        let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
        let ranks = (1..=options.lane_count).map(f64::from);
        let mut lane_weights: Vec<_> = ranks.map(|rank| rank.powf(-options.lane_skew)).collect();
        lane_weights.shuffle(&mut rng);
        let create_lane = |number| {
            let origin = rng.random_range(0..CITIES.len());
            let destination = (origin + rng.random_range(1..CITIES.len())) % CITIES.len();
            let step_cents = [250, 500, 750, 1000][rng.random_range(0..4)];
            let lane = Lane {
                id: format!("L{number:05}"),
                origin: CITIES[origin].to_owned(),
                destination: CITIES[destination].to_owned(),
                min_price: Price(step_cents * 20 * rng.random_range(6..14) * CENT),
                price_step: Price(step_cents * CENT),
                demand: 1,
                ..Lane::default()
            };
            (
                lane,
                (rng.random_range(80.0..170.0), rng.random_range(10.0..35.0)),
            )
        };
        let (lanes, price_models) = (1..=options.lane_count).map(create_lane).unzip();
        Ok(Self {
            options,
            schedule: Schedule::new(&options.schedule, options.bid_count, &mut rng)?,
            rng,
            lanes,
            price_models,
            lane_distribution: WeightedIndex::new(&lane_weights)
                .map_err(|error| WorkloadError(error.to_string()))?,
            lane_weights,
            rows: Vec::new(),
        })
    }

    fn sample_normal(&mut self) -> f64 {
        StandardNormal.sample(&mut self.rng)
    }

    fn sample_lane(&mut self) -> LaneIndex {
        LaneIndex(self.lane_distribution.sample(&mut self.rng) as u32)
    }

    /// Of the prices, 3% are empty and 40% are multiples of 50, which clusters them on few steps.
    fn sample_price(&mut self, lane: LaneIndex) -> Option<Price> {
        let (mean, deviation) = self.price_models[lane.0 as usize];
        let step = mean + deviation * self.sample_normal();
        let lane = &self.lanes[lane.0 as usize];
        let amount = (lane.min_price.0 as f64 + step * lane.price_step.0 as f64) as u64;
        let unit = if self.rng.random_bool(0.4) {
            5_000 * CENT
        } else {
            CENT
        };
        self.rng
            .random_bool(0.97)
            .then_some(Price(amount / unit * unit))
    }

    fn add_row(&mut self, send_at_ms: i64, carrier: CarrierIndex, lane: LaneIndex, kind: BidKind) {
        let price = self.sample_price(lane);
        self.rows.push(BidRow {
            send_at_ms,
            carrier,
            lane,
            price,
            kind,
        });
    }

    /// Returns log-normal bid counts from 1 to `lane_count` for the carriers of `group`.
    fn sample_carrier_sizes(&mut self, group: CarrierGroup) -> Vec<u32> {
        let mut sizes = vec![1; group.carrier_count as usize];
        let mut weights: Vec<_> = sizes.iter().map(|_| self.sample_normal().exp()).collect();
        let mut remaining_count = group.bid_count - group.carrier_count;
        while remaining_count > 0 {
            let distribution = WeightedIndex::new(&weights).expect("a carrier has a free lane");
            for _ in 0..std::mem::take(&mut remaining_count) {
                let index = distribution.sample(&mut self.rng);
                if sizes[index] < self.options.lane_count {
                    sizes[index] += 1;
                } else {
                    remaining_count += 1;
                    weights[index] = 0.0;
                }
            }
        }
        sizes
    }

    /// Adds lanes to `lanes` by popularity until it has `count`.
    fn sample_distinct_lanes(&mut self, lanes: &mut BTreeSet<LaneIndex>, count: usize) {
        let mut attempts = 0..8 * count;
        while lanes.len() < count && attempts.next().is_some() {
            lanes.insert(self.sample_lane());
        }
        if lanes.len() < count {
            // Rejection sampling is too slow for the unpopular rest: sort by exponential keys.
            let free_lanes = (0..).map(LaneIndex).zip(&self.lane_weights);
            let mut keys: Vec<_> = free_lanes
                .filter(|(lane, _)| !lanes.contains(lane))
                .map(|(lane, weight)| (-self.rng.random::<f64>().ln() / weight, lane))
                .collect();
            keys.sort_by(|left, right| left.0.total_cmp(&right.0));
            lanes.extend(keys[..count - lanes.len()].iter().map(|(_, lane)| *lane));
        }
    }

    fn add_valid_rows(&mut self, carrier_count: u32) -> Result<(), WorkloadError> {
        let (options, end_ms) = (self.options, self.schedule.end_ms);
        let mut population = Population::sample(options, carrier_count, end_ms, &mut self.rng)?;
        let sizes = (population.groups).map(|group| self.sample_carrier_sizes(group));
        let (bid_count, lane_count) = (u64::from(options.bid_count), u64::from(options.lane_count));
        let mean_size = f64::from(options.bid_count) / f64::from(carrier_count);
        let submission_count = (mean_size / f64::from(options.submission_size))
            .round()
            .max(1.0);
        // The bids that `min_lane_bids` requires cycle through the lanes, and each carrier takes a
        // run of them in proportion to its size.
        let reserved_count = lane_count * u64::from(options.min_lane_bids);
        for (size, carrier) in sizes.into_iter().flatten().zip(0..) {
            let (start, end) = (
                self.rows.len() as u64,
                self.rows.len() as u64 + u64::from(size),
            );
            let run = start * reserved_count / bid_count..end * reserved_count / bid_count;
            let mut lanes: BTreeSet<_> = run
                .map(|index| LaneIndex((index % lane_count) as u32))
                .collect();
            if lanes.len() < size as usize {
                lanes.extend(population.take_hot_lane(carrier));
            }
            self.sample_distinct_lanes(&mut lanes, size as usize);
            let time_count =
                (population.sample_broker_submission_count(carrier, size, &mut self.rng))
                    .unwrap_or(submission_count as u32);
            let mut times: Vec<_> = (0..time_count)
                .map(|_| self.schedule.sample_time(&mut self.rng))
                .collect();
            population.apply_timer(&mut times, &mut self.rng);
            for lane in lanes {
                let time = times[self.rng.random_range(0..times.len())];
                self.add_row(time, CarrierIndex(carrier), lane, BidKind::Valid);
            }
        }
        Ok(())
    }

    /// Demand is 10% to 60% of a lane's bids. It exceeds them on one lane in twenty, and is 1 to 3 on
    /// one in five of the others.
    fn set_demands(&mut self) {
        let mut bid_counts = vec![0.0; self.lanes.len()];
        self.rows
            .iter()
            .for_each(|row| bid_counts[row.lane.0 as usize] += 1.0);
        for (lane, bid_count) in self.lanes.iter_mut().zip(bid_counts) {
            let is_short = self.rng.random_bool(0.05);
            let ratio: f64 = if is_short {
                1.2
            } else {
                self.rng.random_range(0.1..0.6)
            };
            lane.demand = (ratio * bid_count).ceil().max(1.0) as u32;
            if !is_short && self.rng.random_bool(0.2) {
                lane.demand = self.rng.random_range(1..=3);
            }
        }
    }

    fn get_row_count(&self, fraction: f64) -> usize {
        (fraction * f64::from(self.options.bid_count)).round() as usize
    }

    /// Returns `fraction` of the valid on-time rows, drawn without replacement.
    fn sample_valid_rows(&mut self, fraction: f64) -> Vec<BidRow> {
        let count = self.get_row_count(fraction);
        self.rows[..self.options.bid_count as usize]
            .sample(&mut self.rng, count)
            .copied()
            .collect()
    }

    fn add_invalid_rows(&mut self, carrier_count: u32) {
        let options = self.options;
        let mut flood_submission = (0, CarrierIndex(0));
        for (row, index) in self
            .sample_valid_rows(options.invalid_fraction)
            .into_iter()
            .zip(0..)
        {
            let (time, carrier) = if options.flood_carrier_count == 0 {
                (row.send_at_ms, row.carrier)
            } else {
                if index % options.submission_size == 0 {
                    let offset = self.rng.random_range(0..options.flood_carrier_count);
                    flood_submission = (row.send_at_ms, CarrierIndex(carrier_count + offset));
                }
                flood_submission
            };
            let lane = self.sample_lane();
            self.add_row(time, carrier, lane, BidKind::InvalidProof);
        }
    }

    fn add_repeated_and_late_rows(&mut self) {
        let end_ms = self.schedule.end_ms;
        for row in self.sample_valid_rows(self.options.duplicate_fraction) {
            let is_racing = self.rng.random_bool(0.25);
            let latest = if is_racing {
                (row.send_at_ms + 2).min(end_ms)
            } else {
                end_ms
            };
            let time = self.rng.random_range(row.send_at_ms..=latest);
            self.add_row(time, row.carrier, row.lane, BidKind::Valid);
        }
        for row in self.sample_valid_rows(self.options.resend_fraction) {
            let is_late = self.rng.random_bool(0.25);
            let times = if is_late {
                100..=2_000
            } else {
                row.send_at_ms..=end_ms
            };
            let send_at_ms = self.rng.random_range(times);
            self.rows.push(BidRow {
                send_at_ms,
                kind: BidKind::Resend,
                ..row
            });
        }
        for row in self.sample_valid_rows(self.options.late_fraction) {
            let (time, lane) = (self.rng.random_range(100..=2_000), self.sample_lane());
            self.add_row(time, row.carrier, lane, BidKind::Valid);
        }
    }
}
