//! Checks a run, of real node processes or of the simulator, against the promises in `docs/fault-testing.md`.
//!
//! The checks follow from the promises, and call none of the replica's logic. They compare three
//! sources, which can come from different machines:
//!
//! | Source | Content |
//! |---|---|
//! | [`History`] | What clients sent, when and where, the evidence that they got, and the faults |
//! | [`Inventory`] | A summary of one node's directories: bids, blocks, votes, shares and secrets |
//! | [`Archive`] | The counted bids, the shares and the result of the public record |
//!
//! [`check_verdicts`] runs the checks that need no disks, as every replay and every simulation does.

mod archive;
mod checks;
mod file;
mod history;
mod inventory;
mod log_id;
mod promise;
mod shares;
mod timeline;
mod totals;

pub use archive::Archive;
pub use checks::{
    Check, CheckOptions, ERASURE_TIMEOUT, Report, Statistics, VERDICT_TIMEOUT, check_promises,
    check_verdicts,
};
pub use history::{History, LinkEffect, SendRecord, Upload};
pub use inventory::Inventory;
pub use log_id::LogId;
pub use promise::{Promise, Violation};
pub use timeline::{NodeState, ProcessState, Timeline};
pub use totals::LaneBounds;
