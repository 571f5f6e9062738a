//! Work that is too slow for the replica's thread, or that reads the disk.

use std::sync::Arc;

use bytes::Bytes;
use rand_core::CryptoRng;
use tally_crypto::bid::Walks;
use tally_crypto::threshold::Dealing;
use tally_protocol::{Conclusion, Digest, ItemId};

use crate::context::Context;
use crate::decryption::{DecryptionOutput, PartialDecryptionOutput};
use crate::dkg::{KeyOutput, RepairOutput};
use crate::execution::{ExecutionOutput, Verdicts};
use crate::ingress::Screened;
use crate::{Action, Batch, BatchId, BatchSource};

type Work = Box<dyn FnOnce(&dyn BatchSource, &mut dyn CryptoRng) -> Output + Send>;

/// A computation that the host runs on a worker thread. Jobs may finish in any order.
pub struct Job {
    name: &'static str,
    work: Work,
}

impl Job {
    /// The kind of work, for metrics.
    pub fn name(&self) -> &'static str {
        self.name
    }

    /// Does the work. `rng` must be unpredictable to other parties.
    pub fn run(self, source: &dyn BatchSource, rng: &mut dyn CryptoRng) -> JobOutput {
        JobOutput((self.work)(source, rng))
    }
}

impl Context {
    /// Asks the host to run `work`.
    pub fn run_job(
        &mut self,
        name: &'static str,
        work: impl FnOnce(&dyn BatchSource, &mut dyn CryptoRng) -> Output + Send + 'static,
    ) {
        self.push_action(Action::Run(Job {
            name,
            work: Box::new(work),
        }));
    }
}

/// The result of a [`Job`], to be passed back to the replica that asked for it.
pub struct JobOutput(pub(crate) Output);

pub(crate) enum Output {
    /// Stored records, or `None` for an unreadable one.
    Records(Vec<(BatchId, Option<Arc<Batch>>)>),
    Screened(Screened),
    Verdicts(Verdicts),
    /// The conclusion and the encoded plan of the whole archive, or an unreadable batch.
    FinalPlan(Result<(Box<Conclusion>, Bytes), BatchId>),
    /// The dealing that the ledger waits for, or `None` if it is invalid.
    Dealing(Option<Arc<Dealing>>),
    /// A proposal's digest, and why its manifest is invalid.
    ManifestCheck(Digest, Option<String>),
    Execution(ExecutionOutput),
    /// The items of stored batches that a closed set lacks.
    UncountedItems(Vec<ItemId>),
    Keys(KeyOutput),
    Repair(RepairOutput),
    PartialDecryption(PartialDecryptionOutput),
    Decryption(DecryptionOutput),
    Walks(Walks),
}
