//! A carrier's outcome on each of its lanes. The command and the page both show these.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_crypto::bid::award::{Decision, NoticeFault};
use tally_crypto::bid::{BidSecret, recover_bid_secret};
use tally_protocol::{
    AwardRule, ExchangeSigned, ItemKind, LaneAward, LaneIndex, LaneOpenings, LaneStanding,
    LaneStatus, LaneSummary, Notice, PublishedStanding, Reason, SigningKey, UnitSteps,
    VerifiedRound,
};

use super::Dispute;
use crate::{BidBook, SavedLane, Verdict};

/// How a bid has fared so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutcomeKind {
    /// The carrier hauls at the clearing price.
    Awarded,
    /// The bid qualified, but others fill the demand first.
    LostDraw,
    /// The bid was refused or never sent.
    BidNotCounted,
    /// The bid would qualify, but has no verdict.
    BidUnknown,
    /// The exchange withdrew the lane.
    Withdrawn,
    /// The exchange awards the short lane to nobody, and offers it again.
    Relisted {
        /// Whether its proof of the shortfall is loaded, and so checked.
        is_proven: bool,
    },
    /// The lane has no awards.
    NoClearingPrice,
    /// The bid says no at the clearing price.
    AboveClearingPrice,
    /// The bid qualified, but the claim period ended without its declaration.
    NotClaimed,
    /// The bid qualifies and is declared. The exchange's notice has not arrived.
    Claimed,
    /// The bid qualifies, and is not declared yet.
    CanClaim,
    /// The exchange signed a wrong notice.
    InvalidNotice(NoticeFault),
}

impl OutcomeKind {
    /// A lane's outcome is that of its unit with the highest precedence.
    fn get_precedence(self) -> u8 {
        match self {
            Self::InvalidNotice(_) => 3,
            Self::Awarded => 2,
            Self::AboveClearingPrice => 0,
            _ => 1,
        }
    }

    /// The code in JSON and CSV.
    pub fn code(self) -> &'static str {
        match self {
            Self::Awarded => "awarded",
            Self::LostDraw => "lost_draw",
            Self::BidNotCounted => "bid_not_counted",
            Self::BidUnknown => "bid_unknown",
            Self::Withdrawn => "withdrawn",
            Self::Relisted { .. } => "relisted",
            Self::NoClearingPrice => "no_clearing_price",
            Self::AboveClearingPrice => "above_clearing_price",
            Self::NotClaimed => "not_claimed",
            Self::Claimed => "claimed",
            Self::CanClaim => "can_claim",
            Self::InvalidNotice(_) => "invalid_notice",
        }
    }
}

/// A carrier's outcome on one lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LaneOutcome {
    /// The lane.
    pub lane: LaneIndex,
    /// The lowest step at which each offered unit says yes.
    pub steps: UnitSteps,
    /// The number of units that the carrier hauls.
    pub awarded_units: u8,
    /// The step of the unit that `kind` is about, or `None` if that says no at every step.
    step: Option<u16>,
    /// The lane's result.
    pub summary: LaneSummary,
    /// How the bid has fared. It is `Awarded` if any unit is, and no notice is wrong.
    pub kind: OutcomeKind,
    /// Whether the lane has a notice, and may be re-listed by openings that are not loaded.
    is_relisting_unknown: bool,
}

impl LaneOutcome {
    /// Adds the outcome of another unit of the lane.
    fn add_unit(&mut self, unit: Self) {
        let steps = self.steps.as_slice().iter().copied().chain(unit.step);
        self.steps = UnitSteps::new(steps).unwrap_or(self.steps);
        self.awarded_units += unit.awarded_units;
        if unit.kind.get_precedence() > self.kind.get_precedence() {
            (self.kind, self.step) = (unit.kind, unit.step);
        }
    }

    /// Returns whether checking the outcome takes [`CarrierAwards::openings`]. That holds for every
    /// declarer of a lane or for none, so asking nodes for them tells them nothing.
    pub fn needs_openings(&self) -> bool {
        self.is_relisting_unknown || self.is_unproven()
    }

    /// Returns whether the exchange's notice alone does not establish the outcome.
    pub fn is_unproven(&self) -> bool {
        self.kind == OutcomeKind::Relisted { is_proven: false }
    }

