//! The outage that a node reports if its own delay has made uploads miss the deadline.

use super::*;

/// Runs a connected node through the close, and returns its report and when that came, in
/// milliseconds after the close. `upload` gets that time every 100 ms, from the last second on.
fn find_report(upload: impl Fn(&mut EntryNode, i64)) -> (bool, i64) {
    let mut entry = EntryNode::start_unconfirmed();
    let steps = (-130_000..8_000).step_by(100);
    let mut reports = steps.filter_map(|time_ms: i64| {
        entry.node.now.wall = Timestamp(CLOSE_TIME.0.strict_add_signed(time_ms));
        entry.node.now.monotonic += Duration::from_millis(100);
        if time_ms >= -1_000 {
            upload(&mut entry, time_ms);
        }
        entry.receive_heartbeats(2..=14, entry.node.now.wall);
        let report = entry.node.replica.shard.close().get_uptime_report()?;
        Some((report.had_outage?, time_ms))
    });
    reports.next().expect("the node reports")
}

/// Sends a new bid of `carrier` that a prompt node would have read `delay_ms` ago.
fn upload_bid(entry: &mut EntryNode, carrier: u8, age_ms: u64, delay_ms: u64) {
    let item = entry.create_bid(carrier, entry.request_count as u32, true);
    let request = Request::Submit(entry.sign_items(carrier, &[item]));
    entry.send_delayed_request(request, age_ms, delay_ms - age_ms);
}

/// Returns the report of a node that is behind from the close, and reads `carriers` 1.5 s after it.
fn report_after_uploads(carriers: &[u8], delay_ms: u64) -> (bool, i64) {
    find_report(|entry, time_ms| match time_ms {
        -100..1_500 => upload_bid(entry, 0, 700, 700),
        1_500 => (carriers.iter()).for_each(|carrier| upload_bid(entry, *carrier, 1_300, delay_ms)),
        _ => {}
    })
}

#[test]
fn prompt_node_reports_at_the_deadline() {
    let report = find_report(|entry, _| upload_bid(entry, 0, 100, 500));
    assert_eq!(report, (false, 0));
}

#[test]
fn node_that_has_delayed_the_timely_uploads_of_two_carriers_has_an_outage() {
    assert_eq!(report_after_uploads(&[1, 2], 2_500), (true, 1_500));
    assert_eq!(report_after_uploads(&[1, 1], 2_500), (false, 2_100));
}

#[test]
fn uploads_of_the_last_second_cause_no_outage() {
    assert_eq!(report_after_uploads(&[1, 2], 2_499), (false, 2_100));
}

#[test]
fn timely_uploads_that_are_admitted_after_the_expiry_are_lost() {
    for (handled_ms, expected) in [(-100, false), (0, true)] {
        let (had_outage, _) = find_report(|entry, time_ms| {
            let grace_ms = entry.round.manifest().grace().as_millis() as i64;
            entry.node.replica.handle_event(
                entry.node.now,
                Event::ApiStalled((-100..grace_ms + 500).contains(&time_ms)),
            );
            if time_ms == grace_ms + handled_ms {
                let age_ms = (time_ms + 1_000) as u64;
                (1..=2).for_each(|carrier| upload_bid(entry, carrier, age_ms, age_ms));
            }
        });
        assert_eq!(had_outage, expected);
    }
}

#[test]
fn node_that_stays_behind_reports_after_five_seconds() {
    let report = find_report(|entry, _| upload_bid(entry, 0, 700, 700));
    assert_eq!(report, (false, 5_000));
}
