//! `tally testnet scenarios`.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::Serialize;
use tally_history::Report;
use tally_testnet::history::{CheckInputs, check_outputs};
use tally_testnet::scenario::{BUILT_IN_SCENARIOS, Scenario, parse_scenarios};

use super::check::describe_violations;
use crate::exit::ExitStatus;
use crate::output::{Output, format_table};

/// Run the fault scenarios on real node processes, and check every promise in each.
#[derive(Args)]
#[command(after_help = "Examples:
  tally testnet scenarios --list
  tally testnet scenarios --output faults --jobs 3
  tally testnet scenarios split-11-10 kill-all --output faults --seed 2

Exit codes: 0 every scenario passed, 1 one failed, 2 invalid input.")]
pub struct Arguments {
    /// Run only the scenarios whose names start with one of these.
    prefixes: Vec<String>,
    /// List the scenarios instead of running them.
    #[arg(long)]
    list: bool,
    /// The directory for one subdirectory per scenario, none of which may exist.
    #[arg(
        long = "output",
        value_name = "DIRECTORY",
        default_value = "scenario-runs"
    )]
    output_directory: PathBuf,
    /// Keep the nodes' directories of a scenario that passes, too.
    #[arg(long)]
    keep: bool,
    /// The number of scenarios to run at once. Each needs about 8 cores.
    #[arg(long = "jobs", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    job_count: u8,
    /// The seed of the workloads and of the links' round trip times.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Read the scenarios from this file instead of the built-in ones.
    #[arg(long, value_name = "FILE")]
    file: Option<PathBuf>,
}

#[derive(Serialize)]
struct Outcome {
    name: String,
    /// The broken promises and unmet expectations.
    failures: Vec<String>,
    report: Option<Report>,
}

pub(super) fn run(arguments: &Arguments, output: &Output) -> Result<ExitStatus> {
    let scenarios = select_scenarios(arguments)?;
    if arguments.list {
        let rows: Vec<_> = scenarios
            .into_iter()
            .map(|scenario| [scenario.name, scenario.description])
            .collect();
        let entries = rows
            .iter()
            .map(|[name, text]| serde_json::json!({ "name": name, "description": text }));
        output.print_result(&Vec::from_iter(entries), || {
            format_table(["scenario", "faults"], rows)
        });
        return Ok(ExitStatus::Success);
    }
    for scenario in &scenarios {
        let directory = arguments.output_directory.join(&scenario.name);
        ensure!(
            !directory.exists(),
            "{} exists; choose another --output",
            directory.display()
        );
    }
    let next_index = AtomicUsize::new(0);
    let run_worker = || {
        let mut outcomes = Vec::new();
        loop {
            let index = next_index.fetch_add(1, Ordering::Relaxed);
            let Some(scenario) = scenarios.get(index) else {
                return outcomes;
            };
            let (failures, report) = run_scenario(scenario, arguments)
                .unwrap_or_else(|error| (vec![format!("{error:#}")], None));
            let state = if failures.is_empty() {
                "passed"
            } else {
                "FAILED"
            };
            let details: String = failures
                .iter()
                .map(|failure| format!("\n  {failure}"))
                .collect();
            output.print_message(&format!(
                "[{}/{}] {} {state}{details}",
                index + 1,
                scenarios.len(),
                scenario.name
            ));
            outcomes.push((
                index,
                Outcome {
                    name: scenario.name.clone(),
                    failures,
                    report,
                },
            ));
        }
    };
    let mut outcomes: Vec<_> = std::thread::scope(|scope| {
        let workers: Vec<_> = (0..arguments.job_count)
            .map(|_| scope.spawn(run_worker))
            .collect();
        workers
            .into_iter()
            .flat_map(|worker| worker.join().expect("no worker panics"))
            .collect()
    });
    outcomes.sort_by_key(|(index, _)| *index);
    let outcomes: Vec<_> = outcomes.into_iter().map(|(_, outcome)| outcome).collect();
    output.print_result(&outcomes, || format_outcomes(&outcomes));
    let has_passed = outcomes.iter().all(|outcome| outcome.failures.is_empty());
    Ok(if has_passed {
        ExitStatus::Success
    } else {
        ExitStatus::Failed
    })
}

