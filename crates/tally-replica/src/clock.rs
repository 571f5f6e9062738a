//! A node's time: its wall clock, corrected by its peers' (replication.md, section 5.1).
//!
//! Nothing here is latched. Every value is computed from the heartbeats that are fresh now, so a
//! wrong reading has no effect once the clock has returned.

use std::collections::BTreeMap;
use std::time::Duration;

use tally_protocol::{Committee, NodeId, Timestamp};

use crate::{Heartbeat, Now};

/// The clock of a peer, as one heartbeat shows it. Durations are this node's monotonic times.
struct Sample {
    wall_time: Timestamp,
    corrected_time: Timestamp,
    /// The heartbeat was sent between these two times. A healed link delivers old heartbeats, so
    /// only `sent_after` shows the age of one.
    sent_after: Duration,
    received_at: Duration,
    fresh_until: Duration,
}

impl Sample {
    /// Returns the possible present value of the peer's clock that is closest to this node's. So
    /// network delay, however asymmetric, never looks like a clock offset.
    fn get_reading(&self, now: Now) -> Timestamp {
        let earliest = self.wall_time + now.monotonic.saturating_sub(self.received_at);
        let latest = self.wall_time + now.monotonic.saturating_sub(self.sent_after);
        now.wall.clamp(earliest, latest)
    }
}

#[derive(Default)]
pub(crate) struct Clock {
    samples: BTreeMap<NodeId, Sample>,
}

impl Clock {
    /// Takes a heartbeat, which is fresh until it may be `max_age` old.
    pub fn add_sample(&mut self, now: Now, peer: NodeId, heartbeat: &Heartbeat, max_age: Duration) {
        let is_newest = |sent_after: &Duration| {
            let previous = self.samples.get(&peer);
            *sent_after <= now.monotonic
                && previous.is_none_or(|sample| sample.sent_after <= *sent_after)
        };
        if let Some(sent_after) = heartbeat.echo.map(Duration::from_micros).filter(is_newest) {
            let sample = Sample {
                wall_time: heartbeat.time,
                corrected_time: heartbeat.corrected_time,
                sent_after,
                received_at: now.monotonic,
                fresh_until: sent_after + max_age,
            };
            self.samples.insert(peer, sample);
        }
    }

    fn iterate_fresh(&self, now: Now) -> impl Iterator<Item = &Sample> {
        let samples = self.samples.values();
        samples.filter(move |sample| now.monotonic < sample.fresh_until)
    }

    /// Returns the number of peers with a fresh heartbeat.
    pub fn count_fresh_peers(&self, now: Now) -> usize {
        self.iterate_fresh(now).count()
    }

    /// Returns the wall clock, clamped between the 7th lowest and the 7th highest reading. With
    /// fewer than 7 readings, it is the wall clock.
    pub fn get_time(&self, committee: &Committee, now: Now) -> Timestamp {
        let readings = self
            .iterate_fresh(now)
            .map(|sample| sample.get_reading(now));
        let mut readings: Vec<_> = readings.chain([now.wall]).collect();
        let Some(high_index) = readings.len().checked_sub(committee.weak_quorum()) else {
            return now.wall;
        };
        readings.sort_unstable();
        // With fewer than 13 readings, the 7th lowest is the higher of the two.
        let (first, second) = (readings[committee.weak_quorum() - 1], readings[high_index]);
        now.wall.clamp(first.min(second), first.max(second))
    }

    /// Returns the latest time that a quorum, this node included, has reached by
    /// [`Self::get_time`], or `None` without fresh heartbeats from a quorum.
    pub fn get_quorum_time(&self, committee: &Committee, now: Now) -> Option<Timestamp> {
        let own_time = self.get_time(committee, now);
        let times = self
            .iterate_fresh(now)
            .map(|sample| sample.corrected_time + now.monotonic.saturating_sub(sample.received_at));
        let time = find_nth_highest(times.chain([own_time]), committee.threshold())?;
        Some(time.min(own_time))
    }
}

/// Returns the highest value that at least `count` of `values` reach. `count` is at least 1.
pub(crate) fn find_nth_highest<T: Ord>(values: impl Iterator<Item = T>, count: usize) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.into_iter().nth_back(count - 1)
}

/// Returns the time from `start` to `end`, or zero if `end` is earlier.
pub(crate) fn get_interval(start: Timestamp, end: Timestamp) -> Duration {
    Duration::from_millis(end.0.saturating_sub(start.0))
}

/// Returns the time `duration` before `time`.
pub(crate) fn subtract_duration(time: Timestamp, duration: Duration) -> Timestamp {
    Timestamp(time.0.saturating_sub(duration.as_millis() as u64))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::harness::Harness;

    const HOUR_MS: i64 = 3_600_000;
    const TRUE_TIME_MS: i64 = 10 * HOUR_MS;

    /// Returns the errors of the time and of the quorum's time. `peers` are groups of a count, the
    /// error of their clocks, and the age of their heartbeats, all of which have just arrived.
    fn get_errors(own_error_ms: i64, peers: &[(usize, i64, u64)]) -> (i64, Option<i64>) {
        let committee = Harness::new(Default::default(), Default::default()).committee;
        let now = Now {
            monotonic: Duration::from_secs(100),
            wall: Timestamp((TRUE_TIME_MS + own_error_ms) as u64),
        };
        let mut clock = Clock::default();
        let peers = peers
            .iter()
            .flat_map(|group| std::iter::repeat_n(group, group.0));
        for (number, &(_, error_ms, age_ms)) in (2..).zip(peers) {
            let time = Timestamp((TRUE_TIME_MS + error_ms) as u64 - age_ms);
            let heartbeat = Heartbeat {
                echo: Some((100_000 - age_ms) * 1_000),
                time,
                corrected_time: time,
                ..Heartbeat::default()
            };
            clock.add_sample(now, NodeId(number), &heartbeat, Duration::from_secs(2));
        }
        let get_error = |time: Timestamp| time.0 as i64 - TRUE_TIME_MS;
        (
            get_error(clock.get_time(&committee, now)),
            clock.get_quorum_time(&committee, now).map(get_error),
        )
    }

    #[test]
    fn seven_peers_correct_a_wrong_clock_and_six_do_not() {
        for error_ms in [HOUR_MS, -HOUR_MS] {
            assert_eq!(get_errors(error_ms, &[(7, 0, 0)]), (0, None));
            assert_eq!(get_errors(error_ms, &[(6, 0, 0)]), (error_ms, None));
        }
    }

    #[test]
    fn six_wrong_clocks_never_move_a_correct_one() {
        for error_ms in [HOUR_MS, -HOUR_MS] {
            for correct_count in 0..=14 {
                let (error, quorum_error) =
                    get_errors(0, &[(6, error_ms, 0), (correct_count, 0, 0)]);
                assert_eq!(error, 0);
                assert!(quorum_error <= Some(0));
            }
            assert_eq!(get_errors(0, &[(6, error_ms, 0), (13, 0, 0)]), (0, Some(0)));
        }
    }

    #[test]
    fn thirteen_fast_clocks_do_not_advance_the_time_of_the_quorum() {
        assert_eq!(
            get_errors(HOUR_MS, &[(12, HOUR_MS, 0), (8, 0, 0)]).1,
            Some(0)
        );
    }

    #[test]
    fn delay_is_no_offset_and_old_heartbeats_are_ignored() {
        assert_eq!(get_errors(0, &[(20, 0, 1_500)]), (0, Some(-1_500)));
        assert_eq!(get_errors(0, &[(20, HOUR_MS, 2_000)]), (0, None));
    }
}
