//! Prints how many bids random uploads near the deadline lose in the committee model, and what they cost.
//!
//! An argument selects the rows whose names contain it.

#[allow(dead_code)]
#[path = "../tests/client/fixture.rs"]
mod fixture;
#[allow(dead_code)]
#[path = "../tests/client/link.rs"]
mod link;
#[allow(dead_code)]
#[path = "../tests/client/model.rs"]
mod model;

use std::time::Duration;

use link::{Queueing, Uplink};
use model::{BID_SIZE, Fault, Proxy, Scenario, ms};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use tally_client::Profile;
use tally_protocol::api::ErrorCode;

const CASE_COUNT: u64 = 60;
const CARRIER_COUNT: usize = 12;
const CLOSE: Duration = ms(10_000);

/// Returns carriers whose uploads need up to 5 s, and could end 1 to 2 s before the close. Unless they
/// `can_finish`, the close comes after 30 to 90% of that time.
fn draw_scenario(random: &mut ChaCha8Rng, can_finish: bool) -> Scenario {
    let kbit_per_second = (1e3 * 50f64.powf(random.random())) as u32;
    let max_count = (kbit_per_second as usize * 5_000 / 8 / BID_SIZE).min(600);
    let bid_count = match can_finish {
        true => (10.0 * (max_count as f64 / 10.0).powf(random.random())) as usize,
        false => max_count,
    };
    let copy_time = ms(8 * (bid_count * BID_SIZE) as u64) / kbit_per_second;
    let time_left = match can_finish {
        true => copy_time + ms(random.random_range(1_000..2_000)),
        false => copy_time.mul_f64(random.random_range(0.3..0.9)),
    };
    let queueing = [Queueing::FirstInFirstOut, Queueing::Fair][random.random_range(0..2)];
    let mut scenario = Scenario::new(0, ms(0));
    scenario.start_times = vec![CLOSE - time_left; CARRIER_COUNT];
    scenario.uplink = Some(Uplink {
        kbit_per_second,
        queueing,
    });
    (scenario.is_client_shared, scenario.bid_count) = (false, bid_count);
    (scenario.close, scenario.options.deadline) = (CLOSE, Some(CLOSE));
    scenario.frame_count = 2;
    scenario
}

/// Makes the nodes as slow as in a last-second burst.
fn add_overload(scenario: &mut Scenario, random: &mut ChaCha8Rng) {
    scenario.read_delay = ms(random.random_range(0..200));
    scenario.stall_time = ms(random.random_range(0..300));
    scenario.arrival_delay = ms(random.random_range(200..1_500));
    (scenario.commit_delay, scenario.backlog) = (ms(12_000), ms(5_000));
    // Its wait is the backlog that the nodes certify.
    scenario.start_times.push(ms(0));
}

fn add_busy_nodes(scenario: &mut Scenario, random: &mut ChaCha8Rng) {
    scenario.read_delay = ms(random.random_range(100..800));
    scenario.stall_time = ms(random.random_range(0..300));
}

/// Limits the uploads to 1.9 s and `max_count` bids, and starts them so that they could end `spare_time`
/// before the close. Cancelled bytes still cross the uplink.
fn shorten_uploads(scenario: &mut Scenario, max_count: usize, spare_time: Duration) {
    let kbit_per_second = scenario.uplink.map_or(1, |uplink| uplink.kbit_per_second);
    let max_count = max_count.min(kbit_per_second as usize * 1_900 / 8 / BID_SIZE);
    scenario.bid_count = scenario.bid_count.min(max_count);
    let copy_time = ms(8 * (scenario.bid_count * BID_SIZE) as u64) / kbit_per_second;
    scenario.start_times = vec![CLOSE - copy_time - spare_time; 2 * CARRIER_COUNT];
    (scenario.frame_count, scenario.has_send_buffer) = (4, true);
}

/// Replaces the carriers with one broker on 1 to 4 Mbit/s. Its transfers of 20 to 100 bids start at random
/// times, fill the uplink for 30 s, and could end 2 s before the close. A fifth as many follow in the last
/// 3 s, and are not counted.
fn replace_with_broker(scenario: &mut Scenario, random: &mut ChaCha8Rng) {
    let kbit_per_second = random.random_range(1_000..4_000);
    scenario.uplink = (scenario.uplink).map(|uplink| Uplink {
        kbit_per_second,
        ..uplink
    });
    scenario.bid_count = random.random_range(20..=100);
    let copy_time = ms(8 * (scenario.bid_count * BID_SIZE) as u64) / kbit_per_second;
    let count = ms(30_000).div_duration_f64(copy_time) as u32;
    let (factor, close) = (random.random_range(0.0..0.9), copy_time * count + ms(2_000));
    let draw_start_time = |index| (copy_time * index).mul_f64(factor * random.random::<f64>());
    scenario.start_times = (0..count).map(draw_start_time).collect();
    let draw_last_time = |_| close - ms(random.random_range(0..3_000));
    scenario
        .start_times
        .extend((0..count / 5).map(draw_last_time));
    scenario.start_times.sort_unstable();
    (scenario.is_client_shared, scenario.shared_profile) = (true, Profile::Carrier);
    scenario.fault_at = close - (CLOSE - scenario.fault_at);
    (scenario.close, scenario.options.deadline) = (close, Some(close));
    scenario.client_seed = random.random();
}

