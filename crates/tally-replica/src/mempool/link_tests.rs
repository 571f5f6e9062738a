//! The rate and the queue of a node that fetches an endless backlog over a link which changes.

use std::collections::VecDeque;

use tally_protocol::{Item, LaneIndex, Submission};

use super::*;
use crate::harness::{Harness, ROUND, derive_key};
use crate::peers::OwnState;
use crate::{Action, Heartbeat, Limits, MonotonicTime, StoredState};

const STEP_MS: u64 = 10;
const BATCH_SIZE: usize = 1_000;
const BATCHES_PER_PEER: u32 = 100;
/// The time in which a holder reads a batch.
const READ_TIME: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
struct Link {
    batches_per_second: u32,
    round_trip_ms: u64,
}

/// Like 1,450 Mbit/s with full batches.
const FAST_LINK: Link = Link {
    batches_per_second: 1_100,
    round_trip_ms: 60,
};

enum Packet {
    Batch(Arc<Batch>),
    Heartbeat(MonotonicTime),
}

/// One second of a run.
#[derive(Clone, Copy, Debug, Default)]
struct Sample {
    batch_count: u32,
    max_queue_ms: u128,
}

fn create_batch(node: &Harness, number: u32) -> Arc<Batch> {
    let (lane, bytes) = (LaneIndex(number), vec![0; BATCH_SIZE].into());
    let (kind, items) = (ItemKind::Bid, [Item { lane, bytes }]);
    let submission = Submission::sign(&node.committee, &derive_key(99), kind, ROUND, &items);
    Arc::new(Batch::from_submissions(kind, vec![submission.unwrap()]))
}

fn offer_batch(fetcher: &mut Fetcher, context: &Context, peer: NodeId, batch: &Batch) {
    let offer = Offer {
        id: batch.id(),
        size: batch.bytes().len() as u32,
        delay_ms: 0,
    };
    fetcher.add_holder(context, offer.id, peer);
    fetcher.handle_offer(context, peer, &offer, false);
}

/// Runs 5 s on [`FAST_LINK`], and returns the 10 s that follow on `link`. Each peer offers a batch again
/// once that has arrived. Heartbeats share the link's queue.
fn change_link(link: Link, requires_pacing: bool) -> Vec<Sample> {
    let mut node = Harness::new(Limits::default(), StoredState::default());
    let (mut fetcher, mut peers) = (Fetcher::default(), Peers::default());
    let (start, holders) = (node.now, Vec::from_iter((2..=16).map(NodeId)));
    let mut batches = BTreeMap::new();
    for (peer, number) in (holders.iter().cycle()).zip(0..holders.len() as u32 * BATCHES_PER_PEER) {
        let batch = create_batch(&node, number);
        offer_batch(&mut fetcher, &node.replica.context, *peer, &batch);
        batches.insert(batch.id(), batch);
    }
    let context = &mut node.replica.context;
    let mut packets = VecDeque::<(Duration, NodeId, Packet)>::new();
    let mut idle_at = Duration::ZERO;
    let mut samples = vec![Sample::default(); 15];
    for time_ms in (0..15_000).step_by(STEP_MS as usize) {
        let (mut now, elapsed) = (start, Duration::from_millis(time_ms));
        (now.monotonic, now.wall) = (start.monotonic + elapsed, start.wall + elapsed);
        let link = if time_ms < 5_000 { FAST_LINK } else { link };
        let sample = &mut samples[time_ms as usize / 1_000];
        context.start_poll(now);
        while let Some((_, peer, packet)) =
            packets.pop_front_if(|(time, ..)| *time <= now.monotonic)
        {
            peers.handle_activity(context, peer, ROUND);
            match packet {
                Packet::Batch(batch) => {
                    fetcher.handle_arrival(context, &peers, peer, &batch);
                    fetcher.remove_batch(&batch.id());
                    offer_batch(&mut fetcher, context, peer, &batch);
                    sample.batch_count += 1;
                }
                Packet::Heartbeat(sent_at) => {
                    let heartbeat = Heartbeat {
                        sent_at,
                        echo: Some(sent_at),
                        ..Heartbeat::default()
                    };
                    peers.handle_heartbeat(context, peer, heartbeat);
                }
            }
        }
        peers.update_liveness(context);
        peers.send_heartbeats(context, &OwnState::default());
        let environment = fetch::Environment {
            peers: &peers,
            are_workers_busy: false,
            may_defer: true,
            requires_pacing: requires_pacing && time_ms >= 2_000,
            would_store: &|_, _, _, _| true,
        };
        fetcher.send_requests(context, &environment);
        let reply_at = now.monotonic + Duration::from_millis(link.round_trip_ms);
        idle_at = idle_at.max(reply_at);
        sample.max_queue_ms = sample.max_queue_ms.max((idle_at - reply_at).as_millis());
        let peer = holders[(time_ms / STEP_MS) as usize % holders.len()];
        let heartbeat = Packet::Heartbeat(context.clock.get_monotonic_time(now));
        packets.push_back((idle_at, peer, heartbeat));
        for action in context.take_actions() {
            if let Action::Send(to, envelope) = action
                && let Message::Fetch { ids, .. } = envelope.message
            {
                for (peer, id) in to.iter().cycle().zip(ids) {
                    idle_at = idle_at.max(reply_at + READ_TIME)
                        + Duration::from_secs(1) / link.batches_per_second;
                    packets.push_back((idle_at, peer, Packet::Batch(batches[&id].clone())));
                }
            }
        }
    }
    samples.split_off(5)
}

#[test]
fn rate_returns_within_three_seconds_of_a_rise_in_latency() {
    for (round_trip_ms, requires_pacing) in [(260, false), (360, false), (360, true)] {
        let link = Link {
            round_trip_ms,
            ..FAST_LINK
        };
        let samples = change_link(link, requires_pacing);
        let is_full = |sample: &Sample| {
            sample.batch_count >= link.batches_per_second * 9 / 10 && sample.max_queue_ms <= 200
        };
        assert!(samples[3..].iter().all(is_full), "{samples:?}");
    }
}

#[test]
fn queue_of_a_link_that_slows_down_is_not_taken_for_latency() {
    for batches_per_second in [800, 500, 250, 100] {
        let link = Link {
            batches_per_second,
            ..FAST_LINK
        };
        let samples = change_link(link, false);
        let is_full = |sample: &Sample| sample.batch_count >= batches_per_second * 9 / 10;
        assert!(samples.iter().all(is_full), "{samples:?}");
        let is_short = |sample: &Sample| sample.max_queue_ms <= 220;
        assert!(samples[6..].iter().all(is_short), "{samples:?}");
    }
}
