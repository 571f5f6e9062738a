//! Signs the successor that the log has adopted, and stores its certificate.

use anyhow::Result;
use tally_replica::{Config, Replica};

use crate::storage::Storage;

/// How far this run has followed the log's succession.
#[derive(Default)]
pub(crate) struct SuccessionProgress {
    has_signed: bool,
    is_awaiting_key: bool,
    signature_count: usize,
}

impl SuccessionProgress {
    /// It reads and writes the key directory on the replica's thread, whose round takes no bids.
    pub fn follow_log(
        &mut self,
        replica: &mut Replica,
        config: &Config,
        storage: &Storage,
    ) -> Result<()> {
        let Some(succession) = replica.get_succession() else {
            return Ok(());
        };
        if !(self.has_signed || self.is_awaiting_key && storage.is_succession_key_missing()) {
            let (node, digest) = (replica.node(), *succession.candidate.digest());
            if succession.signatures.iter().any(|entry| entry.0 == node) {
                self.has_signed = true;
            } else if let Some(key) = storage.find_succession_key(node, &config.identity)? {
                replica.add_successor_signature(key.sign(&digest));
                self.has_signed = true;
            } else {
                tracing::warn!("cannot sign the successor without the succession key");
                storage.check_succession_key(&config.identity)?;
                self.is_awaiting_key = true;
            }
            return Ok(());
        }
        // Later signatures are kept too, for a client that cannot verify some of the first.
        let count = succession.signatures.len();
        if std::mem::replace(&mut self.signature_count, count) != count
            && let Ok(successor) = succession.verify(&config.committee)
        {
            storage.update_chain(|chain| successor.continue_chain(chain))?;
            tracing::info!(successor = %successor.id(), signature_count = count, "certified the successor");
        }
        Ok(())
    }
}
