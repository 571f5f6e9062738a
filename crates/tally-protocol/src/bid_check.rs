//! The verdict on a bid that follows from its bytes alone, which every party reaches alike.

use std::ops::Range;
use std::sync::Arc;

use rand_core::CryptoRng;
use tally_crypto::bid::{BidError, VerifiedBids, WeightSize, verify_bids_with_weights};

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
    /// The index of each of its units in `bids`.
    pub indices: Range<usize>,
}

impl ValidBid {
    /// Returns the decompression hints of the first unit.
    pub fn get_hints(&self) -> &[u8] {
        self.bids.get_hints(self.indices.start).unwrap_or_default()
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
        let mut inputs = Vec::with_capacity(bids.len());
        let ranges = Vec::from_iter(bids.iter().map(|(carrier, item)| {
            (self.manifest().get_lane(item.lane)).ok_or(Reason::UnknownLane)?;
            Ok(self.push_bid_inputs(&mut inputs, (carrier, item.lane), &item.bytes, &[]))
        }));
        let key = self.encryption_key();
        let verified = Arc::new(verify_bids_with_weights(key, &inputs, weight_size, rng));
        let get_verdict = |indices: Result<Range<usize>, Reason>| {
            let (bids, indices) = (verified.clone(), indices?);
            bids.get_joint_verdict(indices.clone())?;
            Ok(ValidBid { bids, indices })
        };
        ranges.into_iter().map(get_verdict).collect()
    }
}
