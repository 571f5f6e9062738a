//! Acts as the exchange: builds the manifest, opens the round and extends it.

use std::num::NonZeroU8;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use rayon::prelude::*;
use tally_crypto::bid::BidLayout;
use tally_protocol::api::Phase;
use tally_protocol::encoding::hash;
use tally_protocol::{
    Carrier, Manifest, Motion, Proposal, RoundId, SignedProposal, SigningKey, Statement, Timestamp,
    VerifiedRound, derive_award_secret,
};

use crate::deployment::{ConfigOverride, Deployment};
use crate::monitor::Monitor;
use crate::workload::Workload;

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A proposal is sent again after this long without effect, since its node may have been killed.
const PROPOSAL_INTERVAL: Duration = Duration::from_secs(5);

/// The terms of a round that a workload does not state.
#[derive(Clone, Debug, clap::Parser)]
pub struct RoundOptions {
    /// The number of shards [default: one for each of a node's processes].
    #[arg(long = "shards", value_name = "COUNT")]
    pub shard_count: Option<NonZeroU8>,
    /// A lane with fewer bids is withheld.
    #[arg(long, default_value_t = Manifest::DEFAULT_MIN_BIDS)]
    pub min_bids: u32,
    /// The allowance for transit and clock skew at the close.
    #[arg(long, default_value_t = Manifest::DEFAULT_GRACE_MS)]
    pub grace_ms: u32,
    /// How long an outage at the close holds the result.
    #[arg(long, default_value_t = 0)]
    pub outage_hold_ms: u64,
    /// How long carriers can claim awards. The committee's next round starts after it.
    #[arg(long, default_value_t = 3_600_000)]
    pub claim_period_ms: u64,
    /// The price steps per ciphertext element [default: the most that the roster allows].
    #[arg(long)]
    pub steps_per_element: Option<u8>,
    /// Fill the roster up to this size with carriers that never bid.
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=10_000_000))]
    pub roster_size: u32,
    /// The seed from which the carriers' keys are derived.
    #[arg(long, default_value_t = 1)]
    pub carrier_seed: u64,
}

impl Default for RoundOptions {
    fn default() -> Self {
        clap::Parser::parse_from(["round"])
    }
}

impl RoundOptions {
    /// Returns the key of the carrier `id`. It is public knowledge, so use it only in tests.
    pub fn derive_carrier_key(&self, id: &str) -> SigningKey {
        SigningKey::from_seed(&hash("tally v1 testnet carrier", &(self.carrier_seed, id)).0)
    }

    /// Returns the valid manifest of `workload`, with a `close_time` of 0, for nodes with up to
    /// `process_count` processes.
    pub fn create_manifest(&self, workload: &Workload, process_count: u8) -> Result<Manifest> {
        let mut ids = workload.carrier_ids.clone();
        let idle_indices = ids.len()..self.roster_size as usize;
        ids.extend(idle_indices.map(|index| format!("idle-carrier-{index}")));
        let create_carrier = |id: &String| Carrier {
            id: id.clone(),
            public_key: self.derive_carrier_key(id).public_key(),
        };
        let manifest = Manifest {
            title: "Test round".to_owned(),
            close_time: Timestamp(0),
            grace_ms: self.grace_ms,
            outage_hold_ms: self.outage_hold_ms,
            claim_period_ms: self.claim_period_ms,
            min_bids: self.min_bids,
            shard_count: (self.shard_count.or(NonZeroU8::new(process_count)))
                .unwrap_or(NonZeroU8::MIN),
            step_count: Manifest::DEFAULT_STEP_COUNT,
            steps_per_element: self
                .steps_per_element
                .unwrap_or_else(|| BidLayout::choose_steps_per_element(ids.len() as u32)),
            lanes: workload.lanes.clone(),
            carriers: tally_protocol::Roster::from_iter(
                ids.par_iter().map(create_carrier).collect::<Vec<_>>(),
            ),
            ..Manifest::default()
        };
        manifest.validate()?;
        Ok(manifest)
    }

