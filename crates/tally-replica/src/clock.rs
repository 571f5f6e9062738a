//! A node's time: its wall clock, corrected by its peers' (replication.md, section 5.1).
//!
//! The corrected time is computed from the heartbeats that are fresh now, so a wrong reading has no
//! effect once the clock has returned. A node that hears too few peers has no such correction. It
//! relies on the [`Floor`], so that a step back of its wall clock reopens no deadline.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use tally_protocol::{Committee, NodeId, NodeSet, Timestamp};

use crate::{Heartbeat, MonotonicTime, Now};

/// Two monotonic clocks are taken to drift apart by at most one part in this many.
const DRIFT_DIVISOR: u32 = 10_000;
/// The samples of the peers that one partition cuts off all expire within this time of each other.
const EXPIRY_SPREAD: Duration = Duration::from_secs(5);

/// The clock of a peer, as one heartbeat shows it. Durations are this node's monotonic times.
struct Sample {
    wall_time: Timestamp,
    corrected_time: Timestamp,
    /// The heartbeat was sent between these two times. A healed link delivers old heartbeats, so
    /// only `sent_after` shows the age of one.
    sent_after: Duration,
    received_at: Duration,
    fresh_until: Duration,
    /// When it was sent, on the peer's monotonic clock.
    sent_at: MonotonicTime,
    /// The same on this node's: `sent_after` and `received_at`, narrowed by the earlier heartbeats.
    send_bounds: (Duration, Duration),
}

impl Sample {
    fn is_fresh(&self, now: Now) -> bool {
        now.monotonic < self.fresh_until
    }

    /// Narrows `send_bounds` to what `previous` allows, so that a queue that has built up since then
    /// costs no precision. Wall clock steps do not affect this. It does nothing if the two samples
    /// contradict each other, as after the suspension of a machine.
    fn narrow_bounds(&mut self, previous: &Self) {
        let elapsed_us = (self.sent_at.elapsed_us).checked_sub(previous.sent_at.elapsed_us);
        let is_same_run = self.sent_at.run_id == previous.sent_at.run_id;
        let Some(elapsed) = elapsed_us
            .filter(|_| is_same_run)
            .map(Duration::from_micros)
        else {
            return;
        };
        let drift = elapsed / DRIFT_DIVISOR;
        let lower = (self.sent_after).max(previous.send_bounds.0 + elapsed - drift);
        let upper = (self.received_at).min(previous.send_bounds.1 + elapsed + drift);
        if lower <= upper {
            self.send_bounds = (lower, upper);
        }
    }

    /// Returns the lowest possible present value of the peer's clock.
    fn get_earliest_reading(&self, now: Now) -> Timestamp {
        self.wall_time + now.monotonic.saturating_sub(self.send_bounds.1)
    }

    /// Returns the possible present value of the peer's clock that is closest to this node's. So
    /// network delay, however asymmetric, never looks like a clock offset.
    fn get_reading(&self, now: Now) -> Timestamp {
        let latest = self.wall_time + now.monotonic.saturating_sub(self.send_bounds.0);
        now.wall.clamp(self.get_earliest_reading(now), latest)
    }
}

/// A lower bound on the time, which advances with the monotonic clock.
struct Floor {
    /// The value at one instant.
    origin: Now,
    /// Whether the node has heard a quorum in this run. From then on only a quorum moves the floor.
    is_corroborated: bool,
}

impl Floor {
    fn get_time(&self, now: Now) -> Timestamp {
        self.origin.wall + now.monotonic.saturating_sub(self.origin.monotonic)
    }

