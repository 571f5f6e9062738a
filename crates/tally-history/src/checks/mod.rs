//! One check per clause of a promise.

mod clocks;
mod inclusion;
mod log;
mod outages;
mod privacy;
mod receipts;
mod result;
#[cfg(test)]
mod tests;
mod verdicts;

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use serde::Serialize;
use tally_protocol::{CarrierIndex, Committee, ItemId, LaneIndex, NodeId, NodeSet, Reason};

use self::clocks::Direction;
pub use self::privacy::ERASURE_TIMEOUT;
pub use self::verdicts::VERDICT_TIMEOUT;
use crate::Promise::{self, P1, P2, P3, P4, P5, P6, P7};
use crate::history::Answer;
use crate::inventory::get_valid_signers;
use crate::{Archive, History, Inventory, SendRecord, Upload};

/// What the checks may assume about the measurement.
#[derive(Clone, Copy, Debug)]
pub struct CheckOptions {
    /// The largest unrecorded difference between the clocks of a load generator and a node.
    pub clock_tolerance_ms: u32,
    /// The longest delay of a link without a `slow` fault.
    pub link_delay_ms: u32,
    /// The number of violations that each [`Check`] describes.
    pub max_example_count: usize,
}

impl Default for CheckOptions {
    fn default() -> Self {
        Self {
            clock_tolerance_ms: 2,
            link_delay_ms: 200,
            max_example_count: 3,
        }
    }
}

/// The outcome of one check.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Check {
    /// The promise, from `P1` to `P7`.
    pub promise: Promise,
    /// The stable name of the clause.
    pub name: &'static str,
    /// The number of cases to which the clause applied.
    pub case_count: u64,
    /// The number of cases that violate it.
    pub violation_count: u64,
    /// The first violations.
    pub examples: Vec<String>,
    #[serde(skip)]
    max_example_count: usize,
}

impl Check {
    fn add_case(&mut self, is_satisfied: bool, describe_violation: impl FnOnce() -> String) {
        self.case_count += 1;
        if !is_satisfied {
            self.violation_count += 1;
            if self.examples.len() < self.max_example_count {
                self.examples.push(describe_violation());
            }
        }
    }
}

/// What happened in the run, for expectations beyond the promises.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Statistics {
    /// The number of sends, by `accepted`, `unknown` or the reason of the refusal.
    pub verdict_counts: BTreeMap<&'static str, u64>,
    /// The number of bids in the archive.
    pub counted_bid_count: usize,
    /// The first and last send time of the valid bids that were sent before the close, are no
    /// duplicates, and are not counted.
    pub uncounted_interval_ms: Option<(i64, i64)>,
    /// The number of such bids.
    pub on_time_uncounted_count: u64,
    /// When a client first had the result.
    pub close_to_result_ms: Option<i64>,
    /// The nodes whose decryption shares are on some disk.
    pub share_signers: Vec<NodeId>,
    /// The nodes that served the result when the run ended.
    pub result_holders: Vec<NodeId>,
    /// The nodes without an inventory, whose disks are unchecked.
    pub missing_inventories: Vec<NodeId>,
}

/// The outcome of all checks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Report {
    /// The checks, in the order of the promises.
    pub checks: Vec<Check>,
    /// What happened in the run.
    pub statistics: Statistics,
}

impl Report {
    /// Returns the checks with a violation.
    pub fn get_failed_checks(&self) -> impl Iterator<Item = &Check> {
        self.checks.iter().filter(|check| check.violation_count > 0)
    }
}

