//! Samples the node's state, and cuts the samples into spans.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError};
use tally_protocol::api::timings::{Activity, Span, Step};
use tally_protocol::api::{NodeStatus, Phase};
use tally_protocol::{RoundId, Timestamp};

use super::log::{DelayLog, Stall, get_delay_kind};
use super::span::Samples;
use super::threads::{CpuMeter, ThreadTimes};
use crate::api::Api;
use crate::clock::get_wall_time;
use crate::host::Log;
use crate::inbox::{Input, Priority};
use crate::metrics::Metrics;
use crate::storage::WriteTimer;

/// The time between samples, which is a fifth of the span's length within these bounds.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// A span lasts this fraction of its distance from the deadline or from the step's start, within the
/// bounds below. So a step of a week has about 1,400 spans.
const SPAN_DIVISOR: u32 = 20;
const MIN_SPAN: Duration = Duration::from_millis(250);
const MAX_SPAN: Duration = Duration::from_secs(600);
/// A sample that is later than this, beyond its wait for a CPU, shows a pause of the process.
const MIN_PAUSE: Duration = Duration::from_millis(150);
/// A smaller offset from the other nodes' clocks is within the error of its measurement.
const MIN_CLOCK_OFFSET_MS: i64 = 50;

/// The span that has not ended yet.
struct OpenSpan {
    marker: Span,
    step_start: Timestamp,
    samples: Samples,
}

impl OpenSpan {
    fn get_target_length(&self) -> Duration {
        let anchors = [Some(self.step_start), self.marker.deadline]
            .into_iter()
            .flatten();
        let distance_ms = anchors
            .map(|time| time.0.abs_diff(self.marker.start.0))
            .min();
        (Duration::from_millis(distance_ms.unwrap_or(0)) / SPAN_DIVISOR).clamp(MIN_SPAN, MAX_SPAN)
    }
}

/// Returns the step of `status` at `time` with its deadline, unless the round has not begun.
fn get_step(status: &NodeStatus, time: Timestamp) -> Option<(Step, Option<Timestamp>)> {
    let deadline = match status.phase {
        Phase::Claiming | Phase::Concluding => status.claim_deadline,
        _ => status.close_time,
    };
    let has_passed = deadline.is_some_and(|deadline| deadline <= time);
    let step = match status.phase {
        Phase::AwaitingManifest => return None,
        Phase::KeyGeneration => Step::KeyGeneration,
        Phase::Bidding if !has_passed => Step::Bidding,
        Phase::Bidding | Phase::Closing => Step::Closing,
        Phase::Decrypting if status.verification_backlog > 0 => Step::Verifying,
        Phase::Decrypting => Step::Decrypting,
        Phase::Claiming if !has_passed => Step::Claiming,
        Phase::Claiming | Phase::Concluding => Step::Concluding,
        Phase::Cancelled => Step::Cancelled,
    };
    Some((step, deadline))
}

fn has_result(step: Step) -> bool {
    matches!(step, Step::Claiming | Step::Concluding)
}

/// Returns the present time by the median clock of the live nodes.
fn get_committee_time(status: &NodeStatus) -> Timestamp {
    let live_peers = status.peers.iter().filter(|peer| peer.is_live);
    let mut offsets = Vec::from_iter(
        live_peers
            .filter_map(|peer| peer.clock_offset_ms)
            .chain([0]),
    );
    offsets.sort_unstable();
    let offset_ms = match offsets[offsets.len() / 2] {
        offset_ms if offsets.len() > 2 && offset_ms.saturating_abs() >= MIN_CLOCK_OFFSET_MS => {
            offset_ms
        }
        _ => 0,
    };
    Timestamp(get_wall_time().0.saturating_add_signed(offset_ms))
}

pub(super) struct Sampler {
    api: Arc<Api>,
    /// The control log, unless this is a further machine.
    control: Option<Arc<Log>>,
    log: DelayLog,
    cpu_capacity: f64,
    cpu_meter: CpuMeter,
    /// The bytes sent to and received from peers before the open span.
    byte_counts: [u64; 2],
    /// The status query that the replica has not answered yet.
    query: Option<Receiver<NodeStatus>>,
    status: Option<NodeStatus>,
    /// The round of the last status.
    round: RoundId,
    span: Option<OpenSpan>,
    /// Whether no span has been stored since the process started in the middle of a round.
    is_after_start: bool,
    has_write_failed: bool,
}

