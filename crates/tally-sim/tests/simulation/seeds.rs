//! Generated scenarios.

use tally_sim::run_seed;

use crate::parallel::run_cases;

#[test]
fn first_seeds_keep_every_promise() {
    let results = run_cases(0..60, run_seed);
    let failures: Vec<_> = results.into_iter().filter_map(Result::err).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn one_seed_gives_one_trace() {
    for seed in [3, 12, 18] {
        let [first, second] = [seed, seed].map(|seed| run_seed(seed).expect("the seed passes"));
        assert_eq!(first, second);
        assert_ne!(
            Ok(first.trace_digest),
            run_seed(seed + 20).map(|report| report.trace_digest)
        );
    }
}