    /// Returns the wrong notice among `outcomes` whose [`Dispute`] reveals the least.
    pub fn select_disputed<'a>(round: &VerifiedRound, outcomes: &'a [Self]) -> Option<&'a Self> {
        (outcomes.iter())
            .filter(|outcome| matches!(outcome.kind, OutcomeKind::InvalidNotice(_)))
            .min_by_key(|outcome| outcome.is_price_implied(round))
    }

    /// Returns whether the declared answer implies the bid's price, whatever the other bids are.
    fn is_price_implied(&self, round: &VerifiedRound) -> bool {
        let manifest = round.manifest();
        let demand = manifest.lanes[self.lane.0 as usize].demand;
        match (
            self.step.zip(self.summary.clearing_step),
            manifest.award_rule,
        ) {
            // Fewer than `demand` bids are below the clearing price.
            (Some((step, clearing_step)), AwardRule::CheapestFirst) => {
                step == clearing_step || (step < clearing_step && demand == 2)
            }
            (Some((step, clearing_step)), AwardRule::Draw) => {
                step == clearing_step && (demand == 1 || step == 0)
            }
            (None, _) => false,
        }
    }

    /// Returns what a [`Dispute`] about this lane reveals. Show it before the file is exported.
    pub fn describe_disclosure(&self, round: &VerifiedRound) -> String {
        const LANES: &str = "It also lists every lane that you claimed.";

        let lane = &round.manifest().lanes[self.lane.0 as usize];
        if let Some(step) = self.step.filter(|_| self.is_price_implied(round)) {
            let (id, price) = (&lane.id, lane.get_price(step));
            return format!(
                "Whoever gets this evidence learns your exact price on lane {id:?}, {price}. {LANES}"
            );
        }
        let clearing_step = self.summary.clearing_step;
        let relation = match round.manifest().award_rule {
            _ if self.step.is_none() || self.step > clearing_step => "above",
            AwardRule::CheapestFirst => "below",
            AwardRule::Draw => "at or below",
        };
        format!(
            "Whoever gets this evidence learns that your bid on lane {:?} is {relation} the clearing \
             price. If the lane's public curve has only one such price, that is your exact price. \
             {LANES}",
            lane.id
        )
    }

    /// Returns one sentence for the carrier on why the outcome is what it is.
    pub fn explain(&self, rule: AwardRule) -> String {
        let text = match self.kind {
            OutcomeKind::Awarded if self.steps.as_slice().len() > 1 => {
                let (awarded, offered) = (self.awarded_units, self.steps.as_slice().len());
                return format!(
                    "You haul {awarded} of your {offered} units at the clearing price."
                );
            }
            OutcomeKind::Awarded => "You haul this lane at the clearing price.",
            OutcomeKind::LostDraw if rule == AwardRule::CheapestFirst => {
                "Your bid qualified, but cheaper bids and bids drawn before yours fill the demand."
            }
            OutcomeKind::LostDraw => {
                "Your bid qualified, but bids drawn before yours fill the demand."
            }
            OutcomeKind::BidNotCounted => "Your bid was refused or never sent.",
            OutcomeKind::BidUnknown => "It is not yet known whether your bid was counted.",
            OutcomeKind::Withdrawn => {
                "The exchange withdrew this lane. Your bid was never decrypted, and does not bind you."
            }
            OutcomeKind::Relisted { is_proven: true } => {
                "The exchange has proved that too few qualifying bids were claimed, and offers the whole lane again. Nobody hauls at this price."
            }
            OutcomeKind::Relisted { is_proven: false } => {
                "The exchange says that too few qualifying bids were claimed, and offers the whole lane again. Its proof is not loaded yet."
            }
            OutcomeKind::NoClearingPrice if self.summary.status() == LaneStatus::Uncleared => {
                "The bids do not meet the demand at any price, so nobody is awarded."
            }
            OutcomeKind::NoClearingPrice => "Too few carriers bid, so nobody is awarded.",
            OutcomeKind::AboveClearingPrice if self.steps.get_lowest().is_none() => {
                "Your bid says no at every price."
            }
            OutcomeKind::AboveClearingPrice => "Your price is above the clearing price.",
            OutcomeKind::NotClaimed => "Your bid qualified, but was not claimed in time.",
            OutcomeKind::Claimed => {
                "Your claim was received. It is not an award until the exchange sends its notice."
            }
            OutcomeKind::CanClaim => "Your bid qualifies. Claim it to take part in the awards.",
            OutcomeKind::InvalidNotice(fault) => {
                return format!("The exchange broke the award rule: {fault}.");
            }
        };
        text.to_owned()
    }
}

