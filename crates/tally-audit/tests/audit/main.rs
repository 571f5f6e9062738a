//! Audits of valid archives, and of archives changed by an outsider or by a dishonest quorum.

mod bids;
mod claims;
mod fixture;
mod format;
mod holds;
mod plaintext_check;
mod public;
mod records;
#[allow(dead_code, clippy::unwrap_used)]
#[path = "../../../tally-crypto/tests/threshold/reference.rs"]
mod reference;
mod results;
mod shards;
mod units;
mod valid;
mod withdrawals;
