//! Gives some uploads also to a replica of another shard, as an API that routed wrongly would.

use std::time::Duration;

use rand::RngExt;
use tally_history::LogId;
use tally_protocol::api::ApiError;
use tally_protocol::{Answer, Answers, Reason, RoundId, Submission};
use tally_replica::{Driver, Event, Request, RequestId};

use crate::checker::require;
use crate::simulation::Simulation;
use crate::topology::HostId;
use crate::{Promise, Violation};

const PROBABILITY: f64 = 0.25;

impl Simulation<'_> {
    /// `submission` is authentic, and belongs in `own_log`.
    pub(super) fn misroute_submission(&mut self, own_log: LogId, submission: &Submission) {
        let round = submission.header().round;
        let mut logs = LogId::list_submission_logs(self.scenario.get_shard_count(round));
        logs.retain(|log| *log != own_log);
        if logs.is_empty() || !self.random.random_bool(PROBABILITY) {
            return;
        }
        let host = HostId::new(
            logs[self.random.random_range(0..logs.len())],
            self.choose_node(),
        );
        self.carriers.request_count += 1;
        let id = RequestId(self.carriers.request_count);
        self.carriers.misrouted_requests.insert(id, round);
        let event = Event::Request {
            id,
            request: Request::Submit(submission.clone()),
            max_wait: Duration::from_secs(1),
            reports_lag: false,
            age: Duration::ZERO,
            read_delay: Duration::ZERO,
            authentication: None,
        };
        self.queue_event(host, event);
    }

    /// The replica of `round` must not know the carrier. Whatever it signs is invalid in the carrier's shard.
    pub(super) fn check_misrouted_response(
        &mut self,
        host: HostId,
        round: RoundId,
        response: &Result<Answers, ApiError>,
    ) -> Result<(), Violation> {
        let is_in_round = self.hosts[host].replica.as_ref().map(Driver::round) == Some(round);
        let Some(answers) = response.as_ref().ok().filter(|_| is_in_round) else {
            return Ok(());
        };
        let is_unknown = |(_, answer): &(_, Answer)| {
            matches!(
                answer,
                Answer::Unknown | Answer::Refused(Reason::UnknownCarrier | Reason::RoundCancelled)
            )
        };
        require!(
            Promise::P2,
            answers.items.iter().all(is_unknown),
            "node {host} answers a carrier of another shard with {answers:?}"
        );
        *self
            .report
            .case_counts
            .entry("other_shard_refuses_the_carrier")
            .or_default() += 1;
        Ok(())
    }
}
