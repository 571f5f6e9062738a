//! Runs a range of seeds in parallel, and sums up what they covered.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;
use std::ops::RangeInclusive;
use std::process::ExitCode;
use std::sync::{Mutex, mpsc};
use std::time::{Duration, Instant};

use clap::Parser;

use tally_protocol::{Digest, Manifest, MaxUnits};
use tally_sim::{Report, Scenario, run_generated};
use tracing_subscriber::EnvFilter;

/// The allocator of the node.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The number of slowest seeds that the summary names.
const SLOWEST_COUNT: usize = 5;

/// Simulates the scenarios of a range of seeds, and exits with 1 if one violates a promise.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The number of seeds.
    #[arg(long, default_value_t = 100)]
    count: u64,
    /// Run only the seeds whose printed scenario contains this text, such as `buffer_ms: 10000`.
    #[arg(long)]
    filter: Option<String>,
    /// The number of threads. The default is one per core.
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// A seed fails if it has not ended after this many seconds of real time.
    #[arg(long, default_value_t = 900)]
    timeout_s: u64,
    /// Print each scenario, and its events that pass this filter: `tally=info` for faults and
    /// milestones, `tally=debug` for blocks and verdicts, `trace` for every message.
    #[arg(long)]
    log: Option<String>,
    /// Remove every fault that the failure of the first seed does not need, and print the rest.
    #[arg(long, conflicts_with = "count")]
    minimize: bool,
    /// Print a hash of each passing seed's messages. A refactoring must not change any.
    #[arg(long)]
    print_digests: bool,
    /// The number of shards, or a range to draw it from, such as `1-4`.
    #[arg(long, default_value = "1", value_parser = parse_shard_counts)]
    shards: RangeInclusive<NonZero<u8>>,
    /// The `max_units` of two in three lanes.
    #[arg(long, default_value = "1", value_parser = parse_max_units)]
    max_units: MaxUnits,
}

fn parse_max_units(text: &str) -> Result<MaxUnits, String> {
    (text.parse().ok().and_then(MaxUnits::new))
        .ok_or_else(|| format!("expected a number from 1 to {}", MaxUnits::LIMIT))
}

fn parse_shard_counts(text: &str) -> Result<RangeInclusive<NonZero<u8>>, String> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let counts = first.parse().ok().zip(last.parse::<NonZero<u8>>().ok());
    let counts = counts.filter(|(first, last)| first <= last && last.get() <= Manifest::MAX_SHARDS);
    counts.map(|(first, last)| first..=last).ok_or_else(|| {
        format!(
            "expected a number or an ascending range from 1 to {}",
            Manifest::MAX_SHARDS
        )
    })
}

