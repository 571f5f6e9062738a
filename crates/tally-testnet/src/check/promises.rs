//! Checks what a client can see of the promises. `docs/testnet.md` lists the rules.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use tally_client::Verdict;
use tally_history::{CheckOptions, History, LaneBounds, Promise, Violation, check_verdicts};
use tally_protocol::api::ItemStatus;
use tally_protocol::{
    CarrierIndex, Committee, ItemId, LaneIndex, Manifest, PublishedResult, Reason, RoundId,
};

use super::{MAX_LISTED_VIOLATIONS, UploadSchedule};
use crate::history::{create_send, set_timelines};
use crate::run::{RowOutcome, RunRecord};
use crate::timeline::Liveness;
use crate::workload::{BidKind, Workload};

/// The id of the counted bid of each carrier and lane, according to an audited archive.
pub(super) type CountedSet = HashMap<(CarrierIndex, LaneIndex), ItemId>;

pub(super) struct Observations<'a> {
    pub(super) workload: &'a Workload,
    pub(super) committee: &'a Committee,
    pub(super) round: RoundId,
    pub(super) manifest: &'a Arc<Manifest>,
    pub(super) record: &'a RunRecord,
    pub(super) outcomes: &'a [Option<RowOutcome>],
    pub(super) result: Option<&'a PublishedResult>,
    pub(super) counted_set: Option<&'a CountedSet>,
    pub(super) uploads: &'a UploadSchedule,
    /// Whether an outage held the result, according to the archive if there is one.
    pub(super) was_held: bool,
}

#[derive(Default)]
pub(crate) struct Findings {
    pub(crate) violations: Vec<Violation>,
    /// The violations beyond those in `violations`.
    pub(crate) unlisted_violation_count: usize,
    /// The carrier and lane pairs with a valid on-time row and no counted bid.
    pub(crate) on_time_uncounted: usize,
    /// The valid rows whose upload was timely, and whose carrier has no counted bid on the lane.
    pub(crate) timely_uncounted: usize,
    pub(crate) was_held: bool,
    /// The lanes whose result equals the one possible result.
    pub(crate) exact_lane_count: usize,
    /// The lanes whose result is what it is if every generator's first on-time valid rows count.
    pub(crate) predicted_lane_count: usize,
}

impl Findings {
    fn add_violation(&mut self, promise: Promise, message: String) {
        self.violations.push(Violation { promise, message });
    }
}

