//! Asks peers that are ahead for committed blocks, and answers those that are behind.

use std::collections::BTreeMap;
use std::time::Duration;

use tally_protocol::NodeId;

use super::chain::Chain;
use crate::Message;
use crate::context::Context;
use crate::peers::Peers;
use crate::resolver::Resolver;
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
    resolver: Resolver<()>,
    /// The height in each peer's latest unanswered request.
    peer_requests: BTreeMap<NodeId, u64>,
    next_replies: BTreeMap<NodeId, Duration>,
}

impl CatchUp {
    pub fn handle_progress(&mut self, context: &Context) {
        self.resolver.cancel_requests(context.peers());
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
        if ahead.is_empty() {
            return;
        }
        self.lag.take_if(|(lag_height, _)| *lag_height != height);
        let now = context.now.monotonic;
        let (_, since) = *self.lag.get_or_insert((height, now));
        let is_far_behind = !peers
            .select(|heartbeat| heartbeat.height > height + 1)
            .is_empty();
        // A large reply often outlasts the timeout, so a backoff would favour peers with small replies.
        let next_deadline = self.resolver.expire_requests(now, Duration::ZERO);
        context.poll_deadline(Timer::CatchUpRequest, next_deadline);
        if (is_far_behind || context.poll_deadline(Timer::CatchUpRequest, since + LAG_TOLERANCE))
            && self.resolver.is_idle()
            && let [peer, ..] = self.resolver.rank_peers(context.node, now, ahead)[..]
        {
            let timeout = BASE_TIMEOUT + peers.quorum_round_trip() * 2;
            let deadline = context.schedule(Timer::CatchUpRequest, timeout);
            self.resolver.start_request(peer, (), deadline);
            context.send(peer, Message::GetCommit(height));
        }
    }
}
