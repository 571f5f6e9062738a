//! Records a replay for the history checker, and checks an output directory with it.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use rayon::prelude::*;
use tally_client::Verdict;
use tally_history::{
    Archive, CheckOptions, History, Inventory, NodeState, ProcessState, Report, SendRecord,
    Timeline, Upload, check_promises,
};
use tally_node::NodeConfig;
use tally_protocol::key_file::read_key_file;
use tally_protocol::{Committee, Manifest, NodeId, Reason, RoundId, Timestamp};

use crate::conditions::Conditions;
use crate::deployment::{Deployment, NODE_CONFIG_FILE_NAME, get_process_name, read_committee};
use crate::run::{ARCHIVE_FILE_NAME, RowOutcome, Run};
use crate::timeline::Timeline as AppliedTimeline;
use crate::workload::{Anchor, Fault, NodeName, Workload};

/// The name of the clients' history in an output directory.
pub const HISTORY_FILE_NAME: &str = "history";
/// The name of the directory with one inventory per process.
pub const INVENTORY_DIRECTORY_NAME: &str = "inventories";

/// An upload to a running node without faults is taken to arrive within this time.
const UPLOAD_TIMEOUT_MS: i64 = 990;
/// A node is taken to listen this long after its start.
const START_TIMEOUT_MS: i64 = 10_000;
/// A node is taken to judge an upload within this time of acknowledging it.
const ADMISSION_DELAY_MS: i64 = 250;

/// What the history needs of one row beyond its outcome.
#[derive(Clone, Debug, Default)]
pub(crate) struct RowEvidence {
    pub(crate) verdict: Option<Verdict>,
    /// It is empty until every row of the submission has a verdict.
    pub(crate) uploads: Vec<tally_client::Upload>,
}

fn list_states(conditions: &Conditions) -> Vec<NodeState> {
    let states = conditions.iter().map(|(_, node)| NodeState {
        process: node.process,
        unreachable_peers: conditions.find_nodes(|peer| peer.side != node.side),
        added_delay_ms: node.added_rtt_ms,
        clock_offset_ms: node.clock_offset_ms,
        data_loss_count: node.data_loss_count,
        has_lost_keys: node.has_lost_keys,
        ..NodeState::default()
    });
    states.collect()
}

/// Returns the send of row `index`, without its uploads. An unanswered one ends at `stop_ms`.
pub(crate) fn create_send(
    workload: &Workload,
    index: usize,
    outcome: &RowOutcome,
    stop_ms: f64,
) -> SendRecord {
    let row = &workload.rows[index];
    SendRecord {
        id: outcome.bid_id,
        carrier: row.carrier,
        lane: row.lane,
        step: workload.get_step(index),
        defect: row.kind.is_invalid().then_some(Reason::InvalidProof),
        sent_at_ms: outcome.sent_at_ms.floor() as i64,
        ended_at_ms: outcome.answer.map_or(stop_ms, |answer| answer.at_ms).ceil() as i64,
        uploads: Vec::new(),
    }
}

/// Returns `applied`, timed from `close_time`.
fn convert_timeline(applied: &AppliedTimeline, close_time: Timestamp) -> Timeline {
    let mut timeline = Timeline::default();
    for (time_ms, conditions) in &applied.changes {
        timeline.add_change(
            (time_ms - close_time.0 as f64) as i64,
            list_states(conditions),
        );
    }
    timeline
}

/// Gives `history` the faults in `timelines`, one per process index, timed from `close_time`.
pub(crate) fn set_timelines(
    history: &mut History,
    timelines: &[AppliedTimeline],
    close_time: Timestamp,
) {
    let convert = |applied| convert_timeline(applied, close_time);
    history.timeline = timelines.first().map(convert).unwrap_or_default();
    if timelines.len() > 1 {
        let shard_count = Manifest::MAX_SHARDS.into();
        history.shard_timelines = timelines
            .iter()
            .cycle()
            .take(shard_count)
            .map(convert)
            .collect();
    }
}

/// Returns the latest arrival of an upload to `node`, or `None` if its process may still be starting.
fn estimate_arrival_ms(timeline: &Timeline, node: NodeId, sent_at_ms: i64) -> Option<i64> {
    let is_starting = (timeline.get_states(node, &(sent_at_ms - START_TIMEOUT_MS..=sent_at_ms)))
        .any(|state| state.process == ProcessState::Killed);
    let states = timeline.get_states(node, &(sent_at_ms..=0));
    let added_delay_ms = states.map(|state| state.added_delay_ms).max().unwrap_or(0);
    (!is_starting).then(|| sent_at_ms + UPLOAD_TIMEOUT_MS + i64::from(added_delay_ms))
}

