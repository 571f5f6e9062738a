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
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tally_protocol::{
    CarrierIndex, CertifiedRound, Committee, ItemId, LaneIndex, NodeId, NodeSet, OutcomeRoot,
    Reason, VerifiedRound,
};

use self::clocks::Direction;
pub use self::privacy::ERASURE_TIMEOUT;
pub use self::verdicts::VERDICT_TIMEOUT;
use crate::Promise::{self, P1, P2, P3, P4, P5, P6, P7};
use crate::history::Answer;
use crate::inventory::{LogInventory, get_valid_signers};
use crate::{Archive, History, Inventory, LogId, SendRecord, Timeline, Upload};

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
    /// The nodes without an inventory of some log, whose disks are unchecked.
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

/// The sources as one log sees them, and the indexes over them that several checks use.
struct Run<'a> {
    log: LogId,
    /// The log's committee and faults.
    committee: &'a Committee,
    timeline: &'a Timeline,
    /// The sends of a shard's carriers. The control log has all.
    sends: Vec<&'a (SendRecord, Answer)>,
    /// In the control log of a round with several shards, their logs.
    shards: Vec<Run<'a>>,
    history: &'a History,
    inventories: BTreeMap<NodeId, &'a LogInventory>,
    /// The archive, if it has a result.
    archive: Option<&'a Archive>,
    /// The bids of the closed set, if they are known.
    counted_bids: Option<&'a HashSet<ItemId>>,
    options: CheckOptions,
    /// The valid signers of each of `history.roots` that the log's receipts refer to.
    root_signers: BTreeMap<usize, NodeSet>,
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

/// The logs to which a check applies, one after another. In a round with one shard, all are the same.
#[derive(Clone, Copy)]
enum Scope {
    Control,
    Shards,
    AllLogs,
}

#[rustfmt::skip]
const CHECKS: [(Promise, &str, Input, Scope, CheckFunction); 27] = [
    (P1, "receipt_has_quorum", Input::Verdicts, Scope::Shards, receipts::check_evidence),
    (P1, "receipted_bid_is_on_signer_disks", Input::All, Scope::Shards, receipts::check_disks),
    (P1, "accepted_bid_is_counted", Input::Verdicts, Scope::Shards, receipts::check_accepted_bids),
    (P1, "result_holder_has_every_bid", Input::All, Scope::Shards, receipts::check_result_holders),
    (P2, "refusal_is_justified", Input::Verdicts, Scope::Shards, verdicts::check_refusals),
    (P2, "refused_bid_is_not_counted", Input::Verdicts, Scope::Shards, verdicts::check_refused_bids),
    (P2, "bid_has_one_verdict", Input::Verdicts, Scope::Shards, verdicts::check_repeated_verdicts),
    (P2, "carrier_has_one_bid_per_lane", Input::Verdicts, Scope::Shards, verdicts::check_duplicates),
    (P2, "late_bid_is_not_counted", Input::Verdicts, Scope::Shards, verdicts::check_late_bids),
    (P2, "late_bid_is_refused_as_late", Input::Verdicts, Scope::Shards, verdicts::check_late_reasons),
    (P2, "timely_bid_is_not_refused_as_late", Input::Verdicts, Scope::Shards, inclusion::check_timely_reasons),
    (P2, "bid_is_not_dropped_silently", Input::Verdicts, Scope::Shards, verdicts::check_unknown_verdicts),
    (P3, "nodes_have_one_log", Input::All, Scope::AllLogs, log::check_blocks),
    (P3, "votes_do_not_conflict", Input::All, Scope::AllLogs, log::check_votes),
    (P3, "round_has_one_closed_set", Input::All, Scope::Control, log::check_closed_set),
    (P3, "set_closes_after_the_grace_period", Input::Verdicts, Scope::Shards, privacy::check_close_time),
    (P3, "shares_follow_the_close", Input::All, Scope::Control, privacy::check_share_order),
    (P3, "shares_are_for_the_closed_set", Input::All, Scope::Control, privacy::check_share_totals),
    (P3, "secrets_are_erased", Input::All, Scope::Control, privacy::check_erasure),
    (P4, "archive_passes_the_audit", Input::All, Scope::Control, result::check_audit),
    (P5, "result_equals_the_plaintext", Input::All, Scope::Control, result::check_curves),
    (P5, "quorum_finishes_the_round", Input::All, Scope::Control, result::check_liveness),
    (P5, "set_closes_with_a_quorum", Input::Verdicts, Scope::AllLogs, outages::check_close_quorum),
    (P5, "outage_holds_the_result", Input::Verdicts, Scope::Control, outages::check_hold),
    (P5, "claim_period_has_a_quorum", Input::Verdicts, Scope::Shards, outages::check_claim_period),
    (P6, "counted_bid_is_valid", Input::Verdicts, Scope::Control, verdicts::check_validity),
    (P7, "admitted_bid_is_counted", Input::Verdicts, Scope::Shards, inclusion::check_timely_bids),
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
    let round = verify_round(committee, history)?;
    ensure!(
        round.is_some() || !history.has_shard_logs(),
        "the history has {} shards, but not the round's keys",
        history.manifest.shard_count
    );
    let mut run = Run::new(committee, round.as_ref(), history, counted_bids, options);
    run.archive = archive;
    run.shards
        .iter_mut()
        .for_each(|shard| shard.archive = archive);
    // A machine that has stored nothing of the round cannot tell which logs it runs.
    let logs = inventories.iter().flat_map(|inventory| &inventory.logs);
    let (empty_logs, logs): (Vec<_>, Vec<_>) =
        logs.partition(|log| history.has_shard_logs() && log.is_empty());
    logs.into_iter()
        .try_for_each(|log| run.add_inventory(log))?;
    for log in empty_logs {
        if log.committee != history.committee || !run.inventories.contains_key(&log.node) {
            run.add_inventory(log)?;
        }
    }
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
    // Without valid keys, no evidence of a shard is valid.
    let round = verify_round(committee, history).ok().flatten();
    Run::new(committee, round.as_ref(), history, counted_bids, options)
        .apply_checks(|input| input == Input::Verdicts)
}

