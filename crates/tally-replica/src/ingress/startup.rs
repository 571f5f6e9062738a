//! Keeps the submissions that arrive before peers have confirmed the node's clock (replication.md,
//! section 5.1). Each is then judged by the monotonic time of its arrival.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use tally_protocol::{Digest, ItemId, ItemKind, Submission, VerifiedRound};

use super::create_unconfirmed_error;
use super::uncounted::UncountedItems;
use crate::close_view::CloseView;
use crate::context::Context;
use crate::timer::Timer;
use crate::{Action, Authentication, Request, RequestId};

/// A node whose clock is unconfirmed this long after its start declines submissions at once.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);
/// The bytes of declined submissions from which no further one is kept: about 17,000 bids.
const MAX_DECLINED_SIZE: usize = 64 << 20;

/// An [`Event::Request`](crate::Event::Request), with the monotonic time at which it was read.
pub(crate) struct ClientRequest {
    /// `None` once the request has been answered.
    pub id: Option<RequestId>,
    pub request: Request,
    pub max_wait: Duration,
    pub reports_lag: bool,
    pub read_at: Duration,
    pub read_delay: Duration,
    pub authentication: Option<Authentication>,
    /// The items that its wait has added to the [`UncountedItems`].
    pub noted_ids: Vec<ItemId>,
}

impl ClientRequest {
    /// Handles a submission that was on time by this node's clock, and that its wait has made late.
    pub fn handle_expiry(&mut self, context: &mut Context, uncounted: &mut UncountedItems) {
        let corrected_time = (context.clock).get_corrected_time(context.committee(), context.now);
        // Unless a weak quorum's clocks are ahead, this node's has stepped, which proves nothing.
        match corrected_time > context.now.wall {
            true => uncounted.remove_declined(context, &self.noted_ids),
            false => self.decline_request(context),
        }
    }

    /// Answers with an error after which the client asks this node for the reason of a refusal.
    fn decline_request(&mut self, context: &mut Context) {
        if let Some(id) = self.id.take() {
            context.push_action(Action::Respond(id, Err(create_unconfirmed_error())));
        }
    }
}

/// The submissions that were declined for an unconfirmed clock. Their clients may get no other upload
/// through in time.
#[derive(Default)]
struct DeclinedSubmissions {
    /// Each with the monotonic time of its first arrival, oldest first.
    queue: VecDeque<(Submission, Duration)>,
    ids: HashSet<Digest>,
    size: usize,
}

impl DeclinedSubmissions {
    fn keep_submission(&mut self, request: &ClientRequest) {
        if let Request::Submit(submission) = &request.request
            && self.size < MAX_DECLINED_SIZE
            && self.ids.insert(submission.id())
        {
            self.size += submission.bytes().len();
            self.queue.push_back((submission.clone(), request.read_at));
        }
    }

    /// Removes the oldest one, if `predicate` holds for its kind and time of arrival.
    fn pop_submission(
        &mut self,
        predicate: impl Fn(ItemKind, Duration) -> bool,
    ) -> Option<(Submission, Duration)> {
        let (submission, read_at) = (self.queue)
            .pop_front_if(|(submission, read_at)| predicate(submission.header().kind, *read_at))?;
        self.ids.remove(&submission.id());
        self.size -= submission.bytes().len();
        Some((submission, read_at))
    }
}

pub(crate) struct StartupQueue {
    requests: Vec<ClientRequest>,
    declined: DeclinedSubmissions,
    ends_at: Duration,
}

impl StartupQueue {
    pub fn new(now: Duration) -> Self {
        Self {
            requests: Vec::new(),
            declined: DeclinedSubmissions::default(),
            ends_at: now + CONFIRMATION_TIMEOUT,
        }
    }

    fn is_waiting(&self, view: &CloseView) -> bool {
        let is_uncertain = !view.is_clock_confirmed || view.may_be_past_deadline;
        view.kind.is_some() && is_uncertain && view.now < self.ends_at
    }

    /// Queues `request` if it has to wait, and otherwise returns it.
    pub fn defer_request(
        &mut self,
        view: &CloseView,
        round: Option<&VerifiedRound>,
        uncounted: &mut UncountedItems,
        mut request: ClientRequest,
    ) -> Option<ClientRequest> {
        if (self.is_waiting(view) || !view.is_clock_confirmed)
            && let Request::Submit(submission) = &request.request
            && view.is_admitting(submission.header().kind)
            && round.is_some_and(|round| round.authenticate(submission).is_ok())
        {
            if !self.is_waiting(view) {
                self.declined.keep_submission(&request);
                return Some(request);
            }
            // A crash or a step of the clock before the wait ends must not make the items `late`.
            request.noted_ids = uncounted.add_declined(&submission.header().item_ids);
            self.requests.push(request);
            return None;
        }
        Some(request)
    }

    /// Keeps the submissions that are about to be declined. Once the clock is confirmed, it queues those for
    /// which `was_timely` holds, unless their announcements would miss the expiry.
    fn retry_declined(&mut self, view: &CloseView, was_timely: impl Fn(Duration) -> bool) {
        let declined = &mut self.declined;
        while (declined.pop_submission(|kind, _| !view.has_set(kind))).is_some() {}
        if !view.is_clock_confirmed {
            return (self.requests.iter()).for_each(|request| declined.keep_submission(request));
        }
        while let Some((submission, read_at)) =
            declined.pop_submission(|_, read_at| view.now < view.expiry && was_timely(read_at))
        {
            self.requests.push(ClientRequest {
                id: None,
                request: Request::Submit(submission),
                max_wait: Duration::ZERO,
                reports_lag: false,
                read_at,
                read_delay: Duration::ZERO,
                authentication: None,
                noted_ids: Vec::new(),
            });
        }
    }

    /// Returns the requests once the wait has ended. One that reaches its `max_wait` before then is
    /// answered with an error, so that its client tries another node too, and stays queued.
    /// `get_past_view` returns the view at a monotonic time.
    pub fn take_requests(
        &mut self,
        context: &mut Context,
        view: &CloseView,
        get_past_view: impl Fn(&Context, Duration) -> CloseView,
    ) -> Vec<ClientRequest> {
        // Correcting a clock takes one peer more than confirming it. A longer wait for that peer
        // could make a timely bid's announcement miss the expiry.
        if view.is_clock_confirmed && view.may_be_past_deadline {
            self.ends_at = (self.ends_at).min(view.now + context.limits().heartbeat_interval());
        }
        if !self.is_waiting(view) {
            self.retry_declined(view, |read_at| {
                let past = get_past_view(context, read_at);
                past.admission.is_some() && !past.may_be_past_deadline
            });
            return std::mem::take(&mut self.requests);
        }
        for request in &mut self.requests {
            let deadline = self.ends_at.min(request.read_at + request.max_wait);
            if request.id.is_some() && context.poll_deadline(Timer::ClientRequest, deadline) {
                request.decline_request(context);
            }
        }
        Vec::new()
    }
}
