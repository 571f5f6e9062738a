//! Stores the weak certificates of the batches that are unordered after the expiry (replication.md,
//! section 5.2). Without them, a node that restarts while a signer is down would seal without such a batch.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tally_protocol::Signed;
use tally_protocol::encoding::{decode_versioned, encode_versioned};

use super::availability::Availability;
use super::store::Store;
use crate::close_view::CloseView;
use crate::context::Context;
use crate::timer::Timer;
use crate::{Acknowledgement, BatchId, Write};

/// Without a fault, a batch is ordered within this time of its weak certificate.
const WRITE_INTERVAL: Duration = Duration::from_millis(500);

/// A record in the file of announcements. Their records end after a count of 0, and this one does not.
type Record = (u32, Vec<Signed<Acknowledgement>>);

#[derive(Default)]
pub(super) struct CertificateLog {
    written_ids: HashSet<BatchId>,
    last_write: Duration,
}

/// Returns the acknowledgements in the `records` of earlier runs.
pub(super) fn load_acknowledgements(
    records: &[Bytes],
) -> impl Iterator<Item = Signed<Acknowledgement>> {
    let records = records
        .iter()
        .filter_map(|bytes| decode_versioned::<Record>(bytes).ok());
    records.flat_map(|(_, acknowledgements)| acknowledgements)
}

impl CertificateLog {
    /// Writes the new weak certificates of the batches in `store`, if that is due.
    pub fn write_certificates(
        &mut self,
        context: &mut Context,
        view: &CloseView,
        availability: &Availability,
        store: &Store,
    ) {
        let write_time = self
            .last_write
            .max(view.expiry)
            .saturating_add(WRITE_INTERVAL);
        if !view
            .kind
            .is_some_and(|kind| availability.has_unordered(kind, Default::default(), |_| false))
            || !context.poll_deadline(Timer::CertificateWrite, write_time)
        {
            return;
        }
        self.last_write = view.now;
        let is_new = |id: &BatchId| {
            id.kind == view.kind && store.contains(id) && !self.written_ids.contains(id)
        };
        let ids = availability.find_with_valid_weak_certificate(context, is_new);
        let find_certificate = |id| {
            availability
                .get_certificate(id)?
                .find_weak_certificate(context.committee())
        };
        let mut included = HashSet::new();
        let acknowledgements = (ids.iter().filter_map(find_certificate).flatten())
            .filter(|signed| included.insert(Arc::as_ptr(signed)));
        let record: Record = (
            0,
            acknowledgements.map(|signed| (**signed).clone()).collect(),
        );
        if !ids.is_empty() {
            context.write(Write::Announcements(encode_versioned(&record).into()));
        }
        self.written_ids.extend(ids);
    }
}
