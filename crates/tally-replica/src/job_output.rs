//! Lists the return types of all jobs, so that each part routes its own with an exhaustive match.

use tally_protocol::ItemId;

use crate::JobOutput;
use crate::checkpoint::FinalPlan;
use crate::coordinator::{HashedPart, ManifestCheck};
use crate::decryption::{DecryptionOutput, PartialDecryptionOutput, SearchOutput};
use crate::dkg::{KeyOutput, RepairOutput};
use crate::execution::{ExecutionOutput, Verdicts};
use crate::ingress::Screened;
use crate::job::IntoJobOutput;
use crate::ledger::{IndexedRoster, VerifiedDealing};
use crate::log::{EncodedRecord, LoadedRecords};
use crate::shard_replica::VerifiedResult;
use crate::summary::SummaryOutput;

/// Defines [`Output`], an enum for each part, and the conversion from each variant's type.
macro_rules! define_output {
    ($($part:ident($name:ident) { $($(#[$doc:meta])* $variant:ident($value:ty),)* })*) => {
        pub(crate) enum Output {
            $($part($name),)*
        }

        $(
            pub(crate) enum $name {
                $($(#[$doc])* $variant($value),)*
            }

            $(impl From<$value> for Output {
                fn from(value: $value) -> Self {
                    Self::$part($name::$variant(value))
                }
            })*
        )*
    };
}

define_output! {
    Log(LogOutput) {
        Records(LoadedRecords),
    }
    Shard(ShardOutput) {
        Screened(Screened),
        Verdicts(Verdicts),
        Execution(ExecutionOutput),
        Summary(SummaryOutput),
        /// The items of stored batches that a closed set lacks.
        UncountedItems(Vec<ItemId>),
    }
    Coordinator(CoordinatorOutput) {
        FinalPlan(FinalPlan),
        EncodedRecord(EncodedRecord),
        Dealing(VerifiedDealing),
        Roster(IndexedRoster),
        ManifestCheck(ManifestCheck),
        Keys(KeyOutput),
        Repair(RepairOutput),
        PartialDecryption(PartialDecryptionOutput),
        Decryption(DecryptionOutput),
        Search(SearchOutput),
    }
    ShardReplica(ShardReplicaOutput) {
        Result(VerifiedResult),
    }
    ShardTracker(ShardTrackerOutput) {
        SummaryPart(HashedPart),
    }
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
