//! Batched ristretto255 arithmetic, with one point in each 64-bit lane of a vector.
//!
//! Only [`BaseTable`] is constant-time. Every other operation is for **public** data: its branches
//! and memory addresses depend on its inputs.
//!
//! A [`Backend`] value chooses the instruction set: AVX-512 IFMA with eight lanes, AVX2 with four,
//! WebAssembly with two,
//! or ordinary integers with one. Only the vector type and the field's multiplication differ between
//! them. All accept the same encodings and return the same results.
//!
//! ```
//! use curve25519_dalek::{RistrettoPoint, Scalar};
//! use tally_kernel::{Backend, PublicScalar, Terms};
//!
//! let encode = |value: u64| RistrettoPoint::mul_base(&Scalar::from(value)).compress().0;
//! let backend = Backend::detect();
//! let points = backend.decompress(&[encode(2), encode(3)])?;
//! let scalars = [PublicScalar::from(10), PublicScalar::from(100)];
//! let sum = backend.sum_products(&[[Terms::new(points, &scalars)]]);
//! assert_eq!(sum.compress(), [encode(320)]);
//! # Ok::<(), tally_kernel::InvalidPoint>(())
//! ```

#![allow(clippy::needless_range_loop, reason = "see the `cpu` module")]

mod backend;
mod chain;
mod combination;
mod coordinates;
mod cpu;
mod curve;
mod edwards;
mod elementwise;
mod encoding;
mod field;
mod fingerprint;
mod hints;
mod multiscalar;
mod points;
mod power;
mod rows;
mod scalar;
mod secret;
#[cfg(test)]
mod tests;

#[cfg(test)]
extern crate self as tally_kernel;
#[cfg(test)]
use tests::main;

pub use backend::{Backend, BackendError, InvalidPoint, Terms};
pub use coordinates::Coordinates;
pub use hints::{HINT_GROUP_SIZE, Hint, MISSING_HINT};
pub use points::{PointBatch, Points};
pub use scalar::{ProductSum, PublicScalar};
pub use secret::{BaseTable, SecretAddend};

/// The canonical encoding of a ristretto255 point.
pub type PointBytes = [u8; 32];
