//! Decides whether an earlier committee's round without a checkpoint was abandoned, and restores its documents.

use anyhow::{Context, Result, ensure};
use tally_protocol::{Committee, NodeId, RoundId};
use tally_replica::ArchivePlan;

use crate::Abandonment;
use crate::PlanScope;
use crate::Store;
use crate::client::Client;
use crate::protocol::{AbandonedDocuments, Query};
use crate::reports::Reports;

impl From<&ArchivePlan> for AbandonedDocuments {
    fn from(plan: &ArchivePlan) -> Self {
        match (&plan.round, &plan.result) {
            (None, _) => Self::None,
            (Some(_), None) => Self::Manifest,
            (Some(_), Some(_)) => Self::ManifestAndResult,
        }
    }
}

/// Returns the parts of `plan` that can be verified without a checkpoint.
pub(crate) fn select_abandoned_documents(plan: ArchivePlan) -> ArchivePlan {
    ArchivePlan {
        round: plan.round,
        result: plan.result,
        ..ArchivePlan::default()
    }
}

/// Returns whether `states`, at most one per node of `running`, show that a round of `earlier` has no
/// checkpoint: the nodes that have not left it are no quorum, or a quorum of the operators says so, or an
/// honest node has established that.
fn is_abandonment_confirmed(
    running: &Committee,
    earlier: &Committee,
    states: &[(NodeId, Abandonment)],
) -> bool {
    // A node that has confirmed the abandonment no longer reports its operator's setting.
    let asserters = (states.iter()).filter(|(_, state)| *state != Abandonment::Declared);
    let witnesses = (states.iter()).filter(|(_, state)| *state != Abandonment::Asserted);
    let members = witnesses.filter_map(|(node, _)| running.get_member(*node));
    let declarers = members.filter(|member| earlier.find_node(&member.public_key).is_some());
    let confirmers = (states.iter()).filter(|(_, state)| *state == Abandonment::Confirmed);
    // A faulty declarer, such as one with a restored disk, may have signed a checkpoint.
    declarers.count() >= earlier.blocking_minority() + (earlier.weak_quorum() - 1)
        || asserters.count() >= running.threshold()
        || confirmers.count() >= running.weak_quorum()
}

impl<S: Store> Client<S> {
    /// Stores the checkpoint of an earlier committee's `round` if a peer has one, or else its abandonment if
    /// enough nodes report that. Returns whether it has stored anything.
    pub async fn backfill_abandonment(&self, round: RoundId, reports: &Reports) -> Result<bool> {
        let (storage, running) = (&self.inventory.storage, &self.inventory.committee);
        let chain = storage.get_chain();
        let mut states = Vec::from_iter(Some(self.node).zip(storage.get_abandonment(round)));
        let mut offers = Vec::new();
        for (&peer, report) in &reports.by_peer {
            let report = &report.abandonment;
            if let Some(checkpoint) = report.checkpoint.clone()
                && checkpoint.statement.round == round
                && checkpoint.verify(&chain).is_ok()
            {
                return storage
                    .end_round(checkpoint, reports.end_time)
                    .map(|()| true);
            }
            states.extend(Some(peer).zip(report.state));
            offers.push((peer, report.documents));
        }
        let is_new = !storage.is_abandoned(round);
        if is_new {
            if !self.is_quorum(offers.len())
                || !is_abandonment_confirmed(running, chain.get_round_committee(round), &states)
            {
                return Ok(false);
            }
            storage.confirm_abandonment(round, storage.get_now().wall)?;
            tracing::warn!(%round, "the previous committee has abandoned a round, so none of its bids counts");
        }
        let stored = (self.inventory.get_round_state(round)).map(|state| state.abandoned_documents);
        let restore_documents = async |expected| {
            let sources = offers.iter().filter(|(_, offered)| *offered >= expected);
            Some(expected) > stored
                && self
                    .try_sources(
                        round,
                        "documents",
                        sources.map(|(peer, _)| *peer).collect(),
                        async |peer| {
                            self.restore_abandoned_documents(round, peer, expected)
                                .await
                        },
                    )
                    .await
        };
        Ok(
            restore_documents(AbandonedDocuments::ManifestAndResult).await
                || restore_documents(AbandonedDocuments::Manifest).await
                || is_new,
        )
    }

    async fn restore_abandoned_documents(
        &self,
        round: RoundId,
        peer: NodeId,
        expected: AbandonedDocuments,
    ) -> Result<()> {
        let bytes = self
            .fetch_encoded_plan(round, peer, Query::AbandonedDocuments)
            .await?;
        let plan =
            select_abandoned_documents(borsh::from_slice(&bytes).context("the plan is malformed")?);
        let actual = AbandonedDocuments::from(&plan);
        ensure!(
            actual >= expected,
            "the peer offered {expected:?}, but sent {actual:?}"
        );
        self.verify_manifest_and_result(round, &plan)?;
        // After a failed inspection, the disk may have more than the inventory says.
        match self
            .inventory
            .storage
            .read_archive_plan(round, PlanScope::Head)?
        {
            Some(stored) if AbandonedDocuments::from(&stored) >= actual => Ok(()),
            _ => self.inventory.storage.store_plan(round, &plan),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tally_protocol::{CommitteeFile, Member, SigningKey};

    fn create_committee(key_numbers: &[u8], first_round: u64) -> Committee {
        let create_key = |number| SigningKey::from_seed(&[number; 32]).public_key();
        let create_member = |number: &u8| Member {
            name: format!("Firm {number}"),
            public_key: create_key(*number),
            peer_address: "127.0.0.1:0".to_owned(),
            api_url: "http://127.0.0.1:0".to_owned(),
            api_certificate: None,
            succession_key: None,
        };
        let file = CommitteeFile {
            version: CommitteeFile::VERSION,
            threshold: key_numbers.len() / 2 + 1,
            first_round: RoundId(first_round),
            exchange_key: create_key(200),
            members: key_numbers.iter().map(create_member).collect(),
        };
        Committee::new(file).unwrap()
    }

    /// Nodes 1 to 14 stay, and nodes 15 to 21 of the running committee are new firms.
    #[test]
    fn confirmation_needs_a_correct_blocking_minority_of_the_round_or_a_quorum_or_a_weak_quorum_of_confirmers()
     {
        let raise_threshold = |committee: Committee| {
            let mut file = committee.file().clone();
            file.threshold = 14;
            Committee::new(file).unwrap()
        };
        let earlier = raise_threshold(create_committee(&Vec::from_iter(1..=21), 1));
        let running = raise_threshold(create_committee(
            &Vec::from_iter((1..=14).chain(22..=28)),
            2,
        ));
        for (nodes, state, expected) in [
            (1..=7, Abandonment::Declared, false),
            (1..=13, Abandonment::Declared, false),
            (1..=14, Abandonment::Declared, true),
            (2..=21, Abandonment::Declared, false),
            (1..=13, Abandonment::Asserted, false),
            (8..=21, Abandonment::Asserted, true),
            (16..=21, Abandonment::Confirmed, false),
            (15..=21, Abandonment::Confirmed, true),
        ] {
            let states = Vec::from_iter(nodes.map(|node| (NodeId(node), state)));
            let actual = is_abandonment_confirmed(&running, &earlier, &states);
            assert_eq!(actual, expected, "{states:?}");
        }
    }
}
