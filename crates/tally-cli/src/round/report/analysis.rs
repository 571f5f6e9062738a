//! Computes the report from the machines' timelines. `docs/json.md` describes its fields.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tally_protocol::api::timings::{Activity, Step};
use tally_protocol::{NodeId, RoundId, Timestamp};

use super::causes::{Cause, Evidence, LEAD_MS, explain_lag};
use super::timeline::{Period, Timeline, Totals, get_median, get_percentile};

/// A last machine that is closer to the median one needs no explanation.
const MIN_LAG_MS: f64 = 250.0;
/// The steps that have a row.
const STEPS: [Step; 6] = [
    Step::KeyGeneration,
    Step::Bidding,
    Step::Closing,
    Step::Verifying,
    Step::Decrypting,
    Step::Concluding,
];

#[derive(Serialize)]
pub struct MissingNode {
    pub node: NodeId,
    pub error: String,
}

#[derive(Serialize)]
pub struct LateMachine {
    pub node: NodeId,
    pub machine: u16,
    #[serde(skip)]
    pub label: String,
    pub finish_ms: Option<i64>,
    pub cause: Cause,
}

#[derive(Serialize)]
pub struct PhaseReport {
    pub phase: Step,
    /// The time from which the phase's milliseconds count.
    pub origin_time: Timestamp,
    pub median_ms: Option<i64>,
    pub p90_ms: Option<i64>,
    pub last_ms: Option<i64>,
    /// The fractions of all machines' time in the phase, until 90% had finished.
    pub activities: BTreeMap<Activity, f64>,
    /// The parts of the activity `waiting`, as fractions of the same time.
    pub waits: BTreeMap<String, f64>,
    /// The CPUs that each kind of thread used on the median machine.
    pub cpus: BTreeMap<String, f64>,
    pub sent_mbit_s: f64,
    pub received_mbit_s: f64,
    /// The machines that were as late as the 90th percentile and later than the median, last first.
    pub late_machines: Vec<LateMachine>,
}

#[derive(Serialize)]
pub struct MachineReport {
    pub node: NodeId,
    pub machine: u16,
    pub cpu_capacity: f64,
    pub finish_ms: BTreeMap<Step, i64>,
}

#[derive(Serialize)]
pub struct Report {
    pub round: RoundId,
    pub close_time: Option<Timestamp>,
    pub is_cancelled: bool,
    /// From the close until the median machine had the result.
    pub result_ms: Option<i64>,
    /// The time that the median machine's processor time in that period takes on all its CPUs.
    pub cpu_limit_ms: Option<i64>,
    pub causes: Vec<Cause>,
    pub phases: Vec<PhaseReport>,
    pub machines: Vec<MachineReport>,
    pub missing_nodes: Vec<MissingNode>,
    /// What the plot shows, once the close has passed.
    #[serde(skip)]
    pub plot_period: Option<Period>,
}

fn round_ms(time: f64) -> Option<i64> {
    time.is_finite().then(|| time.round() as i64)
}

fn round_fraction(value: f64) -> f64 {
    (value * 1000.0).round() / 1000.0 + 0.0
}

/// Returns each key's part of `total_ms`, summed over `maps`.
fn get_fractions<'a, K: Clone + Ord + 'a>(
    maps: impl Iterator<Item = &'a BTreeMap<K, f64>>,
    total_ms: f64,
) -> BTreeMap<K, f64> {
    let mut fractions = BTreeMap::<K, f64>::new();
    for (key, time) in maps.flatten() {
        *fractions.entry(key.clone()).or_default() += time / total_ms.max(1.0);
    }
    fractions.retain(|_, fraction| {
        *fraction = round_fraction(*fraction);
        *fraction > 0.0
    });
    fractions
}

struct Analysis<'a> {
    timelines: &'a [Timeline],
    close_time: Option<f64>,
}

