//! What a malicious wrapper knows, and the forgeries that several of them share.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use rand::RngExt;
use tally_crypto::threshold::{DkgParameters, TransportSecret};
use tally_history::LogId;
use tally_protocol::{
    Committee, Item, ItemKind, LaneIndex, NodeId, NodeSet, Record, RecordBody, RoundId, Signed,
    Statement, Submission, Timestamp,
};
use tally_replica::{
    Acknowledgement, Batch, BatchId, BlockProposal, ConsensusMessage, Driver, Message, ShardReport,
    SummaryStatement, Vote, VoteKind,
};

use crate::checker::RoundRecord;
use crate::disk::RoundFiles;
use crate::fixture::{derive_host_key, get_carrier_key, get_node_key, get_round_index};
use crate::topology::HostId;
use crate::{Random, Scenario};

/// What one host of a malicious firm has seen, for its other hosts to reuse.
#[derive(Default)]
pub(crate) struct FirmMemory {
    pub(super) messages: VecDeque<(LogId, Message)>,
    pub(super) reports: BTreeMap<LogId, ShardReport>,
    pub(super) summaries: BTreeMap<(LogId, ItemKind), SummaryStatement>,
}

pub(crate) struct Context<'a> {
    pub(super) node: NodeId,
    pub(super) log: LogId,
    pub(super) round: RoundId,
    pub(super) wall_time: Timestamp,
    /// The committee of `log`, and that of the coordinators.
    pub(super) committee: &'a Committee,
    pub(super) round_committee: &'a Committee,
    pub(super) scenario: &'a Scenario,
    pub(super) honest_nodes: NodeSet,

    pub(super) replica: &'a Driver,
    pub(super) files: &'a RoundFiles,
    pub(super) record: &'a RoundRecord,
    /// What the firm's hosts share.
    pub(super) firm: &'a mut FirmMemory,
    pub(super) random: &'a mut Random,
    pub(super) outbox: Vec<(NodeSet, Message)>,
    pub(super) action_count: &'a mut u64,
}

