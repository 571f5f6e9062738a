//! Follows the committee for all carriers, also to a successor.

use std::sync::Arc;
use std::time::Duration;

use tally_client::{Client, ClientError, Profile, RoundStatus};
use tally_protocol::LaneIndex;
use tally_protocol::api::Phase;

use super::{Service, lock_mutex};
use crate::carrier::send_time::CommitteeClock;
use crate::committee::update_file;
use crate::files::CommitteeArgument;

/// How often the committee's clock is read while the status does not change.
const CLOCK_INTERVAL: Duration = Duration::from_secs(60);
/// The time until the next attempt to get a round's terms, or the successor's committee file.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// What the service knows about the committee.
#[derive(Clone, Default)]
pub struct CommitteeView {
    /// The last status, which stays during an outage.
    pub status: Option<RoundStatus>,
    pub withdrawn_lanes: Vec<LaneIndex>,
    pub clock: CommitteeClock,
}

/// Publishes each status of the committee of `client`, until an error is final.
fn follow_committee(service: &Arc<Service>, client: &Client) -> ClientError {
    let mut watcher = client.create_watcher();
    watcher.set_has_unsent_bids(true);
    watcher.set_has_undeclared_bids(true);
    watcher.confirm_status();
    let (mut known, mut watched_round, mut timeout) = (None, None, CLOCK_INTERVAL);
    loop {
        let wait = watcher.wait_until(|status| Some(status) != known);
        match (service.runtime).block_on(async { tokio::time::timeout(timeout, wait).await }) {
            Ok(Ok(status)) => known = Some(status),
            Ok(Err(error)) if error.is_final(client.committee()) => return error,
            Ok(Err(error)) => service.output.print_message(&format!("Warning: {error}.")),
            Err(_) => {}
        }
        let Some(status) = known else { continue };
        service.view.send_replace(CommitteeView {
            status: known,
            withdrawn_lanes: watcher.list_withdrawn_lanes(),
            clock: CommitteeClock::new(&watcher),
        });
        timeout = CLOCK_INTERVAL;
        let has_terms = (Phase::Bidding..Phase::Cancelled).contains(&status.phase);
        if has_terms && watched_round != Some(status.round) {
            match service.load_round(status.round) {
                Ok(round) => {
                    watcher.add_round(round.get_terms());
                    watched_round = Some(status.round);
                    if round.get_terms().shard_count().get() > 1 {
                        service.runtime.block_on(client.reload_placements());
                    }
                }
                Err(error) => {
                    service
                        .output
                        .print_message(&format!("Warning: {error:#}."));
                    timeout = RETRY_INTERVAL;
                }
            }
        }
    }
}

/// Extends the committee file, and returns whether the service now uses a successor.
fn adopt_successor(service: &Service, committee: &CommitteeArgument) -> anyhow::Result<bool> {
    let chain = update_file(committee, None, &service.output)?;
    let is_new = chain.id() != service.get_client().committee().id();
    if is_new {
        *lock_mutex(&service.client) = Client::with_profile(chain, Profile::Pooled)?;
    }
    Ok(is_new)
}

/// Starts the thread that keeps the service's view current.
pub fn start(service: Arc<Service>, committee: CommitteeArgument) -> std::io::Result<()> {
    let run_monitor = move || {
        loop {
            let error = follow_committee(&service, &service.get_client());
            let message = match adopt_successor(&service, &committee) {
                Ok(true) => continue,
                Ok(false) => format!("Warning: {error}."),
                Err(error) => format!("Warning: {error:#}."),
            };
            service.output.print_message(&message);
            std::thread::sleep(RETRY_INTERVAL);
        }
    };
    std::thread::Builder::new()
        .name("monitor".to_owned())
        .spawn(run_monitor)
        .map(drop)
}
