//! Copies the plan and the reports between a coordinator and one further machine.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};
use tally_protocol::encoding::{decode_versioned, encode_versioned};
use tally_protocol::{Manifest, Placements, PublicKey, RoundId, ShardIndex, SigningKey};
use tally_replica::{ControlReport, ShardReport};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::MissedTickBehavior;
use zeroize::Zeroizing;

use super::frames::{keep_alive_until, read_frame, write_frame};
use crate::api::Api;
use crate::backfill::{Inventory, list_ended_rounds};
use crate::firm::assignment::write_plan_file;
use crate::firm::{Firm, Plan};
use crate::machine_status::describe_process;
use crate::network::{run_blocking, run_sized_work};

const REPORT_FRAME: u8 = 0;
const PLAN_FRAME: u8 = 1;
const STATUS_FRAME: u8 = 2;
const ENDED_ROUNDS_FRAME: u8 = 3;
const STATUS_INTERVAL: Duration = Duration::from_secs(1);

/// A [`Plan`] for one machine.
#[derive(BorshSerialize, BorshDeserialize)]
struct PlanMessage {
    placements: Vec<u8>,
    is_confirmed: bool,
    slot_count: u8,
    round: RoundId,
    key_seeds: Vec<(ShardIndex, [u8; 32])>,
}

impl PlanMessage {
    /// Keeps the keys of the shards of `machine`, and never the identity.
    fn new(firm: &Firm, plan: &Plan, machine: PublicKey) -> Self {
        let keys = plan.keys.iter().filter(|(shard, key)| {
            firm.get_shard_process(plan, **shard) == machine && key.public_key() != firm.process_key
        });
        Self {
            placements: plan.placements.encode(),
            is_confirmed: plan.is_confirmed,
            slot_count: plan.slot_count,
            round: plan.round,
            key_seeds: keys.map(|(shard, key)| (*shard, *key.as_seed())).collect(),
        }
    }
}

pub(super) async fn send_to_machine(
    firm: &Firm,
    inventory: &Inventory,
    machine: PublicKey,
    mut writer: impl AsyncWrite + Unpin,
) -> Result<Infallible> {
    let (mut plans, mut reports) = (firm.plan.subscribe(), firm.control_report.subscribe());
    let (mut sent_report, mut sent_rounds) = (None, None);
    plans.mark_changed();
    reports.mark_changed();
    loop {
        let is_plan = keep_alive_until(&mut writer, async {
            tokio::select! {
                biased;
                _ = plans.changed() => true,
                _ = reports.changed() => false,
            }
        });
        if is_plan.await? {
            let message = PlanMessage::new(firm, &firm.get_plan(), machine);
            let bytes = Zeroizing::new(encode_versioned(&message));
            write_frame(&mut writer, PLAN_FRAME, &[bytes]).await?;
            continue;
        }
        let report = firm.get_control_report();
        // They precede the report of the next round, so that no status lacks the previous one.
        let rounds = list_ended_rounds(inventory);
        if sent_rounds.as_ref() != Some(&rounds) {
            write_frame(
                &mut writer,
                ENDED_ROUNDS_FRAME,
                &[serde_json::to_vec(&rounds)?],
            )
            .await?;
            sent_rounds = Some(rounds);
        }
        // The default report says that the control log's host has not started.
        if report != ControlReport::default() {
            let (current, previous) = (report.clone(), sent_report.replace(report));
            let encode = run_blocking(move || current.encode(previous.as_ref()));
            let parts = keep_alive_until(&mut writer, encode).await?;
            write_frame(&mut writer, REPORT_FRAME, &parts).await?;
        }
    }
}

