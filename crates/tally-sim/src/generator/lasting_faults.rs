//! Draws rounds in which many carriers bid for a long time under one fault that lasts past the close.

use rand::RngExt;
use tally_protocol::NodeSet;

use super::Generator;
use crate::Milestone::{Close, Open};
use crate::fixture::create_committee;
use crate::{Fault, FaultEnd, RoundPlan};

impl Generator {
    /// Replaces the rounds and faults. Other faults would mostly void the provisos of the checks.
    pub(super) fn choose_lasting_fault(&mut self) {
        let duration_ms = self.random.random_range(15_000..=30_000);
        self.scenario.rounds = vec![RoundPlan {
            bidding_period_ms: duration_ms + 10_000,
            burst_period_ms: duration_ms,
            outage_hold_ms: self.choose(&[0, 8_000]),
            claim_period_ms: 0,
            carrier_count: 60,
            step_count: 4,
            ..RoundPlan::default()
        }];
        (self.scenario.portable_nodes, self.scenario.has_tight_limits) =
            (NodeSet::default(), false);
        let (start, end) =
            self.choose_period_across_close(0, -(duration_ms as i64)..-12_000, 7_000..40_000);
        let (all_nodes, spare_count) = (self.scenario.nodes(), self.get_spare_count());
        let nodes = self.choose_nodes(spare_count + 1);
        let minority: NodeSet = nodes[1..].iter().copied().collect();
        let tolerates_wrong_clock = create_committee(&self.scenario).weak_quorum() > 1;
        match self
            .random
            .random_range(0..4 + u8::from(tolerates_wrong_clock))
        {
            0 => self.schedule_fault(start, end, Fault::Partition(minority)),
            1 => {
                self.schedule_fault(start, end, Fault::Partition(minority));
                self.schedule_fault(start, end, Fault::crash(nodes[0].into()));
            }
            // Batches that stay at their entry nodes are lost if those stop after the close.
            2 => {
                let latency_ms = self.choose(&[200, 400]);
                self.schedule_fault(start, end, Fault::AddedLatency(all_nodes, latency_ms));
                let crash_start = self.choose_time(0, Close, 0..1_500);
                self.schedule_fault(crash_start, end, Fault::crash(minority));
            }
            3 => {
                (
                    self.scenario.rounds[0].lane_count,
                    self.scenario.worker_count,
                ) = (17, 1);
                self.schedule_fault(Open.offset_by(0), end, Fault::SlowWorkers(all_nodes, 3_000));
                let fault = self.choose(&[Fault::Pause(minority), Fault::Partition(minority)]);
                self.schedule_fault(start, end, fault);
            }
            // A node starts with a slow clock, and hears too few peers to correct it.
            _ => {
                self.scenario.clock_offsets_ms[usize::from(nodes[1].0) - 1].1 = -30_000;
                let (start, end) = self.choose_period_across_close(0, -5_000..-500, 0..3_000);
                self.schedule_fault(start, FaultEnd::After(100), Fault::crash(nodes[1].into()));
                self.schedule_fault(start, end, Fault::Partition(nodes[1].into()));
            }
        }
    }
}
