//! Clients' requests while they wait for the replica's response.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use tally_protocol::Answers;
use tally_protocol::api::ApiError;
use tally_replica::{Request, RequestId};
use tokio::sync::oneshot;

use crate::http::Reservation;

/// The shortest time between two searches for requests whose clients have gone.
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);

/// Its client gets the status 202 when this is dropped, unless the response is ready by then.
#[derive(Clone, Default)]
pub(crate) struct Acknowledgement {
    pub _sender: Option<Arc<oneshot::Sender<()>>>,
}

/// The channel for the response to a client's request.
pub(crate) struct Responder {
    pub sender: oneshot::Sender<Result<Answers, ApiError>>,
    /// The request's share of the API's memory budget.
    pub reservation: Reservation,
    pub acknowledgement: Acknowledgement,
}

impl Responder {
    /// Returns the body's share of the budget. The replica bounds the bytes that it admits, and keeps
    /// only the item ids for the wait, so a verification backlog must not refuse new submissions.
    pub fn release_body(&mut self, request: &Request) {
        let (_, _, ids) = request.get_subject();
        self.reservation.shrink_to(size_of_val(ids));
    }
}

/// The requests that the replica has not answered.
#[derive(Default)]
pub(crate) struct Responders {
    responders: HashMap<RequestId, Responder>,
    /// The number of requests of each address that has limits of its own.
    address_counts: HashMap<IpAddr, usize>,
    /// Those of the requests that the replica has taken since its last poll.
    acknowledgements: Vec<Acknowledgement>,
    request_count: u64,
    next_sweep: Duration,
}

impl Responders {
    /// Returns whether the address of `responder` has fewer requests than `max_count` leaves free.
    /// So one address gets at most half of `max_count`, and less if others need it.
    pub fn is_within_share(&self, responder: &Responder, max_count: usize) -> bool {
        let address = responder.reservation.get_limited_address();
        let own_count = address.and_then(|address| self.address_counts.get(&address));
        own_count.is_none_or(|own_count| own_count + self.responders.len() < max_count)
    }

    /// Acknowledges the new requests. Call it after the responses of a poll, which include every
    /// error, so that an acknowledged submission is an admitted one.
    pub fn acknowledge_requests(&mut self) {
        self.acknowledgements.clear();
    }

    pub fn insert(&mut self, mut responder: Responder) -> RequestId {
        (self.acknowledgements).push(std::mem::take(&mut responder.acknowledgement));
        let id = RequestId(self.request_count);
        self.request_count += 1;
        if let Some(address) = responder.reservation.get_limited_address() {
            *self.address_counts.entry(address).or_default() += 1;
        }
        self.responders.insert(id, responder);
        id
    }

    pub fn remove(&mut self, id: &RequestId) -> Option<Responder> {
        let responder = self.responders.remove(id)?;
        if let Some(address) = responder.reservation.get_limited_address()
            && let Entry::Occupied(mut count) = self.address_counts.entry(address)
        {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        Some(responder)
    }

    /// Removes and returns the requests whose clients have gone, once per [`SWEEP_INTERVAL`].
    pub fn remove_cancelled(&mut self, now: Duration) -> Vec<RequestId> {
        if now < self.next_sweep {
            return Vec::new();
        }
        self.next_sweep = now + SWEEP_INTERVAL;
        let ids: Vec<_> = (self.responders.iter())
            .filter_map(|(id, responder)| responder.sender.is_closed().then_some(*id))
            .collect();
        for id in &ids {
            self.remove(id);
        }
        ids
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::http::Connection;
    use crate::test_support::create_batch;

    #[test]
    fn waiting_request_reserves_only_its_ids() {
        let budget_size = 1 << 20;
        let budget = Connection::with_budget(budget_size);
        let mut responder = Responder {
            sender: oneshot::channel().0,
            reservation: budget.reserve(budget_size).ok().unwrap(),
            acknowledgement: Acknowledgement::default(),
        };
        let submission = create_batch(&[0; 100_000]).submissions()[0].clone();
        responder.release_body(&Request::Submit(submission));
        let free_size = budget_size - 32;
        assert!(budget.reserve(free_size).is_ok());
        assert!(budget.reserve(free_size + 1).is_err());
    }
}
