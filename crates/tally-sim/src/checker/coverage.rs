//! Counts the cases that a round has covered, for its [`Report`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tally_client::Verdict;
use tally_history::{Check, SendRecord, Upload};
use tally_protocol::{CarrierIndex, ItemKind, LaneIndex, Reason, RoundId};

use super::{Checker, ItemFacts};
use crate::{Promise, Report};

/// A node that is not congested sends a bid well within this time of its admission.
const MIN_SEND_DELAY: Duration = Duration::from_millis(500);

type Slots = BTreeSet<(CarrierIndex, LaneIndex)>;

/// The carriers' lanes behind the counts of a [`Report`].
#[derive(Default)]
pub(super) struct Coverage {
    admitted: Slots,
    delayed: Slots,
    timely: Slots,
    timely_refused_as_late: Slots,
    counted_late: Slots,
}

impl Coverage {
    pub(super) fn add_to_report(&self, report: &mut Report) {
        report.admitted_bid_count += self.admitted.len() as u64;
        report.delayed_bid_count += self.delayed.len() as u64;
        report.timely_bid_count += self.timely.len() as u64;
        report.timely_refused_as_late_count += self.timely_refused_as_late.len() as u64;
        report.counted_late_bid_count += self.counted_late.len() as u64;
    }
}

impl Checker<'_> {
    pub(super) fn add_coverage(
        &self,
        coverage: &mut Coverage,
        round: RoundId,
        send: &SendRecord,
        verdict: &Verdict,
    ) {
        let record = self.get_round(round);
        let list_admissions = || send.uploads.iter().filter(|upload| upload.is_admitted);
        let is_delayed = |upload: &Upload| {
            let send_time = self.send_times.get(&send.id);
            send_time.is_some_and(|time| {
                self.to_history_time(round, time.saturating_sub(MIN_SEND_DELAY))
                    > upload.earliest_arrival_ms
            })
        };
        let is_timely = send
            .uploads
            .iter()
            .any(|upload| upload.earliest_arrival_ms < 0);
        let is_late = self.to_history_time(round, record.items[&send.id].created_at) >= 0;
        for (slots, is_member) in [
            (&mut coverage.admitted, list_admissions().next().is_some()),
            (&mut coverage.delayed, list_admissions().any(is_delayed)),
            (&mut coverage.timely, is_timely),
            (
                &mut coverage.timely_refused_as_late,
                is_timely && verdict.reason() == Some(Reason::Late),
            ),
            (
                &mut coverage.counted_late,
                is_late && record.model.is_counted(&send.id),
            ),
        ] {
            if is_member && send.defect.is_none() {
                slots.insert((send.carrier, send.lane));
            }
        }
    }

    /// Adds the `checks` that `round` has passed to the `report` of a run that ends at `now`.
    pub(super) fn report_checks(
        &self,
        round: RoundId,
        checks: &[Check],
        now: Duration,
        report: &mut Report,
    ) {
        let record = self.get_round(round);
        for (_, id) in &record.model.counted_bids {
            let replication_time = self
                .replication_times
                .get(&(record.items[id].log, *id))
                .unwrap_or(&now);
            let delay = replication_time.saturating_sub(record.items[id].created_at);
            report.max_replication_delay = report.max_replication_delay.max(delay);
        }
        report.max_erasure_delay = report.max_erasure_delay.max(record.max_erasure_delay);
        let mut counts = BTreeMap::<_, u64>::new();
        for (_, id) in &record.model.counted_bids {
            *counts.entry(record.items[id].log).or_default() += 1;
        }
        report.shard_bid_counts.extend(counts.into_values());
        report.served_bid_counts.extend(&record.served_bid_counts);
        for check in checks {
            *report.case_counts.entry(check.name).or_default() += check.case_count;
        }
        let p7_checks = checks.iter().filter(|check| check.promise == Promise::P7);
        report.guaranteed_bid_count += p7_checks.map(|check| check.case_count).sum::<u64>();
        let list_items = |is_match: fn(Reason) -> bool| {
            let refusals = record
                .refusals
                .iter()
                .filter(|(_, reason)| is_match(**reason));
            BTreeSet::from_iter(refusals.map(|((_, _, id), _)| id))
        };
        let late_items = list_items(|reason| reason == Reason::Late);
        let invalid_items =
            list_items(|reason| reason.is_screening_result() && reason != Reason::Duplicate);
        report.conflicting_reason_count += late_items.intersection(&invalid_items).count() as u64;
        let get_slot = |facts: &ItemFacts| {
            (facts.kind == ItemKind::Bid && facts.defect.is_none())
                .then_some((facts.carrier_index, facts.content.item.lane))
        };
        let mut bid_counts = BTreeMap::<_, u32>::new();
        for slot in record.items.values().filter_map(get_slot) {
            *bid_counts.entry(slot).or_default() += 1;
        }
        // The list also has the items that waited for a worker.
        for id in &record.omitted_items {
            let facts = &record.items[id];
            if self.holders.contains_key(&(facts.log, *id))
                || get_slot(facts).is_none_or(|slot| bid_counts[&slot] < 2)
            {
                continue;
            }
            let counted = record.find_counted_bid(facts.carrier_index, facts.content.item.lane);
            report.omitted_duplicate_count += 1;
            report.orphaned_duplicate_count += u64::from(counted.is_none());
        }
    }
}
