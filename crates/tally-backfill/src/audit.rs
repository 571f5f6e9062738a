//! Decides whether a peer's plan needs an audit, and runs that.
//!
//! The checkpoint certifies a plan's documents, but not which batches it lists.

use std::io::{self, Read};

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use tally_protocol::RoundId;
use tally_replica::ArchivePlan;

use crate::client::Client;
use crate::inspection::{get_shard_count, hash_plan};
use crate::protocol::ArchiveState;
use crate::reports::Reports;
use crate::{ArchiveChunks, ControlArchive, Mailbox, Store};

struct ChunkReader<'a> {
    chunks: ArchiveChunks,
    unread: Bytes,
    mailbox: &'a Mailbox,
}

impl Read for ChunkReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.unread.is_empty() {
            match self.chunks.next() {
                _ if self.mailbox.is_closed() => return Err(io::ErrorKind::BrokenPipe.into()),
                Some(chunk) => self.unread = chunk.map_err(io::Error::other)?,
                None => break,
            }
        }
        (&mut self.unread).reader().read(buffer)
    }
}

impl Reports {
    /// Counts the peers that have the batches of `plan`, and with `compares_shares` also its shares.
    /// An honest one has executed or audited them.
    pub fn count_holders(&self, plan: &ArchivePlan, compares_shares: bool) -> usize {
        let expected = hash_plan(plan);
        let holders = self.select_peers(|report| match report.archive {
            ArchiveState::Complete {
                content, shares, ..
            } => content == expected[0] && (!compares_shares || shares == expected[1]),
            _ => false,
        });
        holders.len()
    }
}

impl<S: Store> Client<S> {
    pub async fn audit_archive(&self, round: RoundId, archive: ControlArchive) -> Result<()> {
        let chunks = match self.inventory.shard_reader.get() {
            Some(read_shards) if get_shard_count(&archive.0) > 1 => read_shards(archive)?,
            _ => {
                let (plan, checkpoint, batches) = archive;
                let pieces = plan.list_pieces(Some(&checkpoint)).into_iter();
                Box::new(pieces.map(move |piece| Ok(piece.encode(&*batches)?.into())))
            }
        };
        let reader = ChunkReader {
            chunks,
            unread: Bytes::new(),
            mailbox: &self.mailbox,
        };
        let chain = self.inventory.storage.get_chain();
        let audit = tally_audit::audit_archive(&chain, reader, self.audit_thread_count);
        if self.mailbox.is_closed() {
            std::future::pending::<()>().await;
        }
        let report = audit.context("the archive fails the audit")?;
        ensure!(
            report.round_id == round && report.checkpoint.is_some(),
            "the archive ends before the checkpoint of round {round}"
        );
        Ok(())
    }
}