impl Analysis<'_> {
    fn get_typical(&self, get_value: impl Fn(&Timeline) -> Option<f64>) -> Option<f64> {
        get_percentile(self.timelines.iter().filter_map(get_value), 50)
    }

    /// Returns the time from which `step` counts, if the median machine has recorded that time.
    fn get_origin(&self, step: Step) -> Option<f64> {
        let origin = match step {
            Step::KeyGeneration => self.get_typical(|timeline| timeline.get_start_in(step)),
            Step::Concluding => self.get_typical(|timeline| timeline.claim_deadline),
            _ => self.close_time,
        };
        origin.filter(|origin| self.get_typical(Timeline::get_end) > Some(*origin))
    }

    /// Returns when `percent` of the machines had finished `step`, which is infinite if they have not.
    fn get_finish_time(&self, step: Step, percent: usize) -> f64 {
        let get_time =
            |timeline: &Timeline| timeline.get_finish_time(step).unwrap_or(f64::INFINITY);
        get_percentile(self.timelines.iter().map(get_time), percent).unwrap_or(f64::INFINITY)
    }

    fn list_late_machines(&self, step: Step, origin: f64) -> Vec<LateMachine> {
        let [median, p90] = [50, 90].map(|percent| self.get_finish_time(step, percent));
        let explain = |timeline: &Timeline| {
            let finish_time = timeline.get_finish_time(step);
            let end = finish_time.or(timeline.get_end())?;
            (finish_time.is_none_or(|time| time >= p90) && end - median >= MIN_LAG_MS).then(|| {
                LateMachine {
                    node: timeline.node,
                    machine: timeline.machine,
                    label: timeline.get_label(),
                    finish_ms: finish_time.and_then(|time| round_ms(time - origin)),
                    cause: explain_lag(self.timelines, timeline, origin, median..end),
                }
            })
        };
        let mut machines = Vec::from_iter(self.timelines.iter().filter_map(explain));
        machines.sort_by_key(|machine| std::cmp::Reverse(machine.finish_ms.unwrap_or(i64::MAX)));
        machines
    }

    fn create_phase(&self, step: Step) -> Option<PhaseReport> {
        let origin = self.get_origin(step)?;
        let [median, p90, last] = [50, 90, 100].map(|percent| match step {
            Step::Bidding => origin,
            _ => self.get_finish_time(step, percent),
        });
        let sum_spans = |timeline: &Timeline| {
            let start = match step {
                Step::Bidding => origin - LEAD_MS,
                Step::Verifying => timeline.get_finish_time(Step::Closing)?,
                Step::Decrypting => timeline.get_finish_time(Step::Verifying)?,
                _ => origin,
            };
            let finish_time = timeline
                .get_finish_time(step)
                .filter(|_| step != Step::Bidding);
            Some(timeline.sum_spans(start..finish_time.unwrap_or(p90).min(p90)))
        };
        let mut all = Vec::from_iter(self.timelines.iter().filter_map(sum_spans));
        if all.is_empty() {
            return None;
        }
        all.retain(|totals| totals.get_duration() > 0.0);
        let total_ms = all.iter().map(Totals::get_duration).sum();
        let get_rate = |get_amount: &dyn Fn(&Totals) -> f64| {
            round_fraction(get_median(
                all.iter()
                    .map(|totals| get_amount(totals) / totals.get_duration()),
            ))
        };
        let thread_names =
            BTreeSet::from_iter(all.iter().flat_map(|totals| totals.cpu_times.keys()));
        let get_cpus = |name: &String| {
            let cpus = get_rate(&|totals| totals.cpu_times.get(name).copied().unwrap_or(0.0));
            (cpus > 0.0).then(|| (name.clone(), cpus))
        };
        Some(PhaseReport {
            phase: step,
            origin_time: Timestamp(origin as u64),
            median_ms: round_ms(median - origin),
            p90_ms: round_ms(p90 - origin),
            last_ms: round_ms(last - origin),
            activities: get_fractions(all.iter().map(|totals| &totals.activities), total_ms),
            waits: get_fractions(all.iter().map(|totals| &totals.waits), total_ms),
            cpus: thread_names.into_iter().filter_map(get_cpus).collect(),
            sent_mbit_s: get_rate(&|totals| totals.sent_kbit),
            received_mbit_s: get_rate(&|totals| totals.received_kbit),
            late_machines: match step {
                Step::Bidding => Vec::new(),
                _ => self.list_late_machines(step, origin),
            },
        })
    }

    fn create_machine(timeline: &Timeline, phases: &[PhaseReport]) -> MachineReport {
        let get_finish = |phase: &PhaseReport| {
            let time = timeline.get_finish_time(phase.phase)?;
            Some((phase.phase, round_ms(time - phase.origin_time.0 as f64)?))
        };
        MachineReport {
            node: timeline.node,
            machine: timeline.machine,
            cpu_capacity: timeline.cpu_capacity,
            finish_ms: phases.iter().filter_map(get_finish).collect(),
        }
    }

    /// Returns the period from shortly before the close until the last machine had the result. One
    /// machine that lags far behind, or lies, does not compress the others' rows.
    fn get_plot_period(&self, close_time: f64, end_time: f64) -> Period {
        let finish_times = self
            .timelines
            .iter()
            .filter_map(|timeline| timeline.get_finish_time(Step::Decrypting));
        let last = finish_times.fold(end_time, f64::max);
        let length = (last - close_time)
            .min(10.0 * (end_time - close_time))
            .max(1000.0);
        close_time - (length / 2.0).min(LEAD_MS)..close_time + length * 1.03
    }
}

