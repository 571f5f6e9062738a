//! Answers status requests from the replica's status and its certificate, as `tally-node` does.

use std::time::Duration;

use tally_client::Response;
use tally_protocol::RoundStatus;
use tally_protocol::api::{ApiError, ErrorCode, NodeStatus};
use tally_replica::RequestId;

use super::CarrierTask;
use super::api::Output;
use crate::simulation::Simulation;
use crate::topology::HostId;

/// How often the status is compared while clients wait for it to change.
const WATCH_INTERVAL: Duration = Duration::from_millis(50);

struct StatusPoll {
    id: RequestId,
    /// The certified tag that the client knows.
    since: String,
    ends_at: Duration,
}

/// The status requests that one host has not answered.
#[derive(Default)]
pub(super) struct StatusPolls {
    polls: Vec<StatusPoll>,
    /// The latest certificate of any round, and the tag of its status.
    certificate: Option<String>,
    tag: Option<String>,
    check_time: Option<Duration>,
}

impl Simulation<'_> {
    fn get_status_polls(&mut self, host: HostId) -> &mut StatusPolls {
        let api = self.carriers.get_api(self.scenario.get_machine(host));
        api.status_polls.entry(host).or_default()
    }

    /// A shard's host without a replica has the status of its coordinator.
    fn get_served_status(&self, host: HostId) -> Option<NodeStatus> {
        match &self.hosts[host].replica {
            Some(replica) => Some(replica.get_status()),
            None => self.seams.get(&host)?.control_report()?.status().cloned(),
        }
    }

    /// Answers request `id` after `wait`, or once the certified tag differs from `since`.
    pub(super) fn serve_status(
        &mut self,
        host: HostId,
        id: RequestId,
        since: String,
        wait: Duration,
    ) {
        let ends_at = self.now() + wait;
        let polls = &mut self.get_status_polls(host).polls;
        polls.push(StatusPoll { id, since, ends_at });
        self.answer_status_polls(host);
    }

    pub(super) fn check_status(&mut self, host: HostId) {
        let (now, state) = (self.now(), self.get_status_polls(host));
        if state.check_time.take_if(|time| *time == now).is_some() {
            self.answer_status_polls(host);
        }
    }

    fn answer_status_polls(&mut self, host: HostId) {
        let now = self.now();
        let Some(status) = self.get_served_status(host) else {
            for poll in std::mem::take(&mut self.get_status_polls(host).polls) {
                let error =
                    ApiError::new(ErrorCode::NotAvailable, "the coordinator has not reported");
                self.queue_output(poll.id, Output::Response(Response::Error(error)));
            }
            return;
        };
        self.checker.observe_status(&self.hosts[host], &status);
        let state = self.get_status_polls(host);
        if status.certificate.is_some() && status.certificate != state.certificate {
            state.certificate.clone_from(&status.certificate);
            let certified = status
                .get_certificate()
                .and_then(|signed| signed.get_status());
            state.tag = certified.map(RoundStatus::get_certified_tag);
        }
        let is_due = |poll: &mut StatusPoll| {
            now >= poll.ends_at || state.tag.as_ref().is_some_and(|tag| *tag != poll.since)
        };
        let due_polls = Vec::from_iter(state.polls.extract_if(.., is_due));
        if !state.polls.is_empty() && state.check_time.is_none() {
            state.check_time = Some(now + WATCH_INTERVAL);
            self.schedule_carrier_task(WATCH_INTERVAL, CarrierTask::CheckStatus(host));
        }
        for poll in due_polls {
            let response = Response::Status(Box::new(status.clone()));
            self.queue_output(poll.id, Output::Response(response));
        }
    }
}
