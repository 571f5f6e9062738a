//! Carriers' clients, and the part of a node that serves them. Each carrier runs the production
//! state machines as a page does: one [`Watch`], and one [`Transfer`] each time that it sends.
//!
//! | Module | Job |
//! |---|---|
//! | [`driver`] | Polls the state machines, and gives them their responses and timeouts. |
//! | [`connections`] | Carries requests and responses, after a handshake. |
//! | [`api`] | A node's API thread, on which handshakes and requests cost processor time. |
//! | [`misrouting`] | Gives some uploads also to the wrong shard. |
//! | [`status`] | Answers status requests and long polls. |

mod api;
mod connections;
mod driver;
mod misrouting;
mod status;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tally_client::{
    DeliveryOptions, ItemReport, NodeHealth, Operation, Transfer, Verdict, Watch, decode_round,
};
use tally_history::LogId;
use tally_protocol::encoding::encode_versioned;
use tally_protocol::{ItemKind, NodeId, RoundId, RoundStatus, Submission, VerifiedRound};
use tally_replica::RequestId;

use self::api::{Api, Output};
use self::connections::{Connection, Handshake};
use self::driver::{Driver, OperationId, PendingRequest};
use crate::checker::require;
use crate::fixture::{get_round_id, to_wall_time};
use crate::simulation::{Simulation, Task};
use crate::topology::{HostId, MachineId};
use crate::workload::Intent;
use crate::{Promise, Report, Violation};

const ROUND_RETRY_DELAY: Duration = Duration::from_millis(40);
/// That of the page.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(3_600);

pub(crate) enum CarrierTask {
    /// Start the client and download the round unless that is done, then act.
    Start {
        round_index: usize,
        carrier_index: u32,
        intent: Option<Intent>,
    },
    Poll(OperationId),
    Timeout(RequestId),
    /// The client's first TLS message arrives at the node.
    ArriveHandshake(Handshake),
    /// The node's reply arrives at the client.
    FinishHandshake(Handshake),
    /// The request arrives at its node.
    Arrive(RequestId),
    /// The API thread has spent the time of its current work. The number is its `crash_count`.
    FinishWork(MachineId, u64),
    /// The host looks for long polls to answer.
    CheckStatus(HostId),
    /// The node has the next part of a response.
    Write(RequestId, Output),
    /// That part arrives at the client.
    Read(RequestId, Output),
}

/// One carrier's client. It stays open from its first round on.
struct Client {
    health: NodeHealth,
    watch: Driver<Watch>,
    /// The last status that `watch` has accepted.
    status: Option<RoundStatus>,
    /// The last round that it has downloaded, and the last that `watch` has been given.
    round: Option<Arc<VerifiedRound>>,
    watched_round: Option<RoundId>,
    connections: BTreeMap<MachineId, Connection>,
}

/// The submissions that a carrier sends at one time.
struct Upload {
    carrier_index: u32,
    transfer: Driver<Transfer>,
    /// The log of the shard of the key that has signed them.
    log: LogId,
    /// Indices into [`Carriers::submissions`].
    submission_indices: Range<usize>,
    /// The only node that gets them until the set is closed, so that failover hides no lost bid.
    pinned_node: Option<NodeId>,
}

/// What a client knows about one submission.
pub(crate) struct SentSubmission {
    pub(crate) submission: Submission,
    /// Empty until the end of the run.
    pub(crate) items: Vec<ItemReport>,
    pub(crate) started_at: Duration,
    /// When its delivery was last active.
    pub(crate) polled_at: Duration,
    /// Whether only one node gets its uploads.
    pub(crate) is_pinned: bool,
    /// The number of items without a final verdict.
    undecided_count: usize,
}

#[derive(Default)]
pub(crate) struct Carriers {
    clients: BTreeMap<u32, Client>,
    /// The number of times that each carrier has yet to send bids.
    unsent_counts: BTreeMap<u32, usize>,
    uploads: Vec<Upload>,
    submissions: Vec<SentSubmission>,
    request_count: u64,
    requests: BTreeMap<RequestId, PendingRequest>,
    /// The requests that no client has sent, with their rounds.
    misrouted_requests: BTreeMap<RequestId, RoundId>,
    apis: BTreeMap<MachineId, Api>,
}

