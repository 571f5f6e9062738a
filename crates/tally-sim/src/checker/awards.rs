//! Compares the awards, as the exchange derives them and carriers read them, with the plaintexts.

use tally_client::{Awards, BidBook, CarrierAwards, OutcomeKind, PreparedBid};
use tally_protocol::{
    AwardRule, CarrierIndex, ItemKind, LaneIndex, LaneSummary, PublishedStanding, Ranking,
    count_awards,
};

use super::{RoundRecord, require};
use crate::fixture::{get_carrier_key, get_exchange_key};
use crate::{Promise, Violation};

impl RoundRecord {
    /// Returns the bid that the log counts for a carrier on `lane`.
    pub(crate) fn find_counted_bid(
        &self,
        carrier_index: u32,
        lane: LaneIndex,
    ) -> Option<&PreparedBid> {
        let mut items = self.items.iter();
        let found = items.find(|(id, facts)| {
            (facts.kind, facts.carrier_index, facts.content.item.lane)
                == (ItemKind::Bid, carrier_index, lane)
                && self.model.is_counted(id)
        });
        found.map(|(_, facts)| &facts.content)
    }

    /// Checks the awards that follow from the audited archive of a round that has ended.
    pub(super) fn check_awards(&self, report: &tally_audit::Report) -> Result<(), Violation> {
        let (Some(round), Some(result), Some((_, declarations)), Some(checkpoint)) = (
            &report.round,
            &report.result,
            &report.declarations,
            &report.checkpoint,
        ) else {
            return Ok(());
        };
        let summaries: Vec<_> = result.lanes.iter().map(LaneSummary::from).collect();
        let awards = Awards::derive(round, get_exchange_key(), &summaries, declarations)
            .expect("the manifest has the exchange's award key");
        let (lane_awards, publication) = (
            awards.list_lane_awards(),
            awards.create_publication(&checkpoint.statement),
        );
        let ranking = Ranking::new(round, declarations);
        let openings = Some(&publication.openings.statement);
        let counts = count_awards(round, &summaries, &ranking.list_totals(), openings);
        require!(
            Promise::P4,
            counts.is_ok(),
            "the openings are invalid: {counts:?}"
        );

        for (award, count) in lane_awards.iter().zip(counts.into_iter().flatten()) {
            let index = award.lane.0 as usize;
            let clearing_step = summaries[index].clearing_step;
            let get_step = |carrier: &CarrierIndex| {
                self.find_counted_bid(carrier.0, award.lane)?.secret.step()
            };
            // The offered unit is the first of a bid, and its answer has that unit's `R`.
            let is_offered = |(carrier, answer): &&(CarrierIndex, [[u8; 32]; 2])| {
                let bid = self.find_counted_bid(carrier.0, award.lane);
                bid.is_some_and(|bid| bid.item.bytes.starts_with(&answer[0]))
            };
            let mut expected: Vec<_> = (declarations.lanes[index].declarers.iter())
                .filter(is_offered)
                .map(|(carrier, _)| *carrier)
                .filter(|carrier| get_step(carrier).is_some_and(|step| Some(step) <= clearing_step))
                .collect();
            if round.manifest().award_rule == AwardRule::CheapestFirst {
                expected.sort_by_key(|carrier| get_step(carrier) == clearing_step);
            }
            expected.truncate(round.manifest().lanes[index].demand as usize);
            let is_expected = award.winners.len() == expected.len()
                && expected
                    .iter()
                    .all(|carrier| award.winners.contains(carrier))
                && (count.awarded..=count.awarded + count.undisclosed)
                    .contains(&(expected.len() as u32));
            require!(
                Promise::P5,
                is_expected,
                "{award:?} and {count:?}, expected {expected:?}"
            );
        }

        for standing in ranking.list_standings() {
            let lanes = standing
                .lanes
                .chunk_by(|left, right| left.lane == right.lane);
            let (carrier, lane_count) = (standing.carrier, lanes.count());
            let mut notices = publication.notices.iter();
            let received = CarrierAwards {
                notice: notices
                    .find(|notice| notice.statement.carrier == carrier)
                    .cloned(),
                standing: Some(PublishedStanding {
                    standing,
                    path: Vec::new(),
                    checkpoint: checkpoint.clone(),
                }),
                ..CarrierAwards::default()
            };
            // With an empty book, the carrier has only its key.
            let key = get_carrier_key(carrier.0);
            let outcomes = received.list_outcomes(
                round,
                &summaries,
                key,
                &BidBook::new(round, key.public_key()),
            );
            let is_expected = outcomes.len() == lane_count
                && outcomes.iter().all(|outcome| {
                    let award = lane_awards.iter().find(|award| award.lane == outcome.lane);
                    outcome.kind
                        == match award {
                            Some(award) if award.winners.contains(&carrier) => OutcomeKind::Awarded,
                            Some(award) if award.unsuccessful.contains(&carrier) => {
                                OutcomeKind::LostDraw
                            }
                            _ => OutcomeKind::AboveClearingPrice,
                        }
                });
            require!(
                Promise::P5,
                is_expected,
                "carrier {carrier} reads {outcomes:?}"
            );
        }
        Ok(())
    }
}
