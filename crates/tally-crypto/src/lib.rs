//! The cryptography of a tally round, on ristretto255 and without I/O.
//!
//! [`bid`] encrypts, proves, verifies, adds and decodes bids. [`threshold`] generates the round's
//! keys among the nodes and decrypts lane totals with them.
//!
//! Secrets are handled only by the constant-time routines of curve25519-dalek and of the kernel's
//! `BaseTable`. Bulk arithmetic runs on a [`Backend`], by default the fastest of the processor. The
//! backend changes no output and no verdict.

pub mod bid;
mod encoding;
mod parallel_hash;
mod secret;
pub mod threshold;
mod transcript;

pub use parallel_hash::ParallelHasher;
pub use secret::RootSecret;
pub use tally_kernel::{Backend, BackendError, PointBatch, PointBytes, Points};

/// A digest that binds a proof to its use in the protocol. The caller derives it from the
/// committee, the round and whatever else the proof must not be replayed across.
pub type Context = [u8; 32];
