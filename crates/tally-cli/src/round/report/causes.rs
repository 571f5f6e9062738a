//! Names why a round's result was late, and why one machine was later than the others.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tally_protocol::NodeId;
use tally_protocol::api::timings::{Activity, Step};

use super::timeline::{
    BUSY_ACTIVITIES, FAULT_ACTIVITIES, Period, Timeline, Totals, find_largest, get_median,
};
use super::{describe_activity, format_offset, format_seconds};
use crate::output::format_nodes;

/// How long before a phase a fault or a burst is taken to affect it.
pub const LEAD_MS: f64 = 10_000.0;
/// A shorter loss of the quorum, stall or lag is not a cause.
const MIN_DELAY_MS: f64 = 500.0;
/// A shorter saturation is not a cause.
const MIN_SATURATION_MS: f64 = 1000.0;
/// A machine with this multiple of the median's traffic and processor time had more work.
const MORE_WORK_FACTOR: f64 = 1.5;
const QUORUM_CELL_COUNT: usize = 2000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CauseKind {
    LostQuorum,
    Hold,
    Overload,
    Decryption,
    Fault,
    SlowMachine,
    MoreWork,
    WaitingForOthers,
}

impl CauseKind {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::LostQuorum => "lost quorum",
            Self::Hold => "hold",
            Self::Overload => "overload",
            Self::Decryption => "decryption",
            Self::Fault => "fault",
            Self::SlowMachine => "slow machine",
            Self::MoreWork => "more work",
            Self::WaitingForOthers => "waiting for others",
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Cause {
    pub kind: CauseKind,
    /// How long the condition lasted, or by how much the machine was later than the median one.
    pub duration_ms: i64,
    /// The nodes that it concerns, unless it concerns all.
    pub nodes: Vec<NodeId>,
    pub detail: String,
}

impl Cause {
    fn new(kind: CauseKind, duration: f64, nodes: Vec<NodeId>, detail: String) -> Self {
        Self {
            kind,
            duration_ms: duration.round() as i64,
            nodes,
            detail,
        }
    }
}

fn sum_each(timelines: &[Timeline], get_period: impl Fn(&Timeline) -> Period) -> Vec<Totals> {
    Vec::from_iter(
        timelines
            .iter()
            .map(|timeline| timeline.sum_spans(get_period(timeline))),
    )
}

/// Returns why `own` finished a phase that began at `start` only at the end of `lag`, whose start is
/// the median machine's finish. It compares what `own` did with what the others did meanwhile.
pub fn explain_lag(timelines: &[Timeline], own: &Timeline, start: f64, lag: Period) -> Cause {
    let (period, lag_ms) = (start - LEAD_MS..lag.end, lag.end - lag.start);
    let (all, totals) = (
        sum_each(timelines, |_| period.clone()),
        own.sum_spans(period.clone()),
    );
    let lag_totals = own.sum_spans(lag);
    let get_typical = |get_value: &dyn Fn(&Totals) -> f64| get_median(all.iter().map(get_value));
    let get_excess = |activities: &[Activity]| {
        totals.sum_activities(activities) - get_typical(&|totals| totals.sum_activities(activities))
    };
    let find_excess = |activities: [Activity; 4]| {
        let excesses = activities.map(|activity| (activity, get_excess(&[activity])));
        let (activity, _) = find_largest(excesses).expect("there are four activities");
        let [own, typical] = [
            totals.sum_activities(&[activity]),
            get_typical(&|totals| totals.sum_activities(&[activity])),
        ]
        .map(format_seconds);
        (
            activity,
            format!(
                "{} for {own} (median {typical})",
                describe_activity(activity)
            ),
        )
    };
    // The time that follows a fault goes to catching up, so a short fault explains a longer lag.
    let is_fault = |activities: &[Activity]| get_excess(activities) >= lag_ms / 4.0;
    let (kind, detail) = if is_fault(&FAULT_ACTIVITIES)
        && get_excess(&FAULT_ACTIVITIES) >= get_excess(&[Activity::CpuWait])
    {
        (CauseKind::Fault, find_excess(FAULT_ACTIVITIES).1)
    } else if get_excess(&BUSY_ACTIVITIES).max(lag_totals.sum_activities(&BUSY_ACTIVITIES))
        >= lag_ms / 2.0
    {
        let get_traffic = |totals: &Totals| totals.sent_kbit + totals.received_kbit;
        let (cpu_time, typical_cpu_time) =
            (totals.get_cpu_time(), get_typical(&Totals::get_cpu_time));
        let (activity, mut detail) = find_excess(BUSY_ACTIVITIES);
        if matches!(activity, Activity::Computing | Activity::CpuWait) {
            let typical_capacity =
                get_median(timelines.iter().map(|timeline| timeline.cpu_capacity));
            detail += &format!(
                "; {} of processor time (median {}); CPUs: {} (median {typical_capacity})",
                format_seconds(cpu_time),
                format_seconds(typical_cpu_time),
                own.cpu_capacity
            );
        }
        let traffic_factor = get_traffic(&totals) / get_typical(&get_traffic).max(1.0);
        let has_more_work = traffic_factor >= MORE_WORK_FACTOR
            && (activity == Activity::Sending || cpu_time >= MORE_WORK_FACTOR * typical_cpu_time);
        match has_more_work {
            true => (
                CauseKind::MoreWork,
                format!("{traffic_factor:.1} times the median traffic; {detail}"),
            ),
            false => (CauseKind::SlowMachine, detail),
        }
    } else {
        let reason = find_largest(lag_totals.waits).map(|(reason, _)| reason);
        let detail = format!("waiting for {}", reason.as_deref().unwrap_or("its peers"));
        (CauseKind::WaitingForOthers, detail)
    };
    Cause::new(kind, lag_ms, vec![own.node], detail)
}

/// The records of a round whose close has passed.
pub struct Evidence<'a> {
    pub timelines: &'a [Timeline],
    /// The nodes without a record, which count as running unless the others say otherwise.
    pub missing_nodes: Vec<NodeId>,
    pub threshold: usize,
    pub close_time: f64,
    /// When the median machine had the result, or else the end of its record.
    pub end_time: f64,
}

