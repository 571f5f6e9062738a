//! One node's protocol logic, without sockets, disks, threads or clocks.
//!
//! A [`Replica`] takes [`Event`]s and returns [`Action`]s. The production node and the simulator
//! drive the same code. A bid passes through these modules in order:
//!
//! | Module | What it does |
//! |---|---|
//! | `ingress` | Admits a submission into a [`Batch`], and later returns its receipts |
//! | `mempool` | Gets the batch onto every disk, and counts acknowledgements |
//! | `consensus` | Orders the batch's id in a [`Block`] |
//! | `ledger` | Applies the log's records, and decides whether the block is before the close |
//! | `execution` | Verifies the bid, gives it a verdict, adds it to its lane and signs the outcome |
//! | `close` | Decides when this node seals the set |
//! | `decryption` | Releases partial decryptions of the totals, and certifies the result |
//!
//! Before bidding, `approval` answers the exchange and `dkg` generates the keys. `checkpoint` ends
//! the round.

mod approval;
mod archive_plan;
mod batch;
mod certified_outcomes;
mod checkpoint;
mod clock;
mod close;
mod close_view;
mod commands;
mod config;
mod consensus;
mod consensus_types;
mod context;
mod decryption;
mod delayed_amendments;
mod dkg;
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
mod mempool;
mod message;
mod outbox;
mod peers;
mod replica;
mod resolver;
mod source;
mod stack;
mod status;
mod status_certifier;
mod timer;

pub use archive_plan::{
    AcceptedItems, ArchivePiece, ArchivePlan, CiphertextIndexer, CiphertextRun, read_accepted_items,
};
pub use batch::{Batch, BatchContent, BatchId, BatchOrigin};
pub use certified_outcomes::CertifiedOutcomes;
pub use config::{Config, Limits, Policy, SearchLimits};
pub use consensus_types::{
    Block, BlockProposal, Commit, ConsensusMessage, RecoveryReport, Vote, VoteKind,
};
pub use ended::{EndedItems, ReceivedItems, refuse_cancelled_items};
pub use execution::{OutcomeMerger, OutcomeSummary, StoredOutcomes};
pub use host::{
    Action, Directory, Event, Now, Request, RequestId, StoredState, Write, get_current_round,
};
pub use job::{Job, JobOutput};
pub use message::{
    Acknowledgement, ChunkReport, Deadline, DowntimeReport, Envelope, Heartbeat, Message,
    MonotonicTime, Offer, UptimeReport,
};
pub use replica::Replica;
pub use resolver::Resolver;
pub use source::{BatchSource, CacheKey, CacheWrite};
pub use status::MAX_ENDED_ROUNDS;
pub use tally_crypto::Backend;

// The test harness names this crate as an integration test does.
#[cfg(test)]
extern crate self as tally_replica;
