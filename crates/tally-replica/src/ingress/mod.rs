//! Serves clients: admits submissions, and answers when the outcomes are known.
//!
//! Only permanent facts are refusals. In particular `late` is answered only from the closed set,
//! because until then the same bytes may be on their way through another node.

mod admission;
mod batcher;
mod certifier;
mod delay;
mod duplicates;
mod queue;
mod readmission;
mod screening;
mod service;
mod startup;
#[cfg(test)]
mod tests;
mod uncounted;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use tally_protocol::api::{ApiError, ErrorCode, Storage, StorageState};
use tally_protocol::{
    Answer, Answers, Certificate, Checkpoint, Digest, ItemId, ItemKind, NodeId, NodeSet, Reason,
    Refusal, RoundId, Signature, Signed, Submission, VerifiedRound,
};

use self::admission::Admission;
use self::batcher::Batcher;
use self::delay::DelayCertifier;
use self::queue::Admitted;
use self::readmission::Readmission;
pub(crate) use self::screening::Screened;
use self::service::Service;
pub(crate) use self::startup::{ClientRequest, StartupQueue};
use self::uncounted::UncountedItems;
pub use self::uncounted::read_omissions;
use crate::close_view::CloseView;
use crate::context::Context;
use crate::execution::{Execution, Verdict};
use crate::mempool::Mempool;
use crate::peers::Peers;
use crate::refusal::{Cause, Refuser};
use crate::shard::ShardLedger;
use crate::timer::Timer;
use crate::{Action, Authentication, Batch, BatchId, Request, RequestId};

/// This close to the deadline and in a backlog, a request is answered as soon as its submission gets its arrival certificate.
const EARLY_ANSWER_PERIOD: Duration = Duration::from_secs(5);

/// The time between two searches for the requests whose submissions need a copy after the deadline.
const SWEEP_INTERVAL: Duration = Duration::from_millis(500);

/// The parts of the replica that a request involves.
pub(crate) struct Environment<'a> {
    pub context: &'a mut Context,
    pub mempool: &'a mut Mempool,
    pub ledger: &'a ShardLedger,
    pub peers: &'a Peers,
    /// The certified round, from the ledger or from an earlier run.
    pub round: Option<&'a Arc<VerifiedRound>>,
    pub execution: &'a mut Execution,
    pub checkpoints: &'a [Certificate<Checkpoint>],
    /// Whether the node has caught up after its start.
    pub is_ready: bool,
    /// Whether its execution has not.
    pub is_resuming: bool,
    pub close: CloseView,
}

impl Environment<'_> {
    /// Returns whether batch `id` is on its way, and a copy could still follow if it is not. A censor can
    /// answer earlier requests slowly, so that none fails.
    fn may_await_batch(&self, id: &BatchId) -> bool {
        let close = &self.close;
        close.now
            < close
                .expiry
                .saturating_add(close.readmission_period * 3 / 4)
            && self.mempool.is_arriving(id, self.peers.live())
    }

    /// See [`Storage::is_lagging`]. The lack of a quorum alone is common to all nodes that can be reached.
    pub fn is_lagging(&self) -> bool {
        self.peers.is_isolated(self.context) || self.is_ready && self.is_resuming
    }
}

/// What the host knows about a submission.
struct Upload {
    authentication: Option<Authentication>,
    /// The monotonic time at which a prompt host would have read it.
    due_at: Duration,
}

struct Waiter {
    kind: ItemKind,
    ids: Vec<ItemId>,
    /// The number of leading items whose answers are final.
    resolved_count: usize,
    deadline: Duration,
    /// The submission that the request is or names.
    submission_id: Option<Digest>,
    /// The batch that is fetched for it.
    batch: Option<BatchId>,
    /// See [`OutcomesRequest::entry_node`](tally_protocol::api::OutcomesRequest::entry_node).
    entry_node: Option<NodeId>,
    /// Whether the request has a wait. The answers to the earlier parts of an upload, which have none, are dropped.
    has_wait: bool,
}

#[derive(Default)]
pub(crate) struct Ingress {
    admission: Admission,
    batcher: Batcher,
    readmission: Readmission,
    pub uncounted: UncountedItems,
    pub service: Service,
    pub delay_certifier: DelayCertifier,
    waiters: BTreeMap<RequestId, Waiter>,
    deadlines: BTreeSet<(Duration, RequestId)>,
    /// The requests that are answered once their submissions have arrival certificates.
    early_answers: HashMap<Digest, RequestId>,
    /// What the waiters have last been checked against, besides receipts.
    completeness: [bool; 4],
    was_admitting: bool,
    was_isolated: bool,
    live_peers: NodeSet,
    next_sweep: Duration,
}

