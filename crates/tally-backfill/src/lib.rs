//! Restores all that a node serves of ended rounds (`docs/spec/storage.md`, "Backfill").
//!
//! A node lacks an archive if it skipped to the round's checkpoint or lost its data directory, and
//! a part of one if a read finds a damaged batch. [`Backfill`] asks the peers what they have, fetches each
//! missing part from one peer after another until a copy verifies, and stores it. [`Server`] answers them.
//!
//! The host supplies the messages, the clocks and a [`Store`], so the node and the simulator run the same code.
//! A step can take minutes, since it may audit an archive.

mod abandonment;
mod attempts;
mod audit;
mod awards;
mod chain;
mod client;
mod documents;
mod inspection;
mod inventory;
mod mailbox;
mod outcomes;
mod passes;
pub mod protocol;
mod replay;
mod reports;
mod restore;
mod selection;
mod server;
mod shards;
mod store;

pub use self::inventory::Inventory;
pub use self::mailbox::Mailbox;
pub use self::passes::Backfill;
pub use self::restore::compute_max_plan_size;
pub use self::server::Server;
pub use self::shards::{ArchiveChunks, ControlArchive, ShardState, ShardUpdate};
pub use self::store::{
    Abandonment, AwardFiles, AwardStorage, EndedRound, PlanScope, ReadFailures, Restoration,
    RoundFiles, Store,
};
