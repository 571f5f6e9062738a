//! What carriers send, and when: valid bids, racing duplicates, resends, and invalid or late items.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tally_client::{PreparedBid, UndeclaredBid, prepare_bid, sign_submissions};
use tally_protocol::{
    Item, ItemId, ItemKind, LaneIndex, PublishedResult, Reason, Submission, VerifiedRound,
};

use crate::RoundPlan;
use crate::checker::ItemFacts;
use crate::fixture::{MIN_BIDS, add_offset, get_carrier_key, get_round_index};
use crate::simulation::Simulation;

/// What one carrier does at one time.
#[derive(Clone)]
pub(crate) enum Intent {
    /// Bid on these lanes.
    Bid(Vec<u32>),
    /// Send a bid that is refused for this reason, together with a valid one where possible.
    InvalidBid(Reason),
    /// Declare every bid of the carrier, whether it is counted or not.
    Claim,
    /// Send these bytes again.
    Resend(Vec<Submission>),
}

/// One bid in each grace period after the close, each on another lane.
const LATE_BID_COUNT: u32 = 3;
const DEFECTS: [Reason; 5] = [
    Reason::InvalidProof,
    Reason::Malformed,
    Reason::UnknownLane,
    Reason::UnknownCarrier,
    Reason::BadSignature,
];

