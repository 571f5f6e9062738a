//! A replicated log of batches: peers, dissemination and consensus (replication.md, sections 2 and 3).
//!
//! It knows nothing of a round's stage. Its user passes a [`CloseView`], which says which batches of
//! submissions are timely. With the default view none is, so the log holds only records.

mod entries;
mod outbox;
mod quorum;

use std::sync::Arc;

use tally_protocol::{NodeId, NodeSet};

pub(crate) use self::entries::{EntryQueue, Position};
pub(crate) use self::outbox::EncodedRecord;
use self::outbox::Outbox;
use self::quorum::Connectivity;
use crate::close_view::CloseView;
use crate::consensus::Consensus;
use crate::context::Context;
use crate::mempool::Mempool;
use crate::peers::{OwnState, Peers};
use crate::{ArrivalMessage, Batch, BatchId, Event, Message, Now, StoredState};

/// The number of stored records that one job reads at a start.
const RECORDS_PER_JOB: usize = 16;

/// A job's result: stored records, or `None` for an unreadable one.
pub(crate) struct LoadedRecords(Vec<(BatchId, Option<Arc<Batch>>)>);

pub(crate) struct Log {
    pub peers: Peers,
    pub mempool: Mempool,
    pub consensus: Consensus,
    pub entries: EntryQueue,
    pub connectivity: Connectivity,
    outbox: Outbox,
    /// The peers that were silent until this poll.
    reconnected: NodeSet,
    /// The records of an earlier run that are not read yet, newest first.
    unloaded_records: Vec<BatchId>,
    is_loading_records: bool,
}

impl Log {
    pub fn new(context: &mut Context, stored: &StoredState) -> Self {
        let mut mempool = Mempool::new(&stored.batches);
        let consensus = Consensus::new(context, &mut mempool, &stored.commits, &stored.votes);
        mempool.restore_unordered(context, &stored.batches, &stored.announcements);
        let records = stored.batches.iter().rev().filter(|id| id.kind.is_none());
        Self {
            peers: Peers::default(),
            mempool,
            consensus,
            entries: EntryQueue::default(),
            connectivity: Connectivity::default(),
            outbox: Outbox::default(),
            reconnected: NodeSet::default(),
            unloaded_records: records.copied().collect(),
            is_loading_records: false,
        }
    }

    /// Whether the node has applied the log once since its start.
    pub fn is_ready(&self) -> bool {
        self.connectivity.is_ready
    }

    /// Whether every committed block has been applied.
    pub fn is_idle(&self) -> bool {
        self.entries.is_empty()
    }

    /// Whether the node is ready and idle, so that its ledgers are not at an old state.
    pub fn is_current(&self) -> bool {
        self.is_ready() && self.is_idle()
    }

    /// Whether a record that an earlier run stored is not read yet.
    pub fn is_loading_records(&self) -> bool {
        self.is_loading_records
    }

    /// Returns whether this node has the log that its peers had at its start. After a timeout it is
    /// ready without that.
    pub fn has_reported_blocks(&self) -> bool {
        self.is_ready() && self.consensus.height() >= self.consensus.reported_height()
    }

    /// Returns the log's part of this node's heartbeats.
    pub fn create_own_state(&mut self, context: &Context) -> OwnState {
        OwnState {
            height: self.consensus.height(),
            is_recovering: self.consensus.is_recovering() || context.has_stalled_directory(),
            credit: self.mempool.grant_credit(context, &self.peers),
            ..OwnState::default()
        }
    }

    /// Handles `event` if it is about a link or the disk, and otherwise returns it. It drops a message
    /// whose sender is no peer.
    pub fn handle_event(&mut self, context: &mut Context, now: Now, event: Event) -> Option<Event> {
        context.now = now;
        match event {
            Event::Message(peer, _) if !context.peers().contains(peer) => {}
            Event::Message(peer, ref envelope) => {
                self.peers.handle_activity(context, peer, envelope.round);
                return Some(event);
            }
            Event::Disconnected(peer) => self.peers.handle_disconnect(peer),
            Event::Synced {
                directory,
                write_count,
            } => context.handle_synced(directory, write_count),
            Event::BatchUnreadable(id) => self.mempool.handle_unreadable(context, id),
            Event::ReadsStalled(is_stalled) => context.has_stalled_reads = is_stalled,
            event => return Some(event),
        }
        None
    }

