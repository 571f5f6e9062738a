//! Key generation, threshold decryption and repair, with honest and faulty nodes.
#![allow(clippy::unwrap_used, reason = "test fixtures panic on failure")]

mod decryption;
mod fixture;
mod key_generation;
mod plaintext_check;
mod reference;
mod repair;
mod vectors;
