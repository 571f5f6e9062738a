//! The fault scenarios in `scenarios.toml`: a workload, faults, and what must come of them.

use std::path::Path;

use anyhow::{Context, Result, anyhow};
use clap::Parser;
use serde::Deserialize;
use tally_history::Statistics;
use tally_protocol::{NodeId, NodeSet};

use crate::workload::{GenerateOptions, generate_workload, parse_node_numbers};

/// The scenarios that are built in.
pub const BUILT_IN_SCENARIOS: &str = include_str!("../scenarios.toml");

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ScenarioFile {
    workload: String,
    #[serde(rename = "scenario")]
    scenarios: Vec<Scenario>,
}

/// One run. `docs/fault-testing.md` describes the fields.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    /// The name, which is also that of the output directory.
    pub name: String,
    /// The faults, in a sentence.
    pub description: String,
    /// The size of the committee.
    pub node_count: u8,
    /// Whether the round must publish a result. Otherwise it must not.
    pub has_result: bool,
    /// Further options of `tally testnet replay`.
    pub replay: String,
    workload: String,
    faults: String,
    offsets_ms: Vec<i64>,
    counts_bids_sent_before_ms: Option<i64>,
    min_result_ms: Option<i64>,
    share_signers: Option<String>,
    result_holders: Option<String>,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            name: String::new(),
            description: String::new(),
            node_count: 21,
            has_result: true,
            replay: String::new(),
            workload: String::new(),
            faults: String::new(),
            offsets_ms: Vec::new(),
            counts_bids_sent_before_ms: None,
            min_result_ms: None,
            share_signers: None,
            result_holders: None,
        }
    }
}

/// Lets a scenario's options replace the shared ones.
#[derive(Parser)]
#[command(name = "workload", no_binary_name = true, args_override_self = true)]
struct WorkloadArguments {
    #[command(flatten)]
    options: GenerateOptions,
}

/// Parses a scenario file. A scenario with `offsets_ms` becomes one per offset.
pub fn parse_scenarios(text: &str) -> Result<Vec<Scenario>> {
    let file: ScenarioFile = toml::from_str(text)?;
    let mut scenarios = Vec::new();
    for mut scenario in file.scenarios {
        let name = scenario.name.clone();
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'-';
        anyhow::ensure!(
            !name.is_empty() && name.bytes().all(is_allowed),
            "scenario name {name:?} must consist of letters, digits and hyphens"
        );
        scenario.workload = format!("{} {}", file.workload, scenario.workload);
        let create_variant = |offset_ms: Option<i64>| -> Result<_> {
            let suffix = offset_ms
                .map(|offset_ms| format!("{offset_ms:+}"))
                .unwrap_or_default();
            let faults = shift_faults(&scenario.faults, offset_ms.unwrap_or(0))?;
            Ok(Scenario {
                name: format!("{name}{suffix}"),
                faults,
                ..scenario.clone()
            })
        };
        let offsets = scenario.offsets_ms.iter().copied().map(Some);
        for offset_ms in offsets.chain(scenario.offsets_ms.is_empty().then_some(None)) {
            scenarios.push(create_variant(offset_ms).with_context(|| format!("scenario {name}"))?);
        }
    }
    Ok(scenarios)
}

/// Returns the content of `faults.csv`: `rows` with a header, all columns, and `offset_ms` added.
fn shift_faults(rows: &str, offset_ms: i64) -> Result<String> {
    let mut text = "at_ms,action,nodes,value,phase\n".to_owned();
    for row in rows.lines() {
        let (time, fields) = row.split_once(',').unwrap_or((row, ""));
        let time_ms: i64 = time
            .parse()
            .with_context(|| format!("at_ms of fault {row:?}"))?;
        let padding = ",".repeat(4usize.saturating_sub(row.matches(',').count()));
        text += &format!("{},{fields}{padding}\n", time_ms.saturating_add(offset_ms));
    }
    Ok(text)
}

impl Scenario {
    /// Writes the workload that `seed` gives, with `faults.csv`, to `directory`.
    pub fn write_workload(&self, seed: u64, directory: &Path) -> Result<()> {
        let arguments = WorkloadArguments::try_parse_from(self.workload.split_whitespace())?;
        generate_workload(&GenerateOptions {
            seed,
            ..arguments.options
        })?
        .write(directory)?;
        Ok(std::fs::write(directory.join("faults.csv"), &self.faults)?)
    }

