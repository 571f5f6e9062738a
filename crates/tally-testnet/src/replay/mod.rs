//! Replays a workload against a local or a running committee.

mod crowd;
mod declarations;
mod merge;
mod options;
mod output;
mod prepare;
mod round;
mod schedule;
mod send;
mod traces;

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use tally_protocol::api::{NodeStatus, Phase};
use tally_protocol::{Manifest, NodeSet, PublishedResult, RoundId};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::deployment::Deployment;
use crate::history::{HISTORY_FILE_NAME, RowEvidence, create_history, write_inventories};
use crate::local::{FaultInjector, LocalCommittee, NodeStorage, NodeUsage};
use crate::monitor::Monitor;
use crate::progress::{Progress, Stage};
use crate::run::{ARCHIVE_FILE_NAME, Run, RunRecord};
use crate::summary::Summary;
use crate::timeline::{Liveness, Timeline};
use crate::workload::Workload;
use crate::{get_wall_time_ms, lock_mutex, sleep_until_wall_time};
use crowd::Crowd;
pub use crowd::{ClientMode, CrowdOptions};
pub use declarations::DeclarationOptions;
pub use merge::merge_runs;
pub use options::ReplayOptions;
pub use output::LOG_DIRECTORY_NAME;
use prepare::ScheduledSubmission;
use round::POLL_INTERVAL;
pub use round::{Exchange, RoundOptions};
use schedule::{PreparedRound, Scheduler};
use send::{Sender, create_clients};
use traces::Traces;

/// The context of an error of the committee, as opposed to one of the input.
#[derive(Debug, thiserror::Error)]
#[error("the replay did not finish")]
pub struct ReplayAborted;

/// The verified result and its delay after the close in ms, if this generator downloads it.
type ResultDownload = Option<(Arc<PublishedResult>, f64)>;

/// How long to wait for a further verdict, or for the archive, after the result.
const VERDICT_TIMEOUT: Duration = Duration::from_secs(30);

/// The number of timeouts after which a log that grows without a result counts as stalled.
const MAX_TIMEOUT_COUNT: u32 = 12;

/// Replays `workload`, checks the promises and writes the output files.
pub async fn replay_workload(
    workload: Arc<Workload>,
    options: &ReplayOptions,
    progress: &Progress,
) -> Result<(Run, Summary)> {
    let run = record_run(&workload, options, progress).await?;
    progress.set_stage(Stage::Checking);
    let directory = options.output_directory.clone();
    let finish = move || {
        let archive_path = Some(directory.join(ARCHIVE_FILE_NAME)).filter(|path| path.exists());
        let summary = output::finish_run(&workload, &run, archive_path.as_deref(), &directory)?;
        Ok((run, summary))
    };
    tokio::task::spawn_blocking(finish).await?
}

/// Replays `workload`, and writes only the inputs of [`merge_runs`].
pub async fn replay_without_checks(
    workload: Arc<Workload>,
    options: &ReplayOptions,
    progress: &Progress,
) -> Result<()> {
    let run = record_run(&workload, options, progress).await?;
    let directory = &options.output_directory;
    output::write_merge_inputs(&run, options.downloads_publications(), directory)
        .with_context(|| format!("cannot write to {}", directory.display()))
}

async fn record_run(
    workload: &Arc<Workload>,
    options: &ReplayOptions,
    progress: &Progress,
) -> Result<Run> {
    options.crowd.validate()?;
    crate::local::raise_open_file_limit();
    let running = options
        .committee_directory
        .as_deref()
        .map(Deployment::load)
        .transpose()?;
    let process_count = running.as_ref().map_or(
        options.local.processes_per_node,
        Deployment::get_max_process_count,
    );
    let manifest = options.round.create_manifest(workload, process_count)?;
    let directory = options.output_directory.clone();
    output::clear_output_directory(&directory)?;
    let (mut local, deployment) = match running {
        Some(deployment) => {
            if !workload.faults.is_empty() {
                progress.add_message("faults.csv is not applied to a running committee".into());
            }
            (None, deployment)
        }
        None => {
            let local = start_local_committee(workload, options)?;
            let deployment = local.deployment().clone();
            (Some(local), deployment)
        }
    };
    let members = &deployment.committee.file().members;
    if options.crowd.is_separate()
        && members
            .iter()
            .any(|member| member.api_url.starts_with("http:"))
    {
        progress.add_message(
            "the API is cleartext, so no TLS handshake is measured: use `testnet init --tls`"
                .into(),
        );
    }
    let observed_committee = local
        .as_ref()
        .map_or(&deployment.committee, LocalCommittee::direct_committee);
    let monitor = Monitor::start(observed_committee, options.get_generator().count, progress)?;
    let replay = Replay {
        workload,
        options,
        progress,
        exchange: Exchange {
            deployment: &deployment,
            monitor: &monitor,
        },
        shard_count: manifest.shard_count.get().into(),
        local: local.as_ref(),
        injector: local
            .as_ref()
            .map(|local| FaultInjector::new(local, &monitor, progress)),
        close_time_ms: watch::Sender::new(None),
        pending_fault_count: watch::Sender::new(0),
    };
    let mut run = replay.run(&manifest).await.context(ReplayAborted)?;
    drop(replay);
    drop(monitor);
    if let Some(local) = &mut local {
        run.record.node_usage = local.stop();
        if options.records_history {
            write_inventories(&deployment, run.round.id(), &directory)?;
        }
    }
    Ok(run)
}

