//! What bids and claims have in common: the carrier's signature and the item ids (section 4.1).

use std::io::Read;

use tally_protocol::archive::ArchivedSubmission;
use tally_protocol::{
    CarrierIndex, ItemId, ItemKind, LaneIndex, PublicKey, Reason, ShardIndex, VerifiedRound,
};

use crate::error::describe_lane;
use crate::reader::EntryReader;
use crate::{AuditError, Finding};

/// A batch ends with the submission that reaches either limit. A longer multiscalar multiplication
/// saves little more, and its points no longer fit in the L2 cache.
const BATCH_ITEM_COUNT: usize = 256;
const BATCH_SIZE: usize = 4 << 20;

/// An accepted item that a carrier on the roster signed, on a lane of the manifest.
pub(crate) struct SignedItem<'a> {
    pub(crate) kind: ItemKind,
    pub(crate) id: ItemId,
    pub(crate) carrier: CarrierIndex,
    pub(crate) carrier_key: &'a PublicKey,
    pub(crate) lane: LaneIndex,
    pub(crate) bytes: &'a [u8],
}

impl SignedItem<'_> {
    /// Returns a finding that names this item.
    pub(crate) fn report(&self, round: &VerifiedRound, cause: impl ToString) -> Finding {
        report_item(
            round,
            self.kind,
            self.id,
            self.carrier_key,
            self.lane,
            cause,
        )
    }
}

/// Returns a finding that names an item, its carrier and its lane.
pub(crate) fn report_item(
    round: &VerifiedRound,
    kind: ItemKind,
    id: ItemId,
    key: &PublicKey,
    lane: LaneIndex,
    cause: impl ToString,
) -> Finding {
    let manifest = round.manifest();
    let carrier = round
        .find_carrier(key)
        .and_then(|index| manifest.get_carrier(index));
    Finding::Item {
        kind,
        id,
        carrier: carrier.map_or_else(|| key.to_string(), |carrier| carrier.id.clone()),
        lane: describe_lane(manifest, lane),
        cause: cause.to_string(),
    }
}

/// Checks that the items of one kind are listed shard by shard.
#[derive(Default)]
pub(crate) struct ShardOrder(Option<(CarrierIndex, ShardIndex)>);

impl ShardOrder {
    /// Takes the next item, and returns the shard of its `carrier`.
    pub(crate) fn check_item(
        &mut self,
        round: &VerifiedRound,
        kind: ItemKind,
        id: ItemId,
        carrier: CarrierIndex,
        lane: LaneIndex,
    ) -> Result<ShardIndex, Finding> {
        if let Some((_, shard)) = self.0.filter(|(previous, _)| *previous == carrier) {
            return Ok(shard);
        }
        let key = &round.manifest().carriers[carrier.0 as usize].public_key;
        let shard = round.get_carrier_shard(key);
        match self.0.replace((carrier, shard)) {
            Some((_, previous)) if previous > shard => {
                let cause = format!(
                    "it is listed in shard {previous}, but its carrier is in shard {shard}"
                );
                Err(report_item(round, kind, id, key, lane, cause))
            }
            _ => Ok(shard),
        }
    }
}

/// Takes the next submissions of `kind`, or returns `None` if there is none.
pub(crate) fn read_batch(
    reader: &mut EntryReader<impl Read>,
    kind: ItemKind,
) -> Result<Option<Vec<ArchivedSubmission>>, AuditError> {
    let (mut batch, mut item_count, mut size) = (Vec::new(), 0, 0);
    while item_count < BATCH_ITEM_COUNT && size < BATCH_SIZE {
        let Some(submission) = reader.take_submission(kind)? else {
            break;
        };
        let accepted_items = submission.items.iter().flatten();
        let (slot_count, id_count) = (submission.items.len(), submission.header.item_ids.len());
        let accepted_count = accepted_items.clone().count();
        if accepted_count == 0 || slot_count != id_count {
            return Err(reader.report_format(format!(
                "the preceding submission has {id_count} ids and {slot_count} items, of which \
                 {accepted_count} are accepted; expected one item per id, and one accepted"
            )));
        }
        item_count += accepted_count;
        size += accepted_items.map(|(_, bytes)| bytes.len()).sum::<usize>();
        batch.push(submission);
    }
    Ok((!batch.is_empty()).then_some(batch))
}

/// Returns the ids that the accepted items of `batch` have by their content.
fn derive_item_ids(batch: &[ArchivedSubmission]) -> Vec<ItemId> {
    let contents = batch
        .iter()
        .flat_map(|ArchivedSubmission { header, items, .. }| {
            (items.iter().flatten()).map(|(lane, bytes)| {
                (
                    header.kind,
                    header.round,
                    &header.carrier,
                    *lane,
                    &bytes[..],
                )
            })
        });
    ItemId::derive_each(&contents.collect::<Vec<_>>())
}

/// Checks everything about the accepted items of `batch` except their proofs.
pub(crate) fn authenticate_batch<'a>(
    round: &VerifiedRound,
    batch: &'a [ArchivedSubmission],
) -> Result<Vec<SignedItem<'a>>, Finding> {
    let mut signed_items = Vec::with_capacity(BATCH_ITEM_COUNT);
    let signatures = batch.iter().map(|entry| (&entry.header, &entry.signature));
    let signers = round.authenticate_each(signatures, &mut rand::rng());
    let mut derived_ids = derive_item_ids(batch).into_iter();
    for (ArchivedSubmission { header, items, .. }, signer) in batch.iter().zip(signers) {
        let (kind, carrier_key) = (header.kind, &header.carrier);
        let signer = signer.map_err(|reason| match reason {
            Reason::UnknownCarrier => "the carrier is not on the roster",
            _ if header.round != round.id() => "it is for another round",
            _ => "the carrier's signature is invalid",
        });
        for (&id, item) in header.item_ids.iter().zip(items) {
            let Some((lane, bytes)) = item else { continue };
            let report = |cause| report_item(round, kind, id, carrier_key, *lane, cause);
            let carrier = signer.map_err(report)?;
            if derived_ids.next() != Some(id) {
                return Err(report(
                    "its lane or bytes are not those that the carrier signed",
                ));
            }
            if round.manifest().get_lane(*lane).is_none() {
                return Err(report("the round has no such lane"));
            }
            signed_items.push(SignedItem {
                kind,
                id,
                carrier,
                carrier_key,
                lane: *lane,
                bytes,
            });
        }
    }
    Ok(signed_items)
}