/// The sources, and the indexes over them that several checks use.
struct Run<'a> {
    committee: &'a Committee,
    history: &'a History,
    inventories: BTreeMap<NodeId, &'a Inventory>,
    /// The archive, if it has a result.
    archive: Option<&'a Archive>,
    /// The bids of the closed set, if they are known.
    counted_bids: Option<&'a HashSet<ItemId>>,
    options: CheckOptions,
    /// The valid signers of each of `history.roots`.
    root_signers: Vec<NodeSet>,
    sends_by_id: HashMap<ItemId, Vec<&'a (SendRecord, Answer)>>,
    /// The carriers and lanes that have a counted bid or, without `counted_bids`, an accepted one.
    filled_slots: HashSet<(CarrierIndex, LaneIndex)>,
    /// The first time at which the set is known to have been closed, or the end of the run.
    closed_set_ms: i64,
    admission_errors_ms: RefCell<HashMap<AdmissionErrorKey, i64>>,
}

/// The arguments of [`Run::find_max_admission_error_ms`], with the periods of its interval.
type AdmissionErrorKey = (NodeId, Direction, RangeInclusive<usize>);

type CheckFunction = fn(&Run, &mut Check);

/// What a check reads.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Input {
    /// The sends, their verdicts, the faults and the counted bids suffice.
    Verdicts,
    /// It needs inventories or the archive's shares and result.
    All,
}

#[rustfmt::skip]
const CHECKS: [(Promise, &str, Input, CheckFunction); 27] = [
    (P1, "receipt_has_quorum", Input::Verdicts, receipts::check_evidence),
    (P1, "receipted_bid_is_on_signer_disks", Input::All, receipts::check_disks),
    (P1, "accepted_bid_is_counted", Input::Verdicts, receipts::check_accepted_bids),
    (P1, "result_holder_has_every_bid", Input::All, receipts::check_result_holders),
    (P2, "refusal_is_justified", Input::Verdicts, verdicts::check_refusals),
    (P2, "refused_bid_is_not_counted", Input::Verdicts, verdicts::check_refused_bids),
    (P2, "bid_has_one_verdict", Input::Verdicts, verdicts::check_repeated_verdicts),
    (P2, "carrier_has_one_bid_per_lane", Input::Verdicts, verdicts::check_duplicates),
    (P2, "late_bid_is_not_counted", Input::Verdicts, verdicts::check_late_bids),
    (P2, "late_bid_is_refused_as_late", Input::Verdicts, verdicts::check_late_reasons),
    (P2, "timely_bid_is_not_refused_as_late", Input::Verdicts, inclusion::check_timely_reasons),
    (P2, "bid_is_not_dropped_silently", Input::Verdicts, verdicts::check_unknown_verdicts),
    (P3, "nodes_have_one_log", Input::All, log::check_blocks),
    (P3, "votes_do_not_conflict", Input::All, log::check_votes),
    (P3, "round_has_one_closed_set", Input::All, log::check_closed_set),
    (P3, "set_closes_after_the_grace_period", Input::Verdicts, privacy::check_close_time),
    (P3, "shares_follow_the_close", Input::All, privacy::check_share_order),
    (P3, "shares_are_for_the_closed_set", Input::All, privacy::check_share_totals),
    (P3, "secrets_are_erased", Input::All, privacy::check_erasure),
    (P4, "archive_passes_the_audit", Input::All, result::check_audit),
    (P5, "result_equals_the_plaintext", Input::All, result::check_curves),
    (P5, "quorum_finishes_the_round", Input::All, result::check_liveness),
    (P5, "set_closes_with_a_quorum", Input::Verdicts, outages::check_close_quorum),
    (P5, "outage_holds_the_result", Input::Verdicts, outages::check_hold),
    (P5, "claim_period_has_a_quorum", Input::Verdicts, outages::check_claim_period),
    (P6, "counted_bid_is_valid", Input::Verdicts, verdicts::check_validity),
    (P7, "admitted_bid_is_counted", Input::Verdicts, inclusion::check_timely_bids),
];