impl Observations<'_> {
    pub(super) fn check_promises(&self) -> Findings {
        let mut findings = Findings {
            was_held: self.was_held,
            ..Findings::default()
        };
        self.check_rows(&mut findings);
        let rows = &self.workload.rows;
        let get_pair = |index: &usize| (rows[*index].carrier, rows[*index].lane);
        let mut indices: Vec<_> = (0..rows.len()).collect();
        indices.sort_by_key(get_pair);

        let mut bounds = vec![LaneBounds::new(self.manifest.step_count); self.manifest.lanes.len()];
        let mut predictions = bounds.clone();
        for group in indices.chunk_by(|left, right| get_pair(left) == get_pair(right)) {
            let pair = get_pair(&group[0]);
            let archived_id = self.counted_set.and_then(|set| set.get(&pair).copied());
            let is_counted = |row: RowOutcome| {
                row.status() == ItemStatus::Accepted || archived_id == Some(row.bid_id)
            };
            let counted_index = group
                .iter()
                .copied()
                .find(|index| self.outcomes[*index].is_some_and(is_counted));

            let is_valid = |index: &usize| rows[*index].kind == BidKind::Valid;
            let is_open =
                |index: &usize| self.outcomes[*index].is_none_or(|row| row.answer.is_none());
            let candidates: Vec<_> = match counted_index {
                Some(index) => vec![index],
                None if self.counted_set.is_some() && archived_id.is_none() => Vec::new(),
                None => group
                    .iter()
                    .copied()
                    .filter(is_valid)
                    .filter(is_open)
                    .collect(),
            };
            let steps: Vec<_> = candidates
                .iter()
                .map(|index| self.workload.get_step(*index))
                .collect();
            let lane = pair.1.0 as usize;
            bounds[lane].add_carrier(&steps, counted_index.is_some() || archived_id.is_some());

            let on_time_index = group
                .iter()
                .copied()
                .find(|index| is_valid(index) && rows[*index].send_at_ms < 0);
            if let Some(index) = counted_index.or(on_time_index) {
                predictions[lane].add_carrier(&[self.workload.get_step(index)], true);
            }
            let is_sent = self.outcomes[group[0]].is_some();
            findings.on_time_uncounted +=
                usize::from(is_sent && on_time_index.is_some() && counted_index.is_none());
            if is_sent && counted_index.is_none() {
                findings.timely_uncounted += self.count_timely_rows(group);
            }
        }
        self.check_timely_rows(&mut findings);
        self.check_lanes(&bounds, &predictions, &mut findings);
        self.check_liveness(&mut findings);
        findings
    }

    /// Counts the valid and timely rows among `indices`, which have one carrier and lane. A refusal
    /// as a duplicate shows that the carrier has a counted bid, so then there are none.
    fn count_timely_rows(&self, indices: &[usize]) -> usize {
        let get_reason = |index: &usize| self.outcomes[*index]?.reason();
        if indices
            .iter()
            .any(|index| get_reason(index) == Some(Reason::Duplicate))
        {
            return 0;
        }
        let rows = indices.iter().map(|index| &self.workload.rows[*index]);
        rows.filter(|row| row.kind == BidKind::Valid && self.uploads.get_upload(row).is_timely())
            .count()
    }

    /// No queue and no fault excuses a result without a separate client's timely bid. A hold does,
    /// since it lets the exchange extend the round.
    fn check_timely_rows(&self, findings: &mut Findings) {
        let count = findings.timely_uncounted;
        if count > 0 && self.record.crowd.is_some() && self.result.is_some() && !self.was_held {
            let message = format!(
                "the result was not held, and lacks {count} valid bids whose upload could end 1 s \
                 before the close"
            );
            let promise = Promise::P7;
            findings
                .violations
                .insert(0, Violation { promise, message });
        }
    }

    fn check_lanes(
        &self,
        bounds: &[LaneBounds],
        predictions: &[LaneBounds],
        findings: &mut Findings,
    ) {
        let lanes = self
            .manifest
            .lanes
            .iter()
            .zip(self.result.into_iter().flat_map(|result| &result.lanes));
        for ((lane, result), (bounds, prediction)) in lanes.zip(bounds.iter().zip(predictions)) {
            let is_thin = result.bids.bid_count < self.manifest.min_bids;
            let promise = if is_thin && !result.supply.is_empty() {
                Promise::P3
            } else {
                Promise::P1
            };
            match bounds.find_difference(self.manifest, lane.demand, result) {
                Some(difference) => {
                    findings.add_violation(promise, format!("lane {:?}: {difference}", lane.id))
                }
                None => findings.exact_lane_count += usize::from(bounds.is_exact()),
            }
            let difference = prediction.find_difference(self.manifest, lane.demand, result);
            findings.predicted_lane_count += usize::from(difference.is_none());
        }
    }

    /// Returns this generator's sends and their verdicts, without evidence.
    fn create_history(&self) -> History {
        let record = self.record;
        let mut history = History::new(self.committee, self.round, self.manifest.clone());
        // A replay waits for every verdict, unless no quorum is left to give one.
        let stop_ms = match record.liveness {
            Liveness::Impossible => 0.0,
            Liveness::Possible | Liveness::Required => f64::INFINITY,
        };
        for (index, outcome) in self.outcomes.iter().enumerate() {
            let Some(outcome) = outcome else { continue };
            let send = create_send(self.workload, index, outcome, stop_ms);
            match outcome.answer {
                Some(answer) => history.add_send_without_evidence(send, answer.refusal),
                None => history.add_send(send, &Verdict::Unknown),
            }
        }
        let round_up = |time_ms: f64| time_ms.ceil() as i64;
        let result = record.close_to_result_ms.map(round_up).zip(self.result);
        history.result = result.map(|(time_ms, result)| (time_ms, result.certificate.statement));
        history.closed_set_ms = record.close_to_closed_set_ms.map(round_up);
        set_timelines(&mut history, &record.timelines, record.close_time);
        history.end_ms = i64::MAX;
        history
    }

    fn check_rows(&self, findings: &mut Findings) {
        let record = self.record;
        let counted_bids: Option<HashSet<_>> = self.counted_set.map(|set| {
            let rows = self.workload.rows.iter().zip(self.outcomes);
            rows.filter(|(_, outcome)| outcome.is_some())
                .filter_map(|(row, _)| set.get(&(row.carrier, row.lane)).copied())
                .collect()
        });
        let options = CheckOptions {
            clock_tolerance_ms: record.clock_skew_ms,
            link_delay_ms: record.max_rtt_ms,
            max_example_count: MAX_LISTED_VIOLATIONS,
        };
        // The proviso of P7 cannot be evaluated with faults that the timeline lacks.
        let are_faults_known = !record.timelines.is_empty()
            && record
                .node_usage
                .iter()
                .all(|usage| usage.failure.is_none());
        let history = self.create_history();
        for check in check_verdicts(self.committee, &history, counted_bids.as_ref(), options) {
            if check.promise != Promise::P7 || are_faults_known {
                findings.unlisted_violation_count +=
                    check.violation_count as usize - check.examples.len();
                for message in check.examples {
                    findings.add_violation(check.promise, message);
                }
            }
        }
    }

    fn check_liveness(&self, findings: &mut Findings) {
        let record = self.record;
        if self.result.is_none() && record.liveness == Liveness::Required {
            let reason = record
                .delay_reason
                .as_deref()
                .unwrap_or("no node reports a delay");
            findings.add_violation(Promise::P5, format!("no result was published ({reason})"));
        }
        if let Some(error) = record
            .archive_error
            .as_ref()
            .filter(|_| record.liveness != Liveness::Impossible)
        {
            findings.add_violation(Promise::P4, error.clone());
        }
        for usage in &record.node_usage {
            if let Some(failure) = &usage.failure {
                findings.add_violation(Promise::NoCrash, format!("node {}: {failure}", usage.name));
            }
        }
    }
}
