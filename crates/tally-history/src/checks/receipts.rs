//! P1: an acknowledged bid is on the disks of `t` nodes, and is counted.

use tally_protocol::{ItemKind, merkle};

use super::{Check, Run, describe_send};
use crate::LogId;
use crate::history::CompactReceipt;

/// Returns whether `t` nodes signed a root of this round's bids that `receipt` is under.
pub(super) fn is_certified(run: &Run, receipt: &CompactReceipt) -> bool {
    let root = &run.history.roots[receipt.root_index].statement;
    let leaf = receipt.outcome.get_leaf();
    run.root_signers[&receipt.root_index].len() >= run.committee.threshold()
        && (root.round, root.kind) == (run.history.round, ItemKind::Bid)
        && merkle::compute_root(leaf, receipt.index, root.leaf_count, &receipt.path)
            == Some(root.root)
}

pub(super) fn check_evidence(run: &Run, check: &mut Check) {
    for (send, answer) in &run.sends {
        let Some(receipt) = answer.get_receipt() else {
            continue;
        };
        let outcome = receipt.outcome;
        let is_about_bid =
            (outcome.id, outcome.carrier, outcome.lane) == (send.id, send.carrier, send.lane);
        check.add_case(is_about_bid && is_certified(run, receipt), || {
            let count = run.root_signers[&receipt.root_index].len();
            format!(
                "the receipt of {} is invalid; it has {count} valid signatures",
                describe_send(send)
            )
        });
    }
}

/// One case per signature. A disk that a fault has damaged is left to [`check_result_holders`].
pub(super) fn check_disks(run: &Run, check: &mut Check) {
    for (send, answer) in &run.sends {
        let Some(receipt) = answer.get_receipt() else {
            continue;
        };
        for node in run.root_signers[&receipt.root_index]
            .iter()
            .filter(|node| !run.has_lost_data(*node))
        {
            let Some(inventory) = run.inventories.get(&node) else {
                continue;
            };
            check.add_case(inventory.bids.contains(&send.id), || {
                format!(
                    "node {node} signed the receipt of {}, which is not on its disk",
                    describe_send(send)
                )
            });
        }
    }
}

pub(super) fn check_accepted_bids(run: &Run, check: &mut Check) {
    let sends = run.sends.iter().filter(|_| run.counted_bids.is_some());
    for (send, _) in sends.filter(|(_, answer)| answer.is_accepted()) {
        check.add_case(run.is_counted(send), || {
            format!(
                "{} has a receipt but is not in the archive",
                describe_send(send)
            )
        });
    }
}

/// A node that serves the result has caught up, whatever its disk lost before. A coordinator can take a
/// shard's totals from another firm, so that holds for a shard's replica only if no fault has delayed it.
pub(super) fn check_result_holders(run: &Run, check: &mut Check) {
    let Some(archive) = run.archive else { return };
    for (node, inventory) in run
        .inventories
        .iter()
        .filter(|(node, _)| run.history.result_holders.contains(**node))
    {
        let is_shard = run.log != LogId::Control;
        if is_shard
            && (run.has_lost_data(*node) || !run.is_in_quorum(*node, &(0..=run.history.end_ms)))
        {
            continue;
        }
        let missing_count = archive
            .counted_bids
            .iter()
            .filter(|id| !is_shard || run.sends_by_id.contains_key(id))
            .filter(|id| !inventory.bids.contains(id))
            .count();
        check.add_case(missing_count == 0, || {
            format!(
                "node {node} serves the result, but its disk lacks {missing_count} counted bids"
            )
        });
    }
}
