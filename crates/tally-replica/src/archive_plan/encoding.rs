//! The stored form of an archive plan, and those of earlier releases.

use std::io::{self, Read, Write};
use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tally_protocol::encoding::{DecodeError, decode_versioned, encode_versioned};
use tally_protocol::{DeclarationSummary, Declarations, Format};

use super::{ArchivePlan, PlanDeclarations};

/// The first two variants are those of the `Option` that releases up to 0.4.0 stored.
#[derive(BorshSerialize, BorshDeserialize)]
enum StoredDeclarations {
    Absent,
    WithoutTotals(DeclarationSummary, Arc<Declarations>),
    Present(PlanDeclarations),
}

impl BorshSerialize for ArchivePlan {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.round, &self.records, &self.bids, &self.shares).serialize(writer)?;
        (&self.result, &self.declaration_batches, &self.claims).serialize(writer)?;
        if self.can_have_declarations() {
            let stored = match self.declarations.clone() {
                None => StoredDeclarations::Absent,
                Some(PlanDeclarations {
                    summary,
                    totals: None,
                    list: Some(list),
                }) => StoredDeclarations::WithoutTotals(summary, list),
                Some(declarations) => StoredDeclarations::Present(declarations),
            };
            stored.serialize(writer)?;
        }
        if self.has_several_shards() {
            self.shard.serialize(writer)?;
        }
        Ok(())
    }
}

impl BorshDeserialize for ArchivePlan {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut plan = Self::default();
        (plan.round, plan.records, plan.bids, plan.shares) = <_>::deserialize_reader(reader)?;
        (plan.result, plan.declaration_batches, plan.claims) = <_>::deserialize_reader(reader)?;
        if plan.can_have_declarations() {
            plan.declarations = match StoredDeclarations::deserialize_reader(reader)? {
                StoredDeclarations::Absent => None,
                StoredDeclarations::WithoutTotals(summary, list) => Some(PlanDeclarations {
                    summary,
                    totals: None,
                    list: Some(list),
                }),
                StoredDeclarations::Present(declarations) => Some(declarations),
            };
        }
        if plan.has_several_shards() {
            plan.shard = <_>::deserialize_reader(reader)?;
        }
        Ok(plan)
    }
}

impl ArchivePlan {
    fn can_have_declarations(&self) -> bool {
        (self.round.as_ref()).is_some_and(|round| round.manifest.format != Format::V1)
    }

    fn has_several_shards(&self) -> bool {
        (self.round.as_ref()).is_some_and(|round| round.manifest.shard_count.get() > 1)
    }

    /// Returns the records to store: this plan without [`PlanDeclarations::list`], and then that list.
    /// A plan without [`PlanDeclarations::totals`] is one record.
    pub fn encode_records(&self) -> Vec<Bytes> {
        let mut head = self.clone();
        let list = (head.declarations.as_mut())
            .filter(|declarations| declarations.totals.is_some())
            .and_then(|declarations| declarations.list.take());
        let records = [encode_versioned(&head)].into_iter();
        Vec::from_iter((records.chain(list.iter().map(encode_versioned))).map(Bytes::from))
    }

    /// Reverses [`Self::encode_records`]. Without the `list` record, the plan lacks that field.
    pub fn decode_records(head: &[u8], list: Option<&[u8]>) -> Result<Self, DecodeError> {
        let mut plan: Self = decode_versioned(head)?;
        if let Some((declarations, list)) = plan.declarations.as_mut().zip(list) {
            declarations.list = Some(decode_versioned(list)?);
        }
        Ok(plan)
    }

    /// Returns whether the plan has declarations without their [`PlanDeclarations::list`].
    pub fn lacks_declaration_list(&self) -> bool {
        (self.declarations.as_ref()).is_some_and(|declarations| declarations.list.is_none())
    }
}

type Encode = Box<dyn FnOnce() -> Vec<Bytes> + Send>;

/// The [records](ArchivePlan::encode_records) of a plan. They can have tens of megabytes, so the thread
/// that first reads them does the encoding.
#[derive(Clone)]
pub struct EncodedPlan(Arc<LazyLock<Vec<Bytes>, Encode>>);

impl EncodedPlan {
    /// Returns the records, and computes them in the first call.
    pub fn to_records(&self) -> Vec<Bytes> {
        Vec::clone(&self.0)
    }

    /// Returns the whole plan.
    pub fn decode(&self) -> Result<ArchivePlan, DecodeError> {
        ArchivePlan::decode_records(&self.0[0], self.0.get(1).map(|list| &list[..]))
    }
}

impl From<Arc<ArchivePlan>> for EncodedPlan {
    fn from(plan: Arc<ArchivePlan>) -> Self {
        let encode: Encode = Box::new(move || plan.encode_records());
        Self(Arc::new(LazyLock::new(encode)))
    }
}

impl From<Vec<Bytes>> for EncodedPlan {
    fn from(records: Vec<Bytes>) -> Self {
        let encode: Encode = Box::new(move || records);
        Self(Arc::new(LazyLock::new(encode)))
    }
}
