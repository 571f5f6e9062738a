//! `tally audit`: verifies an archive offline.

use std::path::PathBuf;

use anyhow::Context;
use serde::Serialize;
use tally_audit::{ArchiveState, AuditError, HoldEnd, OutageHold, Report, write_bids_csv};
use tally_protocol::{
    Cancellation, CancellationKind, Committee, Digest, LaneStatus, NodeId, RoundId, Timestamp,
};

use crate::archive::{audit_file, require_full_archive};
use crate::exit::ExitStatus;
use crate::files::{CommitteeArgument, write_private_file};
use crate::output::{Output, format_fields, format_nodes};
use crate::time::format_time;

/// Verify a round's archive offline, from key generation to clearing prices and claims
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally audit round-7.archive --committee committee.toml
  tally audit round-7.archive --require-checkpoint --list-bids counted.csv

Exit codes: 0 everything verifies, 1 the archive is invalid, 2 a file cannot be read or written,
3 the archive is valid but has no checkpoint (only with --require-checkpoint).")]
pub struct Arguments {
    /// The archive, from `tally round archive`. `tally round audit` needs no file.
    archive: PathBuf,
    #[command(flatten)]
    committee: CommitteeArgument,
    #[command(flatten)]
    options: AuditOptions,
}

/// The options of an audit, wherever its archive comes from.
#[derive(clap::Args)]
pub struct AuditOptions {
    /// If the audit passes, write carrier_id,lane_id,bid_id of every counted bid to this file. It
    /// needs the full archive.
    #[arg(long, value_name = "FILE")]
    list_bids: Option<PathBuf>,
    /// Do not accept an archive that ends before the round's certified end.
    #[arg(long)]
    pub require_checkpoint: bool,
    /// The number of threads [default: one per core].
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: Option<u16>,
}

impl AuditOptions {
    /// The number of threads, or 0 for one per core.
    pub fn thread_count(&self) -> usize {
        self.threads.map_or(0, usize::from)
    }

    /// Writes the file of `--list-bids`, if that is given.
    pub fn write_bid_list(&self, report: &Report) -> anyhow::Result<()> {
        let Some(path) = &self.list_bids else {
            return Ok(());
        };
        require_full_archive(report, "--list-bids")?;
        let manifest = report.round.as_ref().map(|round| round.manifest());
        write_private_file(path, |file| write_bids_csv(file, manifest, &report.bids))
    }
}

/// Runs the command.
pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let committee = arguments.committee.load()?;
    let thread_count = arguments.options.thread_count();
    let report = match audit_file(&committee, &arguments.archive, thread_count, output) {
        Ok(report) => report,
        Err(AuditError::Io(error)) => {
            return Err(error)
                .with_context(|| format!("cannot read {}", arguments.archive.display()));
        }
        Err(AuditError::Invalid(finding)) => {
            let value = serde_json::json!({
                "is_valid": false,
                "committee": committee.id(),
                "message": finding.to_string(),
                "finding": finding,
            });
            output.print_result(&value, || {
                format!("Audit FAILED: {finding}\nCommittee: {}", committee.id())
            });
            return Ok(ExitStatus::Failed);
        }
    };
    arguments.options.write_bid_list(&report)?;
    let summary = Summary::new(&committee, &report);
    output.print_result(&summary, || summary.format_text());
    let is_incomplete = arguments.options.require_checkpoint && report.checkpoint.is_none();
    Ok(if is_incomplete {
        ExitStatus::Unavailable
    } else {
        ExitStatus::Success
    })
}

/// The number of lanes with each status.
#[derive(Default, Serialize)]
pub struct LaneCounts {
    cleared: usize,
    uncleared: usize,
    withheld: usize,
    no_bids: usize,
    withdrawn: usize,
}

impl FromIterator<LaneStatus> for LaneCounts {
    fn from_iter<I: IntoIterator<Item = LaneStatus>>(statuses: I) -> Self {
        let mut counts = Self::default();
        for status in statuses {
            *match status {
                LaneStatus::Cleared => &mut counts.cleared,
                LaneStatus::Uncleared => &mut counts.uncleared,
                LaneStatus::Withheld => &mut counts.withheld,
                LaneStatus::NoBids => &mut counts.no_bids,
                LaneStatus::Withdrawn => &mut counts.withdrawn,
            } += 1;
        }
        counts
    }
}

impl std::fmt::Display for LaneCounts {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self {
            cleared,
            uncleared,
            withheld,
            no_bids,
            withdrawn,
        } = self;
        write!(
            formatter,
            "{cleared} cleared, {uncleared} uncleared, {withheld} withheld, {no_bids} without bids"
        )?;
        match withdrawn {
            0 => Ok(()),
            _ => write!(formatter, ", {withdrawn} withdrawn"),
        }
    }
}

/// What only the full archive proves. The last needs a checkpoint.
static TRUSTED_STATEMENTS: [&str; 3] = [
    "each ciphertext is a valid bid",
    "a lane's bids are signed by distinct carriers of the roster",
    "the claims are valid",
];