impl Sampler {
    pub fn new(api: Arc<Api>, control: Option<Arc<Log>>) -> Self {
        Self {
            log: DelayLog::new(api.metrics.clone()),
            round: api.storage.get_current_round(),
            api,
            control,
            cpu_capacity: tally_os::get_cpu_capacity(),
            cpu_meter: CpuMeter::default(),
            byte_counts: [0; 2],
            query: None,
            status: None,
            span: None,
            is_after_start: true,
            has_write_failed: false,
        }
    }

    /// Samples until `stopped` is disconnected.
    pub fn run(mut self, stopped: &Receiver<()>) {
        let (mut sampled_at, mut queued) = (Instant::now(), ThreadTimes::read_own().queued);
        loop {
            let target_length = self.span.as_ref().map(OpenSpan::get_target_length);
            let interval = (target_length.unwrap_or(MAX_SPAN) / 5)
                .clamp(MIN_SAMPLE_INTERVAL, MAX_SAMPLE_INTERVAL);
            if stopped.recv_deadline(sampled_at + interval) != Err(RecvTimeoutError::Timeout) {
                self.end_span();
                return;
            }
            // The resources come first, since the query itself wakes the replica.
            let resource = self.find_busy_resource();
            let status = self.query_status();
            let elapsed = std::mem::replace(&mut sampled_at, Instant::now()).elapsed();
            let previous_queued = std::mem::replace(&mut queued, ThreadTimes::read_own().queued);
            let delay = elapsed.saturating_sub(interval + queued.saturating_sub(previous_queued));
            let pause = if delay >= MIN_PAUSE {
                delay
            } else {
                Duration::ZERO
            };
            self.add_sample(resource, elapsed - pause, pause);
            if let Some(status) = status {
                self.log
                    .handle_status(&status, self.find_fault(&status).is_some());
                self.status = Some(status);
            }
            self.advance_span();
        }
    }

    /// Returns the replica's status, unless it is too busy to answer promptly.
    fn query_status(&mut self) -> Option<NodeStatus> {
        let query = self.query.take().unwrap_or_else(|| {
            let (sender, receiver) = crossbeam_channel::bounded(1);
            let call = Input::Call(Box::new(move |current| {
                _ = sender.send(current.replica.get_status())
            }));
            if let Some(inbox) = self.api.firm.find_status_inbox() {
                inbox.push(Priority::High, call);
            }
            receiver
        });
        match query.recv_timeout(MIN_SAMPLE_INTERVAL) {
            Ok(status) => return Some(status),
            Err(RecvTimeoutError::Timeout) => self.query = Some(query),
            Err(_) if self.control.is_none() => {
                return Some(self.api.firm.get_relayed_status(self.round));
            }
            Err(_) => {}
        }
        None
    }

    fn list_logs(&self) -> impl Iterator<Item = Arc<Log>> {
        self.api
            .firm
            .list_logs()
            .into_iter()
            .chain(self.control.clone())
    }

    fn find_busy_resource(&self) -> Option<Activity> {
        if self.list_logs().any(|log| log.transport.is_sending()) {
            return Some(Activity::Sending);
        }
        let is_busy = |metrics: &Metrics| {
            metrics.write_timers.iter().any(WriteTimer::is_busy) || metrics.read_timer.is_busy()
        };
        (self.list_logs().any(|log| is_busy(&log.metrics))).then_some(Activity::Disk)
    }

    /// Returns what keeps the node from finishing the round, however fast it is.
    fn find_fault(&self, status: &NodeStatus) -> Option<Activity> {
        let live_count = status.peers.iter().filter(|peer| peer.is_live).count() + 1;
        let shards = self.list_logs().filter_map(|log| log.status.lock().clone());
        let live_count = shards
            .map(|shard| shard.live_count)
            .fold(live_count, usize::min);
        if live_count < self.api.committee.threshold() {
            Some(Activity::NoQuorum)
        } else if status.is_recovering {
            Some(Activity::CatchingUp)
        } else {
            status.hold.map(|_| Activity::Hold)
        }
    }

