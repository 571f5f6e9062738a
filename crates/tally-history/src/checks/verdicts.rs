//! P2 and P6: late, duplicate and invalid bids are refused with the true reason, and never counted.

use std::cell::OnceCell;
use std::collections::{HashMap, HashSet};
use std::time::Duration;

use tally_protocol::{Committee, ItemKind, NodeSet, Reason, Refusal, RefusalScope};

use super::clocks::Direction;
use super::receipts::is_certified;
use super::{Check, Run, describe_send};
use crate::history::Answer;
use crate::{History, LogId, SendRecord, Upload};

/// How long after the result a client that keeps asking must have a verdict.
pub const VERDICT_TIMEOUT: Duration = Duration::from_secs(12);
/// How long a client may wait for an entry node that is cut off, before it reports a bid as `late`.
const CUT_OFF_ENTRY_NODE_TIMEOUT: Duration = Duration::from_secs(30);
/// The same for one that does not run.
const STOPPED_ENTRY_NODE_TIMEOUT: Duration = Duration::from_secs(6);

pub(super) fn means_absent(reason: Reason) -> bool {
    matches!(reason, Reason::Late | Reason::NotRecordedBeforeClose)
}

/// Nodes need not agree on why a bid is absent.
fn supports_reason(refusal: &Refusal, send: &SendRecord, reason: Reason) -> bool {
    let is_equivalent =
        |signed: Reason| signed == reason || means_absent(signed) && means_absent(reason);
    match &refusal.scope {
        RefusalScope::Submission(_, signed) => *signed == reason && !means_absent(reason),
        RefusalScope::Items(kind, items) => {
            *kind == ItemKind::Bid
                && items
                    .iter()
                    .any(|(id, signed)| *id == send.id && is_equivalent(*signed))
        }
    }
}

pub(super) fn check_refusals(run: &Run, check: &mut Check) {
    let refusals = &run.history.refusals;
    let verdicts = vec![OnceCell::new(); refusals.len()];
    let is_authentic = |index: usize| {
        let refusal = &refusals[index];
        *verdicts[index].get_or_init(|| {
            refusal.statement.round == run.history.round && refusal.verify(run.committee).is_ok()
        })
    };
    let unknown_slots: HashSet<_> = run
        .sends
        .iter()
        .filter(|(_, answer)| run.counted_bids.is_none() && matches!(answer, Answer::Unknown))
        .map(|(send, _)| (send.carrier, send.lane))
        .collect();
    let may_be_duplicate = |send: &SendRecord| {
        run.is_slot_filled(send) || unknown_slots.contains(&(send.carrier, send.lane))
    };
    for (send, answer) in &run.sends {
        let Some(reason) = answer.get_reason() else {
            continue;
        };
        let is_justified = match (answer, reason) {
            (Answer::Receipt { .. } | Answer::OwnCheck { .. } | Answer::WithoutEvidence(_), _)
                if send.defect == Some(reason) =>
            {
                true
            }
            (Answer::WithoutEvidence(_), Reason::Duplicate) => may_be_duplicate(send),
            // `set_closes_after_the_grace_period` checks the time of the refusal.
            (Answer::WithoutEvidence(_), reason) => means_absent(reason),
            (
                Answer::Receipt {
                    first: Some(first), ..
                }
                | Answer::OwnCheck {
                    first: Some(first), ..
                },
                Reason::Duplicate,
            ) => {
                let outcome = first.outcome;
                is_certified(run, first)
                    && (outcome.carrier, outcome.lane, outcome.refusal)
                        == (send.carrier, send.lane, None)
                    && outcome.id != send.id
                    && run.counted_bids.is_none_or(|ids| ids.contains(&outcome.id))
            }
            (Answer::Refusals(_, indices), reason) => {
                let valid = indices
                    .iter()
                    .filter(|index| is_authentic(**index))
                    .map(|index| &refusals[*index]);
                let matching =
                    valid.filter(|refusal| supports_reason(&refusal.statement, send, reason));
                let signers: NodeSet = matching.map(|refusal| refusal.signer).collect();
                signers.len() >= run.committee.weak_quorum()
                    && (send.defect == Some(reason)
                        || reason == Reason::Duplicate && may_be_duplicate(send)
                        || means_absent(reason) && send.ended_at_ms >= 0)
            }
            _ => false,
        };
        check.add_case(is_justified, || {
            format!(
                "the evidence does not justify refusing {} as {reason}",
                describe_send(send)
            )
        });
    }
}

