//! `tally testnet up`.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use tally_protocol::api::Phase;
use tally_protocol::key_file::create_key_file;
use tally_protocol::{Manifest, RoundId, Timestamp};
use tally_testnet::deployment::{COMMITTEE_FILE_NAME, EXCHANGE_KEY_FILE_NAME};
use tally_testnet::get_wall_time_ms;
use tally_testnet::local::{LocalCommittee, LocalOptions, NodeStorage};
use tally_testnet::monitor::Monitor;
use tally_testnet::progress::Progress;
use tally_testnet::replay::{Exchange, LOG_DIRECTORY_NAME, RoundOptions};
use tally_testnet::workload::{GenerateOptions, generate_workload};

use super::run_until_signal;
use crate::exit::ExitStatus;
use crate::output::Output;

const START_TIMEOUT: Duration = Duration::from_secs(300);
const SAMPLE_SIZE: u32 = 20;

/// Start a local committee, and keep it running until Ctrl-C.
#[derive(Args)]
#[command(after_help = "Examples:
  tally testnet up committee
  tally testnet up committee --nodes 4 --rtt-ms 0 --sample-round-s 600")]
pub struct Arguments {
    /// The directory for committee.toml, exchange.key, the nodes and their logs. It must be empty
    /// or absent.
    directory: PathBuf,
    #[command(flatten)]
    local: LocalOptions,
    /// Open a round of 20 lanes that closes after this many seconds, and write the keys of its 20
    /// carriers to the subdirectory `carriers`.
    #[arg(long, value_name = "SECONDS")]
    sample_round_s: Option<u32>,
}

pub(super) fn run(arguments: &Arguments, output: &Output) -> Result<ExitStatus> {
    run_until_signal(run_committee(arguments, output))?;
    Ok(ExitStatus::Success)
}

async fn run_committee(arguments: &Arguments, output: &Output) -> Result<Infallible> {
    let directory = &arguments.directory;
    let storage = NodeStorage::Persistent(directory.clone());
    let local = LocalCommittee::start(
        &arguments.local,
        &[],
        storage,
        &directory.join(LOG_DIRECTORY_NAME),
    )?;
    let committee = &local.deployment().committee;
    let start = async {
        let monitor = Monitor::start(local.direct_committee(), 1, &Progress::default())?;
        let exchange = Exchange {
            deployment: local.deployment(),
            monitor: &monitor,
        };
        let round = exchange
            .wait_for_committee(committee.node_count(), &[Phase::AwaitingManifest])
            .await;
        match arguments.sample_round_s {
            Some(seconds) => open_sample_round(&exchange, round, seconds, directory).await,
            None => Ok(()),
        }
    };
    let wait_for_crash = async {
        loop {
            local
                .check_processes()
                .map_err(|error| ExitStatus::Failed.attach(error))?;
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::select! {
        result = tokio::time::timeout(START_TIMEOUT, start) => result.context("the nodes did not start")??,
        result = wait_for_crash => return result,
    }

    let [committee_file, exchange_key] = [COMMITTEE_FILE_NAME, EXCHANGE_KEY_FILE_NAME]
        .map(|name| directory.join(name).display().to_string());
    let urls: Vec<_> = committee
        .file()
        .members
        .iter()
        .map(|member| &member.api_url)
        .collect();
    let value = serde_json::json!({ "committee": committee_file, "exchange_key": exchange_key, "api_urls": urls });
    output.print_result(&value, || {
        let (node_count, threshold) = (committee.node_count(), committee.threshold());
        format!(
            "{node_count} nodes with threshold {threshold} are running. Ctrl-C stops them.\n\
             Committee file  {committee_file}\nExchange key    {exchange_key}\nAPI of node 1   {}",
            urls[0]
        )
    });
    // From here on, killing a node is the user's experiment, which the others survive.
    std::future::pending().await
}

async fn open_sample_round(
    exchange: &Exchange<'_>,
    round: RoundId,
    seconds: u32,
    directory: &Path,
) -> Result<()> {
    let workload = generate_workload(&GenerateOptions {
        bid_count: SAMPLE_SIZE * SAMPLE_SIZE / 2,
        carrier_count: Some(SAMPLE_SIZE),
        lane_count: SAMPLE_SIZE,
        ..GenerateOptions::default()
    })?;
    let options = RoundOptions::default();
    for id in &workload.carrier_ids {
        let path = directory.join("carriers").join(format!("{id}.key"));
        create_key_file(&path, &options.derive_carrier_key(id))?;
    }
    let close_time = Timestamp(get_wall_time_ms() as u64) + Duration::from_secs(seconds.into());
    exchange
        .open_round(
            round,
            Manifest {
                close_time,
                ..options.create_manifest(&workload, exchange.deployment.get_max_process_count())?
            },
        )
        .await?;
    exchange.wait_for_keys(round).await.map(drop)
}
