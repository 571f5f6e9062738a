//! Uploads of programs that use the API directly.

use std::sync::Arc;
use std::time::Duration;

use rand_core::UnwrapErr;
use tally_client::prepare_bid;
use tally_node::get_wall_time;
use tally_protocol::api::Phase;
use tally_protocol::{Item, ItemKind, LaneIndex, Manifest, Motion, NodeId, RoundId, Submission};
use tokio::io::AsyncWriteExt;

use crate::committee::{TIMEOUT, create_key, wait_until};
use crate::http::{create_post_header, read_until_closed, send_raw};
use crate::rounds::{CARRIERS, create_manifest, propose_motion, start_committee};

#[tokio::test]
async fn large_submission_counts_although_its_sender_closes_the_connection() {
    let (nodes, client) = start_committee().await;
    let manifest = Manifest {
        close_time: get_wall_time() + Duration::from_secs(3_600),
        ..create_manifest(CARRIERS)
    };
    propose_motion(&client, Motion::Open(Arc::new(manifest))).await;
    let round = client.wait_for_round(RoundId(1), TIMEOUT).await.unwrap();
    let has_status = async |bid_count| {
        let status = client.get_status(NodeId(1)).await;
        status.is_ok_and(|status| {
            status.phase == Phase::Bidding && status.accepted_bid_count == bid_count
        })
    };
    wait_until(async || has_status(0).await).await;
    for key in CARRIERS.map(create_key) {
        let rng = &mut UnwrapErr(getrandom::SysRng);
        let bid = prepare_bid(&round, &key, LaneIndex(0), Some(1), rng).unwrap();
        let padding = Item {
            lane: LaneIndex(1),
            bytes: vec![0; 3 << 20].into(),
        };
        let (committee, items) = (client.committee(), [bid.item, padding]);
        let submission = Submission::sign(committee, &key, ItemKind::Bid, round.id(), &items);
        let body = submission.unwrap().bytes().to_vec();
        let mut stream = send_raw(&nodes, &[create_post_header(body.len()), body].concat()).await;
        stream.shutdown().await.unwrap();
        read_until_closed(stream).await;
    }
    wait_until(async || has_status(CARRIERS.len() as u64).await).await;
}
