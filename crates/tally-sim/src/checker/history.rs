//! Records the faults and the clients' sends as a [`History`], and applies the checks that the
//! simulator shares with runs of real processes.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use tally_client::ItemReport;
use tally_history::{
    Check, CheckOptions, History, LogId, NodeState, ProcessState, SendRecord, Upload,
    check_verdicts,
};
use tally_protocol::{CarrierIndex, ItemKind, Manifest, NodeSet, Reason, RoundId};

use super::coverage::Coverage;
use super::{Checker, require};
use crate::carriers::SentSubmission;
use crate::fixture::{get_carrier_key, get_round_index, to_milliseconds, to_simulated_time};
use crate::topology::HostId;
use crate::{Fault, Milestone, Promise, Report, Violation};

/// The number of grace periods by which the threat model lets malicious nodes delay a close.
const MAX_CLOSE_DELAY_PERIODS: i64 = 9;

impl Checker<'_> {
    /// Notes that some batches of `id` have become unreadable.
    pub(crate) fn observe_corruption(&mut self, id: HostId) {
        *self.data_loss_counts.entry(id).or_default() += 1;
    }

    /// Notes that the data directory of `id` is old or empty. It can have lost an extension with it.
    pub(crate) fn observe_data_loss(&mut self, id: HostId) {
        self.observe_corruption(id);
        for record in &mut self.rounds {
            let close_time = (record.round.as_ref()).map(|round| round.manifest().close_time);
            let known_times = &mut record.get_log_mut(id.log).known_close_times;
            known_times.extend(close_time.map(|time| (id.node, (time, Duration::ZERO))));
        }
    }

    /// Notes that exactly `faults` are active on the machines of `log` from `time_ms` on.
    pub(crate) fn observe_faults(&mut self, log: LogId, time_ms: i64, faults: &[&Fault]) {
        let nodes = self.scenario.nodes().iter();
        let states = nodes
            .map(|node| self.derive_state(HostId::new(log, node), faults))
            .collect();
        self.timelines
            .entry(log)
            .or_default()
            .add_change(time_ms, states);
    }

    fn derive_state(&self, id @ HostId { node, .. }: HostId, faults: &[&Fault]) -> NodeState {
        let peers = self.scenario.nodes().difference(node.into());
        let mut state = NodeState {
            is_malicious: self.is_malicious(node),
            clock_offset_ms: self.scenario.get_clock_offset_ms(node),
            data_loss_count: self.data_loss_counts.get(&id).copied().unwrap_or(0),
            has_lost_keys: self.key_losers.contains(&id),
            ..NodeState::default()
        };
        let mut added_delay_ms = 0u64;
        for fault in faults {
            let blocked_peers = peers
                .iter()
                .filter(|peer| fault.blocks_link(node, *peer))
                .collect();
            let affected_peers = match fault {
                Fault::BulkPartition(_) | Fault::BulkDisconnection(..) => &mut state.lossy_peers,
                _ => &mut state.unreachable_peers,
            };
            *affected_peers = affected_peers.union(blocked_peers);
            match **fault {
                _ if fault.get_crashed_nodes().contains(node) => {
                    state.process = ProcessState::Killed
                }
                Fault::Pause(nodes)
                    if nodes.contains(node) && state.process == ProcessState::Running =>
                {
                    state.process = ProcessState::Paused;
                }
                Fault::ClockStep(nodes, step_ms) if nodes.contains(node) => {
                    state.clock_offset_ms += step_ms
                }
                Fault::UnreliableLinks {
                    nodes,
                    max_delay_ms,
                    ..
                } if nodes.contains(node) => {
                    state.lossy_peers = peers;
                    state.jitter_ms = state.jitter_ms.max(max_delay_ms as u32);
                }
                // A limited link adds no delay: the queue in its buffer is the nodes' own.
                Fault::SlowBulkLinks(nodes, delay_ms) | Fault::AddedLatency(nodes, delay_ms)
                    if nodes.contains(node) =>
                {
                    added_delay_ms += delay_ms;
                }
                Fault::SlowDisk(nodes, ..) if nodes.contains(node) => {
                    added_delay_ms += u64::from(self.scenario.grace_ms)
                }
                _ => {}
            }
        }
        state.added_delay_ms = added_delay_ms.try_into().unwrap_or(u32::MAX);
        state
    }

    /// Returns the time of `milestone` in `round`, if it was reached.
    pub(super) fn get_milestone_time(
        &self,
        round: RoundId,
        milestone: Milestone,
    ) -> Option<Duration> {
        self.milestones
            .get(&(get_round_index(round), milestone))
            .copied()
    }

    /// Returns `time` in milliseconds after the close of `round`.
    pub(super) fn to_history_time(&self, round: RoundId, time: Duration) -> i64 {
        let close_time = self.get_round(round).model.close_time.unwrap_or_default();
        to_milliseconds(time) - to_milliseconds(to_simulated_time(close_time))
    }

    /// Returns the attempt of the client with `client_index` to get a verdict on `item`.
    fn create_send(
        &self,
        client_index: usize,
        client: &SentSubmission,
        item: &ItemReport,
        end_time: Duration,
    ) -> SendRecord {
        let round = client.submission.header().round;
        let record = self.get_round(round);
        let facts = &record.items[&item.id];
        let uploads = record.iterate_arrivals(client_index).map(|arrival| {
            let time_ms = self.to_history_time(round, arrival.time);
            let is_before_extension =
                arrival.close_time.is_some() && arrival.close_time != record.model.close_time;
            let is_excused = !arrival.is_admitted && (arrival.is_excused || is_before_extension);
            Upload {
                latest_arrival_ms: (!is_excused).then_some(time_ms),
                is_admitted: arrival.is_admitted,
                ..Upload::not_before(arrival.node, time_ms)
            }
        });
        let ended_at = match item.latency {
            None => end_time,
            // The client asks its entry nodes before it reports this reason.
            Some(_) if item.verdict.reason() == Some(Reason::Late) => client.polled_at,
            Some(latency) => client.started_at + latency,
        };
        SendRecord {
            id: item.id,
            carrier: CarrierIndex(facts.carrier_index),
            lane: facts.content.item.lane,
            step: facts.content.secret.step(),
            defect: facts.defect,
            sent_at_ms: self.to_history_time(round, client.started_at),
            ended_at_ms: self.to_history_time(round, ended_at),
            uploads: uploads.collect(),
        }
    }

    /// Returns the history of `round` until `end_time`, without its sends.
    fn create_history(
        &self,
        round: RoundId,
        manifest: Arc<Manifest>,
        end_time: Duration,
    ) -> History {
        let record = self.get_round(round);
        let result = self
            .get_milestone_time(round, Milestone::Result)
            .zip(record.result.as_ref());
        let mut history = History::new(&self.committee, round, manifest);
        let origin_ms = -self.to_history_time(round, Duration::ZERO);
        for log in LogId::list_all(self.scenario.get_shard_count(round)) {
            let timeline = self.timelines[&log].clone().with_origin(origin_ms);
            match log {
                LogId::Control => history.timeline = timeline,
                LogId::Shard(_) => history.shard_timelines.push(timeline),
            }
        }
        if let Some(verified) = &record.round {
            history.set_round(verified);
            let unlisted_key =
                get_carrier_key(verified.manifest().carriers.len() as u32).public_key();
            history.unlisted_carrier_shard = verified.get_carrier_shard(&unlisted_key);
        }
        history.result = result.map(|(time, result)| {
            (
                self.to_history_time(round, time),
                result.certificate.statement,
            )
        });
        let convert_time = |time: Option<Duration>| Some(self.to_history_time(round, time?));
        history.closed_set_ms = convert_time(record.closed_set_time);
        history.claim_period_end_ms = convert_time(record.claim_seal_time);
        history.last_api_stall_ms = convert_time(self.last_api_stall_time);
        history.extension_ms = convert_time(record.extension_time);
        let close_time = record.model.close_time.unwrap_or_default();
        history.hold_ms = convert_time(record.hold_times.get(&close_time).copied());
        let release_ms = self.scenario.rounds[get_round_index(round)].release_ms;
        history.release_ms = release_ms.filter(|_| {
            self.get_milestone_time(round, Milestone::ExtendedClose)
                .is_none()
        });
        history.end_ms = self.to_history_time(round, end_time);
        history
    }

    /// Checks that `client` may be without a verdict on `send`.
    fn check_missing_verdict(
        &self,
        history: &History,
        client: &SentSubmission,
        send: &SendRecord,
    ) -> Result<(), Violation> {
        let round = client.submission.header().round;
        let claim_deadline = self.get_milestone_time(round, Milestone::ClaimDeadline);
        let max_close_delay_ms = match self.scenario.malicious.is_empty() {
            true => 0,
            false => MAX_CLOSE_DELAY_PERIODS * i64::from(self.scenario.grace_ms),
        };
        // A late claim is refused once its set is closed, which a malicious node can delay.
        let start_ms = match claim_deadline.is_some_and(|time| client.started_at >= time) {
            true => send.sent_at_ms + max_close_delay_ms,
            false => send.sent_at_ms,
        };
        // The run goes on for `VERDICT_TIMEOUT` after the last round has ended.
        require!(
            Promise::P2,
            self.get_round(round).checkpoint.is_none()
                && !history.is_verdict_due(
                    history.get_carrier_log(send.carrier),
                    start_ms,
                    send.ended_at_ms
                ),
            "a client gets no verdict on {send:?}"
        );
        Ok(())
    }

    /// Checks what the clients of `round` sent and got back, in a run that ends at `now`.
    pub(super) fn check_history(
        &self,
        round: RoundId,
        clients: &[SentSubmission],
        now: Duration,
        report: &mut Report,
    ) -> Result<(), Violation> {
        let record = self.get_round(round);
        for (name, count) in &record.race_counts {
            *report.case_counts.entry(name).or_default() += count;
        }
        let Some(manifest) = record.model.manifest.clone() else {
            return Ok(());
        };
        let end_time = self
            .get_milestone_time(round, Milestone::Checkpoint)
            .unwrap_or(now);
        let mut history = self.create_history(round, manifest, end_time);
        let mut coverage = Coverage::default();
        let mut link_models = BTreeMap::new();
        for log in LogId::list_submission_logs(self.scenario.get_shard_count(round)) {
            link_models.insert(log, self.create_link_models(round, log));
            for (node, delay_ms) in self.list_min_heartbeat_delays_ms(round, log) {
                let max_ms = history.min_heartbeat_delays_ms.entry(node).or_default();
                *max_ms = delay_ms.max(*max_ms);
            }
        }
        let mut item_uploads = BTreeMap::<_, (Vec<Upload>, bool)>::new();
        let clients = clients.iter().enumerate();
        for (index, client) in
            clients.filter(|(_, client)| client.submission.header().round == round)
        {
            for item in &client.items {
                let send = self.create_send(index, client, item, end_time);
                let log = record.items[&item.id].log;
                if item.latency.is_none() {
                    self.check_missing_verdict(&history, client, &send)?;
                }
                report.unknown_count += u64::from(item.latency.is_none());
                let reason = item.verdict.reason();
                reason.inspect(|reason| *report.refusal_counts.entry(*reason).or_default() += 1);
                if client.submission.header().kind == ItemKind::Bid {
                    if !record.model.is_counted(&send.id) {
                        let (holders, first_sent) = (
                            self.holders.get(&(log, send.id)),
                            self.send_times.get(&send.id),
                        );
                        tracing::debug!(?reason, ?holders, ?first_sent, ?send, "uncounted bid");
                    }
                    if !client.is_pinned {
                        self.check_failover(round, &history, &send)?;
                    }
                    self.add_coverage(&mut coverage, round, &send, &item.verdict);
                    for (node, model) in &link_models[&log] {
                        let effects = history.link_effects.entry(send.id).or_default();
                        model.apply_to_send(&send, effects.entry(*node).or_default());
                    }
                    let (uploads, is_unrecorded) = item_uploads.entry(send.id).or_default();
                    uploads.extend_from_slice(&send.uploads);
                    *is_unrecorded |= reason == Some(Reason::NotRecordedBeforeClose);
                    history.add_send(send, &item.verdict);
                } else {
                    // The shared checks know only bids. A claim can wait for the end of the round.
                    require!(
                        Promise::P2,
                        !history.is_verdict_overdue(&self.committee, &send, reason, history.end_ms),
                        "the verdict on the claim {send:?} is overdue"
                    );
                    report.unrecorded_claim_count += u64::from(item.verdict.receipt().is_none());
                }
            }
        }
        for (id, (uploads, _)) in item_uploads
            .iter()
            .filter(|(_, (_, is_unrecorded))| *is_unrecorded)
        {
            for node in find_excused_nodes(uploads).iter() {
                let effects = history.link_effects.entry(*id).or_default();
                // A delay of `grace` excludes a node from the precondition of P7.
                effects.entry(node).or_default().queue_delay_ms = self.scenario.grace_ms.into();
            }
        }
        if !record.model.is_closed || record.model.is_cancelled {
            return Ok(());
        }
        let counted_bids: HashSet<_> = record
            .model
            .counted_bids
            .iter()
            .map(|(_, id)| *id)
            .collect();
        let options = CheckOptions {
            clock_tolerance_ms: 0,
            link_delay_ms: *self.scenario.delay_ms.end() as u32,
            max_example_count: 1,
        };
        let checks = check_verdicts(&self.committee, &history, Some(&counted_bids), options);
        find_violation(round, &checks).map_or(Ok(()), Err)?;
        coverage.add_to_report(report);
        self.report_checks(round, &checks, now, report);
        Ok(())
    }
}

