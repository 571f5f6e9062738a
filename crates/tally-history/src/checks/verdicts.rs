//! P2 and P6: late, duplicate and invalid bids are refused with the true reason, and never counted.

use std::collections::{HashMap, HashSet};

use tally_protocol::{ItemKind, NodeId, NodeSet, Reason, Refusal, RefusalScope};

use super::receipts::is_certified;
use super::{Check, Run, describe_send};
use crate::history::Answer;
use crate::{NodeState, SendRecord};

/// How long after the result a client that keeps asking must have a verdict.
const VERDICT_TIMEOUT_MS: i64 = 15_000;

pub(super) fn means_absent(reason: Reason) -> bool {
    matches!(reason, Reason::Late | Reason::NotRecordedBeforeClose)
}

fn says_absent(refusal: &Refusal, send: &SendRecord) -> bool {
    let RefusalScope::Items(ItemKind::Bid, items) = &refusal.scope else {
        return false;
    };
    items
        .iter()
        .any(|(id, reason)| *id == send.id && means_absent(*reason))
}

/// The recorded clients are enrolled and sign correctly, so only four reasons can be true.
pub(super) fn check_refusals(run: &Run, check: &mut Check) {
    let refusals = &run.history.refusals;
    let are_authentic: Vec<_> = refusals
        .iter()
        .map(|refusal| {
            refusal.statement.round == run.history.round && refusal.verify(run.committee).is_ok()
        })
        .collect();
    let unknown_slots: HashSet<_> = run
        .history
        .sends
        .iter()
        .filter(|(_, answer)| run.counted_bids.is_none() && matches!(answer, Answer::Unknown))
        .map(|(send, _)| (send.carrier, send.lane))
        .collect();
    for (send, answer) in &run.history.sends {
        let Some(reason) = answer.get_reason() else {
            continue;
        };
        let is_justified = match (answer, reason) {
            (Answer::Receipt { .. } | Answer::WithoutEvidence(_), Reason::InvalidProof) => {
                !send.is_valid
            }
            (Answer::WithoutEvidence(_), Reason::Duplicate) => {
                run.is_slot_filled(send) || unknown_slots.contains(&(send.carrier, send.lane))
            }
            // `set_closes_after_the_grace_period` checks the time of the refusal.
            (Answer::WithoutEvidence(_), reason) => means_absent(reason),
            (
                Answer::Receipt {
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
            (Answer::Refusals(_, indices), reason) if means_absent(reason) => {
                let valid = indices
                    .iter()
                    .filter(|index| are_authentic[**index])
                    .map(|index| &refusals[*index]);
                let matching = valid.filter(|refusal| says_absent(&refusal.statement, send));
                let signers: NodeSet = matching.map(|refusal| refusal.signer).collect();
                signers.len() >= run.committee.weak_quorum() && send.ended_at_ms >= 0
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
    for (send, answer) in run
        .history
        .sends
        .iter()
        .filter(|_| run.counted_bids.is_some())
    {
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

/// A resend, also after the close, gets the same verdict at the same position of the log.
pub(super) fn check_repeated_verdicts(run: &Run, check: &mut Check) {
    let mut first_verdicts = HashMap::new();
    for (send, answer) in run
        .history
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
        if let Some(first) = first_verdicts.insert(send.id, verdict) {
            check.add_case(first == verdict, || {
                format!(
                    "{} has (reason, (height, index)) {first:?} and {verdict:?}",
                    describe_send(send)
                )
            });
        }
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

fn get_lag_ms(state: NodeState) -> i64 {
    state.clock_offset_ms.saturating_neg()
}

fn get_max_lag_ms(run: &Run, node: NodeId) -> i64 {
    let states = run.history.timeline.get_states(node, 0, i64::MAX);
    states.map(get_lag_ms).max().unwrap_or(0)
}

/// A bid is late if it was sent after the close on the clock of every node that got it. Whatever
/// those clocks say, it is late after `limit_ms`.
fn list_late_bids<'a>(run: &Run<'a>, limit_ms: i64) -> Vec<&'a SendRecord> {
    let nodes = run.committee.nodes().iter();
    let lags_ms: HashMap<_, _> = nodes
        .map(|node| (node, get_max_lag_ms(run, node)))
        .collect();
    let max_lag_ms = lags_ms.values().copied().fold(0, i64::max);
    let is_late = |send: &SendRecord| {
        let entry_lags_ms = send
            .uploads
            .iter()
            .filter_map(|node| lags_ms.get(node).copied());
        let deadline_ms = entry_lags_ms.max().unwrap_or(max_lag_ms).min(limit_ms);
        send.sent_at_ms > deadline_ms.saturating_add(run.options.clock_tolerance_ms.into())
    };
    run.get_bids()
        .filter(|send| {
            run.sends_by_id[&send.id]
                .iter()
                .all(|(send, _)| is_late(send))
        })
        .collect()
}

/// A bid counts only if `weak_quorum` nodes, each by its own clock, see it within `grace`.
pub(super) fn check_late_bids(run: &Run, check: &mut Check) {
    let lag_ms = run
        .history
        .timeline
        .get_weak_quorum_maximum(run.committee, 0, get_lag_ms);
    for send in list_late_bids(run, run.get_grace_ms().saturating_add(lag_ms)) {
        let sends = &run.sends_by_id[&send.id];
        let is_accepted = sends.iter().any(|(_, answer)| answer.is_accepted());
        check.add_case(!is_accepted && !run.is_counted(send), || {
            format!("{} is late but is accepted or counted", describe_send(send))
        });
    }
}

/// Any other reason says that a node admitted the bid: `not_recorded_before_close` by its meaning,
/// and `duplicate` or `invalid_proof` because the bid is then in the log. No node admits a bid
/// after `grace` plus the largest lag that is within `grace`.
pub(super) fn check_late_reasons(run: &Run, check: &mut Check) {
    let grace_ms = run.get_grace_ms();
    let lags_ms = run
        .committee
        .nodes()
        .iter()
        .map(|node| get_max_lag_ms(run, node));
    let lag_ms = lags_ms.filter(|lag_ms| *lag_ms <= grace_ms).max();
    let sends = list_late_bids(run, grace_ms + lag_ms.unwrap_or(0))
        .into_iter()
        .flat_map(|send| &run.sends_by_id[&send.id]);
    for (send, answer) in sends {
        if let Some(reason) = answer.get_reason() {
            check.add_case(reason == Reason::Late, || {
                format!("{} is late but is refused as {reason}", describe_send(send))
            });
        }
    }
}

pub(super) fn check_unknown_verdicts(run: &Run, check: &mut Check) {
    let Some((result_ms, _)) = run.history.result else {
        return;
    };
    let last_change_ms = run.history.timeline.get_last_change_ms().unwrap_or(0);
    for (send, answer) in &run.history.sends {
        let deadline_ms = result_ms
            .max(last_change_ms)
            .max(send.sent_at_ms)
            .saturating_add(VERDICT_TIMEOUT_MS);
        check.add_case(
            !matches!(answer, Answer::Unknown) || send.ended_at_ms < deadline_ms,
            || {
                format!(
                    "{} had no verdict at {} ms",
                    describe_send(send),
                    send.ended_at_ms
                )
            },
        );
    }
}

/// Every counted bid was sent by a recorded client, and no invalid bid is accepted or counted.
pub(super) fn check_validity(run: &Run, check: &mut Check) {
    for id in run.counted_bids.into_iter().flatten() {
        let is_valid = run
            .sends_by_id
            .get(id)
            .is_some_and(|sends| sends[0].0.is_valid);
        check.add_case(is_valid, || {
            format!("counted bid {id:.12} is invalid, or no history has it")
        });
    }
    for (send, answer) in run.history.sends.iter().filter(|(send, _)| !send.is_valid) {
        check.add_case(!answer.is_accepted(), || {
            format!("{} is invalid but accepted", describe_send(send))
        });
    }
}