    /// While `readings` are of a quorum, follows the `weak_quorum`-th lowest, which is not below every
    /// correct clock. A higher one would keep the lead of fast clocks that are later corrected without a
    /// quorum. The wall clock may have been wrong at the start, so until then a weak quorum can move the
    /// floor. It never rises past `limit`. `readings` are sorted.
    fn update(
        &mut self,
        committee: &Committee,
        now: Now,
        readings: Vec<Timestamp>,
        limit: Timestamp,
    ) {
        let (time, has_quorum) = (self.get_time(now), readings.len() >= committee.threshold());
        self.is_corroborated |= has_quorum;
        if has_quorum || !self.is_corroborated {
            let target = match has_quorum {
                true => readings[committee.weak_quorum() - 1],
                false => clamp_to_rank(time, readings, committee.weak_quorum()),
            };
            let wall = target.min(time.max(limit));
            // Each new origin loses a fraction of a millisecond.
            if wall != time {
                self.origin = Now { wall, ..now };
            }
        }
    }
}

pub(crate) struct Clock {
    run_id: u64,
    samples: BTreeMap<NodeId, Sample>,
    floor: Floor,
    /// The value of [`Self::get_ceiling`] when the node last had a weak quorum's readings.
    ceiling: Option<Now>,
    /// The last result of [`Self::get_corrected_time`] for the present `samples`. One poll asks many times.
    cached_correction: Cell<Option<(Now, Timestamp)>>,
}

impl Clock {
    pub fn new(run_id: u64, now: Now) -> Self {
        Self {
            run_id,
            samples: BTreeMap::new(),
            floor: Floor {
                origin: now,
                is_corroborated: false,
            },
            ceiling: None,
            cached_correction: Cell::default(),
        }
    }

    pub fn get_monotonic_time(&self, now: Now) -> MonotonicTime {
        MonotonicTime {
            run_id: self.run_id,
            elapsed_us: now.monotonic.as_micros() as u64,
        }
    }

    /// Returns the monotonic time that `heartbeat` echoes, unless it is of another run.
    pub fn read_echo(&self, heartbeat: &Heartbeat) -> Option<Duration> {
        let echo = heartbeat.echo.filter(|echo| echo.run_id == self.run_id)?;
        Some(Duration::from_micros(echo.elapsed_us))
    }

    /// Takes a heartbeat, which is fresh until it may be `max_age` old.
    pub fn add_sample(
        &mut self,
        committee: &Committee,
        now: Now,
        peer: NodeId,
        heartbeat: &Heartbeat,
        max_age: Duration,
    ) {
        let is_newest = |sent_after: &Duration| {
            let previous = self.samples.get(&peer);
            *sent_after <= now.monotonic
                && previous.is_none_or(|sample| sample.sent_after <= *sent_after)
        };
        if let Some(sent_after) = self.read_echo(heartbeat).filter(is_newest) {
            let mut sample = Sample {
                wall_time: heartbeat.time,
                corrected_time: heartbeat.corrected_time,
                sent_after,
                received_at: now.monotonic,
                fresh_until: sent_after + max_age,
                sent_at: heartbeat.sent_at,
                send_bounds: (sent_after, now.monotonic),
            };
            if let Some(previous) = self.samples.get(&peer) {
                sample.narrow_bounds(previous);
            }
            self.samples.insert(peer, sample);
            self.cached_correction.set(None);
            let mut readings = self.list_readings(now, Sample::get_earliest_reading);
            readings.sort_unstable();
            if let Some(&upper) = readings.get(committee.weak_quorum() - 1) {
                // Among few readings `upper` can be a fast clock's, but a correct clock has reached `lower`.
                let lower = readings[readings.len() - committee.weak_quorum()];
                let previous = self.get_ceiling(committee, now);
                let wall = previous.map_or(upper, |previous| upper.min(previous.max(lower)));
                self.ceiling = Some(Now { wall, ..now });
            }
            let limit = self.get_floor_limit(committee, now);
            self.floor.update(committee, now, readings, limit);
        }
    }

    /// Returns the time up to which the floor may rise. Samples that have just expired count too, since the
    /// last quorum that a node hears as a partition begins can have mostly fast clocks.
    fn get_floor_limit(&self, committee: &Committee, now: Now) -> Timestamp {
        let mut readings: Vec<_> = (self.samples.values())
            .filter(|sample| now.monotonic < sample.fresh_until + EXPIRY_SPREAD)
            .map(|sample| sample.get_earliest_reading(now))
            .chain([now.wall])
            .collect();
        readings.sort_unstable();
        (readings.get(committee.weak_quorum() - 1)).map_or(now.wall, |time| now.wall.min(*time))
    }

