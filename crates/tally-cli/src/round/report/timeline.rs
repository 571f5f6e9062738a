//! One machine's spans, and sums over any period of them.

use std::collections::BTreeMap;
use std::ops::Range;

use tally_protocol::NodeId;
use tally_protocol::api::timings::{Activity, MachineTimings, Span, Step};

/// A period in milliseconds since the Unix epoch. Floats cannot overflow, whatever a node reports.
pub type Period = Range<f64>;

/// The activities that a machine's own resources limit.
pub const BUSY_ACTIVITIES: [Activity; 4] = [
    Activity::Computing,
    Activity::CpuWait,
    Activity::Sending,
    Activity::Disk,
];
/// The activities in which a machine does not count towards a quorum.
pub const FAULT_ACTIVITIES: [Activity; 4] = [
    Activity::Down,
    Activity::Paused,
    Activity::NoQuorum,
    Activity::CatchingUp,
];
/// A span is saturated if it is busy for this fraction of its time.
const SATURATED_FRACTION: f64 = 0.8;

/// Votes and heartbeats alone stay below this rate.
const MIN_BULK_MBIT_S: f64 = 10.0;

/// Returns the lowest value that `percent` of `values` do not exceed.
pub fn get_percentile(values: impl IntoIterator<Item = f64>, percent: usize) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    (values.get((values.len() * percent).div_ceil(100).saturating_sub(1))).copied()
}

/// Returns the median of `values`, or 0 without any.
pub fn get_median(values: impl IntoIterator<Item = f64>) -> f64 {
    get_percentile(values, 50).unwrap_or(0.0)
}

/// Returns the key with the highest value.
pub fn find_largest<K>(entries: impl IntoIterator<Item = (K, f64)>) -> Option<(K, f64)> {
    (entries.into_iter()).max_by(|left, right| left.1.total_cmp(&right.1))
}

/// The sums of a machine's spans over a period. Times are in milliseconds.
#[derive(Default)]
pub struct Totals {
    pub activities: BTreeMap<Activity, f64>,
    pub waits: BTreeMap<String, f64>,
    pub cpu_times: BTreeMap<String, f64>,
    pub sent_kbit: f64,
    pub received_kbit: f64,
    pub api_stalled: f64,
    pub saturated: f64,
}

fn add_scaled<K: Clone + Ord>(sums: &mut BTreeMap<K, f64>, values: &BTreeMap<K, u32>, scale: f64) {
    for (key, value) in values {
        *sums.entry(key.clone()).or_default() += f64::from(*value) * scale;
    }
}

impl Totals {
    pub fn sum_activities(&self, activities: &[Activity]) -> f64 {
        let times = activities
            .iter()
            .filter_map(|activity| self.activities.get(activity));
        times.fold(0.0, |sum, time| sum + time)
    }

    pub fn get_duration(&self) -> f64 {
        self.activities.values().sum()
    }

    pub fn get_cpu_time(&self) -> f64 {
        self.cpu_times.values().fold(0.0, |sum, time| sum + time)
    }

    pub fn find_main_activity(&self) -> Option<Activity> {
        Some(find_largest(self.activities.iter().map(|(key, time)| (*key, *time)))?.0)
    }

    fn add_span(&mut self, span: &Span, overlap: f64) {
        let duration = f64::from(span.duration_ms);
        let scale = overlap / duration;
        add_scaled(&mut self.activities, &span.activity_ms, scale);
        add_scaled(&mut self.waits, &span.wait_ms, scale);
        add_scaled(&mut self.cpu_times, &span.cpu_ms, scale);
        self.sent_kbit += f64::from(span.sent_mbit_s) * overlap;
        self.received_kbit += f64::from(span.received_mbit_s) * overlap;
        self.api_stalled += f64::from(span.api_stalled_ms) * scale;
        let busy_times = BUSY_ACTIVITIES
            .iter()
            .filter_map(|activity| span.activity_ms.get(activity));
        if busy_times.map(|time| f64::from(*time)).sum::<f64>() >= SATURATED_FRACTION * duration {
            self.saturated += overlap;
        }
    }
}

pub struct Timeline {
    pub node: NodeId,
    pub machine: u16,
    pub cpu_capacity: f64,
    pub is_cancelled: bool,
    /// The last close that the machine knew of.
    pub close_time: Option<f64>,
    /// The last end of the claim period that it knew of.
    pub claim_deadline: Option<f64>,
    /// The start and the step of each span before a cancellation.
    steps: Vec<(f64, Step)>,
    /// The spans with a duration, and the gaps before starts. Their periods ascend and are disjoint.
    spans: Vec<(Period, Span)>,
}

