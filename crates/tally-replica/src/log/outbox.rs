//! Keeps this node's records in memory until the log has ordered them.
//!
//! A part publishes each record once. If the disk then damages the only copy, the round could wait
//! indefinitely for a seal or a statement that its author believes to be in transit.

use std::collections::BTreeMap;
use std::sync::Arc;

use tally_protocol::{Record, Signed};

use crate::BatchId;
use crate::context::Context;
use crate::mempool::Mempool;

#[derive(Default)]
pub(crate) struct Outbox {
    records: BTreeMap<BatchId, Arc<Signed<Record>>>,
}

impl Outbox {
    /// Takes any synced record.
    pub fn add_record(&mut self, context: &Context, id: BatchId, record: &Arc<Signed<Record>>) {
        if record.signer == context.node {
            self.records.insert(id, record.clone());
        }
    }

    /// Publishes again each unordered record that the disk has lost. It keeps its id, since
    /// signatures are deterministic.
    pub fn restore_records(&mut self, context: &mut Context, mempool: &mut Mempool) {
        (self.records).retain(|id, _| !mempool.availability.is_settled(id));
        let is_lost = |id: &BatchId, _: &mut _| !mempool.contains(id);
        for (_, record) in Vec::from_iter(self.records.extract_if(.., is_lost)) {
            mempool.publish_record(context, record.statement.body.clone());
        }
    }
}