    /// Returns a reading of each peer with a fresh heartbeat, and this node's wall clock.
    fn list_readings(&self, now: Now, read: impl Fn(&Sample, Now) -> Timestamp) -> Vec<Timestamp> {
        let mut readings = Vec::with_capacity(self.samples.len() + 1);
        readings.extend(self.iterate_fresh(now).map(|sample| read(sample, now)));
        readings.push(now.wall);
        readings
    }

    fn iterate_fresh(&self, now: Now) -> impl Iterator<Item = &Sample> {
        let samples = self.samples.values();
        samples.filter(move |sample| sample.is_fresh(now))
    }

    /// Returns the latest monotonic time after which a heartbeat was sent that has arrived. Whatever
    /// was ahead of it in the queue of this node's link has arrived too.
    pub fn get_latest_echo(&self) -> Duration {
        let times = self.samples.values().map(|sample| sample.sent_after);
        times.max().unwrap_or_default()
    }

    /// Returns a lower bound on the queueing delay that the latest heartbeats of all of `peers` had.
    pub fn get_queue_delay(&self, peers: NodeSet) -> Duration {
        let samples = peers.iter().filter_map(|peer| self.samples.get(&peer));
        let delays = samples.map(|sample| sample.received_at - sample.send_bounds.1);
        delays.min().unwrap_or_default()
    }

    /// Returns the peers with a fresh heartbeat.
    pub fn get_fresh_peers(&self, now: Now) -> NodeSet {
        let samples = self.samples.iter();
        samples
            .filter_map(|(peer, sample)| sample.is_fresh(now).then_some(*peer))
            .collect()
    }

    /// Returns the wall clock, clamped between the 7th lowest and the 7th highest reading. With
    /// fewer than 7 readings, it is the wall clock.
    pub fn get_corrected_time(&self, committee: &Committee, now: Now) -> Timestamp {
        if let Some((_, time)) = (self.cached_correction.get()).filter(|(key, _)| *key == now) {
            return time;
        }
        let readings = self.list_readings(now, Sample::get_reading);
        let time = clamp_to_rank(now.wall, readings, committee.weak_quorum());
        self.cached_correction.set(Some((now, time)));
        time
    }

    /// Returns the later of the corrected time and the floor.
    pub fn get_time(&self, committee: &Committee, now: Now) -> Timestamp {
        let corrected_time = self.get_corrected_time(committee, now);
        corrected_time.max(self.floor.get_time(now))
    }

    /// Returns a time that the readings of a weak quorum, and so of one correct clock, have not passed,
    /// or `None` if the node has not had that many readings in this run.
    pub fn get_ceiling(&self, committee: &Committee, now: Now) -> Option<Timestamp> {
        let origin = (committee.weak_quorum() == 1)
            .then_some(now)
            .or(self.ceiling)?;
        Some(origin.wall + now.monotonic.saturating_sub(origin.monotonic))
    }

    /// Returns the latest corrected time that a quorum, this node included, has reached, or `None`
    /// without fresh heartbeats from a quorum.
    pub fn get_quorum_time(&self, committee: &Committee, now: Now) -> Option<Timestamp> {
        let own_time = self.get_corrected_time(committee, now);
        let times = self
            .iterate_fresh(now)
            .map(|sample| sample.corrected_time + now.monotonic.saturating_sub(sample.received_at));
        let time = find_nth_highest(times.chain([own_time]), committee.threshold())?;
        Some(time.min(own_time))
    }
}

