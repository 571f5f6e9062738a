//! Checks every replay against the promises, from what its clients saw.
//!
//! This needs no evidence, disks or archive, so it also covers one generator's share of a benchmark.
//! The rules for verdicts and curves are those of `tally-history`. [`crate::history`] records what
//! its other checks need.

mod promises;
#[cfg(test)]
mod tests;
mod timely;

use std::time::Duration;

use tally_audit::{Finding, Report};
pub use tally_history::{Promise, Violation};

use self::promises::{CountedSet, Findings, Observations};
pub(crate) use self::timely::UploadSchedule;
use crate::run::Run;
use crate::workload::Workload;

/// The number of violations that a summary describes.
pub(crate) const MAX_LISTED_VIOLATIONS: usize = 100;

/// The audit of a run's archive.
pub(crate) struct Audit {
    pub(crate) report: Result<Report, Finding>,
    pub(crate) duration: Duration,
}

/// Returns the findings, and whether the audit passed.
pub(crate) fn check_run(
    workload: &Workload,
    run: &Run,
    uploads: &UploadSchedule,
    audit: Option<&Audit>,
) -> (Findings, Option<bool>) {
    let report = audit.and_then(|audit| audit.report.as_ref().ok());
    let counted_set: Option<CountedSet> = report.map(|report| {
        report
            .bids
            .iter()
            .map(|bid| ((bid.carrier, bid.lane), bid.id))
            .collect()
    });
    let lanes = run.result.as_ref().map(|result| &result.lanes[..]);
    let observations = Observations {
        workload,
        committee: run.round.committee(),
        round: run.round.id(),
        manifest: &run.round.certified().manifest,
        record: &run.record,
        outcomes: &run.outcomes,
        result: run.result.as_deref(),
        counted_set: counted_set.as_ref(),
        uploads,
        was_held: report.map_or(run.record.was_held, |report| !report.holds.is_empty()),
    };
    let mut findings = observations.check_promises();
    let message = match audit.map(|audit| &audit.report) {
        None => return (findings, None),
        Some(Err(finding)) => format!("the audit failed: {finding}"),
        Some(Ok(report)) if report.result.as_ref().map(|result| &result.lanes[..]) != lanes => {
            "the archive has a different result than the one that was served".to_owned()
        }
        Some(Ok(_)) => return (findings, Some(true)),
    };
    findings.violations.insert(
        0,
        Violation {
            promise: Promise::P4,
            message,
        },
    );
    (findings, Some(false))
}