/// One unit's declaration with what opens its notice. Opening takes milliseconds, so a page does it on workers.
/// It can reveal the bid's price.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct SealedLane {
    entry: LaneStanding,
    /// The encoding of the bid's secret, if the book has it.
    secret: Option<Vec<u8>>,
    /// The lane's part of the notice, once that is loaded.
    notice: Option<Vec<u8>>,
}

/// What a [`SealedLane`] holds.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct OpenedLane {
    entry: LaneStanding,
    step: Option<u16>,
    verdict: Option<Result<Decision, NoticeFault>>,
}

impl SealedLane {
    /// Decrypts and checks the notice. Returns `None` if neither the book nor `key` gives the bid's secret.
    pub fn open(&self, round: &VerifiedRound, key: &SigningKey) -> Option<OpenedLane> {
        let entry = self.entry;
        let secret = match &self.secret {
            Some(bytes) => BidSecret::from_bytes(bytes).ok()?,
            None => recover_secret(round, key, &entry)?,
        };
        let open_notice =
            |notice| (entry.to_position(round, &key.public_key())).open_notice(&secret, notice);
        Some(OpenedLane {
            entry,
            step: secret.step(),
            verdict: self.notice.as_deref().and_then(open_notice),
        })
    }
}

/// What a carrier has of the end of a round. Every document in it must be verified.
#[derive(Clone, Debug, Default)]
pub struct CarrierAwards {
    /// The carrier's standing, once the round has ended.
    pub standing: Option<PublishedStanding>,
    /// The exchange's reply to that standing.
    pub notice: Option<ExchangeSigned<Notice>>,
    /// The exchange's public statement. It is needed only if [`LaneOutcome::needs_openings`].
    pub openings: Option<ExchangeSigned<LaneOpenings>>,
    /// The public awards, if the round has ended and is of version 1.
    pub public_awards: Option<Vec<LaneAward>>,
}

impl CarrierAwards {
    /// Returns whether the carrier has declared, and lacks the notice. This is the same for winners
    /// and losers, so asking nodes for the notice tells them nothing.
    pub fn is_awaiting_notice(&self) -> bool {
        let has_declared = |published: &PublishedStanding| !published.standing.lanes.is_empty();
        self.notice.is_none() && self.standing.as_ref().is_some_and(has_declared)
    }

    /// Returns whether the claim period is over.
    pub fn has_ended(&self) -> bool {
        self.standing.is_some() || self.public_awards.is_some()
    }

    /// Returns whether no outcome will change.
    pub fn is_final(&self) -> bool {
        self.has_ended() && !self.is_awaiting_notice()
    }

    /// Returns the outcome on each lane of `book` or of the standing that `summaries` has, in order.
    pub fn list_outcomes(
        &self,
        round: &VerifiedRound,
        summaries: &dyn crate::SummaryLookup,
        key: &SigningKey,
        book: &BidBook,
    ) -> Vec<LaneOutcome> {
        let sealed_lanes = self.list_sealed_lanes(round, book);
        let opened_lanes =
            Vec::from_iter(sealed_lanes.iter().filter_map(|lane| lane.open(round, key)));
        self.list_opened_outcomes(round, summaries, key, book, &opened_lanes)
    }

    /// Returns the lanes of the standing. They change only with the standing and the notice.
    pub fn list_sealed_lanes(&self, round: &VerifiedRound, book: &BidBook) -> Vec<SealedLane> {
        let notices = (self.standing.as_ref().zip(self.notice.as_ref()))
            .map(|(published, notice)| notice.statement.split_lanes(round, &published.standing));
        let create_lane = |(index, entry): (usize, &LaneStanding)| SealedLane {
            entry: *entry,
            secret: find_saved_secret(book, entry).map(|secret| secret.to_bytes().to_vec()),
            notice: notices.as_ref().map(|notices| notices[index].to_vec()),
        };
        (self.list_declared().iter().enumerate().map(create_lane)).collect()
    }