/// Returns `time`, clamped between the `rank`-th lowest and the `rank`-th highest of `readings`, or
/// unchanged if there are fewer. `rank` is at least 1.
fn clamp_to_rank(time: Timestamp, mut readings: Vec<Timestamp>, rank: usize) -> Timestamp {
    let Some(high_index) = readings.len().checked_sub(rank) else {
        return time;
    };
    readings.sort_unstable();
    // With fewer than `2 * rank - 1` readings, the `rank`-th lowest is the higher of the two.
    let (first, second) = (readings[rank - 1], readings[high_index]);
    time.clamp(first.min(second), first.max(second))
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

    /// A count of peers, the error of their clocks, and the age of their heartbeats.
    type PeerGroup = (usize, i64, u64);

    struct Fixture {
        committee: Committee,
        clock: Clock,
        elapsed_ms: u64,
    }

    fn create_now(elapsed_ms: u64, error_ms: i64) -> Now {
        Now {
            monotonic: Duration::from_millis(elapsed_ms),
            wall: Timestamp((TRUE_TIME_MS + error_ms) as u64 + elapsed_ms),
        }
    }

    impl Fixture {
        fn new(initial_error_ms: i64) -> Self {
            Self {
                committee: Harness::new(Default::default(), Default::default()).committee,
                clock: Clock::new(1, create_now(0, initial_error_ms)),
                elapsed_ms: 0,
            }
        }

        /// Delivers the heartbeats of `peers` after all earlier ones have expired. Returns the
        /// errors of the time and of the quorum's time.
        fn deliver_heartbeats(
            &mut self,
            own_error_ms: i64,
            peers: &[PeerGroup],
        ) -> (i64, Option<i64>) {
            self.elapsed_ms += 100_000;
            let (committee, now) = (&self.committee, create_now(self.elapsed_ms, own_error_ms));
            let peers = peers
                .iter()
                .flat_map(|group| std::iter::repeat_n(group, group.0));
            for (number, &(_, error_ms, age_ms)) in (2..).zip(peers) {
                let sent_at = create_now(self.elapsed_ms - age_ms, error_ms);
                let heartbeat = Heartbeat {
                    echo: Some(self.clock.get_monotonic_time(sent_at)),
                    time: sent_at.wall,
                    corrected_time: sent_at.wall,
                    ..Heartbeat::default()
                };
                let max_age = Duration::from_secs(2);
                (self.clock).add_sample(committee, now, NodeId(number), &heartbeat, max_age);
            }
            let true_time = create_now(self.elapsed_ms, 0).wall;
            let get_error = |time: Timestamp| time.0 as i64 - true_time.0 as i64;
            (
                get_error(self.clock.get_time(committee, now)),
                self.clock.get_quorum_time(committee, now).map(get_error),
            )
        }
    }

    fn get_errors(own_error_ms: i64, peers: &[PeerGroup]) -> (i64, Option<i64>) {
        Fixture::new(own_error_ms).deliver_heartbeats(own_error_ms, peers)
    }

    #[test]
    fn step_back_does_not_move_the_time_of_a_node_without_peers() {
        assert_eq!(Fixture::new(0).deliver_heartbeats(-HOUR_MS, &[]).0, 0);
    }

    #[test]
    fn step_forward_has_no_effect_once_it_is_over() {
        let mut fixture = Fixture::new(0);
        assert_eq!(
            fixture.deliver_heartbeats(HOUR_MS, &[(5, HOUR_MS, 0)]).0,
            HOUR_MS
        );
        assert_eq!(fixture.deliver_heartbeats(0, &[]).0, 0);
    }

    #[test]
    fn seven_readings_correct_the_floor_of_a_node_that_started_with_a_wrong_clock() {
        for error_ms in [HOUR_MS, -HOUR_MS] {
            let mut fixture = Fixture::new(error_ms);
            fixture.deliver_heartbeats(0, &[(6, 0, 0)]);
            assert_eq!(fixture.deliver_heartbeats(-HOUR_MS, &[]).0, 0);
        }
    }

    #[test]
    fn seven_fast_clocks_leave_no_trace_in_the_floor() {
        let mut fixture = Fixture::new(0);
        assert_eq!(fixture.deliver_heartbeats(0, &[(7, 1_000, 0)]).0, 1_000);
        assert_eq!(
            fixture
                .deliver_heartbeats(0, &[(9, 1_000, 0), (11, 0, 0)])
                .0,
            0
        );
    }

    #[test]
    fn own_step_forward_leaves_no_trace_among_skewed_clocks() {
        let (mut fixture, peers) = (Fixture::new(0), [(13, 400, 0), (7, 0, 0)]);
        assert_eq!(fixture.deliver_heartbeats(1_500, &peers).0, 400);
        assert_eq!(fixture.deliver_heartbeats(0, &peers).0, 0);
    }

    #[test]
    fn fast_clock_that_is_corrected_without_a_quorum_keeps_no_lead() {
        let mut fixture = Fixture::new(900);
        let peers = [(13, 900, 0), (7, 0, 0)];
        assert_eq!(fixture.deliver_heartbeats(900, &peers).0, 900);
        assert_eq!(fixture.deliver_heartbeats(0, &[(7, 0, 0)]).0, 0);
    }

    #[test]
    fn only_seven_fast_clocks_raise_the_ceiling() {
        let mut fixture = Fixture::new(0);
        fixture.deliver_heartbeats(0, &[(20, 0, 0)]);
        for (fast_count, expected_error_ms) in [(2, 0), (6, 0), (7, HOUR_MS)] {
            fixture.deliver_heartbeats(0, &[(fast_count, HOUR_MS, 0), (5, 0, 0)]);
            let now = create_now(fixture.elapsed_ms, expected_error_ms);
            assert_eq!(
                fixture.clock.get_ceiling(&fixture.committee, now),
                Some(now.wall)
            );
        }
    }

    #[test]
    fn only_a_quorum_lowers_a_floor_that_a_quorum_has_corroborated() {
        let mut fixture = Fixture::new(0);
        fixture.deliver_heartbeats(0, &[(6, -HOUR_MS, 0), (7, 0, 0)]);
        assert_eq!(
            fixture.deliver_heartbeats(-HOUR_MS, &[(12, -HOUR_MS, 0)]).0,
            0
        );
        assert_eq!(
            fixture.deliver_heartbeats(-HOUR_MS, &[(13, -HOUR_MS, 0)]).0,
            -HOUR_MS
        );
    }

    /// Returns the error of a node whose clock is an hour ahead, after heartbeats without delay and
    /// then heartbeats that take 400 ms each way, which are of the peers' run `run_id`.
    fn get_error_after_congestion(run_id: u64) -> i64 {
        let mut fixture = Fixture::new(HOUR_MS);
        let mut now = create_now(0, HOUR_MS);
        for (run_id, sent_ms, delay_ms) in [(5, 1_000, 0), (run_id, 11_000, 400)] {
            let (echoed, sent) = (create_now(sent_ms - delay_ms, 0), create_now(sent_ms, 0));
            let heartbeat = Heartbeat {
                sent_at: Clock::new(run_id, sent).get_monotonic_time(sent),
                echo: Some(fixture.clock.get_monotonic_time(echoed)),
                time: sent.wall,
                ..Heartbeat::default()
            };
            now = create_now(sent_ms + delay_ms, HOUR_MS);
            for peer in (2..=21).map(NodeId) {
                let max_age = Duration::from_secs(2);
                (fixture.clock).add_sample(&fixture.committee, now, peer, &heartbeat, max_age);
            }
        }
        fixture.clock.get_time(&fixture.committee, now).0 as i64 - now.wall.0 as i64 + HOUR_MS
    }

    #[test]
    fn earlier_heartbeats_of_the_same_run_keep_a_correction_precise_in_a_congestion() {
        assert_eq!(get_error_after_congestion(5), 1);
        assert_eq!(get_error_after_congestion(6), 400);
    }

    #[test]
    fn echo_of_an_earlier_run_is_not_fresh() {
        let Fixture {
            committee,
            mut clock,
            ..
        } = Fixture::new(0);
        let now = create_now(500, 0);
        let heartbeat = Heartbeat {
            echo: Some(Clock::new(2, now).get_monotonic_time(now)),
            ..Heartbeat::default()
        };
        clock.add_sample(
            &committee,
            now,
            NodeId(2),
            &heartbeat,
            Duration::from_secs(2),
        );
        assert!(clock.get_fresh_peers(now).is_empty());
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
