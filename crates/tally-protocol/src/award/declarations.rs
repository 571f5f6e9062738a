//! The accepted declarations of a round, and what the checkpoint certifies about them (section 6).
//!
//! The work for each lane and each carrier runs on the current Rayon pool.

use std::io::{self, Read};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use tally_crypto::bid::award::{Ciphertext, sum_prefixes};

use super::blinding::rank_by_ciphertext;
use super::counts::get_clearing_supply;
use super::{AwardError, DeclaredTotal, LaneStanding, Standing, StandingTree, get_draw_key};
use crate::encoding::hash;
use crate::{
    CarrierIndex, Certificate, Checkpoint, Conclusion, Digest, Lane, LaneIndex, LaneSummary,
    Manifest, PublishedResult, VerifiedRound,
};

/// The bidders of one lane after the claim period. It is the default value unless the lane cleared.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneDeclarations {
    /// The number of bids that say yes at the clearing step.
    pub supply: u32,
    /// The encrypted answer of each declared unit, with its carrier, in the order of the draw.
    pub declarers: Vec<(CarrierIndex, Ciphertext)>,
    /// The other bidders, in ascending order.
    pub non_declarers: Vec<CarrierIndex>,
}

impl LaneDeclarations {
    /// Returns the sum of the answers ahead of each rank, then that of all.
    ///
    /// # Panics
    /// If these are not verified declarations of `round`.
    fn sum_answers(&self, round: &VerifiedRound) -> Vec<Ciphertext> {
        let answers: Vec<_> = self.declarers.iter().map(|declarer| declarer.1).collect();
        sum_prefixes(round.award_key(), &answers)
            .expect("an accepted declaration has canonical points")
    }
}

/// One [`LaneDeclarations`] per lane of the manifest.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Declarations {
    /// The round's [`derive_blinding`](super::derive_blinding), from version 3 on.
    pub blinding: Option<Digest>,
    /// The lanes.
    pub lanes: Vec<LaneDeclarations>,
}

/// Precedes `blinding`. In version 2 these bytes are the number of lanes, which is far smaller.
const BLINDING_PREFIX: [u8; 4] = *b"TLD\x03";

impl BorshSerialize for Declarations {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if let Some(blinding) = self.blinding {
            (BLINDING_PREFIX, blinding).serialize(writer)?;
        }
        self.lanes.serialize(writer)
    }
}

impl BorshDeserialize for Declarations {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (blinding, lanes) = match <[u8; 4]>::deserialize_reader(reader)? {
            BLINDING_PREFIX => (
                Some(Digest::deserialize_reader(reader)?),
                Vec::deserialize_reader(reader)?,
            ),
            start => (None, Vec::deserialize_reader(&mut start.chain(reader))?),
        };
        Ok(Self { blinding, lanes })
    }
}

impl Declarations {
    /// Ranks the accepted `declarations`, each of which belongs to one of the accepted `bids`.
    /// Both may be in any order.
    pub fn new(
        result: &PublishedResult,
        blinding: Option<Digest>,
        bids: impl IntoIterator<Item = (LaneIndex, CarrierIndex)>,
        declarations: impl IntoIterator<Item = (LaneIndex, CarrierIndex, Ciphertext)>,
    ) -> Self {
        let mut lanes = vec![LaneDeclarations::default(); result.lanes.len()];
        for (lane, carrier, answer) in declarations {
            lanes[lane.0 as usize].declarers.push((carrier, answer));
        }
        for (lane, carrier) in bids {
            lanes[lane.0 as usize].non_declarers.push(carrier);
        }
        Self::rank_lanes(result, blinding, lanes)
    }

    /// Like [`Self::new`], for items that are grouped by lane. Each of `lanes` has its declarations as
    /// `declarers` and all of its bidders as `non_declarers`, both in any order.
    pub fn rank_lanes(
        result: &PublishedResult,
        blinding: Option<Digest>,
        mut lanes: Vec<LaneDeclarations>,
    ) -> Self {
        let seed = &result.certificate.statement.seed;
        // The first lanes may hold most of the declarations, so each lane is its own task.
        (lanes.par_iter_mut().enumerate().with_max_len(1)).for_each(|(index, lane)| {
            if result.lanes[index].clearing_step.is_none() {
                lane.non_declarers.clear();
            }
            let index = LaneIndex(index as u32);
            let mut declared = Vec::from_iter(lane.declarers.iter().map(|declarer| declarer.0));
            declared.sort_unstable();
            (lane.non_declarers).retain(|carrier| declared.binary_search(carrier).is_err());
            lane.non_declarers.shrink_to_fit();
            let summary = LaneSummary::from(&result.lanes[index.0 as usize]);
            lane.supply = get_clearing_supply(&summary).unwrap_or(0);
            lane.non_declarers.sort_unstable();
            match blinding {
                Some(_) => lane.declarers = rank_by_ciphertext(seed, index, &lane.declarers),
                None => (lane.declarers)
                    .sort_by_cached_key(|declarer| get_draw_key(seed, index, declarer.0)),
            }
            lane.declarers.shrink_to_fit();
        });
        Self { blinding, lanes }
    }