/// Returns the history of `run`, whose clients stopped at `stop_ms` and which ends now. With
/// `has_limited_links`, only a node's response shows when an upload had arrived.
pub(crate) fn create_history(
    workload: &Workload,
    run: &Run,
    evidence: &[RowEvidence],
    stop_ms: f64,
    has_limited_links: bool,
) -> History {
    let (round, close_time_ms) = (&run.round, run.record.close_time.0 as f64);
    let mut history = History::new(
        round.committee(),
        round.id(),
        round.certified().manifest.clone(),
    );
    history.set_round(round);
    set_timelines(&mut history, &run.record.timelines, run.record.close_time);
    for (index, (outcome, evidence)) in run.outcomes.iter().zip(evidence).enumerate() {
        let Some(outcome) = outcome else { continue };
        let mut send = create_send(workload, index, outcome, stop_ms);
        let convert_time = |delay: std::time::Duration| send.sent_at_ms + delay.as_millis() as i64;
        let convert_upload = |upload: &tally_client::Upload| Upload {
            latest_arrival_ms: (upload.acknowledged_after.or(upload.answered_after))
                .map(|delay| convert_time(delay) + ADMISSION_DELAY_MS),
            ..Upload::not_before(upload.node, convert_time(upload.sent_after))
        };
        send.uploads = evidence.uploads.iter().map(convert_upload).collect();
        if let Some(upload) = send.uploads.first_mut().filter(|_| !has_limited_links) {
            let timeline = history.get_timeline(history.get_carrier_log(send.carrier));
            upload.latest_arrival_ms = estimate_arrival_ms(timeline, upload.node, send.sent_at_ms)
                .or(upload.latest_arrival_ms);
        }
        history.add_send(send, evidence.verdict.as_ref().unwrap_or(&Verdict::Unknown));
    }
    history.closed_set_ms = run
        .record
        .close_to_closed_set_ms
        .map(|time_ms| time_ms.ceil() as i64);
    let result = run.record.close_to_result_ms.zip(run.result.as_ref());
    history.result = result.map(|(time_ms, result)| (time_ms as i64, result.certificate.statement));
    history.end_ms = (crate::get_wall_time_ms() - close_time_ms) as i64;
    history
}

/// Returns the inventory of `round` of the node that the file at `config_path` configures.
pub fn take_inventory(config_path: &Path, round: RoundId) -> Result<Inventory> {
    let config = NodeConfig::load(config_path)?;
    let describe_failure = |path: &Path| format!("cannot read {}", path.display());
    let text = fs::read_to_string(&config.committee)
        .with_context(|| describe_failure(&config.committee))?;
    let committee = Committee::from_toml(&text)?;
    let identity_path = config.identity_path();
    let identity = match &config.coordinator {
        Some(coordinator) => coordinator.public_key,
        None => read_key_file(&identity_path)
            .with_context(|| describe_failure(&identity_path))?
            .public_key(),
    };
    let node = committee
        .find_node(&identity)
        .context("the node is not in the committee")?;
    Inventory::take(
        &committee,
        round,
        node,
        &config.key_directory,
        &config.data_directory,
    )
}

