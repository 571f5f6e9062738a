//! Times and durations as people write them.

use std::time::Duration;

use jiff::civil::DateTime;
use jiff::fmt::temporal::{Pieces, PiecesOffset, TimeZoneAnnotation, TimeZoneAnnotationKind};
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
            let time_zone = find_time_zone(zone)?;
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
        _ => {
            let text = &text.replace(" +", "+").replace(" -", "-");
            let parts = text.parse::<jiff::Timestamp>().ok().zip(parse_pieces(text));
            let (time, pieces) =
                parts.ok_or_else(|| format!("expected a date, a time and a time zone; {FORMS}"))?;
            check_offset(time, &pieces)?;
            time
        }
    };
    u64::try_from(time.as_millisecond())
        .map(Timestamp)
        .map_err(|_| "the time is before 1970".to_owned())
}

/// The system's zone files can be out of date, and differ between machines.
fn find_time_zone(name: &str) -> Result<TimeZone, String> {
    let time_zone = TimeZoneDatabase::bundled().get(name).ok();
    (time_zone.filter(|zone| !zone.is_unknown()))
        .ok_or_else(|| format!("unknown time zone {name:?}"))
}

/// Parses a date with a time of day that has minutes. In `17-05`, they would be read as an offset.
fn parse_pieces(text: &str) -> Option<Pieces<'_>> {
    let (_, time) = text.split_once(['T', 't', ' '])?;
    let has_minutes = !time.get(2..)?.starts_with(['-', '+']);
    Pieces::parse(text).ok().filter(|_| has_minutes)
}

/// Refuses an offset that no zone has, such as that of `17:00-18:00`, or that the named zone lacks.
fn check_offset(time: jiff::Timestamp, pieces: &Pieces) -> Result<(), String> {
    // `Z` gives the instant, and says nothing about the local offset.
    let Some(PiecesOffset::Numeric(offset)) = pieces.offset() else {
        return Ok(());
    };
    let offset = offset.offset();
    let (minutes, seconds) = (offset.seconds() / 60, offset.seconds() % 60);
    if !(-12 * 60..=14 * 60).contains(&minutes) || minutes % 15 != 0 || seconds != 0 {
        return Err(format!("no time zone has the UTC offset {offset}"));
    }
    let expected = match pieces.time_zone_annotation().map(TimeZoneAnnotation::kind) {
        Some(TimeZoneAnnotationKind::Named(name)) => find_time_zone(name.as_str())?.to_offset(time),
        Some(TimeZoneAnnotationKind::Offset(expected)) => *expected,
        _ => offset,
    };
    match offset == expected {
        true => Ok(()),
        false => Err(format!(
            "the UTC offset is {offset}, but the zone in brackets has {expected} at that time"
        )),
    }
}

/// A civil time parses without its time of day, and with an offset that is then ignored.
fn has_only_date_and_time(text: &str) -> bool {
    parse_pieces(text).is_some_and(|pieces| {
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
            "2027-01-15T08:00Z[America/Chicago]",
            "2027-01-15 02:00 -06:00",
            "2027-01-15T13:30+05:30",
            "2027-01-15T02:00-06:00[America/Chicago]",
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
            ("2027-01-15 17-00", "expected a date, a time"),
            ("2027-01-15 17:00 Etc/Unknown", "unknown time zone"),
            ("2027-01-15 17:00-18:00", "no time zone has"),
            ("2027-07-15T17:00-06:00[America/Chicago]", "has -05"),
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