    /// Returns the node settings under which a local committee approves these terms.
    pub(super) fn get_policy_settings(&self) -> Result<ConfigOverride> {
        let Self {
            min_bids,
            grace_ms: grace,
            ..
        } = self;
        let text = format!(
            "policy = {{ min_bids={min_bids}, min_grace_ms={grace}, max_grace_ms={grace} }}"
        );
        Ok(text.parse()?)
    }
}

/// Makes proposals to one committee and follows their effect.
pub struct Exchange<'a> {
    /// The committee and the exchange's key.
    pub deployment: &'a Deployment,
    /// The view of the committee.
    pub monitor: &'a Monitor,
}

impl Exchange<'_> {
    /// Waits until `node_count` nodes have caught up and the current round is in one of `phases`.
    pub async fn wait_for_committee(&self, node_count: usize, phases: &[Phase]) -> RoundId {
        loop {
            if self.monitor.get_ready_nodes().len() >= node_count
                && let Some(status) = self.monitor.get_round_status()
                && phases.contains(&status.phase)
            {
                return status.round;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the close of `round`, once its manifest is approved and while enough nodes answer.
    pub(super) fn find_close_time(&self, round: RoundId) -> Option<Timestamp> {
        self.monitor
            .get_round_status()
            .filter(|status| status.round == round)?
            .close_time
    }

    /// Proposes `manifest` for `round`, and waits until it is approved.
    pub async fn open_round(&self, round: RoundId, mut manifest: Manifest) -> Result<()> {
        let Deployment {
            committee,
            exchange_key,
            ..
        } = self.deployment;
        manifest.award_key = derive_award_secret(committee, exchange_key, round).get_public_keys();
        let close_time = manifest.close_time;
        self.propose_close(round, Motion::Open(Arc::new(manifest)), close_time)
            .await
    }

    /// Moves the close of `round` to `close_time` or later.
    pub(super) async fn extend_round(&self, round: RoundId, close_time: Timestamp) -> Result<()> {
        self.propose_close(round, Motion::Extend { close_time }, close_time)
            .await
    }

    async fn propose_close(
        &self,
        round: RoundId,
        motion: Motion,
        close_time: Timestamp,
    ) -> Result<()> {
        let Deployment {
            committee,
            exchange_key,
            ..
        } = self.deployment;
        let proposal = SignedProposal::new(committee, exchange_key, Proposal { round, motion });
        let digest = proposal.proposal.get_digest(committee);
        let mut next_attempt = Instant::now();
        while self
            .find_close_time(round)
            .is_none_or(|current| current < close_time)
        {
            let statuses = self.monitor.get_statuses();
            let proposals = statuses.iter().flat_map(|status| &status.proposals);
            let logged = proposals.filter(|logged| logged.digest == digest);
            if let Some(logged) = logged.max_by_key(|logged| logged.objections.len()) {
                if logged.objections.len() > committee.node_count() - committee.threshold() {
                    bail!(
                        "the nodes decline {}: {}",
                        logged.summary,
                        logged.objections[0].reason
                    );
                }
            } else if Instant::now() >= next_attempt {
                // Another load generator's extension can make this one invalid, which is harmless.
                let _ = self.monitor.client().propose(&proposal).await;
                next_attempt = Instant::now() + PROPOSAL_INTERVAL;
            }
            ensure!(
                self.monitor
                    .find_phase_time(round, Phase::Decrypting)
                    .is_none(),
                "round {round} closed before its bids were prepared"
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Waits for the certified terms and keys of `round`, which lack its roster.
    pub async fn wait_for_keys(&self, round: RoundId) -> Result<Arc<VerifiedRound>> {
        self.monitor.wait_for_phase(round, Phase::Bidding).await;
        Ok(self
            .monitor
            .client()
            .wait_for_terms(round, Duration::from_secs(120))
            .await?)
    }
}
