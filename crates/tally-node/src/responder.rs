//! A client's request while it waits for the replica's response.

use tally_protocol::Answers;
use tally_protocol::api::ApiError;
use tally_replica::Request;
use tokio::sync::oneshot;

use crate::http::Reservation;

/// The channel for the response to a client's request.
pub(crate) struct Responder {
    pub sender: oneshot::Sender<Result<Answers, ApiError>>,
    /// The request's share of the API's memory budget.
    pub reservation: Reservation,
}

impl Responder {
    /// Returns the body's share of the budget. The replica bounds the bytes that it admits, and keeps
    /// only the item ids for the wait, so a verification backlog must not refuse new submissions.
    pub fn release_body(&mut self, request: &Request) {
        let (_, _, ids) = request.get_subject();
        self.reservation.shrink_to(size_of_val(ids));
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
        };
        let submission = create_batch(&[0; 100_000]).submissions()[0].clone();
        responder.release_body(&Request::Submit(submission));
        let free_size = budget_size - 32;
        assert!(budget.reserve(free_size).is_ok());
        assert!(budget.reserve(free_size + 1).is_err());
    }
}