impl Ingress {
    /// Notes a synced batch, so that a resend of its submissions is not broadcast again.
    pub fn index_batch(&mut self, mempool: &mut Mempool, batch: &Batch) {
        self.batcher.index_batch(mempool, batch);
    }

    /// Screens and publishes the admitted submissions that are due.
    pub fn publish_batches(&mut self, environment: &mut Environment) {
        self.batcher.publish_batches(environment);
        let has_delay = self.delay_certifier.has_delay(environment.context);
        (self.batcher.certifier).announce_batches(environment, has_delay);
        self.readmission.send_certificates(environment);
    }

    /// Takes the `signature` of `peer` on this node's announcement with the Merkle `root`.
    pub fn handle_arrival_signature(
        &mut self,
        context: &Context,
        peer: NodeId,
        root: &Digest,
        signature: Signature,
    ) {
        (self.batcher.certifier).handle_signature(context, peer, root, signature);
    }

    pub fn handle_screened(&mut self, environment: &mut Environment, screened: Screened) {
        self.batcher.handle_screened(environment, screened);
    }

    /// Without an id, a submission is admitted and nothing is answered.
    pub fn handle_request(&mut self, environment: &mut Environment, request: ClientRequest) {
        let max_wait = match request.reports_lag && environment.is_lagging() {
            true => Duration::ZERO,
            false => request.max_wait,
        };
        let may_answer_early = (request.reports_lag
            || !matches!(request.request, Request::Submit(_)))
            && environment.close.admission_time_left() < EARLY_ANSWER_PERIOD;
        let upload = Upload {
            authentication: request.authentication,
            due_at: request.read_at.saturating_sub(request.read_delay),
        };
        let (id, request) = (request.id, request.request);
        let (round, kind, ids) = request.get_subject();
        let (submission_id, batch, entry_node) = match &request {
            Request::Submit(submission) => (Some(submission.id()), None, None),
            Request::Query { query, .. } => (query.submission, query.batch, query.entry_node),
        };
        if let Some(id) = submission_id.filter(|id| self.batcher.take_lost(environment.mempool, id))
        {
            self.admission.remove_submission(&id);
        }
        if let (Request::Query { query, .. }, Some(id)) = (&request, submission_id)
            && let Some(text) = &query.arrival
            && environment.close.is_readmitting(kind)
            && self.batcher.find_batch(environment.mempool, &id).is_none()
        {
            (self.readmission).add_certificate(environment.context, kind, id, text);
        }
        let announced_batch = (submission_id.filter(|_| matches!(request, Request::Query { .. })))
            .and_then(|id| self.readmission.find_batch(environment.mempool, kind, &id));
        let waiter = Waiter {
            kind,
            ids: ids.to_vec(),
            resolved_count: 0,
            deadline: environment.context.now.monotonic + max_wait,
            submission_id,
            batch: (batch.map(|digest| BatchId {
                kind: Some(kind),
                digest,
            }))
            .or(announced_batch),
            entry_node,
            has_wait: !max_wait.is_zero(),
        };
        let response = self.start_request(environment, request, upload, round, &waiter);
        let Some(id) = id else { return };
        let response = match response {
            Ok(None) => self.start_wait(environment, id, waiter),
            response => response,
        };
        if let Some(response) = response.transpose() {
            (environment.context).push_action(Action::Respond(id, response));
        } else if let Some(submission_id) = submission_id.filter(|_| may_answer_early) {
            self.early_answers.insert(submission_id, id);
        }
    }

