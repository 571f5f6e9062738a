//! Malicious nodes. Each runs a real replica inside a wrapper that holds the node's identity key
//! and rewrites, withholds or forges what goes in and out. A wrapper may read the whole committed
//! log, and knows its accomplices.

mod bad_dealing;
mod bad_decryption_share;
mod bad_repair;
mod censoring_leader;
mod certifying_censor;
mod context;
mod delayed_close;
mod early_seal;
mod equivocating_leader;
mod equivocating_origin;
mod equivocating_voter;
mod false_arrivals;
mod false_complaint;
mod false_directives;
mod false_endorsement;
mod false_omission;
mod false_outcomes;
mod false_plaintext;
mod false_refusal;
mod false_search_results;
mod false_share_loss;
mod false_summary;
mod false_summary_parts;
mod forged_round_keys;
mod late_bid_injection;
mod misrouted_bids;
mod mutated_messages;
mod private_decryption;
// The reference implementation builds invalid messages that carry valid proofs.
#[allow(dead_code, clippy::unwrap_used)]
#[path = "../../../tally-crypto/tests/threshold/reference.rs"]
mod reference;
mod replayed_statements;
mod shares_for_another_set;
mod slow_combiner;
mod trickled_batches;
mod withheld_batch;
mod withheld_search_results;
mod withheld_share_sets;

use tally_history::LogId;
use tally_protocol::{Answers, CertifiedRound, NodeId, NodeSet};
use tally_replica::{Envelope, Message, Request, ShardReport};

use self::context::Context;
pub(crate) use self::context::FirmMemory;
use crate::simulation::Simulation;
use crate::topology::HostId;
use crate::{Scenario, Violation};

/// The hooks of a wrapper. The defaults behave honestly.
pub(crate) trait Behaviour {
    /// Returns whether the replica gets `message`.
    fn accept_message(
        &mut self,
        _context: &mut Context,
        _sender: NodeId,
        _message: &Message,
    ) -> bool {
        true
    }

    /// Handles a message that the replica wants to send.
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        context.forward_message(recipients, message);
    }

    /// Returns an answer that overtakes the replica's own.
    fn answer_request(&mut self, _context: &mut Context, _request: &Request) -> Option<Answers> {
        None
    }

    /// Returns what a client gets instead of `round`.
    fn forge_round(
        &mut self,
        _context: &mut Context,
        _round: &CertifiedRound,
    ) -> Option<CertifiedRound> {
        None
    }

    /// Returns what the firm's coordinator gets instead of a shard's `report`, if anything.
    fn forge_report(&mut self, _context: &mut Context, report: ShardReport) -> Option<ShardReport> {
        Some(report)
    }

    /// Runs after each poll of the replica.
    fn poll(&mut self, _context: &mut Context) {}
}

