//! Extends a committee file with the committees that its nodes report.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, anyhow};
use tally_client::{Client, ClientError};
use tally_protocol::api::ErrorCode;
use tally_protocol::{Committee, Digest, Placements, RoundId};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::exit::ExitStatus;
use crate::files::{CommitteeArgument, write_file};
use crate::network::block_on;
use crate::output::Output;

/// Returns `trusted` with its certified successors, and the predecessors that their nodes agree on.
async fn download_chain(trusted: &Committee) -> anyhow::Result<Committee> {
    let mut chain = trusted.clone();
    loop {
        let reports = match Client::new(chain.clone())?.get_chains().await {
            // The successor's nodes may not have started yet.
            Err(_) if chain.id() != trusted.id() => return Ok(chain),
            result => result?,
        };
        let extended = (reports.iter())
            .try_fold(chain.clone(), |chain, served| {
                chain.adopt_successors(served)
            })
            .map_err(|error| ExitStatus::Failed.attach(error))?;
        if extended.id() == chain.id() {
            return Ok(chain.adopt_predecessors(&reports));
        }
        chain = extended;
    }
}

/// Fails unless `chain` keeps what the user trusts, or the user accepts it.
fn confirm_changes(
    chain: &Committee,
    trusted: &Committee,
    accepted: Option<Digest>,
    output: &Output,
) -> anyhow::Result<()> {
    let (changes, id) = (chain.list_trust_changes(trusted).join("; "), chain.id());
    if let Some(accepted) = accepted {
        let error = || anyhow!("the latest certified fingerprint is {id}, not {accepted}");
        // Without any new successor, the nodes may still certify the accepted one.
        let status = match id == trusted.id() && chain.find_committee(&accepted).is_none() {
            true => ExitStatus::Unavailable,
            false => ExitStatus::Failed,
        };
        return (accepted == *id)
            .then_some(())
            .ok_or_else(|| status.attach(error()));
    }
    let summary = format!("the committee has certified a successor, but {changes}");
    let question =
        format!("Warning: {summary}.\nHas the exchange confirmed the fingerprint {id} to you?");
    if changes.is_empty() || output.ask_confirmation(&question) == Some(true) {
        return Ok(());
    }
    Err(ExitStatus::Failed.attach(anyhow!(
        "{summary}. If the exchange confirms this fingerprint, run `tally committee update --accept {id}`"
    )))
}

/// Extends the committee file, and returns its chain.
pub fn update_file(
    argument: &CommitteeArgument,
    accepted: Option<Digest>,
    output: &Output,
) -> anyhow::Result<Committee> {
    let trusted = argument.load()?;
    let chain = block_on(download_chain(&trusted))?;
    confirm_changes(&chain, &trusted, accepted, output)?;
    if chain.list_chain().count() > trusted.list_chain().count() {
        write_file(&argument.path, |file| {
            file.write_all(chain.to_toml().as_bytes())
        })
        .context("the committee has changed, and --committee must name a writable file")?;
        output.print_message(&format!(
            "Updated {}: it covers the rounds from {} on, and its fingerprint is {}.",
            argument.path.display(),
            chain.get_earliest_round(),
            chain.id()
        ));
    }
    Ok(chain)
}

/// Adds the firms' latest placements to the committee file, whose content is `chain`.
pub fn update_placements(
    argument: &CommitteeArgument,
    chain: Committee,
    output: &Output,
) -> anyhow::Result<Committee> {
    let download = async { Ok(Client::new(chain.clone())?.download_placements().await?) };
    // A successor's nodes may not have started yet.
    let placements = block_on(download).ok();
    let Some(placements) = placements.filter(|new| *new != Placements::from_hints(&chain)) else {
        return Ok(chain);
    };
    let chain = chain.with_placement_hints(placements.encode());
    write_file(&argument.path, |file| {
        file.write_all(chain.to_toml().as_bytes())
    })
    .context("the firms' machines have changed, and --committee must name a writable file")?;
    output.print_message(&format!(
        "Updated {}: it lists the machines of {} firms.",
        argument.path.display(),
        placements.iter().count()
    ));
    Ok(chain)
}

/// Returns whether a node of `committee` promptly reports that it runs another one.
fn has_node_of_other_committee(committee: &Committee) -> bool {
    const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

    let search = async {
        let (client, mut requests) = (Client::new(committee.clone())?, JoinSet::new());
        for node in committee.nodes().iter() {
            let client = client.clone();
            requests.spawn(async move { timeout(STATUS_TIMEOUT, client.get_status(node)).await });
        }
        let mut errors =
            (requests.join_all().await.into_iter()).filter_map(|result| result.ok()?.err());
        Ok(errors.any(|error| error.code() == Some(ErrorCode::OtherCommittee)))
    };
    block_on(search).unwrap_or(false)
}

/// Calls `run_command`, and calls it again after it has failed for lack of a committee that its file
/// has gained since. The nodes supply that, unless another command has updated the file meanwhile.
pub fn run_with_updates(
    matches: &clap::ArgMatches,
    output: &Output,
    run_command: impl Fn() -> anyhow::Result<ExitStatus>,
) -> anyhow::Result<ExitStatus> {
    let levels = std::iter::successors(Some(matches), |level| Some(level.subcommand()?.1));
    let matches = levels.last().unwrap_or(matches);
    let path: Option<&PathBuf> = matches.try_get_one("committee").ok().flatten();
    // A pipe can be read only once.
    let Some(path) = path.filter(|path| path.is_file()).cloned() else {
        return run_command();
    };
    let argument = CommitteeArgument { path };
    let round = matches.try_get_one("round").ok().flatten().copied();
    loop {
        let (used, error) = match (argument.load(), run_command()) {
            (Ok(used), Err(error)) => (used, error),
            (_, result) => return result,
        };
        let code = ExitStatus::find_cause(&error).and_then(ClientError::code);
        let is_earlier_round = round.is_some_and(|id| RoundId(id) < used.get_earliest_round());
        // A command that names its round needs no status, and too few of its nodes may have stayed.
        let is_unreachable = round.is_some()
            && matches!(
                ExitStatus::find_cause(&error),
                Some(ClientError::Unavailable { .. })
            );
        if code != Some(ErrorCode::OtherCommittee)
            && !is_earlier_round
            && !(is_unreachable && has_node_of_other_committee(&used))
        {
            return Err(error);
        }
        let is_new = |chain: &Committee| {
            chain.id() != used.id() || chain.list_chain().count() > used.list_chain().count()
        };
        if !argument.load().is_ok_and(|chain| is_new(&chain)) {
            match update_file(&argument, None, output) {
                Ok(chain) if is_new(&chain) => {}
                Err(cause) if ExitStatus::find_cause::<ClientError>(&cause).is_none() => {
                    return Err(cause);
                }
                _ => return Err(error),
            }
        }
    }
}