    /// Returns the expectations that a run with `statistics` does not meet.
    pub fn find_unmet_expectations(&self, statistics: &Statistics) -> Result<Vec<String>> {
        let mut failures = Vec::new();
        let result_ms = statistics.close_to_result_ms;
        match (self.has_result, result_ms, self.min_result_ms) {
            (true, None, _) => failures.push("there is no result".to_owned()),
            (false, Some(_), _) => failures.push("there is a result; expected none".to_owned()),
            (_, Some(actual), Some(minimum)) if actual < minimum => {
                failures.push(format!(
                    "the result came at {actual} ms; expected {minimum} ms or later"
                ));
            }
            _ => {}
        }
        if !statistics.verdict_counts.contains_key("accepted") {
            failures.push("no bid was accepted".to_owned());
        }
        if let Some(count) = statistics
            .verdict_counts
            .get("unknown")
            .filter(|_| self.has_result)
        {
            failures.push(format!("{count} bids have no verdict"));
        }
        if let (Some((first_ms, _)), Some(limit_ms)) = (
            statistics.uncounted_interval_ms,
            self.counts_bids_sent_before_ms,
        ) && first_ms < limit_ms
        {
            failures.push(format!(
                "a bid sent at {first_ms} ms is uncounted; expected none before {limit_ms} ms"
            ));
        }
        let mut compare_nodes =
            |name, expected: &Option<String>, actual: &[NodeId]| -> Result<()> {
                let Some(text) = expected else { return Ok(()) };
                let expected =
                    parse_node_numbers(text).map_err(|cause| anyhow!("{name}: {cause}"))?;
                let actual: NodeSet = actual.iter().copied().collect();
                if actual != expected {
                    failures.push(format!("{name} is {actual:?}; expected {text}"));
                }
                Ok(())
            };
        compare_nodes(
            "share_signers",
            &self.share_signers,
            &statistics.share_signers,
        )?;
        compare_nodes(
            "result_holders",
            &self.result_holders,
            &statistics.result_holders,
        )?;
        Ok(failures)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Workload;

    #[test]
    fn built_in_scenarios_are_valid_workloads() {
        for scenario in parse_scenarios(BUILT_IN_SCENARIOS).unwrap() {
            let directory = tempfile::tempdir().unwrap();
            scenario.write_workload(1, directory.path()).unwrap();
            let workload = Workload::read(directory.path()).unwrap();
            assert_eq!(workload.faults.len(), scenario.faults.lines().count() - 1);
            // A run in which nothing happened meets no scenario's expectations.
            let failures = scenario
                .find_unmet_expectations(&Statistics::default())
                .unwrap();
            assert!(!failures.is_empty(), "{}", scenario.name);
        }
    }

    #[test]
    fn offsets_shift_the_faults_and_each_expectation_can_fail() {
        let text = "workload = ''\n[[scenario]]\nname = 'a'\noffsets_ms = [-5, 7]\nfaults = '10,kill,1'\n\
                    min_result_ms = 9\ncounts_bids_sent_before_ms = -9\nshare_signers = '1-2'";
        let scenarios = parse_scenarios(text).unwrap();
        let variants: Vec<_> = scenarios
            .iter()
            .map(|s| (&*s.name, s.faults.lines().nth(1)))
            .collect();
        assert_eq!(
            variants,
            [("a-5", Some("5,kill,1,,")), ("a+7", Some("17,kill,1,,"))]
        );

        let passing = Statistics {
            verdict_counts: [("accepted", 1)].into(),
            close_to_result_ms: Some(9),
            uncounted_interval_ms: Some((-9, -1)),
            share_signers: vec![NodeId(1), NodeId(2)],
            ..Statistics::default()
        };
        let failing = Statistics {
            verdict_counts: [("unknown", 1)].into(),
            close_to_result_ms: Some(8),
            uncounted_interval_ms: Some((-10, -1)),
            ..Statistics::default()
        };
        let count_failures = |statistics| {
            scenarios[0]
                .find_unmet_expectations(statistics)
                .unwrap()
                .len()
        };
        assert_eq!([&passing, &failing].map(count_failures), [0, 5]);
    }
}
