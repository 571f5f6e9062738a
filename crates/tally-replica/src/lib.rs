//! One node's protocol logic, without sockets, disks, threads or clocks.
//!
//! A [`Replica`] takes [`Event`]s and returns [`Action`]s. The production node and the simulator
//! drive the same code. A bid passes through these modules in order:
//!
//! | Module | What it does |
//! |---|---|
//! | `client` | Admits a submission into a [`Batch`], and later returns its receipts |
//! | `overload` | Sends the batch, through a window if the links are full near a deadline |
//! | `dissemination` | Gets the batch onto every disk, and counts acknowledgements |
//! | `consensus` | Orders the batch's id in a [`Block`] |
//! | `ledger` | Applies the log's records, and decides whether the block is before the close |
//! | `execution` | Verifies the bid, gives it a verdict, adds it to its lane and signs the outcome |
//! | `duties` | Generates keys, seals the set, decrypts the totals and ends the round |

mod archive_plan;
mod batch;
mod client;
#[cfg(test)]
mod close_tests;
mod commands;
mod config;
mod consensus;
mod context;
mod dissemination;
mod duties;
mod execution;
#[cfg(test)]
#[allow(dead_code, clippy::expect_used)]
#[path = "../tests/replica/harness.rs"]
mod harness;
mod host;
mod job;
mod ledger;
mod message;
mod overload;
mod peers;
mod replica;
mod status;

pub use archive_plan::{AcceptedItems, ArchivePlan};
pub use batch::{Batch, BatchContent, BatchId};
pub use config::{Config, Limits, Policy};
pub use consensus::{
    Block, BlockProposal, Commit, ConsensusMessage, RecoveryReport, Vote, VoteKind,
};
pub use host::{
    Action, BatchSource, Directory, Event, Now, Request, RequestId, StoredState, Write,
    get_current_round,
};
pub use job::{Job, JobOutput};
pub use message::{Acknowledgement, Deadline, Envelope, Heartbeat, Message};
pub use replica::Replica;
pub use tally_crypto::Backend;

// The test harness names this crate as an integration test does.
#[cfg(test)]
extern crate self as tally_replica;
