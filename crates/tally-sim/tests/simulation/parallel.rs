//! Spreads the cases of one test over threads, so that no test runs long after the others.

use std::sync::Mutex;

/// More threads would starve the tests with real deadlines that CI runs at the same time.
const MAX_THREAD_COUNT: usize = 8;

/// Returns the results of `run_case` for all `cases`, in no particular order, and resumes any panic.
///
/// It uses no Rayon pool: a worker that waits for an audit would start further cases on its stack.
pub fn run_cases<C, R: Send>(
    cases: impl Iterator<Item = C> + Send,
    run_case: impl Fn(C) -> R + Sync,
) -> Vec<R> {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let cases = Mutex::new(cases);
    let take_case = || cases.lock().expect("no iterator panics").next();
    let run_worker = || Vec::from_iter(std::iter::from_fn(take_case).map(&run_case));
    std::thread::scope(|scope| {
        let workers: Vec<_> = (0..core_count.min(MAX_THREAD_COUNT))
            .map(|_| scope.spawn(run_worker))
            .collect();
        let results = workers.into_iter().map(|worker| worker.join());
        results
            .flat_map(|result| result.unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    })
}

#[test]
fn every_case_runs_once() {
    let mut results = run_cases(0..100, |case| case);
    results.sort_unstable();
    assert_eq!(results, Vec::from_iter(0..100));
}

#[test]
#[should_panic(expected = "case 99 failed")]
fn failure_of_one_case_fails_the_test() {
    run_cases(0..100, |case| assert!(case != 99, "case {case} failed"));
}
