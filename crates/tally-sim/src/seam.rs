//! Carries the reports between a firm's coordinator and its shards' hosts, and starts the shards' replicas.

use std::sync::Arc;
use std::time::Duration;

use tally_crypto::Backend;
use tally_history::LogId;
use tally_protocol::{Certificate, Checkpoint, NodeId, VerifiedRound};
use tally_replica::{ControlReport, Driver, Envelope, Event, Message, ShardReport};

use crate::checker::require;

use crate::simulation::{Simulation, Task};
use crate::topology::HostId;
use crate::{Fault, Promise, Violation};

/// The one-way delay between two machines of a firm. Their link keeps the order.
const LINK_DELAY: Duration = Duration::from_micros(500);

pub(crate) enum SeamReport {
    Control(ControlReport),
    Shard(ShardReport),
}

/// One direction of a [`Seam`].
#[derive(Default)]
struct Channel<R> {
    /// The last report on this connection, and what the receiver decodes it as.
    sent: Option<(R, R)>,
    /// The last report that has arrived since the receiver's machine started.
    received: Option<R>,
    is_unread: bool,
}

impl<R: Clone + PartialEq> Channel<R> {
    /// Returns what arrives of `report`, unless it is the same as the last one. If the link `is_remote`,
    /// `transcode` encodes and decodes it, given both parts of [`Self::sent`].
    fn send<E>(
        &mut self,
        report: R,
        is_remote: bool,
        transcode: impl FnOnce(&R, Option<&R>, Option<&R>) -> Result<R, E>,
    ) -> Result<Option<R>, E> {
        let (sent, decoded) = self
            .sent
            .as_ref()
            .map(|(sent, decoded)| (sent, decoded))
            .unzip();
        if sent == Some(&report) {
            return Ok(None);
        }
        let received = match is_remote {
            true => transcode(&report, sent, decoded)?,
            false => report.clone(),
        };
        self.sent = Some((report, received.clone()));
        Ok(Some(received))
    }

    fn take_unread(&mut self) -> Option<R> {
        (self.received.clone()).filter(|_| std::mem::take(&mut self.is_unread))
    }

    fn receive(&mut self, report: R) {
        (self.received, self.is_unread) = (Some(report), true);
    }
}

/// What connects one shard's host to its firm's coordinator.
#[derive(Default)]
pub(crate) struct Seam {
    /// The number of connections that have broken. It discards the reports that were on them.
    generation: u64,
    control: Channel<ControlReport>,
    shard: Channel<ShardReport>,
}

impl Seam {
    pub(crate) fn control_report(&self) -> Option<&ControlReport> {
        self.control.received.as_ref()
    }

    fn disconnect(&mut self) {
        self.generation += 1;
        (self.control.sent, self.shard.sent) = (None, None);
    }
}

fn describe_error(id: HostId, error: impl std::fmt::Display) -> Violation {
    Violation {
        promise: Promise::HostContract,
        message: format!("a report on the link of node {id} cannot be decoded: {error}"),
    }
}

