//! What every part of a replica shares: identity, time, randomness and the outgoing actions.

use std::collections::VecDeque;
use std::time::Duration;

use rand_core::CryptoRng;
use tally_protocol::{
    Committee, NodeId, NodeSet, RecordBody, RoundId, Signed, Statement, Timestamp,
};

use crate::clock::Clock;
use crate::job::IntoJobOutput;
use crate::timer::{Timer, Wakeup};
use crate::{Action, BatchSource, Config, Directory, Envelope, Job, Limits, Message, Now, Write};

/// The log target whose debug events time each step from an admission to its receipt. `benchmarks/receipt_path.py` reads them.
pub(crate) const PATH_TARGET: &str = "tally_path";

/// A directory is stalled if writes have waited this long without any sync finishing.
const MAX_SYNC_TIME: Duration = Duration::from_secs(2);
/// The longest time that syncs can steadily take at a node that counts for a quorum.
const MAX_STEADY_SYNC_TIME: Duration = Duration::from_secs(15);

/// Names a write, so that its sync can be awaited. The default one is always synced.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct WriteTicket {
    directory_index: usize,
    write_count: u64,
}

#[derive(Clone, Copy, Default)]
struct WriteCounts {
    issued: u64,
    synced: u64,
    /// While writes are unsynced, when the first was issued or the last sync finished.
    waiting_since: Option<Duration>,
    /// How long the last sync took.
    sync_time: Duration,
}

pub(crate) struct Context {
    pub config: Config,
    /// The committee that carriers' signatures name. A shard's own log has another one, `config.committee`.
    pub round_committee: Committee,
    pub node: NodeId,
    pub round: RoundId,
    /// The round's carriers, once the node has its manifest.
    pub roster: tally_protocol::Roster,
    /// See [`Event::ReadsStalled`](crate::Event::ReadsStalled).
    pub has_stalled_reads: bool,
    pub now: Now,
    pub clock: Clock,
    pub rng: Box<dyn CryptoRng + Send>,
    actions: Vec<Action>,
    /// The records that the parts have output, until the replica routes them to the mempool.
    records: Vec<RecordBody>,
    write_counts: [WriteCounts; 2],
    /// Messages that wait for a sync of the key directory.
    deferred_messages: VecDeque<(WriteTicket, NodeSet, Message)>,
    has_sent_vote: bool,
    wakeup: Wakeup,
}

impl Context {
    pub fn new(
        config: Config,
        round: RoundId,
        mut rng: Box<dyn CryptoRng + Send>,
        now: Now,
    ) -> Self {
        let node = config.committee.find_node(&config.identity.public_key());
        Self {
            node: node.expect("the host checks that the identity is in the committee"),
            round_committee: config.committee.clone(),
            config,
            round,
            roster: Default::default(),
            has_stalled_reads: false,
            now,
            clock: Clock::new(rng.next_u64(), now),
            rng,
            actions: Vec::new(),
            records: Vec::new(),
            write_counts: Default::default(),
            deferred_messages: VecDeque::new(),
            has_sent_vote: false,
            wakeup: Wakeup {
                deadline: now.monotonic,
                timer: Timer::Heartbeat,
            },
        }
    }

    /// Takes the round's adopted manifest.
    pub fn set_manifest(&mut self, manifest: &tally_protocol::Manifest) {
        self.roster = manifest.carriers.clone();
    }

    pub fn committee(&self) -> &Committee {
        &self.config.committee
    }

    pub fn limits(&self) -> &Limits {
        &self.config.limits
    }

    pub fn worker_count(&self) -> usize {
        self.config.worker_count.max(1)
    }

    /// Returns the time by which deadlines are judged: see [`Clock::get_time`].
    pub fn get_time(&self) -> Timestamp {
        self.clock.get_time(self.committee(), self.now)
    }

    pub fn get_fresh_peers(&self) -> NodeSet {
        self.clock.get_fresh_peers(self.now)
    }

    pub fn get_quorum_time(&self) -> Option<Timestamp> {
        self.clock.get_quorum_time(self.committee(), self.now)
    }

    /// Every node but this one.
    pub fn peers(&self) -> NodeSet {
        self.committee().nodes().difference(self.node.into())
    }

    pub fn sign<T: Statement>(&self, statement: T) -> Signed<T> {
        Signed::new(
            self.committee(),
            self.node,
            &self.config.identity,
            statement,
        )
    }

    /// Sends `message`. One that can carry this node's votes first waits until every earlier write
    /// to the key directory is synced, so no vote leaves ahead of its record.
    pub fn send(&mut self, to: impl Into<NodeSet>, message: Message) {
        let to = to.into().intersection(self.peers());
        if to.is_empty() {
            return;
        }
        let can_carry_votes = matches!(
            message,
            Message::Consensus(_) | Message::Commit(_) | Message::RecoveryReport(_)
        );
        let ticket = self.get_last_ticket(Directory::Key);
        if can_carry_votes && !self.is_synced(ticket) {
            self.deferred_messages.push_back((ticket, to, message));
        } else {
            self.push_action(Action::Send(
                to,
                Envelope {
                    round: self.round,
                    message,
                },
            ));
        }
    }

    pub fn broadcast(&mut self, message: Message) {
        self.send(self.peers(), message);
    }

    /// Outputs a record of this node, to be signed and published in this poll or the next.
    pub fn publish_record(&mut self, body: RecordBody) {
        self.records.push(body);
    }