impl Report {
    pub fn new(
        round: RoundId,
        threshold: usize,
        timelines: &[Timeline],
        missing_nodes: Vec<MissingNode>,
    ) -> Self {
        let close_time = get_percentile(
            timelines.iter().filter_map(|timeline| timeline.close_time),
            50,
        );
        let analysis = Analysis {
            timelines,
            close_time,
        };
        let phases = Vec::from_iter(
            STEPS
                .into_iter()
                .filter_map(|step| analysis.create_phase(step)),
        );
        let cancelled_count = timelines
            .iter()
            .filter(|timeline| timeline.is_cancelled)
            .count();
        let mut report = Self {
            round,
            close_time: close_time.map(|time| Timestamp(time as u64)),
            is_cancelled: 2 * cancelled_count > timelines.len(),
            result_ms: None,
            cpu_limit_ms: None,
            causes: Vec::new(),
            machines: Vec::from_iter(
                timelines
                    .iter()
                    .map(|timeline| Analysis::create_machine(timeline, &phases)),
            ),
            phases,
            missing_nodes,
            plot_period: None,
        };
        let Some((close_time, record_end)) = analysis
            .get_origin(Step::Closing)
            .zip(analysis.get_typical(Timeline::get_end))
        else {
            return report;
        };
        let result_time = analysis.get_finish_time(Step::Decrypting, 50);
        report.result_ms = round_ms(result_time - close_time);
        let get_cpu_limit = |timeline: &Timeline| {
            let totals =
                timeline.sum_spans(close_time..timeline.get_finish_time(Step::Decrypting)?);
            Some(totals.get_cpu_time() / timeline.cpu_capacity)
        };
        report.cpu_limit_ms = report
            .result_ms
            .and(analysis.get_typical(get_cpu_limit))
            .and_then(round_ms);
        let evidence = Evidence {
            timelines,
            missing_nodes: Vec::from_iter(report.missing_nodes.iter().map(|missing| missing.node)),
            threshold,
            close_time,
            end_time: if result_time.is_finite() {
                result_time
            } else {
                record_end
            },
        };
        report.causes = evidence.list_causes();
        report.plot_period = Some(analysis.get_plot_period(close_time, evidence.end_time));
        report
    }
}