    /// Returns the number of answers, of which a claim has one per unit.
    pub fn count_declarers(&self) -> usize {
        self.lanes.iter().map(|lane| lane.declarers.len()).sum()
    }

    /// Returns the `ranks` and `rank_ends` of a [`Ranking`].
    fn group_ranks(&self, carrier_count: usize) -> (Vec<(LaneIndex, u32)>, Vec<usize>) {
        let (mut offsets, mut count) = (vec![0; carrier_count], 0);
        for (carrier, _) in self.lanes.iter().flat_map(|lane| &lane.declarers) {
            offsets[carrier.0 as usize] += 1;
        }
        for offset in &mut offsets {
            (*offset, count) = (count, count + *offset);
        }
        let mut ranks = vec![(LaneIndex(0), 0); count];
        for (index, lane) in (0..).map(LaneIndex).zip(&self.lanes) {
            for (rank, (carrier, _)) in (0..).zip(&lane.declarers) {
                let offset = &mut offsets[carrier.0 as usize];
                ranks[*offset] = (index, rank);
                *offset += 1;
            }
        }
        (ranks, offsets)
    }

    /// Returns [`DeclarationSummary::list`].
    pub fn compute_digest(&self) -> Digest {
        let hash_lane = |lane| hash("tally v2 lane declarations", lane);
        let digests: Vec<_> = self.lanes.par_iter().map(hash_lane).collect();
        match self.blinding {
            Some(blinding) => hash("tally v3 declarations", &(blinding, digests)),
            None => hash("tally v2 declarations", &digests),
        }
    }
}

/// Three commitments to the same declarations, one for each kind of reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DeclarationSummary {
    /// For the exchange: the hash of the [`Declarations`].
    pub list: Digest,
    /// For the public: the hash of every lane's [`DeclaredTotal`].
    pub totals: Digest,
    /// For a carrier: the Merkle root of every carrier's [`Standing`].
    pub standings: Digest,
}

impl DeclarationSummary {
    /// Returns the summary that `checkpoint` certifies for `round`.
    pub(super) fn from_checkpoint(
        round: &VerifiedRound,
        checkpoint: &Certificate<Checkpoint>,
    ) -> Result<Self, AwardError> {
        checkpoint.verify(round.committee())?;
        match checkpoint.statement {
            Checkpoint {
                round: id,
                conclusion: Conclusion::Declared { declarations, .. },
            } if id == round.id() => Ok(declarations),
            _ => Err(AwardError::Mismatch("checkpoint")),
        }
    }
}

/// [`Declarations`] with their sums, indexed by carrier.
#[derive(Debug)]
pub struct Ranking<'a> {
    round: &'a VerifiedRound,
    declarations: &'a Declarations,
    /// For each lane, the sum of the answers ahead of each rank, then that of all.
    sums: Vec<Vec<Ciphertext>>,
    /// The declared lanes of one carrier after another, with its rank on each.
    ranks: Vec<(LaneIndex, u32)>,
    /// For each carrier, where its `ranks` end.
    rank_ends: Vec<usize>,
}

impl<'a> Ranking<'a> {
    /// Adds up the answers.
    ///
    /// # Panics
    /// If `declarations` are not verified declarations of `round`, or its roster is omitted.
    pub fn new(round: &'a VerifiedRound, declarations: &'a Declarations) -> Self {
        // The first lanes may hold most of the declarations, so each lane is its own task.
        let lanes = declarations.lanes.par_iter().with_max_len(1);
        let (sums, (ranks, rank_ends)) = rayon::join(
            || lanes.map(|lane| lane.sum_answers(round)).collect(),
            || declarations.group_ranks(round.manifest().carriers.len()),
        );
        Self {
            round,
            declarations,
            sums,
            ranks,
            rank_ends,
        }
    }

