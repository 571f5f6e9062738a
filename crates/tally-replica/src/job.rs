//! Work that is too slow for the replica's thread, or that reads the disk.

use std::any::Any;

use rand_core::CryptoRng;

use crate::BatchSource;

type Work = Box<dyn FnOnce(&dyn BatchSource, &mut dyn CryptoRng) -> JobOutput + Send>;

/// A computation that the host runs on a worker thread. Jobs may finish in any order.
pub struct Job {
    name: &'static str,
    work: Work,
}

impl Job {
    pub(crate) fn new<T: IntoJobOutput>(
        name: &'static str,
        work: impl FnOnce(&dyn BatchSource, &mut dyn CryptoRng) -> T + Send + 'static,
    ) -> Self {
        let work: Work = Box::new(|source, rng| work(source, rng).into_job_output());
        Self { name, work }
    }

    /// The kind of work, for metrics.
    pub fn name(&self) -> &'static str {
        self.name
    }

    /// Does the work. `rng` must be unpredictable to other parties.
    pub fn run(self, source: &dyn BatchSource, rng: &mut dyn CryptoRng) -> JobOutput {
        (self.work)(source, rng)
    }
}

/// The result of a [`Job`], to be passed back to the replica that asked for it.
pub struct JobOutput(pub(crate) Box<dyn Any + Send>);

/// A type that a job may return. Only `job_output` implements it, for the types that the replica
/// routes, so this module depends on none of the modules that start jobs.
pub(crate) trait IntoJobOutput {
    fn into_job_output(self) -> JobOutput;
}
