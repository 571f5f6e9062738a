//! Checks each round after the run: its result and shares, and the clients' verdicts.

use std::time::Duration;

use tally_client::Verdict;
use tally_crypto::bid::LaneTotal;
use tally_crypto::threshold::{
    DkgParameters, EncodedTotal, PublicKeySet, verify_decryption_shares,
};
use tally_history::LaneBounds;
use tally_protocol::{
    CarrierIndex, Claim, ClosedSet, ClosedSetBuilder, Conclusion, Digest, ItemId, ItemKind,
    LaneIndex, PublishedResult, RoundId, VerifiedRound, get_chunk_size, get_dkg_parameters,
};

use super::{Checker, ItemFacts, RoundRecord, require};
use crate::carriers::SentSubmission;
use crate::fixture::{MIN_BIDS, get_carrier_key, get_round_id};
use crate::topology::Hosts;
use crate::{Promise, Report, Violation};

/// Returns those of the decrypted lanes' `totals` that one record of shares covers.
pub(crate) fn select_chunk<'a>(
    round: &VerifiedRound,
    totals: &'a [EncodedTotal],
    chunk: u32,
) -> &'a [EncodedTotal] {
    let size = get_chunk_size(
        round.manifest().format,
        round.committee().node_count(),
        totals.len(),
    );
    (totals.chunks(size).nth(chunk as usize)).unwrap_or_default()
}

impl RoundRecord {
    /// Iterates over the counted bids of `lane`.
    fn iterate_bids(&self, lane: LaneIndex) -> impl Iterator<Item = &ItemFacts> {
        let bids = self
            .model
            .counted_bids
            .iter()
            .filter(move |(bid_lane, _)| *bid_lane == lane);
        bids.map(|(_, id)| &self.items[id])
    }

    /// Returns the digest of the model's set, once that is closed.
    pub(super) fn get_closed_set_digest(&self) -> Option<Digest> {
        let round = self.round.as_ref().filter(|_| self.model.is_closed)?;
        Some(*(self.closed_set_digest).get_or_init(|| self.build_closed_set(round).digest))
    }

    pub(crate) fn build_closed_set(&self, round: &VerifiedRound) -> ClosedSet {
        let mut builder = ClosedSetBuilder::new(round.manifest().lanes.len());
        for (lane, id) in &self.model.counted_bids {
            let facts = &self.items[id];
            let ciphertext = round.hash_ciphertexts([&facts.content.item.bytes[..]])[0];
            builder.select_shard(
                round.get_carrier_shard(&get_carrier_key(facts.carrier_index).public_key()),
            );
            builder.add_bid(*lane, id);
            builder.add_ciphertext(*lane, ciphertext);
        }
        (builder.build(round)).with_withdrawn_lanes(round, self.model.withdrawn_lanes.clone())
    }

    /// Sums the bids of each lane that is neither thin nor withdrawn, leaving out the first `skipped_count` of each.
    pub(crate) fn compute_totals(
        &self,
        round: &VerifiedRound,
        skipped_count: usize,
    ) -> Vec<EncodedTotal> {
        let lanes = (0..round.manifest().lanes.len() as u32).map(LaneIndex);
        let compute_total = |lane| {
            let (mut total, mut bid_count) = (LaneTotal::new(round.layout()), 0);
            for facts in self.iterate_bids(lane).skip(skipped_count) {
                total
                    .add_encoded(&facts.content.item.bytes)
                    .expect("a counted bid is valid");
                bid_count += 1;
            }
            EncodedTotal {
                bid_count: round.manifest().count_units(lane, bid_count),
                ciphertext: total.get_base().compress().into_flattened(),
            }
        };
        lanes
            .filter(|lane| self.iterate_bids(*lane).count() >= MIN_BIDS as usize)
            .filter(|lane| !self.model.withdrawn_lanes.contains(lane))
            .map(compute_total)
            .collect()
    }

    /// Combines the log's dealings, and returns `None` unless they give the certified keys.
    pub(crate) fn combine_keys(
        &self,
        round: &VerifiedRound,
    ) -> Option<(DkgParameters, PublicKeySet)> {
        let keys = &round.certified().keys.statement;
        let parameters = get_dkg_parameters(
            round.committee(),
            round.id(),
            keys.manifest,
            round.layout(),
            keys.transport_keys.clone(),
        );
        let key_set = PublicKeySet::combine(
            &parameters,
            &self.model.get_dealings(&parameters, keys.dealers),
        )
        .ok()?;
        (key_set.digest() == keys.key_set.0).then_some((parameters, key_set))
    }

    /// Each share of an honest node must be for the model's set, and for no thin or withdrawn lane.
    fn check_shares(&self, round: &VerifiedRound) -> Result<(), Violation> {
        let Some((_, keys)) = self.combine_keys(round) else {
            return Err(Violation {
                promise: Promise::P4,
                message: "the log's dealings give other keys".to_owned(),
            });
        };
        let (set, totals) = (self.build_closed_set(round), self.compute_totals(round, 0));
        for (node, chunk, shares) in &self.shares {
            let outcome = verify_decryption_shares(
                &keys,
                &set.get_share_context(*chunk),
                select_chunk(round, &totals, *chunk),
                node.0,
                shares,
            );
            require!(
                Promise::P3,
                outcome.is_ok(),
                "the shares of node {node} are not for the closed set: {outcome:?}"
            );
        }
        Ok(())
    }

