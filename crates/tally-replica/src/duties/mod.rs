//! What this node contributes to each phase of a round.
//!
//! A duty looks at the ledger and publishes what is missing from it. It remembers nothing across a
//! restart except [`Secrets`], and the ledger ignores a repeated contribution.

mod approval;
mod conclusion;
mod decryption;
mod key_generation;
mod repair;
mod sealing;
mod secrets;
mod sharing;

pub(crate) use self::approval::Approval;
pub(crate) use self::conclusion::Conclusion;
pub(crate) use self::decryption::{Decryption, DecryptionOutput};
pub(crate) use self::key_generation::{KeyOutput, Participant};
pub(crate) use self::repair::{Repair, RepairOutput};
pub(crate) use self::sealing::{Cutoff, Sealing};
pub(crate) use self::secrets::Secrets;
pub(crate) use self::sharing::{Sharing, SharingOutput};
