//! How far a session's round is, and whether it was cancelled.

use std::time::Duration;

use anyhow::anyhow;
use tally_client::{ClientError, KnownSummaries, RoundStatus, SummaryLookup};
use tally_protocol::api::Phase;
use tally_protocol::{LaneIndex, LaneSummary, ResultOverview, Timestamp, get_wall_time};

use super::ending::{Ending, check_ending, describe_saved_ending, fetch_ending, is_abandonment};
use super::session::Session;
use crate::exit::ExitStatus;
use crate::network::attach_status;
use crate::output::Output;
use crate::round::describe_phase;
use crate::time::format_time;

impl Session {
    /// Returns the committee's state, if enough nodes answer.
    pub fn get_committee_status(&self) -> Option<RoundStatus> {
        (self.status).or_else(|| self.runtime.block_on(self.client.get_current_round()).ok())
    }

    /// Replaces the status by what a weak quorum says now, or by none if too few nodes answer.
    pub fn refresh_status(&mut self) -> anyhow::Result<()> {
        self.status = match self.runtime.block_on(self.client.get_current_round()) {
            Err(error) if error.is_final(self.client.committee()) => {
                return Err(attach_status(error));
            }
            result => result.ok(),
        };
        Ok(())
    }

    /// Returns `false` once a weak quorum says that the round has ended, or a successor runs.
    pub fn may_be_running(&self) -> bool {
        self.may_have_status(|status| status.round <= self.round.id())
    }

    /// Returns `false` once a weak quorum says that the round has reached `phase`, or a successor runs.
    pub fn may_precede(&self, phase: Phase) -> bool {
        self.may_have_status(|status| (status.round, status.phase) < (self.round.id(), phase))
    }

    fn may_have_status(&self, is_expected: impl Fn(RoundStatus) -> bool) -> bool {
        match self.runtime.block_on(self.client.get_current_round()) {
            Ok(status) => is_expected(status),
            Err(error) => !error.is_final(self.client.committee()),
        }
    }

    /// Returns, for example, `takes bids until ...` if the session's round is the current one.
    pub fn describe_current_phase(&self) -> Option<String> {
        let status = self.get_committee_status()?;
        let is_overdue = status.phase == Phase::Claiming
            && (status.claim_deadline).is_some_and(|time| time < get_wall_time());
        (status.round == self.round.id()).then(|| match is_overdue {
            true => format!(
                "{}, plus any time without a quorum",
                describe_phase(&status)
            ),
            false => describe_phase(&status),
        })
    }

    /// Returns whether the round was cancelled, if its certified ending or the nodes' report of that is saved.
    pub fn read_cancellation(&self) -> Option<bool> {
        let is_reported = || self.directory.has_cancellation_report(&self.round);
        (self.read_certified_cancellation()).or_else(|| is_reported().then_some(true))
    }

    fn read_certified_cancellation(&self) -> Option<bool> {
        let bytes = self.directory.read_ending(&self.round)?;
        check_ending(self.client.committee(), self.round.id(), &bytes).ok()
    }

    /// Returns the predicate of a sentence about the cancelled round, from its saved ending.
    pub fn describe_ending(&self) -> String {
        let bytes = self.directory.read_ending(&self.round).unwrap_or_default();
        describe_saved_ending(self.client.committee(), self.round.id(), &bytes)
    }

    /// Returns whether the round was cancelled, unless too few nodes answer.
    pub fn fetch_cancellation(&self) -> Option<bool> {
        self.read_certified_cancellation().or_else(|| {
            let ending = (self.runtime).block_on(fetch_ending(&self.client, self.round.id()));
            // The files are only a cache for offline use. Only a certified ending overrules a report.
            match &ending {
                Some(Ending {
                    document: Some(bytes),
                    is_cancelled,
                }) => {
                    _ = self.directory.save_ending(&self.round, bytes);
                    Some(*is_cancelled)
                }
                Some(Ending {
                    is_cancelled: true, ..
                }) => {
                    _ = self.directory.save_cancellation_report(&self.round);
                    Some(true)
                }
                _ => self.read_cancellation().or(ending.map(|_| false)),
            }
        })
    }

    /// Fails if `error`, of a request that followed the result, shows that the round was abandoned.
    pub fn check_not_abandoned(&self, error: &ClientError) -> anyhow::Result<()> {
        if is_abandonment(self.client.committee(), error) {
            _ = self.directory.save_cancellation_report(&self.round);
            return Err(ExitStatus::Failed.attach(anyhow!(
                "round {} was cancelled: its committee abandoned it after the result, so it has no awards",
                self.round.id()
            )));
        }
        Ok(())
    }

