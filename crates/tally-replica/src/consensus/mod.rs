//! Orders batch ids with Tendermint, as implemented by Malachite, with a quorum of exactly
//! `threshold` (replication.md, section 3).
//!
//! This module authenticates messages, holds back proposals until their batches are available, and
//! moves from height to height. A proposal is never declared invalid: it just gets no prevote.

mod catch_up;
mod chain;
mod engine;
mod malachite;
mod recovery;
mod timeouts;
mod wal;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tally_protocol::encoding::{decode_versioned, encode_versioned};
use tally_protocol::{Digest, NodeId, NodeSet, Signed};

use self::catch_up::CatchUp;
use self::chain::{Chain, is_valid_commit};
use self::engine::{Engine, Environment};
use self::recovery::Recovery;
use self::wal::{Record, Wal, verify_view};
use crate::consensus_types::{
    Block, BlockProposal, Commit, ConsensusMessage, RecoveryReport, Vote, VoteKind,
};
use crate::context::{Context, PATH_TARGET, WriteTicket};
use crate::mempool::Mempool;
use crate::peers::Peers;
use crate::timer::Timer;
use crate::{BatchId, Message, Write};

/// The number of one peer's messages that wait for their height. The oldest is dropped.
const MAX_QUEUED_MESSAGES: usize = 32;
const MAX_FUTURE_VIEWS: u32 = 10;
const REBROADCAST_INTERVAL: Duration = Duration::from_millis(200);

/// The batches that a block orders for the first time.
pub(crate) struct OrderedBlock {
    pub height: u64,
    pub id: Digest,
    pub batches: Vec<BatchId>,
    /// The write of the block's commit.
    pub ticket: WriteTicket,
}

pub(crate) struct Consensus {
    chain: Chain,
    log: Wal,
    recovery: Recovery,
    catch_up: CatchUp,
    /// The next height, once recovery is complete.
    engine: Option<Engine>,
    /// Unchecked messages for the next height or later ones.
    queues: BTreeMap<NodeId, VecDeque<ConsensusMessage>>,
    /// Per view, the latest authentic proposal whose batches are not known to be available.
    waiting_proposals: BTreeMap<u32, Signed<BlockProposal>>,
    next_rebroadcast: Option<Duration>,
    ordered_blocks: Vec<OrderedBlock>,
}

impl Consensus {
    pub fn new(
        context: &mut Context,
        mempool: &mut Mempool,
        commits: &[Bytes],
        votes: &[Bytes],
    ) -> Self {
        let (log, repeated_commits) = Wal::load(votes);
        let mut consensus = Self {
            chain: Chain::new(context),
            recovery: Recovery::new(context, log.get_forgotten_height()),
            log,
            catch_up: CatchUp::default(),
            engine: None,
            queues: BTreeMap::new(),
            waiting_proposals: BTreeMap::new(),
            next_rebroadcast: None,
            ordered_blocks: Vec::new(),
        };
        // A gap left by a corrupt record is filled by records that were appended later.
        let mut commits: Vec<Commit> = commits
            .iter()
            .filter_map(|bytes| decode_versioned(bytes).ok())
            .collect();
        commits.sort_by_key(|commit| commit.certificate.statement.height);
        for commit in commits {
            if let Some(commit) = consensus.chain.trim_commit(commit) {
                consensus.extend_chain(context, mempool, commit, WriteTicket::default());
            }
        }
        consensus.log.forget_committed(consensus.height());
        for commit in repeated_commits {
            if let Some(commit) = consensus.chain.trim_commit(commit) {
                consensus.commit(context, mempool, commit);
            }
        }
        consensus
    }

    /// The number of committed blocks.
    pub fn height(&self) -> u64 {
        self.chain.height()
    }

    pub fn double_voters(&self) -> tally_protocol::NodeSet {
        self.log.double_voters
    }

    pub fn is_recovering(&self) -> bool {
        !self.recovery.is_complete()
    }

    /// The highest height that a peer had committed when this node started.
    pub fn reported_height(&self) -> u64 {
        self.recovery.committed_height
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.engine
            .as_ref()
            .map(|engine| engine.get_leader(engine.view()))
    }

    /// Returns the ids of the blocks that [`Self::take_ordered_blocks`] would return.
    pub fn get_ordered_block_ids(&self) -> Vec<Digest> {
        self.ordered_blocks.iter().map(|block| block.id).collect()
    }

    pub fn take_ordered_blocks(&mut self) -> Vec<OrderedBlock> {
        std::mem::take(&mut self.ordered_blocks)
    }