/// Checks every promise. `archive` is `None` if the round published no result.
pub fn check_promises(
    committee: &Committee,
    history: &History,
    inventories: &[Inventory],
    archive: Option<&Archive>,
    options: CheckOptions,
) -> Result<Report> {
    ensure!(
        history.committee == *committee.id(),
        "the history is of committee {:.16}, but the committee file is {:.16}",
        history.committee,
        committee.id()
    );
    let archive = archive.filter(|archive| archive.result.is_some());
    let counted_bids = archive.map(|archive| &archive.counted_bids);
    let mut run = Run {
        archive,
        ..Run::new(committee, history, counted_bids, options)
    };
    inventories
        .iter()
        .try_for_each(|inventory| run.add_inventory(inventory))?;
    Ok(Report {
        checks: run.apply_checks(|_| true),
        statistics: run.get_statistics(),
    })
}

/// Checks the verdicts of `history`, which needs no evidence and can be one load generator's.
/// `counted_bids` are the archive's bids on those carriers' lanes for which `history` has a send.
pub fn check_verdicts(
    committee: &Committee,
    history: &History,
    counted_bids: Option<&HashSet<ItemId>>,
    options: CheckOptions,
) -> Vec<Check> {
    Run::new(committee, history, counted_bids, options)
        .apply_checks(|input| input == Input::Verdicts)
}

impl<'a> Run<'a> {
    fn new(
        committee: &'a Committee,
        history: &'a History,
        counted_bids: Option<&'a HashSet<ItemId>>,
        options: CheckOptions,
    ) -> Self {
        let get_signers = |root: &std::sync::Arc<tally_protocol::Certificate<_>>| {
            get_valid_signers(committee, &root.statement, &root.signatures)
        };
        let mut run = Self {
            committee,
            history,
            inventories: BTreeMap::new(),
            archive: None,
            counted_bids,
            options,
            root_signers: history.roots.iter().map(get_signers).collect(),
            sends_by_id: HashMap::with_capacity(history.sends.len()),
            filled_slots: HashSet::new(),
            closed_set_ms: history.end_ms,
            admission_errors_ms: RefCell::default(),
        };
        run.closed_set_ms = run
            .list_closed_set_times_ms()
            .min()
            .unwrap_or(history.end_ms);
        for entry @ (send, answer) in &history.sends {
            run.sends_by_id
                .entry(send.id)
                .or_insert_with(|| Vec::with_capacity(1))
                .push(entry);
            if run.is_counted(send) || counted_bids.is_none() && answer.is_accepted() {
                run.filled_slots.insert((send.carrier, send.lane));
            }
        }
        run
    }

    fn add_inventory(&mut self, inventory: &'a Inventory) -> Result<()> {
        let (node, history) = (inventory.node, self.history);
        ensure!(
            (inventory.committee, inventory.round) == (history.committee, history.round),
            "the inventory of node {node} is of another committee or round than the history"
        );
        ensure!(
            self.inventories.insert(node, inventory).is_none(),
            "node {node} has two inventories"
        );
        Ok(())
    }

    fn apply_checks(&self, is_available: impl Fn(Input) -> bool) -> Vec<Check> {
        let entries = CHECKS
            .into_iter()
            .filter(|(_, _, input, _)| is_available(*input));
        let apply_check = |(promise, name, _, function): (_, _, _, CheckFunction)| {
            let mut check = Check {
                promise,
                name,
                case_count: 0,
                violation_count: 0,
                examples: Vec::new(),
                max_example_count: self.options.max_example_count,
            };
            function(self, &mut check);
            check
        };
        entries.map(apply_check).collect()
    }

    fn is_counted(&self, send: &SendRecord) -> bool {
        self.counted_bids.is_some_and(|ids| ids.contains(&send.id))
    }

    /// Iterates over the uploads of the bid of `send`, resends included. Where they are not known,
    /// any node may have got it.
    fn list_uploads(&self, send: &SendRecord) -> impl Iterator<Item = Upload> {
        self.sends_by_id[&send.id].iter().flat_map(|(send, _)| {
            let possible_nodes = match send.uploads.is_empty() {
                true => self.committee.nodes(),
                false => NodeSet::default(),
            };
            let possible_uploads = possible_nodes
                .iter()
                .map(|node| Upload::not_before(node, send.sent_at_ms));
            send.uploads.iter().copied().chain(possible_uploads)
        })
    }