fn select_scenarios(arguments: &Arguments) -> Result<Vec<Scenario>> {
    let mut scenarios = match &arguments.file {
        None => parse_scenarios(BUILT_IN_SCENARIOS)?,
        Some(path) => {
            let read = || parse_scenarios(&fs::read_to_string(path)?);
            read().with_context(|| format!("cannot load --file {}", path.display()))?
        }
    };
    let prefixes = &arguments.prefixes;
    for prefix in prefixes {
        let is_known = scenarios
            .iter()
            .any(|scenario| scenario.name.starts_with(prefix));
        ensure!(
            is_known,
            "no scenario's name starts with {prefix:?}; see --list"
        );
    }
    scenarios.retain(|scenario| {
        prefixes.is_empty()
            || prefixes
                .iter()
                .any(|prefix| scenario.name.starts_with(prefix))
    });
    Ok(scenarios)
}

/// Replays in a child process, which is killed when this one exits. Returns its error, if any.
fn run_replay(scenario: &Scenario, seed: u64, directory: &Path) -> Result<Option<String>> {
    let log_path = directory.join("replay.log");
    let (program, log) = (std::env::current_exe()?, File::create(&log_path)?);
    let mut command = Command::new(&program);
    command
        .args(["testnet", "exec", &std::process::id().to_string()])
        .arg(&program);
    command.args([
        "--",
        "testnet",
        "replay",
        "workload",
        "--output",
        ".",
        "--history",
        "--keep-nodes",
    ]);
    command.args([
        "--nodes",
        &scenario.node_count.to_string(),
        "--network-seed",
        &seed.to_string(),
    ]);
    command.args(["--timeout-s", "120"]).current_dir(directory);
    command.args(scenario.replay.split_whitespace());
    let status = command
        .stdin(Stdio::null())
        .stdout(log.try_clone()?)
        .stderr(log)
        .status()?;
    Ok((!status.success())
        .then(|| format!("the replay failed ({status}); see {}", log_path.display())))
}

fn run_scenario(
    scenario: &Scenario,
    arguments: &Arguments,
) -> Result<(Vec<String>, Option<Report>)> {
    let directory = arguments.output_directory.join(&scenario.name);
    scenario.write_workload(arguments.seed, &directory.join("workload"))?;
    let mut failures = Vec::from_iter(run_replay(scenario, arguments.seed, &directory)?);
    let report = match check_outputs(&CheckInputs {
        directories: vec![directory.clone()],
        ..CheckInputs::default()
    }) {
        Err(_) if !failures.is_empty() => return Ok((failures, None)),
        report => report?,
    };
    fs::write(
        directory.join("check.json"),
        serde_json::to_string_pretty(&report)? + "\n",
    )?;
    failures.extend(describe_violations(&report));
    failures.extend(scenario.find_unmet_expectations(&report.statistics)?);
    failures.extend(find_lost_declarations(&directory)?);
    if failures.is_empty() && !arguments.keep {
        fs::remove_dir_all(directory.join("nodes"))?;
    }
    Ok((failures, Some(report)))
}

/// A scenario sends its declarations inside the claim period, so each must be accepted.
fn find_lost_declarations(directory: &Path) -> Result<Option<String>> {
    let path = directory.join("declarations.json");
    if !path.exists() {
        return Ok(None);
    }
    let summary: serde_json::Value = serde_json::from_slice(&fs::read(path)?)?;
    let (accepted, sent) = (&summary["accepted_count"], &summary["declaration_count"]);
    Ok((accepted != sent || sent == 0)
        .then(|| format!("{accepted} of {sent} declarations were accepted")))
}

fn format_outcomes(outcomes: &[Outcome]) -> String {
    let rows = outcomes.iter().map(
        |Outcome {
             name,
             failures,
             report,
         }| {
            let statistics = report
                .as_ref()
                .map(|report| report.statistics.clone())
                .unwrap_or_default();
            let get_count = |verdict| statistics.verdict_counts.get(verdict).copied().unwrap_or(0);
            let (accepted, unknown) = (get_count("accepted"), get_count("unknown"));
            [
                name.clone(),
                if failures.is_empty() {
                    "passed"
                } else {
                    "FAILED"
                }
                .to_owned(),
                accepted.to_string(),
                (statistics.verdict_counts.values().sum::<u64>() - accepted - unknown).to_string(),
                unknown.to_string(),
                statistics.on_time_uncounted_count.to_string(),
                statistics
                    .close_to_result_ms
                    .map_or("-".to_owned(), |time_ms| time_ms.to_string()),
            ]
        },
    );
    format_table(
        [
            "scenario",
            "outcome",
            "accepted",
            "refused",
            "unknown",
            "on_time_uncounted",
            "result_ms",
        ],
        rows,
    )
}