/// Writes the inventory of every process of a stopped local committee to `output_directory`.
pub(crate) fn write_inventories(
    deployment: &Deployment,
    round: RoundId,
    output_directory: &Path,
) -> Result<()> {
    let directory = output_directory.join(INVENTORY_DIRECTORY_NAME);
    fs::create_dir_all(&directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let list_processes =
        |node| (0..deployment.count_processes(node)).map(move |index| (node, index));
    let processes = Vec::from_iter(deployment.committee.nodes().iter().flat_map(list_processes));
    processes.into_par_iter().try_for_each(|(node, index)| {
        let config_path = deployment
            .get_process_directory(node, index)
            .join(NODE_CONFIG_FILE_NAME);
        let name = get_process_name(node, index);
        take_inventory(&config_path, round)?.write(&directory.join(format!("node-{name}")))
    })
}

/// Returns the timeline of each process index under `faults`, which another tool applied at exactly
/// their times. Times are relative to the close.
fn create_timelines(
    faults: &[Fault],
    node_count: usize,
    process_count: usize,
) -> Result<Vec<AppliedTimeline>> {
    let mut timelines = vec![AppliedTimeline::new(Conditions::new(node_count)); process_count];
    for fault in faults {
        let names = fault.action.get_names();
        ensure!(
            fault.anchor == Anchor::Close && !names.contains(&NodeName::Leader),
            "the fault at {} ms names a phase or the leader; expected times after the close and node numbers",
            fault.at_ms
        );
        let is_absent = |name: &&NodeName| matches!(name, NodeName::Process(_, index) if usize::from(*index) >= process_count);
        if let Some(name) = names.iter().find(is_absent) {
            bail!(
                "the faults name process {name}, but there are only {process_count} inventories a node"
            );
        }
        for (index, timeline) in timelines.iter_mut().enumerate() {
            let result =
                timeline.add_action(fault.at_ms as f64, &fault.action.select_process(index));
            result.map_err(|cause| anyhow!(cause))?;
        }
    }
    Ok(timelines)
}

/// What [`check_outputs`] reads.
#[derive(Clone, Debug, Default)]
pub struct CheckInputs {
    /// The output directory of each load generator.
    pub directories: Vec<PathBuf>,
    /// Inventories besides those in the output directories.
    pub inventory_paths: Vec<PathBuf>,
    /// The faults, if the replay did not apply them.
    pub faults: Option<Vec<Fault>>,
    /// What the checks may assume.
    pub options: CheckOptions,
}

/// Checks every promise against what replays with `--history` wrote.
pub fn check_outputs(inputs: &CheckInputs) -> Result<Report> {
    let (first, others) = inputs
        .directories
        .split_first()
        .context("there is no output directory")?;
    let committee = read_committee(first)?;
    let read_history = |directory: &Path| {
        History::read(&directory.join(HISTORY_FILE_NAME))
            .context("expected the output of a replay with --history")
    };
    let mut history = read_history(first)?;
    others
        .iter()
        .try_for_each(|directory| history.merge(read_history(directory)?))?;

    let find_paths = |name| {
        inputs
            .directories
            .iter()
            .map(move |d| d.join(name))
            .filter(|path| path.exists())
    };
    let mut paths = inputs.inventory_paths.clone();
    for directory in find_paths(INVENTORY_DIRECTORY_NAME) {
        let entries = fs::read_dir(&directory).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let entries = entries.with_context(|| format!("cannot read {}", directory.display()))?;
        paths.extend(entries.iter().map(fs::DirEntry::path));
    }
    ensure!(
        !paths.is_empty(),
        "there is no inventory; run `tally testnet inventory` for each node"
    );
    let inventories = paths
        .iter()
        .map(|path| Inventory::read(path))
        .collect::<Result<Vec<_>>>()?;
    if let Some(faults) = &inputs.faults {
        let node_count = committee.node_count();
        let process_count = inventories.len().div_ceil(node_count);
        let timelines = create_timelines(faults, node_count, process_count)?;
        set_timelines(&mut history, &timelines, Timestamp(0));
    }
    let archive = find_paths(ARCHIVE_FILE_NAME)
        .next()
        .map(|path| Archive::read(&path, &committee));
    check_promises(
        &committee,
        &history,
        &inventories,
        archive.transpose()?.as_ref(),
        inputs.options,
    )
}

#[cfg(test)]
mod tests {
    use tally_history::ProcessState::{Killed, Running};

    use super::*;
    use crate::workload::{Action, NodeAction};

    #[test]
    fn restart_is_in_the_timeline_and_leaves_later_arrivals_unknown() {
        let fault = Fault {
            anchor: Anchor::Close,
            at_ms: -462,
            action: Action::Nodes(NodeAction::Restart, vec![NodeName::Number(NodeId(1))]),
        };
        let timeline =
            convert_timeline(&create_timelines(&[fault], 4, 1).unwrap()[0], Timestamp(0));
        let list_processes = |number| {
            let states = timeline.get_states(NodeId(number), &(-577..=0));
            Vec::from_iter(states.map(|state| state.process))
        };
        assert_eq!(list_processes(1), [Running, Killed, Running]);
        assert!(!list_processes(2).contains(&Killed));
        for (number, sent_at_ms, expected) in [
            (1, -1_500, Some(-510)),
            (1, -400, None),
            (2, -400, Some(590)),
        ] {
            assert_eq!(
                estimate_arrival_ms(&timeline, NodeId(number), sent_at_ms),
                expected
            );
        }
    }
}
