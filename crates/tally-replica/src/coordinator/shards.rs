//! Combines the closes of shards that have logs of their own into the round's close (replication.md,
//! section 5.6).
//!
//! The coordinator learns a [`Decision`] from its firm's replica of the shard, or else from a weak
//! quorum of other coordinators. It then votes in the control log as a node votes in a shard's: `Hold`
//! after an outage of any shard, and a seal once every shard has sealed the final deadline.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU8;
use std::time::Duration;

use bytes::Bytes;
use tally_protocol::{Decision, NodeSet, Record, RecordBody, ShardIndex, Signed};

use crate::close::UptimeMeter;
use crate::context::Context;
use crate::ledger::Ledger;
use crate::log::Log;
use crate::seam::{CloseReport, FinalDeadline, Outage, ShardReport, ShardStatus};
use crate::{Deadline, UptimeReport};

pub(crate) struct ShardTracker {
    /// The latest report of this firm's replica of each shard.
    reports: Vec<ShardReport>,
    /// The decisions that those replicas have reported in this run.
    reported: BTreeSet<(ShardIndex, Decision)>,
    /// The coordinators that have relayed each decision.
    relays: BTreeMap<(ShardIndex, Decision), NodeSet>,
    /// The decisions on the whole round that this node has voted for in this run.
    votes: BTreeSet<Decision>,
    /// Counts the control log's time with a quorum since it has held the round.
    hold_meter: Option<UptimeMeter>,
    uptime_records: Vec<Bytes>,
}

impl ShardTracker {
    pub fn new(shard_count: NonZeroU8, uptime_records: Vec<Bytes>) -> Self {
        Self {
            reports: vec![ShardReport::default(); shard_count.get().into()],
            reported: BTreeSet::new(),
            relays: BTreeMap::new(),
            votes: BTreeSet::new(),
            hold_meter: None,
            uptime_records,
        }
    }

    /// Returns the sum of the local replicas' statuses.
    pub fn get_status(&self) -> ShardStatus {
        let statuses = self.reports.iter().map(|report| report.status);
        statuses.fold(ShardStatus::default(), ShardStatus::combine)
    }

    /// Returns [`Heartbeat::uptime`](crate::Heartbeat::uptime), from which a restarted peer resumes the hold.
    pub fn get_uptime_report(&self) -> Option<UptimeReport> {
        self.hold_meter.as_ref().map(UptimeMeter::get_report)
    }

    /// Takes the `report` of this firm's replica of `shard`, and relays its new decisions.
    pub fn handle_report(&mut self, context: &mut Context, shard: ShardIndex, report: ShardReport) {
        let Some(latest) = self.reports.get_mut(usize::from(shard.0)) else {
            return;
        };
        *latest = report;
        for decision in report.close.iter().flat_map(CloseReport::list_decisions) {
            if self.reported.insert((shard, decision)) {
                context.publish_record(RecordBody::Decision(shard, decision));
            }
        }
    }

    /// Takes any synced record. A decision is a fact, so it needs no order.
    pub fn add_record(&mut self, record: &Signed<Record>) {
        if let RecordBody::Decision(shard, decision) = record.statement.body {
            (self.relays.entry((shard, decision)).or_default()).insert(record.signer);
        }
    }

    fn iterate_shards(&self) -> impl Iterator<Item = ShardIndex> + use<> {
        (0..self.reports.len() as u8).map(ShardIndex)
    }

    fn is_known(&self, context: &Context, shard: ShardIndex, decision: Decision) -> bool {
        let relay_count = (self.relays.get(&(shard, decision))).map_or(0, |nodes| nodes.len());
        self.reported.contains(&(shard, decision))
            || relay_count >= context.committee().weak_quorum()
    }

    fn find_report(&self, shard: ShardIndex, deadline: Deadline) -> Option<CloseReport> {
        (self.reports[usize::from(shard.0)].close).filter(|close| close.deadline == deadline)
    }

    /// Returns the state of the round's open set, as a single shard would report it.
    pub fn update_close(
        &mut self,
        context: &mut Context,
        log: &Log,
        ledger: &Ledger,
    ) -> Option<CloseReport> {
        let deadline = ledger.deadline()?;
        (self.hold_meter).take_if(|meter| meter.get_report().deadline != deadline);
        if let Some(terms) = ledger.terms.as_ref().filter(|_| ledger.ballot.is_held()) {
            let period = Duration::from_millis(terms.manifest.outage_hold_ms);
            let meter = (self.hold_meter)
                .get_or_insert_with(|| UptimeMeter::load(&self.uptime_records, deadline, period));
            meter.count_quorum_time(context, log);
            meter.write_uptime(context, !meter.is_period_over());
        }
        let is_sealed = |shard| {
            self.is_known(
                context,
                shard,
                Decision::Sealed(deadline.kind, deadline.time),
            )
        };
        let is_clear = |shard| {
            is_sealed(shard)
                || self
                    .find_report(shard, deadline)
                    .is_some_and(|close| close.outage == Outage::RuledOut)
        };
        let reports = (self.iterate_shards()).filter_map(|shard| self.find_report(shard, deadline));
        let uptime_ms = self
            .get_uptime_report()
            .map_or(0, |report| report.quorum_uptime_ms);
        Some(CloseReport {
            deadline,
            admission_end: reports
                .map(|close| close.admission_end)
                .fold(deadline.time, Ord::max),
            outage: match ledger.ballot.outage {
                Outage::Undecided if self.iterate_shards().all(is_clear) => Outage::RuledOut,
                outage => outage,
            },
            is_sealed: self.iterate_shards().all(is_sealed),
            quorum_uptime: Duration::from_millis(uptime_ms),
        })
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
        if self
            .iterate_shards()
            .any(|shard| self.is_known(context, shard, outage))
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
