//! The exchange's side: decrypts the answers, applies the award rule and seals the notices.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use rayon::prelude::*;
use tally_crypto::bid::award::{
    Answer, AnswerCounts, AwardSecret, Ciphertext, Decision, NoticeKey, decide_lane, open_total,
};
use tally_protocol::{
    CarrierIndex, Checkpoint, Declarations, ExchangeSigned, LaneAward, LaneIndex, LaneOpenings,
    LaneSummary, Notice, Ranking, SigningKey, Statement, VerifiedRound, create_shortfall,
    derive_award_secret,
};

/// The most declarations that one thread decrypts at a time.
const JOB_SIZE: usize = 1_024;

/// The key cannot open the round's declarations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the round's award_key was not derived from this exchange key")]
pub struct AwardKeyMismatch;

/// A lane cannot be re-listed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("lane {0:?} cannot be re-listed: it has no clearing price, or its winners meet the demand")]
pub struct LaneNotShort(String);

/// Why the awards cannot be published with a selection of re-listed lanes.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SelectionError {
    /// It has a lane that is not short.
    #[error(transparent)]
    NotShort(#[from] LaneNotShort),
    /// The openings could have this many bytes.
    #[error(
        "the proofs of the re-listed lanes take {0} bytes, and nodes accept {limit}; re-list fewer lanes",
        limit = LaneOpenings::MAX_SIZE
    )]
    TooLarge(usize),
}

/// The decision on every declaration of a round. It names the winners, so keep it private.
#[derive(Debug)]
pub struct Awards<'a> {
    round: &'a VerifiedRound,
    exchange_key: &'a SigningKey,
    secret: AwardSecret,
    summaries: &'a [LaneSummary],
    declarations: &'a Declarations,
    /// For each lane, the counts ahead of each rank, then those of all answers.
    counts: Vec<Vec<AnswerCounts>>,
    notice_keys: Vec<Vec<(Answer, NoticeKey)>>,
    relisted_lanes: BTreeSet<LaneIndex>,
    /// For each lane of the manifest, the decision on each declarer, in the order of the draw.
    pub decisions: Vec<Vec<Decision>>,
}

/// What the exchange posts. Deriving it again gives the same bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Publication {
    /// One notice per carrier that declared, in the order of the roster.
    pub notices: Vec<ExchangeSigned<Notice>>,
    /// The proofs of the public counts.
    pub openings: ExchangeSigned<LaneOpenings>,
}

/// A carrier that bid on a short lane and did not declare there.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NonDeclarer {
    /// The carrier.
    pub carrier: CarrierIndex,
    /// The short lanes on which it did not declare.
    pub short_lanes: Vec<LaneIndex>,
    /// The number of those on which the counts prove that its bid was a winning one.
    pub proven_lane_count: usize,
}

impl<'a> Awards<'a> {
    /// Decides the certified `declarations` of `round`, which must have its roster, on all cores.
    pub fn derive(
        round: &'a VerifiedRound,
        exchange_key: &'a SigningKey,
        summaries: &'a [LaneSummary],
        declarations: &'a Declarations,
    ) -> Result<Self, AwardKeyMismatch> {
        let secret = derive_award_secret(round.committee(), exchange_key, round.id());
        if secret.get_public_keys() != round.manifest().award_key {
            return Err(AwardKeyMismatch);
        }
        let lanes = declarations.lanes.par_iter().zip(&round.manifest().lanes);
        let lanes = lanes.map(|(lane, terms)| {
            let decrypt_chunk = |chunk: &[(CarrierIndex, Ciphertext)]| {
                let ciphertexts: Vec<_> = chunk.iter().map(|declarer| declarer.1).collect();
                secret.decrypt_answers(round.award_key(), &ciphertexts)
            };
            let chunks = lane.declarers.par_chunks(JOB_SIZE).map(decrypt_chunk);
            let notice_keys =
                Vec::from_iter(chunks.collect::<Option<Vec<_>>>()?.into_iter().flatten());
            let answers = Vec::from_iter(notice_keys.iter().map(|(answer, _)| *answer));
            let decisions = decide_lane(terms.demand, &answers);
            Some((
                (AnswerCounts::count_prefixes(&answers), notice_keys),
                decisions,
            ))
        });
        let ((counts, notice_keys), decisions) =
            lanes.collect::<Option<_>>().ok_or(AwardKeyMismatch)?;
        Ok(Self {
            round,
            exchange_key,
            secret,
            summaries,
            declarations,
            counts,
            notice_keys,
            relisted_lanes: BTreeSet::new(),
            decisions,
        })
    }

