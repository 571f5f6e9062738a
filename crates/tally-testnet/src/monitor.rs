//! Polls every node's status, apart from the client that sends the bids.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tally_client::{Client, RoundStatus, summarize_statuses};
use tally_protocol::api::{NodeStatus, Phase};
use tally_protocol::{Committee, NodeId, NodeSet, RoundId};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::get_wall_time_ms;
use crate::progress::Progress;

/// The time between two polls of the committee by all generators. Each poll goes to the next node.
const POLL_SPACING: Duration = Duration::from_millis(10);
/// The same for one generator, however many there are.
const MAX_POLL_SPACING: Duration = Duration::from_millis(50);

#[derive(Default)]
struct Observations {
    /// The statuses of the nodes that answered their latest poll.
    statuses: BTreeMap<NodeId, NodeStatus>,
    /// When each phase was first reported, in milliseconds since the Unix epoch.
    phase_times: BTreeMap<(RoundId, Phase), f64>,
    /// The nodes that have reported an outage hold of each round.
    hold_reporters: BTreeMap<RoundId, NodeSet>,
}

impl Observations {
    fn find_phase_time(&self, round: RoundId, phase: Phase) -> Option<f64> {
        self.phase_times
            .range((round, phase)..)
            .map(|(_, time)| *time)
            .reduce(f64::min)
    }
}

/// The latest status of each node, and when each phase began.
pub struct Monitor {
    client: Client,
    observations: watch::Sender<Observations>,
    _tasks: JoinSet<()>,
}

impl Monitor {
    /// Starts polling the nodes of `committee`. It stops when the monitor is dropped. The
    /// `monitor_count` generators of a replay share the rate of polls, which are load on the nodes.
    pub fn start(committee: &Committee, monitor_count: u32, progress: &Progress) -> Result<Self> {
        let spacing = MAX_POLL_SPACING.min(POLL_SPACING * monitor_count);
        let client = Client::new(committee.clone())?;
        let observations = watch::Sender::default();
        let mut tasks = JoinSet::new();
        for node in committee.nodes().iter() {
            tasks.spawn(poll_node(
                client.clone(),
                node,
                spacing,
                observations.clone(),
                progress.clone(),
            ));
        }
        Ok(Self {
            client,
            observations,
            _tasks: tasks,
        })
    }

    /// The client that polls.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Returns the statuses of the nodes that answered their latest poll.
    pub fn get_statuses(&self) -> Vec<NodeStatus> {
        self.observations
            .borrow()
            .statuses
            .values()
            .cloned()
            .collect()
    }

    /// Returns the nodes that answer and have caught up.
    pub fn get_ready_nodes(&self) -> NodeSet {
        let statuses = &self.observations.borrow().statuses;
        statuses
            .values()
            .filter(|status| !status.is_recovering)
            .map(|status| status.node)
            .collect()
    }

    /// Returns the current round, its phase and its close, if enough nodes answer.
    pub fn get_round_status(&self) -> Option<RoundStatus> {
        summarize_statuses(self.client.committee(), &self.get_statuses())
    }

    /// Returns when a node first reported `phase` of `round`, or anything later.
    pub fn find_phase_time(&self, round: RoundId, phase: Phase) -> Option<f64> {
        self.observations.borrow().find_phase_time(round, phase)
    }

    /// Returns whether a weak quorum, and so an honest node, has reported a hold of `round`.
    pub(crate) fn was_held(&self, round: RoundId) -> bool {
        let reporters = &self.observations.borrow().hold_reporters;
        let count = reporters.get(&round).map_or(0, |nodes| nodes.len());
        count >= self.client.committee().weak_quorum()
    }

    /// Waits until [`Self::find_phase_time`] has a value.
    pub async fn wait_for_phase(&self, round: RoundId, phase: Phase) -> f64 {
        let mut receiver = self.observations.subscribe();
        loop {
            if let Some(time_ms) = self.find_phase_time(round, phase) {
                return time_ms;
            }
            let _ = receiver.changed().await;
        }
    }

    /// Returns the leader according to the first of `nodes` that names one.
    pub(crate) async fn fetch_leader(&self, nodes: NodeSet) -> Option<NodeId> {
        let mut responses: FuturesUnordered<_> = nodes
            .iter()
            .map(|node| self.client.get_status(node))
            .collect();
        while let Some(response) = responses.next().await {
            if let Ok(NodeStatus {
                leader: Some(leader),
                ..
            }) = response
            {
                return Some(leader);
            }
        }
        None
    }
}

async fn poll_node(
    client: Client,
    node: NodeId,
    spacing: Duration,
    observations: watch::Sender<Observations>,
    progress: Progress,
) {
    let period = spacing * client.committee().node_count() as u32;
    let start = tokio::time::Instant::now() + spacing * u32::from(node.0);
    let mut interval = tokio::time::interval_at(start, period);
    interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
    loop {
        interval.tick().await;
        let response = client.get_status(node).await;
        observations.send_modify(|observations| {
            let Ok(status) = response else {
                return drop(observations.statuses.remove(&node));
            };
            let key = (status.round, status.phase);
            observations
                .phase_times
                .entry(key)
                .or_insert_with(get_wall_time_ms);
            if observations.phase_times.keys().next_back() == Some(&key) {
                progress.update_state(|state| {
                    state.phase = Some(status.phase);
                    state.delay_reason.clone_from(&status.delay_reason);
                });
            }
            if status.hold.is_some() {
                let reporters = observations.hold_reporters.entry(status.round);
                reporters.or_default().insert(node);
            }
            observations.statuses.insert(node, status);
        });
    }
}
