//! A seeded, deterministic simulator for the production replica and client.
//!
//! One thread runs a whole committee with its links, disks, clocks, carriers and exchange, and
//! checks the promises P1 to P7 against what they do. Equal [`Scenario`]s give equal runs, so a
//! failure can be replayed. See `docs/fault-testing.md`.
//!
//! ```
//! use tally_sim::{Fault, FaultEnd, Milestone, Scenario, select_nodes};
//!
//! let split = Fault::Partition(select_nodes([1, 2]));
//! let scenario = Scenario::new(7, 4, 3).with_fault(Milestone::Close.offset_by(-1_000), FaultEnd::After(9_000), split);
//! assert_eq!(scenario.run()?.result_count, 1);
//! # Ok::<(), tally_sim::Violation>(())
//! ```

mod backfill;
mod cache;
mod carriers;
mod checker;
mod disk;
mod ended;
mod exchange;
mod faults;
mod fixture;
mod generator;
mod host;
mod malicious;
mod minimize;
mod network;
mod queue;
mod report;
mod scenario;
mod seam;
mod simulation;
mod topology;
mod workload;

use std::panic::{AssertUnwindSafe, catch_unwind};

pub use malicious::MaliciousBehaviour;
pub use report::{AcceptedStatus, Report};
pub use scenario::{
    Damage, Fault, FaultEnd, Milestone, RoundPlan, Scenario, ScheduledFault, SyncSide, Trigger,
    select_nodes,
};
pub use tally_history::{Promise, Violation};

type Random = rand_chacha::ChaCha8Rng;

impl Scenario {
    /// Simulates this scenario, and returns the first violation of a promise if there is one.
    pub fn run(&self) -> Result<Report, Violation> {
        catch_panic(|| simulation::Simulation::new(self).run())
    }
}

/// Returns a panic of `run` as a violation.
fn catch_panic(run: impl FnOnce() -> Result<Report, Violation>) -> Result<Report, Violation> {
    catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text
            .or(panic.downcast_ref::<&str>().copied())
            .unwrap_or_default();
        Err(Violation {
            promise: Promise::HostContract,
            message: format!("panic: {text}"),
        })
    })
}

/// Runs `scenario`, which was generated from its seed. The error says how to reproduce the failure.
pub fn run_generated(scenario: &Scenario) -> Result<Report, String> {
    scenario.run().map_err(|violation| {
        let (seed, RoundPlan { shard_count, max_units, .. }) = (scenario.seed, &scenario.rounds[0]);
        let options =
            format!("--first-seed {seed} --count 1 --shards {shard_count} --max-units {max_units} --log tally=info");
        format!(
            "seed {seed}: {violation}\n  reproduce: cargo run --release -p tally-sim -- {options}"
        )
    })
}

/// Runs the scenario that `seed` generates, with one shard.
pub fn run_seed(seed: u64) -> Result<Report, String> {
    run_generated(&Scenario::generate(seed))
}