    /// Returns whether some send of the bid of `send` was refused with `reason`.
    fn is_refused_as(&self, send: &SendRecord, reason: Reason) -> bool {
        self.sends_by_id[&send.id]
            .iter()
            .any(|(_, answer)| answer.get_reason() == Some(reason))
    }

    /// Returns whether `node` is connected to a quorum throughout `interval`.
    fn is_in_quorum(&self, node: NodeId, interval: &RangeInclusive<i64>) -> bool {
        let nodes =
            self.history
                .timeline
                .find_connected_nodes(node, self.committee.nodes(), interval);
        nodes.len() >= self.committee.threshold()
    }

    /// Iterates over the times at which a client saw that the set is closed: from a node's status,
    /// the result, or the refusal of a bid as absent.
    fn list_closed_set_times_ms(&self) -> impl Iterator<Item = i64> {
        let sends = self.history.sends.iter();
        sends
            .filter(|(_, answer)| answer.get_reason().is_some_and(verdicts::means_absent))
            .map(|(send, _)| send.ended_at_ms)
            .chain(self.history.result.map(|(time_ms, _)| time_ms))
            .chain(self.history.closed_set_ms)
    }

    /// Returns whether the bid or another one of its carrier on its lane is known to count.
    fn is_slot_filled(&self, send: &SendRecord) -> bool {
        self.filled_slots.contains(&(send.carrier, send.lane))
    }

    /// Iterates over one send per bid, in the order of the history.
    fn get_bids(&self) -> impl Iterator<Item = &'a SendRecord> {
        let sends = self.history.sends.iter().map(|(send, _)| send);
        sends.filter(|send| std::ptr::eq(&self.sends_by_id[&send.id][0].0, *send))
    }

    fn has_lost_data(&self, node: NodeId) -> bool {
        !self
            .history
            .timeline
            .keeps_data(node, &(i64::MIN..=i64::MAX))
    }

    fn get_grace_ms(&self) -> i64 {
        self.history.manifest.grace_ms.into()
    }

    fn get_statistics(&self) -> Statistics {
        let mut statistics = Statistics::default();
        for (_, answer) in &self.history.sends {
            let name = match answer.get_reason() {
                Some(reason) => reason.code(),
                None if answer.is_accepted() => "accepted",
                None => "unknown",
            };
            *statistics.verdict_counts.entry(name).or_default() += 1;
        }
        for send in self
            .get_bids()
            .filter(|send| send.defect.is_none() && send.sent_at_ms < 0)
        {
            if self.counted_bids.is_none() || !self.is_slot_filled(send) {
                let time_ms = send.sent_at_ms;
                let (first_ms, last_ms) = statistics
                    .uncounted_interval_ms
                    .unwrap_or((time_ms, time_ms));
                statistics.uncounted_interval_ms =
                    Some((first_ms.min(time_ms), last_ms.max(time_ms)));
                statistics.on_time_uncounted_count += 1;
            }
        }
        let share_signers: NodeSet = privacy::list_shares(self)
            .map(|(record, _)| record.signer)
            .collect();

        let missing = self
            .committee
            .nodes()
            .iter()
            .filter(|node| !self.inventories.contains_key(node));
        Statistics {
            counted_bid_count: self.counted_bids.map_or(0, HashSet::len),
            close_to_result_ms: self.history.result.map(|(time_ms, _)| time_ms),
            share_signers: share_signers.iter().collect(),
            result_holders: self.history.result_holders.iter().collect(),
            missing_inventories: missing.collect(),
            ..statistics
        }
    }
}

fn describe_send(send: &SendRecord) -> String {
    let uploads: Vec<_> = send.uploads.iter().map(|upload| upload.node.0).collect();
    let targets = match uploads.is_empty() {
        true => String::new(),
        false => format!(" to nodes {uploads:?}"),
    };
    format!(
        "bid {:.12} (carrier {}, lane {}, sent at {} ms{targets})",
        send.id, send.carrier, send.lane, send.sent_at_ms
    )
}
