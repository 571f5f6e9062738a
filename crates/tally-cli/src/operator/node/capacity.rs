//! Measures how fast this machine verifies bids, and compares that with a round's closing rate.

use std::time::{Duration, Instant};

use anyhow::ensure;
use tally_crypto::bid::{
    BidInput, BidLayout, EncryptionKey, WeightSize, encrypt_bid, verify_bids,
    verify_bids_with_weights,
};
use tally_crypto::{Backend, RootSecret};
use tally_node::NodeSetup;
use tally_protocol::VerifiedRound;

use crate::operator::checks::{Check, Severity};
use crate::random::create_rng;

/// The number of bids of an average carrier, if the round has that many lanes.
const BIDS_PER_CARRIER: usize = 20;
/// The fraction of all bids that arrives in the busiest second: 10,000 of 800,000.
const PEAK_FRACTION: f64 = 1.0 / 80.0;
/// The processor time to receive, store and order a bid.
const HOST_TIME: Duration = Duration::from_micros(70);
/// The cores that votes, packets and wake-ups take at any rate (journal/closing-burst.md).
const FIXED_CORE_COUNT: f64 = 0.5;
const BATCH_SIZE: u32 = 128;
const SAMPLE_COUNT: usize = 5;
/// The roster size that selects the layout while there is no round.
const DEFAULT_CARRIER_COUNT: u32 = 40_000;

/// The result of a measurement.
struct Speed {
    backend: Backend,
    thread_count: usize,
    /// The time of one thread for one bid, while all threads verify.
    bid_time: Duration,
}

/// Keeps the node's worker threads' cores busy for about a tenth of a second.
pub fn check_capacity(setup: &NodeSetup, round: Option<&VerifiedRound>) -> anyhow::Result<Check> {
    let layout = match round {
        Some(round) => round.layout(),
        None => BidLayout::new(
            256,
            BidLayout::choose_steps_per_element(DEFAULT_CARRIER_COUNT),
            DEFAULT_CARRIER_COUNT,
        )?,
    };
    let cpu_count = tally_os::get_cpu_capacity();
    let core_count = cpu_count.ceil() as usize;
    let thread_count = setup
        .config
        .worker_count
        .unwrap_or(core_count)
        .clamp(1, core_count);
    let speed = Speed::measure(layout, setup.config.get_backend()?, thread_count)?;
    let count_bids = |round: &VerifiedRound| {
        let (manifest, shard_count) = (round.manifest(), usize::from(round.shard_count().get()));
        let own_count = match shard_count {
            1 => usize::from(setup.config.coordinator.is_none()),
            _ => setup.partition_shards(round.list_shards())?.0.len(),
        };
        let bid_count = manifest.carriers.len() * manifest.lanes.len().min(BIDS_PER_CARRIER);
        anyhow::Ok(bid_count * own_count / shard_count)
    };
    let bid_count = round.map(count_bids).transpose()?;
    Ok(speed.judge_round(cpu_count, bid_count))
}

impl Speed {
    fn measure(layout: BidLayout, backend: Backend, thread_count: usize) -> anyhow::Result<Self> {
        let key = EncryptionKey::generate_unowned(layout, &mut create_rng())?.with_backend(backend);
        let (context, root) = ([0; 32], RootSecret::from_seed(&[0; 32]));
        let (bytes, _) = &encrypt_bid(&key, &root, &context, None, &mut create_rng())?;
        let input = BidInput {
            context,
            bytes,
            hints: &[],
        };
        let screened = verify_bids(&key, &[input], &mut create_rng());
        let hints = screened.get_hints(0).unwrap_or_default();
        // Each copy gets its own weights, so copies cost as much as different bids.
        let inputs = vec![BidInput { hints, ..input }; BATCH_SIZE as usize];
        let time_fastest_batch = || {
            let mut fastest = Duration::MAX;
            for _ in 0..SAMPLE_COUNT {
                let start = Instant::now();
                let verified =
                    verify_bids_with_weights(&key, &inputs, WeightSize::Short, &mut create_rng());
                fastest = fastest.min(start.elapsed());
                ensure!(
                    verified.get_verdict(0).is_ok(),
                    "arithmetic backend {backend} refuses a valid bid"
                );
            }
            Ok(fastest)
        };
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .build()?;
        let total_time: Duration = pool
            .broadcast(|_| time_fastest_batch())
            .into_iter()
            .sum::<anyhow::Result<_>>()?;
        Ok(Self {
            backend,
            thread_count,
            bid_time: total_time / thread_count as u32 / BATCH_SIZE,
        })
    }

    /// Warns if receipts would fall behind at the peak of a round of `bid_count` bids, on a machine or
    /// quota of `cpu_count` CPUs.
    fn judge_round(&self, cpu_count: f64, bid_count: Option<usize>) -> Check {
        let Self {
            backend,
            thread_count,
            bid_time,
        } = *self;
        let cpu_count = cpu_count.min(thread_count as f64);
        let verified_rate = cpu_count / bid_time.as_secs_f64();
        let sustained_rate =
            (cpu_count - FIXED_CORE_COUNT).max(0.0) / (bid_time + HOST_TIME).as_secs_f64();
        let mut detail = format!(
            "{verified_rate:.0} bids/s (backend {backend}, threads: {thread_count}), so the node \
             sustains about {sustained_rate:.0}"
        );
        let mut severity = Severity::Ok;
        if cpu_count < thread_count as f64 {
            detail += &format!(" with its quota of {cpu_count} CPUs");
        }
        if cpu_count <= FIXED_CORE_COUNT {
            detail += &format!("; votes and packets alone can take {FIXED_CORE_COUNT}: add cores");
            return Check::new("verification", Severity::Warning, detail);
        }
        if let Some(peak_rate) = bid_count.map(|count| (count as f64 * PEAK_FRACTION).ceil()) {
            detail += &format!("; this round may peak at {peak_rate}");
            if peak_rate > sustained_rate {
                severity = Severity::Warning;
                detail += ": add cores, or this node's receipts will be late at the close";
            }
        }
        Check::new("verification", severity, detail)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_follows_a_fractional_quota() {
        let judge_quota = |cpu_count: f64| {
            let speed = Speed {
                backend: Backend::PORTABLE,
                thread_count: cpu_count.ceil() as usize,
                bid_time: Duration::from_micros(200) - HOST_TIME,
            };
            speed.judge_round(cpu_count, None)
        };
        for (cpu_count, expected_rate, severity) in [
            (0.25, 0, Severity::Warning),
            (0.75, 1250, Severity::Ok),
            (1.9, 7000, Severity::Ok),
        ] {
            let check = judge_quota(cpu_count);
            let expected = format!("about {expected_rate} with its quota of {cpu_count} CPUs");
            assert!(check.detail.contains(&expected), "{}", check.detail);
            assert_eq!(check.severity, severity);
        }
    }

    #[test]
    fn only_a_round_above_the_sustained_rate_is_a_warning() {
        let speed = Speed {
            backend: Backend::PORTABLE,
            thread_count: 2,
            bid_time: Duration::from_micros(300) - HOST_TIME,
        };
        assert!(speed.judge_round(2.0, None).severity == Severity::Ok);
        assert!(speed.judge_round(2.0, Some(390_000)).severity == Severity::Ok);
        let check = speed.judge_round(2.0, Some(800_000));
        assert!(check.severity == Severity::Warning);
        assert!(
            check
                .detail
                .contains("about 5000; this round may peak at 10000: add cores"),
            "{}",
            check.detail
        );
    }
}