    /// Compares `result` with the sums of the plaintexts.
    fn check_result(
        &self,
        round: &VerifiedRound,
        result: &PublishedResult,
    ) -> Result<(), Violation> {
        require!(
            Promise::P5,
            result.verify(round).is_ok(),
            "the result is not certified"
        );
        require!(
            Promise::P5,
            self.get_closed_set_digest() == Some(result.certificate.statement.closed_set),
            "the result is not for the log's closed set"
        );
        for ((index, lane), actual) in (0..).zip(&round.manifest().lanes).zip(&result.lanes) {
            let is_withdrawn = self.model.withdrawn_lanes.contains(&LaneIndex(index));
            require!(
                Promise::P5,
                actual.is_withdrawn == is_withdrawn,
                "lane {index} has is_withdrawn {}; expected {is_withdrawn}",
                actual.is_withdrawn
            );
            let bids = self.iterate_bids(LaneIndex(index));
            let steps = bids.map(|facts| facts.content.secret.step());
            let difference = LaneBounds::from_steps(round.manifest().step_count, steps)
                .find_difference(round.manifest(), lane.demand, actual);
            require!(
                Promise::P5,
                difference.is_none(),
                "lane {index}: {difference:?}"
            );
        }
        Ok(())
    }

    pub(super) fn is_counted(&self, id: &ItemId, claims: &[Claim]) -> bool {
        let ItemFacts {
            kind,
            carrier_index,
            content,
            defect,
            ..
        } = &self.items[id];
        let claim = Claim {
            lane: content.item.lane,
            carrier: CarrierIndex(*carrier_index),
        };
        match kind {
            ItemKind::Bid => self.model.is_counted(id),
            // A carrier has at most one valid claim per lane.
            ItemKind::Claim => defect.is_none() && claims.contains(&claim),
        }
    }
}

impl Checker<'_> {
    /// Checks a run that ends at `now`, and adds what it covered to `report`.
    pub(crate) fn check_rounds(
        &self,
        hosts: &Hosts,
        clients: &[SentSubmission],
        now: Duration,
        report: &mut Report,
    ) -> Result<(), Violation> {
        report.commit_times.clone_from(&self.commit_times);
        report.repair_request_count = self.repair_request_count;
        report.holder_quorum_time = self.get_round(get_round_id(0)).holder_quorum_time;
        report.accused_nodes = self.accused_nodes;
        for round in (0..self.scenario.rounds.len()).map(get_round_id) {
            let record = self.get_round(round);
            if let Some(verified) = &record.round {
                record.check_shares(verified)?;
                record
                    .result
                    .as_ref()
                    .map_or(Ok(()), |result| record.check_result(verified, result))?;
            }
            (record.logs.keys()).try_for_each(|log| self.check_locks(round, *log))?;
            self.check_history(round, clients, now, report)?;
            let Some(checkpoint) = &record.checkpoint else {
                continue;
            };
            let conclusion = checkpoint.statement.conclusion;
            let is_expected = match (conclusion, conclusion.get_defaulters()) {
                (Conclusion::Completed { result, .. } | Conclusion::Declared { result, .. }, _) => {
                    record
                        .result
                        .as_ref()
                        .is_some_and(|published| published.certificate.statement == result)
                }
                (_, None) => {
                    let model = &record.model;
                    model.is_cancelled
                        && !model.is_voided_late
                        && record.shares.is_empty()
                        && record.result.is_none()
                }
                (_, Some(defaulters)) => {
                    report.defaulters.push(defaulters);
                    let model = &record.model;
                    model.is_voided_late
                        && record.result.is_none()
                        && defaulters == model.holders.intersection(model.shareless)
                }
            };
            require!(
                Promise::P5,
                is_expected,
                "round {round} ends with {:?}",
                checkpoint.statement
            );
            let claims = self.audit_archives(round, hosts, report)?;
            if record.model.is_cancelled {
                report.cancellation_count += 1;
            } else {
                self.check_claims(round, clients, &claims)?;
                self.check_timely_claims(round, clients, &claims, report)?;
                report.result_count += 1;
                report.withdrawn_lane_count += record.model.withdrawn_lanes.len() as u64;
                report.counted_bid_count += record.model.counted_bids.len() as u64;
                report.claim_count += claims.len() as u64;
            }
        }
        Ok(())
    }

    /// Compares every verdict on a claim, that a node gave or a client believed, with the archive.
    fn check_claims(
        &self,
        round: RoundId,
        clients: &[SentSubmission],
        claims: &[Claim],
    ) -> Result<(), Violation> {
        let record = self.get_round(round);
        let (mut accepted, mut refused) =
            (record.accepted_items.clone(), record.refused_items.clone());
        let clients = clients
            .iter()
            .filter(|client| client.submission.header().round == round);
        for item in clients.flat_map(|client| &client.items) {
            match item.verdict {
                Verdict::Accepted(_) => _ = accepted.insert(item.id),
                Verdict::Refused { .. } => _ = refused.insert(item.id),
                Verdict::Unknown => {}
            }
        }
        for ids in [&mut accepted, &mut refused] {
            ids.retain(|id| record.items[id].kind != ItemKind::Bid);
        }
        let lost = accepted.iter().find(|id| !record.is_counted(id, claims));
        require!(
            Promise::P1,
            lost.is_none(),
            "{lost:?} is accepted, but not counted"
        );
        let counted = refused.iter().find(|id| record.is_counted(id, claims));
        require!(
            Promise::P2,
            counted.is_none(),
            "{counted:?} is refused, but counted"
        );
        let valid_claims = record
            .items
            .keys()
            .filter(|id| record.items[id].kind == ItemKind::Claim && record.is_counted(id, claims));
        require!(
            Promise::P6,
            valid_claims.count() == claims.len(),
            "one of {claims:?} has no valid proof"
        );
        Ok(())
    }
}
