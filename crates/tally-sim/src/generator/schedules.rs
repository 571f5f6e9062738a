//! Draws faults that only matter in combination, which independent draws would rarely give.

use rand::RngExt;
use tally_protocol::NodeSet;

use super::{Generator, HOUR_MS};
use crate::fixture::create_committee;
use crate::{Damage, Fault, FaultEnd, Milestone, RoundPlan, Trigger};

/// Longer than a node relies on a reading of a peer's clock.
const CLOCK_READING_LIFETIME_MS: i64 = 3_000;

impl Generator {
    pub(super) fn add_schedules(&mut self, round_index: usize) {
        type Draw = fn(&mut Generator, usize);
        let draws: [(f64, Draw); 8] = [
            (0.2, Self::add_outage_hold),
            (0.15, Self::add_stalled_key_generation),
            (0.15, Self::add_share_loss),
            (0.25, Self::add_clock_steps),
            (0.2, Self::add_partial_restart),
            (0.25, Self::add_outage_across_deadline),
            (0.04, Self::add_long_split),
            (0.15, Self::add_restore_after_round),
        ];
        for (probability, draw) in draws {
            if self.random.random_bool(probability) {
                draw(self, round_index);
            }
        }
    }

    /// The number of nodes without which a quorum is left.
    pub(super) fn get_spare_count(&self) -> usize {
        (self.scenario.node_count - self.scenario.threshold).into()
    }

    /// Steps the clocks of one group after another, so that any number of clocks can be wrong in
    /// turn, but never a weak quorum at once.
    fn add_clock_steps(&mut self, round_index: usize) {
        let is_step = |fault: &Fault| matches!(fault, Fault::ClockStep(..));
        let correct_nodes = self.scenario.get_correct_nodes();
        let faulty_count = self.scenario.nodes().difference(correct_nodes).len();
        let max_group_size = create_committee(&self.scenario).weak_quorum() - 1 - faulty_count;
        if max_group_size == 0
            || self
                .scenario
                .faults
                .iter()
                .any(|scheduled| is_step(&scheduled.fault))
        {
            return;
        }
        let (group_size, mut start) = (
            self.choose(&[1, max_group_size]),
            self.choose_trigger(round_index),
        );
        let steps_ms = [HOUR_MS, HOUR_MS, -HOUR_MS, 12_000, -12_000, 1_500, -1_500];
        let common_step_ms = self.choose(&steps_ms);
        let nodes = self.choose_nodes(self.scenario.node_count.into());
        for group in nodes
            .chunks(group_size)
            .take(self.random.random_range(1..=8))
        {
            let own_step_ms = self.choose(&steps_ms);
            let step_ms = self.choose(&[common_step_ms, common_step_ms, own_step_ms]);
            let duration_ms = self.choose(&[400, 2_000, 2_000, 9_000]);
            let fault = Fault::ClockStep(group.iter().copied().collect(), step_ms);
            self.schedule_fault(start, FaultEnd::After(duration_ms), fault);
            start.offset_ms += duration_ms as i64 + CLOCK_READING_LIFETIME_MS;
        }
    }

    /// Crashes all nodes, and restarts some of them long before the others.
    fn add_partial_restart(&mut self, round_index: usize) {
        let starts = [
            self.choose_trigger(round_index),
            self.choose_time(round_index, Milestone::Close, -4_000..0),
        ];
        let (start, first_nodes) = (self.choose(&starts), self.choose_node_set());
        let groups = [
            (first_nodes, 1..1_500),
            (self.scenario.nodes().difference(first_nodes), 3_000..20_000),
        ];
        for (nodes, durations_ms) in groups {
            let end = FaultEnd::After(self.random.random_range(durations_ms));
            self.schedule_fault(start, end, Fault::crash(nodes));
        }
    }

    /// Leaves no quorum from before a deadline until after it.
    fn add_outage_across_deadline(&mut self, round_index: usize) {
        let deadline = match self.scenario.rounds[round_index].extension_ms {
            Some(_) => self.choose(&[Milestone::Close, Milestone::ExtendedClose]),
            None => self.choose(&[Milestone::Close, Milestone::ClaimDeadline]),
        };
        self.add_outage(round_index, deadline);
    }

    /// An outage at the close holds the result, and the exchange extends, cancels, releases or waits.
    fn add_outage_hold(&mut self, round_index: usize) {
        let (proposal_ms, length_ms) = (
            self.random.random_range(-4_000..30_000),
            self.random.random_range(1_000..45_000),
        );
        let (plan, random) = (&mut self.scenario.rounds[round_index], &mut self.random);
        plan.outage_hold_ms = random.random_range(5_000..=30_000);
        plan.bidding_period_ms += random.random_range(0..15_000);
        plan.extension_ms = random.random_bool(0.35).then_some((proposal_ms, length_ms));
        plan.cancellation_ms = random
            .random_bool(0.15)
            .then(|| random.random_range(0..40_000));
        plan.release_ms = random
            .random_bool(0.25)
            .then(|| random.random_range(0..40_000));
        self.add_outage(round_index, Milestone::Close);
    }

    fn add_outage(&mut self, round_index: usize, deadline: Milestone) {
        let max_lead_ms = self.choose(&[2_000, 6_000, 18_000]);
        let start = self.choose_time(round_index, deadline, -max_lead_ms..0);
        let counts = self.get_spare_count() + 1..=self.scenario.node_count.into();
        let any_count = self.random.random_range(counts.clone());
        let count = self.choose(&[*counts.start(), any_count, *counts.end()]);
        let group_size = self.choose(&[count, count.div_ceil(2), self.get_spare_count()]);
        for group in self.choose_nodes(count).chunks(group_size) {
            let nodes: NodeSet = group.iter().copied().collect();
            let fault = self.choose(&[
                Fault::crash(nodes),
                Fault::crash(nodes),
                Fault::Pause(nodes),
                Fault::Partition(nodes),
            ]);
            let end = self.choose_time(round_index, deadline, 0..20_000);
            self.schedule_fault(start, FaultEnd::At(end), fault);
        }
    }

