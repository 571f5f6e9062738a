//! Hosts a [`Replica`](tally_replica::Replica): storage, peer transport, the HTTP API and metrics.
//!
//! | Threads | Job |
//! |---|---|
//! | `replica` | One for each log. Feeds the replica its events, and dispatches its actions. It blocks only between rounds. |
//! | `key-writer`, `data-writer` | Write and sync one directory each, with group commit. |
//! | `batch-reader` | Read the stored batches that peers ask for. |
//! | `worker` | Run the jobs of all logs, at a lower priority than all other threads. |
//! | `peers` | One for each log's peer connections, and one for the links to the firm's other machines. A `peer-decoder` thread parses each frame above 1 MiB. |
//! | `timings` | Samples the node's state for the round's report. |
//! | `network` | Serve the public API and the admin API. |

pub mod admin;
mod alarm_monitors;
mod alarms;
mod api;
mod authenticator;
mod backfill;
#[cfg(test)]
mod benchmarks;
mod clock;
mod config;
mod current_round;
mod firm;
#[cfg(test)]
mod fixture_tests;
mod host;
mod http;
mod inbox;
mod job_queue;
mod machine_status;
mod memory;
mod metrics;
mod network;
mod node;
mod prefault;
mod responder;
mod setup;
mod shards;
mod storage;
mod succession;
#[cfg(test)]
mod test_support;
mod timings;
mod transport;
mod workers;

pub use api::get_openapi_document;
pub use clock::get_wall_time;
pub use config::{
    ApiConfig, CoordinatorConfig, IDENTITY_FILE_NAME, MACHINE_KEY_FILE_NAME, MachineConfig,
    NodeConfig, RetentionConfig, SAMPLE_CONFIG,
};
pub use memory::MemoryState;
pub use network::get_crypto_provider;
pub use node::Node;
pub use setup::NodeSetup;
pub use storage::{StoredRound, SuccessionKeys, get_available_bytes};

/// The version of this software.
pub const VERSION: &str = env!("CARGO_PKG_VERSION");