    /// Adds the time since the last sample, of which the process ran for `elapsed` and not for `pause`.
    fn add_sample(&mut self, resource: Option<Activity>, elapsed: Duration, pause: Duration) {
        let metrics = &self.api.metrics;
        let is_api_stalled = !metrics.http.service.is_serving(Instant::now().into());
        let is_disk_stalled = self.list_logs().any(|log| log.metrics.is_disk_stalled());
        self.log
            .update_stall(Stall::Process, !pause.is_zero(), pause);
        self.log
            .update_stall(Stall::Replica, self.query.is_some(), elapsed);
        self.log.update_stall(Stall::Api, is_api_stalled, elapsed);
        self.log.update_stall(Stall::Disk, is_disk_stalled, elapsed);

        let fault = self
            .status
            .as_ref()
            .and_then(|status| self.find_fault(status));
        let Some((status, span)) = self.status.as_ref().zip(self.span.as_mut()) else {
            return;
        };
        let wait_reason = match (get_delay_kind(status), span.marker.step) {
            _ if self.query.is_some() => "the replica's thread",
            (Some(kind), _) => kind.trim_start_matches("waiting for "),
            (None, Step::Closing | Step::Concluding) => "the grace period",
            (None, _) => "the deadline",
        };
        let activity = fault.or(resource).unwrap_or(Activity::Waiting);
        span.samples.add_sample(activity, wait_reason, elapsed);
        span.samples.add_sample(Activity::Paused, "", pause);
        if is_api_stalled && pause.is_zero() {
            span.samples.api_stalled += elapsed;
        }
    }

    /// Ends the open span if it is long enough or its step is over, and starts the next.
    fn advance_span(&mut self) {
        let Some(status) = &self.status else { return };
        let (round, time) = (status.round, get_committee_time(status));
        let (step, is_recovering) = (get_step(status, time), status.is_recovering);
        if round != self.round {
            self.end_span();
            self.mark_round_end(time);
            self.round = round;
        }
        self.is_after_start &= step.is_some() || is_recovering;
        let open = self.span.as_ref();
        let previous = open.map(|span| (span.marker.step, span.step_start));
        if open.map(|span| (span.marker.step, span.marker.deadline)) == step
            && open.is_none_or(|span| span.samples.get_duration() < span.get_target_length())
        {
            return;
        }
        self.end_span();
        let Some((step, deadline)) = step else { return };
        let step_start = match previous {
            Some((previous_step, step_start)) if previous_step == step => step_start,
            _ => {
                self.store_marker(time, step, deadline);
                time
            }
        };
        self.span = Some(OpenSpan {
            marker: Span::create_marker(time, step, deadline),
            step_start,
            samples: Samples::default(),
        });
        if has_result(step) && !previous.is_some_and(|(step, _)| has_result(step)) {
            self.record_result();
        }
    }

    /// The stored spans give the time, since a restart reaches the same result again.
    fn record_result(&self) {
        let spans = self.api.timings.read_spans(self.round).unwrap_or_default();
        if let Some(first) = spans.iter().find(|span| has_result(span.step))
            && let Some(close_time) = self.status.as_ref().and_then(|status| status.close_time)
        {
            let after_close_ms = first.start.0.saturating_sub(close_time.0);
            (self.api.metrics.result_seconds).set(after_close_ms as f64 / 1000.0);
            tracing::info!(
                round = self.round.0,
                after_close_ms,
                "this node has the result"
            );
        }
    }

    fn mark_round_end(&mut self, time: Timestamp) {
        if let Some(checkpoint) = self.api.storage.get_checkpoint(self.round) {
            let step = match checkpoint.statement.conclusion.get_cancellation() {
                Some(_) => Step::Cancelled,
                None => Step::Ended,
            };
            self.store_marker(time, step, None);
        }
    }

    fn store_marker(&mut self, time: Timestamp, step: Step, deadline: Option<Timestamp>) {
        let mut marker = Span::create_marker(time, step, deadline);
        marker.is_after_start = std::mem::take(&mut self.is_after_start);
        self.store_span(&marker);
    }

    /// Stores the open span, if any, and resets the meters.
    fn end_span(&mut self) {
        let usage = self.cpu_meter.take_usage();
        let counts = self.list_logs().map(|log| log.transport.count_bytes());
        let totals = counts.fold([0; 2], |sum, count| [sum[0] + count[0], sum[1] + count[1]]);
        let previous_counts = std::mem::replace(&mut self.byte_counts, totals);
        let byte_counts = [0, 1].map(|index| totals[index].saturating_sub(previous_counts[index]));
        if let Some(open) = self.span.take() {
            let span =
                (open.samples).create_span(open.marker, &usage, self.cpu_capacity, byte_counts);
            self.api.metrics.record_activities(&span);
            self.store_span(&span);
        }
    }

    fn store_span(&mut self, span: &Span) {
        let round = self.round;
        let result = self.api.timings.append_span(round, span);
        if !std::mem::replace(&mut self.has_write_failed, result.is_err())
            && let Err(error) = result
        {
            tracing::warn!(%round, %error, "cannot store the round's timings");
        }
    }
}
