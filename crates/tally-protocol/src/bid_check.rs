//! The verdict on a bid that follows from its bytes alone, which every party reaches alike.

use std::sync::Arc;

use rand_core::CryptoRng;
use tally_crypto::bid::{BidError, BidInput, VerifiedBids, WeightSize, verify_bids_with_weights};

use crate::{Item, PublicKey, Reason, VerifiedRound};

impl From<BidError> for Reason {
    fn from(error: BidError) -> Self {
        match error {
            BidError::Malformed => Self::Malformed,
            BidError::InvalidProof => Self::InvalidProof,
        }
    }
}

/// A bid that has passed [`VerifiedRound::check_bids`].
#[derive(Clone, Debug)]
pub struct ValidBid {
    /// The decompressed bids of that check.
    pub bids: Arc<VerifiedBids>,
    /// Its index in `bids`.
    pub index: usize,
}

impl ValidBid {
    /// Returns the bid's decompression hints.
    pub fn get_hints(&self) -> &[u8] {
        self.bids.get_hints(self.index).unwrap_or_default()
    }
}

impl VerifiedRound {
    /// Checks the lane and the proof of each of `bids`, given with its carrier's key. A refusal is
    /// certain, but the weights are [short](WeightSize::Short), so `rng` must be secret, and an audit
    /// must not rely on this.
    pub fn check_bids(
        &self,
        bids: &[(&PublicKey, &Item)],
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Vec<Result<ValidBid, Reason>> {
        self.check_bids_with_weights(bids, WeightSize::Short, rng)
    }

    /// Returns the defect of each of `bids`, if it has one. The weights are [full](WeightSize::Full),
    /// so `rng` may be seeded with a hash of the bids (bids.md, section 6.4).
    pub fn find_bid_defects(
        &self,
        bids: &[(&PublicKey, &Item)],
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Vec<Option<Reason>> {
        let checks = self.check_bids_with_weights(bids, WeightSize::Full, rng);
        checks.into_iter().map(Result::err).collect()
    }

    fn check_bids_with_weights(
        &self,
        bids: &[(&PublicKey, &Item)],
        weight_size: WeightSize,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Vec<Result<ValidBid, Reason>> {
        let has_lane = |item: &Item| self.manifest().get_lane(item.lane).is_some();
        let inputs: Vec<_> = (bids.iter().filter(|(_, item)| has_lane(item)))
            .map(|(carrier, item)| BidInput {
                context: self.get_bid_context(carrier, item.lane),
                bytes: &item.bytes,
                hints: &[],
            })
            .collect();
        let verified = Arc::new(verify_bids_with_weights(
            self.encryption_key(),
            &inputs,
            weight_size,
            rng,
        ));
        let mut input_count = 0;
        let get_verdict = |(_, item): &(_, &Item)| {
            if !has_lane(item) {
                return Err(Reason::UnknownLane);
            }
            let index = input_count;
            input_count += 1;
            verified.get_verdict(index)?;
            Ok(ValidBid {
                bids: verified.clone(),
                index,
            })
        };
        bids.iter().map(get_verdict).collect()
    }
}