/// Returns the round of `history`, if that has its keys.
fn verify_round(committee: &Committee, history: &History) -> Result<Option<VerifiedRound>> {
    let verify_keys = |keys| {
        let manifest = history.manifest.clone();
        VerifiedRound::new(committee, CertifiedRound { manifest, keys })
    };
    let round = history.keys.clone().map(verify_keys).transpose();
    round.context("the history's keys are invalid")
}

impl<'a> Run<'a> {
    /// Returns the control log's view, with those of the shards.
    fn new(
        committee: &'a Committee,
        round: Option<&'a VerifiedRound>,
        history: &'a History,
        counted_bids: Option<&'a HashSet<ItemId>>,
        options: CheckOptions,
    ) -> Self {
        let create_run = |log: LogId, sends| {
            let committee = match (log, round) {
                (LogId::Shard(shard), Some(round)) => round.get_shard_committee(shard),
                _ => committee,
            };
            Self::for_log(log, committee, sends, history, counted_bids, options)
        };
        let mut run = create_run(LogId::Control, history.sends.iter().collect());
        if history.has_shard_logs() {
            let logs = LogId::list_submission_logs(history.manifest.shard_count);
            let mut sends = BTreeMap::from_iter(logs.into_iter().map(|log| (log, Vec::new())));
            for entry @ (send, _) in &history.sends {
                sends
                    .entry(history.get_carrier_log(send.carrier))
                    .or_default()
                    .push(entry);
            }
            run.shards = (sends.into_iter().map(|(log, sends)| create_run(log, sends))).collect();
        }
        run
    }

