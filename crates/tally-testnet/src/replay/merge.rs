//! Combines the outputs of several load generators and checks the whole round.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use super::output::{clear_output_directory, finish_run, read_record, read_run};
use crate::run::{ARCHIVE_FILE_NAME, Generator, Run};
use crate::summary::Summary;
use crate::workload::Workload;

/// Merges the output directories `inputs`, one per generator, into `output_directory`.
pub fn merge_runs(
    workload: &Workload,
    inputs: &[PathBuf],
    output_directory: &Path,
) -> Result<Summary> {
    let generators = inputs
        .iter()
        .map(|input| Ok((read_record(input)?.generator, input)));
    let mut generators = generators.collect::<Result<Vec<_>>>()?;
    generators.sort_by_key(|(generator, _)| generator.number);
    let count = generators.len() as u32;
    for (&(actual, _), number) in generators.iter().zip(1..) {
        ensure!(
            actual == Generator { number, count },
            "expected the output of generator {number}/{count}, but found {}/{}",
            actual.number,
            actual.count
        );
    }
    // A run has an entry for every row of the workload, so only one input is in memory at a time.
    let mut runs = (generators.iter()).map(|(_, input)| read_run(input, workload.rows.len()));
    let mut merged = runs.next().context("there is no input directory")??;
    runs.try_for_each(|run| add_run(&mut merged, run?))?;
    merged.record.generator = Generator::WHOLE;
    let manifest = merged.round.manifest();
    let roster = manifest.carriers.listed().iter().map(|carrier| &carrier.id);
    ensure!(
        manifest.lanes == workload.lanes
            && roster
                .take(workload.carrier_ids.len())
                .eq(&workload.carrier_ids)
            && merged.outcomes.iter().all(Option::is_some),
        "the outputs are not of this workload"
    );

    let output_path = output_directory.canonicalize().ok();
    let is_input = inputs
        .iter()
        .any(|input| input.canonicalize().ok() == output_path);
    ensure!(
        !is_input,
        "the output directory {} is also an input",
        output_directory.display()
    );
    clear_output_directory(output_directory)?;
    let archive_path = inputs
        .iter()
        .map(|input| input.join(ARCHIVE_FILE_NAME))
        .find(|path| path.exists());
    if let Some(source) = &archive_path {
        let target = output_directory.join(ARCHIVE_FILE_NAME);
        fs::hard_link(source, &target).or_else(|_| fs::copy(source, &target).map(drop))?;
    }
    finish_run(workload, &merged, archive_path.as_deref(), output_directory)
}

fn add_run(merged: &mut Run, run: Run) -> Result<()> {
    let number = run.record.generator.number;
    ensure!(
        run.round.digest() == merged.round.digest()
            && run.record.close_time == merged.record.close_time,
        "generator {number} replayed another round or close than generator 1"
    );
    if let Some((left, right)) = merged.result.as_ref().zip(run.result.as_ref()) {
        ensure!(
            left.lanes == right.lanes,
            "generator {number} got a different certified result"
        );
    }
    merged.result = merged.result.take().or(run.result);
    for (target, outcome) in merged.outcomes.iter_mut().zip(run.outcomes) {
        *target = target.or(outcome);
    }
    // The slowest generator's times are reported.
    let (record, other) = (&mut merged.record, run.record);
    match (&mut record.crowd, other.crowd) {
        (None, None) => {}
        (Some(crowd), Some(other)) if crowd.uplink == other.uplink => {
            crowd.pages.extend(other.pages)
        }
        _ => anyhow::bail!(
            "generator {number} had other --clients or --uplink-kbit than generator 1"
        ),
    }
    record.was_held |= other.was_held;
    record.encryption_ms = record.encryption_ms.max(other.encryption_ms);
    let times = [record.close_to_result_ms, other.close_to_result_ms];
    record.close_to_result_ms = times.into_iter().flatten().reduce(f64::max);
    Ok(())
}
