//! Drives node 1 of a committee of 21 with a threshold of 14.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use rand_core::SeedableRng;
use tally_protocol::api::ApiError;
use tally_protocol::{
    Answers, Certificate, Committee, CommitteeFile, Digest, Item, ItemKind, LaneIndex, Member,
    NodeId, NodeSet, Record, RecordBody, RoundId, Signed, SigningKey, Statement, Submission,
};
use tally_replica::{
    Acknowledgement, Action, Batch, BatchId, Block, BlockProposal, Commit, Config,
    ConsensusMessage, Directory, Envelope, Event, Job, Limits, Message, Now, RecoveryReport,
    Replica, StoredState, Vote, VoteKind, Write,
};

pub const ROUND: RoundId = RoundId(1);

pub fn derive_key(node: u8) -> SigningKey {
    SigningKey::from_seed(&[node; 32])
}

pub fn create_digest(number: u32) -> Digest {
    let mut digest = Digest([0; 32]);
    digest.0[..4].copy_from_slice(&number.to_le_bytes());
    digest
}

pub struct Harness {
    pub committee: Committee,
    pub replica: Replica,
    pub now: Now,
    /// Whether writes are reported as synced.
    pub is_disk_running: bool,
    pub writes: Vec<Write>,
    pub sent: Vec<Message>,
    /// The same messages with their recipients.
    pub addressed: Vec<(NodeSet, Message)>,
    pub sent_stored: Vec<(NodeId, BatchId, bool)>,
    /// The jobs that the replica has started. Only a test finishes them.
    pub jobs: Vec<Job>,
    pub paused_peers: NodeSet,
    pub responses: Vec<Result<Answers, ApiError>>,
}

impl Harness {
    pub fn new(limits: Limits, stored: StoredState) -> Self {
        let create_member = |node| Member {
            name: String::new(),
            public_key: derive_key(node).public_key(),
            peer_address: String::new(),
            api_url: String::new(),
            api_certificate: None,
            succession_key: None,
        };
        let file = CommitteeFile {
            version: CommitteeFile::VERSION,
            threshold: 14,
            first_round: ROUND,
            exchange_key: derive_key(0).public_key(),
            members: (1..=21).map(create_member).collect(),
        };
        let committee = Committee::new(file).expect("the committee is valid");
        let config = Config {
            committee: committee.clone(),
            has_machines: false,
            identity: derive_key(1),
            policy: tally_replica::Policy::for_tests(),
            limits,
            worker_count: 1,
            backend: tally_replica::Backend::detect(),
        };
        let rng = Box::new(rand_chacha::ChaCha8Rng::seed_from_u64(0));
        let replica = Replica::new(config, stored, rng, Now::default());
        let mut harness = Self {
            committee,
            replica,
            now: Now::default(),
            is_disk_running: true,
            writes: Vec::new(),
            sent: Vec::new(),
            addressed: Vec::new(),
            sent_stored: Vec::new(),
            jobs: Vec::new(),
            paused_peers: NodeSet::default(),
            responses: Vec::new(),
        };
        harness.poll();
        harness
    }

    /// Returns a node that has recovered and then caught up to height 2, past every view in doubt,
    /// and the id of its last block. Node 6 leads the next view.
    pub fn start_voting() -> (Self, Digest) {
        let mut harness = Self::new(Limits::default(), StoredState::default());
        harness.receive_reports(2..=14);
        let last_id = harness.commit_blocks(&[(4, NodeSet::default()), (5, NodeSet::default())]);
        (harness, last_id)
    }

