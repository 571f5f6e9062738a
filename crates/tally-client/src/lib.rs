//! The client of a committee. It trusts the pinned [`Committee`](tally_protocol::Committee) and no
//! single node.
//!
//! | Step | Without I/O | With the `http` feature |
//! |---|---|---|
//! | Find the round | [`summarize_statuses`], [`decode_round`] | `Client::get_current_round`, `Client::get_round` |
//! | Encrypt and sign | [`prepare_bid`], [`sign_submissions`] | |
//! | Submit with failover | [`Delivery`], [`NodeHealth`] | `Client::submit` |
//! | Check an answer offline | [`Verdict::verify`] | |
//! | Claim an award | [`decode_result`], [`prepare_claim`] | `Client::get_result` |
//!
//! Save a [`PreparedBid`], for example in a [`BidBook`], before sending it.
//! A resend of the same bytes returns the same receipt,
//! whereas a second encryption of the same price is a duplicate.

mod book;
mod delivery;
mod document;
mod health;
#[cfg(feature = "http")]
mod http;
mod prepare;
mod request;
mod verdict;

pub use book::{BidBook, BidPlan, BookError, ClaimPreview, MergeReport, SavedItem, SavedLane};
pub use delivery::{Delivery, DeliveryOptions, ItemReport, Report};
pub use document::{
    DocumentError, MAX_DOCUMENT_SIZE, RoundStatus, decode_claims, decode_result, decode_round,
    summarize_statuses,
};
pub use health::{NodeHealth, get_median};
#[cfg(feature = "http")]
pub use http::{Client, ClientError, SubmitOptions};
pub use prepare::{
    ITEMS_PER_SUBMISSION, PrepareError, PreparedBid, prepare_bid, prepare_bid_from_answers,
    prepare_claim, sign_submissions,
};
pub use request::{Call, Request, Response};
pub use verdict::{Evidence, EvidenceError, Subject, Verdict};