impl Timeline {
    pub fn new(node: NodeId, MachineTimings { machine, spans }: MachineTimings) -> Self {
        let mut timeline = Self {
            node,
            machine,
            cpu_capacity: 1.0,
            is_cancelled: false,
            close_time: None,
            claim_deadline: None,
            steps: Vec::new(),
            spans: Vec::new(),
        };
        spans.into_iter().for_each(|span| timeline.add_span(span));
        timeline
    }

    fn add_span(&mut self, span: Span) {
        let start = span.start.0 as f64;
        let previous_end = self.get_end().unwrap_or(start - f64::from(u32::MAX));
        self.is_cancelled |= span.step == Step::Cancelled;
        if !self.is_cancelled {
            self.steps.push((start, span.step));
        }
        let deadline = match span.step {
            Step::Claiming | Step::Concluding => &mut self.claim_deadline,
            _ => &mut self.close_time,
        };
        *deadline = span.deadline.map(|time| time.0 as f64).or(*deadline);
        if span.is_after_start && previous_end < start {
            let duration_ms = (start - previous_end).ceil() as u32;
            let gap = Span {
                duration_ms,
                activity_ms: [(Activity::Down, duration_ms)].into(),
                ..Span::create_marker(span.start, span.step, None)
            };
            self.spans.push((previous_end..start, gap));
        }
        let period =
            self.get_end().unwrap_or(start).max(start)..start + f64::from(span.duration_ms);
        if !period.is_empty() {
            self.cpu_capacity = f64::from(span.cpu_capacity_milli.max(1)) / 1000.0;
            self.spans.push((period, span));
        }
    }

    /// Returns `node 3`, or `node 3/1` for a further machine of that firm.
    pub fn get_label(&self) -> String {
        match self.machine {
            0 => format!("node {}", self.node),
            machine => format!("node {}/{machine}", self.node),
        }
    }

    /// Returns when the machine's record starts, if that is in `step`.
    pub fn get_start_in(&self, step: Step) -> Option<f64> {
        (self.steps.first()).and_then(|first| (first.1 == step).then_some(first.0))
    }

    /// Returns when the machine's record ends.
    pub fn get_end(&self) -> Option<f64> {
        self.spans.last().map(|(period, _)| period.end)
    }

    /// Returns when the machine was first past `step`. A restart that replays the step does not change it.
    pub fn get_finish_time(&self, step: Step) -> Option<f64> {
        Some(self.steps.iter().find(|(_, later)| *later > step)?.0)
    }

    pub fn sum_spans(&self, period: Period) -> Totals {
        let mut totals = Totals::default();
        let first = self
            .spans
            .partition_point(|(own, _)| own.end <= period.start);
        for (own, span) in &self.spans[first..] {
            let overlap = own.end.min(period.end) - own.start.max(period.start);
            if overlap <= 0.0 {
                break;
            }
            totals.add_span(span, overlap);
        }
        totals
    }

    /// Returns how long the traffic in `period` was at least half of its peak since `peak_start`, and
    /// that peak in Mbit/s.
    pub fn measure_full_traffic(&self, peak_start: f64, period: Period) -> [f64; 2] {
        let list_rates = |start: f64| {
            let spans = self.spans.iter().map(move |(own, span)| {
                let overlap = own.end.min(period.end) - own.start.max(start);
                (
                    overlap,
                    f64::from(span.sent_mbit_s.max(span.received_mbit_s)),
                )
            });
            spans.filter(|(overlap, _)| *overlap > 0.0)
        };
        let peak = list_rates(peak_start).fold(0.0, |peak: f64, (_, rate)| peak.max(rate));
        let full =
            list_rates(period.start).filter(|(_, rate)| *rate >= (peak / 2.0).max(MIN_BULK_MBIT_S));
        [full.fold(0.0, |sum, (overlap, _)| sum + overlap), peak]
    }

    /// Divides `period` into `count` equal cells, and returns each one's main activity.
    pub fn list_cells(&self, period: &Period, count: usize) -> Vec<Option<Activity>> {
        let get_time =
            |index| period.start + (period.end - period.start) * index as f64 / count as f64;
        let sum_cell = |index| self.sum_spans(get_time(index)..get_time(index + 1));
        Vec::from_iter((0..count).map(|index| sum_cell(index).find_main_activity()))
    }
}
