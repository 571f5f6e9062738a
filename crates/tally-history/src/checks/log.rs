//! P3's premise: the nodes agree on one log and one closed set.

use std::collections::{BTreeMap, HashMap};

use tally_protocol::{NodeSet, Timestamp};

use super::{Check, Run, Scope};
use crate::inventory::{RecordContent, StoredRecord};

/// Returns the first of `records` at which `t` nodes have sealed one deadline.
pub(super) fn find_closing_seal<'a>(
    run: &Run,
    records: impl IntoIterator<Item = &'a StoredRecord>,
) -> Option<&'a StoredRecord> {
    let mut sealers = HashMap::<Timestamp, NodeSet>::new();
    records.into_iter().find(|record| {
        let RecordContent::Seal(deadline) = record.content else {
            return false;
        };
        let signers = sealers.entry(deadline).or_default();
        signers.insert(record.signer);
        signers.len() >= run.committee.threshold()
    })
}

/// Returns the records that some disk shows to be ordered, by height.
fn list_ordered_records<'a>(run: &Run<'a>) -> Vec<&'a StoredRecord> {
    let records = (run.inventories.values().copied()).flat_map(|inventory| &inventory.records);
    let mut ordered: Vec<_> = records.filter(|record| record.height.is_some()).collect();
    ordered.sort_by_key(|record| record.height);
    ordered
}

/// Returns the height of the block that closes the set, if some disks show one.
pub(super) fn find_close_height(run: &Run) -> Option<u64> {
    find_closing_seal(run, list_ordered_records(run))?.height
}

/// All disks have the same block at each height, under a quorum's certificate, and all receipts of
/// one height have the same root.
pub(super) fn check_blocks(run: &Run, check: &mut Check) {
    let mut blocks = HashMap::new();
    for (node, inventory) in &run.inventories {
        for (height, parent, id) in &inventory.blocks {
            for (height, id) in [(height.saturating_sub(1), parent), (*height, id)] {
                let (other_node, other_id) = *blocks.entry(height).or_insert((node, id));
                check.add_case(other_id == id, || {
                    format!(
                        "nodes {other_node} and {node} have different blocks at height {height}"
                    )
                });
            }
        }
        let heights = &inventory.uncertified_heights;
        check.add_case(heights.is_empty(), || {
            format!(
                "node {node} has {} commits without a quorum, first at height {}",
                heights.len(),
                heights[0]
            )
        });
    }
    let mut roots = HashMap::new();
    for root in run.iterate_roots() {
        check.add_case(*roots.entry(root.height).or_insert(root) == root, || {
            format!("receipts have two roots at height {}", root.height)
        });
    }
}

/// No node signs two blocks in one step of one view, even after it lost its key directory.
pub(super) fn check_votes(run: &Run, check: &mut Check) {
    let mut slots = BTreeMap::<_, BTreeMap<_, NodeSet>>::new();
    for ((slot, block), signers) in run
        .inventories
        .values()
        .flat_map(|inventory| &inventory.votes)
    {
        let known = slots.entry(slot).or_default().entry(block).or_default();
        *known = known.union(*signers);
    }
    for ((height, view, kind), blocks) in slots {
        let (mut signers, mut culprits) = (NodeSet::default(), NodeSet::default());
        for block_signers in blocks.into_values() {
            culprits = culprits.union(signers.intersection(block_signers));
            signers = signers.union(block_signers);
        }
        check.add_case(culprits.is_empty(), || {
            format!("nodes {culprits:?} signed a {kind:?} for two blocks at height {height}, view {view}")
        });
    }
}

/// Everyone names the same result, every shard has sealed the final deadline, and no receipt is from a
/// block after that seal.
pub(super) fn check_closed_set(run: &Run, check: &mut Check) {
    let archived = run.archive.and_then(|archive| archive.result.as_ref());
    let mut summaries = Vec::from_iter(
        archived.map(|result| ("the archive".to_owned(), result.certificate.statement)),
    );
    for (node, inventory) in &run.inventories {
        summaries.extend(
            inventory
                .result
                .map(|summary| (format!("the disk of node {node}"), summary)),
        );
        for record in &inventory.records {
            if let RecordContent::Result(summary) = record.content {
                summaries.push((
                    format!("the endorsement of node {}", record.signer),
                    summary,
                ));
            }
        }
    }
    if let Some((_, mut summary)) = run.history.result {
        if run.history.is_from_file {
            summary.events = summaries.first().and_then(|(_, first)| first.events);
        }
        summaries.push(("the client".to_owned(), summary));
    }
    for (source, summary) in &summaries {
        let (first_source, first) = &summaries[0];
        check.add_case(summary == first, || {
            format!("{first_source} has {first:?}, but {source} has {summary:?}")
        });
    }
    let Some(closing_seal) = find_closing_seal(run, list_ordered_records(run)) else {
        return;
    };
    for shard in run.list_logs(Scope::Shards) {
        let mut seals = list_ordered_records(shard);
        seals.retain(|record| record.content == closing_seal.content);
        let close_height = find_closing_seal(shard, seals).and_then(|seal| seal.height);
        // A quorum has committed the seals, so one of any blocking minority has them.
        let intact_nodes = (shard.inventories.keys()).filter(|node| !shard.has_lost_data(**node));
        if !run.shards.is_empty() && intact_nodes.count() >= shard.committee.blocking_minority() {
            check.add_case(close_height.is_some(), || {
                format!(
                    "the set is closed, but {} has not sealed its deadline",
                    shard.log
                )
            });
        }
        let Some(close_height) = close_height else {
            continue;
        };
        for height in shard.iterate_roots().map(|root| root.height) {
            check.add_case(height <= close_height, || {
                format!("a receipt is from height {height}, but {} sealed the set at height {close_height}", shard.log)
            });
        }
    }
}