/// What a passed audit prints.
#[derive(Serialize)]
pub struct Summary<'a> {
    is_valid: bool,
    state: ArchiveState,
    /// Whether the archive has ciphertexts in place of the carriers' submissions.
    is_public: bool,
    /// What the audit did not check, and took on the word of the nodes that signed.
    trusted: &'static [&'static str],
    committee: Digest,
    round: RoundId,
    title: Option<&'a str>,
    close_time: Option<Timestamp>,
    extension_count: usize,
    seal_time: Option<Timestamp>,
    holds: &'a [OutageHold],
    /// Whether `holds` and `extension_count` are certified to be complete.
    has_certified_events: bool,
    /// Whether the archive has decryption shares of each lane's total.
    has_lane_shares: bool,
    /// Whether the manifest's `outage_hold_ms` is 0.
    #[serde(skip)]
    is_hold_disabled: bool,
    #[serde(skip)]
    cancellation: Option<&'a Cancellation>,
    cancellation_kind: Option<CancellationKind>,
    cancellation_reason: Option<&'a str>,
    defaulters: Vec<NodeId>,
    dealer_count: Option<usize>,
    disqualified_dealers: Vec<NodeId>,
    bid_count: usize,
    lanes: Option<LaneCounts>,
    closed_set: Option<Digest>,
    claim_count: usize,
}

impl<'a> Summary<'a> {
    pub fn new(committee: &Committee, report: &'a Report) -> Self {
        let (round, result) = (report.round.as_deref(), report.result.as_deref());
        let cancellation = report.cancellation.as_ref();
        Self {
            is_valid: true,
            state: report.state(),
            is_public: report.is_public(),
            trusted: match (report.is_public(), report.state()) {
                (false, _) => &[],
                (true, ArchiveState::Completed) => &TRUSTED_STATEMENTS,
                (true, _) => &TRUSTED_STATEMENTS[..2],
            },
            committee: *committee.id(),
            round: report.round_id,
            title: round.map(|round| &*round.manifest().title),
            close_time: report.close_time,
            extension_count: report.extension_count,
            seal_time: report.seal_time,
            holds: &report.holds,
            has_certified_events: report.has_certified_events,
            has_lane_shares: report.has_lane_shares,
            is_hold_disabled: (report.round.iter())
                .any(|round| round.manifest().outage_hold_ms == 0),
            cancellation,
            cancellation_kind: cancellation.map(|cancellation| cancellation.kind),
            cancellation_reason: cancellation.map(|cancellation| &*cancellation.reason),
            defaulters: (cancellation.iter())
                .flat_map(|cancellation| cancellation.defaulters.iter())
                .collect(),
            dealer_count: round.map(|round| round.certified().keys.statement.dealers.len()),
            disqualified_dealers: report.disqualified_dealers.iter().collect(),
            bid_count: report.count_bids(),
            lanes: result.map(|result| result.lanes.iter().map(|lane| lane.status()).collect()),
            closed_set: result.map(|result| result.certificate.statement.closed_set),
            claim_count: report.count_claims(),
        }
    }

    pub fn format_text(&self) -> String {
        let cancellation = self.cancellation.map(Cancellation::describe);
        let state = match self.state {
            ArchiveState::Completed => "is complete",
            ArchiveState::ResultPublished => {
                "has a final result; the archive ends before the claims are certified"
            }
            ArchiveState::Cancelled => &cancellation.unwrap_or_default(),
            ArchiveState::CancellationApproved
                if self.cancellation_kind == Some(CancellationKind::LateVoid) =>
            {
                "has an approved late void, so any node may know its result; the archive ends before it is certified"
            }
            ArchiveState::CancellationApproved => {
                "has an approved cancellation; the archive ends before it is certified"
            }
        };
        let format_count =
            |count: usize, verb| self.lanes.as_ref().map(|_| format!("{count} {verb}"));
        let (bid_verb, claim_verb) = match self.is_public {
            true => ("re-added", "certified"),
            false => ("verified and re-added", "verified"),
        };
        let dealers = &self.disqualified_dealers;
        let fields = format_fields([
            ("Committee", Some(self.committee.to_string())),
            ("Title", self.title.map(str::to_owned)),
            ("Close", self.close_time.map(format_time)),
            (
                "Extensions",
                (self.extension_count > 0).then(|| self.extension_count.to_string()),
            ),
            (
                "Outage hold",
                self.holds
                    .iter()
                    .map(format_hold)
                    .reduce(|first, second| format!("{first}; {second}")),
            ),
            ("Sealed", self.seal_time.map(format_time)),
            ("Reason", self.cancellation_reason.map(str::to_owned)),
            (
                "Keys",
                self.dealer_count
                    .map(|count| format!("recomputed from {count} dealings")),
            ),
            (
                "Disqualified",
                format_nodes(dealers.iter().copied()).map(|nodes| nodes + " dealt a wrong share"),
            ),
            ("Bids", format_count(self.bid_count, bid_verb)),
            ("Lanes", self.lanes.as_ref().map(LaneCounts::to_string)),
            ("Claims", format_count(self.claim_count, claim_verb)),
        ]);
        let mut text = format!("Audit passed: round {} {state}.\n{fields}", self.round);
        if !self.has_certified_events && self.close_time.is_some() {
            text += "\nNo certificate shows that the archive has every outage hold and extension of this round.";
        } else if self.is_hold_disabled {
            text += "\nThe round was created without an outage hold, so an outage at its close would have left no record.";
        }
        if !self.has_lane_shares && self.lanes.is_some() {
            text += "\nA plaintext check proves the result. The archive has no decryption shares of single lanes.";
        }
        if self.is_public {
            text += "\nThis is the public archive. The audit trusts the committee that:";
            text.extend(self.trusted.iter().map(|line| format!("\n  - {line}")));
        }
        text
    }
}

fn format_hold(hold: &OutageHold) -> String {
    let end = match hold.end {
        HoldEnd::Extended => "the exchange extended the round",
        HoldEnd::Cancelled => "the exchange cancelled the round",
        HoldEnd::Released => "the exchange released it",
        HoldEnd::Expired => "it expired",
    };
    format!("from {} until {end}", format_time(hold.close_time))
}
