//! Tests of what the public API cannot reach. They run with assertions of every limb bound.

pub(crate) mod field;
#[path = "../../tests/differential/harness.rs"]
mod harness;
#[path = "../../tests/differential/program.rs"]
mod program;
mod representations;

use std::process::ExitCode;

use libtest_mimic::Trial;
use proptest::prelude::*;

use crate::Backend;
use crate::backend::Implementation;
use crate::cpu::{self, Cpu};
pub(crate) use field::assert_at_most;
use harness::list_trials;

fn random_programs_stay_within_the_limb_bounds(backend: Backend) {
    let config = ProptestConfig::with_cases(32);
    proptest!(config, |(bytes in prop::collection::vec(any::<u8>(), 0..8000))| {
        program::run_program(backend, &bytes);
    });
}

fn list_cpu_trials<C: Cpu>(
    name: &str,
    cpu: Option<C>,
    wrap: fn(C) -> Implementation,
) -> Vec<Trial> {
    let mut trials = list_trials![name, cpu;
        field::products_match_big_integers,
        field::carrying_accepts_the_largest_limbs,
        field::sums_and_differences_match_big_integers,
        field::powers_and_inverses_match_big_integers,
    ];
    trials.extend(list_trials![name, cpu.map(wrap).map(Backend);
        representations::every_representation_of_a_point_behaves_alike,
        random_programs_stay_within_the_limb_bounds,
    ]);
    trials
}

pub(crate) fn main() -> ExitCode {
    let trials = [
        list_cpu_trials("portable", Some(cpu::Portable), Implementation::Portable),
        list_cpu_trials(
            "portable32",
            Some(cpu::Portable),
            Implementation::Portable32,
        ),
        #[cfg(target_arch = "x86_64")]
        list_cpu_trials("avx2", cpu::Avx2::detect(), Implementation::Avx2),
        #[cfg(target_arch = "x86_64")]
        list_cpu_trials("ifma", cpu::Ifma::detect(), Implementation::Ifma),
        #[cfg(target_arch = "x86_64")]
        list_trials!["ifma", cpu::Ifma::detect();
            cpu::ifma::radix52::tests::packed_products_match_big_integers,
        ],
    ];
    harness::run_trials(trials.into_iter().flatten().collect())
}
