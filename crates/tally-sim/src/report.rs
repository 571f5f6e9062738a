//! What a run returns.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tally_protocol::{NodeSet, Reason, RoundStatus};

use crate::Milestone;

/// What happened in a run that kept every promise.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// A hash of every message's time, sender and recipients, and of each encoded message.
    pub trace_digest: [u8; 32],
    /// The simulated time.
    pub duration: Duration,
    /// The time of each milestone, by round index.
    pub milestones: BTreeMap<(usize, Milestone), Duration>,
    /// When each block was first committed.
    pub commit_times: Vec<Duration>,
    /// The number of times that a round stalled because fewer than a quorum had key shares.
    pub stall_count: u64,
    /// The number of rounds that malicious share holders kept from ending.
    pub blocked_round_count: u64,
    /// The number of rounds with a result.
    pub result_count: u64,
    /// The number of their lanes that were withdrawn.
    pub withdrawn_lane_count: u64,
    /// The number of distinct archives of honest nodes whose result only a plaintext check proves.
    pub checked_archive_count: u64,
    /// The number of outage holds in the rounds' archives.
    pub held_close_count: u64,
    /// When the log of the first round had a quorum's statements that they hold key shares.
    pub holder_quorum_time: Option<Duration>,
    /// The longest time after a result at which a running honest node still had its key share.
    pub max_erasure_delay: Duration,
    /// The number of cancelled rounds.
    pub cancellation_count: u64,
    /// The certified defaulters of each of those that ended with a late void.
    pub defaulters: Vec<NodeSet>,
    /// The number of times that an honest node left a round without having written its archive.
    pub skipped_round_count: u64,
    /// The number of messages between nodes.
    pub message_count: u64,
    /// The number of syncs of all nodes.
    pub sync_count: u64,
    /// The finished jobs of each name.
    pub job_counts: BTreeMap<&'static str, u64>,
    /// The number of faults that started.
    pub fault_count: u64,
    /// The number of key directories that were restored or emptied.
    pub key_loss_count: u64,
    /// The number of key shares that honest nodes requested from helpers.
    pub repair_request_count: u64,
    /// The number of messages and answers that malicious nodes forged, changed or withheld.
    pub malicious_action_count: u64,
    /// The nodes that an honest node reported as faulty.
    pub accused_nodes: NodeSet,
    /// The number of counted bids.
    pub counted_bid_count: u64,
    /// The same for each shard of each round that has any.
    pub shard_bid_counts: Vec<u64>,
    /// Each `accepted_bid_count` of a status that an honest host served after the set was closed.
    pub served_bid_counts: BTreeSet<u64>,
    /// The number of carriers' lanes with a valid bid that some node admitted before its close.
    pub admitted_bid_count: u64,
    /// The number of carriers' lanes with a valid bid that reached a running node before the
    /// close, in true time.
    pub timely_bid_count: u64,
    /// The number of such bids that a client saw refused as `late`.
    pub timely_refused_as_late_count: u64,
    /// The number of counted bids that were made after the close, in true time.
    pub counted_late_bid_count: u64,
    /// The number of counted bids for which the proviso of P7 held.
    pub guaranteed_bid_count: u64,
    /// The number of carriers' lanes with a valid bid that no node sent within 500 ms of an admission.
    pub delayed_bid_count: u64,
    /// The longest time from making a counted bid until a quorum had stored it, or the run had ended.
    pub max_replication_delay: Duration,
    /// The longest time that a link of limited bandwidth needed for what had reached it.
    pub max_link_backlog: Duration,
    /// The most that peers added to the backlog that clients' uploads alone would have caused.
    pub max_peer_backlog: Duration,
    /// The number of cases of each check of `tally-history`.
    pub case_counts: BTreeMap<&'static str, u64>,
    /// The number of valid duplicates that honest entry nodes left out of their batches.
    pub omitted_duplicate_count: u64,
    /// The number of those on whose lane no bid of the carrier counts.
    pub orphaned_duplicate_count: u64,
    /// The number of answers with a delay certificate.
    pub delay_certificate_count: u64,
    /// The number of times that a node sent an arrival certificate to its peers.
    pub readmission_count: u64,
    /// The number of submissions that preceded another in one request.
    pub pipelined_count: u64,
    /// How often a node had the whole archive of a result but not all of its outcomes, as it left that
    /// round or restarted later.
    pub lost_outcome_count: u64,
    /// How often it had those outcomes, but not all of their certificates.
    pub lost_certificate_count: u64,
    /// The number of accepted claims.
    pub claim_count: u64,
    /// The number of claims that a client sent and got no receipt for.
    pub unrecorded_claim_count: u64,
    /// The number of items for which a client verified a refusal, by reason.
    pub refusal_counts: BTreeMap<Reason, u64>,
    /// The number of items that one honest node refused as invalid, and another as `late`.
    pub conflicting_reason_count: u64,
    /// The number of items for which a client had no verdict when the round ended.
    pub unknown_count: u64,
    /// The number of carriers that started a client.
    pub client_count: u64,
    /// The number of connections that they opened.
    pub connection_count: u64,
    /// The bytes of the submissions that they had to deliver.
    pub payload_size: u64,
    /// The bytes of their uploads.
    pub uploaded_size: u64,
    /// The bytes of their uploads and queries, without headers.
    pub sent_size: u64,
    /// When a carrier first started to send a bid that it never saw accepted.
    pub first_unaccepted_bid_time: Option<Duration>,
    /// The statuses that their watches accepted, in the order of the first acceptance.
    pub statuses: Vec<AcceptedStatus>,
}

/// How far one status spread among the carriers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AcceptedStatus {
    /// The status.
    pub status: RoundStatus,
    /// The number of watches that accepted it.
    pub client_count: u64,
    /// When the last of them did.
    pub last_time: Duration,
}

impl Report {
    /// Returns the time of `milestone` in the first round.
    pub fn get_time(&self, milestone: Milestone) -> Option<Duration> {
        self.milestones.get(&(0, milestone)).copied()
    }

    /// Notes that one more watch has accepted `status` at `time`.
    pub(crate) fn add_status(&mut self, status: RoundStatus, time: Duration) {
        let mut entries = self.statuses.iter_mut();
        match entries.find(|entry| entry.status.is_matching(status)) {
            Some(entry) => (entry.client_count, entry.last_time) = (entry.client_count + 1, time),
            None => self.statuses.push(AcceptedStatus {
                status,
                client_count: 1,
                last_time: time,
            }),
        }
    }
}
