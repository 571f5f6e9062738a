//! This node's key shares: how it generates, stores and repairs them.
//!
//! Each part looks at the ledger and publishes what is missing from it. Only [`Secrets`] survives a
//! restart, and the ledger ignores a repeated contribution.

mod monitor;
mod participant;
mod release;
mod repair;
mod secrets;

pub(crate) use self::monitor::ShareMonitor;
pub(crate) use self::participant::{KeyOutput, Participant};
pub(crate) use self::release::ReleaseGate;
pub(crate) use self::repair::{Repair, RepairOutput};
pub(crate) use self::secrets::Secrets;