    pub fn poll(&mut self) {
        loop {
            let write_count = self.writes.len();
            for action in self.replica.poll_actions(self.now) {
                match action {
                    Action::Send(to, envelope) => {
                        self.addressed.push((to, envelope.message.clone()));
                        self.sent.push(envelope.message);
                    }
                    Action::SendStored {
                        peer,
                        id,
                        with_hints,
                    } => self.sent_stored.push((peer, id, with_hints)),
                    Action::Write(write) => self.writes.push(write),
                    Action::PauseBulkReads { peer, .. } => _ = self.paused_peers.insert(peer),
                    Action::Run(job) => self.jobs.push(job),
                    Action::Respond(_, response) => self.responses.push(response),
                    _ => {}
                }
            }
            if !self.is_disk_running || self.writes.len() == write_count {
                return;
            }
            self.report_synced();
        }
    }

    pub fn report_synced(&mut self) {
        for directory in [Directory::Data, Directory::Key] {
            let write_count = self
                .writes
                .iter()
                .filter(|write| write.directory() == directory)
                .count() as u64;
            self.replica.handle_event(
                self.now,
                Event::Synced {
                    directory,
                    write_count,
                },
            );
        }
    }

    pub fn advance_time(&mut self, milliseconds: u64) {
        self.now.monotonic += Duration::from_millis(milliseconds);
        self.poll();
    }

    pub fn receive(&mut self, node: u8, message: Message) {
        self.replica.handle_event(
            self.now,
            Event::Message(
                NodeId(node),
                Envelope {
                    round: ROUND,
                    message,
                },
            ),
        );
        self.poll();
    }

    pub fn sign<T: Statement>(&self, node: u8, statement: T) -> Signed<T> {
        Signed::new(&self.committee, NodeId(node), &derive_key(node), statement)
    }

    pub fn create_batch(&self, node: u8, size: usize) -> Arc<Batch> {
        Arc::new(Batch::from_record(self.sign(
            node,
            Record {
                round: ROUND,
                body: RecordBody::Dealing(vec![0; size]),
            },
        )))
    }

    /// Returns a batch of bids, which is not in time unless the test opens a deadline.
    pub fn create_bid_batch(&self) -> Arc<Batch> {
        let items = [Item {
            lane: LaneIndex(0),
            bytes: vec![0; 8].into(),
        }];
        let submission = Submission::sign(
            &self.committee,
            &SigningKey::from_seed(&[99; 32]),
            ItemKind::Bid,
            ROUND,
            &items,
        );
        self.sign_batch(2, submission.expect("one item is within the limits"))
    }

    /// Returns `submission` as a batch of node `origin`.
    pub fn sign_batch(&self, origin: u8, submission: Submission) -> Arc<Batch> {
        let batch = Batch::from_submissions(submission.header().kind, vec![submission]);
        Arc::new(batch.sign_origin(ROUND, |statement| self.sign(origin, statement)))
    }

    pub fn has_stored(&self, id: BatchId) -> bool {
        self.writes
            .iter()
            .any(|write| matches!(write, Write::Batch(batch) if batch.id() == id))
    }

    pub fn acknowledge(&mut self, nodes: RangeInclusive<u8>, id: BatchId) {
        for node in nodes {
            let message = self.sign(
                node,
                Acknowledgement {
                    round: ROUND,
                    batches: vec![id],
                },
            );
            self.receive(node, Message::Acknowledge(Arc::new(message)));
        }
    }

    /// Has `peer` acknowledge 16,384 batches that no other node has acknowledged.
    pub fn acknowledge_unknown_batches(&mut self, peer: u8) {
        let create_id = |number| BatchId {
            kind: Some(ItemKind::Bid),
            digest: create_digest(u32::from(peer) << 16 | number),
        };
        let ids: Vec<_> = (0..16_384).map(create_id).collect();
        for batches in ids.chunks(Acknowledgement::MAX_BATCHES) {
            let statement = Acknowledgement {
                round: ROUND,
                batches: batches.to_vec(),
            };
            self.receive(
                peer,
                Message::Acknowledge(Arc::new(self.sign(peer, statement))),
            );
        }
    }

