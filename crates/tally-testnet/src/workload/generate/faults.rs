//! Randomly drawn faults that recur during the schedule, and always leave a quorum running.

use std::ops::Range;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, RngExt};
use tally_protocol::{NodeId, NodeSet};

use crate::workload::{Action, Anchor, Fault, NodeAction, NodeName, WorkloadError};

/// Every fault starts before this time after the close.
const END_MS: i64 = 3_000;

/// What happens to a group of nodes, again and again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FaultKind {
    /// 100 to 800 ms more round trip time, for 5 to 20 s.
    Slow,
    /// A pause for about 70% of the time, in cycles of about 0.5 s, as under CPU starvation.
    Throttle,
    /// A pause of 1 to 6 s.
    Pause,
    /// A kill, and a restart after 0.5 to 5 s.
    Restart,
}

/// The faults of a generated workload.
#[derive(Clone, Debug, clap::Args)]
pub struct FaultOptions {
    /// Write a faults.csv in which this many groups of nodes, a third of all, fail repeatedly.
    #[arg(long = "fault-groups", value_name = "COUNT", default_value_t = 0)]
    pub fault_group_count: u8,
    /// The kinds from which each group's fault is drawn.
    #[arg(
        long,
        value_enum,
        value_delimiter = ',',
        default_value = "slow,throttle,pause,restart"
    )]
    pub fault_kinds: Vec<FaultKind>,
    /// The number of nodes that the faults are for.
    #[arg(long = "nodes", default_value_t = 21)]
    #[arg(value_parser = clap::value_parser!(u8).range(2..=NodeSet::CAPACITY as i64))]
    pub node_count: u8,
}

/// Draws the faults of `options` for a schedule whose first bid is at `start_ms`.
pub(super) fn generate_faults(
    options: &FaultOptions,
    start_ms: i64,
    rng: &mut impl Rng,
) -> Result<Vec<Fault>, WorkloadError> {
    let (group_count, faulty_count) = (options.fault_group_count, options.node_count / 3);
    if group_count > faulty_count {
        return Err(WorkloadError(format!(
            "fault_groups is {group_count}; expected at most {faulty_count} for {} nodes",
            options.node_count
        )));
    }
    let mut nodes: Vec<_> = (1..=options.node_count).map(NodeId).collect();
    nodes.shuffle(rng);
    let mut faults = Vec::new();
    for group_index in 0..usize::from(group_count) {
        let group = nodes[group_index..faulty_count.into()].iter();
        let group = group.step_by(group_count.into()).copied();
        let names: Vec<_> = group.map(NodeName::Number).collect();
        let kind = options.fault_kinds.choose(rng);
        let kind = kind.ok_or_else(|| WorkloadError("fault_kinds is empty".to_owned()))?;
        let mut at_ms = rng.random_range(start_ms..=start_ms / 2);
        while at_ms < END_MS {
            for (action, duration_ms) in sample_cycle(*kind, rng) {
                faults.push(Fault {
                    anchor: Anchor::Close,
                    at_ms,
                    action: Action::Nodes(action, names.clone()),
                });
                at_ms += rng.random_range(duration_ms);
            }
        }
    }
    faults.sort_by_key(|fault| fault.at_ms);
    Ok(faults)
}

/// Returns the action that starts a fault and the one that ends it, each with the time to the next.
fn sample_cycle(kind: FaultKind, rng: &mut impl Rng) -> [(NodeAction, Range<i64>); 2] {
    use NodeAction::{Kill, Pause, Restart, Resume, Slow};
    match kind {
        FaultKind::Slow => [
            (Slow(rng.random_range(100..=800)), 5_000..20_000),
            (Slow(0), 1_000..5_000),
        ],
        FaultKind::Throttle => [(Pause, 200..500), (Resume, 100..200)],
        FaultKind::Pause => [(Pause, 1_000..6_000), (Resume, 1_000..8_000)],
        FaultKind::Restart => [(Kill, 500..5_000), (Restart, 3_000..12_000)],
    }
}
