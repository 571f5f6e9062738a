//! `tally carrier verify --receipts` and `--dispute`: checks that need no carrier's key.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use serde::Serialize;
use tally_audit::{AuditError, Report};
use tally_client::{Client, Dispute, Evidence, RowEvidence, Subject, Verdict};
use tally_protocol::api::decode_base64;
use tally_protocol::encoding::decode_versioned;
use tally_protocol::rows::ReceiptRow;
use tally_protocol::{
    Committee, Digest, ItemId, ItemKind, Reason, Receipt, Refusal, RoundId, ShardIndex, Signed,
    VerifiedRound,
};
use tally_sheets::{MAX_RECEIPTS_FILE_SIZE, is_lane_id, read_receipts};

use super::ending::{describe_kind, fetch_ending};
use crate::archive::audit_file;
use crate::exit::ExitStatus;
use crate::files::read_file;
use crate::input_errors::InputErrors;
use crate::network::block_on;
use crate::output::{Output, format_table};

pub fn verify_dispute(
    committee: &Committee,
    path: &Path,
    output: &Output,
) -> anyhow::Result<ExitStatus> {
    let read_dispute = || {
        anyhow::Ok(decode_versioned::<Dispute>(&read_file(
            path,
            Dispute::MAX_SIZE as u64,
        )?)?)
    };
    let dispute =
        read_dispute().with_context(|| format!("cannot read the dispute {}", path.display()))?;
    let proven = (dispute.verify(committee)).map_err(|error| {
        ExitStatus::Failed.attach(anyhow!("the dispute proves nothing: {error}"))
    })?;
    let (round, lane_id, carrier, fault) = (
        proven.round,
        &proven.lane_id,
        proven.carrier,
        proven.fault.to_string(),
    );
    let value = serde_json::json!({ "round": round, "lane_id": lane_id, "public_key": carrier, "fault": fault });
    output.print_result(&value, || {
        format!("The dispute is valid: the exchange broke the award rule on lane {lane_id:?} of round {round}.\nCarrier: {carrier}\nFault: {fault}.")
    });
    Ok(ExitStatus::Success)
}

#[derive(Serialize)]
struct CheckedRow<'a> {
    /// `None` for a refusal whose signatures name no lane. `unverified_lane_id` then has the row's.
    lane_id: Option<&'a str>,
    unverified_lane_id: Option<&'a str>,
    status: &'a str,
    reason: Option<Reason>,
    bid_id: ItemId,
    #[serde(flatten)]
    finding: Finding<'a>,
    error: Option<String>,
}

#[derive(Clone, Copy, Default, Serialize)]
struct Finding<'a> {
    /// The carrier that the receipt names. A signed refusal names only the bid's id.
    carrier_id: Option<&'a str>,
    /// Whether the refusal is one node's, which the carrier confirmed from the bid's bytes.
    is_own_check: bool,
    /// The shard that signed a refusal without a receipt, in a round with several. The refusal says
    /// nothing about a bid of another shard's carrier.
    shard: Option<ShardIndex>,
    /// The reason that the nodes signed, if the row is a refusal without a receipt.
    #[serde(skip)]
    signed_reason: Option<Reason>,
}

struct ReceiptChecker<'a> {
    round: &'a VerifiedRound,
    archive: Option<&'a Report>,
    /// The signed refusals of all rows.
    refusals: Vec<Arc<Signed<Refusal>>>,
}

fn decode_evidence(row: &ReceiptRow) -> anyhow::Result<RowEvidence> {
    Ok(row
        .evidence
        .as_deref()
        .map(decode_base64)
        .transpose()?
        .unwrap_or_default())
}

/// Returns the reason of the verified `verdict` if one of its signers gave it, or else theirs. The
/// evidence for `late` and for `not_recorded_before_close` is interchangeable.
fn find_signed_reason(verdict: &Verdict, subject: &Subject) -> Option<Reason> {
    let Verdict::Refused {
        reason,
        evidence: Evidence::Refusals(refusals),
    } = verdict
    else {
        return verdict.reason();
    };
    let reasons = (refusals.iter()).filter_map(|refusal| subject.find_reason(&refusal.statement));
    reasons.max_by_key(|signed| signed == reason)
}