impl Context<'_> {
    pub(super) fn peers(&self) -> NodeSet {
        self.committee.nodes().difference(self.node.into())
    }

    /// Splits the honest nodes in two. The accomplices are in both halves, and split alike.
    pub(super) fn split_peers(&self, parity: u64) -> [NodeSet; 2] {
        split_nodes(self.honest_nodes, parity).map(|half| self.peers().difference(half))
    }

    pub(super) fn sign<T: Statement>(&self, statement: T) -> Signed<T> {
        self.sign_as(self.node, statement)
    }

    /// Signs with the key that the malicious `node` has in this log.
    pub(super) fn sign_as<T: Statement>(&self, node: NodeId, statement: T) -> Signed<T> {
        let round = self.record.shard_round.as_ref();
        let key = round.map(|round| derive_host_key(round, HostId::new(self.log, node)));
        Signed::new(
            self.committee,
            node,
            key.as_ref().unwrap_or(get_node_key(node)),
            statement,
        )
    }

    pub(super) fn count_action(&mut self) {
        *self.action_count += 1;
    }

    /// Sends a message of the replica.
    pub(super) fn forward_message(&mut self, recipients: NodeSet, message: Message) {
        self.outbox.push((recipients, message));
    }

    /// Sends a message that an honest node would not send.
    pub(super) fn send_forgery(&mut self, recipients: NodeSet, message: Message) {
        self.count_action();
        self.forward_message(recipients, message);
    }

    pub(super) fn acknowledge_batches(&mut self, recipients: NodeSet, batches: Vec<BatchId>) {
        let signed = self.sign(Acknowledgement {
            round: self.round,
            batches,
        });
        self.send_forgery(recipients, Message::Acknowledge(Arc::new(signed)));
    }

    /// Returns a new batch with a malformed bid that a carrier on the roster has signed.
    pub(super) fn create_junk_batch(&mut self) -> Batch {
        let item = Item {
            lane: LaneIndex(0),
            bytes: self.random.random::<[u8; 16]>().to_vec().into(),
        };
        let mut indices = 0..self
            .scenario
            .rounds
            .get(get_round_index(self.round))
            .map_or(0, |plan| plan.carrier_count);
        let carrier_index =
            indices.find(|index| self.scenario.get_carrier_log(self.round, *index) == self.log);
        let submission = Submission::sign(
            self.round_committee,
            get_carrier_key(carrier_index.unwrap_or(0)),
            ItemKind::Bid,
            self.round,
            &[item],
        );
        self.sign_batch(Batch::from_submissions(
            ItemKind::Bid,
            submission.into_iter().collect(),
        ))
    }

    /// Returns `batch` with this node as its origin.
    pub(super) fn sign_batch(&self, batch: Batch) -> Batch {
        batch.sign_origin(self.round, |statement| self.sign(statement))
    }

    /// Signs, sends and acknowledges `batch`.
    pub(super) fn publish_batch(&mut self, recipients: NodeSet, batch: Batch) {
        let batch = self.sign_batch(batch);
        let id = batch.id();
        self.send_forgery(recipients, Message::Batch(Arc::new(batch)));
        self.acknowledge_batches(recipients, vec![id]);
    }

    pub(super) fn publish_record(&mut self, recipients: NodeSet, body: RecordBody) {
        self.publish_batch(
            recipients,
            Batch::from_record(self.sign(Record {
                round: self.round,
                body,
            })),
        );
    }

    /// Sends a prevote and a precommit for `proposal`.
    pub(super) fn send_votes(&mut self, recipients: NodeSet, proposal: &BlockProposal) {
        let (height, view) = (proposal.block.height, proposal.view);
        let block = Some(proposal.block.get_id());
        for kind in [VoteKind::Prevote, VoteKind::Precommit] {
            let vote = self.sign(Vote {
                round: self.round,
                height,
                view,
                kind,
                block,
            });
            self.send_forgery(recipients, Message::Consensus(ConsensusMessage::Vote(vote)));
        }
    }

    /// Sends `proposal` with this node's votes for it.
    pub(super) fn send_proposal(&mut self, recipients: NodeSet, proposal: BlockProposal) {
        let signed = self.sign(proposal.clone());
        self.send_forgery(
            recipients,
            Message::Consensus(ConsensusMessage::Proposal(signed)),
        );
        self.send_votes(recipients, &proposal);
    }

    /// Returns the content of `message` if it is a record of this node.
    pub(super) fn get_own_record<'m>(&self, message: &'m Message) -> Option<&'m RecordBody> {
        let Message::Batch(batch) = message else {
            return None;
        };
        batch
            .record()
            .filter(|record| record.signer == self.node)
            .map(|record| &record.statement.body)
    }

    /// Returns this node's transport secret, which is somewhere in the replica's stored secrets.
    pub(super) fn find_transport_secret(
        &self,
        parameters: &DkgParameters,
    ) -> Option<TransportSecret> {
        let public_key = parameters.transport_keys[usize::from(self.node.0) - 1]?;
        let candidates = self.files.secrets.as_ref()?.array_windows();
        candidates
            .filter_map(|bytes| TransportSecret::from_bytes(bytes).ok())
            .find(|secret| secret.public_key() == public_key)
    }
}

/// Publishes a forgery in place of each of the replica's records of one kind.
#[derive(Default)]
pub(super) struct RecordReplacer {
    replaced: BTreeSet<BatchId>,
}

impl RecordReplacer {
    /// `forge` returns `None` for a record that is to be sent as it is.
    pub(super) fn send_message(
        &mut self,
        context: &mut Context,
        recipients: NodeSet,
        message: Message,
        forge: impl FnOnce(&mut Context, &RecordBody) -> Option<RecordBody>,
    ) {
        if let Message::Batch(batch) = &message
            && let Some(body) = context.get_own_record(&message)
        {
            if self.replaced.contains(&batch.id()) {
                return;
            }
            if let Some(forgery) = forge(context, body) {
                self.replaced.insert(batch.id());
                return context.publish_record(context.peers(), forgery);
            }
        }
        context.forward_message(recipients, message);
    }
}

/// Deals `nodes` into two halves. `parity` can come from a forged message, and so be any number.
fn split_nodes(nodes: NodeSet, parity: u64) -> [NodeSet; 2] {
    [0, 1].map(|half| {
        let skipped_count = usize::from(parity % 2 != half);
        nodes.iter().skip(skipped_count).step_by(2).collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::select_nodes;

    /// From seed 7703795.
    #[test]
    fn largest_height_splits_the_nodes_without_an_overflow() {
        let expected = [select_nodes([2, 4]), select_nodes([1, 3, 5])];
        assert_eq!(split_nodes(select_nodes(1..=5), u64::MAX), expected);
    }
}