pub(super) async fn receive_from_coordinator(
    firm: &Arc<Firm>,
    mut reader: impl AsyncRead + Unpin,
) -> Result<Infallible> {
    let (mut previous, backend) = (None::<ControlReport>, firm.config.get_backend()?);
    loop {
        match read_frame(&mut reader, || ControlReport::MAX_SIZE).await? {
            (REPORT_FRAME, bytes) => {
                let (committee, size) = (firm.committee.clone(), bytes.len());
                let decode =
                    move || ControlReport::decode(bytes, previous.as_ref(), &committee, backend);
                let report = run_sized_work(size, decode).await?;
                previous = Some(report.clone());
                firm.publish_control_report(report);
            }
            (ENDED_ROUNDS_FRAME, bytes) => {
                *firm.ended_rounds.lock() = Some(serde_json::from_slice(&bytes)?)
            }
            (PLAN_FRAME, bytes) => {
                let (adopter, message) = (firm.clone(), decode_versioned(&bytes)?);
                run_blocking(move || adopt_plan(&adopter, &message)).await?;
                let coordinator = firm.get_member(firm.node).public_key;
                if firm.links.lock().insert(coordinator, None).is_none() {
                    tracing::info!("connected to the coordinator");
                }
            }
            (kind, _) => bail!("a frame has the unknown kind {kind}"),
        }
    }
}

/// A machine keeps the placements that a coordinator with an empty disk does not have yet.
fn adopt_plan(firm: &Firm, message: &PlanMessage) -> Result<()> {
    let mut placements = Placements::clone(&firm.get_plan().placements);
    if placements.merge(&firm.committee, &message.placements)? {
        write_plan_file(&firm.config.key_directory, &placements, None)?;
    }
    let seeds = message.key_seeds.iter();
    firm.publish_plan(Plan {
        placements: Arc::new(placements),
        is_confirmed: message.is_confirmed,
        slot_count: message.slot_count,
        round: message.round,
        keys: seeds
            .map(|(shard, seed)| (*shard, SigningKey::from_seed(seed)))
            .collect(),
    });
    Ok(())
}

pub(super) async fn send_to_coordinator(
    api: &Api,
    mut writer: impl AsyncWrite + Unpin,
) -> Result<Infallible> {
    let (mut reports, mut sent_reports) = (api.firm.shard_reports.subscribe(), BTreeMap::new());
    let mut ticks = tokio::time::interval(STATUS_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    reports.mark_changed();
    loop {
        tokio::select! {
            _ = ticks.tick() => {
                let json = serde_json::to_vec(&describe_process(api))?;
                write_frame(&mut writer, STATUS_FRAME, &[json]).await?;
                continue;
            }
            _ = reports.changed() => {}
        }
        let control = api.firm.get_control_report();
        for (shard, mut report) in api.firm.get_shard_reports() {
            report.omit_early_summaries(&control);
            let previous = sent_reports.insert(shard, report.clone());
            if previous.as_ref() != Some(&report) {
                let mut parts = report.encode(previous.as_ref());
                parts.insert(0, Bytes::from(vec![shard.0]));
                write_frame(&mut writer, REPORT_FRAME, &parts).await?;
            }
        }
    }
}

pub(super) async fn receive_from_machine(
    firm: &Firm,
    machine: PublicKey,
    mut reader: impl AsyncRead + Unpin,
) -> Result<Infallible> {
    let mut reports = BTreeMap::<ShardIndex, ShardReport>::new();
    let mut skipped_shards = BTreeSet::new();
    loop {
        let get_max_size = || ShardReport::get_max_size(&firm.get_control_report());
        match read_frame(&mut reader, get_max_size).await? {
            (REPORT_FRAME, mut bytes) => {
                let (shard, size) = (ShardIndex(bytes.try_get_u8()?), bytes.len());
                let previous = reports.remove(&shard);
                if shard.0 >= Manifest::MAX_SHARDS
                    || firm.get_shard_process(&firm.get_plan(), shard) != machine
                {
                    skipped_shards.insert(shard);
                    continue;
                }
                // A report omits the parts of the previous one, so only a new connection can resume them.
                ensure!(
                    !skipped_shards.contains(&shard),
                    "shard {shard} has returned to this machine"
                );
                let decode = move || ShardReport::decode(bytes, previous.as_ref());
                let report = run_sized_work(size, decode).await?;
                reports.insert(shard, report.clone());
                firm.publish_shard_report(shard, report);
            }
            (STATUS_FRAME, bytes) => {
                let status = serde_json::from_slice(&bytes)?;
                firm.links.lock().insert(machine, Some(status));
            }
            (kind, _) => bail!("a frame has the unknown kind {kind}"),
        }
    }
}
