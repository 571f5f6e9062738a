//! The bids of a book that are still to be declared.

use borsh::{BorshDeserialize, BorshSerialize};
use rand_core::CryptoRng;
use tally_crypto::PointBytes;
use tally_crypto::bid::BidSecret;
use tally_crypto::bid::award::prove_declaration;
use tally_protocol::{Format, Item, LaneIndex, LaneSummary, PublicKey, VerifiedRound};

use super::{BidBook, BookError, SavedItem, SavedLane, read_secret, write_secret};
use crate::PrepareError;

/// A bid on a cleared lane. It reveals the price.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct UndeclaredBid {
    /// The lane.
    pub lane: LaneIndex,
    /// The lane's clearing step.
    pub clearing_step: u16,
    /// The bid's secret.
    #[borsh(serialize_with = "write_secret", deserialize_with = "read_secret")]
    pub secret: BidSecret,
}

impl UndeclaredBid {
    /// Encrypts the bid's answer at the clearing price to the exchange, and proves it.
    pub fn prepare_declaration(
        &self,
        round: &VerifiedRound,
        carrier: &PublicKey,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Item, PrepareError> {
        if round.manifest().format == Format::V1 {
            return Err(PrepareError::PublicClaims);
        }
        let (key, context) = (
            round.award_key(),
            round.get_claim_context(carrier, self.lane),
        );
        let bytes = prove_declaration(key, &context, &self.secret, self.clearing_step, rng)?;
        Ok(Item {
            lane: self.lane,
            bytes: bytes.into(),
        })
    }
}

impl SavedLane {
    /// Returns the bid's secret if its ciphertext starts with `ephemeral`.
    pub(crate) fn find_secret(&self, ephemeral: &PointBytes) -> Option<&BidSecret> {
        self.bid
            .bytes
            .starts_with(ephemeral)
            .then_some(&self.secret)
    }
}

impl BidBook {
    /// Returns every bid on a cleared lane that may be counted and has no declaration. Losing bids
    /// are included: declaring only the winning ones would publish which those are.
    pub fn list_undeclared_bids(&self, summaries: &[LaneSummary]) -> Vec<UndeclaredBid> {
        let get_bid = |(&lane, saved): (&LaneIndex, &SavedLane)| {
            let clearing_step = summaries.get(lane.0 as usize)?.clearing_step?;
            let is_undeclared = saved.claim.as_ref().is_none_or(SavedItem::is_defective);
            (saved.may_be_counted() && is_undeclared).then(|| UndeclaredBid {
                lane,
                clearing_step,
                secret: saved.secret.clone(),
            })
        };
        self.lanes.iter().filter_map(get_bid).collect()
    }

    /// Adds the output of [`UndeclaredBid::prepare_declaration`].
    pub fn insert_claim(&mut self, claim: &Item) -> Result<(), BookError> {
        let saved = self.lanes.get_mut(&claim.lane);
        saved.ok_or(BookError::NoBid(claim.lane))?.claim = Some(SavedItem::new(claim));
        Ok(())
    }
}