    /// Returns the response, or `None` if the request waits.
    fn start_wait(
        &mut self,
        environment: &mut Environment,
        id: RequestId,
        mut waiter: Waiter,
    ) -> Result<Option<Answers>, ApiError> {
        let is_resolved = self.resolve_waiter(environment, &mut waiter);
        let is_fetching = waiter.batch.is_some_and(|batch| {
            (environment.mempool).expedite_batch(environment.context, batch)
                && !(environment.mempool).is_stranded(&batch, environment.peers.live())
        });
        let is_entry_live =
            (waiter.entry_node).is_some_and(|node| environment.peers.live().contains(node));
        if is_resolved || !is_fetching && !is_entry_live && self.needs_upload(environment, &waiter)
        {
            return Ok(Some(self.get_answers(environment, &waiter)));
        }
        if self.waiters.len() < environment.context.limits().max_waiting_requests {
            self.deadlines.insert((waiter.deadline, id));
            self.waiters.insert(id, waiter);
            return Ok(None);
        }
        // A submission is admitted all the same, or a verification backlog would make it late.
        if waiter.submission_id.is_none() {
            let message = format!("{} requests are already waiting", self.waiters.len());
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        }
        Ok(Some(self.get_answers(environment, &waiter)))
    }

    /// Returns whether this node lacks the submission of `waiter`, and would admit it.
    fn needs_upload(&self, environment: &Environment, waiter: &Waiter) -> bool {
        self.get_storage(environment, waiter)
            .is_some_and(|storage| storage.state == StorageState::Missing && storage.is_admitting)
    }

    fn get_storage(&self, environment: &Environment, waiter: &Waiter) -> Option<Storage> {
        let Environment {
            context, mempool, ..
        } = environment;
        let submission_id = waiter.submission_id?;
        let batch = self.batcher.find_batch(mempool, &submission_id);
        let is_executed = |id| environment.execution.outcomes.find(id).is_some();
        // A quorum can seal without a weak quorum of holders, but not without a blocking minority.
        let is_replicated = |id: BatchId| {
            let holder_count = mempool.availability.get_acknowledgers(&id).len();
            mempool.availability.is_ordered(&id)
                || holder_count >= context.committee().blocking_minority()
        };
        let announced_batch = (self.readmission).find_batch(mempool, waiter.kind, &submission_id);
        // A copy of each batch in a backlog would double that.
        let needs_copy =
            |id| !(self.delay_certifier.has_delay(context) && environment.may_await_batch(&id));
        let state = if waiter.ids.iter().all(is_executed)
            || batch.into_iter().chain(announced_batch).any(is_replicated)
        {
            StorageState::Replicated
        } else if batch.is_some() {
            StorageState::Stored
        } else if self.admission.contains(&submission_id) {
            StorageState::Received
        } else {
            StorageState::Missing
        };
        Some(Storage {
            state,
            batch: batch.or(announced_batch).map(|id| id.digest),
            is_admitting: environment.close.is_admitting(waiter.kind)
                || announced_batch.is_some_and(needs_copy)
                    && environment.close.is_readmitting(waiter.kind),
            has_quorum: environment.peers.live().len() + 1 >= context.committee().threshold()
                && !environment.peers.is_isolated(context),
            is_lagging: environment.is_lagging(),
        })
    }

    /// Returns the response, or `None` if it is to come from the outcomes.
    fn start_request(
        &mut self,
        environment: &mut Environment,
        request: Request,
        upload: Upload,
        round: RoundId,
        waiter: &Waiter,
    ) -> Result<Option<Answers>, ApiError> {
        let (context, kind, ids) = (&environment.context, waiter.kind, &waiter.ids);
        if ids.len() > Submission::MAX_ITEMS {
            let message = format!(
                "the request names {} items; the limit is {}",
                ids.len(),
                Submission::MAX_ITEMS
            );
            return Err(ApiError::new(ErrorCode::TooLarge, message));
        }
        if round < context.round {
            let checkpoint = environment
                .checkpoints
                .iter()
                .rfind(|checkpoint| checkpoint.statement.round == round);
            return match checkpoint.map(|checkpoint| checkpoint.statement.conclusion) {
                Some(conclusion) if conclusion.get_cancellation().is_some() => {
                    let refuser = create_refuser(context, round, kind);
                    Ok(Some(refuser.refuse_items(ids, Cause::Cancellation)))
                }
                _ => Err(ApiError::new(
                    ErrorCode::RoundEnded,
                    format!("round {round} has ended; its archive lists what was accepted"),
                )),
            };
        }
        // Storing an item needs no quorum. Only its verdict waits until the node has caught up.
        let can_store = environment.round.is_some() && environment.close.has_set(kind);
        let is_servable =
            round == context.round && (can_store || matches!(request, Request::Query { .. }));
        if !environment.is_ready && !is_servable {
            return Err(create_recovering_error());
        }
        if round > context.round {
            return Err(ApiError::new(
                ErrorCode::NotOpen,
                format!(
                    "round {round} has not started; the node is in round {}",
                    context.round
                ),
            ));
        }
        match request {
            Request::Submit(submission) if !environment.ledger.is_cancelled() => {
                self.submit(environment, submission, upload)
            }
            _ => Ok(None),
        }
    }

