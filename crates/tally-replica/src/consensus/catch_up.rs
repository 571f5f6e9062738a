//! Asks peers that are ahead for committed blocks, and answers those that are behind.

use std::collections::BTreeMap;
use std::time::Duration;

use tally_protocol::NodeId;

use super::chain::Chain;
use crate::Message;
use crate::context::Context;
use crate::peers::Peers;
use crate::timer::Timer;

/// A peer that is one block ahead for less than this has just received the same votes earlier.
const LAG_TOLERANCE: Duration = Duration::from_millis(60);
const BASE_TIMEOUT: Duration = Duration::from_millis(200);
/// The pause after a reply to one peer, for each block in it. A request of 18 bytes can ask for
/// megabytes, which the replica's thread has to copy.
const PAUSE_PER_BLOCK: Duration = Duration::from_micros(200);

#[derive(Default)]
pub(super) struct CatchUp {
    /// This node's height, and when a peer was first seen to be past it.
    lag: Option<(u64, Duration)>,
    /// The peer that was asked last. Every request goes to the next one, so none can stall this node.
    last_peer: NodeId,
    /// The height in each peer's latest unanswered request.
    peer_requests: BTreeMap<NodeId, u64>,
    next_replies: BTreeMap<NodeId, Duration>,
    /// When the unanswered request was sent.
    requested_at: Option<Duration>,
}

impl CatchUp {
    pub fn handle_progress(&mut self) {
        self.requested_at = None;
    }

    pub fn handle_request(&mut self, peer: NodeId, height: u64) {
        self.peer_requests.insert(peer, height);
    }

    pub fn send_replies(&mut self, context: &mut Context, chain: &Chain) {
        self.peer_requests.retain(|peer, height| {
            let next_reply = self.next_replies.entry(*peer).or_default();
            let has_elapsed = context.poll_deadline(Timer::CatchUpReply, *next_reply);
            if has_elapsed && let Some(commit) = chain.get_commit_after(*height) {
                *next_reply = context.now.monotonic + PAUSE_PER_BLOCK * commit.blocks.len() as u32;
                context.send(*peer, Message::Commit(commit));
            }
            !has_elapsed
        });
    }

    pub fn request_commits(&mut self, context: &mut Context, peers: &Peers, height: u64) {
        let ahead = peers
            .select(|heartbeat| heartbeat.height > height)
            .intersection(peers.live());
        let Some(peer) = ahead.iter().min_by_key(|peer| *peer <= self.last_peer) else {
            return;
        };
        self.lag.take_if(|(lag_height, _)| *lag_height != height);
        let (_, since) = *self.lag.get_or_insert((height, context.now.monotonic));
        let is_far_behind = !peers
            .select(|heartbeat| heartbeat.height > height + 1)
            .is_empty();
        let timeout = BASE_TIMEOUT + peers.quorum_round_trip() * 2;
        if (is_far_behind || context.poll_deadline(Timer::CatchUpRequest, since + LAG_TOLERANCE))
            && self
                .requested_at
                .is_none_or(|time| context.poll_deadline(Timer::CatchUpRequest, time + timeout))
        {
            self.last_peer = peer;
            self.requested_at = Some(context.now.monotonic);
            context.schedule(Timer::CatchUpRequest, timeout);
            context.send(peer, Message::GetCommit(height));
        }
    }
}
