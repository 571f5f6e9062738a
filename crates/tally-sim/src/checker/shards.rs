//! Checks what the hosts of shards run, sign and serve.

use std::sync::Arc;

use tally_protocol::api::NodeStatus;
use tally_protocol::{ItemKind, NodeId, NodeSet, RoundId, VerifiedRound};
use tally_replica::{Summary, SummaryStatement};

use super::{Checker, ObservedNode, require};
use crate::host::Host;
use crate::topology::HostId;
use crate::{MaliciousBehaviour, Promise, Violation};

impl Checker<'_> {
    /// Notes that `id` starts the replica of a shard of `round`.
    pub(crate) fn observe_shard_round(
        &mut self,
        id: HostId,
        round: &Arc<VerifiedRound>,
    ) -> Result<(), Violation> {
        let record = self.get_round_mut(round.id());
        let known = record.shard_round.get_or_insert_with(|| round.clone());
        require!(
            Promise::Agreement,
            known.digest() == round.digest(),
            "node {id} runs a round with other keys"
        );
        Ok(())
    }

    /// Returns whether the shards of the firm `node` alter their reports in `round`.
    pub(super) fn has_forged_reports(&self, node: NodeId, round: RoundId) -> bool {
        let behaviours = [
            MaliciousBehaviour::FalseSummary,
            MaliciousBehaviour::SummaryOfAnotherShard,
        ];
        let is_used = |behaviour| self.scenario.malicious.contains(&(node, behaviour));
        self.scenario.get_shard_count(round).get() > 1 && behaviours.into_iter().any(is_used)
    }

    /// A shard has one summary of each set. A replica signs it only for a final set, and that of the
    /// claims only once its part of the archive is synced.
    pub(super) fn observe_summary_signature(
        &mut self,
        ObservedNode { id, host, .. }: ObservedNode,
        statement: &SummaryStatement,
    ) -> Result<(), Violation> {
        let (record, kind) = (self.get_round_mut(statement.round), statement.kind);
        require!(
            Promise::P3,
            record.model.is_closed,
            "node {id} signs a summary of {kind:?} while the set is open"
        );
        let summaries = &mut record.get_log_mut(id.log).summaries;
        match summaries.get(&kind) {
            None => _ = summaries.insert(kind, (statement.digest, NodeSet::default())),
            Some((digest, signers)) => require!(
                Promise::Agreement,
                *digest == statement.digest,
                "node {id} signs another summary of {kind:?} than {signers:?}"
            ),
        }
        let is_first = summaries
            .get_mut(&kind)
            .is_some_and(|(_, signers)| signers.insert(id.node));
        let read_digest = || {
            let shard = host.disk.current_files().read_archive_plan()?.shard?;
            Some(Summary::compute_digest(kind, &shard.part_digests))
        };
        require!(
            Promise::P4,
            !is_first || kind == ItemKind::Bid || read_digest() == Some(statement.digest),
            "node {id} signs the summary of the claims before it has synced its archive"
        );
        Ok(())
    }

    /// Notes a `status` that a client gets from `host`.
    pub(crate) fn observe_status(&mut self, host: &Host, status: &NodeStatus) {
        let record = self.get_round_mut(status.round);
        if record.model.is_closed && !host.is_malicious {
            record.served_bid_counts.insert(status.accepted_bid_count);
        }
    }
}