    /// Returns the certified result of every lane, or an error that says why there is none.
    pub fn get_summaries(&self) -> anyhow::Result<Vec<LaneSummary>> {
        let (client, cache) = (&self.client, &self.result_cache.summaries);
        if let Some(summaries) = cache.get() {
            return Ok(summaries.clone());
        }
        let result = self
            .runtime
            .block_on(client.get_lane_summaries(&self.round));
        let result = result.inspect(|summaries| _ = cache.set(summaries.clone()));
        result.map_err(|error| self.explain_missing_result(error))
    }

    /// Does [`Self::get_summaries`] for only `lanes`, which in a large round is a far smaller download.
    pub fn get_own_summaries(
        &self,
        lanes: impl IntoIterator<Item = LaneIndex>,
    ) -> anyhow::Result<KnownSummaries> {
        let (lanes, cache) = (Vec::from_iter(lanes), &self.result_cache);
        let select_lanes = |known: &dyn SummaryLookup| {
            let get_entry = |lane: &LaneIndex| Some((*lane, *known.get_summary(*lane)?));
            lanes
                .iter()
                .map(get_entry)
                .collect::<Option<KnownSummaries>>()
        };
        let cached = (cache.summaries.get().and_then(|all| select_lanes(all)))
            .or_else(|| select_lanes(cache.own_summaries.get()?));
        if let Some(summaries) = cached {
            return Ok(summaries);
        }
        let request = self.client.get_own_summaries(&self.round, &lanes);
        let result = self.runtime.block_on(request);
        let result = result.inspect(|summaries| _ = cache.own_summaries.set(summaries.clone()));
        result.map_err(|error| self.explain_missing_result(error))
    }

    fn explain_missing_result(&self, error: ClientError) -> anyhow::Error {
        let round = self.round.id();
        if self.fetch_cancellation() == Some(true) {
            let ending = self.describe_ending();
            return ExitStatus::Failed
                .attach(anyhow!("round {round} {ending}, so it has no result"));
        }
        match self.describe_current_phase() {
            Some(phase) => ExitStatus::Unavailable
                .attach(anyhow!("round {round} has no result yet: it {phase}")),
            None => attach_status(error),
        }
    }

    /// Returns the certified result without its curves.
    pub fn get_overview(&self) -> anyhow::Result<ResultOverview> {
        let cache = &self.result_cache.overview;
        if let Some(overview) = cache.get() {
            return Ok(overview.clone());
        }
        let request = self.client.get_result_overview(&self.round);
        let overview = self.runtime.block_on(request).map_err(attach_status)?;
        Ok(cache.get_or_init(|| overview).clone())
    }

    /// Waits until the round has a result or has ended, or `timeout` passes.
    pub fn wait_for_result(&mut self, timeout: Duration, output: &Output) -> anyhow::Result<()> {
        let _progress = output.start_progress("Waiting for the result");
        let mut watcher = self.client.create_watcher();
        watcher.add_round(&self.round);
        watcher.set_has_undeclared_bids(true);
        let milestone = (self.round.id(), Phase::Claiming);
        let wait = async {
            loop {
                match (watcher.wait_until(|status| (status.round, status.phase) >= milestone)).await
                {
                    // An outage of the committee may end before the timeout.
                    Err(error) if !error.is_final(self.client.committee()) => {
                        if self
                            .client
                            .get_own_summaries(&self.round, &[])
                            .await
                            .is_ok()
                        {
                            return Ok(());
                        }
                    }
                    result => return result.map(drop),
                }
            }
        };
        let result = (self.runtime).block_on(async { tokio::time::timeout(timeout, wait).await });
        self.status = None;
        result.unwrap_or(Ok(())).map_err(attach_status)
    }
}

/// Returns the close with extensions if the committee was asked, and otherwise the original one.
pub(super) fn get_close_time(session: &Session) -> Timestamp {
    session
        .status
        .filter(|_| session.is_current())
        .and_then(|status| status.close_time)
        .unwrap_or(session.round.manifest().close_time)
}

pub(super) fn describe_close(session: &Session) -> String {
    let close_time = format_time(get_close_time(session));
    match session.status.map(|status| status.phase) {
        Some(Phase::KeyGeneration | Phase::Bidding) => format!("Bidding closes {close_time}."),
        Some(Phase::Cancelled) => "The round is cancelled.".to_owned(),
        Some(Phase::Closing) if session.status.is_some_and(|status| status.is_held) => format!(
            "Bidding closed {close_time}, but the round is held: a new bid counts only if the exchange extends it."
        ),
        Some(_) => format!("Bidding closed {close_time}; new bids are refused."),
        None => format!("The close is {close_time}, unless the round was extended."),
    }
}