    /// As [`Self::list_outcomes`], where `opened_lanes` are from all of [`Self::list_sealed_lanes`].
    pub fn list_opened_outcomes(
        &self,
        round: &VerifiedRound,
        summaries: &dyn crate::SummaryLookup,
        key: &SigningKey,
        book: &BidBook,
        opened_lanes: &[OpenedLane],
    ) -> Vec<LaneOutcome> {
        let create_outcome = |lane: LaneIndex, steps: UnitSteps, kind| {
            let step = steps.get_lowest();
            let summary = *summaries.get_summary(lane)?;
            let kind = match (kind, summary.clearing_step) {
                _ if summary.is_withdrawn => OutcomeKind::Withdrawn,
                (
                    OutcomeKind::BidNotCounted
                    | OutcomeKind::InvalidNotice(_)
                    | OutcomeKind::Relisted { .. },
                    _,
                ) => kind,
                (_, None) => OutcomeKind::NoClearingPrice,
                (_, Some(clearing_step))
                    if Option::is_none_or(step, |step| step > clearing_step) =>
                {
                    OutcomeKind::AboveClearingPrice
                }
                _ => kind,
            };
            Some(LaneOutcome {
                lane,
                steps,
                awarded_units: (kind == OutcomeKind::Awarded).into(),
                step,
                summary,
                kind,
                is_relisting_unknown: self.is_relisting_unknown(round, lane, &summary),
            })
        };
        let mut outcomes = BTreeMap::<_, LaneOutcome>::new();
        let units = opened_lanes.iter().filter_map(|opened| {
            let kind = self.get_notice_state(round, opened);
            create_outcome(opened.entry.lane, opened.step.into(), kind)
        });
        for unit in units {
            let entry = outcomes.entry(unit.lane);
            entry.and_modify(|lane| lane.add_unit(unit)).or_insert(unit);
        }
        for (&lane, saved) in book.lanes() {
            let kind = self.get_claim_state(round, key, lane, saved);
            if let Some(outcome) = create_outcome(lane, saved.steps(), kind) {
                outcomes.entry(lane).or_insert(outcome);
            }
        }
        outcomes.into_values().collect()
    }

    /// Returns the outcome of a declared unit, if it says yes at the clearing price.
    fn get_notice_state(&self, round: &VerifiedRound, opened: &OpenedLane) -> OutcomeKind {
        let entry = &opened.entry;
        match opened.verdict {
            None => OutcomeKind::Claimed,
            Some(Ok(Decision::Awarded)) => match &self.openings {
                Some(signed) if signed.statement.relisted_lanes.contains_key(&entry.lane) => {
                    OutcomeKind::InvalidNotice(NoticeFault::RelistingIgnored)
                }
                _ => OutcomeKind::Awarded,
            },
            Some(Ok(Decision::Outranked)) => OutcomeKind::LostDraw,
            Some(Ok(Decision::AbovePrice)) => OutcomeKind::AboveClearingPrice,
            Some(Ok(Decision::Relisted)) => match &self.openings {
                None => OutcomeKind::Relisted { is_proven: false },
                Some(signed)
                    if (signed.statement).proves_shortfall(round, entry.lane, entry.total) =>
                {
                    OutcomeKind::Relisted { is_proven: true }
                }
                Some(_) => OutcomeKind::InvalidNotice(NoticeFault::UnprovenShortfall),
            },
            Some(Err(fault)) => OutcomeKind::InvalidNotice(fault),
        }
    }

