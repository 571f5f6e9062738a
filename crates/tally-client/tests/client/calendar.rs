//! The calendar file with the claim deadline.

use std::time::Duration;

use tally_client::{RoundStatus, create_claim_calendar};
use tally_protocol::api::Phase;
use tally_protocol::{Carrier, Roster, RoundId, Timestamp};

use crate::fixture::*;

const HOUR: Duration = Duration::from_secs(3_600);

/// Returns the values of the property `name`, with folded lines joined.
fn list_values(calendar: &str, name: &str) -> Vec<String> {
    let text = calendar.replace("\r\n ", "");
    let lines = text.split("\r\n");
    let values = lines.filter_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
    values.map(str::to_owned).collect()
}

fn format_time(time: Timestamp) -> String {
    let time = jiff::Timestamp::from_millisecond(time.0 as i64).expect("a valid time");
    time.strftime("%Y%m%dT%H%M%SZ").to_string()
}

#[test]
fn event_follows_extensions_and_the_result_under_one_id() {
    let (committee, period) = (create_offline_committee(), 24 * HOUR);
    let public_key = get_carrier_key().public_key();
    let id = "C".to_owned();
    let roster = Roster::from_iter(vec![Carrier { id, public_key }]);
    let round = create_round_with_claim_period(&committee, ROUND, roster, 86_400_000);
    let extended = RoundStatus {
        phase: Phase::Bidding,
        close_time: Some(CLOSE_TIME + HOUR),
        ..RoundStatus::from(&create_status(&committee, tally_protocol::NodeId(1)))
    };
    let claiming = RoundStatus {
        claim_deadline: Some(CLOSE_TIME + 2 * HOUR + period),
        ..extended
    };
    let other_round = RoundStatus {
        round: RoundId(ROUND.0 + 1),
        ..claiming
    };
    let mut ids = Vec::new();
    for (status, delay_hours, is_exact) in [
        (None, 0, false),
        (Some(other_round), 0, false),
        (Some(extended), 1, false),
        (Some(claiming), 2, true),
    ] {
        let calendar = create_claim_calendar(&round, status, Timestamp(1_800_000_000_000));
        let get_values = |name| list_values(&calendar, name);
        let start = CLOSE_TIME + delay_hours * HOUR;
        assert_eq!(get_values("DTSTAMP"), ["20270115T080000Z"]);
        assert_eq!(get_values("DTSTART"), [format_time(start)]);
        assert_eq!(get_values("DTEND"), [format_time(start + period)]);
        assert_eq!(get_values("SEQUENCE"), [(delay_hours * 3_600).to_string()]);
        assert_eq!(get_values("TRIGGER"), ["PT600S", "PT79200S"]);
        let description = &get_values("DESCRIPTION")[0];
        assert_eq!(description.contains("at the earliest"), !is_exact);
        assert!(description.contains(r"unlock it\, or run"), "{description}");
        assert!(calendar.split("\r\n").all(|line| line.len() <= 76));
        ids.extend(get_values("UID"));
    }
    ids.dedup();
    assert_eq!(ids.len(), 1);
}
