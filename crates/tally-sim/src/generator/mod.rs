//! Derives a random scenario from a seed, inside the fault bound of the promises.

mod lasting_faults;
mod schedules;
mod shards;

use std::ops::Range;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tally_protocol::{NodeId, NodeSet};

use crate::disk::DIRECTORIES;
use crate::fixture::create_committee;
use crate::{
    Damage, Fault, FaultEnd, MaliciousBehaviour, Milestone, Random, RoundPlan, Scenario,
    ScheduledFault, SyncSide, Trigger,
};

const HOUR_MS: i64 = 3_600_000;

/// From this seed on, a scenario has one lasting fault.
const FIRST_LASTING_FAULT_SEED: u64 = 1_000_000_000_000;

impl Scenario {
    /// Returns the scenario of `seed`. One seed in 20 has 21 nodes; the others have 3 to 10.
    pub fn generate(seed: u64) -> Self {
        let (node_count, threshold) = match seed % 20 {
            0 => (21, 14),
            1..=5 => (4, 3),
            // As with 21 and 14, two quorums of these overlap in fewer nodes than can block one.
            6..=10 => (6, 4),
            11..=13 => (9, 6),
            14 => (3, 2),
            15..=17 => (7, 5),
            18 => (10, 7),
            _ => (5, 4),
        };
        let mut generator = Generator {
            scenario: Self::new(seed, node_count, threshold),
            random: Random::seed_from_u64(!seed),
            unreliable_stores: NodeSet::default(),
            has_absence: false,
        };
        generator.choose_environment();
        if seed >= FIRST_LASTING_FAULT_SEED {
            generator.choose_lasting_fault();

            return generator.scenario;
        }
        generator.choose_rounds();
        generator.choose_faulty_nodes();
        if generator.random.random_bool(0.4) {
            generator.add_lasting_crash();
        }
        for round_index in 0..generator.scenario.rounds.len() {
            for _ in 0..generator.random.random_range(0..=6) {
                let (start, max_duration_ms) = (
                    generator.choose_trigger(round_index),
                    generator.choose(&[100, 1_500, 1_500, 9_000]),
                );
                generator.add_fault(start, max_duration_ms);
            }
            if generator.random.random_bool(0.3) {
                generator.add_fault_burst(round_index);
            }
            if generator.random.random_bool(0.3) {
                generator.add_split_across_close(round_index);
            }
            if generator.random.random_bool(0.25) {
                generator.add_congested_close(round_index);
            }
            generator.add_schedules(round_index);
        }
        if node_count <= 7 && generator.random.random_bool(0.04) {
            generator.add_overload();
        } else if node_count <= 7 && generator.random.random_bool(0.03) {
            generator.add_bulk_uploads();
        }

        generator.scenario
    }
}

struct Generator {
    scenario: Scenario,
    random: Random,
    /// The nodes that may lose or withhold a batch. They stay fewer than the threshold, so that
    /// one copy of every ordered batch survives.
    unreliable_stores: NodeSet,
    /// Whether some nodes stay down until a milestone that the others must reach without them.
    has_absence: bool,
}

impl Generator {
    fn schedule_fault(&mut self, start: Trigger, end: FaultEnd, fault: Fault) {
        self.scenario.faults.push(ScheduledFault {
            start,
            end,
            fault,
            machine: None,
        });
    }

    fn choose_time(
        &mut self,
        round_index: usize,
        milestone: Milestone,
        offsets_ms: Range<i64>,
    ) -> Trigger {
        Trigger {
            round_index,
            milestone,
            offset_ms: self.random.random_range(offsets_ms),
        }
    }

    fn choose<T: Clone>(&mut self, choices: &[T]) -> T {
        choices
            .choose(&mut self.random)
            .expect("choices is not empty")
            .clone()
    }

    fn choose_nodes(&mut self, count: usize) -> Vec<NodeId> {
        let mut nodes: Vec<_> = self.scenario.nodes().iter().collect();
        nodes.shuffle(&mut self.random);
        nodes.truncate(count);
        nodes
    }

