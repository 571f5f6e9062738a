//! The files of an output directory.

use std::fs::{self, File};
use std::io::{BufReader, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use tally_audit::{AuditError, audit_archive, write_curves_csv, write_results_csv};
use tally_client::{decode_result, decode_round};
use tally_protocol::encoding::{decode_versioned, encode_versioned};
use tally_protocol::{CertifiedRound, NodeSet, PublishedResult, VerifiedRound};

use crate::check::Audit;
use crate::deployment::{COMMITTEE_FILE_NAME, read_committee};
use crate::history::{HISTORY_FILE_NAME, INVENTORY_DIRECTORY_NAME};
use crate::run::{ARCHIVE_FILE_NAME, RowOutcome, Run, RunRecord, read_outcomes, write_outcomes};
use crate::summary::{Summary, summarize_run};
use crate::workload::Workload;

/// The name of the directory of the nodes' logs.
pub const LOG_DIRECTORY_NAME: &str = "logs";
const OUTCOMES: &str = "outcomes.csv";
const RESULTS: &str = "results.csv";
const CURVES: &str = "curves.csv";
const SUMMARY: &str = "summary.json";
const RECORD: &str = "run.json";
const ROUND: &str = "round.bin";
const RESULT: &str = "result.bin";

/// Creates `directory`, and removes what an earlier run wrote, so that none of it looks current.
pub(super) fn clear_output_directory(directory: &Path) -> Result<()> {
    let clear = || -> std::io::Result<()> {
        fs::create_dir_all(directory)?;
        let names = [
            ARCHIVE_FILE_NAME,
            OUTCOMES,
            RESULTS,
            CURVES,
            SUMMARY,
            RECORD,
            ROUND,
            RESULT,
            HISTORY_FILE_NAME,
            super::traces::FILE_NAME,
        ];
        let logs =
            (1..=NodeSet::CAPACITY).map(|number| format!("{LOG_DIRECTORY_NAME}/node-{number}.log"));
        let inventories = (1..=NodeSet::CAPACITY)
            .map(|number| format!("{INVENTORY_DIRECTORY_NAME}/node-{number}"));
        for name in names
            .map(String::from)
            .into_iter()
            .chain(super::declarations::FILE_NAMES.map(String::from))
            .chain(logs)
            .chain(inventories)
        {
            match fs::remove_file(directory.join(name)) {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(())
    };
    clear().with_context(|| format!("cannot prepare the directory {}", directory.display()))
}

/// Writes `run` to `directory`, audits the archive, checks the promises and writes the summary.
pub(super) fn finish_run(
    workload: &Workload,
    run: &Run,
    archive_path: Option<&Path>,
    directory: &Path,
) -> Result<Summary> {
    let describe_failure = || format!("cannot write to {}", directory.display());
    write_run(run, directory).with_context(describe_failure)?;
    let audit = archive_path.map(|path| audit_file(run, path)).transpose()?;
    let summary = summarize_run(workload, run, audit.as_ref());
    fs::write(
        directory.join(SUMMARY),
        serde_json::to_string_pretty(&summary)? + "\n",
    )
    .with_context(describe_failure)?;
    Ok(summary)
}

fn audit_file(run: &Run, path: &Path) -> Result<Audit> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let (input, start) = (
        BufReader::with_capacity(1 << 20, file),
        std::time::Instant::now(),
    );
    let report = match audit_archive(run.round.committee(), input, 0) {
        Ok(report) => Ok(report),
        Err(AuditError::Invalid(finding)) => Err(finding),
        Err(error) => bail!(error),
    };
    Ok(Audit {
        report,
        duration: start.elapsed(),
    })
}

/// Writes what `merge` reads. It needs the round and the result from only one generator.
pub(super) fn write_merge_inputs(run: &Run, includes_round: bool, directory: &Path) -> Result<()> {
    fs::write(directory.join(RECORD), serde_json::to_vec(&run.record)?)?;
    write_outcomes(&directory.join(OUTCOMES), &run.outcomes)?;
    if includes_round {
        let committee = run.round.committee().to_toml();
        fs::write(directory.join(COMMITTEE_FILE_NAME), committee)?;
        let round = encode_versioned(run.round.certified());
        fs::write(directory.join(ROUND), round)?;
        if let Some(result) = &run.result {
            fs::write(directory.join(RESULT), encode_versioned(result))?;
        }
    }
    Ok(())
}

fn write_run(run: &Run, directory: &Path) -> Result<()> {
    write_merge_inputs(run, true, directory)?;
    let manifest = run.round.manifest();
    let lanes = run.result.as_ref().map_or(&[][..], |result| &result.lanes);
    write_results_csv(File::create(directory.join(RESULTS))?, manifest, lanes)?;
    Ok(write_curves_csv(
        File::create(directory.join(CURVES))?,
        manifest,
        lanes,
    )?)
}

fn describe_invalid_output(directory: &Path) -> String {
    format!("{} is not the output of a replay", directory.display())
}

/// Reads `run.json` in `directory`.
pub(super) fn read_record(directory: &Path) -> Result<RunRecord> {
    let read = || -> Result<RunRecord> {
        let bytes = fs::read(directory.join(RECORD));
        serde_json::from_slice(&bytes.with_context(|| format!("cannot read {RECORD}"))?)
            .context(RECORD)
    };
    read().with_context(|| describe_invalid_output(directory))
}

/// Returns whether `directory` has the round, which most generators omit with `--skip-checks`.
pub(super) fn has_round(directory: &Path) -> bool {
    directory.join(ROUND).exists()
}

/// Reads the round and its result in `directory`, and verifies their certificates.
pub(super) fn read_round(
    directory: &Path,
) -> Result<(Arc<VerifiedRound>, Option<Arc<PublishedResult>>)> {
    let read_file =
        |name| fs::read(directory.join(name)).with_context(|| format!("cannot read {name}"));
    let read = || -> Result<_> {
        let bytes = read_file(ROUND)?;
        let round_id = decode_versioned::<CertifiedRound>(&bytes)?
            .keys
            .statement
            .round;
        let round = Arc::new(decode_round(&read_committee(directory)?, round_id, &bytes)?);
        let result = match directory.join(RESULT).exists() {
            true => Some(Arc::new(decode_result(&round, &read_file(RESULT)?)?)),
            false => None,
        };
        Ok((round, result))
    };
    read().with_context(|| describe_invalid_output(directory))
}

/// Reads the rows of `outcomes.csv` in `directory` into `outcomes`, which has every workload row.
pub(super) fn add_outcomes(directory: &Path, outcomes: &mut [Option<RowOutcome>]) -> Result<()> {
    read_outcomes(&directory.join(OUTCOMES), outcomes)
        .with_context(|| describe_invalid_output(directory))
}
