//! A test harness that lists a test for every backend, and reports it as ignored on a processor
//! that cannot run the backend. The standard harness cannot ignore a test at run time.

use std::process::ExitCode;

use libtest_mimic::{Arguments, Trial};

/// Expands to one trial for each test function, which takes the value of the option `$backend`.
macro_rules! list_trials {
    ($backend_name:expr, $backend:expr; $($test:path),* $(,)?) => {
        vec![$(harness::create_trial($backend_name, stringify!($test), $backend, $test)),*]
    };
}
pub(crate) use list_trials;

pub(crate) fn create_trial<T: Send + 'static>(
    backend_name: &str,
    test_name: &str,
    backend: Option<T>,
    test: fn(T),
) -> Trial {
    let is_unsupported = backend.is_none();
    let run = move || {
        backend
            .map(test)
            .ok_or("the processor lacks this backend's instructions".into())
    };
    Trial::test(format!("{backend_name}::{test_name}"), run).with_ignored_flag(is_unsupported)
}

pub(crate) fn run_trials(trials: Vec<Trial>) -> ExitCode {
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}