impl<'a> ReceiptChecker<'a> {
    /// Returns the shard of the carrier that `receipt` names, or else the one that has refused `subject`.
    fn find_signing_shard(&self, subject: &Subject, receipt: Option<&Receipt>) -> ShardIndex {
        let round = self.round;
        let shard = match receipt {
            Some(receipt) => (round.manifest().get_carrier(receipt.outcome.carrier))
                .map(|carrier| round.get_carrier_shard(&carrier.public_key)),
            None if round.shard_count().get() == 1 => None,
            None => (self.refusals.iter())
                .find(|refusal| subject.find_reason(&refusal.statement).is_some())
                .and_then(|refusal| {
                    (round.list_shards())
                        .find(|shard| refusal.verify(round.get_shard_committee(*shard)).is_ok())
                }),
        };
        shard.unwrap_or_default()
    }

    /// Checks that the evidence proves what `row` says.
    fn check_row(&self, row: &ReceiptRow) -> anyhow::Result<Finding<'a>> {
        let (round, id) = (self.round.id(), row.bid_id);
        ensure!(
            row.round == round,
            "it is of round {}, and the first row of round {round}",
            row.round
        );
        let receipt = row.receipt.as_deref().map(decode_base64).transpose()?;
        let subject = Subject {
            round,
            kind: ItemKind::Bid,
            id,
            submission: Digest([0; 32]),
        };
        let shard = self.find_signing_shard(&subject, receipt.as_ref());
        let committee = self.round.get_shard_committee(shard);
        let verdict = Verdict::from_row(
            committee,
            &subject,
            row.reason,
            [receipt, decode_evidence(row)?.first],
            &self.refusals,
        );
        let is_consistent = match verdict {
            Verdict::Accepted(_) => row.status == "accepted",
            Verdict::Refused { .. } => row.status == "refused",
            Verdict::Unknown => matches!(&*row.status, "unknown" | "not_sent"),
        };
        ensure!(
            is_consistent,
            "its status does not fit its reason and receipt"
        );
        verdict.verify(committee, &subject)?;
        let Some(outcome) = verdict.receipt().map(|receipt| receipt.outcome) else {
            let is_own_check = matches!(
                verdict,
                Verdict::Refused {
                    evidence: Evidence::OwnCheck { .. },
                    ..
                }
            );
            return Ok(Finding {
                carrier_id: None,
                is_own_check,
                shard: (self.round.shard_count().get() > 1 && row.reason.is_some())
                    .then_some(shard),
                signed_reason: find_signed_reason(&verdict, &subject),
            });
        };
        ensure!(
            is_lane_id(self.round.manifest(), outcome.lane, &row.lane_id),
            "the receipt is for another lane"
        );
        if let Some(archive) = self.archive.filter(|archive| archive.result.is_some()) {
            let is_counted = archive.bids.find_bid(outcome.carrier, outcome.lane) == Some(id);
            ensure!(
                is_counted == outcome.refusal.is_none(),
                "the archive contradicts the receipt"
            );
        }
        let carrier = self.round.manifest().get_carrier(outcome.carrier);
        Ok(Finding {
            carrier_id: carrier.map(|carrier| &*carrier.id),
            ..Finding::default()
        })
    }
}

