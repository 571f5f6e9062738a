//! Reads and checks the files that a configuration names.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tally_protocol::api::Alarm;
use tally_protocol::key_file::read_key_file;
use tally_protocol::{
    Committee, Manifest, Member, NodeId, Placement, Placements, PublicKey, RoundId, ShardIndex,
    SignedPlacement, SigningKey,
};

use crate::clock::get_wall_time;
use crate::config::NodeConfig;
use crate::firm::{Firm, load_placement, read_plan_file};
use crate::http::ApiCertificate;
use crate::storage::Storage;

/// A configuration, and the checked content of the files that it names.
pub struct NodeSetup {
    /// The configuration.
    pub config: NodeConfig,
    /// The committee, with the earlier ones that its file or the key directory has.
    pub committee: Committee,
    /// The node's identity on its coordinator, and the machine key on a further machine.
    pub key: SigningKey,
    /// This node's number in the committee.
    pub node: NodeId,
    /// The machines that the configuration lists.
    pub(crate) placement: Placement,
    pub(crate) api_tls: Option<Arc<ApiCertificate>>,
}

impl NodeSetup {
    /// Reads and checks the files that `config` names. It changes nothing, and works beside a
    /// running node.
    pub fn load(config: NodeConfig) -> Result<Self> {
        config.validate()?;
        let committee = config.load_committee()?;
        let chain = Storage::read_chain(&config.key_directory, &committee)?;
        let committee = committee.continue_chain(&chain);
        let key = load_key(&config)?;
        let coordinator = config.coordinator.as_ref();
        let public_key = coordinator.map_or(key.public_key(), |coordinator| coordinator.public_key);
        let node = committee.find_node(&public_key).with_context(|| {
            format!(
                "this node's public key {public_key} is not in {}",
                config.committee.display()
            )
        })?;
        let placement = load_placement(&config)?;
        if coordinator.is_none() {
            Storage::check_owner(
                [&config.key_directory, &config.data_directory],
                &committee,
                &key,
                config.abandoned_round.map(RoundId),
            )?;
            SignedPlacement::new(&key, placement.clone())
                .and_then(|signed| signed.verify(&committee))
                .context("cannot use the configuration's [[machines]]")?;
        }
        let tls_paths = (config.api.tls_certificate.as_ref()).zip(config.api.tls_key.as_ref());
        let api_tls = tls_paths
            .map(|(certificate, key)| ApiCertificate::load(certificate, key))
            .transpose()?;
        Ok(Self {
            config,
            committee,
            key,
            node,
            placement,
            api_tls,
        })
    }

    /// Returns those of `shards` that the stored placement gives to this process, and the others.
    pub fn partition_shards(
        &self,
        shards: impl IntoIterator<Item = ShardIndex>,
    ) -> Result<(Vec<ShardIndex>, Vec<ShardIndex>)> {
        let (placements, _) = read_plan_file(&self.config.key_directory, &self.committee)?;
        let member = self
            .committee
            .get_member(self.node)
            .context("this node is not a member")?;
        let is_local = |shard: &ShardIndex| {
            placements.get_machine(member, *shard).public_key == self.key.public_key()
        };
        Ok(shards.into_iter().partition(is_local))
    }

    /// Returns the addresses that this process dials under `placements`, in a round of any shard count.
    pub fn list_peer_addresses(&self, placements: &Placements) -> BTreeSet<(NodeId, String)> {
        let (membership, key) = ((self.committee.clone(), self.node), self.key.public_key());
        let firm = Firm::new(self.config.clone(), membership, key, placements.clone());
        let (plan, shards) = (firm.get_plan(), (0..Manifest::MAX_SHARDS).map(ShardIndex));
        let own_shards = shards.filter(|shard| firm.get_shard_process(&plan, *shard) == key);
        let mut addresses = BTreeSet::new();
        for log in own_shards
            .map(Some)
            .chain(firm.is_coordinator().then_some(None))
        {
            let peers = self.committee.nodes().difference(self.node.into());
            addresses.extend(
                peers
                    .iter()
                    .map(|peer| (peer, firm.get_endpoint(&plan, peer, log).address)),
            );
        }
        addresses
    }

    /// Returns the slots in this process's directories whose shards another machine runs.
    pub fn list_unused_slots(&self) -> Result<Vec<ShardIndex>> {
        let stored =
            Storage::list_shard_slots(&self.config.key_directory, &self.config.data_directory)?;
        Ok(self.partition_shards(stored)?.1)
    }

    /// Describes each succession key or key share that is exposed, or that the node could not erase.
    pub fn list_key_file_problems(&self) -> Result<Vec<String>> {
        let files = Storage::list_misconfigured_secrets(&self.config.key_directory)?.into_iter();
        Ok(files
            .map(|(path, error)| format!("{}: {error}", path.display()))
            .collect())
    }

    /// Returns why clients refuse the API's certificate, or soon will.
    pub fn find_certificate_alarm(&self) -> Option<Alarm> {
        let keys = (
            self.committee.get_member(self.node)?.public_key,
            self.key.public_key(),
        );
        let entry = find_own_entry(&self.config, &self.committee, keys)?;
        self.api_tls.as_ref()?.find_alarm(&entry, get_wall_time())
    }
}

fn load_key(config: &NodeConfig) -> Result<SigningKey> {
    let Some(coordinator) = &config.coordinator else {
        return Ok(read_key_file(&config.identity_path())?);
    };
    ensure!(
        !config.identity_path().exists(),
        "{} exists, but a machine with a [coordinator] table must not have the identity",
        config.identity_path().display()
    );
    let key = read_key_file(&config.machine_key_path())
        .context("cannot read the machine key, which `tally node create-machine-key` creates")?;
    ensure!(
        key.public_key() != coordinator.public_key,
        "{} has the node's identity; a machine needs a key of its own",
        config.machine_key_path().display()
    );
    Ok(key)
}

/// Returns the member `firm`, with the API's address and certificate of its process `process_key`.
pub(crate) fn find_own_entry(
    config: &NodeConfig,
    committee: &Committee,
    (firm, process_key): (PublicKey, PublicKey),
) -> Option<Member> {
    let member = committee.get_member(committee.find_node(&firm)?)?.clone();
    if firm == process_key {
        return Some(member);
    }
    let (placements, _) = read_plan_file(&config.key_directory, committee).ok()?;
    let mut machines = placements.get_signed(&firm)?.placement.machines.iter();
    let machine = machines
        .find(|machine| machine.public_key == process_key)?
        .clone();
    Some(Member {
        api_url: machine.api_url,
        api_certificate: machine.api_certificate,
        ..member
    })
}