pub(super) fn check_refused_bids(run: &Run, check: &mut Check) {
    for (send, answer) in run.sends.iter().filter(|_| run.counted_bids.is_some()) {
        let Some(reason) = answer.get_reason() else {
            continue;
        };
        check.add_case(!run.is_counted(send), || {
            format!(
                "{} was refused as {reason} but is in the archive",
                describe_send(send)
            )
        });
    }
}

/// Verdicts are a reason and a position in the log. A bid that its entry node screened out has no
/// position. A resend may reach the log, with the same reason, or be absent from the closed set.
fn are_consistent<P: Copy + Eq>(
    first: (Option<Reason>, Option<P>),
    second: (Option<Reason>, Option<P>),
) -> bool {
    let allows = |(reason, position): (Option<Reason>, Option<P>), other: (_, _)| {
        reason.is_some_and(Reason::is_screening_result)
            && position.is_none()
            && (other.0 == reason || other == (Some(Reason::Late), None))
    };
    first == second || allows(first, second) || allows(second, first)
}

/// A resend, also after the close, gets the same verdict at the same position of the log.
pub(super) fn check_repeated_verdicts(run: &Run, check: &mut Check) {
    let mut verdicts = HashMap::<_, Vec<_>>::new();
    for (send, answer) in run
        .sends
        .iter()
        .filter(|(_, answer)| !matches!(answer, Answer::Unknown))
    {
        let position = answer.get_receipt().map(|receipt| {
            let height = run.history.roots[receipt.root_index].statement.height;
            (height, receipt.index)
        });
        // Nodes need not agree on why a bid is absent.
        let reason = answer
            .get_reason()
            .map(|reason| match means_absent(reason) {
                true => Reason::Late,
                false => reason,
            });
        let verdict = (reason, position);
        let earlier = verdicts.entry(send.id).or_default();
        if !earlier.is_empty() {
            let is_consistent = earlier.iter().all(|other| are_consistent(*other, verdict));
            check.add_case(is_consistent, || {
                format!(
                    "{} has (reason, (height, index)) {earlier:?} and {verdict:?}",
                    describe_send(send)
                )
            });
        }
        earlier.push(verdict);
    }
}

/// One case per bid that competes with a bid that is accepted or counted.
pub(super) fn check_duplicates(run: &Run, check: &mut Check) {
    let has_won = |send: &SendRecord| {
        run.is_counted(send)
            || run.sends_by_id[&send.id]
                .iter()
                .any(|(_, answer)| answer.is_accepted())
    };
    let winners = run.get_bids().filter(|send| has_won(send));
    let winners: HashMap<_, _> = winners
        .map(|send| ((send.carrier, send.lane), send.id))
        .collect();
    for send in run.get_bids() {
        if let Some(winner) = winners
            .get(&(send.carrier, send.lane))
            .filter(|id| **id != send.id)
        {
            check.add_case(!has_won(send), || {
                format!(
                    "both {} and bid {winner:.12} are accepted or counted",
                    describe_send(send)
                )
            });
        }
    }
}

/// Iterates over the bids that were first sent after the true close, and after the last time at
/// which a clock's error lets one of their entry nodes admit them, or after `limit_ms`.
fn list_late_bids<'a>(run: &Run<'a>, limit_ms: i64) -> impl Iterator<Item = &'a SendRecord> {
    run.get_bids().filter(move |send| {
        let send_times_ms = run.sends_by_id[&send.id]
            .iter()
            .map(|(send, _)| send.sent_at_ms);
        let time_ms = send_times_ms.min().unwrap_or(0) - i64::from(run.options.clock_tolerance_ms);
        let is_late = |upload: Upload| {
            let interval = time_ms..=run.closed_set_ms.max(upload.earliest_arrival_ms);
            time_ms > run.find_max_admission_error_ms(upload.node, Direction::Behind, &interval)
        };
        time_ms > limit_ms || time_ms > 0 && run.list_uploads(send).all(is_late)
    })
}

/// Whatever its entry node does, a bid counts only if a weak quorum sees it within `grace`.
pub(super) fn check_late_bids(run: &Run, check: &mut Check) {
    for send in list_late_bids(run, run.find_latest_expiry_ms()) {
        let sends = &run.sends_by_id[&send.id];
        let is_accepted = sends.iter().any(|(_, answer)| answer.is_accepted());
        check.add_case(!is_accepted && !run.is_counted(send), || {
            format!("{} is late but is accepted or counted", describe_send(send))
        });
    }
}

