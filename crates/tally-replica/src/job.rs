//! Work that is too slow for the replica's thread, or that reads the disk.

use std::any::Any;

use rand_core::CryptoRng;

use crate::BatchSource;
use crate::stack::run_and_wipe_stack;

type Work = Box<dyn FnOnce(&dyn BatchSource, &mut dyn CryptoRng) -> JobOutput + Send>;

/// A computation that the host runs on a worker thread. Jobs may finish in any order.
pub struct Job {
    name: &'static str,
    work: Work,
    has_secrets: bool,
    is_urgent: bool,
}

impl Job {
    pub(crate) fn new<T: IntoJobOutput>(
        name: &'static str,
        work: impl FnOnce(&dyn BatchSource, &mut dyn CryptoRng) -> T + Send + 'static,
    ) -> Self {
        let work: Work = Box::new(|source, rng| work(source, rng).into_job_output());
        Self {
            name,
            work,
            has_secrets: false,
            is_urgent: false,
        }
    }

    /// Marks the job as one that handles key material, so that its stack is wiped.
    pub(crate) fn with_secrets(self) -> Self {
        Self {
            has_secrets: true,
            ..self
        }
    }

    /// Whether the job handles key material. Its generator must then leave no state in memory, since
    /// that state would regenerate the job's secrets.
    pub fn has_secrets(&self) -> bool {
        self.has_secrets
    }

    pub(crate) fn with_urgency(self) -> Self {
        Self {
            is_urgent: true,
            ..self
        }
    }

    /// Whether the job is short and a receipt waits for it, so that it should not wait for a running one.
    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    /// The kind of work, for metrics and for the order of the queue.
    pub fn name(&self) -> &'static str {
        self.name
    }

    /// Does the work. `rng` must be unpredictable to other parties.
    pub fn run(self, source: &dyn BatchSource, rng: &mut dyn CryptoRng) -> JobOutput {
        match self.has_secrets {
            true => run_and_wipe_stack(|| (self.work)(source, rng)),
            false => (self.work)(source, rng),
        }
    }
}

/// The result of a [`Job`], to be passed back to the replica that asked for it.
pub struct JobOutput(pub(crate) Box<dyn Any + Send>);

/// A type that a job may return. Only `job_output` implements it, for the types that the replica
/// routes, so this module depends on none of the modules that start jobs.
pub(crate) trait IntoJobOutput {
    fn into_job_output(self) -> JobOutput;
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::hint::black_box;
    use std::sync::Arc;

    use rand_core::SeedableRng;
    use tally_crypto::threshold::{RepairRequest, TransportSecret};

    use super::*;
    use crate::dkg::RepairOutput;
    use crate::stack::count_stack_copies;
    use crate::{Batch, BatchId};

    impl BatchSource for () {
        fn read_batch(&self, _: &BatchId) -> Option<Arc<Batch>> {
            None
        }
    }

    #[test]
    fn job_with_secrets_leaves_no_copy_on_the_stack_of_its_worker() {
        for has_secrets in [true, false] {
            let secret: Vec<u8> = (0..black_box(32)).map(|index| 0xe0 - 7 * index).collect();
            let bytes = secret.clone();
            let job = Job::new("read_secret", move |_, _| {
                let secret = black_box(TransportSecret::from_bytes(&bytes.as_chunks().0[0]));
                let request = RepairRequest {
                    node: 1,
                    helpers: Vec::new(),
                    transport_key: secret.unwrap().public_key(),
                };
                RepairOutput::Contributed(request, None)
            });
            let job = if has_secrets { job.with_secrets() } else { job };
            let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
            let copy_count = count_stack_copies(&secret, || _ = job.run(&(), &mut rng));
            assert_eq!(copy_count == 0, has_secrets, "{copy_count} copies");
        }
    }
}