    pub fn handle_message(&mut self, context: &Context, peer: NodeId, message: ConsensusMessage) {
        let is_bounded = match &message {
            ConsensusMessage::Proposal(proposal) => {
                proposal.statement.block.batches.len() <= Block::MAX_BATCHES
            }
            ConsensusMessage::Vote(_) => true,
            ConsensusMessage::Polka(polka) => {
                polka.signatures.len() == context.committee().threshold()
            }
            ConsensusMessage::ViewChange { votes, .. } => {
                votes.len() <= context.committee().node_count()
            }
        };
        if is_bounded && message.height() > self.height() {
            let queue = self.queues.entry(peer).or_default();
            if queue.len() == MAX_QUEUED_MESSAGES {
                queue.pop_front();
            }
            queue.push_back(message);
        }
    }

    pub fn handle_commit(&mut self, context: &mut Context, mempool: &mut Mempool, commit: Commit) {
        if let Some(commit) = self.chain.trim_commit(commit)
            && is_valid_commit(context.committee(), context.round, &commit.certificate)
        {
            self.commit(context, mempool, commit);
            self.catch_up.handle_progress(context);
        }
    }

    pub fn handle_commit_request(&mut self, peer: NodeId, height: u64) {
        self.catch_up.handle_request(peer, height);
    }

    pub fn send_recovery_report(&mut self, context: &mut Context, peer: NodeId, nonce: u64) {
        self.log.flush(context);
        let report = recovery::create_report(context, &self.chain, &self.log, peer, nonce);
        context.send(peer, Message::RecoveryReport(report));
    }

    pub fn handle_recovery_report(
        &mut self,
        context: &Context,
        peer: NodeId,
        report: RecoveryReport,
    ) {
        self.recovery
            .handle_report(context, &mut self.log, peer, report);
    }

    fn commit(&mut self, context: &mut Context, mempool: &mut Mempool, commit: Commit) {
        let ticket = context.write(Write::Commit(encode_versioned(&commit).into()));
        let view = commit.certificate.statement.view;
        for block in &commit.blocks {
            let batches = block
                .batches
                .iter()
                .map(|id| id.digest.to_string()[..8].to_owned());
            tracing::debug!(target: PATH_TARGET, height = block.height, view, author = block.author.0, batches = %Vec::from_iter(batches).join(","), "ordered");
        }
        self.log.handle_commit(context, ticket, &commit);
        self.extend_chain(context, mempool, commit, ticket);
        self.engine = None;
        self.waiting_proposals.clear();
        self.next_rebroadcast = None;
    }

    fn extend_chain(
        &mut self,
        context: &Context,
        mempool: &mut Mempool,
        commit: Commit,
        ticket: WriteTicket,
    ) {
        let parents = commit.blocks.iter().skip(1).map(|block| block.parent);
        for (block, id) in commit
            .blocks
            .iter()
            .zip(parents.chain(commit.certificate.statement.block))
        {
            let batches = mempool.mark_ordered(block);
            self.ordered_blocks.push(OrderedBlock {
                height: block.height,
                id,
                batches,
                ticket,
            });
        }
        self.chain.append(context.committee(), commit);
    }

    pub fn decide_blocks(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        peers: &Peers,
        reconnected: NodeSet,
    ) {
        if self.is_recovering() {
            self.recovery
                .collect_reports(context, reconnected, self.chain.height());
        }
        while !self.is_recovering()
            && let Some(commit) = self.run_height(context, mempool, peers)
        {
            self.commit(context, mempool, commit);
        }
        self.catch_up.send_replies(context, &self.chain);
        self.catch_up
            .request_commits(context, peers, self.chain.height());
    }

