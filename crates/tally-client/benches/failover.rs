//! Prints the failover rules' latency and cost in the committee model, on a simulated clock.

#[allow(dead_code)]
#[path = "../tests/client/fixture.rs"]
mod fixture;
#[allow(dead_code)]
#[path = "../tests/client/link.rs"]
mod link;
#[allow(dead_code)]
#[path = "../tests/client/model.rs"]
mod model;

use link::{Queueing, Uplink};
use model::{Fault, Scenario, ms};
use tally_protocol::api::ErrorCode;

fn main() {
    let base = Scenario::new(2_000, ms(4_000));
    let with_fault = |fault, count| base.clone().with_fault(fault, count, ms(2_000));
    let mut near_close = Scenario::new(2_000, ms(3_950)).with_fault(Fault::Paused, 7, ms(3_800));
    near_close.close = ms(4_000);
    near_close.options.deadline = Some(near_close.close);
    let slow = Scenario {
        commit_delay: ms(10_000),
        ..base.clone()
    };
    let scenarios = [
        ("healthy", base.clone()),
        (
            "healthy, up to the close",
            Scenario {
                faulty_count: 0,
                ..near_close.clone()
            },
        ),
        ("7 killed", with_fault(Fault::Killed, 7)),
        ("7 paused", with_fault(Fault::Paused, 7)),
        ("7 paused 200 ms before close", near_close),
        ("7 isolated", with_fault(Fault::Isolated, 7)),
        ("7 lag by 3 s", with_fault(Fault::Lagging(ms(3_000)), 7)),
        ("6 censoring", with_fault(Fault::Censoring, 6)),
        ("6 refusing falsely", with_fault(Fault::RefusingItems, 6)),
        ("10 s backlog", slow),
        (
            "half are late",
            Scenario {
                close: ms(2_000),
                ..base.clone()
            },
        ),
        (
            "all overloaded for 120 s",
            base.clone()
                .with_fault(Fault::Declining(ErrorCode::Overloaded), 21, ms(0)),
        ),
    ];
    println!(
        "| Scenario | Client | Accepted | p50 ms | p99 ms | Max ms | Uploads | Queries | Connections |"
    );
    for (name, scenario) in scenarios {
        for (client, is_client_shared) in [("shared", true), ("new", false)] {
            let run = Scenario {
                is_client_shared,
                ..scenario.clone()
            }
            .run();
            let latencies = run.get_latencies();
            let [p50, p99, max] = [50, 99, 100].map(|percent| {
                latencies
                    .get(latencies.len().saturating_sub(1) * percent / 100)
                    .map_or(0, |time| time.as_millis())
            });
            let [uploads, queries, connections] = [
                run.get_upload_count(),
                run.query_count,
                run.connection_count,
            ]
            .map(|count| count as f64 / run.reports.len() as f64);
            let accepted_count = run.count_verdicts(None);
            println!(
                "| {name} | {client} | {accepted_count} | {p50} | {p99} | {max} | {uploads:.2} | {queries:.2} | {connections:.2} |"
            );
        }
    }
    print_uplink_table();
}

fn print_uplink_table() {
    println!(
        "\n| kbit/s | Queueing | Bids | One copy ms | Last receipt ms | Sent / payload | Connections |"
    );
    for kbit_per_second in [128, 1_000, 5_000, 50_000] {
        for queueing in [Queueing::FirstInFirstOut, Queueing::Fair] {
            for bid_count in [20, 500, 3_000] {
                let uplink = Some(Uplink {
                    kbit_per_second,
                    queueing,
                });
                let run = Scenario {
                    is_client_shared: false,
                    bid_count,
                    uplink,
                    ..Scenario::new(1, ms(0))
                }
                .run();
                let size = bid_count * model::BID_SIZE;
                let (copy_ms, ratio) = (
                    8 * size / kbit_per_second as usize,
                    run.sent_size as f64 / size as f64,
                );
                let last_ms = run.get_latencies().pop().unwrap_or_default().as_millis();
                let connection_count = run.connection_count;
                println!(
                    "| {kbit_per_second} | {queueing:?} | {bid_count} | {copy_ms} | {last_ms} | {ratio:.3} | {connection_count} |"
                );
            }
        }
    }
}
