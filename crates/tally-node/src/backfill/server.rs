//! Answers the peers that restore an archive.

use std::cell::OnceCell;
use std::time::Duration;

use crossbeam_channel::Receiver;
use tally_protocol::NodeId;
use tally_protocol::encoding::encode;
use tally_replica::{Batch, BatchSource, Message, StoredOutcomes};

use super::protocol::{ArchiveState, Query, REPLY_SIZE, Reply, Request};
use super::{Inventory, SendMessage};
use crate::storage::EndedRound;

/// An unused round is closed after this long, so that deleting its files frees their space.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_OPEN_ROUNDS: usize = 2;

struct OpenRound {
    stored: EndedRound,
    encoded_plan: Vec<u8>,
    outcomes: OnceCell<Option<StoredOutcomes>>,
}

pub(super) fn run(
    inventory: &Inventory,
    requests: &Receiver<(NodeId, Vec<u8>)>,
    send_message: &SendMessage,
) {
    for first in requests {
        let mut server = Server::default();
        let later = std::iter::from_fn(|| requests.recv_timeout(IDLE_TIMEOUT).ok());
        for (peer, bytes) in std::iter::once(first).chain(later) {
            if let Ok(request) = borsh::from_slice::<Request>(&bytes)
                && let Some(reply) = server.answer_request(inventory, &request)
            {
                send_message(
                    peer.into(),
                    Message::BackfillReply(encode(&(request.nonce, reply))),
                );
            }
        }
    }
}

#[derive(Default)]
pub(super) struct Server {
    rounds: Vec<OpenRound>,
}

impl Server {
    pub fn answer_request(&mut self, inventory: &Inventory, request: &Request) -> Option<Reply> {
        let state = inventory.get_state(request.round)?;
        let round = match (&request.query, state) {
            (Query::State, _) => None,
            (_, ArchiveState::Complete { .. }) => self.open_round(inventory, request),
            _ => None,
        };
        let Some(OpenRound {
            stored,
            encoded_plan,
            outcomes,
        }) = round
        else {
            return Some(Reply::State(state));
        };
        Some(match &request.query {
            Query::State => Reply::State(state),
            Query::Plan(offset) => {
                let rest = encoded_plan.get(*offset as usize..)?;
                Reply::Plan(rest[..rest.len().min(REPLY_SIZE)].to_vec())
            }
            Query::Batches(ids) => {
                let (mut encodings, mut size) = (Vec::new(), 0);
                for batch in ids.iter().filter_map(|id| stored.files.read_batch(id)) {
                    size += batch.bytes().len() + 4;
                    if encodings.is_empty() || size <= Batch::MAX_SIZE {
                        encodings.push(batch.bytes().to_vec());
                    }
                    if size >= REPLY_SIZE {
                        break;
                    }
                }
                Reply::Batches(encodings)
            }
            Query::Outcomes(start) => {
                let outcomes =
                    outcomes.get_or_init(|| StoredOutcomes::load(&*stored.files, &stored.plan));
                Reply::Outcomes(
                    outcomes
                        .iter()
                        .flat_map(|outcomes| outcomes.export_blocks(&*stored.files, *start))
                        .collect(),
                )
            }
        })
    }

    fn open_round(&mut self, inventory: &Inventory, request: &Request) -> Option<&OpenRound> {
        let position = self
            .rounds
            .iter()
            .position(|open| open.stored.checkpoint.statement.round == request.round);
        if position.is_none() {
            let stored = inventory.storage.open_ended_round(request.round).ok()??;
            let encoded_plan = encode(&(&stored.plan, &stored.checkpoint));
            self.rounds.insert(
                0,
                OpenRound {
                    stored,
                    encoded_plan,
                    outcomes: OnceCell::new(),
                },
            );
            self.rounds.truncate(MAX_OPEN_ROUNDS);
        }
        self.rounds.get(position.unwrap_or(0))
    }
}
