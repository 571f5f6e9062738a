//! What a host does between rounds: the control log opens the next one, and a slot waits for one that uses it.

use std::sync::Arc;

use anyhow::{Result, ensure};
use tally_protocol::api::Phase;
use tally_protocol::{NodeId, RoundId, ShardIndex, SigningKey, VerifiedRound};
use tally_replica::{Config, ControlReport, Envelope, Event, Message, Replica, ShardReplica};

use super::{Host, MAX_SLEEP};
use crate::api::Api;
use crate::clock::get_now;
use crate::inbox::Input;
use crate::memory::release_thread_memory;
use crate::storage::PlanScope;
use crate::storage::Storage;
use crate::workers::SYSTEM_RNG;

/// Makes the current round of `storage`, which has no replica, that of the coordinator.
fn follow_coordinator(storage: &Storage, report: &ControlReport) -> Result<()> {
    if let Some(checkpoint) = report.checkpoint()
        && storage.get_checkpoint(checkpoint.statement.round).is_none()
    {
        storage.end_round(checkpoint.clone(), get_now().wall)?;
    }
    storage.skip_to_round(report.round_id());
    Ok(())
}

/// Runs the main thread of a further machine, which has no control log, until the process is stopped.
pub(crate) fn run_machine(api: &Api) -> Result<()> {
    let mut inputs = Vec::new();
    loop {
        release_thread_memory();
        api.inbox.take_inputs(MAX_SLEEP, &mut inputs);
        for input in inputs.drain(..) {
            if let Input::Stop(result) = input {
                return result;
            }
        }
        let report = api.firm.get_control_report();
        follow_coordinator(&api.storage, &report)?;
        let status = report
            .status()
            .filter(|status| status.phase <= Phase::Decrypting);
        *api.inventory.pending_close.lock() = status.and_then(|status| status.close_time);
    }
}

impl Host {
    fn create_config(&self, identity: SigningKey) -> Result<Config> {
        let config = &self.firm.config;
        Ok(Config {
            committee: self.firm.committee.clone().without_chain(),
            has_machines: !config.machines.is_empty(),
            identity,
            policy: config.policy.clone(),
            limits: config.limits.clone(),
            worker_count: self.workers.get_worker_count(),
            backend: config.get_backend()?,
        })
    }

    /// Runs the control log of one round after another, until the node is stopped or fails.
    pub fn run_control(self, identity: SigningKey) -> Result<()> {
        let config = self.create_config(identity)?;
        let create_driver =
            |stored| Replica::new(config.clone(), stored, Box::new(SYSTEM_RNG), get_now()).into();
        while let Some(checkpoint) = self.run_round(&config, create_driver)? {
            self.log.storage.end_round(checkpoint, get_now().wall)?;
        }
        Ok(())
    }

    /// Runs each round that uses `shard`, until the slot is stopped or fails.
    pub fn run_shard(self, shard: ShardIndex) -> Result<()> {
        let mut resumed = self.load_open_round()?;
        loop {
            let Some((round, key)) = self.wait_for_round(shard, resumed.take())? else {
                return Ok(());
            };
            let signer = round
                .get_shard_committee(shard)
                .find_node(&key.public_key());
            ensure!(
                signer == Some(self.firm.node),
                "the signing key of round {} is not the one that the round's keys list",
                round.id()
            );
            self.log.storage.store_shard_key(round.id(), &key)?;
            if self.firm.shards.find_round(round.id()).is_none()
                && self.firm.get_control_report().round_id() <= round.id()
            {
                self.firm.shards.set_round(Some(round.clone()));
            }
            let (mut config, plan) = (self.create_config(key)?, self.firm.get_plan());
            let is_local =
                |shard: &_| self.firm.get_shard_process(&plan, *shard) == self.firm.process_key;
            config.limits.max_cached_bytes /= round.list_shards().filter(is_local).count().max(1);
            let create_driver = |stored| {
                let rng = Box::new(SYSTEM_RNG);
                ShardReplica::new(config.clone(), round, shard, stored, rng, get_now()).into()
            };
            let Some(checkpoint) = self.run_round(&config, create_driver)? else {
                return Ok(());
            };
            self.log.storage.end_round(checkpoint, get_now().wall)?;
            self.log.authenticator.set_round(None);
            *self.log.status.lock() = None;
            *self.log.inventory.pending_close.lock() = None;
        }
    }

    /// Returns the round that an earlier run left open, with its key, so that no coordinator is needed.
    fn load_open_round(&self) -> Result<Option<(Arc<VerifiedRound>, SigningKey)>> {
        let (storage, firm) = (&self.log.storage, &self.firm);
        let round = storage.get_current_round();
        let Some(key) = storage.read_shard_key(round)? else {
            return Ok(None);
        };
        let certified = storage
            .read_archive_plan(round, PlanScope::Head)?
            .and_then(|plan| plan.round);
        let round = certified.and_then(|certified| {
            VerifiedRound::new(&firm.committee.clone().without_chain(), certified).ok()
        });
        let backend = firm.config.get_backend()?;
        Ok(round.map(|round| (Arc::new(round.with_backend(backend)), key)))
    }

    /// Serves ended rounds until there is one to run. Returns `None` if the slot was stopped.
    fn wait_for_round(
        &self,
        shard: ShardIndex,
        mut resumed: Option<(Arc<VerifiedRound>, SigningKey)>,
    ) -> Result<Option<(Arc<VerifiedRound>, SigningKey)>> {
        let (storage, mut inputs) = (&self.log.storage, Vec::new());
        loop {
            let (report, plan) = (self.firm.get_control_report(), self.firm.get_plan());
            follow_coordinator(storage, &report)?;
            let key = plan.keys.get(&shard).filter(|_| {
                plan.round == report.round_id()
                    && self.firm.get_shard_process(&plan, shard) == self.firm.process_key
            });
            let granted = report
                .find_shard_round(shard, &[])
                .cloned()
                .zip(key.cloned());
            let mut candidates = granted.into_iter().chain(resumed.take());
            if let Some(start) =
                candidates.find(|(round, _)| round.id() == storage.get_current_round())
            {
                return Ok(Some(start));
            }
            release_thread_memory();
            self.log.inbox.take_inputs(MAX_SLEEP, &mut inputs);
            // Dropping a client's request or a call tells its sender to retry.
            for input in inputs.drain(..) {
                match input {
                    Input::Stop(result) => return result.map(|()| None),
                    Input::Peer(event, _permit) => {
                        if let Some(Event::Message(peer, envelope)) = self.filter_peer_event(event)
                            && matches!(envelope.message, Message::Heartbeat(_))
                        {
                            self.send_checkpoint(peer, envelope.round);
                        }
                    }
                    _ => {}
                }
            }
        }
    }

    /// Tells a `peer` that is still in `peer_round` of its end, since its own coordinator may be down.
    fn send_checkpoint(&self, peer: NodeId, peer_round: RoundId) {
        let storage = &self.log.storage;
        if let Some(last) = storage.list_checkpoints(1).pop()
            && last.round >= peer_round
            && let Some(certificate) = storage.get_checkpoint(last.round)
        {
            let (round, message) = (
                storage.get_current_round(),
                Message::Checkpoint(certificate),
            );
            self.log
                .transport
                .send(peer.into(), &Envelope { round, message });
        }
    }
}
