//! Combines the closes of shards that have logs of their own into the round's close (replication.md,
//! section 5.6).
//!
//! The coordinator learns a [`Decision`] from its firm's replica of the shard, or else from a weak
//! quorum of other coordinators. It then votes in the control log as a node votes in a shard's: `Hold`
//! after an outage of any shard, and a seal once every shard has sealed the final deadline.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tally_protocol::{
    Decision, ItemKind, NodeId, NodeSet, Record, RecordBody, ShardIndex, Signed, Timestamp,
    VerifiedRound,
};

use super::summaries::{HashedPart, SummaryExchange};
use crate::close::UptimeMeter;
use crate::context::Context;
use crate::ledger::Ledger;
use crate::log::Log;
use crate::report::KINDS;
use crate::seam::{CloseReport, FinalDeadline, Outage, ShardStatus};
use crate::summary::ShardSummaries;
use crate::{Deadline, Message, ShardReport, SummaryId, UptimeReport};

/// A replica whose report has not changed for this long is taken to be down.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// The coordinators that have relayed each decision. Their records can be read before the round is known.
#[derive(Default)]
pub(crate) struct Relays(BTreeMap<(ShardIndex, Decision), NodeSet>);

impl Relays {
    /// Takes any synced record. A decision is a fact, so it needs no order.
    pub fn add_record(&mut self, record: &Signed<Record>) {
        if let RecordBody::Decision(shard, decision) = record.statement.body {
            (self.0.entry((shard, decision)).or_default()).insert(record.signer);
        }
    }
}

pub(crate) struct ShardTracker {
    round: Arc<VerifiedRound>,
    /// The latest report of this firm's replica of each shard, and the monotonic time of its arrival.
    reports: BTreeMap<ShardIndex, (ShardReport, Duration)>,
    /// The sum of the replicas' statuses when all of them were last running and current.
    counts: ShardStatus,
    /// The decisions that those replicas have reported in this run.
    reported: BTreeSet<(ShardIndex, Decision)>,
    pub relays: Relays,
    /// The decisions on the whole round that this node has voted for in this run.
    votes: BTreeSet<Decision>,
    /// Counts the time since the control log has held the round.
    hold_meter: Option<UptimeMeter>,
    uptime_records: Vec<Bytes>,
    exchange: SummaryExchange,
    pub summaries: ShardSummaries,
}

impl ShardTracker {
    pub fn new(round: Arc<VerifiedRound>, relays: Relays, uptime_records: Vec<Bytes>) -> Self {
        Self {
            summaries: ShardSummaries::new(round.shard_count()),
            round,
            reports: BTreeMap::new(),
            counts: ShardStatus::default(),
            reported: BTreeSet::new(),
            relays,
            votes: BTreeSet::new(),
            hold_meter: None,
            uptime_records,
            exchange: SummaryExchange::default(),
        }
    }

    fn sum_statuses(&self) -> ShardStatus {
        let statuses = self.reports.values().map(|(report, _)| report.status);
        statuses.fold(ShardStatus::default(), ShardStatus::combine)
    }

    /// Returns the sum of the firm's replicas' statuses. The counts of items stand still while a replica is
    /// down, cut off or behind, since another firm's sum would then reveal the count of that shard.
    pub fn get_status(&self) -> ShardStatus {
        let current = self.sum_statuses();
        ShardStatus {
            claim_deadline: current.claim_deadline,
            is_resuming: current.is_resuming,
            diverged_height: current.diverged_height,
            mismatched_lane: current.mismatched_lane,
            ..self.counts
        }
    }

    /// Returns the peers that have sent a wrong part of a summary.
    pub fn get_faulty_nodes(&self) -> NodeSet {
        self.exchange.faulty_nodes
    }

    /// Names the shards whose seals or summaries the round waits for.
    pub fn get_delay_reason(&self, context: &Context, ledger: &Ledger) -> Option<String> {
        let describe = |what: &str, is_done: &dyn Fn(ShardIndex) -> bool| {
            let shards = self.round.list_shards().filter(|shard| !is_done(*shard));
            let shards = Vec::from_iter(shards.map(|shard| shard.to_string()));
            (!shards.is_empty())
                .then(|| format!("waiting for {what} of shard {}", shards.join(", ")))
        };
        match (ledger.deadline(), ledger.is_closed(ItemKind::Claim)) {
            (Some(deadline), _) if context.get_time() >= deadline.time => {
                describe("the seal", &|shard| {
                    self.is_sealed(context, shard, deadline)
                })
            }
            (_, are_claims_closed) => describe("the certified summary", &|shard| {
                let kind = KINDS[usize::from(are_claims_closed)];
                (self.exchange.get_summary(SummaryId { shard, kind })).is_some()
            }),
        }
    }