impl Simulation<'_> {
    /// Returns the shards' hosts whose seams end at `id`.
    fn list_seams(&self, id: HostId) -> Vec<HostId> {
        let hosts = self.seams.keys().copied();
        hosts
            .filter(|other| id == HostId::coordinator(other.node) || id == *other)
            .collect()
    }

    fn get_seam(&mut self, id: HostId) -> &mut Seam {
        self.seams.get_mut(&id).expect("id is a shard's host")
    }

    fn is_remote(&self, id: HostId) -> bool {
        self.scenario.get_machine_index(id.log) != 0
    }

    pub(crate) fn is_seam_connected(&self, id: HostId) -> bool {
        let is_cut = |fault: &Fault| matches!(fault, Fault::InternalPartition(nodes) if nodes.contains(id.node));
        [id, HostId::coordinator(id.node)].into_iter().all(|end| {
            self.hosts[end].is_running && !(self.is_remote(id) && self.has_fault(end.log, is_cut))
        })
    }

    /// Breaks the connections that a new fault cuts.
    pub(crate) fn disconnect_seams(&mut self) {
        for id in Vec::from_iter(self.seams.keys().copied()) {
            if !self.is_seam_connected(id) {
                self.get_seam(id).disconnect();
            }
        }
    }

    /// Forgets the reports that `id` had in memory.
    pub(crate) fn reset_seams(&mut self, id: HostId) {
        for shard_id in self.list_seams(id) {
            let seam = self.get_seam(shard_id);
            seam.disconnect();
            match id.log {
                LogId::Control => seam.shard.received = None,
                LogId::Shard(_) => seam.control.received = None,
            }
        }
    }

    /// Has the new replica of `id` read the latest reports.
    pub(crate) fn repeat_reports(&mut self, id: HostId) {
        for shard_id in self.list_seams(id) {
            match id.log {
                LogId::Control => self.get_seam(shard_id).shard.is_unread = true,
                LogId::Shard(_) => self.get_seam(shard_id).control.is_unread = true,
            }
        }
    }

    /// Gives the replica of `id` the reports that it has not read.
    pub(crate) fn read_reports(&mut self, id: HostId) {
        for shard_id in self.list_seams(id) {
            let seam = self.seams.get_mut(&shard_id).expect("it was listed");
            match (&mut self.hosts[id].replica, shard_id.log) {
                (Some(Driver::Control(replica)), LogId::Shard(shard)) => {
                    (seam.shard.take_unread().into_iter())
                        .for_each(|report| replica.handle_shard_report(shard, report))
                }
                (Some(Driver::Shard(replica)), _) => (seam.control.take_unread().into_iter())
                    .for_each(|report| replica.handle_report(report)),
                _ => {}
            }
        }
    }

    /// Sends the report of the replica of `id` on each connection that has not carried it.
    pub(crate) fn send_reports(&mut self, id: HostId) -> Result<(), Violation> {
        for shard_id in self.list_seams(id) {
            let report = match &self.hosts[id].replica {
                _ if !self.is_seam_connected(shard_id) => None,
                Some(Driver::Control(replica)) => {
                    self.transfer_control_report(shard_id, replica.get_control_report())?
                }
                Some(Driver::Shard(replica)) => {
                    self.transfer_shard_report(shard_id, replica.get_report())?
                }
                None => None,
            };
            if let Some(report) = report {
                let task = Task::Report(shard_id, self.seams[&shard_id].generation, report);
                let delay = LINK_DELAY * u32::from(self.is_remote(shard_id));
                self.queue.schedule_after(delay, task);
            }
        }
        Ok(())
    }

    fn transfer_control_report(
        &mut self,
        id: HostId,
        report: ControlReport,
    ) -> Result<Option<SeamReport>, Violation> {
        let (is_remote, committee) = (self.is_remote(id), self.committee.clone());
        let received =
            self.get_seam(id)
                .control
                .send(report, is_remote, |report, sent, decoded| {
                    ControlReport::decode(
                        report.encode(sent).concat().into(),
                        decoded,
                        &committee,
                        Backend::detect(),
                    )
                });
        Ok(received
            .map_err(|error| describe_error(id, error))?
            .map(SeamReport::Control))
    }

    fn transfer_shard_report(
        &mut self,
        id: HostId,
        report: ShardReport,
    ) -> Result<Option<SeamReport>, Violation> {
        let is_remote = self.is_remote(id);
        let received = self
            .get_seam(id)
            .shard
            .send(report, is_remote, |report, sent, decoded| {
                ShardReport::decode(report.encode(sent).concat().into(), decoded)
            });
        match received.map_err(|error| describe_error(id, error))? {
            Some(report) => Ok(self.forge_report(id, report)?.map(SeamReport::Shard)),
            None => Ok(None),
        }
    }

    pub(crate) fn receive_report(&mut self, id: HostId, generation: u64, report: SeamReport) {
        let seam = self.get_seam(id);
        if seam.generation != generation {
            return;
        }
        let receiver = match report {
            SeamReport::Control(report) => {
                seam.control.receive(report);
                id
            }
            SeamReport::Shard(report) => {
                seam.shard.receive(report);
                HostId::coordinator(id.node)
            }
        };
        self.schedule_poll(receiver, self.now());
    }

    /// Returns the round that the idle host `id` of a shard has to run: an unfinished one on its disk, or
    /// else its coordinator's. It stores the key of that round.
    pub(crate) fn find_shard_round(
        &mut self,
        id: HostId,
    ) -> Result<Option<Arc<VerifiedRound>>, Violation> {
        let (LogId::Shard(shard), disk) = (id.log, &self.hosts[id].disk) else {
            return Ok(None);
        };
        if let Some(certified) = disk.find_unfinished_round() {
            let round = VerifiedRound::new(&self.committee, certified);
            require!(
                Promise::HostContract,
                round.is_ok(),
                "node {id} has stored an invalid round"
            );
            return Ok(round.ok().map(Arc::new));
        }
        let report = self.seams[&id].control_report();
        let round = report.and_then(|report| report.find_shard_round(shard, &disk.checkpoints));
        let round = round.cloned();
        if let Some(round) = &round {
            self.hosts[id].disk.store_shard_key(round.id());
        }
        // The checks count a host without the open round as cut off, so only a fault may keep it from that.
        require!(
            Promise::HostContract,
            round.is_some() || !self.has_report_of_open_round(id),
            "node {id} does not start the open round of its coordinator"
        );
        Ok(round)
    }

    /// Returns whether the coordinator of the host `id` serves the open round, and `id` has its last report.
    fn has_report_of_open_round(&self, id: HostId) -> bool {
        let (channel, coordinator) = (
            &self.seams[&id].control,
            &self.hosts[HostId::coordinator(id.node)],
        );
        let served = (coordinator.replica.as_ref()).and_then(Driver::get_round);
        let rounds = served.zip(self.checker.find_open_round(id.log));
        let ended = self
            .find_slot_checkpoint(id)
            .map(|checkpoint| checkpoint.statement.round);
        rounds.is_some_and(|(served, open)| served.id() == open.id() && ended < Some(open.id()))
            && (channel.sent.as_ref())
                .is_some_and(|(_, last)| channel.received.as_ref() == Some(last))
    }

    /// Returns the latest checkpoint that the host `id` of a shard has stored or has from its coordinator.
    pub(crate) fn find_slot_checkpoint(&self, id: HostId) -> Option<&Certificate<Checkpoint>> {
        let reported = self.seams[&id]
            .control_report()
            .and_then(ControlReport::checkpoint);
        let checkpoints = self.hosts[id]
            .disk
            .checkpoints
            .last()
            .into_iter()
            .chain(reported);
        checkpoints.max_by_key(|checkpoint| checkpoint.statement.round)
    }

    /// Empties the inbox of the idle host `id`, and tells each peer that is in an ended round so.
    pub(crate) fn answer_heartbeats(&mut self, id: HostId) -> Result<(), Violation> {
        let find_sender = |event| match event {
            Event::Message(
                peer,
                Envelope {
                    round,
                    message: Message::Heartbeat(_),
                },
            ) => Some((peer, round)),
            _ => None,
        };
        let senders: Vec<(NodeId, _)> = self.hosts[id]
            .inbox
            .drain(..)
            .filter_map(find_sender)
            .collect();
        for (peer, round) in senders {
            if let Some(checkpoint) = self.hosts[id]
                .disk
                .checkpoints
                .last()
                .filter(|last| last.statement.round >= round)
            {
                let message = Message::Checkpoint(checkpoint.clone());
                self.transmit(id, peer.into(), Envelope { round, message })?;
            }
        }
        Ok(())
    }
}
