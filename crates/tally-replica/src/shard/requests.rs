//! Passes clients' requests to the ingress, with the close as it was when each was read.

use std::time::Duration;

use super::Shard;
use crate::Event;
use crate::context::Context;
use crate::ingress::{self, ClientRequest, Ingress};
use crate::log::Log;

impl Shard {
    /// Handles `event` if it is about clients, and otherwise returns it.
    pub fn handle_event(
        &mut self,
        context: &mut Context,
        log: &mut Log,
        event: Event,
    ) -> Option<Event> {
        match event {
            Event::ApiStalled(is_stalled) => self.ingress.service.is_api_stalled = is_stalled,
            Event::RequestCancelled(id) => self.ingress.cancel_request(id),
            Event::Request {
                id,
                request,
                max_wait,
                reports_lag,
                age,
                read_delay,
                authentication,
            } => {
                let request = ClientRequest {
                    id: Some(id),
                    request,
                    max_wait,
                    reports_lag,
                    read_at: context.now.monotonic.saturating_sub(age),
                    read_delay,
                    authentication,
                    noted_ids: Vec::new(),
                };
                self.handle_request(context, log, request, age);
            }
            event => return Some(event),
        }
        None
    }

    /// Takes a `request` whose last byte was read `age` ago.
    fn handle_request(
        &mut self,
        context: &mut Context,
        log: &mut Log,
        request: ClientRequest,
        age: Duration,
    ) {
        if let Some(request) = self.startup_queue.defer_request(
            &self.close.get_view(context),
            self.control.round.as_deref(),
            &mut self.ingress.uncounted,
            request,
        ) {
            self.start_request(context, log, request, age);
        }
    }

    fn start_request(
        &mut self,
        context: &mut Context,
        log: &mut Log,
        request: ClientRequest,
        age: Duration,
    ) {
        let close = self.close.get_past_view(context, age);
        self.serve_clients(context, log, |ingress, environment| {
            environment.close = close;
            ingress.handle_request(environment, request)
        });
    }

    /// Admits the submissions that have waited for the clock's confirmation, and publishes what is due.
    pub fn publish_submissions(&mut self, context: &mut Context, log: &mut Log) {
        let view = self.close.get_view(context);
        // Timestamps have whole milliseconds. Rounding down could move an arrival past the deadline.
        let now = context.now.monotonic;
        let get_age = |read_at: Duration| {
            Duration::from_millis((now - read_at).as_nanos().div_ceil(1_000_000) as u64)
        };
        let get_past_view =
            |context: &Context, read_at| self.close.get_past_view(context, get_age(read_at));
        for mut request in (self.startup_queue).take_requests(context, &view, get_past_view) {
            let age = get_age(request.read_at);
            request.max_wait = request.max_wait.saturating_sub(age);
            if (self.close.get_past_view(context, age).admission).is_none() {
                request.handle_expiry(context, &mut self.ingress.uncounted);
            }
            self.start_request(context, log, request, age);
        }
        self.serve_clients(context, log, Ingress::publish_batches);
    }

    /// Answers the requests whose outcomes are known, or whose wait has ended.
    pub fn answer_requests(&mut self, context: &mut Context, log: &mut Log) {
        self.serve_clients(context, log, Ingress::process_requests);
        self.execution.receipts.start_read(context);
    }

    /// Answers every waiting request with what is known now.
    pub fn end_round(&mut self, context: &mut Context, log: &mut Log) {
        self.serve_clients(context, log, Ingress::respond_to_all);
    }

    pub(super) fn serve_clients(
        &mut self,
        context: &mut Context,
        log: &mut Log,
        serve: impl FnOnce(&mut Ingress, &mut ingress::Environment),
    ) {
        let environment = &mut ingress::Environment {
            close: self.close.get_view(context),
            context,
            is_ready: log.is_ready(),
            mempool: &mut log.mempool,
            ledger: &self.ledger,
            peers: &log.peers,
            round: self.control.round.as_ref(),
            execution: &mut self.execution,
            checkpoints: &self.checkpoints,
            is_resuming: self.is_resuming,
        };
        serve(&mut self.ingress, environment);
    }
}