    /// Returns [`Heartbeat::uptime`](crate::Heartbeat::uptime), from which a restarted peer resumes the hold.
    pub fn get_uptime_report(&self) -> Option<UptimeReport> {
        self.hold_meter.as_ref().map(UptimeMeter::get_report)
    }

    /// Takes the `report` of this firm's replica of `shard`.
    pub fn handle_report(&mut self, context: &Context, shard: ShardIndex, report: ShardReport) {
        if shard.0 >= self.round.shard_count().get() {
            return;
        }
        for (kind, summary) in KINDS.into_iter().zip(&report.summaries) {
            (self.exchange).add_report(&self.round, SummaryId { shard, kind }, summary);
        }
        let draft = &report.summaries[ItemKind::Bid as usize].summary;
        (self.summaries).set_draft(shard, self.exchange.get_head(shard).or(draft.0.clone()));
        self.reports.insert(shard, (report, context.now.monotonic));
        let is_current =
            |shard| self.is_running(context, shard) && self.reports[&shard].0.is_current;
        if self.round.list_shards().all(is_current) {
            self.counts = self.sum_statuses();
        }
    }

    /// Handles `message`, or returns it if it is not about a summary.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        message: Message,
    ) -> Option<Message> {
        (self.exchange).handle_message(context, &self.round, peer, message)
    }

    pub fn handle_hashed_part(&mut self, part: HashedPart) {
        self.exchange.handle_hashed_part(part);
    }

    /// Fetches the missing summaries of the closed sets, and hands the certified ones to [`Self::summaries`].
    pub fn collect_summaries(&mut self, context: &mut Context, log: &Log, ledger: &Ledger) {
        let is_needed = |kind: &ItemKind| ledger.is_closed(*kind) && !ledger.is_cancelled();
        for kind in KINDS.into_iter().filter(is_needed) {
            for shard in self.round.list_shards() {
                let (id, is_running) = (SummaryId { shard, kind }, self.is_running(context, shard));
                match self.exchange.get_summary(id) {
                    Some(summary) => self.summaries.set_certified(shard, summary.clone()),
                    None => {
                        // The shares need only the head, so they are created during the download.
                        if let Some(head) = self.exchange.get_head(shard) {
                            self.summaries.set_draft(shard, Some(head));
                        }
                        (self.exchange).request_summary(context, log.peers.live(), id, is_running)
                    }
                }
            }
        }
        self.exchange.exchange_parts(context, log.peers.live());
    }

    fn is_running(&self, context: &Context, shard: ShardIndex) -> bool {
        (self.reports.get(&shard))
            .is_some_and(|(_, time)| context.now.monotonic < *time + REPORT_TIMEOUT)
    }

    fn is_known(&self, context: &Context, shard: ShardIndex, decision: Decision) -> bool {
        let relay_count = (self.relays.0.get(&(shard, decision))).map_or(0, |nodes| nodes.len());
        self.reported.contains(&(shard, decision))
            || relay_count >= context.committee().weak_quorum()
    }

    fn is_sealed(&self, context: &Context, shard: ShardIndex, deadline: Deadline) -> bool {
        self.is_known(
            context,
            shard,
            Decision::Sealed(deadline.kind, deadline.time),
        )
    }

    /// Returns whether `shard` has sealed `deadline`, or is known to have had no outage then.
    fn is_clear(&self, context: &Context, shard: ShardIndex, deadline: Deadline) -> bool {
        let close = self
            .reports
            .get(&shard)
            .and_then(|(report, _)| report.close);
        self.is_sealed(context, shard, deadline)
            || close
                .is_some_and(|close| (close.deadline, close.outage) == (deadline, Outage::RuledOut))
    }

    /// Returns until when `shard` may admit items. A shard that is down makes up for that in its claim
    /// period, and a certified status must not say before then that the period is over.
    fn get_admission_end(
        &self,
        context: &Context,
        shard: ShardIndex,
        deadline: Deadline,
    ) -> Timestamp {
        let close = (self.reports.get(&shard)).and_then(|(report, _)| report.close);
        match close.filter(|close| close.deadline == deadline && self.is_running(context, shard)) {
            Some(close) => close.admission_end,
            None if deadline.kind == ItemKind::Claim
                && !self.is_sealed(context, shard, deadline) =>
            {
                context.get_time() + REPORT_TIMEOUT
            }
            None => deadline.time,
        }
    }

    fn iterate_closes(&self) -> impl Iterator<Item = CloseReport> {
        self.reports.values().filter_map(|(report, _)| report.close)
    }

    /// Returns the state of the round's open set, as a single shard would report it.
    pub fn update_close(
        &mut self,
        context: &mut Context,
        log: &Log,
        ledger: &Ledger,
    ) -> Option<CloseReport> {
        // The shards take bids while a restarted coordinator replays its log, and its status says so.
        let ahead = self.iterate_closes().filter(|close| {
            Some(close.deadline) > ledger.deadline() && !ledger.is_closed(close.deadline.kind)
        });
        if let Some(close) = ahead
            .max_by_key(|close| close.deadline)
            .filter(|_| !log.is_ready())
        {
            return Some(CloseReport {
                outage: Outage::Undecided,
                is_sealed: false,
                ..close
            });
        }
        let deadline = ledger.deadline()?;
        self.relay_decisions(context, deadline);
        self.time_hold(context, log, ledger, deadline);
        let mut shards = self.round.list_shards();
        let uptime_ms = (self.get_uptime_report()).map_or(0, |report| report.quorum_uptime_ms);
        Some(CloseReport {
            deadline,
            admission_end: (shards.clone())
                .map(|shard| self.get_admission_end(context, shard, deadline))
                .fold(deadline.time, Ord::max),
            outage: match ledger.ballot.outage {
                Outage::Undecided
                    if (shards.clone()).all(|shard| self.is_clear(context, shard, deadline)) =>
                {
                    Outage::RuledOut
                }
                outage => outage,
            },
            is_sealed: shards.all(|shard| self.is_sealed(context, shard, deadline)),
            quorum_uptime: Duration::from_millis(uptime_ms),
        })
    }

    /// Publishes the new decisions of the firm's replicas on `deadline`. With those on any other, a
    /// compromised machine could use up this node's quota of records.
    fn relay_decisions(&mut self, context: &mut Context, deadline: Deadline) {
        for (&shard, (report, _)) in &self.reports {
            let close = report.close.filter(|close| close.deadline == deadline);
            for decision in close.iter().flat_map(CloseReport::list_decisions) {
                if self.reported.insert((shard, decision)) {
                    context.publish_record(RecordBody::Decision(shard, decision));
                }
            }
        }
    }

    /// Counts the control log's time with a quorum during a hold. The hold does not run while a shard has not
    /// decided on its own outage, so the exchange has the whole period after the last one has returned.
    fn time_hold(&mut self, context: &mut Context, log: &Log, ledger: &Ledger, deadline: Deadline) {
        (self.hold_meter).take_if(|meter| meter.get_report().deadline != deadline);
        if ledger.ballot.is_held() {
            let have_shards_decided = self.round.list_shards().all(|shard| {
                self.is_clear(context, shard, deadline)
                    || self.is_known(context, shard, Decision::Outage(deadline.time))
            });
            let period = Duration::from_millis(self.round.manifest().outage_hold_ms);
            let meter = (self.hold_meter)
                .get_or_insert_with(|| UptimeMeter::load(&self.uptime_records, deadline, period));
            meter.count_time(
                context,
                log,
                log.connectivity.has_quorum && have_shards_decided,
            );
            meter.write_uptime(context, !meter.is_period_over());
        }
    }

    /// Publishes this node's `Hold` or seal for `close`, if one is due.
    pub fn publish_votes(
        &mut self,
        context: &mut Context,
        ledger: &Ledger,
        close: &CloseReport,
        final_deadline: Option<FinalDeadline>,
    ) {
        let Deadline {
            kind,
            time: deadline,
        } = close.deadline;
        let outage = Decision::Outage(deadline);
        if (self.round.list_shards()).any(|shard| self.is_known(context, shard, outage))
            && self.votes.insert(outage)
        {
            context.publish_record(RecordBody::Hold {
                close_time: deadline,
            });
        }
        if close.is_sealed
            && final_deadline == Some(FinalDeadline(close.deadline))
            && !ledger.ballot.seals.contains_key(&context.node)
            && let Some(time) = context.get_quorum_time().filter(|time| *time >= deadline)
            && self.votes.insert(Decision::Sealed(kind, deadline))
        {
            context.publish_record(RecordBody::DatedSeal {
                kind,
                deadline,
                time,
            });
        }
    }
}

#[cfg(test)]
mod tests;