pub fn verify_receipts(
    committee: Committee,
    path: &Path,
    archive: Option<&Path>,
    output: &Output,
) -> anyhow::Result<ExitStatus> {
    let mut errors = InputErrors::default();
    let rows = errors.read_sheet_with_limit(path, MAX_RECEIPTS_FILE_SIZE, read_receipts);
    errors.into_result()?;
    let id = rows
        .first()
        .with_context(|| format!("{} has no rows", path.display()))?
        .round;
    let archive = archive
        .map(|path| audit_round(&committee, id, path, output))
        .transpose()?;
    if let Some(report) = &archive {
        crate::archive::require_full_archive(report, "--receipts with --archive")?;
    }
    let (round, mut is_cancelled, ending) = match &archive {
        Some(report) => (
            (report.round.clone())
                .context("the archive's round was cancelled before it took bids")?,
            read_cancellation(report),
            describe_kind(report.cancellation.as_ref()),
        ),
        None => block_on(async {
            let client = Client::new(committee.clone())?;
            let round = client.get_round(id).await?;
            let ending = fetch_ending(&client, id).await;
            let text = (ending.as_ref()).map(|ending| ending.describe(client.committee(), id));
            Ok((
                round,
                ending.map(|ending| ending.is_cancelled),
                text.unwrap_or_default(),
            ))
        })?,
    };
    // An archive without a checkpoint cannot show that its round was abandoned.
    if archive.is_some() && is_cancelled.is_none() {
        let ending = block_on(async { Ok(fetch_ending(&Client::new(committee)?, id).await) })?;
        is_cancelled = ending.map(|ending| ending.is_cancelled);
    }
    let checker = ReceiptChecker {
        round: &round,
        archive: archive.as_ref(),
        refusals: rows
            .iter()
            .flat_map(decode_evidence)
            .flat_map(|evidence| evidence.refusals)
            .collect(),
    };
    let items: Vec<_> = (rows.iter().map(|row| (row, checker.check_row(row))))
        .map(|(row, result)| {
            let finding = result.as_ref().ok().copied().unwrap_or_default();
            CheckedRow {
                lane_id: finding.signed_reason.is_none().then_some(&row.lane_id),
                unverified_lane_id: finding.signed_reason.is_some().then_some(&row.lane_id),
                status: &row.status,
                reason: finding.signed_reason.or(row.reason),
                bid_id: row.bid_id,
                finding,
                error: result.err().map(|error| error.to_string()),
            }
        })
        .collect();
    let is_valid = items.iter().all(|item| item.error.is_none());
    output.print_result(&serde_json::json!({ "round": id, "is_valid": is_valid, "is_cancelled": is_cancelled, "items": items }), || {
        let format_row = |item: &CheckedRow| {
            let finding = match (&item.error, item.finding.carrier_id, item.reason) {
                (Some(error), ..) => format!("INVALID: {error}"),
                (None, Some(carrier_id), _) => format!("certified for {carrier_id}"),
                (None, None, _) if item.finding.is_own_check => "signed by one node, which is no proof".to_owned(),
                (None, None, Some(_)) => match item.finding.shard {
                    Some(shard) => format!("signed for this bid_id, if its carrier is in shard {shard}"),
                    None => "signed for this bid_id".to_owned(),
                },
                (None, None, None) => "nothing to check".to_owned(),
            };
            let reason = item.reason.map_or("", Reason::code);
            let lane = match item.unverified_lane_id {
                Some(id) => format!("{id} (unverified)"),
                None => item.lane_id.unwrap_or_default().to_owned(),
            };
            [lane, item.status.to_owned(), reason.to_owned(), finding]
        };
        let table = format_table(["lane", "status", "reason", "finding"], items.iter().map(format_row));
        match is_valid {
            true if is_cancelled == Some(true) => format!("{table}\nCANCELLED: round {id} {ending}, so none of its bids counts."),
            true => format!("{table}\nEvery receipt and refusal of round {id} in the file has valid signatures."),
            false => format!("{table}\nVerification FAILED."),
        }
    });
    Ok(match (is_valid, is_cancelled) {
        (true, Some(false)) => ExitStatus::Success,
        (true, None) => {
            output.print_message(&format!(
                "Warning: too few nodes say whether round {id} was cancelled."
            ));
            // With an archive, the command also works offline.
            match archive {
                Some(_) => ExitStatus::Success,
                None => ExitStatus::Unavailable,
            }
        }
        _ => ExitStatus::Failed,
    })
}

pub fn audit_round(
    committee: &Committee,
    expected: RoundId,
    path: &Path,
    output: &Output,
) -> anyhow::Result<Report> {
    let report = match audit_file(committee, path, 0, output) {
        Err(AuditError::Invalid(finding)) => {
            return Err(ExitStatus::Failed.attach(anyhow::anyhow!(
                "the archive is invalid: {finding}. If the committee has a successor, run `tally committee update`"
            )));
        }
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let actual = report.round_id;
    ensure!(
        actual == expected,
        "the archive is of round {actual}, not {expected}: pass --round {actual}"
    );
    Ok(report)
}

/// Returns whether the archive's round was cancelled. A round with a result but no checkpoint may have
/// been abandoned since.
pub fn read_cancellation(report: &Report) -> Option<bool> {
    (report.result.is_none() || report.checkpoint.is_some()).then_some(report.result.is_none())
}
