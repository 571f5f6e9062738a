//! Combines the outputs of several load generators and checks the whole round.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use super::output::{
    add_outcomes, clear_output_directory, finish_run, has_round, read_record, read_round,
};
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
    let mut directories = generators.iter().map(|(_, input)| input);
    let first = directories.next().context("there is no input directory")?;
    let (round, result) = read_round(first)?;
    let mut merged = Run {
        record: read_record(first)?,
        round,
        outcomes: vec![None; workload.rows.len()],
        result,
    };
    add_outcomes(first, &mut merged.outcomes)?;
    directories.try_for_each(|directory| add_run(&mut merged, directory))?;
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

fn add_run(merged: &mut Run, directory: &Path) -> Result<()> {
    let other = read_record(directory)?;
    let number = other.generator.number;
    let publications = has_round(directory).then(|| read_round(directory));
    let (round, result) = publications.transpose()?.unzip();
    ensure!(
        round.is_none_or(|round| round.digest() == merged.round.digest())
            && other.close_time == merged.record.close_time,
        "generator {number} replayed another round or close than generator 1"
    );
    let result = result.flatten();
    if let Some((left, right)) = merged.result.as_ref().zip(result.as_ref()) {
        ensure!(
            left.lanes == right.lanes,
            "generator {number} got a different certified result"
        );
    }
    merged.result = merged.result.take().or(result);
    add_outcomes(directory, &mut merged.outcomes)?;
    // The slowest generator's times are reported.
    let record = &mut merged.record;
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
