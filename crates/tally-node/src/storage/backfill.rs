//! Gives [`tally_backfill`] access to the directories.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, ensure};
use tally_backfill::{
    Abandonment, AwardFiles, AwardStorage, PlanScope, ReadFailures, Restoration, Store,
};
use tally_protocol::{
    CarrierIndex, Certificate, Checkpoint, Committee, ExchangeSigned, Notice, PublishedEnding,
    RoundId, SelectionRequest, SelectionState, ShardIndex, Signature, SigningKey, Timestamp,
};
use tally_replica::{ArchivePlan, Now, StoredState};

use super::{AwardStore, EndedRound, RoundFiles, Storage};

/// Defines each trait method as a call of the inherent method with its name.
macro_rules! delegate_methods {
    ($(fn $name:ident(&self $(, $argument:ident: $type:ty)*) -> $output:ty;)+) => {$(
        fn $name(&self $(, $argument: $type)*) -> $output {
            Self::$name(self $(, $argument)*)
        }
    )+};
}

impl Store for Storage {
    type Files = RoundFiles;

    delegate_methods! {
        fn shard(&self) -> Option<ShardIndex>;
        fn get_chain(&self) -> Committee;
        fn update_chain(&self, update: impl FnOnce(&Committee) -> Committee) -> Result<()>;
        fn get_current_round(&self) -> RoundId;
        fn list_slot_rounds(&self) -> Result<Vec<RoundId>>;
        fn read_shard_key(&self, round: RoundId) -> Result<Option<SigningKey>>;
        fn get_checkpoint(&self, round: RoundId) -> Option<Certificate<Checkpoint>>;
        fn get_end_time(&self, round: RoundId) -> Option<Timestamp>;
        fn end_round(&self, checkpoint: Certificate<Checkpoint>, time: Timestamp) -> Result<()>;
        fn read_archive_plan(&self, round: RoundId, scope: PlanScope) -> Result<Option<ArchivePlan>>;
        fn store_plan(&self, round: RoundId, plan: &ArchivePlan) -> Result<()>;
        fn open_ended_round(&self, round: RoundId, scope: PlanScope) -> Result<Option<EndedRound>>;
        fn read_log_state(&self, ended: &EndedRound) -> Result<StoredState>;
        fn start_restoration(&self, round: RoundId) -> Result<impl Restoration>;
        fn measure_available_bytes(&self) -> Result<u64>;
        fn read_block_count(&self, round: RoundId) -> Result<Option<u32>>;
        fn store_block_count(&self, round: RoundId, block_count: u32) -> Result<()>;
        fn read_ending(&self, round: RoundId) -> Result<Option<PublishedEnding>>;
        fn store_ending(&self, ending: &PublishedEnding) -> Result<()>;
        fn has_batches(&self, round: RoundId) -> Result<bool>;
        fn is_exported(&self, round: RoundId) -> Result<bool>;
        fn mark_exported(&self, round: RoundId, note: &str) -> Result<()>;
        fn is_marked_expired(&self, round: RoundId) -> Result<bool>;
        fn mark_expired(&self, round: RoundId, has_honest_exporter: bool) -> Result<()>;
        fn unmark_expired(&self, round: RoundId) -> Result<()>;
        fn can_be_abandoned(&self, round: RoundId) -> bool;
        fn get_abandonment(&self, round: RoundId) -> Option<Abandonment>;
    }

    fn get_now(&self) -> Now {
        crate::clock::get_now()
    }

    fn get_chain_text(&self) -> String {
        String::from_utf8_lossy(&Self::get_chain_text(self)).into_owned()
    }

    fn add_slot_round(&self, round: RoundId, key: Option<SigningKey>) -> Result<()> {
        if let Some(key) = key {
            self.store_shard_key(round, &key)?;
        }
        self.add_round(round)
    }

    fn read_failures(&self) -> &ReadFailures {
        &self.read_failures
    }

    fn pause_retention<T>(&self, read: impl FnOnce() -> T) -> T {
        let _guard = self.retention_lock.lock();
        read()
    }

    fn list_batch_sizes(&self) -> Result<Vec<(RoundId, u64)>> {
        let rounds = self.list_ended_rounds()?.into_iter();
        Ok(Vec::from_iter(
            rounds.map(|stored| (stored.round, stored.batch_bytes)),
        ))
    }

    fn confirm_abandonment(&self, round: RoundId, time: Timestamp) -> Result<()> {
        self.store_abandonment(round, Abandonment::Confirmed, time)
    }

    fn awards(&self) -> Option<&dyn AwardStorage> {
        Some(self)
    }
}

impl AwardStorage for Storage {
    delegate_methods! {
        fn has_awards(&self, round: RoundId) -> bool;
        fn reconcile_award_marker(&self, round: RoundId) -> Result<bool>;
        fn take_suspect_awards(&self) -> BTreeSet<RoundId>;
        fn check_awards(&self, round: RoundId) -> Result<bool>;
        fn read_openings(&self, round: RoundId) -> Result<Option<Vec<u8>>>;
        fn read_selection(&self, round: RoundId) -> Result<SelectionState>;
        fn update_selection(&self, round: RoundId, request: ExchangeSigned<SelectionRequest>) -> Result<SelectionState>;
    }

    fn create_standings(&self, id: RoundId) -> Result<()> {
        let (round, declarations) = self.read_declared_round(id)?;
        self.write_standings(&round, &declarations)
    }

    fn open_award_files(&self, round: RoundId) -> Result<Option<Arc<dyn AwardFiles>>> {
        Ok(self.open_award_store(round)?.map(|store| store as _))
    }
}

impl AwardFiles for AwardStore {
    delegate_methods! {
        fn read_notice(&self, carrier: CarrierIndex) -> Result<Option<(Vec<u8>, Signature)>>;
    }

    fn carrier_count(&self) -> u32 {
        self.carrier_count
    }

    fn store_notices(&self, notices: &[ExchangeSigned<Notice>]) -> Result<()> {
        for notice in notices {
            let carrier = notice.statement.carrier;
            ensure!(
                self.verifier.is_authentic(notice),
                "the notice for the carrier with index {carrier} is invalid"
            );
        }
        Ok(self.write_notices(notices)??)
    }

    fn verify_openings(&self, body: &[u8]) -> Result<()> {
        self.verifier.verify_openings(body)
    }

    fn store_openings(&self, body: &[u8]) -> Result<()> {
        Ok(self.publish_openings(body)??)
    }
}
