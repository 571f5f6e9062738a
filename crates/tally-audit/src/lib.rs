//! Verifies the archive of a round offline, trusting only the committee file.
//!
//! [`audit_archive`] reads the archive once, front to back, and keeps the lane totals and about 100 bytes
//! per bid, or 300 per declared bid. Section numbers in this crate refer to `docs/spec/archive.md`.

mod bids;
mod claims;
mod close;
mod counted_bids;
mod declarations;
mod decryption;
mod error;
mod export;
mod pipeline;
mod plaintext_check;
mod public;
mod reader;
mod records;
mod report;
mod submissions;
mod voiding;

use std::collections::BTreeSet;
use std::io::Read;
use std::sync::Arc;

use rayon::ThreadPool;
use tally_crypto::threshold::PublicKeySet;
use tally_protocol::{
    Checkpoint, Committee, Conclusion, DeclaredTotal, LaneIndex, Ranking, VerifiedRound,
};

pub use close::{HoldEnd, OutageHold};
pub use counted_bids::{CountedBid, CountedBids};
pub use error::{AuditError, Finding};
pub use export::{write_bids_csv, write_curves_csv, write_results_csv};
pub use public::CountedCiphertexts;
pub use report::{ArchiveState, Report};

use crate::reader::EntryReader;

/// Checks everything in `archive` on `thread_count` threads, or on one per core if that is 0.
///
/// A valid archive can end before its round does, so look at [`Report::state`]. A public one names
/// no carrier, so look at [`Report::is_public`].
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
        adopted_proposals: transcript.adopted_proposals.clone(),
        seal_time: transcript.seal_time,
        holds: transcript.holds.clone(),
        has_certified_events: false,
        has_lane_shares: false,
        disqualified_dealers: transcript.disqualified_dealers,
        cancellation: None,
        bids: CountedBids::default(),
        ciphertexts: None,
        result: None,
        claims: Vec::new(),
        declarations: None,
        declared_totals: None,
        checkpoint: None,
    };

    let conclusion = match (transcript.cancellation, &report.round, transcript.keys) {
        (Some((cancellation, conclusion)), _, _) => {
            report.cancellation = Some(cancellation);
            Some(conclusion)
        }
        (None, Some(round), Some(keys)) => {
            let (round, withdrawn_lanes) = (&round.clone(), transcript.withdrawn_lanes);
            let (reader, report) = (&mut reader, &mut report);
            if let Some(id_digests) = reader.take_id_digests()? {
                let (set, ciphertexts) =
                    public::check_ciphertexts(&pool, round, id_digests, withdrawn_lanes, reader)?;
                decryption::check_result(&pool, round, &keys, &set, reader, report)?;
                report.ciphertexts = Some(ciphertexts);
                report.declared_totals = reader.take_declared_totals()?;
                None
            } else {
                Some(check_full_set(
                    &pool,
                    round,
                    &keys,
                    withdrawn_lanes,
                    reader,
                    report,
                )?)
            }
        }
        _ => {
            let cause = "the archive has neither certified keys nor a cancellation".to_owned();
            return Err(Finding::Round { cause }.into());
        }
    };

    if (report.result.iter()).any(|result| result.certificate.statement.events != transcript.events)
    {
        let cause = "it certifies other proposals or outage holds than the archive has".to_owned();
        return Err(Finding::Result { cause }.into());
    }

    report.checkpoint = reader.take_checkpoint()?;
    reader.expect_end()?;
    check_checkpoint(committee, &report, conclusion)?;
    report.has_certified_events =
        transcript.events.is_some() && report.state() != ArchiveState::CancellationApproved;
    report
        .declared_totals
        .take_if(|_| report.checkpoint.is_none());
    Ok(report)
}

/// Takes the bids, the result and the claims of a full archive into `report`, and returns the
/// conclusion that certifies them.
fn check_full_set(
    pool: &ThreadPool,
    round: &VerifiedRound,
    keys: &PublicKeySet,
    withdrawn_lanes: BTreeSet<LaneIndex>,
    reader: &mut EntryReader<impl Read>,
    report: &mut Report,
) -> Result<Conclusion, AuditError> {
    let (mut set, bids, folded_bids) = bids::check_bids(pool, round, reader)?;
    set.closed_set = set.closed_set.with_withdrawn_lanes(round, withdrawn_lanes);
    let result = decryption::check_result(pool, round, keys, &set, reader, report)?;
    let summary = result.certificate.statement;
    folded_bids.check_steps(round, &result)?;
    let conclusion = if round.has_public_claims() {
        report.claims = claims::check_claims(pool, round, &bids, &result, reader)?;
        Conclusion::completed(summary, &report.claims)
    } else {
        let (claims, ranked) =
            folded_bids.check_declarations(pool, round, &bids, &result, reader)?;
        let ranking = pool.install(|| Ranking::new(round, &ranked));
        let declarations = pool.install(|| ranking.summarize());
        report.declared_totals = Some(ranking.list_totals());
        (report.claims, report.declarations) = (claims, Some((declarations, Arc::new(ranked))));
        Conclusion::Declared {
            result: summary,
            declarations,
        }
    };
    report.bids = bids;
    Ok(conclusion)
}

/// Checks that the checkpoint, if any, has the `expected` conclusion. That is `None` for a public
/// archive, which determines only the result and the declared totals.
fn check_checkpoint(
    committee: &Committee,
    report: &Report,
    expected: Option<Conclusion>,
) -> Result<(), Finding> {
    let Some(certificate) = &report.checkpoint else {
        return Ok(());
    };
    let fail = |cause| Finding::Checkpoint { cause };
    certificate
        .verify(committee)
        .map_err(|error| fail(error.to_string()))?;
    let Checkpoint { round, conclusion } = certificate.statement;
    let is_expected = match (expected, conclusion, &report.result) {
        (
            None,
            Conclusion::Declared {
                result,
                declarations,
            },
            Some(published),
        ) => {
            let totals = report
                .declared_totals
                .as_deref()
                .map(DeclaredTotal::hash_all);
            result == published.certificate.statement && totals == Some(declarations.totals)
        }
        _ => expected == Some(conclusion),
    };
    if round == report.round_id && is_expected {
        return Ok(());
    }
    let content = match (&report.result, expected) {
        (None, _) => "cancellation, proposals and outage holds".to_owned(),
        (Some(_), None) => "result and declared totals".to_owned(),
        (Some(_), Some(_)) => format!("result and {} claims", report.claims.len()),
    };
    Err(fail(format!("it does not certify the archive's {content}")))
}