fn start_local_committee(workload: &Workload, options: &ReplayOptions) -> Result<LocalCommittee> {
    let mut local_options = options.local.clone();
    local_options.uses_tls |= options.crowd.is_separate();
    local_options
        .overrides
        .insert(0, options.round.get_policy_settings()?);
    let parent = options
        .node_directory
        .as_ref()
        .unwrap_or(&options.output_directory)
        .clone();
    std::fs::create_dir_all(&parent)
        .with_context(|| format!("cannot create {}", parent.display()))?;
    let storage = if options.keep_nodes {
        NodeStorage::Persistent(parent.join("nodes"))
    } else {
        NodeStorage::Temporary(parent)
    };
    let log_directory = options.output_directory.join(LOG_DIRECTORY_NAME);
    LocalCommittee::start(&local_options, &workload.faults, storage, &log_directory)
}

fn serves_result(status: &NodeStatus, round_id: RoundId) -> bool {
    (status.round, status.phase) >= (round_id, Phase::Claiming)
        && !status.missing_archives.contains(&round_id)
}

async fn wait_until(condition: impl Fn() -> bool) {
    while !condition() {
        sleep(POLL_INTERVAL).await;
    }
}

struct Replay<'a> {
    workload: &'a Arc<Workload>,
    options: &'a ReplayOptions,
    progress: &'a Progress,
    exchange: Exchange<'a>,
    shard_count: usize,
    local: Option<&'a LocalCommittee>,
    injector: Option<FaultInjector<'a>>,
    /// Set when the schedule is fixed, which releases the faults that are relative to the close.
    close_time_ms: watch::Sender<Option<f64>>,
    pending_fault_count: watch::Sender<usize>,
}