macro_rules! define_behaviours {
    ($(
        $(#[$list_documentation:meta])*
        $list:ident = [$($(#[$documentation:meta])* $module:ident::$name:ident,)+]
    )+) => {
        /// What a malicious node does.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum MaliciousBehaviour {
            $($($(#[$documentation])* $name,)+)+
        }

        impl MaliciousBehaviour {
            $($(#[$list_documentation])* pub const $list: &[Self] = &[$(Self::$name),+];)+

            pub(crate) fn create_instance(self) -> Box<dyn Behaviour> {
                match self {
                    $($(Self::$name => Box::<$module::$name>::default(),)+)+
                }
            }
        }
    };
}

define_behaviours! {
    /// The behaviours that a seed draws from. Changing this list changes the scenario of every seed.
    ALL = [
        /// Proposes two blocks in one view, and votes for both.
        equivocating_leader::EquivocatingLeader,
        /// Sends different votes to different nodes.
        equivocating_voter::EquivocatingVoter,
        /// Sends different batches and records to different nodes.
        equivocating_origin::EquivocatingOrigin,
        /// Leaves bids and claims out of its blocks.
        censoring_leader::CensoringLeader,
        /// Sends its batches to few nodes, and acknowledges batches that it never serves.
        withheld_batch::WithheldBatch,
        /// Broadcasts and acknowledges bids after the close.
        late_bid_injection::LateBidInjection,
        /// Signs refusals of everything that clients ask about.
        false_refusal::FalseRefusal,
        /// Serves its own encryption keys to clients.
        forged_round_keys::ForgedRoundKeys,
        /// Deals wrong shares, or polynomials of the wrong degree.
        bad_dealing::BadDealing,
        /// Complains about valid dealings.
        false_complaint::FalseComplaint,
        /// Sends wrong contributions to a repair.
        bad_repair::BadRepair,
        /// Publishes wrong decryption shares.
        bad_decryption_share::BadDecryptionShare,
        /// Publishes shares with valid proofs for a set that lacks a bid.
        shares_for_another_set::SharesForAnotherSet,
        /// Seals, and says that time is up, as soon as it knows a deadline.
        early_seal::EarlySeal,
        /// Never seals, and keeps offering new batches after the close.
        delayed_close::DelayedClose,
        /// Endorses an invented result, forges receipts' signatures, and lies to recovering nodes.
        false_endorsement::FalseEndorsement,
        /// Lies about the outcomes that a peer imports.
        false_outcomes::FalseOutcomes,
        /// Sends randomly changed, signed copies of its messages, and replays old ones.
        mutated_messages::MutatedMessages,
        /// Never seals, and announces batches in time that it sends slowly after the close.
        trickled_batches::TrickledBatches,
        /// Omits valid bids from its batches, and tells their carriers that they are invalid.
        false_omission::FalseOmission,
        /// Sends wrong trails and solutions in the search for hard elements.
        false_search_results::FalseSearchResults,
        /// Takes the others' work in that search, and contributes none.
        withheld_search_results::WithheldSearchResults,
        /// Withholds its decryption shares, and says that it has lost its key share.
        false_share_loss::FalseShareLoss,
        /// Refuses repairs, states that it holds a key share, decrypts in private, and then denies the share.
        private_decryption::PrivateDecryption,
        /// Refuses repairs, and denies its key share from the start.
        private_decryption::ConcealedShare,
    ]
    /// The behaviours that concern arrival certificates.
    ARRIVALS = [
        /// Gives clients true arrival certificates, and withholds their submissions.
        certifying_censor::CertifyingCensor,
        /// Announces submissions that do not exist, and readmits late bids with forged certificates.
        false_arrivals::FalseArrivals,
    ]
    /// The behaviours that take effect only in a round with combiners.
    COMBINERS = [
        /// Reports a wrong plaintext of each chunk that it combines, the same as its accomplices.
        false_plaintext::FalsePlaintext,
        /// Reports the right plaintext to half of the honest nodes, and a wrong one to the others.
        false_plaintext::EquivocatingCombiner,
        /// Reports a wrong plaintext of every chunk, also of those that it does not combine.
        false_plaintext::UnsolicitedPlaintexts,
        /// Reports a plaintext that cannot be parsed.
        false_plaintext::MalformedPlaintext,
        /// Stays connected, and reports its plaintexts one at a time, with long pauses.
        slow_combiner::SlowCombiner,
        /// Helps to certify the result, and withholds its share sets from the archives.
        withheld_share_sets::WithheldShareSets,
        /// Reports the right plaintext, but calls its easy and empty elements hard.
        false_plaintext::InflatedPlaintext,
    ]
    /// The behaviours of a firm whose shards are compromised. Its coordinator is honest, and is checked as such.
    SHARD_MACHINES = [
        /// Signs false summaries, and gives its coordinator altered ones.
        false_summary::FalseSummary,
        /// Signs another shard's summary, sends its peers no certificate, and gives its coordinator that shard's report as its own.
        false_summary::SummaryOfAnotherShard,
        /// Signs no summary, and gives its coordinator none.
        false_summary::WithheldSummary,
        /// Orders valid bids of other shards' carriers in its own log.
        misrouted_bids::MisroutedBids,
    ]
    /// The other behaviours that take effect only in a round with several shards.
    SHARDS = [
        /// Serves altered parts of summaries, other shards' certificates, or no part at all.
        false_summary_parts::FalseSummaryParts,
        /// Sends each log the messages of its other logs.
        replayed_statements::ReplayedStatements,
        /// Relays directives and decisions that no log has reached.
        false_directives::FalseDirectives,
    ]
}

impl Scenario {
    /// Returns what the host `id` does, unless it is honest.
    pub(crate) fn find_behaviour(&self, id: HostId) -> Option<MaliciousBehaviour> {
        let (_, behaviour) = self.malicious.iter().find(|(node, _)| *node == id.node)?;
        let is_spared =
            id.log == LogId::Control && MaliciousBehaviour::SHARD_MACHINES.contains(behaviour);
        (!is_spared).then_some(*behaviour)
    }
}

impl Simulation<'_> {
    /// Calls a hook of `id` if it is malicious, and transmits what the hook sends.
    fn call_behaviour<T>(
        &mut self,
        id: HostId,
        hook: impl FnOnce(&mut dyn Behaviour, &mut Context) -> T,
    ) -> Result<Option<T>, Violation> {
        let (time, host) = (self.queue.now(), &mut self.hosts[id]);
        let wall_time = host.read_clocks(time).wall;
        let (Some(behaviour), Some(replica)) = (&mut host.behaviour, &host.replica) else {
            return Ok(None);
        };
        let round = replica.round();
        let mut context = Context {
            node: id.node,
            log: id.log,
            round,
            wall_time,
            committee: self.checker.get_committee(round, id.log),
            round_committee: &self.committee,
            scenario: self.scenario,
            firm: self.firm_memories.entry(id.node).or_default(),
            honest_nodes: self.scenario.get_honest_nodes(),

            replica,
            files: host.disk.current_files(),
            record: self.checker.get_round(round),
            random: &mut self.random,
            outbox: Vec::new(),
            action_count: &mut self.report.malicious_action_count,
        };
        let output = hook(behaviour.as_mut(), &mut context);
        for (recipients, message) in context.outbox {
            self.transmit(id, recipients, Envelope { round, message })?;
        }
        Ok(Some(output))
    }

    pub(crate) fn accept_message(
        &mut self,
        id: HostId,
        sender: NodeId,
        envelope: &Envelope,
    ) -> Result<bool, Violation> {
        let is_accepted = self.call_behaviour(id, |behaviour, context| {
            envelope.round != context.round
                || behaviour.accept_message(context, sender, &envelope.message)
        });
        Ok(is_accepted?.unwrap_or(true))
    }

    pub(crate) fn send_through_behaviour(
        &mut self,
        id: HostId,
        recipients: NodeSet,
        message: Message,
    ) -> Result<(), Violation> {
        self.call_behaviour(id, |behaviour, context| {
            behaviour.send_message(context, recipients, message)
        })
        .map(drop)
    }

    pub(crate) fn forge_answers(
        &mut self,
        id: HostId,
        request: &Request,
    ) -> Result<Option<Answers>, Violation> {
        self.call_behaviour(id, |behaviour, context| {
            behaviour.answer_request(context, request)
        })
        .map(Option::flatten)
    }

    pub(crate) fn forge_round(
        &mut self,
        id: HostId,
        round: &CertifiedRound,
    ) -> Result<Option<CertifiedRound>, Violation> {
        self.call_behaviour(id, |behaviour, context| {
            behaviour.forge_round(context, round)
        })
        .map(Option::flatten)
    }

    pub(crate) fn forge_report(
        &mut self,
        id: HostId,
        report: ShardReport,
    ) -> Result<Option<ShardReport>, Violation> {
        let forged = self.call_behaviour(id, |behaviour, context| {
            behaviour.forge_report(context, report.clone())
        });
        Ok(forged?.unwrap_or(Some(report)))
    }

    pub(crate) fn poll_behaviour(&mut self, id: HostId) -> Result<(), Violation> {
        self.call_behaviour(id, |behaviour, context| behaviour.poll(context))
            .map(drop)
    }
}
