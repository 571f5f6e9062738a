//! The promises that the simulator, the replay and the history checks test.

use serde::Serialize;

/// A promise of `docs/threat-model.md`, or a property that the promises rest on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Promise {
    /// An acknowledged bid is on a quorum of disks, and is counted.
    P1,
    /// Late, duplicate and invalid bids are refused with the right reason, and never counted.
    P2,
    /// Only the totals of one closed set are decrypted, after the close, and no thin lane's.
    P3,
    /// The archive passes the audit.
    P4,
    /// The result is right. A quorum of honest share holders reaches it, and fewer nodes do not.
    P5,
    /// No invalid proof is accepted, and no single node gets a client to use its keys.
    P6,
    /// A valid bid that a connected honest node admitted before the close is counted.
    P7,
    /// There is one log, and an honest node signs one block per view and step.
    Agreement,
    /// A simulated replica keeps to its interface, and does not panic.
    HostContract,
    /// A node process stops only when it is killed.
    NoCrash,
}

impl std::fmt::Display for Promise {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        std::fmt::Debug::fmt(self, formatter)
    }
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    /// The promise.
    pub promise: Promise,
    /// The bid, lane or node, and what was observed.
    pub message: String,
}

impl std::fmt::Display for Violation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} is violated: {}", self.promise, self.message)
    }
}

impl std::error::Error for Violation {}
