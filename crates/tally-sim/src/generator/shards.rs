//! Divides the rounds of a scenario into shards, and adds the faults that only several machines can have.

use std::num::NonZeroU8;
use std::ops::RangeInclusive;

use rand::{RngExt, SeedableRng};
use tally_protocol::{Manifest, NodeSet};

use super::Generator;
use crate::{
    Fault, FaultEnd, MaliciousBehaviour, Milestone, Random, Scenario, ScheduledFault, Trigger,
};

/// Separate streams keep a seed's other draws, and make its scenario depend only on the drawn number of shards.
const COUNT_STREAM: u64 = 1;
const SHARD_STREAM: u64 = 2;
const MAX_SHARD_COUNT: NonZeroU8 = NonZeroU8::new(Manifest::MAX_SHARDS).unwrap();

impl Scenario {
    /// Like [`Self::generate`], with a number of shards from `shard_counts` in the first round. With one shard
    /// the scenario is the same. A later round can have another number.
    pub fn generate_with_shards(seed: u64, shard_counts: &RangeInclusive<NonZeroU8>) -> Self {
        let mut generator = Generator {
            scenario: Self::generate(seed),
            random: create_random(seed, SHARD_STREAM),
            unreliable_stores: NodeSet::default(),
            has_absence: false,
        };
        let first_count = draw_shard_count(&mut create_random(seed, COUNT_STREAM), shard_counts);
        if first_count.get() > 1 {
            generator.add_shards(first_count);
        }
        generator.scenario
    }
}

fn create_random(seed: u64, stream: u64) -> Random {
    let mut random = Random::seed_from_u64(!seed);
    random.set_stream(stream);
    random
}

fn draw_shard_count(random: &mut Random, counts: &RangeInclusive<NonZeroU8>) -> NonZeroU8 {
    (counts.start())
        .saturating_add(random.random_range(0..=counts.end().get() - counts.start().get()))
}

impl Generator {
    fn add_shards(&mut self, first_count: NonZeroU8) {
        for index in 0..self.scenario.rounds.len() {
            self.scenario.rounds[index].shard_count = match index == 0 || self.random.random() {
                true => first_count,
                false => draw_shard_count(
                    &mut self.random,
                    &(NonZeroU8::MIN..=first_count.saturating_add(1).min(MAX_SHARD_COUNT)),
                ),
            };
            // Each shard should have a carrier.
            let plan = &mut self.scenario.rounds[index];
            if plan.lane_count < 100 {
                plan.carrier_count = plan
                    .carrier_count
                    .max(3 * u32::from(plan.shard_count.get()));
            }
        }
        self.choose_machines();
        for (_, behaviour) in &mut self.scenario.malicious {
            let choices = [
                MaliciousBehaviour::SHARD_MACHINES,
                MaliciousBehaviour::SHARDS,
            ]
            .concat();
            if self.random.random_bool(0.3) {
                *behaviour = choices[self.random.random_range(0..choices.len())];
            }
        }
        self.narrow_faults();
        if self.scenario.seed < super::FIRST_LASTING_FAULT_SEED {
            (0..self.scenario.rounds.len()).for_each(|index| self.add_races_with_close(index));
        }
    }

    /// A firm has one machine, a few, or one for each log.
    fn choose_machines(&mut self) {
        let shards = 0..self.scenario.list_logs().len() as u8 - 1;
        self.scenario.shard_machines = match self.random.random_range(0..6) {
            0 => Vec::new(),
            machine_count @ (2 | 3) => shards.map(|shard| shard % machine_count).collect(),
            _ => shards.map(|shard| shard + 1).collect(),
        };
    }

    fn choose_machine(&mut self) -> u8 {
        let log = self.choose(&self.scenario.list_logs());
        self.scenario.get_machine_index(log)
    }

    /// Confines half of the faults to one machine of each firm. Those that start together stay together.
    fn narrow_faults(&mut self) {
        let mut previous: Option<(Trigger, Option<u8>)> = None;
        for index in 0..self.scenario.faults.len() {
            let ScheduledFault {
                start, ref fault, ..
            } = self.scenario.faults[index];
            // The fault bound counts the firms with a wrong clock at any one time.
            let is_whole = matches!(fault, Fault::ClockStep(..)) || self.random.random();
            let machine = match previous {
                Some((previous_start, machine)) if previous_start == start => machine,
                _ => Some(self.choose_machine()).filter(|_| !is_whole),
            };
            self.scenario.faults[index].machine = machine;
            previous = Some((start, machine));
        }
    }

    /// Adds faults of single machines and of the links between them, and a release, around the close.
    fn add_races_with_close(&mut self, round_index: usize) {
        for _ in 0..self.random.random_range(0..=2) {
            let (machine, nodes): (_, NodeSet) =
                (Some(self.choose_machine()), self.choose_node_set());
            let start = self.choose_time(round_index, Milestone::Close, -5_000..4_000);
            let end = FaultEnd::After(self.random.random_range(100..12_000));
            let fault = self.choose(&[
                Fault::InternalPartition(nodes),
                Fault::Partition(nodes),
                Fault::crash(nodes),
            ]);
            self.scenario.faults.push(ScheduledFault {
                start,
                end,
                fault,
                machine,
            });
        }
        let plan = &mut self.scenario.rounds[round_index];
        if self.random.random_bool(0.15) {
            let offset_ms = self.random.random_range(-1_500..15_000);
            plan.extension_ms = plan
                .extension_ms
                .or(Some((offset_ms, self.random.random_range(500..25_000))));
        }
        if self.random.random_bool(0.15) {
            plan.release_ms = plan
                .release_ms
                .or(Some(self.random.random_range(-1_500..15_000)));
        }
    }
}
