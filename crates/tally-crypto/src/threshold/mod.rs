//! Distributed key generation, threshold decryption and share repair.
//!
//! The byte-level specifications are `docs/spec/keys.md` and `docs/spec/decryption.md`. Nodes are
//! numbered `1..=n`, and a node's number is its Shamir evaluation point.
//!
//! 1. Each node publishes the public key of a fresh [`TransportSecret`].
//! 2. Each dealer publishes [`create_dealing`], and everyone checks it with [`Dealing::verify`].
//! 3. Each node calls [`open_dealings`] and publishes any [`Complaint`]. Everyone drops the dealers
//!    for which [`verify_complaint`] holds.
//! 4. The remaining dealings give the [`PublicKeySet`] and each node's [`KeyShare`].
//! 5. After close, `threshold` outputs of [`create_decryption_shares`] go into [`decrypt_totals`].
//!
//! A node without a share obtains it through a [`RepairRequest`].
//!
//! The caller supplies agreement on the dealings and complaints, and authenticates the sender of
//! every message. Nothing here checks a signature.

mod combination;
mod complaint;
mod dealing;
mod decryption;
mod dleq;
mod error;
mod fields;
mod helper_selection;
mod keys;
mod parameters;
mod plaintext_check;
mod polynomial;
mod repair;
mod sampling;
mod transport;

pub use complaint::{Complaint, open_dealings, verify_complaint};
pub use dealing::{Dealing, create_dealing};
pub use decryption::{
    Decryption, EncodedTotal, MAX_CHUNK_LANES, create_decryption_shares, decrypt_totals,
    get_share_set_size, verify_decryption_shares,
};
pub use error::{MessageFault, ThresholdError};
pub use helper_selection::choose_repair_helpers;
pub use keys::{KeyShare, PublicKeySet};
pub use parameters::{DkgParameters, MAX_NODES};
pub use plaintext_check::{FoldedChunk, PlaintextCheck, WeightSeed, WeightedTotals};
pub use repair::{
    RepairFaults, RepairRequest, combine_repair_contributions, create_repair_contribution,
};
pub use transport::{TransportSecret, is_valid_transport_key};