/// Returns the nodes that had no duty to admit a bid, if none of all its `uploads` was admitted. They can refuse it as
/// `not_recorded_before_close`, which the shared checks would take to prove an admission.
fn find_excused_nodes(uploads: &[Upload]) -> NodeSet {
    if uploads.iter().any(|upload| upload.is_admitted) {
        return NodeSet::default();
    }
    let uploads = uploads.iter();
    let is_timely = |upload: &&Upload| upload.latest_arrival_ms.is_some_and(|time_ms| time_ms < 0);
    let timely_nodes = uploads.clone().filter(is_timely).map(|upload| upload.node);
    NodeSet::from_iter(uploads.map(|upload| upload.node)).difference(timely_nodes.collect())
}

/// Names the promise of the last failed check, and describes all that failed.
fn find_violation(round: RoundId, checks: &[Check]) -> Option<Violation> {
    let failed_checks = checks
        .iter()
        .rev()
        .filter(|check| check.violation_count > 0);
    let lines = failed_checks.clone().map(|check| {
        let Check {
            promise,
            name,
            violation_count,
            case_count,
            examples,
            ..
        } = check;
        format!(
            "\n  {promise} {name}, {violation_count} of {case_count}: {}",
            examples[0]
        )
    });
    Some(Violation {
        promise: failed_checks.clone().next()?.promise,
        message: format!("round {round} fails{}", String::from_iter(lines)),
    })
}