    /// Returns the evidence about the notice of `lane`, if there is one. It proves something only
    /// if the lane's outcome is [`OutcomeKind::InvalidNotice`].
    pub fn create_dispute(
        &self,
        round: &VerifiedRound,
        key: &SigningKey,
        book: &BidBook,
        lane: LaneIndex,
    ) -> Option<Dispute> {
        let is_invalid = |opened: &OpenedLane| {
            matches!(
                self.get_notice_state(round, opened),
                OutcomeKind::InvalidNotice(_)
            )
        };
        let sealed_lanes = self.list_sealed_lanes(round, book);
        let units = sealed_lanes
            .iter()
            .filter(|sealed| sealed.entry.lane == lane);
        let opened = units.filter_map(|sealed| sealed.open(round, key));
        let entry = &opened.min_by_key(|opened| !is_invalid(opened))?.entry;
        let position = entry.to_position(round, &key.public_key());
        Some(Dispute {
            round: round.certified().get_terms(),
            standing: self.standing.clone()?,
            notice: self.notice.clone()?,
            lane,
            disclosure: position.disclose_notice(&find_secret(round, key, book, entry)?)?,
            openings: self.openings.clone(),
        })
    }

    /// This depends only on public counts, so it is the same for every declarer of `lane`.
    fn is_relisting_unknown(
        &self,
        round: &VerifiedRound,
        lane: LaneIndex,
        summary: &LaneSummary,
    ) -> bool {
        let entries = self.list_declared();
        let may_be_short = |index: usize| {
            let non_declarer_count = summary
                .bid_count
                .saturating_sub(entries[index].declarer_count);
            let undeclared_units = round.manifest().count_units(lane, non_declarer_count);
            let min_supply = entries[index].supply.saturating_sub(undeclared_units);
            min_supply < round.manifest().lanes[lane.0 as usize].demand
        };
        let position = entries.binary_search_by_key(&lane, |entry| entry.lane);
        self.notice.is_some() && self.openings.is_none() && position.is_ok_and(may_be_short)
    }

    fn list_declared(&self) -> &[LaneStanding] {
        (self.standing.as_ref()).map_or(&[], |published| &published.standing.lanes)
    }

    /// Returns the outcome of a bid that is not in the standing, if it says yes at a clearing price.
    fn get_claim_state(
        &self,
        round: &VerifiedRound,
        key: &SigningKey,
        lane: LaneIndex,
        saved: &SavedLane,
    ) -> OutcomeKind {
        let awards = self.public_awards.as_deref().unwrap_or_default();
        let index = awards.binary_search_by_key(&lane, |award| award.lane).ok();
        let award =
            index.and_then(|index| Some((&awards[index], round.find_carrier(&key.public_key())?)));
        let is_claimed = saved.get_item(ItemKind::Claim).is_some_and(|claim| {
            matches!(
                claim.verdict(),
                Verdict::Accepted(_)
                    | Verdict::Refused {
                        reason: Reason::Duplicate,
                        ..
                    }
            )
        });
        match award {
            Some((award, carrier)) if award.winners.contains(&carrier) => OutcomeKind::Awarded,
            Some((award, carrier)) if award.unsuccessful.contains(&carrier) => {
                OutcomeKind::LostDraw
            }
            _ if !saved.may_be_counted() => OutcomeKind::BidNotCounted,
            _ if !is_claimed && saved.bid().verdict() == &Verdict::Unknown => {
                OutcomeKind::BidUnknown
            }
            _ if self.has_ended() => OutcomeKind::NotClaimed,
            _ if is_claimed => OutcomeKind::Claimed,
            _ => OutcomeKind::CanClaim,
        }
    }
}

/// Returns the secret of the declared bid: from `book`, or else from the key alone.
pub(super) fn find_secret(
    round: &VerifiedRound,
    key: &SigningKey,
    book: &BidBook,
    entry: &LaneStanding,
) -> Option<BidSecret> {
    (find_saved_secret(book, entry).cloned()).or_else(|| recover_secret(round, key, entry))
}

fn find_saved_secret<'a>(book: &'a BidBook, entry: &LaneStanding) -> Option<&'a BidSecret> {
    book.lanes().get(&entry.lane)?.find_secret(&entry.answer[0])
}

fn recover_secret(
    round: &VerifiedRound,
    key: &SigningKey,
    entry: &LaneStanding,
) -> Option<BidSecret> {
    let (bid_key, root) = (round.encryption_key(), key.derive_root_secret());
    (round.list_bid_contexts(&key.public_key(), entry.lane))
        .find_map(|context| recover_bid_secret(bid_key, &root, &context, &entry.answer[0]))
}
