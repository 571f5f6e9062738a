//! The bids of a book that are still to be declared.

use borsh::{BorshDeserialize, BorshSerialize};
use rand_core::CryptoRng;
use tally_crypto::PointBytes;
use tally_crypto::bid::BidSecret;
use tally_crypto::bid::award::prove_declaration;
use tally_protocol::{Item, LaneIndex, LaneSummary, PublicKey, VerifiedRound};

use super::{BidBook, BookError, SavedItem, SavedLane};
use crate::{PrepareError, UnitSecrets};

/// A bid on a cleared lane. It reveals the price.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct UndeclaredBid {
    /// The lane.
    pub lane: LaneIndex,
    /// The lane's clearing step.
    pub clearing_step: u16,
    /// The bid's secret.
    pub secret: UnitSecrets,
}

impl UndeclaredBid {
    /// Encrypts each unit's answer at the clearing price to the exchange, and proves it.
    pub fn prepare_declaration(
        &self,
        round: &VerifiedRound,
        carrier: &PublicKey,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Item, PrepareError> {
        if round.has_public_claims() {
            return Err(PrepareError::PublicClaims);
        }
        let (key, context) = (
            round.award_key(),
            round.get_claim_context(carrier, self.lane),
        );
        let mut bytes = Vec::new();
        for secret in &self.secret.0 {
            bytes.extend(prove_declaration(
                key,
                &context,
                secret,
                self.clearing_step,
                rng,
            )?);
        }
        Ok(Item {
            lane: self.lane,
            bytes: bytes.into(),
        })
    }
}

impl SavedLane {
    /// Returns whether the lane has cleared, and the bid may be counted and has no declaration.
    pub fn needs_declaration(&self, summary: &LaneSummary) -> bool {
        let is_undeclared = self.claim.as_ref().is_none_or(SavedItem::is_defective);
        summary.clearing_step.is_some() && self.may_be_counted() && is_undeclared
    }

    /// Returns the secret of the unit whose ciphertext starts with `ephemeral`.
    pub(crate) fn find_secret(&self, ephemeral: &PointBytes) -> Option<&BidSecret> {
        let bid_size = (self.bid.bytes.len() / self.secret.0.len()).max(1);
        let mut units = self.bid.bytes.chunks(bid_size).zip(&self.secret.0);
        units.find_map(|(bid, secret)| bid.starts_with(ephemeral).then_some(secret))
    }
}

impl BidBook {
    /// Returns the confirmed bids that [`SavedLane::needs_declaration`]. Losing bids are included:
    /// declaring only the winning ones would publish which those are.
    pub fn list_undeclared_bids(&self, summaries: &dyn crate::SummaryLookup) -> Vec<UndeclaredBid> {
        let get_bid = |(&lane, saved): (&LaneIndex, &SavedLane)| {
            let summary = summaries.get_summary(lane)?;
            let clearing_step = summary.clearing_step?;
            (saved.needs_declaration(summary) && !saved.is_unconfirmed).then(|| UndeclaredBid {
                lane,
                clearing_step,
                secret: saved.secret.clone(),
            })
        };
        self.lanes.iter().filter_map(get_bid).collect()
    }

    /// Returns the lanes of [`Self::list_undeclared_bids`], and those whose declaration has no verdict.
    pub fn list_open_lanes(&self, summaries: &dyn crate::SummaryLookup) -> Vec<LaneIndex> {
        let is_open = |(lane, saved): &(&LaneIndex, &SavedLane)| {
            let summary = summaries.get_summary(**lane);
            (!saved.is_unconfirmed
                && summary.is_some_and(|summary| saved.needs_declaration(summary)))
                || (saved.claim.as_ref())
                    .is_some_and(|claim| claim.verdict == crate::Verdict::Unknown)
        };
        let lanes = self.lanes.iter().filter(is_open);
        lanes.map(|(lane, _)| *lane).collect()
    }

    /// Returns the lanes that [`Self::list_undeclared_bids`] omits until [`Self::confirm_bid`].
    pub fn list_unconfirmed_lanes(&self, summaries: &dyn crate::SummaryLookup) -> Vec<LaneIndex> {
        let is_omitted = |(lane, saved): &(&LaneIndex, &SavedLane)| {
            let summary = summaries.get_summary(**lane);
            saved.is_unconfirmed && summary.is_some_and(|summary| saved.needs_declaration(summary))
        };
        let lanes = self.lanes.iter().filter(is_omitted);
        lanes.map(|(lane, _)| *lane).collect()
    }

    /// Records that the carrier has reviewed the recovered bid on `lane`, and that it is its own.
    pub fn confirm_bid(&mut self, lane: LaneIndex) {
        if let Some(saved) = self.lanes.get_mut(&lane) {
            saved.is_unconfirmed = false;
        }
    }

    /// Adds the output of [`UndeclaredBid::prepare_declaration`].
    pub fn insert_claim(&mut self, claim: &Item) -> Result<(), BookError> {
        let saved = self.lanes.get_mut(&claim.lane);
        saved.ok_or(BookError::NoBid(claim.lane))?.claim = Some(SavedItem::new(claim));
        Ok(())
    }
}