    /// Handles `message`, or returns it if it is not for a log. `get_view` returns the current view.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        get_view: impl FnOnce(&Context) -> CloseView,
        peer: NodeId,
        message: Message,
    ) -> Option<Message> {
        let Self {
            peers,
            mempool,
            consensus,
            outbox,
            ..
        } = self;
        match message {
            Message::Heartbeat(heartbeat) => peers.handle_heartbeat(context, peer, heartbeat),
            Message::Batch(batch) => {
                let is_new_record = batch.record().is_some() && !mempool.contains(&batch.id());
                mempool.handle_batch(context, &get_view(context), peers, peer, batch.clone());
                if is_new_record && mempool.contains(&batch.id()) {
                    outbox.forward_large_record(context, mempool, peer, batch);
                }
            }
            Message::Acknowledge(message) => {
                mempool.handle_acknowledgement(context, &get_view(context), peer, &message)
            }
            Message::Offer(offer) => {
                mempool.handle_offer(context, &get_view(context), peer, &offer)
            }
            Message::Arrival(ArrivalMessage::Announce(announcement)) => {
                mempool.sign_announcement(context, &get_view(context), peer, announcement)
            }
            Message::Arrival(ArrivalMessage::Readmit(batches)) => {
                mempool.handle_readmissions(context, &get_view(context), peer, &batches)
            }
            Message::Fetch {
                mut ids,
                with_hints,
            } => {
                outbox.decline_request(context, peer, &mut ids);
                mempool.handle_fetch(context, peer, &ids, with_hints)
            }
            Message::Missing(ids) => mempool.handle_missing(context, peers, peer, &ids),
            Message::Consensus(message) => consensus.handle_message(context, peer, message),
            Message::GetCommit(height) => consensus.handle_commit_request(peer, height),
            Message::Commit(commit) => consensus.handle_commit(context, mempool, commit),
            Message::GetRecoveryReport(nonce) => {
                consensus.send_recovery_report(context, peer, nonce)
            }
            Message::RecoveryReport(report) => {
                consensus.handle_recovery_report(context, peer, report)
            }
            message => return Some(message),
        }
        None
    }

    /// Takes a job's `records`, and returns the readable ones.
    pub fn handle_records(&mut self, context: &Context, records: LoadedRecords) -> Vec<Arc<Batch>> {
        self.is_loading_records = false;
        let mut batches = Vec::new();
        for (id, batch) in records.0 {
            match batch {
                Some(batch) => batches.push(batch),
                None => self.mempool.handle_unreadable(context, id),
            }
        }
        (batches.iter()).for_each(|batch| self.add_record(context, batch));
        batches
    }

    fn add_record(&mut self, context: &Context, batch: &Batch) {
        if let Some(record) = batch.record() {
            self.outbox.add_record(context, batch.id(), record);
            self.entries.add_record(batch.id(), record);
        }
    }

    /// Updates which peers are live, and reads further records of an earlier run.
    pub fn start_poll(&mut self, context: &mut Context) {
        self.reconnected = self.peers.update_liveness(context);
        if !self.is_loading_records && !self.unloaded_records.is_empty() {
            self.is_loading_records = true;
            let start = self.unloaded_records.len().saturating_sub(RECORDS_PER_JOB);
            let ids = self.unloaded_records.split_off(start);
            context.run_job("load_records", move |source, _| {
                let ids = ids.into_iter().rev();
                LoadedRecords(ids.map(|id| (id, source.read_batch(&id))).collect())
            });
        }
    }

    /// Returns the next batch whose write has been synced.
    pub fn take_synced(&mut self, context: &mut Context, view: &CloseView) -> Option<Arc<Batch>> {
        let batch = self.mempool.take_synced(context, view)?;
        self.add_record(context, &batch);
        (self.outbox).push_large_record(context, &self.mempool, self.peers.live(), &batch);
        Some(batch)
    }

    /// Acknowledges and orders batches, and appends the committed blocks to [`Self::entries`].
    pub fn order_batches(&mut self, context: &mut Context) {
        let (mempool, peers) = (&mut self.mempool, &self.peers);
        mempool.send_acknowledgements(context, peers, self.reconnected);
        (self.consensus).decide_blocks(context, mempool, peers, self.reconnected);
        for block in self.consensus.take_ordered_blocks() {
            for id in self.entries.add_block(block) {
                mempool.require(context, id);
            }
        }
    }

    /// Publishes the records of this poll, and requests missing batches. While `are_workers_busy`,
    /// new submissions wait at their origins.
    pub fn exchange_batches(
        &mut self,
        context: &mut Context,
        view: &CloseView,
        are_workers_busy: bool,
    ) {
        self.outbox.publish_records(context, &mut self.mempool);
        (self.mempool).fetch_missing(context, view, &self.peers, are_workers_busy);
    }
}
