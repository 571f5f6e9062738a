//! Verifies the archive of a round offline, trusting only the committee file.
//!
//! [`audit_archive`] reads the archive once, front to back, and keeps the lane totals and 36 bytes
//! per bid, or about 250 per declared bid. Section numbers in this crate refer to `docs/spec/archive.md`.

mod bids;
mod claims;
mod close;
mod declarations;
mod decryption;
mod error;
mod export;
mod pipeline;
mod reader;
mod records;
mod report;
mod submissions;
mod voiding;

use std::io::Read;
use std::sync::Arc;

use tally_protocol::{Checkpoint, Committee, Conclusion, Format, Ranking, VerifiedRound};

pub use bids::{CountedBid, CountedBids};
pub use close::{HoldEnd, OutageHold};
pub use error::{AuditError, Finding};
pub use export::{write_bids_csv, write_curves_csv, write_results_csv};
pub use report::{ArchiveState, Report};

use crate::reader::EntryReader;

/// Checks everything in `archive` on `thread_count` threads, or on one per core if that is 0.
///
/// A valid archive can end before its round does, so look at [`Report::state`].
pub fn audit_archive(
    committee: &Committee,
    archive: impl Read,
    thread_count: usize,
) -> Result<Report, AuditError> {
    let pool = pipeline::create_pool(thread_count)?;
    let mut reader = EntryReader::new(archive)?;
    let round = reader
        .take_round()?
        .map(|certified| VerifiedRound::new(committee, certified));
    let round = round.transpose().map_err(|error| Finding::Round {
        cause: error.to_string(),
    })?;
    let transcript = records::check_records(committee, round.as_ref(), &mut reader)?;
    let mut report = Report {
        round_id: transcript.round_id,
        round: round.map(Arc::new),
        close_time: transcript.close_time,
        extension_count: transcript.extension_count,
        seal_time: transcript.seal_time,
        holds: transcript.holds.clone(),
        disqualified_dealers: transcript.disqualified_dealers,
        cancellation: None,
        bids: CountedBids::default(),
        result: None,
        claims: Vec::new(),
        declarations: None,
        checkpoint: None,
    };

    let conclusion = match (transcript.cancellation, &report.round, transcript.keys) {
        (Some((cancellation, conclusion)), _, _) => {
            report.cancellation = Some(cancellation);
            conclusion
        }
        (None, Some(round), Some(keys)) => {
            let mut set = bids::check_bids(&pool, round, &mut reader)?;
            set.closed_set =
                (set.closed_set).with_withdrawn_lanes(round, transcript.withdrawn_lanes);
            let result = decryption::check_result(&pool, round, &keys, &set, &mut reader)?;
            let summary = result.certificate.statement;
            set.folded_bids.check_steps(round, &result)?;
            let conclusion = if round.manifest().format == Format::V1 {
                report.claims =
                    claims::check_claims(&pool, round, &set.bids, &result, &mut reader)?;
                Conclusion::completed(summary, &report.claims)
            } else {
                let (claims, ranked) = set.folded_bids.check_declarations(
                    &pool,
                    round,
                    &set.bids,
                    &result,
                    &mut reader,
                )?;
                let declarations = Ranking::new(round, &ranked).summarize();
                (report.claims, report.declarations) =
                    (claims, Some((declarations, Arc::new(ranked))));
                Conclusion::Declared {
                    result: summary,
                    declarations,
                }
            };
            (report.bids, report.result) = (set.bids, Some(result));
            conclusion
        }
        _ => {
            let cause = "the archive has neither certified keys nor a cancellation".to_owned();
            return Err(Finding::Round { cause }.into());
        }
    };

    report.checkpoint = reader.take_checkpoint()?;
    reader.expect_end()?;
    if let Some(certificate) = &report.checkpoint {
        let fail = |cause| Finding::Checkpoint { cause };
        certificate
            .verify(committee)
            .map_err(|error| fail(error.to_string()))?;
        if certificate.statement
            != (Checkpoint {
                round: report.round_id,
                conclusion,
            })
        {
            let content = match conclusion {
                Conclusion::Cancelled(_) | Conclusion::VoidedLate { .. } => {
                    "cancellation".to_owned()
                }
                Conclusion::Completed { .. } | Conclusion::Declared { .. } => {
                    format!("result and {} claims", report.claims.len())
                }
            };
            return Err(fail(format!("it does not certify the archive's {content}")).into());
        }
    }
    Ok(report)
}
