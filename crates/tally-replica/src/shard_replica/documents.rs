//! Keeps the status certificate, the result and the checkpoint of a shard replica (replication.md,
//! section 5.6).
//!
//! They come from the firm's coordinator. Each certifies itself, so a replica whose coordinator is down
//! or lags takes them from its peers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tally_protocol::{
    Certificate, Checkpoint, NodeId, NodeSet, PublishedResult, RoundStatus, Signed,
    StatusCertificate, Timestamp, VerifiedRound,
};

use crate::context::Context;
use crate::peers::Peers;
use crate::timer::Timer;
use crate::{ControlReport, Envelope, Message};

/// How long a replica waits for its coordinator before it asks a peer.
const COORDINATOR_TIMEOUT: Duration = Duration::from_millis(250);
/// How long it waits for a peer's status certificate.
const STATUS_TIMEOUT: Duration = Duration::from_millis(250);
/// How long it waits for a peer's result. A peer sends it to each replica at most this often.
const RESULT_TIMEOUT: Duration = Duration::from_secs(1);

/// A job's result: a peer's result, or `None` if that is invalid.
pub(crate) struct VerifiedResult(Option<Arc<PublishedResult>>);

/// Returns whether a link carries `result`. Only one with nearly the most lanes and steps is too large.
fn fits_message(result: &PublishedResult) -> bool {
    const MAX_OVERHEAD_PER_LANE: usize = 128;
    const MAX_CERTIFICATE_SIZE: usize = 64 << 10;
    let sizes =
        (result.lanes.iter()).map(|lane| size_of_val(&*lane.supply) + MAX_OVERHEAD_PER_LANE);
    sizes.sum::<usize>() + MAX_CERTIFICATE_SIZE <= Envelope::MAX_SIZE
}

/// Asks one peer after another for a document.
#[derive(Default)]
struct Requester {
    /// When the next request is due, while some peer has the document.
    due_at: Option<Duration>,
    last_peer: Option<NodeId>,
    /// The peers whose reply is still accepted.
    asked: NodeSet,
}

impl Requester {
    /// Sends `request` to the next of `holders` if the previous request has had its `timeout`.
    fn send_request(
        &mut self,
        context: &mut Context,
        holders: NodeSet,
        timeout: Duration,
        request: Message,
    ) {
        let last_peer = self.last_peer.unwrap_or(context.node);
        let next_peer = holders.iter().find(|peer| *peer > last_peer);
        let Some(peer) = next_peer.or(holders.iter().next()) else {
            self.due_at = None;
            return;
        };
        let due_at = *(self.due_at).get_or_insert(context.now.monotonic + COORDINATOR_TIMEOUT);
        if context.poll_deadline(Timer::DocumentRequest, due_at) {
            self.due_at = Some(context.schedule(Timer::DocumentRequest, timeout));
            self.last_peer = Some(peer);
            self.asked.insert(peer);
            context.send(peer, request);
        }
    }

    /// Returns whether `peer` has been asked since its last reply.
    fn accept_reply(&mut self, peer: NodeId) -> bool {
        let was_asked = self.asked.contains(peer);
        self.asked.remove(peer);
        was_asked
    }
}

#[derive(Default)]
pub(super) struct Documents {
    /// The certificate of the latest status, and its first signed status for the heartbeats.
    certificate: Option<(Arc<StatusCertificate>, Arc<Signed<RoundStatus>>)>,
    result: Option<Arc<PublishedResult>>,
    /// The end of this round or of a later one.
    checkpoint: Option<Certificate<Checkpoint>>,
    status_requester: Requester,
    result_requester: Requester,
    /// When the result was last sent to each peer.
    result_sent_at: BTreeMap<NodeId, Duration>,
}

impl Documents {
    /// `result` is the one that an earlier run stored.
    pub fn new(result: Option<Arc<PublishedResult>>) -> Self {
        Self {
            result,
            ..Self::default()
        }
    }

    pub fn certificate(&self) -> Option<&StatusCertificate> {
        Some(&self.certificate.as_ref()?.0)
    }

