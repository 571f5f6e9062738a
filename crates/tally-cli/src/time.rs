//! Times and durations as people write them.

use std::time::Duration;

use jiff::civil::DateTime;
use jiff::tz::{TimeZone, TimeZoneDatabase};
use jiff::{SignedDuration, Span, SpanRelativeTo, Unit};
use tally_protocol::{Timestamp, get_wall_time};

/// Returns `time` in the system's time zone, with its UTC offset.
pub fn format_time(time: Timestamp) -> String {
    match i64::try_from(time.0).map(jiff::Timestamp::from_millisecond) {
        Ok(Ok(time)) => time
            .to_zoned(TimeZone::system())
            .strftime("%a %F %T %:z")
            .to_string(),
        _ => format!("{time} ms after the Unix epoch"),
    }
}

/// Returns [`format_time`] followed by the distance from now, such as `(in 2h 5m)`.
pub fn format_deadline(time: Timestamp) -> String {
    let now = get_wall_time();
    let distance = format_duration(Duration::from_secs(time.0.abs_diff(now.0) / 1_000));
    match time > now {
        true => format!("{} (in {distance})", format_time(time)),
        false => format!("{} ({distance} ago)", format_time(time)),
    }
}

/// Returns `duration` in the form that [`parse_duration`] reads, such as `1d 2h 30s`.
pub fn format_duration(duration: Duration) -> String {
    let rounding = jiff::SpanRound::new()
        .largest(Unit::Day)
        .days_are_24_hours();
    let span = Span::try_from(duration).and_then(|span| span.round(rounding));
    span.map_or_else(
        |_| format!("{}s", duration.as_secs()),
        |span| format!("{span:#}"),
    )
}

/// Parses a duration such as `90s`, `1h30m` or `2 days`.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    let convert = |span: Span| span.to_duration(SpanRelativeTo::days_are_24_hours());
    let duration: Option<SignedDuration> = text.trim().parse().and_then(convert).ok();
    duration
        .and_then(|duration| Duration::try_from(duration).ok())
        .ok_or_else(|| "expected a duration with a unit, such as 90s, 30m, 1h30m or 2d".to_owned())
}

/// Parses a time with an offset or a zone, or `+DURATION` from now.
pub fn parse_time(text: &str) -> Result<Timestamp, String> {
    const FORMS: &str = "write \"2027-03-04 17:00 America/Chicago\", \"2027-03-04 23:00 UTC\", \
        \"2027-03-04 17:00 -06:00\" or \"+2h\"";
    let text = text.trim();
    if let Some(duration) = text.strip_prefix('+') {
        return Ok(get_wall_time() + parse_duration(duration)?);
    }
    let time = match text.rsplit_once(' ') {
        Some((local, zone)) if zone.starts_with(char::is_alphabetic) => {
            // The database has a zone "EST", but it ignores the summer time that people mean.
            if !zone.contains('/') && !zone.eq_ignore_ascii_case("UTC") {
                return Err(format!(
                    "{zone:?} is not UTC or the name of a time zone; {FORMS}"
                ));
            }
            // The system's zone files can be out of date, and differ between machines.
            let time_zone = TimeZoneDatabase::bundled()
                .get(zone)
                .map_err(|_| format!("unknown time zone {zone:?}"))?;
            let local = local.trim();
            let civil = local
                .parse::<DateTime>()
                .ok()
                .filter(|_| has_only_date_and_time(local));
            let civil =
                civil.ok_or_else(|| format!("{local:?} is not a date and time; {FORMS}"))?;
            time_zone.to_ambiguous_timestamp(civil).unambiguous().map_err(|_| {
                format!("a clock change in {zone} skips or repeats {local}; give a UTC offset instead")
            })?
        }
        _ => (text
            .replace(" +", "+")
            .replace(" -", "-")
            .parse::<jiff::Timestamp>())
        .map_err(|_| format!("expected a date, a time and a time zone; {FORMS}"))?,
    };
    u64::try_from(time.as_millisecond())
        .map(Timestamp)
        .map_err(|_| "the time is before 1970".to_owned())
}

/// A civil time parses without its time of day, and with an offset that is then ignored.
fn has_only_date_and_time(text: &str) -> bool {
    jiff::fmt::temporal::Pieces::parse(text).is_ok_and(|pieces| {
        pieces.time().is_some()
            && pieces.offset().is_none()
            && pieces.time_zone_annotation().is_none()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zones_and_offsets_give_the_same_instant() {
        for text in [
            "2027-01-15 02:00 America/Chicago",
            "2027-01-15T09:00:00 europe/berlin",
            "2027-01-15 08:00 UTC",
            "2027-01-15T08:00Z",
            "2027-01-15 02:00 -06:00",
            "2027-01-15T13:30+05:30",
        ] {
            assert_eq!(parse_time(text), Ok(Timestamp(1_800_000_000_000)), "{text}");
        }
        assert_eq!(
            parse_time("2027-07-15 12:00 America/Chicago"),
            parse_time("2027-07-15 17:00 UTC")
        );
    }

    #[test]
    fn ambiguous_times_are_refused() {
        for (text, expected) in [
            ("2027-01-15 17:00", "a time zone"),
            ("2027-01-15 UTC", "not a date and time"),
            ("2027-01-15 17:00+01:00 UTC", "not a date and time"),
            ("01/02/2027 17:00 UTC", "not a date and time"),
            ("2027-07-15 17:00 EST", "not UTC or the name"),
            ("2027-01-15 17:00 Mars/Olympus", "unknown time zone"),
            ("2027-03-14 02:30 America/Chicago", "clock change"),
            ("2027-11-07 01:30 America/Chicago", "clock change"),
            ("1969-12-31 00:00 UTC", "before 1970"),
            ("+5", "with a unit"),
        ] {
            let message = parse_time(text).unwrap_err();
            assert!(message.contains(expected), "{text}: {message}");
        }
    }

    #[test]
    fn durations_round_trip() {
        for (text, seconds) in [("0s", 0), ("1m 30s", 90), ("2d 1h", 176_400)] {
            assert_eq!(parse_duration(text), Ok(Duration::from_secs(seconds)));
            assert_eq!(format_duration(Duration::from_secs(seconds)), text);
        }
        assert!(parse_duration("-1h").is_err() && parse_duration("1 month").is_err());
    }
}