    /// Returns the cleared lanes whose declarers do not meet the demand.
    pub fn list_short_lanes(&self) -> Vec<LaneIndex> {
        let lanes = (0..self.summaries.len() as u32).map(LaneIndex);
        lanes.filter(|lane| self.is_short(*lane)).collect()
    }

    fn is_short(&self, lane: LaneIndex) -> bool {
        self.round.manifest().get_lane(lane).is_some_and(|terms| {
            self.summaries[lane.0 as usize].clearing_step.is_some()
                && self.get_total_counts(lane).supply() < terms.demand
        })
    }

    /// Returns whether a lane could be short, judging only by the number of its declarers.
    pub fn may_have_short_lane(&self) -> bool {
        let mut lanes = (self.declarations.lanes.iter()).zip(&self.round.manifest().lanes);
        lanes.any(|(lane, terms)| {
            let undeclared_units = terms.max_units.count_units(lane.non_declarers.len() as u32);
            undeclared_units > 0 && lane.supply.saturating_sub(undeclared_units) < terms.demand
        })
    }

    /// Checks that nodes would accept the awards with `lanes` re-listed.
    pub fn check_selection(&self, lanes: &[LaneIndex]) -> Result<(), SelectionError> {
        self.check_short_lanes(lanes)?;
        match LaneOpenings::get_max_size(self.round, lanes.iter().copied()) {
            ..=LaneOpenings::MAX_SIZE => Ok(()),
            size => Err(SelectionError::TooLarge(size)),
        }
    }

    fn check_short_lanes(&self, lanes: &[LaneIndex]) -> Result<(), LaneNotShort> {
        if let Some(lane) = lanes.iter().find(|lane| !self.is_short(**lane)) {
            let terms = self.round.manifest().get_lane(*lane);
            return Err(LaneNotShort(
                terms.map_or_else(|| lane.to_string(), |terms| terms.id.clone()),
            ));
        }
        Ok(())
    }

    /// Awards each of the short `lanes` to nobody.
    pub fn relist_lanes(&mut self, lanes: &[LaneIndex]) -> Result<(), LaneNotShort> {
        self.check_short_lanes(lanes)?;
        for lane in lanes {
            self.decisions[lane.0 as usize].fill(Decision::Relisted);
            self.relisted_lanes.insert(*lane);
        }
        Ok(())
    }

    /// Returns the awards of every cleared lane.
    pub fn list_lane_awards(&self) -> Vec<LaneAward> {
        let get_award = |index: usize| {
            let (mut winners, mut unsuccessful) = (Vec::new(), Vec::new());
            let declarers = &self.declarations.lanes[index].declarers;
            for (&(carrier, _), decision) in declarers.iter().zip(&self.decisions[index]) {
                match decision {
                    Decision::Awarded => winners.push(carrier),
                    Decision::Outranked => unsuccessful.push(carrier),
                    Decision::AbovePrice | Decision::Relisted => {}
                }
            }
            let demand = self.round.manifest().lanes[index].demand;
            LaneAward {
                lane: LaneIndex(index as u32),
                shortfall: demand.saturating_sub(winners.len() as u32),
                is_relisted: self.relisted_lanes.contains(&LaneIndex(index as u32)),
                winners,
                unsuccessful,
            }
        };
        let is_cleared = |index: &usize| self.summaries[*index].clearing_step.is_some();
        (0..self.decisions.len())
            .filter(is_cleared)
            .map(get_award)
            .collect()
    }

    /// Returns how many of the undeclared units on the cleared `lane` had said yes.
    pub fn count_undeclared_supply(&self, lane: LaneIndex) -> u32 {
        let supply = self.summaries[lane.0 as usize].supply.unwrap_or(0);
        supply.saturating_sub(self.get_total_counts(lane).supply())
    }