    /// Returns [`Heartbeat::status`](crate::Heartbeat::status), which shows peers what they can ask for.
    pub fn get_signed_status(&self) -> Option<Arc<Signed<RoundStatus>>> {
        Some(self.certificate.as_ref()?.1.clone())
    }

    /// Returns the earliest claim deadline in the certificate, which is not after an honest coordinator's.
    pub fn get_claim_deadline(&self) -> Option<Timestamp> {
        let statuses = self.certificate()?.0.iter();
        statuses
            .map(|signed| signed.statement.claim_deadline)
            .min()?
    }

    pub fn result(&self) -> Option<&Arc<PublishedResult>> {
        self.result.as_ref()
    }

    pub fn checkpoint(&self) -> Option<&Certificate<Checkpoint>> {
        self.checkpoint.as_ref()
    }

    /// Takes what the `report` of the firm's coordinator has for this round.
    pub fn handle_report(&mut self, context: &Context, report: &ControlReport) {
        if self.result.is_none() && report.round_id == context.round {
            self.result = report.result.0.clone();
        }
        if let Some(certificate) = &report.certificate.0 {
            self.add_certificate(context, certificate);
        }
        if let Some(checkpoint) = report.checkpoint() {
            self.add_checkpoint(context, checkpoint);
        }
    }

    fn is_new_status(&self, context: &Context, status: RoundStatus) -> bool {
        status.round == context.round
            && (self.certificate.as_ref()).is_none_or(|(_, own)| status.is_after(own.statement))
    }

    fn add_certificate(&mut self, context: &Context, certificate: &Arc<StatusCertificate>) {
        if let Some(first) = certificate.0.first()
            && self.is_new_status(context, first.statement)
            && certificate.0.len() == context.round_committee.weak_quorum()
            && certificate.verify(&context.round_committee).is_some()
        {
            self.certificate = Some((certificate.clone(), Arc::new(first.clone())));
        }
    }

    /// Takes a `checkpoint` of any round.
    pub fn add_checkpoint(&mut self, context: &Context, checkpoint: &Certificate<Checkpoint>) {
        if self.checkpoint.is_none()
            && checkpoint.statement.round >= context.round
            && checkpoint.verify(&context.round_committee).is_ok()
        {
            self.checkpoint = Some(checkpoint.clone());
        }
    }

    /// Handles `message`, or ignores it if it is not about the status or the result of `round`.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        round: &Arc<VerifiedRound>,
        peer: NodeId,
        message: Message,
    ) {
        let now = context.now.monotonic;
        match message {
            Message::GetStatus if let Some((certificate, _)) = &self.certificate => {
                context.send(peer, Message::Status(certificate.clone()));
            }
            Message::Status(certificate) if self.status_requester.accept_reply(peer) => {
                self.add_certificate(context, &certificate)
            }
            Message::GetResult
                if let Some(result) =
                    self.result.as_ref().filter(|result| fits_message(result))
                    && (self.result_sent_at.get(&peer))
                        .is_none_or(|time| now >= *time + RESULT_TIMEOUT) =>
            {
                self.result_sent_at.insert(peer, now);
                context.send(peer, Message::Result(result.clone()));
            }
            Message::Result(result)
                if self.result.is_none() && self.result_requester.accept_reply(peer) =>
            {
                let round = round.clone();
                context.run_job("verify_result", move |_, _| {
                    VerifiedResult(result.verify(&round).is_ok().then_some(result))
                });
            }
            _ => {}
        }
    }

    pub fn handle_verified_result(&mut self, VerifiedResult(result): VerifiedResult) {
        self.result = self.result.take().or(result);
    }

    /// Asks peers for a later status certificate, and for the result if the round `has_result`.
    pub fn request_missing(&mut self, context: &mut Context, peers: &Peers, has_result: bool) {
        let ahead = peers.live().intersection(peers.select(|heartbeat| {
            let signed = heartbeat.status.as_ref();
            signed.is_some_and(|signed| self.is_new_status(context, signed.statement))
        }));
        (self.status_requester).send_request(context, ahead, STATUS_TIMEOUT, Message::GetStatus);
        if has_result && self.result.is_none() {
            let (live, request) = (peers.live(), Message::GetResult);
            (self.result_requester).send_request(context, live, RESULT_TIMEOUT, request);
        }
    }
}