    /// Prefers the sizes at which behaviour changes: those that leave a quorum, or one node less.
    fn choose_node_set(&mut self) -> NodeSet {
        let node_count = usize::from(self.scenario.node_count);
        let spare_count = node_count - usize::from(self.scenario.threshold);
        let any_count = self.random.random_range(1..=node_count);
        let counts = [
            1,
            spare_count,
            spare_count + 1,
            node_count / 2,
            node_count,
            any_count,
        ];
        let count = self.choose(&counts);
        self.choose_nodes(count).into_iter().collect()
    }

    fn choose_environment(&mut self) {
        self.scenario.delay_ms = self.choose(&[15..=40, 15..=40, 0..=2, 1..=120]);
        self.scenario.sync_ms = self.choose(&[1..=5, 0..=1, 1..=40]);
        self.scenario.job_ms = self.choose(&[0..=5, 0..=1, 1..=60]);
        self.scenario.encoding_probability = self.choose(&[0.02, 0.1, 1.0]);
        self.scenario.has_shared_search = self.scenario.seed.is_multiple_of(3);
        self.scenario.carrier_logged_refusals = self.random.random::<bool>().into();
        self.scenario.has_tight_limits = self.random.random_bool(0.25);
        self.scenario.grace_ms = self.choose(&[1_000, 2_000]);
        let max_offset_ms = self.choose(&[0, 20, i64::from(self.scenario.grace_ms) / 4]);
        let nodes = self.scenario.nodes().iter();
        self.scenario.clock_offsets_ms = nodes
            .map(|node| {
                (
                    node,
                    self.random.random_range(-max_offset_ms..=max_offset_ms),
                )
            })
            .collect();
    }

    fn choose_rounds(&mut self) {
        let round_count = self.choose(&[1, 1, 1, 1, 2]);
        let random = &mut self.random;
        let rounds = (0..round_count).map(|_| RoundPlan {
            bidding_period_ms: random.random_range(6_000..=12_000),
            claim_period_ms: if random.random_bool(0.3) {
                15_000
            } else {
                2_000
            },
            outage_hold_ms: if random.random() { 8_000 } else { 0 },
            carrier_count: random.random_range(4..=8),
            step_count: random.random_range(4..=8),
            extension_ms: random.random_bool(0.2).then(|| {
                (
                    random.random_range(-2_000..=200),
                    random.random_range(500..=7_000),
                )
            }),
            cancellation_ms: random
                .random_bool(0.1)
                .then(|| random.random_range(-9_000..=4_500)),
            ..RoundPlan::default()
        });
        self.scenario.rounds = rounds.collect();
        // A separate generator keeps the other draws of each seed.
        let mut random = Random::seed_from_u64(!self.scenario.seed);
        for plan in &mut self.scenario.rounds {
            plan.withdrawal_ms = random.random_bool(0.2).then(|| {
                (
                    random.random_range(-4_000..=3_000),
                    random.random_range(0..plan.lane_count),
                )
            });
        }
    }

    /// Spends part of the fault bound on malicious nodes and wrong clocks. The simulation spends
    /// the rest on lost key directories.
    fn choose_faulty_nodes(&mut self) {
        let fault_bound = create_committee(&self.scenario).weak_quorum() - 1;
        let any_count = self.random.random_range(0..=fault_bound);
        let faulty_count = self.choose(&[0, any_count, fault_bound]);
        let common_behaviour = self.choose(MaliciousBehaviour::ALL);
        let is_coordinated = self.random.random();
        for node in self.choose_nodes(faulty_count) {
            if self.random.random_bool(0.2) {
                let offset_ms = self.choose(&[HOUR_MS, -HOUR_MS, 5_000, -5_000]);
                self.scenario.clock_offsets_ms[usize::from(node.0) - 1].1 = offset_ms;
            } else {
                let own_behaviour = self.choose(MaliciousBehaviour::ALL);
                let behaviour = if is_coordinated {
                    common_behaviour
                } else {
                    own_behaviour
                };
                self.scenario.malicious.push((node, behaviour));
                self.unreliable_stores.insert(node);
            }
        }
    }

