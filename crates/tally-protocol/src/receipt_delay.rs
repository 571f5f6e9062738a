//! The proof that receipts are slow for everyone, by which a client tells an overload from censorship
//! (protocol.md, section 10.5).

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Committee, NodeSet, Signed, Statement, Timestamp};

/// How long the items that one node has stored wait for their outcomes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptDelay {
    /// When the node measured it.
    pub time: Timestamp,
    /// The longest wait.
    pub delay_ms: u32,
}

impl Statement for ReceiptDelay {
    const DOMAIN: &'static str = "tally v3 receipt delay";
}

impl ReceiptDelay {
    /// What relaying a measurement and the error of a clock may add to its age.
    const MAX_FRESH_AGE: Duration = Duration::from_secs(2);

    /// Returns the delay that it still shows at `time`. A backlog drains, so an old one shows less.
    pub fn get_remaining(self, time: Timestamp) -> Duration {
        let stale_ms = time.0.saturating_sub((self.time + Self::MAX_FRESH_AGE).0);
        Duration::from_millis(u64::from(self.delay_ms).saturating_sub(stale_ms))
    }
}

/// The measurements of a weak quorum. One is honest, so its delay is at least the lowest.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DelayCertificate(pub Vec<Signed<ReceiptDelay>>);

impl DelayCertificate {
    /// Returns the delay that it shows at `time`, if it is valid.
    pub fn verify(&self, committee: &Committee, time: Timestamp) -> Option<Duration> {
        let entries = self.0.get(..committee.weak_quorum())?.iter();
        let valid = (entries.clone()).filter(|signed| signed.verify(committee).is_ok());
        let signers: NodeSet = valid.map(|signed| signed.signer).collect();
        let delays = entries.map(|signed| signed.statement.get_remaining(time));
        delays
            .min()
            .filter(|_| signers.len() == committee.weak_quorum())
    }
}