    fn submit(
        &mut self,
        environment: &mut Environment,
        submission: Submission,
        upload: Upload,
    ) -> Result<Option<Answers>, ApiError> {
        let Environment {
            context,
            ledger,
            execution,
            round,
            is_ready,
            close,
            ..
        } = environment;
        let header = submission.header();
        let not_open = |items| {
            ApiError::new(
                ErrorCode::NotOpen,
                format!("round {} takes no {items} yet", header.round),
            )
        };
        let round = round.ok_or_else(|| not_open("bids"))?;
        let carrier =
            match (upload.authentication).unwrap_or_else(|| round.authenticate(&submission)) {
                Ok(carrier) => carrier,
                Err(_) if !*is_ready => return Err(create_recovering_error()),
                Err(reason) => {
                    let refuser = create_refuser(context, header.round, header.kind);
                    let cause = Cause::Defect(submission.id(), reason);
                    return Ok(Some(refuser.refuse_items(&header.item_ids, cause)));
                }
            };
        if ledger.is_closed(header.kind)
            || header
                .item_ids
                .iter()
                .all(|id| execution.outcomes.find(id).is_some())
        {
            return Ok(None);
        }
        if !close.has_set(header.kind) {
            return Err(not_open("claims"));
        }
        let (round, kind, now) = (Arc::clone(round), header.kind, context.now.monotonic);
        let result = self.admit_submission(
            environment,
            &round,
            Admitted {
                carrier,
                submission,
            },
            upload.due_at,
        );
        if kind == ItemKind::Bid {
            let error = result.as_ref().err().map(|error| error.code);
            self.service.record_submission(now, carrier, error);
        }
        result.map(|()| None)
    }

    fn admit_submission(
        &mut self,
        environment: &mut Environment,
        round: &VerifiedRound,
        admitted: Admitted,
        due_at: Duration,
    ) -> Result<(), ApiError> {
        let Environment {
            context,
            mempool,
            ledger,
            execution,
            close,
            ..
        } = environment;
        let (carrier, submission) = (admitted.carrier, &admitted.submission);
        let is_in_flight = self.admission.contains(&submission.id())
            || self.batcher.find_batch(mempool, &submission.id()).is_some();
        let kind = submission.header().kind;
        let is_readmitted = !(close.is_admitting(kind) || is_in_flight)
            && close.is_readmitting(kind)
            && (self.readmission.find_batch(mempool, kind, &submission.id())).is_some();
        if kind == ItemKind::Bid && !is_in_flight && !is_readmitted {
            (self.service).record_delay(close, round.manifest().grace(), carrier, due_at);
        }
        if !close.is_admitting(kind) && !is_readmitted {
            let message =
                "the deadline has passed on this node's clock, and the set is not closed yet";
            return if is_in_flight {
                Ok(())
            } else {
                Err(ApiError::new(ErrorCode::Closing, message))
            };
        }
        if !is_in_flight {
            if !close.is_clock_confirmed && !is_readmitted {
                self.uncounted.add_declined(&submission.header().item_ids);
                return Err(create_unconfirmed_error());
            }
            // An item is charged by its size, so a lane counts once for each of its units.
            let lane_count = round.max_bid_count();
            let refused_count = execution.outcomes.get_refused_count(carrier);
            self.admission.release_decided(carrier, |kind, id| {
                ledger.is_closed(kind)
                    || execution.outcomes.find(id).is_some()
                    || self.batcher.get_omission(id).is_some()
            });
            (self.admission).check_quota(context, lane_count, carrier, refused_count)?;
            if !mempool.has_spare_quota(context, context.node, Some(kind)) {
                let message = "this node has published most of its max_origin_bytes in this round";
                return Err(ApiError::new(ErrorCode::Overloaded, message));
            }
            if !mempool.has_disk_capacity(context) {
                return Err(ApiError::new(
                    ErrorCode::Overloaded,
                    "too many submissions wait for this node's disk",
                ));
            }
            (self.batcher).check_penalty(carrier, close.admission_time_left())?;
        }
        let claim_size = round.layout().bid_size() + round.layout().claim_proof_size();
        match (self.admission.admit(&admitted, claim_size), is_readmitted) {
            (false, _) => {}
            (true, false) => self.batcher.push_submission(environment, admitted),
            // Peers check the batch's id against the submission's, so it is published alone and whole.
            (true, true) => {
                let batch = Batch::from_submissions(kind, vec![admitted.submission.clone()]);
                let batch = mempool.assign_origin(context, batch);
                mempool.readmit_batch(context, batch.id());
                self.readmission
                    .add_batch(&batch, kind, admitted.submission.id());
                (self.batcher).publish_batch(environment, None, &[admitted], batch);
            }
        }
        Ok(())
    }

