//! Finds damage in a round's standings, notices and openings.

use std::collections::BTreeSet;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tally_protocol::encoding::decode_versioned;
use tally_protocol::{
    CarrierIndex, Committee, Declarations, Digest, ExchangeSigned, LaneOpenings, Notice, RoundId,
    Signature, Statement, VerifiedRound,
};

use super::PlanScope;
use super::Storage;
use super::awards::{STANDINGS_FILE_NAME, lay_out_sections};
use super::files::{PathContext, check_existence, open_or_create};

/// Checks what the exchange has signed about one round.
pub(crate) struct AwardVerifier {
    round: RoundId,
    committee: Committee,
    checkpoint: Digest,
    suspect_awards: Arc<Mutex<BTreeSet<RoundId>>>,
}

impl AwardVerifier {
    /// Adds the round to [`Storage::take_suspect_awards`].
    pub(super) fn report_suspect(&self) {
        self.suspect_awards.lock().insert(self.round);
    }

    pub(super) fn report_error<T>(&self, result: Result<T>) -> Result<T> {
        result.inspect_err(|_| self.report_suspect())
    }

    pub fn verify_openings(&self, body: &[u8]) -> Result<()> {
        let openings: ExchangeSigned<LaneOpenings> = decode_versioned(body)?;
        ensure!(
            openings.statement.checkpoint == self.checkpoint
                && openings.verify_signature(&self.committee).is_ok(),
            "the exchange has not signed the openings for this round"
        );
        Ok(())
    }

    pub fn is_authentic(&self, notice: &ExchangeSigned<Notice>) -> bool {
        notice.statement.checkpoint == self.checkpoint
            && notice.verify_signature(&self.committee).is_ok()
    }

    /// Checks the stored `section` of `carrier`, which is empty if that did not declare.
    pub(super) fn verify_notice(&self, carrier: CarrierIndex, section: &[u8]) -> Result<()> {
        let Some((sealed, signature)) = section.split_last_chunk() else {
            return Ok(());
        };
        let notice = ExchangeSigned {
            statement: Notice {
                checkpoint: self.checkpoint,
                carrier,
                sealed: sealed.to_vec(),
            },
            signature: Signature(*signature),
        };
        ensure!(self.is_authentic(&notice), "a stored notice is damaged");
        Ok(())
    }
}

impl Storage {
    pub fn create_award_verifier(&self, round: RoundId) -> Result<AwardVerifier> {
        let checkpoint = (self.get_checkpoint(round))
            .with_context(|| format!("round {round} has no stored checkpoint"))?;
        let committee = self.get_chain().get_round_committee(round).clone();
        Ok(AwardVerifier {
            round,
            checkpoint: checkpoint.statement.get_digest(&committee),
            committee,
            suspect_awards: self.suspect_awards.clone(),
        })
    }

    /// Returns the rounds in whose award files a read has failed since the last call.
    pub fn take_suspect_awards(&self) -> BTreeSet<RoundId> {
        std::mem::take(&mut self.suspect_awards.lock())
    }

    /// Returns what the standings of round `id` follow from.
    pub fn read_declared_round(&self, id: RoundId) -> Result<(VerifiedRound, Arc<Declarations>)> {
        let (plan, _) = (self.read_final_plan(id, PlanScope::Whole)?)
            .context("the round's documents are missing")?;
        let list = plan.declarations.and_then(|declarations| declarations.list);
        let (certified, declarations) =
            (plan.round.zip(list)).context("the round has no declarations")?;
        Ok((
            VerifiedRound::new(&self.get_chain(), certified)?,
            declarations,
        ))
    }

    /// Rewrites the damaged standings of round `id`, and unpublishes its awards if a notice or the
    /// openings are damaged. Returns whether it has changed a file.
    pub fn check_awards(&self, id: RoundId) -> Result<bool> {
        if !check_existence(&self.get_award_path(id, STANDINGS_FILE_NAME))? {
            return Ok(false);
        }
        let is_repaired = self.repair_standings(id)?;
        if let Some(store) = self.open_award_store(id)?
            && self.has_awards(id)
            && !(store.has_valid_notices()? && self.read_openings(id)?.is_some())
        {
            return store.unpublish_notices().map(|()| true);
        }
        Ok(is_repaired)
    }

    /// It leaves the notices as they are, and returns whether anything else differed.
    fn repair_standings(&self, id: RoundId) -> Result<bool> {
        let (round, declarations) = self.read_declared_round(id)?;
        let path = self.get_award_path(id, STANDINGS_FILE_NAME);
        let (file, mut is_damaged) = (open_or_create(&path)?, false);
        let mut repair_range = |offset, expected: &[u8]| {
            let mut actual = vec![0; expected.len()];
            if file.read_exact_at(&mut actual, offset).is_ok() && actual == expected {
                return Ok(());
            }
            is_damaged = true;
            file.write_all_at(expected, offset)
        };
        let (table, size) = lay_out_sections(&round, &declarations, |offset, standing, _| {
            repair_range(offset, standing)
        })
        .with_path("repair", &path)?;
        repair_range(0, &table).with_path("repair", &path)?;
        is_damaged |= file.metadata().with_path("read", &path)?.len() != size;
        if is_damaged {
            self.award_stores.lock().remove(&id);
            (file.set_len(size).and_then(|()| file.sync_data())).with_path("repair", &path)?;
        }
        Ok(is_damaged)
    }
}
