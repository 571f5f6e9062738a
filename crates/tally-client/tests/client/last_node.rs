//! An outage that leaves one node running.

use std::time::Duration;

use tally_client::*;
use tally_protocol::NodeId;

use crate::fixture::*;

const LIVE_NODE: NodeId = NodeId(4);

/// Returns when the live node gets the upload. It has no quorum, so it answers no query.
fn find_upload_time(seed: u64) -> Option<Duration> {
    let committee = create_committee(3, vec![String::new(); 4]);
    let health = NodeHealth::with_profile(&committee, seed, Profile::Carrier);
    let (submission, options) = (create_submission(&committee, 0), DeliveryOptions::default());
    let mut delivery = Delivery::new(&committee, submission, Duration::ZERO, options);
    // A refused probe ends before a refused upload does.
    let mut failures = Vec::new();
    (0..500)
        .map(|step| Duration::from_millis(10 * step))
        .find(|&now| {
            let uploads: Vec<Request> = std::mem::take(&mut failures);
            for request in delivery.poll_requests(now, &health) {
                let response = match (request.node, &request.call) {
                    (LIVE_NODE, Call::Submit { .. }) => return true,
                    (LIVE_NODE, Call::Status) => {
                        Response::Status(create_status(&committee, LIVE_NODE).into())
                    }
                    (LIVE_NODE, _) => continue,
                    (_, Call::Status) => Response::Failed("refused".into()),
                    _ => {
                        failures.push(request);
                        continue;
                    }
                };
                health.handle_response(now, &request, &response);
                delivery.handle_response(now, &health, &request, response);
            }
            for request in uploads {
                let response = Response::Failed("refused".into());
                health.handle_response(now, &request, &response);
                delivery.handle_response(now, &health, &request, response);
            }
            false
        })
}

#[test]
fn pending_query_does_not_keep_the_upload_from_the_last_node() {
    for seed in 0..50 {
        let time = find_upload_time(seed);
        assert!(
            time.is_some_and(|time| time < Duration::from_secs(1)),
            "seed {seed}: {time:?}"
        );
    }
}