    pub fn process_requests(&mut self, environment: &mut Environment) {
        self.uncounted
            .read_closed_batches(environment.context, environment.ledger);
        (self.uncounted.declined_log).flush_omissions(environment.context);
        let completeness = [
            is_complete(environment, &self.uncounted, ItemKind::Bid),
            is_complete(environment, &self.uncounted, ItemKind::Claim),
            environment.ledger.is_cancelled(),
            environment.is_ready,
        ];
        let has_completed = std::mem::replace(&mut self.completeness, completeness) != completeness;
        let mut finished = Vec::new();
        if environment.execution.receipts.take_progress() | self.batcher.take_progress()
            || has_completed
        {
            let mut waiters = std::mem::take(&mut self.waiters);
            finished.extend(
                waiters.extract_if(.., |_, waiter| self.resolve_waiter(environment, waiter)),
            );
            self.waiters = waiters;
        }
        for submission_id in self.batcher.certifier.take_certified() {
            // Without a backlog the verdict follows at once, and the answer would only cost a request.
            let id = (self.early_answers.remove(&submission_id))
                .filter(|_| self.delay_certifier.has_delay(environment.context));
            finished.extend(id.and_then(|id| self.waiters.remove_entry(&id)));
        }
        // A client that waits should upload after an extension, and once its entry node or every holder
        // of its batch is silent. It should use another node once this one is isolated.
        let (is_admitting, live) = (
            environment.close.admission.is_some(),
            environment.peers.live(),
        );
        let is_reopened = !std::mem::replace(&mut self.was_admitting, is_admitting) && is_admitting;
        let lost_peers = std::mem::replace(&mut self.live_peers, live).difference(live);
        let is_isolated = environment.peers.is_isolated(environment.context);
        let has_become_isolated =
            !std::mem::replace(&mut self.was_isolated, is_isolated) && is_isolated;
        let can_admit =
            (environment.close.kind).is_some_and(|kind| environment.close.is_readmitting(kind));
        // After the deadline, that is also due once the request for its batch has failed.
        let now = environment.context.now.monotonic;
        let is_sweep_due = can_admit && !is_admitting && now >= self.next_sweep;
        if is_sweep_due {
            self.next_sweep = now + SWEEP_INTERVAL;
        }
        if is_reopened || has_become_isolated || is_sweep_due || can_admit && !lost_peers.is_empty()
        {
            let is_stranded = |batch: BatchId| {
                environment.mempool.is_stranded(&batch, live)
                    || is_sweep_due && !environment.may_await_batch(&batch)
            };
            let waiters = std::mem::take(&mut self.waiters).into_iter();
            let (uploading, others): (BTreeMap<_, _>, _) = waiters.partition(|(_, waiter)| {
                has_become_isolated && waiter.submission_id.is_some()
                    || (is_reopened
                        || waiter.batch.is_some_and(is_stranded)
                        || (waiter.entry_node).is_some_and(|node| lost_peers.contains(node)))
                        && self.needs_upload(environment, waiter)
            });
            self.waiters = others;
            finished.extend(uploading);
        }
        while let Some(&(deadline, id)) = self.deadlines.first()
            && environment
                .context
                .poll_deadline(Timer::ClientRequest, deadline)
        {
            self.deadlines.pop_first();
            finished.extend(self.waiters.remove_entry(&id));
        }
        for (id, waiter) in finished {
            self.respond(environment, id, &waiter);
        }
    }

    pub fn cancel_request(&mut self, id: RequestId) {
        if let Some(waiter) = self.waiters.remove(&id) {
            self.remove_indices(id, &waiter);
        }
    }