    /// Answers the node's request for recovery reports, with no evidence.
    pub fn receive_reports(&mut self, nodes: RangeInclusive<u8>) {
        let nonce = self.sent.iter().find_map(|message| match message {
            Message::GetRecoveryReport(nonce) => Some(*nonce),
            _ => None,
        });
        let nonce = nonce.expect("a node asks at its start");
        for node in nodes {
            let report = RecoveryReport {
                nonce,
                last_commit: None,
                latest_votes: Vec::new(),
                requester_votes: Vec::new(),
            };
            self.receive(node, Message::RecoveryReport(report));
        }
    }

    pub fn create_commit(&self, authors: &[(u8, NodeSet)], signers: RangeInclusive<u8>) -> Commit {
        let (mut parent, mut blocks) = (Block::get_first_parent(ROUND), Vec::new());
        for (height, &(author, unresponsive)) in (1..).zip(authors) {
            let block = Block {
                height,
                parent,
                author: NodeId(author),
                unresponsive,
                batches: Vec::new(),
            };
            parent = block.get_id();
            blocks.push(block);
        }
        let statement = Vote {
            round: ROUND,
            height: blocks.len() as u64,
            view: 0,
            kind: VoteKind::Precommit,
            block: Some(parent),
        };
        let signatures = signers
            .map(|node| (NodeId(node), self.sign(node, statement).signature))
            .collect();
        Commit {
            blocks,
            certificate: Certificate {
                statement,
                signatures,
            },
        }
    }

    /// Commits one block per author from height 1, and returns the id of the last.
    pub fn commit_blocks(&mut self, authors: &[(u8, NodeSet)]) -> Digest {
        let commit = self.create_commit(authors, 2..=15);
        let last_id = commit.certificate.statement.block;
        self.receive(2, Message::Commit(commit));
        last_id.expect("a commit names a block")
    }

    /// Proposes a block in view 0, and returns its id.
    pub fn propose(
        &mut self,
        author: u8,
        height: u64,
        parent: Digest,
        batches: Vec<BatchId>,
    ) -> Digest {
        let block = Block {
            height,
            parent,
            author: NodeId(author),
            unresponsive: NodeSet::default(),
            batches,
        };
        let id = block.get_id();
        let proposal = self.sign(
            author,
            BlockProposal {
                round: ROUND,
                view: 0,
                valid_view: None,
                block,
            },
        );
        self.receive(
            author,
            Message::Consensus(ConsensusMessage::Proposal(proposal)),
        );
        id
    }

    pub fn receive_votes(
        &mut self,
        nodes: RangeInclusive<u8>,
        height: u64,
        kind: VoteKind,
        block: Digest,
    ) {
        for node in nodes {
            let vote = self.sign(
                node,
                Vote {
                    round: ROUND,
                    height,
                    view: 0,
                    kind,
                    block: Some(block),
                },
            );
            self.receive(node, Message::Consensus(ConsensusMessage::Vote(vote)));
        }
    }

    /// Returns what the node has sent votes of `kind` for in view 0 of `height`, without repeats.
    pub fn get_votes(&self, height: u64, kind: VoteKind) -> Vec<Option<Digest>> {
        let get_block = |message: &Message| match message {
            Message::Consensus(ConsensusMessage::Vote(Signed { statement, .. })) => {
                ((statement.height, statement.view, statement.kind) == (height, 0, kind))
                    .then_some(statement.block)
            }
            _ => None,
        };
        let mut blocks: Vec<_> = self.sent.iter().filter_map(get_block).collect();
        blocks.dedup();
        blocks
    }

    /// Returns the node after a restart with its logs intact.
    pub fn restart(&self) -> Self {
        let mut stored = StoredState::default();
        for write in &self.writes {
            match write {
                Write::Commit(bytes) => stored.commits.push(bytes.clone()),
                Write::Votes(bytes) => stored.votes.push(bytes.clone()),
                Write::Announcements(bytes) => stored.announcements.push(bytes.clone()),
                Write::Omissions(bytes) => stored.omissions.push(bytes.clone()),
                _ => {}
            }
        }
        Self::new(Limits::default(), stored)
    }
}
