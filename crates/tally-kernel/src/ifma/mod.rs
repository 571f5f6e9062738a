//! The AVX-512 IFMA backend: eight independent field elements or points in each vector.
//!
//! From the bottom up: [`simd`] wraps the instructions, [`field`], [`power`] and [`curve`] give
//! arithmetic on vectors, [`rows`] moves points between memory and vectors, [`schedule`] and
//! [`buckets`] serve [`multiscalar`], and the other modules each implement one batch operation.
//!
//! All vector code is `#[inline(always)]` and runs inside [`Ifma::run`], the only function compiled
//! with the target features. A closure passed to `array::map` or an iterator adapter may be
//! compiled without them, which is correct but very slow, so vector code uses plain loops.

#![allow(clippy::needless_range_loop)]

mod buckets;
mod combination;
mod curve;
mod elementwise;
mod encoding;
mod field;
mod multiscalar;
mod power;
mod rows;
mod schedule;
#[allow(unsafe_code)]
mod simd;
#[cfg(test)]
mod tests;

pub(crate) use combination::combine_columns;
pub(crate) use elementwise::{add_each, compute_fingerprints, get_identity_flags};
pub(crate) use encoding::{compress, decompress};
pub(crate) use multiscalar::sum_products;
pub(crate) use rows::Rows;
pub(crate) use simd::Ifma;
