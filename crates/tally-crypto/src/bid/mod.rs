//! Encrypted bids: packed ElGamal ciphertexts with a short validity proof.
//!
//! A bid is the lowest price step at which a carrier says yes, encrypted as a one-hot vector. The
//! sum of a lane's ciphertexts therefore encrypts a histogram. Section numbers in this module refer
//! to `docs/spec/bids.md`.
//!
//! | Party | Calls |
//! |---|---|
//! | Carrier | [`encrypt_bid`], and [`award`] after the result |
//! | Node, auditor | [`verify_bids`], [`LaneTotal`], [`Decoder`] |
//!
//! Code that touches a step or an encryption secret is constant-time. Bulk arithmetic on public
//! points is variable-time and goes through `tally_kernel`.

pub mod award;
mod claim;
mod decode;
mod encrypt;
mod forgery;
mod key;
mod layout;
mod one_of_many;
mod randomness;
mod residuals;
mod statement;
mod tables;
mod total;

mod verify;

pub use claim::verify_claim;
pub use decode::{
    CollisionSearch, DecodeError, Decoder, LanePlaintext, ReportedElement, ReportedPlaintext,
    Solution, Trail, Walks,
};
pub use encrypt::{BidSecret, SecretError, StepError, encrypt_bid};
pub use forgery::forge_bid;
pub use key::{EncryptionKey, KeyError};
pub use layout::{BidLayout, LayoutError};
pub use randomness::{derive_bid_secret, recover_bid_secret};
pub use total::LaneTotal;
pub use verify::{
    BidError, BidInput, VerifiedBids, WeightSize, verify_bids, verify_bids_with_weights,
};

/// The size in bytes of an encoded point or scalar.
const FIELD_SIZE: usize = 32;

#[cfg(test)]
mod tests;