    fn get_total_counts(&self, lane: LaneIndex) -> AnswerCounts {
        let counts = &self.counts[lane.0 as usize];
        counts[counts.len() - 1]
    }

    /// Returns the non-declarers of the short lanes, those with the most proven lanes first, then
    /// those with the most short lanes.
    pub fn rank_non_declarers(&self) -> Vec<NonDeclarer> {
        let create_entry = |carrier| NonDeclarer {
            carrier,
            short_lanes: Vec::new(),
            proven_lane_count: 0,
        };
        let carriers = (0..self.round.manifest().carriers.len() as u32).map(CarrierIndex);
        let mut ranking: Vec<_> = carriers.map(create_entry).collect();
        for award in self
            .list_lane_awards()
            .iter()
            .filter(|award| award.shortfall > 0)
        {
            let carriers = &self.declarations.lanes[award.lane.0 as usize].non_declarers;
            // Without any one of them, the others have too few units for the undeclared supply.
            let other_count = (carriers.len() as u32).saturating_sub(1);
            let is_proven = self.count_undeclared_supply(award.lane)
                > self.round.manifest().count_units(award.lane, other_count);
            for carrier in carriers {
                let entry = &mut ranking[carrier.0 as usize];
                entry.short_lanes.push(award.lane);
                entry.proven_lane_count += usize::from(is_proven);
            }
        }
        ranking.retain(|entry| !entry.short_lanes.is_empty());
        ranking.sort_by_key(|entry| Reverse((entry.proven_lane_count, entry.short_lanes.len())));
        ranking
    }

    /// Seals and signs the notices and the openings of the round that `checkpoint` ended.
    pub fn create_publication(&self, checkpoint: &Checkpoint) -> Publication {
        let (round, committee) = (self.round, self.round.committee());
        let checkpoint = checkpoint.get_digest(committee);
        let ranking = Ranking::new(round, self.declarations);
        let carriers = round.manifest().carriers.listed();
        let sign_notice = |carrier: CarrierIndex| {
            let key = &carriers[carrier.0 as usize].public_key;
            let seal_lane = |&(lane, rank): &(LaneIndex, u32)| {
                let position = ranking
                    .get_lane_standing(lane, rank)
                    .to_position(round, key);
                let decision = self.decisions[lane.0 as usize][rank as usize];
                let counts = [
                    self.counts[lane.0 as usize][rank as usize],
                    self.get_total_counts(lane),
                ];
                let notice_key = &self.notice_keys[lane.0 as usize][rank as usize];
                position.seal_notice(&self.secret, notice_key, decision, counts)
            };
            let sealed = ranking
                .get_ranks(carrier)
                .iter()
                .flat_map(seal_lane)
                .collect();
            ExchangeSigned::new(
                committee,
                self.exchange_key,
                Notice {
                    checkpoint,
                    carrier,
                    sealed,
                },
            )
        };
        let notices = ((0..carriers.len() as u32).into_par_iter().map(CarrierIndex))
            .filter(|carrier| !ranking.get_ranks(*carrier).is_empty())
            .map(sign_notice);
        let totals = ranking.list_totals();
        let relisted_lanes = self.relisted_lanes.par_iter().map(|&lane| {
            let shortfall = create_shortfall(round, lane, totals[lane.0 as usize].sum);
            let proof = shortfall.prove(&self.secret, self.get_total_counts(lane));
            (
                lane,
                proof.expect("the lane is short, and its sum is canonical"),
            )
        });
        let openings = (totals.par_iter().enumerate())
            .filter(|(index, total)| total.is_opened(&self.summaries[*index]))
            .map(|(index, total)| {
                let lane = LaneIndex(index as u32);
                open_total(
                    round.award_key(),
                    &self.secret,
                    &round.get_lane_context(lane),
                    &total.sum,
                    self.get_total_counts(lane),
                )
                .expect("a sum is canonical")
            });
        let openings = LaneOpenings {
            checkpoint,
            relisted_lanes: relisted_lanes.collect(),
            openings: openings.collect(),
        };
        Publication {
            notices: notices.collect(),
            openings: ExchangeSigned::new(committee, self.exchange_key, openings),
        }
    }
}
