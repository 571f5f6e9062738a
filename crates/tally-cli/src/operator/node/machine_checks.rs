//! The part of `tally node check` about the firm's machines and their shards.

use tally_node::NodeSetup;
use tally_node::admin::{AdminStatus, MachineReport};

use crate::operator::checks::{Check, Severity};
use crate::operator::{format_shards, format_size};

/// Returns one check for each machine that `status` lists, unless the firm has one machine and one log.
pub fn check_machines(status: &AdminStatus, setup: &NodeSetup, expected_bytes: u64) -> Vec<Check> {
    let mut checks =
        Vec::from_iter(
            status
                .is_coordinator_connected
                .map(|is_connected| match is_connected {
                    true => Check::new("coordinator", Severity::Ok, "connected"),
                    false => Check::new(
                        "coordinator",
                        Severity::Warning,
                        "not connected, so this machine cannot join a new round",
                    ),
                }),
        );
    if !matches!(&status.machines[..], [only] if only.number == Some(1) && only.assigned_shards.is_empty())
    {
        let threshold = setup.committee.threshold();
        checks.extend(
            (status.machines.iter())
                .map(|machine| check_machine(machine, threshold, expected_bytes)),
        );
    }
    checks
}

fn check_machine(machine: &MachineReport, threshold: usize, expected_bytes: u64) -> Check {
    if let Some(fault) = machine.find_fault(threshold) {
        return Check::new("machine", Severity::Failure, fault);
    }
    let available_bytes = machine
        .status
        .as_ref()
        .and_then(|status| status.data_available_bytes);
    let (severity, state) = match available_bytes {
        _ if machine.number.is_none() => (
            Severity::Warning,
            "it joins the placement between rounds, once enough other firms are not moving shards"
                .to_owned(),
        ),
        _ if machine.is_catching_up() => (Severity::Warning, "it is catching up".to_owned()),
        None => (Severity::Warning, "its free space is unknown".to_owned()),
        Some(bytes) => (
            Check::judge_space("", bytes, expected_bytes).severity,
            format!("{} free", format_size(bytes)),
        ),
    };
    let (name, shards) = (machine.get_name(), format_shards(&machine.assigned_shards));
    Check::new(
        "machine",
        severity,
        format!("{name} runs {shards}; {state}"),
    )
}

/// Warns about slots on this machine's disk whose shards another machine has.
pub fn check_slots(setup: &NodeSetup) -> anyhow::Result<Option<Check>> {
    let shards = setup.list_unused_slots()?;
    let detail = format!(
        "another machine runs {}; retention deletes the old bids here, or once that machine is ready, delete each shard-N from both directories",
        format_shards(&shards)
    );
    Ok((!shards.is_empty()).then(|| Check::new("unused slots", Severity::Warning, detail)))
}
