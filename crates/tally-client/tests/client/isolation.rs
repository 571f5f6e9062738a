//! A transfer whose holders are cut off, while the other nodes are down across the deadline.

use std::time::Duration;

use tally_client::*;
use tally_protocol::api::{Storage, StorageState};
use tally_protocol::{Answers, NodeId};

use crate::fixture::*;
use crate::model::ms;

const LAST_ISOLATED_NODE: NodeId = NodeId(7);
const DEADLINE: Duration = ms(4_000);

/// Returns how long after `return_time` a node gets the upload. All but the isolated ones then
/// admit items again.
fn measure_upload_delay(return_time: Duration, are_isolated_nodes_running: bool) -> Duration {
    let committee = create_offline_committee();
    let options = DeliveryOptions {
        deadline: Some(DEADLINE),
        timeout: ms(300_000),
        first_node: Some(LAST_ISOLATED_NODE),
        ..DeliveryOptions::default()
    };
    let (health, mut now) = (NodeHealth::new(&committee, 1), Duration::ZERO);
    let submissions = vec![create_submission(&committee, 0)];
    let mut transfer = Transfer::new(&committee, submissions, now, options);
    loop {
        assert!(transfer.next_wakeup().is_some(), "the transfer has ended");
        let commands = transfer.poll_commands(now, &health);
        now += ms(10);
        for command in commands {
            let Command::Send(id, request) = command else {
                continue;
            };
            let is_isolated = request.node <= LAST_ISOLATED_NODE;
            let is_running = match is_isolated {
                true => are_isolated_nodes_running,
                false => now >= return_time,
            };
            let response = match request.call {
                Call::Heartbeats => continue,
                _ if !is_running => Response::Failed("refused".into()),
                Call::Submit { .. } if !is_isolated => return now - return_time,
                _ => Response::Answers(Answers {
                    storage: Some(Storage {
                        state: match is_isolated {
                            true => StorageState::Stored,
                            false => StorageState::Missing,
                        },
                        batch: None,
                        is_admitting: !is_isolated || now < DEADLINE,
                        has_quorum: !is_isolated,
                        is_lagging: is_isolated,
                    }),
                    ..Answers::default()
                }),
            };
            health.handle_response(now, &request, &response);
            transfer.handle_response(now, &health, id, response);
        }
    }
}

#[test]
fn isolated_holder_does_not_delay_an_upload_after_an_extension() {
    let [control_delay, delay] = [false, true].map(|is_running| {
        let return_times = (100..130).step_by(5).map(Duration::from_secs);
        (return_times.map(|time| measure_upload_delay(time, is_running))).max()
    });
    assert!(control_delay < Some(ms(15_000)), "{control_delay:?}");
    assert!(delay < Some(ms(15_000)), "{delay:?}");
}
