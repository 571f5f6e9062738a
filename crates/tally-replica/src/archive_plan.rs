//! The layout of a round's archive. The bulk stays in the batch store and is never copied.

use std::io::{self, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::archive::{ArchivedSubmission, Entry, get_magic};
use tally_protocol::{Certificate, CertifiedRound, Checkpoint, Claim, PublishedResult};

use crate::{BatchId, BatchSource};

/// A batch of submissions, and for each of its items whether it was accepted there.
pub type AcceptedItems = (BatchId, Vec<bool>);

/// What an archive consists of. It is stored with
/// [`encode_versioned`](tally_protocol::encoding::encode_versioned).
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchivePlan {
    /// The manifest and keys, unless the round was cancelled before they were certified.
    pub round: Option<CertifiedRound>,
    /// The records that took effect up to the close or cancellation.
    pub records: Vec<BatchId>,
    /// The batches with accepted bids.
    pub bids: Vec<AcceptedItems>,
    /// The records with the decryption shares that were combined.
    pub shares: Vec<BatchId>,
    /// The result, unless the round was cancelled.
    pub result: Option<Arc<PublishedResult>>,
    /// The batches with accepted claims.
    pub claim_batches: Vec<AcceptedItems>,
    /// The accepted claims, in ascending order.
    pub claims: Vec<Claim>,
}

impl ArchivePlan {
    /// Streams the archive. `checkpoint` is the round's certificate once it has ended.
    pub fn write_archive(
        &self,
        checkpoint: Option<&Certificate<Checkpoint>>,
        source: &dyn BatchSource,
        output: &mut dyn Write,
    ) -> io::Result<()> {
        let format = self.round.as_ref().map(|round| round.manifest.format);
        output.write_all(&get_magic(
            format.unwrap_or(tally_protocol::Format::CURRENT),
        ))?;
        let mut writer = EntryWriter { source, output };
        writer.write_entry(self.round.clone().map(Entry::Round))?;
        writer.write_records(&self.records)?;
        writer.write_submissions(&self.bids)?;
        writer.write_records(&self.shares)?;
        writer.write_entry(self.result.clone().map(Entry::Result))?;
        writer.write_submissions(&self.claim_batches)?;
        writer.write_entry(checkpoint.cloned().map(Entry::Checkpoint))
    }
}

struct EntryWriter<'a> {
    source: &'a dyn BatchSource,
    output: &'a mut dyn Write,
}

impl EntryWriter<'_> {
    fn read_batch(&self, id: &BatchId) -> io::Result<Arc<crate::Batch>> {
        let message = || format!("batch {} is missing or corrupt", id.digest);
        self.source
            .read_batch(id)
            .ok_or_else(|| io::Error::other(message()))
    }

    fn write_entry(&mut self, entry: Option<Entry>) -> io::Result<()> {
        entry.map_or(Ok(()), |entry| self.output.write_all(&entry.to_frame()))
    }

    fn write_records(&mut self, ids: &[BatchId]) -> io::Result<()> {
        for id in ids {
            self.write_entry(self.read_batch(id)?.record().cloned().map(Entry::Record))?;
        }
        Ok(())
    }

    fn write_submissions(&mut self, batches: &[AcceptedItems]) -> io::Result<()> {
        for (id, flags) in batches {
            let mut flags = flags.iter().copied();
            for submission in self.read_batch(id)?.submissions() {
                let archived = ArchivedSubmission::new(submission, &mut flags);
                self.write_entry(archived.map(Entry::Submission))?;
            }
        }
        Ok(())
    }
}