    /// Splits the committee in halves for most of a round of about 450 submissions.
    fn add_long_split(&mut self, round_index: usize) {
        let duration_ms = self.random.random_range(15_000..=60_000);
        let plan = &mut self.scenario.rounds[round_index];
        *plan = RoundPlan {
            bidding_period_ms: duration_ms + 5_000,
            burst_period_ms: duration_ms,
            carrier_count: 40,
            lane_count: 12,
            step_count: 4,
            max_submission_size: 1,
            ..*plan
        };
        self.scenario.portable_nodes = NodeSet::default();
        let start_ms = -(duration_ms as i64);
        let (start, end) =
            self.choose_period_across_close(round_index, start_ms..start_ms + 1, -2_000..15_000);
        let half = self.choose_nodes(usize::from(self.scenario.node_count) / 2);
        self.schedule_fault(start, end, Fault::Partition(half.into_iter().collect()));
    }

    /// Key generation starts with a bare quorum. Some of it then dies, and the others return.
    fn add_stalled_key_generation(&mut self, round_index: usize) {
        let nodes = self.choose_nodes(self.scenario.node_count.into());
        let (absent, recipients) = nodes.split_at(self.get_spare_count());
        let victims = recipients[..self.choose(&[1, absent.len()])]
            .iter()
            .copied()
            .collect();
        if !self.reserve_absence(victims) {
            return;
        }
        let step = self.choose(&[Milestone::Dealing, Milestone::Confirmation]);
        let [start, swap, end] = [
            (Milestone::Proposal, 1),
            (step, 150),
            (Milestone::Checkpoint, 1),
        ]
        .map(|(milestone, max_offset_ms)| {
            self.choose_time(round_index, milestone, 0..max_offset_ms)
        });
        self.schedule_absence(start, swap, absent.iter().copied().collect());
        self.schedule_fault(swap, FaultEnd::At(end), Fault::crash(victims));
    }

    /// Some nodes miss key generation, and a holder loses its keys before they are repaired. The
    /// exchange may try to void the round, whether or not too few shares are left.
    fn add_share_loss(&mut self, round_index: usize) {
        let absent_count = self.get_spare_count() - self.choose(&[0, 0, 1]);
        let nodes = self.choose_nodes(absent_count + 2);
        let absent = nodes[2..].iter().copied().collect();
        if !self.reserve_absence(absent) {
            return;
        }
        let start = self.choose_time(round_index, Milestone::Proposal, 0..1);
        let loss = self.choose_time(round_index, Milestone::Open, 0..2_000);
        self.schedule_absence(start, loss, absent);
        let fault = Fault::Crash {
            nodes: nodes[0].into(),
            data: Damage::Intact,
            key: Damage::Empty,
        };
        self.schedule_fault(loss, FaultEnd::After(100), fault);
        let holder_return = self.choose_time(round_index, Milestone::Close, 0..12_000);
        self.schedule_fault(
            loss,
            FaultEnd::At(holder_return),
            Fault::crash(nodes[1].into()),
        );
        let voiding_ms = holder_return.offset_ms + self.random.random_range(-3_000..3_000);
        self.scenario.rounds[round_index].voiding_ms = self.choose(&[None, Some(voiding_ms)]);
    }

    /// Takes down as many of `nodes` as leave a quorum of correct ones.
    fn schedule_absence(&mut self, start: Trigger, end: Trigger, nodes: NodeSet) {
        let correct_nodes = self.scenario.get_correct_nodes();
        let spare_count = correct_nodes.len() - usize::from(self.scenario.threshold);
        let needed = nodes
            .intersection(correct_nodes)
            .iter()
            .skip(spare_count)
            .collect();
        self.schedule_fault(
            start,
            FaultEnd::At(end),
            Fault::crash(nodes.difference(needed)),
        );
    }

    /// Some nodes stop during the round. After its end they meet enough restored ones for a quorum,
    /// while those that remember the end are down.
    fn add_restore_after_round(&mut self, round_index: usize) {
        let backup = self.choose_trigger(round_index);
        let nodes = self.choose_nodes(self.scenario.threshold.into());
        let (stale, restored) = nodes.split_at(self.get_spare_count());
        let [stale, restored] =
            [stale, restored].map(|nodes| nodes.iter().copied().collect::<NodeSet>());
        let start = self.choose_time(round_index, Milestone::Checkpoint, 100..3_000);
        if self.reserve_absence(stale) {
            self.schedule_fault(backup, FaultEnd::At(start), Fault::crash(stale));
        }
        let restore = Fault::Crash {
            nodes: self.reserve_stores(restored),
            data: Damage::Backup(backup),
            key: Damage::Intact,
        };
        self.schedule_fault(start, FaultEnd::After(100), restore);
        let others = self.scenario.nodes().difference(stale.union(restored));
        self.schedule_fault(start, FaultEnd::After(12_000), Fault::crash(others));
    }

    /// Returns whether `nodes` can stay down until a milestone, and notes it if so. Only one group
    /// may, a quorum of correct nodes must be left, and so must a copy of every ordered batch.
    fn reserve_absence(&mut self, nodes: NodeSet) -> bool {
        let remaining_nodes = self.scenario.get_correct_nodes().difference(nodes);
        remaining_nodes.len() >= self.scenario.threshold.into()
            && self.reserve_stores(nodes) == nodes
            && !std::mem::replace(&mut self.has_absence, true)
    }
}
