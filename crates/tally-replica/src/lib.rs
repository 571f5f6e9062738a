//! One node's protocol logic, without sockets, disks, threads or clocks.
//!
//! A [`Replica`] takes [`Event`]s and returns [`Action`]s. The production node and the simulator
//! drive the same code. It has three parts:
//!
//! | Part | Its modules | Its work |
//! |---|---|---|
//! | `log` | `peers`, `mempool`, `consensus` | Gets each [`Batch`] onto every disk, and orders its id in a [`Block`] |
//! | `shard` | `ingress`, `execution`, `close` | Per bid: admits it, verifies it, adds it to its lane and returns its receipt. Seals the set. |
//! | `coordinator` | `ledger`, `dkg`, `decryption`, `checkpoint` | Per round: answers the exchange, generates the keys, holds the close after an outage, decrypts the totals, and ends the round |
//!
//! The shard and the coordinator exchange only the values of `seam`. In a round with one shard, a [`Replica`]
//! runs both on one log. With several, it runs only the coordinator, each shard is a [`ShardReplica`] on a log
//! of its own, and the host carries a [`ControlReport`] and a [`ShardReport`] between them. A [`Driver`] is either.

mod archive_plan;
mod arrival;
mod ballot;
mod batch;
mod certified_outcomes;
mod checkpoint;
mod clock;
mod close;
mod close_view;
mod config;
mod consensus;
mod consensus_types;
mod context;
mod coordinator;
mod decryption;
mod dkg;
mod driver;
mod ended;
mod execution;
#[cfg(test)]
#[allow(dead_code, clippy::expect_used)]
#[path = "../tests/replica/harness.rs"]
mod harness;
mod host;
mod ingress;
mod job;
mod job_output;
mod ledger;
mod log;
mod mempool;
mod message;
mod peers;
mod refusal;
mod replica;
mod report;
mod resolver;
mod seam;
mod shard;
mod shard_replica;
mod source;
mod stack;
mod summary;
mod timer;

pub use archive_plan::{
    AcceptedItems, ArchivePiece, ArchivePlan, CiphertextIndexer, CiphertextRun, EncodedPlan,
    LocatedBids, PlanDeclarations, PlanError, ShardPlan, read_accepted_items,
};
pub use arrival::{AnnouncedBatch, Announcement, ArrivalMessage, ReadmittedBatch};
pub use batch::{Batch, BatchContent, BatchId, BatchOrigin};
pub use certified_outcomes::CertifiedOutcomes;
pub use config::{Config, Limits, Policy, SearchLimits};
pub use consensus_types::{
    Block, BlockProposal, Commit, ConsensusMessage, RecoveryReport, Vote, VoteKind,
};
pub use coordinator::{MAX_ENDED_ROUNDS, create_empty_status};
pub use driver::Driver;
pub use ended::{EndedItems, ReceivedItems, refuse_cancelled_items};
pub use execution::{OutcomeMerger, OutcomeSummary, StoredOutcomes};
pub use host::{
    Action, Authentication, Directory, Event, Now, Request, RequestId, StoredState, Write,
    get_current_round,
};
pub use ingress::read_omissions;
pub use job::{Job, JobOutput};
pub use message::{
    Acknowledgement, Deadline, DowntimeReport, Envelope, Heartbeat, Message, MonotonicTime, Offer,
    SummaryId, UptimeReport,
};
pub use replica::Replica;
pub use report::{ControlReport, ReportError, ShardReport};
pub use resolver::Resolver;
pub use shard_replica::ShardReplica;
pub use source::{BatchRange, BatchSource, CacheKey, CacheWrite};
pub use summary::{Summary, SummaryStatement};
pub use tally_crypto::Backend;

// The test harness names this crate as an integration test does.
#[cfg(test)]
extern crate self as tally_replica;
