//! Lists the return types of all jobs, so that the replica routes them with an exhaustive match.

use std::sync::Arc;

use tally_crypto::bid::Walks;
use tally_protocol::ItemId;

use crate::approval::ManifestCheck;
use crate::checkpoint::FinalPlan;
use crate::decryption::{DecryptionOutput, PartialDecryptionOutput};
use crate::dkg::{KeyOutput, RepairOutput};
use crate::execution::{ExecutionOutput, Verdicts};
use crate::ingress::Screened;
use crate::job::IntoJobOutput;
use crate::ledger::VerifiedDealing;
use crate::{Batch, BatchId, JobOutput};

/// Defines [`Output`], and the conversion from each variant's type.
macro_rules! define_output {
    ($($(#[$doc:meta])* $variant:ident($value:ty),)*) => {
        pub(crate) enum Output {
            $($(#[$doc])* $variant($value),)*
        }

        $(impl From<$value> for Output {
            fn from(value: $value) -> Self {
                Self::$variant(value)
            }
        })*
    };
}

define_output! {
    /// Stored records, or `None` for an unreadable one.
    Records(Vec<(BatchId, Option<Arc<Batch>>)>),
    Screened(Screened),
    Verdicts(Verdicts),
    FinalPlan(FinalPlan),
    Dealing(VerifiedDealing),
    ManifestCheck(ManifestCheck),
    Execution(ExecutionOutput),
    /// The items of stored batches that a closed set lacks.
    UncountedItems(Vec<ItemId>),
    Keys(KeyOutput),
    Repair(RepairOutput),
    PartialDecryption(PartialDecryptionOutput),
    Decryption(DecryptionOutput),
    Walks(Walks),
}

impl<T: Into<Output>> IntoJobOutput for T {
    fn into_job_output(self) -> JobOutput {
        JobOutput(Box::<Output>::new(self.into()))
    }
}

impl JobOutput {
    pub(crate) fn into_output(self) -> Output {
        *(self.0.downcast()).expect("`into_job_output` boxes only an `Output`")
    }
}