impl Carriers {
    pub(crate) fn is_idle(&self) -> bool {
        (self.uploads.iter()).all(|upload| upload.transfer.operation.next_wakeup().is_none())
    }

    /// Returns every submission with its verdicts, and adds them to `report`.
    pub(crate) fn into_submissions(mut self, report: &mut Report) -> Vec<SentSubmission> {
        for upload in self.uploads {
            let reports = upload.transfer.operation.into_reports();
            for (index, delivery) in upload.submission_indices.zip(reports) {
                self.submissions[index].items = delivery.items;
            }
        }
        let is_accepted = |item: &ItemReport| matches!(item.verdict, Verdict::Accepted(_));
        let first_unaccepted = self.submissions.iter().find(|sent| {
            sent.submission.header().kind == ItemKind::Bid && !sent.items.iter().all(is_accepted)
        });
        report.first_unaccepted_bid_time = first_unaccepted.map(|sent| sent.started_at);
        self.submissions
    }

    fn get_client(&mut self, carrier_index: u32) -> &mut Client {
        (self.clients.get_mut(&carrier_index)).expect("the carrier's client has started")
    }

    fn get_api(&mut self, machine: MachineId) -> &mut Api {
        self.apis.entry(machine).or_default()
    }
}

impl Simulation<'_> {
    pub(crate) fn run_carrier_task(&mut self, task: CarrierTask) -> Result<(), Violation> {
        match task {
            CarrierTask::Start {
                round_index,
                carrier_index,
                intent,
            } => self.start_intent(round_index, carrier_index, intent)?,
            CarrierTask::Poll(operation) => self.handle_wakeup(operation),
            CarrierTask::Timeout(id) => self.handle_timeout(id)?,
            CarrierTask::ArriveHandshake(handshake) => self.accept_connection(handshake),
            CarrierTask::FinishHandshake(handshake) => self.finish_handshake(handshake),
            CarrierTask::Arrive(id) => self.receive_request(id),
            CarrierTask::FinishWork(machine, crash_count) => {
                self.finish_work(machine, crash_count)?
            }
            CarrierTask::CheckStatus(host) => self.check_status(host),
            CarrierTask::Write(id, output) => self.queue_output(id, output),
            CarrierTask::Read(id, output) => self.read_output(id, output),
        }
        Ok(())
    }

    fn schedule_carrier_task(&mut self, delay: Duration, task: CarrierTask) {
        self.queue.schedule_after(delay, Task::Carrier(task));
    }

    /// Has a carrier act at `time`. Without an `intent`, it only starts to follow the round.
    pub(crate) fn schedule_intent(
        &mut self,
        time: Duration,
        round_index: usize,
        carrier_index: u32,
        intent: impl Into<Option<Intent>>,
    ) {
        let intent = intent.into();
        *self
            .carriers
            .unsent_counts
            .entry(carrier_index)
            .or_default() += usize::from(matches!(intent, Some(Intent::Bid(_))));
        let task = CarrierTask::Start {
            round_index,
            carrier_index,
            intent,
        };
        self.queue.schedule_at(time, Task::Carrier(task));
    }

    fn start_intent(
        &mut self,
        round_index: usize,
        carrier_index: u32,
        intent: Option<Intent>,
    ) -> Result<(), Violation> {
        *self
            .carriers
            .unsent_counts
            .entry(carrier_index)
            .or_default() -= usize::from(matches!(intent, Some(Intent::Bid(_))));
        let record = self.checker.get_round(get_round_id(round_index));
        let (Some(round), has_ended) = (record.round.clone(), record.checkpoint.is_some()) else {
            return Ok(());
        };
        if !self.carriers.clients.contains_key(&carrier_index) {
            self.start_client(carrier_index);
        }
        let known_round = self.carriers.get_client(carrier_index).round.as_ref();
        let is_known = known_round.is_some_and(|known| known.id() >= round.id());
        if has_ended {
            self.progress_time = self.progress_time.max(self.now());
        } else if !is_known {
            if !self.download_round(round.id())? {
                let time = self.now() + ROUND_RETRY_DELAY;
                self.schedule_intent(time, round_index, carrier_index, intent);
                return Ok(());
            }
            self.carriers.get_client(carrier_index).round = Some(Arc::clone(&round));
        }
        if let Some(intent) = intent {
            let submissions = self.create_submissions(&round, carrier_index, intent);
            self.start_upload(round_index, &round, carrier_index, submissions);
        }
        self.poll_operation(OperationId::Watch(carrier_index));
        Ok(())
    }

    fn start_client(&mut self, carrier_index: u32) {
        let now = self.now();
        // Malicious nodes are the first choice of more than their share of the carriers.
        let malicious = self.scenario.malicious.choose(&mut self.random);
        let first_node =
            (malicious.map(|(node, _)| *node)).filter(|_| self.random.random_bool(0.3));
        let health = loop {
            let health = NodeHealth::new(&self.committee, self.random.random());
            if first_node.is_none_or(|node| health.rank_nodes(now)[0] == node) {
                break health;
            }
        };
        let client = Client {
            health,
            watch: Driver::new(Watch::for_page(&self.committee, now, to_wall_time(now, 0))),
            status: None,
            round: None,
            watched_round: None,
            connections: BTreeMap::new(),
        };
        self.carriers.clients.insert(carrier_index, client);
        self.report.client_count += 1;
    }

    fn start_upload(
        &mut self,
        round_index: usize,
        round: &Arc<VerifiedRound>,
        carrier_index: u32,
        submissions: Vec<Submission>,
    ) {
        let Some(first) = submissions.first() else {
            return;
        };
        let now = self.now();
        let log = LogId::select(&first.header().carrier, round.shard_count());
        if log != LogId::Control && round.authenticate(first).is_ok() {
            self.misroute_submission(log, first);
        }
        let is_faulty = self.scenario.rounds[round_index].has_faulty_carriers;
        let is_pinned =
            is_faulty && round.authenticate(first).is_ok() && self.random.random_bool(0.4);
        let health = &self.carriers.get_client(carrier_index).health;
        let pinned_node = is_pinned.then(|| health.rank_nodes(now)[0]);
        let first_index = self.carriers.submissions.len();
        for submission in &submissions {
            self.report.payload_size += submission.bytes().len() as u64;
            self.carriers.submissions.push(SentSubmission {
                submission: submission.clone(),
                items: Vec::new(),
                started_at: now,
                polled_at: now,
                is_pinned,
                undecided_count: submission.header().item_ids.len(),
            });
        }
        let options = DeliveryOptions {
            timeout: TRANSFER_TIMEOUT,
            ..DeliveryOptions::default()
        };
        let mut transfer = Transfer::new(&self.committee, submissions, now, options);
        let upload_index = self.carriers.uploads.len();
        if upload_index.is_multiple_of(2) || round.shard_count().get() > 1 {
            transfer.set_round(round);
        }
        self.carriers.uploads.push(Upload {
            carrier_index,
            transfer: Driver::new(transfer),
            log,
            submission_indices: first_index..self.carriers.submissions.len(),
            pinned_node,
        });
        self.poll_operation(OperationId::Transfer(upload_index));
    }

    /// Asks a random node for the round, and returns whether the client accepts the reply.
    fn download_round(&mut self, round_id: RoundId) -> Result<bool, Violation> {
        let node = HostId::coordinator(self.choose_node());
        let served = self.hosts[node]
            .replica
            .as_ref()
            .and_then(|replica| replica.get_round());
        let Some(served) = served.filter(|round| round.id() == round_id) else {
            return Ok(false);
        };
        let Some(forged) = self.forge_round(node, served.certified())? else {
            return Ok(true);
        };
        let decoded = decode_round(&self.committee, round_id, &encode_versioned(&forged));
        require!(
            Promise::P6,
            decoded.is_err(),
            "a client accepts the keys that node {node} forged"
        );
        Ok(false)
    }
}