impl Simulation<'_> {
    /// Draws a time before `close_time`. Half of the draws fall into the burst period of `plan`.
    fn draw_bid_time(&mut self, plan: &RoundPlan, close_time: Duration) -> Duration {
        let period_ms = close_time.saturating_sub(self.now()).as_millis() as u64;
        let max_lead_ms = if self.random.random() {
            plan.burst_period_ms
        } else {
            period_ms
        };
        close_time.saturating_sub(self.draw_duration(&(0..=max_lead_ms)))
    }

    /// Schedules the bids of a round that has just opened. Carriers follow it from the first quarter of
    /// the bidding period on. The last carrier is late.
    pub(crate) fn schedule_bids(&mut self, round_index: usize, close_time: Duration) {
        let plan = &self.scenario.rounds[round_index];
        let late_carrier_index = plan.carrier_count - 1;
        let period_ms = close_time.saturating_sub(self.now()).as_millis() as u64;
        for carrier_index in 0..plan.carrier_count {
            let time = self.now() + self.draw_duration(&(0..=period_ms / 4));
            self.schedule_intent(time, round_index, carrier_index, None);
        }
        for carrier_index in 0..late_carrier_index {
            let lane_count = if carrier_index + 2 < MIN_BIDS {
                plan.lane_count
            } else {
                plan.lane_count - 1
            };
            let lanes: Vec<_> = (0..lane_count).collect();
            for lanes in lanes.chunks(plan.max_submission_size) {
                let time = self.draw_bid_time(plan, close_time);
                self.schedule_intent(
                    time,
                    round_index,
                    carrier_index,
                    Intent::Bid(lanes.to_vec()),
                );
                if plan.has_faulty_carriers && lanes[0] == 0 && self.random.random_bool(0.3) {
                    self.schedule_intent(time, round_index, carrier_index, Intent::Bid(vec![0]));
                }
            }
            if plan.has_faulty_carriers && self.random.random_bool(0.5) {
                let defect = *DEFECTS
                    .choose(&mut self.random)
                    .expect("DEFECTS is not empty");
                let time = self.draw_bid_time(plan, close_time);
                self.schedule_intent(time, round_index, carrier_index, Intent::InvalidBid(defect));
            }
        }
        let grace_ms = i64::from(self.scenario.grace_ms);
        for lane in (0..LATE_BID_COUNT).filter(|_| plan.has_late_bids) {
            let delay_ms = i64::from(lane) * grace_ms + self.random.random_range(0..grace_ms);
            self.schedule_intent(
                add_offset(close_time, delay_ms),
                round_index,
                late_carrier_index,
                Intent::Bid(vec![lane]),
            );
        }
    }

    /// Schedules the claims of a round whose result has just been published. Some are late.
    pub(crate) fn schedule_claims(&mut self, round_index: usize) {
        let plan = &self.scenario.rounds[round_index];
        if plan.claim_period_ms == 0 {
            return;
        }
        for carrier_index in 0..plan.carrier_count {
            let time = self.now() + self.draw_duration(&(0..=plan.claim_period_ms * 5 / 4));
            self.schedule_intent(time, round_index, carrier_index, Intent::Claim);
        }
    }

    /// Returns the submissions for `intent`, and tells the checker what their items are.
    pub(crate) fn create_submissions(
        &mut self,
        round: &VerifiedRound,
        carrier_index: u32,
        intent: Intent,
    ) -> Vec<Submission> {
        match intent {
            Intent::Resend(submissions) => submissions,
            Intent::Claim => {
                let result = self.checker.get_round(round.id()).result.clone();
                result.map_or_else(Vec::new, |result| {
                    self.create_claims(round, &result, carrier_index)
                })
            }
            Intent::InvalidBid(defect) => {
                Vec::from_iter(self.create_invalid_bid(round, carrier_index, defect))
            }
            Intent::Bid(lanes) => {
                let bids = lanes
                    .into_iter()
                    .map(|lane| (self.encrypt_bid(round, carrier_index, lane), None));
                let bids = bids.collect();
                let submissions = self.sign_items(round, carrier_index, ItemKind::Bid, bids);
                let round_index = get_round_index(round.id());
                if self.scenario.rounds[round_index].has_faulty_carriers
                    && self.random.random_bool(0.3)
                {
                    let time = self.now() + self.draw_duration(&(0..=8_000));
                    let resend = Intent::Resend(submissions.clone());
                    self.schedule_intent(time, round_index, carrier_index, resend);
                }
                submissions
            }
        }
    }

    fn encrypt_bid(&mut self, round: &VerifiedRound, carrier_index: u32, lane: u32) -> PreparedBid {
        let step_count = round.manifest().step_count;
        let step = Some(self.random.random_range(0..=step_count)).filter(|step| *step < step_count);
        let carrier = get_carrier_key(carrier_index);
        prepare_bid(round, carrier, LaneIndex(lane), step, &mut self.random)
            .expect("the lane and step are in range")
    }

    fn create_invalid_bid(
        &mut self,
        round: &VerifiedRound,
        carrier_index: u32,
        defect: Reason,
    ) -> Option<Submission> {
        let is_unknown = defect == Reason::UnknownCarrier;
        let carrier_index = if is_unknown {
            round.manifest().carriers.len() as u32
        } else {
            carrier_index
        };
        let mut bid = self.encrypt_bid(round, carrier_index, 1);
        match defect {
            // The proof is bound to lane 1.
            Reason::InvalidProof => bid.item.lane = LaneIndex(0),
            Reason::UnknownLane => bid.item.lane = LaneIndex(round.manifest().lanes.len() as u32),
            Reason::Malformed => bid.item.bytes.truncate(100),
            _ => {}
        }
        let mut bids = vec![(bid, Some(defect))];
        if !matches!(defect, Reason::UnknownCarrier | Reason::BadSignature) {
            bids.push((self.encrypt_bid(round, carrier_index, 0), None));
        }
        let items = self.register_items(round, carrier_index, ItemKind::Bid, bids);
        let key = get_carrier_key(carrier_index);
        let submission =
            Submission::sign(&self.committee, key, ItemKind::Bid, round.id(), &items).ok()?;
        let mut bytes = submission.bytes().to_vec();
        if defect == Reason::BadSignature {
            let response_offset = bytes.len() - 32;
            bytes[response_offset] ^= 1;
        }
        Submission::parse(bytes.into()).ok()
    }

    fn create_claims(
        &mut self,
        round: &VerifiedRound,
        result: &PublishedResult,
        carrier_index: u32,
    ) -> Vec<Submission> {
        let carrier = get_carrier_key(carrier_index).public_key();
        let record = self.checker.get_round(round.id());
        let mut claims = Vec::new();
        for (id, facts) in &record.items {
            if facts.carrier_index != carrier_index
                || facts.kind != ItemKind::Bid
                || facts.defect.is_some()
            {
                continue;
            }
            let lane = facts.content.item.lane;
            let clearing_step = result.lanes[lane.0 as usize].clearing_step;
            let bid = UndeclaredBid {
                lane,
                clearing_step: clearing_step.unwrap_or(0),
                secret: facts.content.secret.clone(),
            };
            let mut item = (bid.prepare_declaration(round, &carrier, &mut self.random))
                .expect("the step is in range");
            let counted = record.find_counted_bid(carrier_index, lane);
            let mut defect = match (clearing_step, counted) {
                (None, _) => Some(Reason::LaneNotCleared),
                (_, None) => Some(Reason::UnknownBid),
                _ if record.model.is_counted(id) => None,
                // A duplicate at the same step has the same ciphertext, and so a valid declaration.
                (_, Some(counted)) if counted.secret.step() == bid.secret.step() => continue,
                _ => Some(Reason::InvalidProof),
            };
            if defect.is_none() && self.random.random_bool(0.15) {
                let mut bytes = item.bytes.to_vec();
                let response_offset = bytes.len() - 32;
                bytes[response_offset] ^= 1;
                (item.bytes, defect) = (bytes.into(), Some(Reason::InvalidProof));
            }
            claims.push((
                PreparedBid {
                    item,
                    secret: facts.content.secret.clone(),
                },
                defect,
            ));
        }
        self.sign_items(round, carrier_index, ItemKind::Claim, claims)
    }

    /// Splits `contents` as the page does, unless [`RoundPlan::max_submission_size`] fixes a size for bids.
    fn sign_items(
        &mut self,
        round: &VerifiedRound,
        carrier_index: u32,
        kind: ItemKind,
        contents: Vec<(PreparedBid, Option<Reason>)>,
    ) -> Vec<Submission> {
        let items = self.register_items(round, carrier_index, kind, contents);
        let (committee, key) = (&self.committee, get_carrier_key(carrier_index));
        let plan = &self.scenario.rounds[get_round_index(round.id())];
        let submissions = match plan.max_submission_size {
            size @ ..=Submission::MAX_ITEMS if kind == ItemKind::Bid => (items.chunks(size))
                .map(|items| Submission::sign(committee, key, kind, round.id(), items))
                .collect(),
            _ => sign_submissions(committee, key, kind, round.id(), &items),
        };
        submissions.expect("no submission exceeds the limits")
    }

    /// Tells the checker about `contents`, and returns their items.
    fn register_items(
        &mut self,
        round: &VerifiedRound,
        carrier_index: u32,
        kind: ItemKind,
        contents: Vec<(PreparedBid, Option<Reason>)>,
    ) -> Vec<Item> {
        let (key, created_at) = (get_carrier_key(carrier_index), self.now());
        let items: Vec<Item> = contents
            .iter()
            .map(|(content, _)| content.item.clone())
            .collect();
        for (content, defect) in contents {
            let id = ItemId::new(
                kind,
                round.id(),
                &key.public_key(),
                content.item.lane,
                &content.item.bytes,
            );
            let facts = ItemFacts {
                kind,
                log: self.scenario.get_carrier_log(round.id(), carrier_index),
                carrier_index,
                content,
                defect,
                created_at,
            };
            self.checker
                .get_round_mut(round.id())
                .items
                .insert(id, facts);
        }
        items
    }
}