    /// Returns those of `nodes` whose data directories may still be damaged.
    fn reserve_stores(&mut self, nodes: NodeSet) -> NodeSet {
        for node in nodes.iter() {
            if self.unreliable_stores.len() + 1 < self.scenario.threshold.into() {
                self.unreliable_stores.insert(node);
            }
        }
        nodes.intersection(self.unreliable_stores)
    }

    fn choose_trigger(&mut self, round_index: usize) -> Trigger {
        let grace_ms = i64::from(self.scenario.grace_ms);
        let (milestone, offsets_ms) = self.choose(&[
            (Milestone::Proposal, 0..=600),
            (Milestone::Dealing, 0..=800),
            (Milestone::Confirmation, 0..=300),
            (Milestone::Open, 0..=2_000),
            (Milestone::Close, -3_000..=0),
            (Milestone::Close, -300..=300),
            (Milestone::Close, 0..=4_500),
            (Milestone::Close, grace_ms - 100..=grace_ms + 500),
            (Milestone::ExtendedClose, -500..=3_000),
            (Milestone::Seal, 0..=300),
            (Milestone::Shares, 0..=400),
            (Milestone::Result, 0..=3_000),
            (Milestone::ClaimDeadline, -500..=3_000),
            (Milestone::Checkpoint, 0..=50),
        ]);
        Trigger {
            round_index,
            milestone,
            offset_ms: self.random.random_range(offsets_ms),
        }
    }

    /// Takes down nodes until the end of a round, so that exactly a quorum of correct ones is left.
    fn add_lasting_crash(&mut self) {
        self.has_absence = true;
        let correct_nodes = self.scenario.get_correct_nodes();
        let mut nodes = self.choose_nodes(self.scenario.node_count.into());
        nodes.retain(|node| correct_nodes.contains(*node));
        let mut nodes: NodeSet = nodes
            .into_iter()
            .skip(self.scenario.threshold.into())
            .collect();
        if self.random.random() {
            self.scenario
                .malicious
                .iter()
                .for_each(|(node, _)| _ = nodes.insert(*node));
        }
        let round_index = self.random.random_range(0..self.scenario.rounds.len());
        let end = FaultEnd::At(Trigger {
            round_index,
            milestone: Milestone::Checkpoint,
            offset_ms: 0,
        });
        let (start, fault) = (
            self.choose_trigger(round_index),
            Fault::crash(self.reserve_stores(nodes)),
        );
        self.schedule_fault(start, end, fault);
    }

    fn choose_period_across_close(
        &mut self,
        round_index: usize,
        start_offsets_ms: Range<i64>,
        end_offsets_ms: Range<i64>,
    ) -> (Trigger, FaultEnd) {
        let [start, end] = [start_offsets_ms, end_offsets_ms]
            .map(|offsets_ms| self.choose_time(round_index, Milestone::Close, offsets_ms));
        (start, FaultEnd::At(end))
    }

    /// Separates some nodes from before the last bids until all nodes could have sealed.
    fn add_split_across_close(&mut self, round_index: usize) {
        let (start, end) = self.choose_period_across_close(round_index, -3_000..0, 2_000..9_000);
        let nodes = self.choose_node_set();
        let fault = self.choose(&[Fault::Partition(nodes), Fault::BulkPartition(nodes)]);
        self.schedule_fault(start, end, fault);
    }

    /// Delays batches from before the last bids on, so that nodes are congested at the close.
    fn add_congested_close(&mut self, round_index: usize) {
        let (start, end) = self.choose_period_across_close(round_index, -6_000..0, 0..9_000);
        let (some_nodes, max_delay_ms) =
            (self.choose_node_set(), self.choose(&[700, 1_400, 5_000]));
        let fault = Fault::SlowBulkLinks(
            self.choose(&[some_nodes, self.scenario.nodes()]),
            max_delay_ms,
        );
        self.schedule_fault(start, end, fault);
    }

