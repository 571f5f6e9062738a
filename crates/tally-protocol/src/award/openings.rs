//! The exchange's public statement about a round's awards (sections 7.2 and 7.4).

use std::collections::BTreeMap;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tally_crypto::bid::award::{Ciphertext, Shortfall};

use super::{AwardError, ExchangeSigned};
use crate::encoding::deserialize_bounded;
use crate::{Checkpoint, Digest, LaneIndex, Manifest, SignedProposal, Statement, VerifiedRound};

/// Precedes the re-listed lanes, where a statement without any has the number of its openings.
const RELISTING_PREFIX: [u8; 4] = [0xff; 4];
/// The encoded size of an opening, with its length.
const OPENING_SIZE: usize = 4 + 56;
/// The encoded size of a re-listed lane's index and of its proof's length.
const RELISTING_OVERHEAD: usize = 4 + 4;
/// The encoded size of the version, the checkpoint, the prefix, both lengths and the signature.
const FIXED_SIZE: usize = 1 + 32 + 3 * 4 + 64;

/// The exchange's public statement about a round's awards. It is posted after every notice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LaneOpenings {
    /// The digest of the round's [`Checkpoint`].
    pub checkpoint: Digest,
    /// The lanes that the exchange awards to nobody, each with the proof that it is short.
    pub relisted_lanes: BTreeMap<LaneIndex, Vec<u8>>,
    /// The opening of each total that [`is_opened`](super::DeclaredTotal::is_opened), in the
    /// manifest's order.
    pub openings: Vec<Vec<u8>>,
}

impl Statement for LaneOpenings {
    const DOMAIN: &'static str = "tally v2 lane openings";
}

impl ExchangeSigned<LaneOpenings> {
    /// Checks that the exchange signed this for `checkpoint`. [`count_awards`](super::count_awards)
    /// checks the proofs in it.
    pub fn verify(&self, round: &VerifiedRound, checkpoint: &Checkpoint) -> Result<(), AwardError> {
        if self.statement.checkpoint != checkpoint.get_digest(round.committee()) {
            return Err(AwardError::Mismatch("checkpoint"));
        }
        self.verify_signature(round.committee())
    }
}

impl LaneOpenings {
    /// The size in bytes of the longest signed statement, which proxies and peers' messages admit.
    pub const MAX_SIZE: usize = SignedProposal::MAX_SIZE;

    /// Returns the size in bytes of a signed statement that re-lists `relisted_lanes` of `round`,
    /// if it opens every lane.
    ///
    /// # Panics
    /// If `round` lacks one of the lanes.
    pub fn get_max_size(
        round: &VerifiedRound,
        relisted_lanes: impl IntoIterator<Item = LaneIndex>,
    ) -> usize {
        let (lanes, key) = (&round.manifest().lanes, round.award_key());
        let proof_sizes = relisted_lanes.into_iter().map(|lane| {
            RELISTING_OVERHEAD + key.get_shortfall_proof_size(lanes[lane.0 as usize].demand)
        });
        FIXED_SIZE + OPENING_SIZE * lanes.len() + proof_sizes.sum::<usize>()
    }

    /// Returns whether the statement re-lists the cleared `lane`, whose answers add up to `total`,
    /// with a valid proof.
    pub fn proves_shortfall(
        &self,
        round: &VerifiedRound,
        lane: LaneIndex,
        total: Ciphertext,
    ) -> bool {
        let proof = self.relisted_lanes.get(&lane);
        proof.is_some_and(|proof| create_shortfall(round, lane, total).verify(proof))
    }
}

/// Returns the statement that the cleared `lane` of `round`, whose answers add up to `total`, is short.
pub fn create_shortfall(
    round: &VerifiedRound,
    lane: LaneIndex,
    total: Ciphertext,
) -> Shortfall<'_> {
    Shortfall {
        key: round.award_key(),
        context: round.get_lane_context(lane),
        demand: round.manifest().lanes[lane.0 as usize].demand,
        total,
    }
}

impl BorshSerialize for LaneOpenings {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.checkpoint.serialize(writer)?;
        if !self.relisted_lanes.is_empty() {
            (RELISTING_PREFIX, &self.relisted_lanes).serialize(writer)?;
        }
        self.openings.serialize(writer)
    }
}

fn deserialize_lanes<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<Vec<T>> {
    deserialize_bounded::<{ Manifest::MAX_LANES }, T>(reader)
}

impl BorshDeserialize for LaneOpenings {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (checkpoint, prefix) = <(Digest, [u8; 4])>::deserialize_reader(reader)?;
        if prefix != RELISTING_PREFIX {
            return Ok(Self {
                checkpoint,
                relisted_lanes: BTreeMap::new(),
                openings: deserialize_lanes(&mut prefix.as_slice().chain(reader))?,
            });
        }
        let lanes = deserialize_lanes::<(LaneIndex, Vec<u8>)>(reader)?;
        if lanes.is_empty() || !lanes.is_sorted_by(|left, right| left.0 < right.0) {
            let message = "relisted_lanes is empty, or not in ascending order";
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(Self {
            checkpoint,
            relisted_lanes: lanes.into_iter().collect(),
            openings: deserialize_lanes(reader)?,
        })
    }
}
