//! A calendar file (RFC 5545) that reminds a carrier to claim.

use std::time::Duration;

use ics::properties::{Description, DtEnd, DtStart, Sequence, Summary, Transp, Trigger};
use ics::{Alarm, Event, ICalendar, escape_text};
use tally_protocol::{RoundStatus, Timestamp, VerifiedRound};

/// The first alarm follows the start of the claim period, and the second precedes its end, by a
/// quarter of the period, within these limits.
const MAX_FIRST_ALARM_DELAY: Duration = Duration::from_secs(10 * 60);
const MAX_LAST_ALARM_LEAD: Duration = Duration::from_secs(2 * 60 * 60);
/// A later time is written as this one, since the years of a calendar have four digits.
const MAX_TIME: jiff::Timestamp = jiff::Timestamp::MAX;

fn format_utc_time(time: Timestamp, format: &str) -> String {
    let time = jiff::Timestamp::from_second((time.0 / 1_000) as i64).unwrap_or(MAX_TIME);
    time.strftime(format).to_string()
}

/// Returns the text of an `.ics` file with one event, the claim period of `round`, and two alarms.
///
/// Until `status` has the claim deadline, the event ends at the earliest possible one: the close
/// plus the claim period. A later file for the same round replaces the event when it is imported.
/// The file names no carrier, lane or price, since calendars are often shared.
pub fn create_claim_calendar(
    round: &VerifiedRound,
    status: Option<RoundStatus>,
    now: Timestamp,
) -> String {
    let manifest = round.manifest();
    let status = status.filter(|status| status.round == round.id());
    let period = Duration::from_millis(manifest.claim_period_ms);
    let close_time = (status.and_then(|status| status.close_time)).unwrap_or(manifest.close_time);
    let (deadline, qualifier) = match status.and_then(|status| status.claim_deadline) {
        Some(deadline) => (deadline, ""),
        None => (close_time + period, " at the earliest"),
    };
    let start = Timestamp(deadline.0.saturating_sub(manifest.claim_period_ms));
    let title = manifest.title.replace(char::is_control, " ");
    let summary = format!("Claim your bids: round {} ({title})", round.id());
    let description = format!(
        "A bid wins nothing unless you claim it after the result. Open the bidding page and unlock \
         it, or run: tally carrier claim --round {}\nThe claim period ends {}{qualifier}.",
        round.id(),
        format_utc_time(deadline, "%F %T UTC")
    );

    let format_property = |time| format_utc_time(time, "%Y%m%dT%H%M%SZ");
    let mut event = Event::new(
        format!("tally-{:.32}", round.digest()),
        format_property(now),
    );
    // A calendar keeps the version with the highest sequence number, and a deadline only gets later.
    let delay_s = start.0.saturating_sub(manifest.close_time.0) / 1_000;
    event.push(Sequence::new(delay_s.min(i32::MAX as u64).to_string()));
    event.push(DtStart::new(format_property(start)));
    event.push(DtEnd::new(format_property(deadline)));
    event.push(Summary::new(escape_text(summary.clone())));
    event.push(Description::new(escape_text(description)));
    event.push(Transp::transparent());
    let first_offset = (period / 4).min(MAX_FIRST_ALARM_DELAY);
    let last_offset = period - (period / 4).min(MAX_LAST_ALARM_LEAD);
    for offset in [first_offset, last_offset] {
        event.add_alarm(Alarm::display(
            Trigger::new(format!("PT{}S", offset.as_secs())),
            Description::new(escape_text(summary.clone())),
        ));
    }
    let mut calendar = ICalendar::new("2.0", "-//Tally//Claim period//EN");
    calendar.add_event(event);
    calendar.to_string()
}