    fn remove_indices(&mut self, id: RequestId, waiter: &Waiter) {
        self.deadlines.remove(&(waiter.deadline, id));
        if let Some(submission_id) = &waiter.submission_id
            && self.early_answers.get(submission_id) == Some(&id)
        {
            self.early_answers.remove(submission_id);
        }
    }

    /// Answers every waiting request with what is known now.
    pub fn respond_to_all(&mut self, environment: &mut Environment) {
        for (id, waiter) in std::mem::take(&mut self.waiters) {
            self.respond(environment, id, &waiter);
        }
    }

    fn respond(&mut self, environment: &mut Environment, id: RequestId, waiter: &Waiter) {
        self.remove_indices(id, waiter);
        let answers = self.get_answers(environment, waiter);
        environment
            .context
            .push_action(Action::Respond(id, Ok(answers)));
    }

    fn find_verdict(
        &self,
        environment: &Environment,
        kind: ItemKind,
        id: &ItemId,
    ) -> Option<Verdict> {
        if !environment.is_ready {
            return None;
        }
        if environment.ledger.is_cancelled() {
            return Some(Verdict::Refused(Reason::RoundCancelled));
        }
        let was_received = || {
            is_complete(environment, &self.uncounted, kind)
                .then(|| self.admission.was_admitted(id) || self.uncounted.contains(id))
        };
        let outcomes = &environment.execution.outcomes;
        Verdict::find(outcomes, id, || self.batcher.get_omission(id), was_received)
    }

    /// Returns whether every item of `waiter` has a final answer.
    fn resolve_waiter(&self, environment: &mut Environment, waiter: &mut Waiter) -> bool {
        let mut is_resolved = |id: &&ItemId| {
            let verdict = self.find_verdict(environment, waiter.kind, id);
            let receipts = &mut environment.execution.receipts;
            verdict.is_some_and(|verdict| {
                (verdict.list_indices()).all(|index| receipts.get_certificate(index).is_some())
            })
        };
        let ids = &waiter.ids[waiter.resolved_count..];
        waiter.resolved_count += ids.iter().take_while(&mut is_resolved).count();
        environment.is_ready && waiter.resolved_count == waiter.ids.len()
    }

    fn get_answers(&mut self, environment: &mut Environment, waiter: &Waiter) -> Answers {
        let storage = self.get_storage(environment, waiter);
        let mut get_answer = |id: &ItemId| {
            let verdict = self.find_verdict(environment, waiter.kind, id)?;
            verdict.to_answer(|index| environment.execution.get_receipt(index))
        };
        let items: Vec<_> = (waiter.ids.iter())
            .map(|id| (*id, get_answer(id).unwrap_or(Answer::Unknown)))
            .collect();
        let Environment { context, peers, .. } = environment;
        let storage =
            storage.filter(|_| items.iter().any(|(_, answer)| *answer == Answer::Unknown));
        let submission_id = (waiter.submission_id).filter(|_| storage.is_some() && waiter.has_wait);
        Answers {
            storage,
            arrivals: submission_id.map_or_else(Vec::new, |id| {
                self.batcher.certifier.take_certificates(context, &id)
            }),
            delay: (storage.filter(|_| !peers.is_isolated(context)))
                .and_then(|_| self.delay_certifier.get_certificate(context)),
            ..create_refuser(context, context.round, waiter.kind).sign_answers(items)
        }
    }
}

/// Returns whether an item of `kind` that has no outcome can be refused, with its reason.
fn is_complete(environment: &Environment, uncounted: &UncountedItems, kind: ItemKind) -> bool {
    environment.execution.is_complete(kind) && uncounted.is_complete(kind)
}

fn create_unconfirmed_error() -> ApiError {
    ApiError::new(
        ErrorCode::Recovering,
        "too few peers' clocks confirm that the deadline has not passed",
    )
}

fn create_recovering_error() -> ApiError {
    ApiError::new(
        ErrorCode::Recovering,
        "the node is catching up after a start",
    )
}

fn create_refuser(
    context: &Context,
    round: RoundId,
    kind: ItemKind,
) -> Refuser<impl FnOnce(Refusal) -> Signed<Refusal>> {
    let sign = Some(|refusal| context.sign(refusal));
    Refuser { round, kind, sign }
}
