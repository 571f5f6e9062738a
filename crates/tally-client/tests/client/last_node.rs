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
    let mut transfer = Transfer::new(&committee, vec![submission], Duration::ZERO, options);
    let mut times = (0..500).map(|step| Duration::from_millis(10 * step));
    times.find(|&now| {
        for command in transfer.poll_commands(now, &health) {
            match command {
                Command::Send(id, request) if request.node != LIVE_NODE => {
                    let response = Response::Failed("refused".into());
                    health.handle_response(now, &request, &response);
                    transfer.handle_response(now, &health, id, response);
                }
                Command::Send(_, request) if request.get_path().contains("submissions") => {
                    return true;
                }
                _ => {}
            }
        }
        false
    })
}

#[test]
fn upload_finds_the_last_node() {
    for seed in 0..50 {
        let time = find_upload_time(seed);
        assert!(
            time.is_some_and(|time| time < Duration::from_secs(1)),
            "seed {seed}: {time:?}"
        );
    }
}