fn print_row(name: &str, can_finish: bool, adjust: impl Fn(&mut Scenario, &mut ChaCha8Rng) + Sync) {
    let filter = (std::env::args().skip(1)).find(|argument| !argument.starts_with('-'));
    if filter.is_some_and(|filter| !name.contains(&filter)) {
        return;
    }
    let run_case = |seed| {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut scenario = draw_scenario(&mut random, can_finish);
        adjust(&mut scenario, &mut random);
        let carrier_count = scenario.start_times.len();
        let timely_count = match scenario.is_client_shared {
            true => carrier_count - carrier_count / 6,
            false => carrier_count,
        };
        let (bid_count, run) = (timely_count * scenario.bid_count, scenario.run());
        let items = run
            .reports
            .iter()
            .flat_map(|report| &report.items)
            .take(bid_count);
        let lost_count = items
            .filter(|item| item.verdict.receipt().is_none())
            .count();
        let requests = run.query_count + run.get_upload_count();
        [
            bid_count,
            lost_count,
            run.sent_size,
            requests,
            run.first_query_count,
            carrier_count,
        ]
    };
    let cases: Vec<_> = (0..CASE_COUNT).into_par_iter().map(run_case).collect();
    let sum = |index: usize| cases.iter().map(|case| case[index]).sum::<usize>() as f64;
    println!(
        "| {name:<50} | {:>6} | {:>6} | {:.2} | {:>5.1} | {:>5.1} |",
        sum(0),
        sum(1),
        sum(2) / sum(0) / BID_SIZE as f64,
        sum(3) / sum(5),
        sum(4) / sum(5),
    );
}

fn main() {
    println!(
        "| Case | Bids | Lost | Sent / payload | Uploads and queries a carrier | Of those, at a further node |"
    );
    let faults = [
        ("No fault", Fault::Killed, 0, 5_000),
        ("5 paused at -5 s, 2 slowed", Fault::Paused, 5, 5_000),
        ("5 paused at -2 s, 2 slowed", Fault::Paused, 5, 2_000),
        ("5 killed at -2 s", Fault::Killed, 5, 2_000),
        ("6 censor", Fault::Censoring, 6, 9_000),
        ("6 isolated", Fault::Isolated, 6, 9_000),
        (
            "6 decline",
            Fault::Declining(ErrorCode::Overloaded),
            6,
            9_000,
        ),
        ("5 at 500 kbit/s", Fault::SlowPath(500), 5, 9_000),
        ("5 at 2 Mbit/s", Fault::SlowPath(2_000), 5, 9_000),
    ];
    for (name, fault, faulty_count, lead_ms) in faults {
        let add_fault = |scenario: &mut Scenario| {
            (scenario.fault, scenario.faulty_count) = (fault, faulty_count);
            scenario.fault_at = CLOSE - ms(lead_ms);
            scenario.slowed_count = 2 * u8::from(fault == Fault::Paused);
        };
        print_row(name, true, |scenario, _| add_fault(scenario));
        print_row(&format!("{name}, overload"), true, |scenario, random| {
            add_fault(scenario);
            add_overload(scenario, random);
        });
        if matches!(fault, Fault::Killed | Fault::Paused) {
            print_row(&format!("{name}, broker"), true, |scenario, random| {
                add_fault(scenario);
                replace_with_broker(scenario, random);
            });
        }
        for (suffix, spare_ms, max_count) in
            [("tight", 1_000..1_100, 600), ("last second", 200..800, 40)]
        {
            if fault != Fault::Paused && faulty_count > 0 {
                break;
            }
            let adjust = |scenario: &mut Scenario, random: &mut ChaCha8Rng| {
                add_fault(scenario);
                shorten_uploads(
                    scenario,
                    max_count,
                    ms(random.random_range(spare_ms.clone())),
                );
            };
            print_row(&format!("{name}, {suffix}"), true, adjust);
            print_row(
                &format!("{name}, {suffix}, overload"),
                true,
                |scenario, random| {
                    adjust(scenario, random);
                    add_overload(scenario, random);
                },
            );
        }
    }
    print_row("Broker, busy", true, |scenario, random| {
        replace_with_broker(scenario, random);
        add_busy_nodes(scenario, random);
    });
    print_row("Broker, fast, busy", true, |scenario, random| {
        replace_with_broker(scenario, random);
        add_busy_nodes(scenario, random);
        // The uplink carries all transfers in 1.8 s, and they start within 0.5 s.
        (scenario.uplink.iter_mut()).for_each(|uplink| uplink.kbit_per_second *= 20);
        let start_time = scenario.close - ms(random.random_range(2_800..6_000));
        let count = scenario.start_times.len() as u32;
        scenario.start_times =
            Vec::from_iter((0..count).map(|index| start_time + ms(500) * index / count));
    });
    let proxies = [Proxy::Streaming, Proxy::FlowControlled, Proxy::Buffering];
    for proxy in proxies.map(Some).into_iter().chain([None]) {
        for (can_finish, suffix) in [(true, ""), (false, ", truncated")] {
            let name = proxy.map_or("Direct".to_owned(), |proxy| format!("{proxy:?}")) + suffix;
            print_row(&name, can_finish, |scenario, random| {
                (scenario.proxy, scenario.added_delay) = (proxy, ms(random.random_range(0..100)));
            });
            print_row(&format!("{name}, busy"), can_finish, |scenario, random| {
                (scenario.proxy, scenario.read_delay) = (proxy, ms(random.random_range(100..800)));
            });
        }
    }
}
