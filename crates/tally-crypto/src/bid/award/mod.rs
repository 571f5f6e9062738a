//! Private awards. Section numbers in this module refer to `docs/spec/awards.md`.
//!
//! After the result, a carrier *declares*: it encrypts its [`Answer`] at the clearing price to the
//! exchange, and proves that this is the answer of its bid. The ciphertexts add, so the exchange
//! can prove how many carriers in a lane said yes, or whether enough did ahead of a declarer, and
//! name none of them.
//!
//! | Party | Calls |
//! |---|---|
//! | Carrier | [`prove_declaration`], [`Position::open_notice`], [`Position::disclose_notice`] |
//! | Node, auditor | [`fold_bids`], [`verify_declarations`], [`sum_prefixes`] |
//! | Exchange | [`AwardSecret`], [`decide_lane`], [`Position::seal_notice`], [`open_total`], [`Shortfall::prove`] |
//! | Anyone | [`verify_total`], [`Shortfall::verify`], [`Position::verify_disclosure`] |

mod answer;
mod declaration;
mod equality;
mod fold;
mod key;
mod linear;
mod loss;
mod notice;
mod opening;
mod shortfall;
mod win;

pub use answer::{Answer, AnswerCounts, AnswerScheme, Decision, decide_lane};
pub use declaration::{
    DeclarationInput, get_declared_ciphertext, prove_declaration, verify_declarations,
};
pub use fold::{fold_bids, fold_verified_bids};
pub use key::{AwardKey, AwardKeyError, AwardSecret};
pub use loss::LaneBounds;
pub use notice::{DISCLOSURE_SIZE, NoticeFault, NoticeKey, Position};
pub use opening::{open_total, sum_prefixes, verify_total};
pub use shortfall::Shortfall;

pub(super) use fold::fold_elements;

/// An ElGamal ciphertext: the ephemeral point `R`, then the masked plaintext.
pub type Ciphertext = [crate::PointBytes; 2];

#[cfg(test)]
mod tests;