/// Any other reason says that a node admitted the bid: `not_recorded_before_close` by its meaning,
/// and `duplicate` or `invalid_proof` because the bid was then screened or is in the log.
pub(super) fn check_late_reasons(run: &Run, check: &mut Check) {
    let sends = list_late_bids(run, i64::MAX).flat_map(|send| &run.sends_by_id[&send.id]);
    for (send, answer) in sends {
        if let Some(reason) = answer.get_reason() {
            check.add_case(
                reason == Reason::Late
                    || send.defect == Some(reason) && answer.get_receipt().is_none(),
                || format!("{} is late but is refused as {reason}", describe_send(send)),
            );
        }
    }
}

impl History {
    /// Returns whether a client that asks the nodes of `log` from `start_ms` to `end_ms` must get a verdict: for its
    /// last [`VERDICT_TIMEOUT`] there was a result, and no fault started or ended.
    pub fn is_verdict_due(&self, log: LogId, start_ms: i64, end_ms: i64) -> bool {
        let quiet_start_ms = end_ms.saturating_sub(VERDICT_TIMEOUT.as_millis() as i64);
        self.result
            .is_some_and(|(result_ms, _)| result_ms.max(start_ms) <= quiet_start_ms)
            && self
                .get_timeline(log)
                .get_periods(&(quiet_start_ms..=end_ms.saturating_sub(1)))
                .count()
                == 1
    }

    /// Returns whether the client of `send` waited for over [`VERDICT_TIMEOUT`] after `decided_at_ms`,
    /// while there was a quorum, no API was stalled and no fault started or ended. `reason` is that of its refusal.
    pub fn is_verdict_overdue(
        &self,
        committee: &Committee,
        send: &SendRecord,
        reason: Option<Reason>,
        decided_at_ms: i64,
    ) -> bool {
        let nodes = committee.nodes();
        let decided_at_ms = decided_at_ms.max(self.last_api_stall_ms.unwrap_or(i64::MIN));
        self.get_timeline(self.get_carrier_log(send.carrier))
            .list_periods()
            .any(|(times, period)| {
                let start_ms = decided_at_ms.max(send.sent_at_ms).max(*times.start());
                let duration_ms = send.ended_at_ms.min(*times.end()).saturating_sub(start_ms);
                let has_quorum = |node| {
                    let peers = nodes
                        .iter()
                        .filter(|peer| period.are_connected(node, *peer));
                    peers.count() >= committee.threshold()
                };
                let get_wait = |node| match period.get_state(node).is_running() {
                    _ if reason != Some(Reason::Late) || has_quorum(node) => Duration::ZERO,
                    true => CUT_OFF_ENTRY_NODE_TIMEOUT,
                    false => STOPPED_ENTRY_NODE_TIMEOUT,
                };
                let timeout =
                    VERDICT_TIMEOUT + nodes.iter().map(get_wait).max().unwrap_or_default();
                duration_ms > timeout.as_millis() as i64 && nodes.iter().any(has_quorum)
            })
    }
}

/// In a round with a result, only the lack of a quorum excuses a client's timeout or a slow verdict.
pub(super) fn check_unknown_verdicts(run: &Run, check: &mut Check) {
    let history = run.history;
    let Some((result_ms, _)) = history.result else {
        return;
    };
    let had_quorum = |send: &SendRecord| {
        let start_ms = send.ended_at_ms - VERDICT_TIMEOUT.as_millis() as i64;
        let mut nodes = run.committee.nodes().iter();
        nodes.any(|node| run.is_in_quorum(node, &(start_ms..=send.ended_at_ms)))
    };
    for (send, answer) in &run.sends {
        let is_dropped = matches!(answer, Answer::Unknown)
            && (had_quorum(send)
                || history.is_verdict_due(run.log, send.sent_at_ms, send.ended_at_ms));
        let is_overdue =
            history.is_verdict_overdue(run.committee, send, answer.get_reason(), result_ms);
        check.add_case(!is_dropped && !is_overdue, || {
            format!(
                "{} had no verdict until {} ms; the result came at {result_ms} ms",
                describe_send(send),
                send.ended_at_ms
            )
        });
    }
}

/// Every counted bid was sent by a recorded client, and no invalid bid is accepted or counted.
pub(super) fn check_validity(run: &Run, check: &mut Check) {
    for id in run.counted_bids.into_iter().flatten() {
        let is_valid = run
            .sends_by_id
            .get(id)
            .is_some_and(|sends| sends[0].0.defect.is_none());
        check.add_case(is_valid, || {
            format!("counted bid {id:.12} is invalid, or no history has it")
        });
    }
    for (send, answer) in run.sends.iter().filter(|(send, _)| send.defect.is_some()) {
        check.add_case(!answer.is_accepted(), || {
            format!("{} is invalid but accepted", describe_send(send))
        });
    }
}
