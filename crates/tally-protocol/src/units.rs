//! Lanes on which a carrier can offer several units (protocol.md 8.7).
//!
//! An item has one bid or declaration for each of its lane's `max_units`, concatenated. A unit that the
//! carrier does not offer says no at every price, so no size or count depends on its quantity.

use std::borrow::Cow;
use std::fmt;
use std::num::NonZeroU8;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tally_crypto::Context;
use tally_crypto::bid::BidInput;
use tally_crypto::bid::award::{Ciphertext, DeclarationInput, get_declared_ciphertext};

use crate::encoding::hash;
use crate::{LaneIndex, Manifest, PublicKey, VerifiedRound};

/// The most units that one carrier can offer on a lane. It is 1 by default.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct MaxUnits(NonZeroU8);

impl MaxUnits {
    /// One bid per carrier.
    pub const ONE: Self = Self(NonZeroU8::MIN);
    /// The largest value in a valid manifest.
    pub const LIMIT: u8 = 16;

    /// Returns `count` if it is from 1 to [`Self::LIMIT`].
    pub fn new(count: u8) -> Option<Self> {
        NonZeroU8::new(count)
            .filter(|_| count <= Self::LIMIT)
            .map(Self)
    }

    /// Returns the number.
    pub fn get(self) -> u8 {
        self.0.get()
    }

    /// Returns whether the lane has no units, which is the default.
    pub fn is_one(&self) -> bool {
        *self == Self::ONE
    }

    /// Returns the number of bids or declarations in the items of `carrier_count` carriers.
    pub fn count_units(self, carrier_count: u32) -> u32 {
        carrier_count.saturating_mul(self.get().into())
    }

    /// Splits `bytes` into one part of `part_size` bytes per unit. If `bytes` has another length, every
    /// part is empty, which is malformed.
    fn split_item(self, bytes: &[u8], part_size: usize) -> impl Iterator<Item = &[u8]> {
        let count = usize::from(self.get());
        let size = if bytes.len() == count * part_size {
            part_size
        } else {
            0
        };
        (0..count).map(move |index| &bytes[index * size..][..size])
    }
}

impl Default for MaxUnits {
    fn default() -> Self {
        Self::ONE
    }
}

impl fmt::Display for MaxUnits {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl Manifest {
    /// Returns the `max_units` of `lane`, or 1 if the round has no such lane.
    pub fn get_max_units(&self, lane: LaneIndex) -> MaxUnits {
        self.get_lane(lane)
            .map_or(MaxUnits::ONE, |lane| lane.max_units)
    }

    /// Returns the largest `max_units` of any lane.
    pub fn find_max_units(&self) -> MaxUnits {
        let counts = self.lanes.iter().map(|lane| lane.max_units);
        counts.max().unwrap_or_default()
    }

    /// Returns the number of bids in the total of `lane`, if `carrier_count` carriers bid on it.
    pub fn count_units(&self, lane: LaneIndex, carrier_count: u32) -> u32 {
        self.get_max_units(lane).count_units(carrier_count)
    }

    /// Returns the most bids that a lane's total can have, which the base of the layout must exceed.
    pub fn get_lane_capacity(&self) -> u32 {
        let carrier_count = u32::try_from(self.carriers.len()).unwrap_or(u32::MAX);
        self.find_max_units().count_units(carrier_count)
    }
}

impl VerifiedRound {
    /// Returns the context of the bid of each unit of `carrier` on `lane`.
    pub fn list_bid_contexts(
        &self,
        carrier: &PublicKey,
        lane: LaneIndex,
    ) -> impl Iterator<Item = Context> + use<> {
        let context = self.get_bid_context(carrier, lane);
        (0..self.manifest().get_max_units(lane).get()).map(move |unit| match unit {
            0 => context,
            _ => hash("tally v5 unit context", &(context, unit)).0,
        })
    }

    /// Appends the bids in the item `bytes` of `carrier` on `lane` to `inputs`, and returns their
    /// indices. `hints` are those of the first.
    pub fn push_bid_inputs<'a>(
        &self,
        inputs: &mut Vec<BidInput<'a>>,
        (carrier, lane): (&PublicKey, LaneIndex),
        bytes: &'a [u8],
        mut hints: &'a [u8],
    ) -> Range<usize> {
        let (start, max_units) = (inputs.len(), self.manifest().get_max_units(lane));
        let bids = max_units.split_item(bytes, self.layout().bid_size());
        let contexts = self.list_bid_contexts(carrier, lane);
        inputs.extend(bids.zip(contexts).map(|(bytes, context)| BidInput {
            context,
            bytes,
            hints: std::mem::take(&mut hints),
        }));
        start..inputs.len()
    }

    /// Appends the declarations in the item `bytes` of `carrier` on `lane` to `inputs`, and returns
    /// their indices. `folded_bids` has the bid of each unit.
    pub fn push_declaration_inputs<'a>(
        &self,
        inputs: &mut Vec<DeclarationInput<'a>>,
        (carrier, lane): (&PublicKey, LaneIndex),
        bytes: &'a [u8],
        clearing_step: u16,
        folded_bids: impl IntoIterator<Item = Ciphertext>,
    ) -> Range<usize> {
        let (start, max_units) = (inputs.len(), self.manifest().get_max_units(lane));
        let declarations = max_units.split_item(bytes, self.award_key().declaration_size());
        let context = self.get_claim_context(carrier, lane);
        let create_input = |(bytes, folded_bid)| DeclarationInput {
            context,
            clearing_step,
            folded_bid,
            bytes,
        };
        inputs.extend(declarations.zip(folded_bids).map(create_input));
        assert_eq!(
            inputs.len() - start,
            usize::from(max_units.get()),
            "a unit has no folded bid"
        );
        start..inputs.len()
    }

    /// Returns the encrypted answer of each unit of the accepted `claim`.
    pub fn list_answers<'a>(&self, claim: &'a [u8]) -> impl Iterator<Item = Ciphertext> + use<'a> {
        (claim.chunks(self.award_key().declaration_size())).filter_map(get_declared_ciphertext)
    }

    /// Returns the concatenated ciphertexts of the bids in the accepted item `bytes`.
    pub fn extract_ciphertexts<'a>(&self, bytes: &'a [u8]) -> Cow<'a, [u8]> {
        let (bid_size, size) = (self.layout().bid_size(), self.layout().ciphertext_size());
        let get_ciphertext = |bid: &'a [u8]| bid.get(..size).unwrap_or(bid);
        match bytes.len() <= bid_size {
            true => get_ciphertext(bytes).into(),
            false => Vec::from_iter(bytes.chunks(bid_size).map(get_ciphertext))
                .concat()
                .into(),
        }
    }

    /// Returns the size in bytes of [`Self::extract_ciphertexts`] for an item on `lane`.
    pub fn get_ciphertexts_size(&self, lane: LaneIndex) -> usize {
        self.layout().ciphertext_size() * usize::from(self.manifest().get_max_units(lane).get())
    }
}
