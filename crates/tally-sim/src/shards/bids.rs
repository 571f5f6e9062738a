//! Carriers that each send one bid, to one replica after another, and the checks of their answers.

use std::time::Duration;

use rand::RngExt;
use tally_client::prepare_bid;
use tally_protocol::api::{ApiError, Phase};
use tally_protocol::{
    Answer, Answers, ItemKind, LaneIndex, NodeId, Reason, ShardIndex, Submission,
};
use tally_replica::{Event, Request, RequestId};

use super::machine::Process;
use super::{Address, LANE_COUNT, LogId, MachineFaultKind, ShardSimulation, Task};
use crate::checker::require;
use crate::fixture::{get_carrier_key, to_simulated_time};
use crate::{Promise, Violation};

const RETRY_INTERVAL: Duration = Duration::from_millis(150);

pub(super) struct Bid {
    carrier_index: u32,
    shard: ShardIndex,
    submission: Submission,
    sent_at: Duration,
    /// The index of the firm that gets the next upload.
    next_node: u8,
    /// When each replica that could take the bid got it.
    arrivals: Vec<(NodeId, Duration)>,
    /// The first final answer: `Ok` for a receipt.
    verdict: Option<Result<(), Reason>>,
}

impl ShardSimulation<'_> {
    /// Prepares and sends the bid of a carrier, as soon as the round is known.
    pub(super) fn start_bid(&mut self, carrier_index: u32) {
        let Some(round) = self.round.clone() else {
            return (self.queue).schedule_after(RETRY_INTERVAL, Task::StartBid(carrier_index));
        };
        let (key, lane) = (
            get_carrier_key(carrier_index),
            LaneIndex(carrier_index % LANE_COUNT),
        );
        let bid = prepare_bid(&round, key, lane, Some(0), &mut self.random)
            .expect("the lane and step are in range");
        let submission = Submission::sign(
            round.committee(),
            key,
            ItemKind::Bid,
            round.id(),
            &[bid.item],
        );
        self.bids.push(Bid {
            carrier_index,
            shard: ShardIndex::select(&key.public_key(), self.scenario.shard_count),
            submission: submission.expect("one bid is within the limits"),
            sent_at: self.queue.now(),
            next_node: self.random.random_range(0..self.scenario.node_count),
            arrivals: Vec::new(),
            verdict: None,
        });
        self.send_bid(self.bids.len() - 1);
    }

    /// Uploads a bid without a verdict to the next firm. A quarter of the carriers also try the next shard.
    pub(super) fn send_bid(&mut self, index: usize) {
        let (bid, now) = (&mut self.bids[index], self.queue.now());
        if bid.verdict.is_some() {
            return;
        }
        bid.next_node = (bid.next_node + 1) % self.scenario.node_count;
        let (node, submission) = (NodeId(bid.next_node + 1), bid.submission.clone());
        bid.arrivals.push((node, now));
        let next_shard = ShardIndex((bid.shard.0 + 1) % self.scenario.shard_count);
        let other_shard = Some(next_shard)
            .filter(|shard| *shard != bid.shard && bid.carrier_index.is_multiple_of(4));
        for shard in [bid.shard].into_iter().chain(other_shard) {
            self.request_count += 1;
            let event = Event::Request {
                id: RequestId(
                    self.request_count * u64::from(self.scenario.carrier_count) + index as u64,
                ),
                request: Request::Submit(submission.clone()),
                max_wait: Duration::from_secs(1),
                reports_lag: false,
                age: Duration::ZERO,
                authentication: None,
            };
            self.queue_event((LogId::Shard(shard), node), event);
        }
        self.queue
            .schedule_after(RETRY_INTERVAL, Task::SendBid(index));
    }

    pub(super) fn handle_response(
        &mut self,
        (log, node): Address,
        id: RequestId,
        response: Result<Answers, ApiError>,
    ) -> Result<(), Violation> {
        let bid = &mut self.bids[(id.0 % u64::from(self.scenario.carrier_count)) as usize];
        let subject = format!(
            "node {node} of {log:?} answers carrier {}",
            bid.carrier_index
        );
        let verdict = match response.map(|mut answers| answers.items.remove(0).1) {
            Err(_) | Ok(Answer::Unknown) => return Ok(()),
            Ok(Answer::Refused(reason)) => Err(reason),
            Ok(Answer::Decided {
                receipt,
                first: None,
            }) if receipt.outcome.refusal.is_none() => {
                for (other, committee) in &self.committees {
                    let is_valid = receipt.verify(committee).is_ok();
                    require!(
                        Promise::P1,
                        is_valid == (*other == log),
                        "{subject}; its receipt is valid in {other:?}: {is_valid}"
                    );
                }
                Ok(())
            }
            Ok(answer) => panic!("{subject} with {answer:?}"),
        };
        let is_closed = self.checker.closed_at.is_some();
        let is_allowed = match verdict {
            Err(Reason::RoundCancelled) => self.checker.is_cancelled,
            _ if log != LogId::Shard(bid.shard) => verdict == Err(Reason::UnknownCarrier),
            Ok(()) => bid
                .verdict
                .is_none_or(|earlier| matches!(earlier, Ok(()) | Err(Reason::RoundCancelled))),
            Err(Reason::Late | Reason::NotRecordedBeforeClose) => {
                is_closed && bid.verdict != Some(Ok(()))
            }
            Err(_) => false,
        };
        require!(
            Promise::P2,
            is_allowed,
            "{subject} with {verdict:?} after {:?}; the set is closed: {is_closed}",
            bid.verdict
        );
        match log == LogId::Shard(bid.shard) {
            true => _ = bid.verdict.get_or_insert(verdict),
            false => {
                *self
                    .report
                    .case_counts
                    .entry("a bid at another shard")
                    .or_default() += 1
            }
        }
        Ok(())
    }

    /// Returns whether every bid has a verdict, and every running coordinator has the outcome of the
    /// close. One whose firm has all its machines must also count exactly the bids with a receipt.
    pub(super) fn is_settled(&self) -> bool {
        let receipt_count = self
            .bids
            .iter()
            .filter(|bid| bid.verdict == Some(Ok(())))
            .count();
        let has_every_machine = |node| {
            let is_running = |log| {
                matches!(
                    self.machines[&(log, node)].process,
                    Some(Process::Shard(_) | Process::Coordinator(_))
                )
            };
            self.scenario.list_logs().into_iter().all(is_running)
        };
        self.bids.len() == self.scenario.carrier_count as usize
            && self.bids.iter().all(|bid| bid.verdict.is_some())
            && self.iterate_coordinators().all(|(node, replica)| {
                let status = replica.get_status();
                match self.checker.is_cancelled {
                    true => status.phase == Phase::Cancelled,
                    false => {
                        (status.phase, status.close_time)
                            == (Phase::Decrypting, Some(self.checker.close.0))
                            && (status.accepted_bid_count == receipt_count as u64
                                || !has_every_machine(node))
                    }
                }
            })
    }

    /// Checks that no late bid counts, and that each one counts which reached a connected replica in time.
    pub(super) fn check_bids(&mut self, first_close: Duration) -> Result<(), Violation> {
        let close = to_simulated_time(self.checker.close.0);
        for bid in &self.bids {
            let (carrier, is_counted) = (bid.carrier_index, bid.verdict == Some(Ok(())));
            require!(
                Promise::P2,
                !is_counted || bid.sent_at < close,
                "the bid of carrier {carrier} counts, and was made at {:?}",
                bid.sent_at
            );
            let log = LogId::Shard(bid.shard);
            // Lost reports cut no replica off from its shard.
            let faults =
                self.scenario.faults.iter().filter(|fault| {
                    fault.log == log && fault.kind != MachineFaultKind::LostReports
                });
            let healthy = faults.fold(self.scenario.list_nodes(), |nodes, fault| {
                nodes.difference(fault.nodes)
            });
            let is_guaranteed = healthy.len() >= self.committees[&log].blocking_minority()
                && bid.arrivals.iter().any(|(node, time)| {
                    healthy.contains(*node) && (self.is_known_open(*time, first_close))
                });
            require!(
                Promise::P7,
                is_counted || !is_guaranteed || self.checker.is_cancelled,
                "the bid of carrier {carrier} reached {log:?} in time, and has the verdict {:?}",
                bid.verdict
            );
            self.report.counted_bid_count += u64::from(is_counted);
            self.report.guaranteed_bid_count += u64::from(is_counted && is_guaranteed);
            if let Some(Err(reason)) = bid.verdict {
                *self.report.refusal_counts.entry(reason).or_default() += 1;
            }
        }
        Ok(())
    }

    /// Returns whether every running replica knows at `time` that bids are admitted. After the first close
    /// that needs the directive of the extension, which takes a second once no fault is active.
    fn is_known_open(&self, time: Duration, first_close: Duration) -> bool {
        const MARGIN: Duration = Duration::from_millis(2);
        const DIRECTIVE_DELAY: Duration = Duration::from_secs(3);
        let (close_time, adopted_at) = self.checker.close;
        let known_at = adopted_at.max(self.last_fault_change) + DIRECTIVE_DELAY;
        time + MARGIN < first_close
            || time >= known_at && time + MARGIN < to_simulated_time(close_time)
    }
}
