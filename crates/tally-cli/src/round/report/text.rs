//! The report as tables.

use tally_protocol::api::timings::{Activity, Step};

use super::analysis::{PhaseReport, Report};
use super::timeline::FAULT_ACTIVITIES;
use super::{describe_step, format_seconds};
use crate::output::{escape_text, format_table};
use crate::time::format_time;

/// A smaller part of a phase's time is not named.
const MIN_FRACTION: f64 = 0.005;
/// The most waits or threads that a cell names.
const MAX_ENTRY_COUNT: usize = 4;

fn format_ms(time_ms: Option<i64>) -> String {
    time_ms.map_or("-".to_owned(), |time_ms| format_seconds(time_ms as f64))
}

fn format_percent(fraction: f64) -> String {
    format!("{:.0}%", 100.0 * fraction)
}

/// Lists the largest of `entries`.
fn format_largest<'a>(
    entries: impl Iterator<Item = (&'a str, f64)>,
    format_value: fn(f64) -> String,
) -> String {
    let mut entries = Vec::from_iter(entries.filter(|entry| entry.1 >= MIN_FRACTION));
    entries.sort_by(|left, right| right.1.total_cmp(&left.1));
    let entries = entries.into_iter().take(MAX_ENTRY_COUNT);
    Vec::from_iter(entries.map(|(name, value)| format!("{name:.40} {}", format_value(value))))
        .join(", ")
}

fn format_finish_row(phase: &PhaseReport) -> [String; 6] {
    let origin = match phase.phase {
        Step::KeyGeneration => "manifest",
        Step::Concluding => "claim deadline",
        _ => "close",
    };
    let reason = phase
        .late_machines
        .first()
        .map(|late| format!("{}: {}", late.label, late.cause.kind.get_name()));
    let [median, p90, last] = [phase.median_ms, phase.p90_ms, phase.last_ms].map(format_ms);
    [
        describe_step(phase.phase).to_owned(),
        origin.to_owned(),
        median,
        p90,
        last,
        reason.unwrap_or_default(),
    ]
}

fn format_activity_row(phase: &PhaseReport) -> [String; 8] {
    let get_fraction = |activity: &Activity| phase.activities.get(activity).copied().unwrap_or(0.0);
    let format_sum =
        |activities: &[Activity]| format_percent(activities.iter().map(get_fraction).sum());
    let others = [
        (Activity::Hold, "the hold"),
        (Activity::NoQuorum, "a quorum"),
    ];
    let waits = (phase
        .waits
        .iter()
        .map(|(reason, fraction)| (reason.as_str(), *fraction)))
    .chain(others.map(|(activity, reason)| (reason, get_fraction(&activity))));
    let absences = Vec::from_iter(
        FAULT_ACTIVITIES
            .into_iter()
            .filter(|activity| *activity != Activity::NoQuorum),
    );
    [
        describe_step(phase.phase).to_owned(),
        format_sum(&[Activity::Computing]),
        format_sum(&[Activity::CpuWait]),
        format_sum(&[Activity::Sending]),
        format_sum(&[Activity::Disk]),
        format_sum(&absences),
        format_sum(&[Activity::Waiting, Activity::Hold, Activity::NoQuorum]),
        format_largest(waits, format_percent),
    ]
}

fn format_resource_row(phase: &PhaseReport) -> [String; 4] {
    let cpus = phase.cpus.iter().map(|(name, cpus)| (name.as_str(), *cpus));
    [
        describe_step(phase.phase).to_owned(),
        format!("{:.0}", phase.received_mbit_s),
        format!("{:.0}", phase.sent_mbit_s),
        format_largest(cpus, |cpus| format!("{cpus:.2}")),
    ]
}

impl Report {
    /// Returns a sentence without any text of the nodes.
    pub fn format_title(&self) -> String {
        let state = match self.result_ms {
            Some(result_ms) => format!(
                "had its result {} after the close",
                format_ms(Some(result_ms))
            ),
            None if self.is_cancelled => "was cancelled".to_owned(),
            None if self.plot_period.is_some() => "is past its close, and has no result".to_owned(),
            None => "has not closed".to_owned(),
        };
        format!("Round {} {state}", self.round)
    }

    fn format_summary(&self) -> String {
        let mut text = format!(
            "{}, by the timings of {} machines.\n",
            self.format_title(),
            self.machines.len()
        );
        if let Some(close_time) = self.close_time {
            text += &format!("Close: {}\n", format_time(close_time));
        }
        if self.cpu_limit_ms.is_some() {
            text += &format!(
                "CPU limit: {}, which the median machine's work until the result takes on all its CPUs\n",
                format_ms(self.cpu_limit_ms)
            );
        }
        for missing in &self.missing_nodes {
            text += &format!("No timings from {:.200}\n", escape_text(&missing.error));
        }
        text
    }

    pub fn format_text(&self) -> String {
        let mut sections = vec![self.format_summary()];
        let causes = self.causes.iter().map(|cause| {
            [
                cause.kind.get_name().to_owned(),
                format_ms(Some(cause.duration_ms)),
                format!("{:.300}", cause.detail),
            ]
        });
        if !self.causes.is_empty() {
            sections.push(format_table(["cause", "time", "evidence"], causes));
        } else if self.plot_period.is_some() {
            sections.push("No lost quorum, overload or lagging machine shows.".to_owned());
        }
        let finished = self
            .phases
            .iter()
            .filter(|phase| phase.phase != Step::Bidding);
        let measured = || {
            self.phases
                .iter()
                .filter(|phase| !phase.activities.is_empty())
        };
        sections.extend([
            format_table(
                [
                    "phase",
                    "ended after the",
                    "median",
                    "90%",
                    "last",
                    "why the last was last",
                ],
                finished.map(format_finish_row),
            ),
            format_table(
                [
                    "time until 90%",
                    "computing",
                    "CPU wait",
                    "sending",
                    "disk",
                    "absent",
                    "waiting",
                    "for",
                ],
                measured().map(format_activity_row),
            ),
            format_table(
                ["median machine", "Mbit/s in", "out", "CPUs by thread"],
                measured().map(format_resource_row),
            ),
        ]);
        Vec::from_iter(sections.iter().map(|section| section.trim_end())).join("\n\n")
    }
}
