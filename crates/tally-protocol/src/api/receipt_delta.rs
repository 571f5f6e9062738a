//! A receipt without what it shares with the previous one of a response: the certificate, and the upper
//! levels of the Merkle path. Those are nine tenths of its size (`journal/compact-receipts.md`).

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::DecodeError;
use crate::{Digest, Outcome, Receipt};

/// The height of a tree of 2^32 leaves. It bounds the memory that a short delta expands to.
const MAX_SHARED_COUNT: usize = 32;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct ReceiptDelta {
    outcome: Outcome,
    index: u32,
    lower_path: Vec<Digest>,
    /// The number of digests at the end of the previous path that follow `lower_path`.
    shared_count: u8,
}

impl ReceiptDelta {
    /// Returns `None` if the certificates of the two receipts differ.
    pub fn new(previous: &Receipt, receipt: &Receipt) -> Option<Self> {
        let pairs = (receipt.path.iter().rev()).zip(previous.path.iter().rev());
        let shared_count = (pairs.take(MAX_SHARED_COUNT))
            .take_while(|(digest, other)| digest == other)
            .count();
        (receipt.certificate == previous.certificate).then(|| Self {
            outcome: receipt.outcome,
            index: receipt.index,
            lower_path: receipt.path[..receipt.path.len() - shared_count].to_vec(),
            shared_count: shared_count as u8,
        })
    }

    /// Returns the unchecked receipt that follows `previous`.
    pub fn apply(self, previous: Option<&Receipt>) -> Result<Receipt, DecodeError> {
        let previous =
            previous.ok_or_else(|| DecodeError("receipt_delta follows no receipt".to_owned()))?;
        let shared_count = usize::from(self.shared_count);
        let max_count = previous.path.len().min(MAX_SHARED_COUNT);
        if shared_count > max_count {
            return Err(DecodeError(format!(
                "receipt_delta shares {shared_count} digests; expected at most {max_count}"
            )));
        }
        let shared_path = &previous.path[previous.path.len() - shared_count..];
        Ok(Receipt {
            outcome: self.outcome,
            index: self.index,
            path: [&self.lower_path, shared_path].concat(),
            certificate: previous.certificate.clone(),
        })
    }
}