impl Replay<'_> {
    async fn run(&self, manifest: &Manifest) -> Result<Run> {
        let (committee, generator) = (
            &self.exchange.deployment.committee,
            self.options.get_generator(),
        );
        let row_count = self
            .workload
            .rows
            .iter()
            .filter(|row| generator.contains(row.carrier))
            .count();
        self.progress
            .update_state(|state| state.row_count = row_count);

        let node_count = self
            .local
            .map_or(committee.threshold(), |_| committee.node_count());
        let phases = match generator.number {
            1 => &[Phase::AwaitingManifest][..],
            _ => &[Phase::KeyGeneration, Phase::Bidding],
        };
        let start = self.exchange.wait_for_committee(node_count, phases);
        let round_id = self.supervise_setup(async { Ok(start.await) }).await?;
        let apply_faults = async {
            let Some(injector) = &self.injector else {
                return Ok(());
            };
            let faults = &self.workload.faults;
            injector
                .apply_faults(
                    faults,
                    round_id,
                    &self.close_time_ms,
                    &self.pending_fault_count,
                )
                .await
        };
        let scheduler = Scheduler {
            exchange: &self.exchange,
            round_id,
            workload: self.workload,
            options: &self.options.round,
            generator,
            crowd: self.options.crowd,
            preparation_s: self.options.preparation_s,
            local_node_count: self.local.map_or(0, |local| local.get_usage().len()),
            progress: self.progress,
        };
        let run_round = async {
            let prepared = self
                .supervise_setup(scheduler.prepare_round(manifest))
                .await?;
            self.run_schedule(prepared).await
        };
        tokio::select! {
            biased;
            Err(error) = apply_faults => Err(error),
            result = run_round => result,
        }
    }

    async fn supervise_setup<T>(&self, setup: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            result = setup => result,
            error = self.wait_for_setup_failure() => Err(error),
        }
    }

    /// Returns when a node crashes, or when the setup makes no progress within the timeout.
    async fn wait_for_setup_failure(&self) -> anyhow::Error {
        let mut deadline = Instant::now() + self.options.get_timeout();
        let mut previous_count = 0;
        loop {
            sleep(POLL_INTERVAL).await;
            if let Some(Err(error)) = self.local.map(LocalCommittee::check_processes) {
                return error;
            }
            let state = self.progress.update_state(|state| state.clone());
            let is_waiting_for_start = state
                .close_time_ms
                .is_some_and(|time| time > get_wall_time_ms());
            if state.prepared_count > previous_count || is_waiting_for_start {
                previous_count = state.prepared_count;
                deadline = Instant::now() + self.options.get_timeout();
            }
            if Instant::now() > deadline {
                let ready_count = self.exchange.monitor.get_ready_nodes().len();
                let phase = state
                    .phase
                    .map_or("unknown".to_owned(), |phase| format!("{phase:?}"));
                let reason = state
                    .delay_reason
                    .as_deref()
                    .unwrap_or("no node reports a delay");
                let seconds = self.options.timeout_s;
                return anyhow!(
                    "timeout after {seconds} s: {ready_count} nodes are ready, phase {phase} ({reason})"
                );
            }
        }
    }

    async fn run_schedule(&self, prepared: PreparedRound) -> Result<Run> {
        let PreparedRound {
            round,
            submissions,
            close_time,
            key_generation_ms,
            encryption_ms,
        } = prepared;
        let (monitor, close_time_ms) = (self.exchange.monitor, close_time.0 as f64);
        self.close_time_ms.send_replace(Some(close_time_ms));
        let clients = create_clients(&self.exchange.deployment.committee, &submissions)?;
        if self.shard_count > 1 && self.options.crowd.is_separate() {
            // Separate clients start with these, as after `tally committee update`.
            _ = clients[0].download_placements().await;
            clients[0].load_placements().await;
        }
        let crowd = self.options.crowd.is_separate().then(|| {
            let (options, generator) = (self.options.crowd, self.options.get_generator());
            Crowd::start(
                options,
                self.workload,
                &round,
                generator,
                close_time,
                &clients[0],
            )
        });
        let row_count = self.progress.update_state(|state| state.row_count);
        let sender = Sender {
            evidence: Arc::new(Mutex::new(self.create_evidence())),
            clients,
            separate_clients: crowd
                .as_ref()
                .map(|crowd| crowd.clients.clone())
                .unwrap_or_default(),
            round: round.clone(),
            close_time,
            outcomes: Arc::new(Mutex::new(HashMap::with_capacity(row_count))),
            traces: Traces::new(close_time),
            progress: self.progress.clone(),
        };
        let result = self.send_until_result(&sender, submissions).await?;
        if let Some(actual) = self.exchange.find_close_time(round.id()) {
            ensure!(
                actual == close_time,
                "the close moved from {close_time} to {actual}"
            );
        }

        let stop_ms = get_wall_time_ms() - close_time_ms;
        let is_certified = result.is_some();
        let (result, close_to_result_ms) = result.flatten().unzip();
        let crowd = match crowd {
            Some(crowd) => Some(
                crowd
                    .finish(VERDICT_TIMEOUT * u32::from(is_certified))
                    .await,
            ),
            None => None,
        };
        let find_phase_time =
            |phase| Some(monitor.find_phase_time(round.id(), phase)? - close_time_ms);
        let mut record = RunRecord {
            close_time,
            generator: self.options.get_generator(),
            clock_skew_ms: self.local.map_or(self.options.clock_skew_ms, |_| 0),
            max_rtt_ms: self.local.map_or(0, |_| self.options.local.rtt.max_ms),
            key_generation_ms,
            encryption_ms,
            close_to_closed_set_ms: find_phase_time(Phase::Decrypting),
            close_to_certified_ms: find_phase_time(Phase::Claiming),
            close_to_result_ms,
            was_held: monitor.was_held(round.id()),
            liveness: self.get_liveness(),
            delay_reason: self
                .progress
                .update_state(|state| state.delay_reason.clone()),
            timelines: Vec::new(),
            archive_error: None,
            node_usage: Vec::new(),
            crowd,
        };
        let outcomes = sender.list_outcomes(self.workload.rows.len());
        if is_certified && let Some(duration_ms) = self.options.declarations.declare_ms {
            self.declare_bids(&round, &outcomes, &sender.clients, duration_ms)
                .await?;
            wait_until(|| *self.pending_fault_count.borrow() == 0).await;
        }
        record.timelines = self.get_timelines();
        if result.is_some() && !self.options.skip_archive && record.generator.number == 1 {
            let download = self.download_archive(round.id()).await;
            record.archive_error = download.err().map(|error| format!("{error:#}"));
        }
        let run = Run {
            record,
            round,
            outcomes,
            result,
        };
        (sender.traces).write(self.workload, &run, &self.options.output_directory)?;
        if self.options.records_history {
            self.write_history(&run, &sender, stop_ms).await?;
        }
        Ok(run)
    }

    async fn write_history(&self, run: &Run, sender: &Sender, stop_ms: f64) -> Result<()> {
        let (monitor, close_time_ms) = (self.exchange.monitor, run.record.close_time.0 as f64);
        if run.result.is_some() {
            self.wait_for_lagging_nodes(run.round.id()).await;
        }
        let has_limited_links =
            self.options.crowd.is_separate() || self.options.local.node_mbit.is_some();
        let mut history = create_history(
            self.workload,
            run,
            &lock_mutex(&sender.evidence),
            stop_ms,
            has_limited_links,
        );
        let round_id = run.round.id();
        history.result_holders = self.find_result_holders(round_id).await;
        let end_time_ms = monitor.find_phase_time(round_id.next(), Phase::AwaitingManifest);
        history.claim_period_end_ms = end_time_ms.map(|time| (time - close_time_ms) as i64);
        history.write(&self.options.output_directory.join(HISTORY_FILE_NAME))?;
        Ok(())
    }

    /// Sends `submissions`. Returns `None` unless a result is certified in time.
    async fn send_until_result(
        &self,
        sender: &Sender,
        submissions: Vec<ScheduledSubmission>,
    ) -> Result<Option<ResultDownload>> {
        let (monitor, round) = (self.exchange.monitor, &sender.round);
        let close_time_ms = sender.close_time.0 as f64;
        let result = std::sync::OnceLock::new();
        let fetch_result = async {
            monitor.wait_for_phase(round.id(), Phase::Claiming).await;
            let mut download = None;
            if self.options.downloads_publications() {
                let client = &sender.clients[0];
                let published = client.wait_for_result(round, Duration::MAX).await?;
                download = Some((Arc::new(published), get_wall_time_ms() - close_time_ms));
            }
            result.get_or_init(|| download);
            anyhow::Ok(())
        };
        let send_and_wait = async {
            // Its own task keeps the schedule while this one verifies the result.
            let mut dispatcher = JoinSet::new();
            dispatcher.spawn(sender.clone().send_submissions(submissions));
            let mut tasks = dispatcher
                .join_next()
                .await
                .transpose()?
                .unwrap_or_default();
            sleep_until_wall_time(close_time_ms).await;
            let is_declaring = self.options.declarations.declare_ms.is_some();
            tokio::select! {
                () = self.wait_for_result(round.manifest(), || result.get().is_some()) => {}
                // The remaining faults then hit the claim period.
                () = wait_until(|| result.get().is_some()), if is_declaring => {}
            }
            if result.get().is_some() {
                while let Ok(Some(_)) = timeout(VERDICT_TIMEOUT, tasks.join_next()).await {}
            }
            anyhow::Ok(())
        };
        tokio::select! {
            Err(error) = fetch_result => return Err(error),
            result = send_and_wait => result?,
        }
        Ok(result.into_inner())
    }

    fn create_evidence(&self) -> Vec<RowEvidence> {
        let evidence_count = if self.options.records_history {
            self.workload.rows.len()
        } else {
            0
        };
        vec![RowEvidence::default(); evidence_count]
    }

    async fn find_result_holders(&self, round_id: RoundId) -> NodeSet {
        let statuses = self
            .exchange
            .monitor
            .client()
            .get_statuses()
            .await
            .into_iter();
        let holders = statuses.filter(|(_, status)| {
            status
                .as_ref()
                .is_ok_and(|status| serves_result(status, round_id))
        });
        holders.map(|(node, _)| node).collect()
    }

    /// Gives every connected node the time to get the result and to erase its secrets.
    async fn wait_for_lagging_nodes(&self, round_id: RoundId) {
        let committee = &self.exchange.deployment.committee;
        let expected = self
            .injector
            .as_ref()
            .map_or(committee.nodes(), |injector| {
                injector
                    .get_coordinator_conditions()
                    .find_quorum(committee.threshold())
                    .unwrap_or_default()
            });
        let is_lagging = |status: &NodeStatus| {
            expected.contains(status.node) && !serves_result(status, round_id)
        };
        let deadline = Instant::now() + VERDICT_TIMEOUT;
        while self.exchange.monitor.get_statuses().iter().any(is_lagging)
            && Instant::now() < deadline
        {
            sleep(POLL_INTERVAL).await;
        }
        sleep(tally_history::ERASURE_TIMEOUT).await;
    }

    /// Returns the faults so far of each process index that has a log, or nothing if they are unknown.
    fn get_timelines(&self) -> Vec<Timeline> {
        let timelines = self.injector.iter().flat_map(FaultInjector::get_timelines);
        timelines.take(self.shard_count).collect()
    }

    /// Returns what the promises say about a result under the faults that are in force.
    fn get_liveness(&self) -> Liveness {
        let Some(local) = self.local else {
            return Liveness::Required;
        };
        let committee = &self.exchange.deployment.committee;
        let statuses = self.exchange.monitor.get_statuses();
        // A node erases its shares once it has the result.
        let without_share = statuses
            .iter()
            .filter(|status| !status.has_key_share && status.phase < Phase::Claiming);
        let without_share: NodeSet = without_share.map(|status| status.node).collect();
        let usage = local.get_usage();
        let keys_time_ms = self
            .exchange
            .monitor
            .find_phase_time(committee.file().first_round, Phase::Bidding);
        let groups = self
            .get_timelines()
            .into_iter()
            .zip(usage.chunks(committee.node_count()));
        let get_group_liveness = |(index, (timeline, usage)): (usize, (Timeline, &[NodeUsage]))| {
            let usage = committee.nodes().iter().zip(usage);
            let crashed = usage.filter(|(_, usage)| usage.failure.is_some());
            timeline.get_liveness(
                committee,
                crashed.map(|(node, _)| node).collect(),
                // Only coordinators have key shares.
                if index == 0 {
                    without_share
                } else {
                    NodeSet::default()
                },
                keys_time_ms.unwrap_or(f64::MAX),
            )
        };
        let liveness = groups.enumerate().map(get_group_liveness).max();
        liveness.unwrap_or(Liveness::Required)
    }

    /// Waits for the last fault, and then for the result for as long as one can be expected. The
    /// timeout restarts whenever the committee advances, since an overloaded one is only slow.
    async fn wait_for_result(&self, manifest: &Manifest, has_result: impl Fn() -> bool) {
        // Without a quorum, this is ample time for a result that must not appear.
        let observation_time = 2 * manifest.grace() + Duration::from_secs(6);
        let (mut last_fault_time, mut last_advance_time) = (Instant::now(), Instant::now());
        let mut previous_position = None;
        loop {
            sleep(POLL_INTERVAL).await;
            let statuses = self.exchange.monitor.get_statuses();
            let position = statuses
                .iter()
                .map(|status| (status.height, status.accepted_bid_count))
                .max();
            if position > previous_position {
                (previous_position, last_advance_time) = (position, Instant::now());
            }
            if *self.pending_fault_count.borrow() > 0 {
                (last_fault_time, last_advance_time) = (Instant::now(), Instant::now());
                continue;
            }
            let limit = match self.get_liveness() {
                Liveness::Required => self.options.get_timeout(),
                Liveness::Possible => self.options.get_timeout().min(6 * observation_time),
                Liveness::Impossible => observation_time,
            };
            if has_result()
                || last_advance_time.elapsed() > limit
                || last_fault_time.elapsed() > MAX_TIMEOUT_COUNT * limit
            {
                return;
            }
        }
    }

    async fn download_archive(&self, round_id: RoundId) -> Result<()> {
        self.progress.set_stage(Stage::Downloading);
        let path = self.options.output_directory.join(ARCHIVE_FILE_NAME);
        let stopped_nodes = self
            .injector
            .as_ref()
            .map_or_else(NodeSet::default, |injector| {
                let running_nodes = injector.get_coordinator_conditions().get_running_nodes();
                self.exchange
                    .deployment
                    .committee
                    .nodes()
                    .difference(running_nodes)
            });
        let report_size = |size| {
            self.progress
                .update_state(|state| state.archive_size = size)
        };
        let client = self.exchange.monitor.client();
        let key = Some(&self.exchange.deployment.exchange_key);
        // A node that was just restarted serves the archive once it has caught up.
        let deadline = Instant::now() + VERDICT_TIMEOUT;
        loop {
            match client
                .download_archive(round_id, key, &path, stopped_nodes, report_size)
                .await
            {
                Ok(_) => return Ok(()),
                Err(error) if Instant::now() > deadline => return Err(error.into()),
                Err(_) => sleep(Duration::from_millis(500)).await,
            }
        }
    }
}
