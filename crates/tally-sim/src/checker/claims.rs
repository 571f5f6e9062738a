//! Checks P7 for claims. Outages move their deadline, and each node measures it for itself, so the
//! precondition covers all the time from a claim's arrival to the end of the round.

use tally_history::LogId;
use tally_protocol::{Claim, ItemKind, NodeSet, RoundId};

use super::answers::Arrival;
use super::{Checker, require};
use crate::carriers::SentSubmission;
use crate::fixture::to_milliseconds;
use crate::{Milestone, Promise, Report, Violation};

impl Checker<'_> {
    /// Checks that `claims` has each valid claim that an honest node admitted within the precondition.
    pub(super) fn check_timely_claims(
        &self,
        round: RoundId,
        clients: &[SentSubmission],
        claims: &[Claim],
        report: &mut Report,
    ) -> Result<(), Violation> {
        let record = self.get_round(round);
        for (index, client) in clients.iter().enumerate() {
            let header = client.submission.header();
            let is_covered =
                |arrival| self.covers_claim(round, record.items[&header.item_ids[0]].log, arrival);
            if (header.round, header.kind) != (round, ItemKind::Claim)
                || !record.iterate_arrivals(index).any(is_covered)
            {
                continue;
            }
            for id in (header.item_ids.iter()).filter(|id| record.items[id].defect.is_none()) {
                *report
                    .case_counts
                    .entry("admitted_claim_is_counted")
                    .or_default() += 1;
                require!(
                    Promise::P7,
                    record.is_counted(id, claims),
                    "the claim {id:?} of {:?} was admitted, but is not counted",
                    client.started_at
                );
            }
        }
        Ok(())
    }

    /// Returns whether the node of `arrival` admitted it, and stayed in a group that can keep the set open.
    fn covers_claim(&self, round: RoundId, log: LogId, arrival: &Arrival) -> bool {
        let Some(end) = self.get_milestone_time(round, Milestone::Checkpoint) else {
            return false;
        };
        let interval = to_milliseconds(arrival.time)..=to_milliseconds(end);
        let timeline = &self.timelines[&log];
        let is_intact = |node: &_| timeline.keeps_data(*node, &interval);
        arrival.is_admitted
            && (self.list_timely_groups(timeline, &interval).iter()).any(|group| {
                let members: NodeSet = (group.iter().filter(is_intact))
                    .filter(|node| !self.is_malicious(*node))
                    .collect();
                members.contains(arrival.node)
                    && members.len() >= self.committee.blocking_minority()
            })
    }
}
