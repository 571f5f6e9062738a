//! The exchange: it proposes each round, and any extension or cancellation.

use std::sync::Arc;
use std::time::Duration;

use tally_protocol::api::AlarmKind;
use tally_protocol::{
    AwardRule, LaneIndex, Manifest, Motion, NodeId, Proposal, SignedProposal, Timestamp,
    derive_award_secret,
};
use tally_replica::Driver;

use crate::Milestone;
use crate::fixture::{
    add_offset, create_manifest, get_exchange_key, get_round_id, to_simulated_time, to_wall_time,
};
use crate::simulation::{Simulation, Task};
use crate::topology::HostId;

const POLL_INTERVAL: Duration = Duration::from_millis(400);

pub(crate) enum ExchangeTask {
    /// Propose the current round if that is due, and post each proposal again.
    Poll,
    /// Propose this for the round with this index.
    Propose(usize, Motion),
}

#[derive(Default)]
pub(crate) struct Exchange {
    round_index: usize,
    /// The close of the current round's latest manifest.
    close_time: Option<Duration>,
    proposals: Vec<SignedProposal>,
    /// Whether it has proposed to end the current round because it stalled.
    pub(crate) has_given_up: bool,
}

impl Simulation<'_> {
    pub(crate) fn run_exchange_task(&mut self, task: ExchangeTask) {
        let is_new_proposal = matches!(task, ExchangeTask::Propose(..));
        match task {
            ExchangeTask::Poll => {
                self.propose_round();
                self.queue
                    .schedule_after(POLL_INTERVAL, Task::Exchange(ExchangeTask::Poll));
            }
            ExchangeTask::Propose(round_index, motion)
                if round_index == self.exchange.round_index =>
            {
                self.add_proposal(motion);
            }
            ExchangeTask::Propose(..) => {}
        }
        let mut node = self.choose_node();
        // A crashed node refuses the connection, so the command tries another at once.
        let is_running = |node: &NodeId| self.hosts[HostId::coordinator(*node)].is_running;
        if is_new_proposal && !is_running(&node) {
            node = self
                .committee
                .nodes()
                .iter()
                .find(is_running)
                .unwrap_or(node);
        }
        let id = HostId::coordinator(node);
        if !self.is_paused(id)
            && let Some(Driver::Control(replica)) = &mut self.hosts[id].replica
        {
            for proposal in &self.exchange.proposals {
                // A node refuses a proposal that no longer applies. Others are posted again.
                if let Ok(digest) = replica.propose(proposal.clone())
                    && proposal.proposal.motion.is_void()
                {
                    let _ = replica.approve(digest);
                }
            }
            self.schedule_poll(id, self.now());
        }
    }

    /// Proposes a manifest when the previous round has ended, and again if it expires unadopted.
    fn propose_round(&mut self) {
        if self.has_reached(Milestone::Checkpoint) {
            self.exchange = Exchange {
                round_index: self.exchange.round_index + 1,
                ..Exchange::default()
            };
        }
        let (now, round_index) = (self.now(), self.exchange.round_index);
        let Some(plan) = self.scenario.rounds.get(round_index) else {
            return;
        };
        if self.has_reached(Milestone::Dealing)
            || self.exchange.close_time.is_some_and(|time| now < time)
        {
            return;
        }
        let close_time = now + Duration::from_millis(plan.bidding_period_ms);
        let secret = derive_award_secret(
            &self.committee,
            get_exchange_key(),
            get_round_id(round_index),
        );
        let manifest = Manifest {
            award_key: secret.get_public_keys(),
            award_rule: [AwardRule::Draw, AwardRule::CheapestFirst]
                [plan.carrier_count as usize % 2],
            ..create_manifest(plan, self.scenario.grace_ms, to_wall_time(close_time, 0))
        };
        self.exchange.close_time = Some(close_time);
        self.exchange
            .proposals
            .retain(|signed| !matches!(signed.proposal.motion, Motion::Open(_)));
        self.add_proposal(Motion::Open(Arc::new(manifest)));
        if !self.set_milestone(round_index, Milestone::Proposal, now) {
            return;
        }
        let reason = "Simulated".to_owned();
        let motions = [
            (
                plan.cancellation_ms,
                Motion::Cancel {
                    reason: reason.clone(),
                },
            ),
            (
                plan.voiding_ms,
                Motion::Void {
                    reason: reason.clone(),
                },
            ),
            (plan.voiding_ms, Motion::LateVoid { reason }),
        ];
        for (offset_ms, motion) in motions {
            if let Some(offset_ms) = offset_ms {
                let task = Task::Exchange(ExchangeTask::Propose(round_index, motion));
                self.queue
                    .schedule_at(add_offset(close_time, offset_ms), task);
            }
        }
    }

    /// Schedules the withdrawal, the extension and the release of a round that has opened, if its plan has them.
    pub(crate) fn schedule_amendments(&mut self, round_index: usize, close_time: Timestamp) {
        if let Some(offset_ms) = self.scenario.rounds[round_index].release_ms {
            let task = ExchangeTask::Propose(round_index, Motion::Release { close_time });
            let time = add_offset(to_simulated_time(close_time), offset_ms);
            self.queue.schedule_at(time, Task::Exchange(task));
        }
        if let Some((offset_ms, lane)) = self.scenario.rounds[round_index].withdrawal_ms {
            let (lanes, reason) = (vec![LaneIndex(lane)], "Simulated".to_owned());
            let task = ExchangeTask::Propose(round_index, Motion::WithdrawLanes { lanes, reason });
            let time = add_offset(to_simulated_time(close_time), offset_ms);
            self.queue.schedule_at(time, Task::Exchange(task));
        }
        if let Some((offset_ms, length_ms)) = self.scenario.rounds[round_index].extension_ms {
            let motion = Motion::Extend {
                close_time: close_time + Duration::from_millis(length_ms),
            };
            let time = add_offset(to_simulated_time(close_time), offset_ms);
            self.queue.schedule_at(
                time,
                Task::Exchange(ExchangeTask::Propose(round_index, motion)),
            );
        }
    }

    /// Proposes a cancellation, and returns `true`, if the current round has no keys yet.
    pub(crate) fn cancel_unopened_round(&mut self) -> bool {
        let is_unopened = !self.has_reached(Milestone::Open) && !self.exchange.has_given_up;
        if is_unopened {
            self.exchange.has_given_up = true;
            self.add_proposal(Motion::Cancel {
                reason: "Key generation failed".to_owned(),
            });
        }
        is_unopened
    }

    /// Proposes voiding, which the operators then approve, and returns `true`, if the current round
    /// is sealed without a result and enough nodes report the alarm and hold no key share.
    pub(crate) fn void_closed_round(&mut self) -> bool {
        let honest_hosts = self
            .hosts
            .as_slice()
            .iter()
            .filter(|host| !host.is_malicious);
        let statuses = honest_hosts
            .filter_map(|host| host.replica.as_ref()?.as_control())
            .map(|replica| replica.get_status());
        let shareless = statuses.filter(|status| {
            status.has_alarm(AlarmKind::KeyShareShortage) && !status.has_key_share
        });
        let is_voidable = shareless.count() >= self.committee.blocking_minority()
            && self.has_reached(Milestone::Seal)
            && !self.exchange.has_given_up;
        if is_voidable {
            self.exchange.has_given_up = true;
            // The nodes refuse the kind that does not apply.
            let reason = "Key shares are lost".to_owned();
            self.add_proposal(Motion::Void {
                reason: reason.clone(),
            });
            self.add_proposal(Motion::LateVoid { reason });
        }
        is_voidable
    }

    fn has_reached(&self, milestone: Milestone) -> bool {
        self.report
            .milestones
            .contains_key(&(self.exchange.round_index, milestone))
    }

    fn add_proposal(&mut self, motion: Motion) {
        let proposal = Proposal {
            round: get_round_id(self.exchange.round_index),
            motion,
        };
        self.exchange.proposals.push(SignedProposal::new(
            &self.committee,
            get_exchange_key(),
            proposal,
        ));
    }
}
