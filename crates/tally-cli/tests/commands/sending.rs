//! What `submit` does while and after it uploads.

#![allow(clippy::unwrap_used, reason = "helper functions of tests")]

use std::fs;
use std::sync::{Arc, Mutex};

use axum::http::StatusCode;
use axum::response::IntoResponse;

use crate::proxy::Proxies;
use crate::workspace::Workspace;

/// Returns an open round, for which the carrier has prepared one bid.
fn prepare_bid() -> (Workspace, Proxies) {
    let mut workspace = Workspace::new();
    for id in ["carrier", "B", "C", "D", "E"] {
        workspace.enrol_carrier(id);
    }
    let lanes = "lane_id,origin,destination,min_price,price_step,demand\nL,x,y,100,10,2\n";
    workspace.write_file("lanes.csv", lanes);
    workspace.write_file("prices.csv", "lane_id,price\nL,120\n");
    let proxies = Proxies::start_committee(&mut workspace);
    workspace.run_command("exchange create --lanes lanes.csv --close +1h", 0);
    workspace.run_command("carrier prepare prices.csv", 0);
    (workspace, proxies)
}

/// The status has any extension and the committee's time. Uploads fail until it is requested.
#[test]
fn submit_of_prepared_bids_requests_the_deadline_with_its_first_uploads() {
    let (workspace, proxies) = prepare_bid();
    let failure_count = Arc::new(Mutex::new(0));
    let (counter, mut has_status_request) = (failure_count.clone(), false);
    proxies.intercept_requests(move |_, uri| {
        has_status_request |= uri.path() == "/v1/status";
        (!has_status_request && uri.path() == "/v1/submissions").then(|| {
            *counter.lock().unwrap() += 1;
            StatusCode::BAD_GATEWAY.into_response()
        })
    });
    workspace.run_command("carrier submit", 0);
    let failure_count = *failure_count.lock().unwrap();
    assert!(failure_count <= 8, "{failure_count} uploads came first");
}

#[test]
fn failure_to_save_the_answers_is_not_reported_as_nothing_sent() {
    let (workspace, proxies) = prepare_bid();
    let entries = fs::read_dir(workspace.get_path("carrier/rounds")).unwrap();
    let mut book_path = (entries.map(|entry| entry.unwrap().path())).find(|path| {
        path.extension()
            .is_some_and(|extension| extension == "bids")
    });
    proxies.intercept_requests(move |_, uri| {
        let path = book_path.take_if(|_| uri.path() == "/v1/submissions")?;
        fs::remove_file(&path).unwrap();
        fs::create_dir(&path).unwrap();
        None
    });
    workspace.assert_output("carrier submit", 3, "everything was sent");
}

#[test]
fn cancellation_during_the_upload_is_reported() {
    let (workspace, proxies) = prepare_bid();
    let (sender, uploads) = std::sync::mpsc::channel();
    proxies.intercept_requests(move |_, uri| {
        (uri.path() == "/v1/submissions" && sender.send(()).is_ok())
            .then(|| StatusCode::BAD_GATEWAY.into_response())
    });
    std::thread::scope(|scope| {
        let line = "carrier submit prices.csv --timeout 10m";
        scope.spawn(|| {
            workspace.assert_output(line, 1, "was cancelled, so none of its bids counts")
        });
        uploads
            .recv_timeout(std::time::Duration::from_secs(120))
            .unwrap();
        workspace.run_command("exchange cancel --round 1 --reason Wrong", 0);
        workspace.wait_for_round_everywhere(2);
        drop(uploads);
    });
}

#[test]
fn status_fetches_the_receipts_that_an_interrupted_submit_has_missed() {
    let (workspace, proxies) = prepare_bid();
    proxies.intercept_requests(|_, uri| {
        (uri.path() == "/v1/submissions").then(|| StatusCode::BAD_GATEWAY.into_response())
    });
    workspace.run_command("carrier submit --timeout 1s", 3);
    proxies.intercept_requests(|_, _| None);
    // No node has the bid, and a command that only reads does not upload it.
    workspace.run_command("carrier status", 3);
    let entries = fs::read_dir(workspace.get_path("carrier/rounds")).unwrap();
    let mut paths = entries.map(|entry| entry.unwrap().path());
    let path = paths
        .find(|path| path.extension().unwrap() == "bids")
        .unwrap();
    let interrupted_book = fs::read(&path).unwrap();
    workspace.run_command("carrier submit", 0);
    fs::write(&path, interrupted_book).unwrap();
    workspace.run_command("carrier status --offline", 3);
    assert_eq!(workspace.run_json("carrier status", 0)["accepted_count"], 1);
    workspace.run_command("carrier status --offline", 0);
}