    /// Returns the total of every lane of the manifest.
    pub fn list_totals(&self) -> Vec<DeclaredTotal> {
        let get_total = |(lane, sums): (u32, &Vec<Ciphertext>)| DeclaredTotal {
            declarer_count: self.count_declarers(LaneIndex(lane)),
            sum: sums[sums.len() - 1],
        };
        (0..).zip(&self.sums).map(get_total).collect()
    }

    fn count_declarers(&self, lane: LaneIndex) -> u32 {
        let answer_count = self.declarations.lanes[lane.0 as usize].declarers.len() as u32;
        answer_count / u32::from(self.round.manifest().get_max_units(lane).get())
    }

    /// Returns the standing of the declarer at `rank` of `lane`.
    pub fn get_lane_standing(&self, lane: LaneIndex, rank: u32) -> LaneStanding {
        let LaneDeclarations {
            supply, declarers, ..
        } = &self.declarations.lanes[lane.0 as usize];
        let sums = &self.sums[lane.0 as usize];
        LaneStanding {
            lane,
            rank,
            declarer_count: self.count_declarers(lane),
            supply: *supply,
            answer: declarers[rank as usize].1,
            ahead: sums[rank as usize],
            total: sums[declarers.len()],
        }
    }

    /// Returns the lanes that `carrier` declared, in ascending order, with its rank on each.
    pub fn get_ranks(&self, carrier: CarrierIndex) -> &[(LaneIndex, u32)] {
        let index = carrier.0 as usize;
        let start = index
            .checked_sub(1)
            .map_or(0, |index| self.rank_ends[index]);
        &self.ranks[start..self.rank_ends[index]]
    }

    fn get_standing(&self, carrier: CarrierIndex) -> Standing {
        Standing {
            carrier,
            public_key: self.round.manifest().carriers[carrier.0 as usize].public_key,
            lanes: (self.get_ranks(carrier).iter())
                .map(|&(lane, rank)| self.get_lane_standing(lane, rank))
                .collect(),
        }
    }

    /// Returns the standing of every carrier of the roster, in order.
    pub fn list_standings(&self) -> impl Iterator<Item = Standing> {
        (0..self.rank_ends.len() as u32).map(|index| self.get_standing(CarrierIndex(index)))
    }

    /// Builds the Merkle tree of [`Self::list_standings`].
    pub fn build_tree(&self) -> StandingTree {
        let indices = (0..self.rank_ends.len() as u32).into_par_iter();
        let standings = indices.map(|index| self.get_standing(CarrierIndex(index)));
        StandingTree::new(standings, self.declarations.blinding)
    }

    /// Returns what the checkpoint certifies.
    pub fn summarize(&self) -> DeclarationSummary {
        DeclarationSummary {
            list: self.declarations.compute_digest(),
            totals: DeclaredTotal::hash_all(&self.list_totals()),
            standings: self.build_tree().root().unwrap_or(Digest([0; 32])),
        }
    }
}

/// The declarations of an ended round, as a node serves them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PublishedDeclarations {
    /// The declarations.
    pub declarations: Arc<Declarations>,
    /// The certified end of the round.
    pub checkpoint: Certificate<Checkpoint>,
}

impl PublishedDeclarations {
    /// Returns a bound on the encoded size in bytes, for a round with `manifest` and `summaries`.
    pub fn get_max_size(manifest: &Manifest, summaries: &[LaneSummary]) -> u64 {
        /// The blinding, and the checkpoint with the signatures of the largest committee.
        const FIXED_SIZE: u64 = 8 << 10;
        const LANE_SIZE: u64 = 3 * size_of::<u32>() as u64;
        const DECLARER_SIZE: u64 = size_of::<(CarrierIndex, Ciphertext)>() as u64;

        let get_size = |(lane, summary): (&Lane, &LaneSummary)| {
            LANE_SIZE + DECLARER_SIZE * u64::from(lane.max_units.count_units(summary.bid_count))
        };
        FIXED_SIZE
            + manifest
                .lanes
                .iter()
                .zip(summaries)
                .map(get_size)
                .sum::<u64>()
    }

    /// Checks that the committee certified exactly these declarations for `round`.
    pub fn verify(&self, round: &VerifiedRound) -> Result<DeclarationSummary, AwardError> {
        let summary = DeclarationSummary::from_checkpoint(round, &self.checkpoint)?;
        let is_certified = summary.list == self.declarations.compute_digest();
        is_certified
            .then_some(summary)
            .ok_or(AwardError::Mismatch("declarations"))
    }
}