    /// Feeds the engine whatever is ready, and returns the block if it decides one.
    fn run_height(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        peers: &Peers,
    ) -> Option<Commit> {
        let Self {
            chain,
            log,
            recovery,
            engine,
            queues,
            waiting_proposals,
            next_rebroadcast,
            ..
        } = self;
        let height = chain.height() + 1;
        let environment = &mut Environment {
            context,
            log,
            recovery,
        };
        let engine = engine.get_or_insert_with(|| {
            let leaders = chain.get_leaders(environment.context.committee());
            Engine::start(environment, height, leaders)
        });

        let mut messages = take_due_messages(queues, height);
        loop {
            // A commit with this node's precommit must not reach the data directory before the
            // precommit reaches the key directory. An old copy of the data would then lose both.
            if engine.is_decided_with(environment.context.node)
                && !environment.log.poll_sync(environment.context)
            {
                return None;
            }
            if let Some(commit) = engine.take_commit() {
                return Some(commit);
            }
            let view = engine.view();
            let has_work = mempool.availability.has_orderable() || !waiting_proposals.is_empty();
            let is_available = |_: &u32, proposal: &mut Signed<BlockProposal>| {
                let block = &proposal.statement.block;
                // If 7 nodes voted for the block, an honest one found its batches available.
                block
                    .batches
                    .iter()
                    .all(|id| mempool.availability.is_available(id))
                    || environment.log.get_supporters(height, block.get_id()).len()
                        >= environment.context.committee().weak_quorum()
            };
            let available = waiting_proposals.extract_if(.., is_available).next();
            if let Some((_, proposal)) = available {
                engine.apply(
                    environment,
                    &Record::Message(ConsensusMessage::Proposal(proposal)),
                );
            } else if let Some(message) = messages.pop_front() {
                match message {
                    _ if !is_authentic(environment.context, chain, engine, &message) => {}
                    ConsensusMessage::Proposal(proposal) => {
                        mempool.handle_proposal(environment.context, &proposal.statement.block);
                        waiting_proposals.insert(proposal.statement.view, proposal);
                    }
                    message => engine.apply(environment, &Record::Message(message)),
                }
            } else if engine.requests.needs_block && (has_work || view > 0) {
                engine.requests.needs_block = false;
                if !environment.recovery.is_in_doubt(height, view) {
                    let block = Block {
                        height,
                        parent: chain.last_id(),
                        author: environment.context.node,
                        unresponsive: peers.get_unresponsive(environment.context, height),
                        batches: mempool.select_block_batches(),
                    };
                    engine.propose(environment, block);
                }
            } else if let Some(step) = timeouts::take_elapsed(environment, engine, peers, has_work)
            {
                engine.apply(environment, &Record::Timeout { height, view, step });
            } else {
                break;
            }
        }

        if !environment.log.get_records(height).is_empty() {
            rebroadcast_when_due(environment, engine, peers, next_rebroadcast);
        }
        None
    }
}

/// Returns the queued messages of `height`, and discards those of earlier heights.
fn take_due_messages(
    queues: &mut BTreeMap<NodeId, VecDeque<ConsensusMessage>>,
    height: u64,
) -> VecDeque<ConsensusMessage> {
    let mut messages = VecDeque::new();
    for queue in queues
        .values_mut()
        .filter(|queue| queue.iter().any(|message| message.height() <= height))
    {
        let (due, later): (VecDeque<_>, _) = queue
            .drain(..)
            .partition(|message| message.height() <= height);
        messages.extend(due.into_iter().filter(|message| message.height() == height));
        *queue = later;
    }
    messages
}

fn rebroadcast_when_due(
    environment: &mut Environment,
    engine: &mut Engine,
    peers: &Peers,
    next_rebroadcast: &mut Option<Duration>,
) {
    let interval = REBROADCAST_INTERVAL + peers.quorum_round_trip() * 2;
    // An earlier deadline may stem from a round trip time that has since fallen.
    let latest = environment.context.now.monotonic + interval;
    let deadline =
        next_rebroadcast.insert(next_rebroadcast.map_or(latest, |time| time.min(latest)));
    if environment
        .context
        .poll_deadline(Timer::VoteRebroadcast, *deadline)
    {
        *deadline = environment
            .context
            .schedule(Timer::VoteRebroadcast, interval);
        engine.rebroadcast(environment);
    }
}

/// Checks the signatures and structure of a message for the engine's height.
fn is_authentic(
    context: &Context,
    chain: &Chain,
    engine: &Engine,
    message: &ConsensusMessage,
) -> bool {
    let committee = context.committee();
    match message {
        ConsensusMessage::Proposal(signed) => {
            let BlockProposal {
                round,
                view,
                valid_view,
                block,
            } = &signed.statement;
            *round == context.round
                && *view <= engine.view().saturating_add(MAX_FUTURE_VIEWS)
                && signed.signer == engine.get_leader(*view)
                && block.parent == chain.last_id()
                && valid_view.map_or(block.author == signed.signer, |valid_view| {
                    valid_view < *view
                })
                && signed.verify(committee).is_ok()
        }
        ConsensusMessage::Vote(vote) => verify_view(context, std::slice::from_ref(vote)).is_some(),
        ConsensusMessage::Polka(polka) => {
            (polka.statement.round, polka.statement.kind) == (context.round, VoteKind::Prevote)
                && polka.verify(committee).is_ok()
        }
        ConsensusMessage::ViewChange { is_skip, votes } => {
            let is_sufficient = if *is_skip {
                votes.len() >= committee.weak_quorum()
            } else {
                votes.len() >= committee.threshold()
                    && votes
                        .iter()
                        .all(|vote| vote.statement.kind == VoteKind::Precommit)
            };
            is_sufficient && verify_view(context, votes).is_some()
        }
    }
}
