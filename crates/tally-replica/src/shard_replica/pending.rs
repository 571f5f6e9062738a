//! The part of a shard that builds its summaries, until that is connected.

use std::sync::Arc;

use tally_protocol::{Certificate, Checkpoint, ItemKind, ShardIndex};

use crate::context::Context;
use crate::log::Log;
use crate::shard::Shard;
use crate::{ArchivePlan, Summary, SummaryStatement};

/// A shard has no summary yet, so a round with several shards is never decrypted.
#[allow(dead_code, reason = "the inherent methods of `Shard` replace these")]
pub(super) trait PendingSummaries {
    fn advance_summaries(&mut self, _: &mut Context, _: &Log, _: ShardIndex) {}

    fn get_summary(&self, _: ItemKind) -> Option<Arc<Summary>> {
        None
    }

    fn get_final_summary(&self, _: &Context, _: ItemKind) -> Option<Arc<Summary>> {
        None
    }

    fn set_summary_certificate(&mut self, _: &mut Context, _: &Certificate<SummaryStatement>) {}

    fn get_archive_plan(&self) -> Option<Arc<ArchivePlan>> {
        None
    }

    fn poll_end(&mut self, _: &mut Context, _: ShardIndex, _: &Checkpoint, _: bool) -> bool {
        true
    }
}

impl PendingSummaries for Shard {}