    fn for_log(
        log: LogId,
        committee: &'a Committee,
        sends: Vec<&'a (SendRecord, Answer)>,
        history: &'a History,
        counted_bids: Option<&'a HashSet<ItemId>>,
        options: CheckOptions,
    ) -> Self {
        let root_indices: BTreeSet<_> = match log {
            LogId::Control if history.has_shard_logs() => BTreeSet::new(),
            LogId::Control => (0..history.roots.len()).collect(),
            LogId::Shard(_) => (sends
                .iter()
                .flat_map(|(_, answer)| answer.iterate_receipts()))
            .map(|receipt| receipt.root_index)
            .collect(),
        };
        let find_signers = |index: usize| {
            let root = &history.roots[index];
            (
                index,
                get_valid_signers(committee, &root.statement, &root.signatures),
            )
        };
        let mut run = Self {
            log,
            committee,
            timeline: history.get_timeline(log),
            shards: Vec::new(),
            history,
            inventories: BTreeMap::new(),
            archive: None,
            counted_bids,
            options,
            root_signers: root_indices.into_iter().map(find_signers).collect(),
            sends_by_id: HashMap::with_capacity(sends.len()),
            sends: Vec::new(),
            filled_slots: HashSet::new(),
            closed_set_ms: history.end_ms,
            admission_errors_ms: RefCell::default(),
        };
        run.closed_set_ms = run
            .list_closed_set_times_ms()
            .min()
            .unwrap_or(history.end_ms);
        for entry @ (send, answer) in sends.iter().copied() {
            run.sends_by_id
                .entry(send.id)
                .or_insert_with(|| Vec::with_capacity(1))
                .push(entry);
            if run.is_counted(send) || counted_bids.is_none() && answer.is_accepted() {
                run.filled_slots.insert((send.carrier, send.lane));
            }
        }
        Self { sends, ..run }
    }

    fn add_inventory(&mut self, inventory: &'a LogInventory) -> Result<()> {
        let mut shards = self.shards.iter_mut();
        if let Some(shard) = shards.find(|shard| *shard.committee.id() == inventory.committee) {
            return shard.add_inventory(inventory);
        }
        let node = inventory.node;
        ensure!(
            (inventory.committee, inventory.round) == (*self.committee.id(), self.history.round),
            "the inventory of node {node} is of another committee or round than the history"
        );
        ensure!(
            self.inventories.insert(node, inventory).is_none(),
            "node {node} has two inventories of {}",
            self.log
        );
        Ok(())
    }

    fn list_logs(&self, scope: Scope) -> Vec<&Self> {
        match scope {
            Scope::Shards if !self.shards.is_empty() => self.shards.iter().collect(),
            Scope::Control | Scope::Shards => vec![self],
            Scope::AllLogs => [self].into_iter().chain(&self.shards).collect(),
        }
    }

    fn apply_checks(&self, is_available: impl Fn(Input) -> bool) -> Vec<Check> {
        let entries = CHECKS
            .into_iter()
            .filter(|(_, _, input, ..)| is_available(*input));
        let apply_check = |(promise, name, _, scope, function): (_, _, _, _, CheckFunction)| {
            let mut check = Check {
                promise,
                name,
                case_count: 0,
                violation_count: 0,
                examples: Vec::new(),
                max_example_count: self.options.max_example_count,
            };
            for run in self.list_logs(scope) {
                let example_count = check.examples.len();
                function(run, &mut check);
                if run.log != LogId::Control {
                    for example in &mut check.examples[example_count..] {
                        *example = format!("in {}, {example}", run.log);
                    }
                }
            }
            check
        };
        entries.map(apply_check).collect()
    }

    /// Iterates over the roots of the log's receipts.
    fn iterate_roots(&self) -> impl Iterator<Item = &'a OutcomeRoot> {
        let roots = &self.history.roots;
        self.root_signers
            .keys()
            .map(|index| &roots[*index].statement)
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
        let nodes = self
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
        let sends = self.sends.iter().copied().map(|(send, _)| send);
        sends.filter(|send| std::ptr::eq(&self.sends_by_id[&send.id][0].0, *send))
    }

    fn has_lost_data(&self, node: NodeId) -> bool {
        !self.timeline.keeps_data(node, &(i64::MIN..=i64::MAX))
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

        let missing = self.committee.nodes().iter().filter(|node| {
            (self.list_logs(Scope::AllLogs).iter()).any(|run| !run.inventories.contains_key(node))
        });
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