    /// Makes the first round large, and the links and workers too slow for it.
    fn add_overload(&mut self) {
        self.scenario.enlarge_first_round();
        let (all_nodes, some_nodes) = (self.scenario.nodes(), self.choose_node_set());
        let links = Fault::LimitedBandwidth {
            nodes: self.choose(&[all_nodes, all_nodes, some_nodes]),
            bytes_per_second: self.random.random_range(300_000..=800_000),
            buffer_ms: self.choose(&[50, 300, 300, 10_000]),
        };
        let workers = Fault::SlowWorkers(
            self.choose(&[all_nodes, all_nodes, some_nodes]),
            self.choose(&[200, 1_500, 3_000]),
        );
        for fault in [links, workers] {
            let end = FaultEnd::At(Milestone::Shares.offset_by(0));
            self.schedule_fault(Milestone::Open.offset_by(0), end, fault);
        }
    }

    /// Gives the first round more lanes than one record of shares covers, and a few carriers that bid
    /// on all of them. Half of these rounds have limited links.
    fn add_bulk_uploads(&mut self) {
        let max_submission_size = self.choose(&[80, 256, usize::MAX]);
        self.scenario.rounds[0] = RoundPlan {
            burst_period_ms: self.choose(&[300, 4_000]),
            carrier_count: self.random.random_range(4..=6),
            lane_count: self.random.random_range(130..=270),
            step_count: 4,
            max_submission_size,
            ..self.scenario.rounds[0]
        };
        self.scenario.portable_nodes = NodeSet::default();
        if self.random.random() {
            let (all_nodes, some_nodes) = (self.scenario.nodes(), self.choose_node_set());
            let links = Fault::LimitedBandwidth {
                nodes: self.choose(&[all_nodes, some_nodes]),
                bytes_per_second: self.random.random_range(150_000..=800_000),
                buffer_ms: self.choose(&[50, 300, 10_000]),
            };
            let end = FaultEnd::At(Milestone::Shares.offset_by(0));
            self.schedule_fault(Milestone::Open.offset_by(0), end, links);
        }
    }

    /// Adds many short faults in quick succession, so that they hit nodes that are recovering.
    fn add_fault_burst(&mut self, round_index: usize) {
        let mut start = self.choose_trigger(round_index);
        for _ in 0..self.random.random_range(8..=24) {
            self.add_fault(start, 400);
            start.offset_ms += self.random.random_range(0..300);
        }
    }

    fn add_fault(&mut self, start: Trigger, max_duration_ms: u64) {
        let end = FaultEnd::After(self.random.random_range(1..=max_duration_ms));
        let (nodes, node) = (self.choose_node_set(), self.choose_nodes(1)[0]);
        let damages = [Damage::Intact, Damage::Old, Damage::Empty];
        let fault = match self.random.random_range(0..13) {
            0 | 1 => Fault::crash(nodes),
            2..=4 => Fault::Crash {
                nodes: if self.random.random() {
                    self.reserve_stores(nodes)
                } else {
                    self.reserve_stores(node.into())
                },
                data: self.choose(&damages),
                key: self.choose(&damages),
            },
            5 => Fault::CrashAtSync {
                node,
                sync_index: self.random.random_range(0..12),
                side: self.choose(&[SyncSide::Before, SyncSide::After]),
            },
            6 => Fault::Pause(nodes),
            7 | 8 => self.choose(&[
                Fault::Partition(nodes),
                Fault::Partition(nodes),
                Fault::BulkPartition(nodes),
            ]),
            9 => Fault::OneWayPartition {
                from: nodes,
                to: self.choose_node_set(),
            },
            10 => Fault::UnreliableLinks {
                nodes,
                probability: self.choose(&[0.02, 0.1, 0.4]),
                max_delay_ms: self.choose(&[0, 200, 2_500]),
            },
            11 => Fault::JobBacklog(nodes),
            _ if self.random.random() && !self.reserve_stores(node.into()).is_empty() => {
                Fault::CorruptBatches(node)
            }
            _ => Fault::SlowDisk(nodes, self.choose(&DIRECTORIES), self.choose(&[100, 1_500])),
        };
        self.schedule_fault(start, end, fault);
    }
}