fn main() -> ExitCode {
    let Arguments {
        first_seed,
        count,
        filter,
        threads,
        timeout_s,
        log,
        minimize,
        print_digests,
        shards,
        max_units,
    } = Arguments::parse();
    let generate_scenario =
        |seed| Scenario::generate_with_shards(seed, &shards).with_max_units(max_units);
    let describe_seed = |seed| format!("{:?}", generate_scenario(seed));
    let mut seeds = Vec::from_iter(first_seed..first_seed.saturating_add(count));
    if let Some(text) = filter {
        seeds.retain(|seed| describe_seed(*seed).contains(&text));
    }
    let count = seeds.len();
    if minimize {
        return print_minimal_failure(generate_scenario(first_seed), log);
    }
    if let Some(filter) = log {
        enable_logging(&filter);
        seeds
            .iter()
            .for_each(|seed| println!("{}", describe_seed(*seed)));
    }
    let start = Instant::now();
    let thread_count = threads
        .or(std::thread::available_parallelism().ok())
        .map_or(1, NonZero::get);
    let (mut times, reports): (Vec<_>, Vec<_>) = run_seeds(
        generate_scenario,
        seeds,
        thread_count,
        Duration::from_secs(timeout_s),
    )
    .into_iter()
    .unzip();
    if print_digests {
        let seeds = times.iter().map(|(_, seed)| seed);
        for (seed, report) in BTreeMap::from_iter(seeds.zip(&reports)) {
            println!("digest {seed} {}", Digest(report.trace_digest));
        }
    }
    let failure_count = count - reports.len();
    println!(
        "{count} seeds in {:.1?}: {failure_count} failed",
        start.elapsed()
    );
    times.sort_unstable();
    let slowest = times.iter().rev().take(SLOWEST_COUNT);
    let slowest = Vec::from_iter(slowest.map(|(time, seed)| format!("{seed} ({time:.1?})")));
    println!("slowest: {}", slowest.join(", "));
    print_coverage(&reports);
    if failure_count == 0 {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}

fn enable_logging(filter: &str) {
    let subscriber = tracing_subscriber::fmt()
        .without_time()
        .with_target(false)
        .with_ansi(false);
    subscriber.with_env_filter(EnvFilter::new(filter)).init();
}

fn print_minimal_failure(scenario: Scenario, log: Option<String>) -> ExitCode {
    let seed = scenario.seed;
    let Some((mut scenario, violation)) = scenario.minimize() else {
        println!("seed {seed} violates no promise");
        return ExitCode::SUCCESS;
    };
    if let Some(filter) = log {
        enable_logging(&filter);
        let _ = scenario.run();
    }
    let faults = std::mem::take(&mut scenario.faults);
    println!("{scenario:?}");
    faults.iter().for_each(|fault| println!("  {fault:?}"));
    println!("{violation}");
    ExitCode::FAILURE
}

/// Runs `scenario` on a thread of its own, which is detached after `timeout`.
fn run_with_timeout(scenario: Scenario, timeout: Duration) -> Result<Report, String> {
    let (seed, (sender, receiver)) = (scenario.seed, mpsc::channel());
    std::thread::spawn(move || _ = sender.send(run_generated(&scenario)));
    (receiver.recv_timeout(timeout)).unwrap_or_else(|error| {
        Err(format!(
            "seed {seed} has no report within {timeout:?}: {error}"
        ))
    })
}

/// Prints each failure as it happens, and returns the other seeds with their run times and reports.
///
/// It uses no Rayon pool: a worker that waits for an audit would start further seeds on its stack.
fn run_seeds(
    generate_scenario: impl Fn(u64) -> Scenario + Sync,
    seeds: Vec<u64>,
    thread_count: usize,
    timeout: Duration,
) -> Vec<((Duration, u64), Report)> {
    let seeds = Mutex::new(seeds.into_iter());
    let take_seed = || seeds.lock().ok()?.next();
    let run_and_print = |seed| {
        let start = Instant::now();
        let report = run_with_timeout(generate_scenario(seed), timeout)
            .inspect_err(|failure| println!("{failure}"));
        Some(((start.elapsed(), seed), report.ok()?))
    };
    let run_worker = || {
        std::iter::from_fn(take_seed)
            .filter_map(run_and_print)
            .collect::<Vec<_>>()
    };
    std::thread::scope(|scope| {
        let workers: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_worker)).collect();
        workers
            .into_iter()
            .flat_map(|worker| worker.join().unwrap_or_default())
            .collect()
    })
}

fn print_coverage(reports: &[Report]) {
    let print_sum = |label: &str, get_count: &dyn Fn(&Report) -> u64| {
        println!(
            "{:>12}  {label}",
            reports.iter().map(get_count).sum::<u64>()
        );
    };
    print_sum("simulated seconds", &|report| report.duration.as_secs());
    print_sum("messages", &|report| report.message_count);
    print_sum("readmissions", &|report| report.readmission_count);
    print_sum("faults", &|report| report.fault_count);
    print_sum("key directories lost", &|report| report.key_loss_count);
    print_sum("repair requests", &|report| report.repair_request_count);
    print_sum("malicious actions", &|report| report.malicious_action_count);
    print_sum("rounds with a result", &|report| report.result_count);
    print_sum("rounds cancelled", &|report| report.cancellation_count);
    print_sum("stalls without a quorum of share holders", &|report| {
        report.stall_count
    });
    print_sum("rounds that malicious share holders blocked", &|report| {
        report.blocked_round_count
    });
    print_sum("rounds that a node skipped", &|report| {
        report.skipped_round_count
    });
    print_sum("bids counted", &|report| report.counted_bid_count);
    print_sum("bids that their entry nodes delayed", &|report| {
        report.delayed_bid_count
    });
    print_sum("duplicates omitted", &|report| {
        report.omitted_duplicate_count
    });
    print_sum("of those without a counted first bid", &|report| {
        report.orphaned_duplicate_count
    });
    print_sum("delay certificates", &|report| {
        report.delay_certificate_count
    });
    print_sum("pipelined submissions", &|report| report.pipelined_count);
    print_sum("clients", &|report| report.client_count);
    print_sum("their connections", &|report| report.connection_count);
    print_sum("their payload bytes", &|report| report.payload_size);
    print_sum("their sent bytes", &|report| report.sent_size);
    print_sum("claims accepted", &|report| report.claim_count);
    print_sum(
        "items without a verdict at the end of the round",
        &|report| report.unknown_count,
    );
    let names: BTreeSet<_> = reports
        .iter()
        .flat_map(|report| report.case_counts.keys())
        .collect();
    for name in names {
        print_sum(&format!("cases of {name}"), &|report| {
            report.case_counts.get(name).copied().unwrap_or(0)
        });
    }
    for reason in tally_protocol::Reason::ALL {
        let get_count = |report: &Report| report.refusal_counts.get(reason).copied().unwrap_or(0);
        print_sum(&format!("items refused as {reason}"), &get_count);
    }
}