impl Evidence<'_> {
    fn get_period(&self) -> Period {
        self.close_time - LEAD_MS..self.end_time
    }

    fn find_lost_quorum(&self) -> Option<Cause> {
        let period = self.get_period();
        let voters = self
            .timelines
            .iter()
            .filter(|timeline| timeline.machine == 0);
        let rows = Vec::from_iter(voters.map(|timeline| {
            (
                timeline.node,
                timeline.list_cells(&period, QUORUM_CELL_COUNT),
            )
        }));
        let list_nodes = |index: usize, activities: &[Activity]| {
            let has_activity =
                |cell: Option<_>| cell.is_some_and(|cell| activities.contains(&cell));
            Vec::from_iter(
                rows.iter()
                    .filter(|row| has_activity(row.1[index]))
                    .map(|row| row.0),
            )
        };
        let node_count = rows.len() + self.missing_nodes.len();
        let is_lost = |index: &usize| {
            let faulty_count = list_nodes(*index, &FAULT_ACTIVITIES).len();
            node_count - faulty_count < self.threshold
        };
        let indices = Vec::from_iter((0..QUORUM_CELL_COUNT).filter(is_lost));
        let cell_ms = (period.end - period.start) / QUORUM_CELL_COUNT as f64;
        let duration = indices.len() as f64 * cell_ms;
        let [first, last] = [*indices.first()?, indices.last()? + 1]
            .map(|index| format_offset(index as f64 * cell_ms - LEAD_MS));
        let mut detail = format!(
            "fewer than {} nodes worked together between {first} and {last}",
            self.threshold
        );
        let mut absent = BTreeSet::from_iter(self.missing_nodes.iter().copied());
        for activity in [Activity::Down, Activity::Paused] {
            let mut counts = BTreeMap::<_, usize>::new();
            for node in indices
                .iter()
                .flat_map(|index| list_nodes(*index, &[activity]))
            {
                *counts.entry(node).or_default() += 1;
            }
            counts.retain(|_, count| *count as f64 * cell_ms >= MIN_DELAY_MS);
            if let Some(nodes) = format_nodes(counts.keys().copied()) {
                detail += &format!("; {}: {nodes}", describe_activity(activity));
            }
            absent.extend(counts.into_keys());
        }
        if let Some(nodes) = format_nodes(self.missing_nodes.iter().copied()) {
            detail += &format!("; no timings: {nodes}");
        } else if absent.is_empty() {
            detail += "; every node ran, so the network was split";
        }
        (duration >= MIN_DELAY_MS).then(|| {
            Cause::new(
                CauseKind::LostQuorum,
                duration,
                Vec::from_iter(absent),
                detail,
            )
        })
    }

    fn find_hold(&self) -> Option<Cause> {
        let all = sum_each(self.timelines, |_| self.get_period());
        let duration = get_median(
            all.iter()
                .map(|totals| totals.sum_activities(&[Activity::Hold])),
        );
        let detail = "an outage at the close held the result for the exchange".to_owned();
        (duration >= MIN_DELAY_MS)
            .then(|| Cause::new(CauseKind::Hold, duration, Vec::new(), detail))
    }

    /// Returns the median machine's saturated time in each machine's period, and its main resource.
    fn measure_saturation(&self, get_period: impl Fn(&Timeline) -> Period) -> (f64, String) {
        let all = sum_each(self.timelines, get_period);
        let get_typical =
            |activity| get_median(all.iter().map(|totals| totals.sum_activities(&[activity])));
        let times = BUSY_ACTIVITIES.map(|activity| (activity, get_typical(activity)));
        let (activity, _) = find_largest(times).expect("there are four activities");
        let duration = get_median(all.iter().map(|totals| totals.saturated));
        let detail = format!(
            "the median machine was saturated for {}, mostly {}",
            format_seconds(duration),
            describe_activity(activity)
        );
        (duration, detail)
    }

    fn get_finish_time(&self, timeline: &Timeline, step: Step) -> f64 {
        timeline
            .get_finish_time(step)
            .unwrap_or(self.end_time)
            .min(self.end_time)
    }

    fn find_overload(&self) -> Option<Cause> {
        let (duration, mut detail) = self.measure_saturation(|timeline| {
            self.close_time..self.get_finish_time(timeline, Step::Verifying)
        });
        let (lead_duration, _) =
            self.measure_saturation(|_| self.close_time - LEAD_MS..self.close_time);
        detail = format!(
            "from the close until the bids were verified, {detail}; before the close, for {} of {}",
            format_seconds(lead_duration),
            format_seconds(LEAD_MS)
        );
        let all = sum_each(self.timelines, |_| self.get_period());
        let api_stalled = get_median(all.iter().map(|totals| totals.api_stalled));
        if api_stalled >= MIN_DELAY_MS {
            detail += &format!(
                "; its API refused or delayed connections for {}",
                format_seconds(api_stalled)
            );
        }
        (duration >= MIN_SATURATION_MS || api_stalled >= MIN_DELAY_MS).then(|| {
            Cause::new(
                CauseKind::Overload,
                duration.max(api_stalled),
                Vec::new(),
                detail,
            )
        })
    }

    /// A link whose queue is in a router or a proxy leaves its machine idle, but keeps its rate after
    /// the last upload should have ended.
    fn find_link_overload(&self) -> Option<Cause> {
        let measure = |timeline: &Timeline| {
            let period =
                self.close_time + MIN_DELAY_MS..self.get_finish_time(timeline, Step::Closing);
            timeline.measure_full_traffic(self.close_time - LEAD_MS, period)
        };
        let all = Vec::from_iter(self.timelines.iter().map(measure));
        let [duration, peak] =
            [0, 1].map(|index| get_median(all.iter().map(|values| values[index])));
        let detail = format!(
            "the median machine was not saturated, but still exchanged bids for {} after the close, at up to {peak} Mbit/s: the links or the uploads were the limit",
            format_seconds(duration + MIN_DELAY_MS)
        );
        (duration >= MIN_DELAY_MS).then(|| {
            Cause::new(
                CauseKind::Overload,
                duration + MIN_DELAY_MS,
                Vec::new(),
                detail,
            )
        })
    }

    fn find_slow_decryption(&self) -> Option<Cause> {
        let (duration, detail) = self.measure_saturation(|timeline| {
            self.get_finish_time(timeline, Step::Verifying)
                ..self.get_finish_time(timeline, Step::Decrypting)
        });
        let detail = format!("once the bids were verified, {detail}");
        (duration >= MIN_SATURATION_MS)
            .then(|| Cause::new(CauseKind::Decryption, duration, Vec::new(), detail))
    }

    /// Returns the greatest lag of `own` in any phase up to the result. A machine that the quorum needs
    /// has the result with the others, but has lagged before.
    fn find_lag(&self, own: &Timeline) -> Option<Cause> {
        let get_lag = |step| {
            let finish_times = self
                .timelines
                .iter()
                .map(|timeline| timeline.get_finish_time(step));
            let median = get_median(finish_times.map(|time| time.unwrap_or(f64::INFINITY)));
            let lag = median..own.get_finish_time(step).or(own.get_end())?;
            Some((lag.clone(), lag.end - lag.start))
        };
        let steps = [Step::Closing, Step::Verifying, Step::Decrypting];
        let (lag, lag_ms) = find_largest(steps.into_iter().filter_map(get_lag))?;
        if lag_ms < MIN_DELAY_MS.max((self.end_time - self.close_time) / 10.0) {
            return None;
        }
        let mut cause = explain_lag(self.timelines, own, self.close_time, lag);
        cause.detail = format!("{}: {}", own.get_label(), cause.detail);
        Some(cause)
    }

    /// Returns the causes, longest first.
    pub fn list_causes(&self) -> Vec<Cause> {
        let shared = [
            self.find_lost_quorum(),
            self.find_hold(),
            self.find_overload().or_else(|| self.find_link_overload()),
            self.find_slow_decryption(),
        ];
        let lags = self
            .timelines
            .iter()
            .map(|timeline| self.find_lag(timeline));
        let mut causes = Vec::from_iter(shared.into_iter().chain(lags).flatten());
        causes.sort_by_key(|cause| std::cmp::Reverse(cause.duration_ms));
        causes
    }
}
