//! What a transfer does when the node of its pipelined upload declines an earlier submission.

use std::collections::BTreeMap;

use tally_client::*;
use tally_protocol::api::{ApiError, ErrorCode, Storage, StorageState};
use tally_protocol::{Answers, Item, ItemKind, LaneIndex};

use crate::fixture::*;
use crate::model::{BID_SIZE, ms};

fn create_missing_response() -> Response {
    Response::Answers(Answers {
        storage: Some(Storage {
            state: StorageState::Missing,
            batch: None,
            is_admitting: true,
            has_quorum: true,
            is_lagging: false,
        }),
        ..Answers::default()
    })
}

/// Returns the number of preceding submissions of each upload that is pending after 1 s. The first upload
/// is declined, no other is acknowledged, and every query is answered with `missing`.
fn list_preceding_counts() -> Vec<usize> {
    let committee = create_offline_committee();
    let items = Vec::from_iter((0..100).map(|lane| Item {
        lane: LaneIndex(lane),
        bytes: vec![0; BID_SIZE].into(),
    }));
    let submissions =
        sign_submissions(&committee, &get_carrier_key(), ItemKind::Bid, ROUND, &items);
    let submissions = submissions.expect("the items are small");
    let options = DeliveryOptions {
        deadline: Some(ms(2_900)),
        ..DeliveryOptions::default()
    };
    let health = NodeHealth::with_profile(&committee, 1, Profile::Carrier);
    let mut transfer = Transfer::new(&committee, submissions, ms(0), options);
    let (mut pending, mut is_first) = (BTreeMap::new(), true);
    for now in (0..100).map(|step| ms(10 * step)) {
        for command in transfer.poll_commands(now, &health) {
            match command {
                Command::Send(id, request) => pending.insert(id, request),
                Command::Cancel(id) => pending.remove(&id),
            };
        }
        pending.retain(|id, request| {
            health.handle_progress(now, request, 1);
            let response = match request.call {
                Call::Submit { .. } if std::mem::take(&mut is_first) => {
                    Response::Error(ApiError::new(ErrorCode::Overloaded, "overloaded"))
                }
                Call::Outcomes { .. } => create_missing_response(),
                _ => return true,
            };
            health.handle_response(now, request, &response);
            transfer.handle_response(now, &health, *id, response);
            false
        });
    }
    let count_preceding = |request: &Request| match &request.call {
        Call::Submit { preceding, .. } => Some(preceding.len()),
        _ => None,
    };
    pending.values().filter_map(count_preceding).collect()
}

/// One submission tests the next node, and a pipelined request follows it at once.
#[test]
fn declined_upload_cancels_the_pipeline_and_the_next_node_gets_a_new_one() {
    assert_eq!(list_preceding_counts(), [0, 6]);
}

/// The entry node is paused, so its upload fills the window. The others refuse connections for 5 s.
#[test]
fn copy_of_an_unpipelined_upload_does_not_wait_for_the_window() {
    let committee = create_committee(3, vec![String::new(); 4]);
    let health = NodeHealth::with_profile(&committee, 0, Profile::Carrier);
    let paused_node = health.rank_nodes(ms(0))[0];
    let items = Vec::from_iter((0..20).map(|lane| Item {
        lane: LaneIndex(lane),
        bytes: vec![0; BID_SIZE].into(),
    }));
    let submissions =
        sign_submissions(&committee, &get_carrier_key(), ItemKind::Bid, ROUND, &items);
    let submissions = submissions.expect("the items are small");
    let mut transfer = Transfer::new(&committee, submissions, ms(0), DeliveryOptions::default());
    for now in (0..12_100).map(|step| ms(10 * step)) {
        for command in transfer.poll_commands(now, &health) {
            let Command::Send(id, request) = command else {
                continue;
            };
            let response = match &request.call {
                _ if request.node == paused_node => continue,
                _ if now < ms(5_000) => Response::Failed("connection refused".into()),
                Call::Submit { submission, .. } => {
                    Response::Answers(accept_items(&committee, &submission.header().item_ids))
                }
                Call::Outcomes { .. } => create_missing_response(),
                _ => continue,
            };
            health.handle_response(now, &request, &response);
            transfer.handle_response(now, &health, id, response);
        }
    }
    let items = transfer
        .into_reports()
        .into_iter()
        .flat_map(|report| report.items);
    assert_eq!(
        items
            .filter(|item| item.verdict.receipt().is_some())
            .count(),
        20
    );
}