    pub fn take_records(&mut self) -> Vec<RecordBody> {
        std::mem::take(&mut self.records)
    }

    /// Asks the host to run `work`. The replica routes the result by its type.
    pub fn run_job<T: IntoJobOutput>(
        &mut self,
        name: &'static str,
        work: impl FnOnce(&dyn BatchSource, &mut dyn CryptoRng) -> T + Send + 'static,
    ) {
        self.push_action(Action::Run(Job::new(name, work)));
    }

    /// Like [`Self::run_job`], for work that [is urgent](Job::is_urgent).
    pub fn run_urgent_job<T: IntoJobOutput>(
        &mut self,
        name: &'static str,
        work: impl FnOnce(&dyn BatchSource, &mut dyn CryptoRng) -> T + Send + 'static,
    ) {
        self.push_action(Action::Run(Job::new(name, work).with_urgency()));
    }

    /// Like [`Self::run_job`], for work on key material.
    pub fn run_secret_job<T: IntoJobOutput>(
        &mut self,
        name: &'static str,
        work: impl FnOnce(&dyn BatchSource, &mut dyn CryptoRng) -> T + Send + 'static,
    ) {
        self.push_action(Action::Run(Job::new(name, work).with_secrets()));
    }

    pub fn write(&mut self, write: Write) -> WriteTicket {
        let directory = write.directory();
        let counts = &mut self.write_counts[directory as usize];
        counts.issued += 1;
        counts.waiting_since.get_or_insert(self.now.monotonic);
        self.push_action(Action::Write(write));
        self.get_last_ticket(directory)
    }

    fn get_last_ticket(&self, directory: Directory) -> WriteTicket {
        let directory_index = directory as usize;
        WriteTicket {
            directory_index,
            write_count: self.write_counts[directory_index].issued,
        }
    }

    pub fn is_synced(&self, ticket: WriteTicket) -> bool {
        self.write_counts[ticket.directory_index].synced >= ticket.write_count
    }

    /// Returns the latest monotonic time at which `directory` was idle or finished a sync.
    pub fn get_sync_progress_time(&self, directory: Directory) -> Duration {
        (self.write_counts[directory as usize].waiting_since).unwrap_or(self.now.monotonic)
    }

    pub fn is_stalled(&self, directory: Directory) -> bool {
        self.now.monotonic > self.get_sync_progress_time(directory) + MAX_SYNC_TIME
            || self.has_stalled_reads && matches!(directory, Directory::Data)
    }

    /// Returns whether a disk keeps this node from acknowledging or voting. One that is steadily slow does not.
    pub fn has_stalled_directory(&self) -> bool {
        self.write_counts.iter().any(|counts| {
            let timeout = (2 * counts.sync_time).clamp(MAX_SYNC_TIME, MAX_STEADY_SYNC_TIME);
            (counts.waiting_since).is_some_and(|time| self.now.monotonic > time + timeout)
        })
    }

    pub fn handle_synced(&mut self, directory: Directory, write_count: u64) {
        let counts = &mut self.write_counts[directory as usize];
        counts.synced = write_count.max(counts.synced);
        counts.sync_time = (counts.waiting_since).map_or(Duration::ZERO, |time| {
            self.now.monotonic.saturating_sub(time)
        });
        counts.waiting_since = (counts.synced < counts.issued).then_some(self.now.monotonic);
        while self
            .deferred_messages
            .front()
            .is_some_and(|(ticket, ..)| self.is_synced(*ticket))
            && let Some((_, to, message)) = self.deferred_messages.pop_front()
        {
            self.push_action(Action::Send(
                to,
                Envelope {
                    round: self.round,
                    message,
                },
            ));
        }
    }

    /// Returns whether a vote leaves with this poll's actions. Messages that can wait a little join
    /// it, since a packet costs far more than its bytes.
    pub fn is_sending_vote(&self) -> bool {
        self.has_sent_vote
    }

    pub fn push_action(&mut self, action: Action) {
        self.has_sent_vote |= matches!(
            &action,
            Action::Send(
                _,
                Envelope {
                    message: Message::Consensus(_),
                    ..
                }
            )
        );
        self.actions.push(action);
    }

    pub fn take_actions(&mut self) -> Vec<Action> {
        self.has_sent_vote = false;
        std::mem::take(&mut self.actions)
    }

    /// Starts a poll, during which every pending timer calls [`Self::poll_deadline`] again.
    pub fn start_poll(&mut self, now: Now) {
        self.now = now;
        if self.wakeup.deadline <= self.now.monotonic {
            tracing::trace!(node = %self.node, timer = ?self.wakeup.timer, "timer expired");
        }
        self.wakeup.deadline = Duration::MAX;
    }

    pub fn next_wakeup(&self) -> Duration {
        self.wakeup.deadline
    }

    /// Returns whether the monotonic time `deadline` has come, and otherwise arms `timer` for it.
    pub fn poll_deadline(&mut self, timer: Timer, deadline: Duration) -> bool {
        let has_elapsed = deadline <= self.now.monotonic;
        if !has_elapsed {
            self.wakeup = self.wakeup.min(Wakeup { deadline, timer });
        }
        has_elapsed
    }

    /// Arms `timer` for the monotonic time after `delay`, and returns that time.
    pub fn schedule(&mut self, timer: Timer, delay: Duration) -> Duration {
        let deadline = self.now.monotonic.saturating_add(delay);
        self.wakeup = self.wakeup.min(Wakeup { deadline, timer });
        deadline
    }
}
