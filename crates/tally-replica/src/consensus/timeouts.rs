//! Decides when a step of a view has timed out. This affects speed, never safety.
//!
//! Durations follow the measured round trip time and grow with the view. A step ends at once when
//! waiting cannot change its outcome, and an idle log runs no timer, so it grows no empty blocks.

use std::time::Duration;

use tally_protocol::NodeSet;

use super::VoteKind;
use super::engine::{Engine, Environment};
use super::wal::{Step, get_signers};
use crate::peers::Peers;
use crate::timer::Timer;

const PROPOSE_TIMEOUT: Duration = Duration::from_millis(250);
const VOTE_TIMEOUT: Duration = Duration::from_millis(80);
const INCREMENT_PER_VIEW: Duration = Duration::from_millis(50);

/// Removes and returns a timeout that has elapsed. `has_work` says whether there is anything to order.
pub(super) fn take_elapsed(
    environment: &mut Environment,
    engine: &mut Engine,
    peers: &Peers,
    has_work: bool,
) -> Option<Step> {
    let Environment {
        context,
        log,
        recovery,
    } = environment;
    let (height, view) = (engine.height(), engine.view());
    let leader = engine.get_leader(view);
    let committee = context.committee();
    let (node_count, threshold) = (committee.node_count(), committee.threshold());
    let get_voters = |kind| get_signers(log.get_votes(height, view, kind));
    let get_nil_voters = |kind| {
        get_signers(
            log.get_votes(height, view, kind)
                .filter(|vote| vote.statement.block.is_none()),
        )
    };
    let is_idle =
        !has_work && view == 0 && get_voters(VoteKind::Prevote).len() < committee.weak_quorum();
    // Shortcuts rely on guesses about liveness. Later views do without them, so that wrong guesses
    // cannot prevent progress.
    let allows_shortcuts = (view as usize) < node_count;

    let mut elapsed = None;
    for (&step, start) in &mut engine.requests.timeouts {
        if step == Step::Propose && is_idle {
            continue;
        }
        let kind = if step == Step::Precommit {
            VoteKind::Precommit
        } else {
            VoteKind::Prevote
        };
        let nil_voters: NodeSet = get_nil_voters(kind);
        let (duration, is_hopeless) = if step == Step::Propose {
            let is_leader_absent = if leader == context.node {
                recovery.is_in_doubt(height, view)
            } else {
                nil_voters.contains(leader) || !peers.get_voters().contains(leader)
            };
            (
                PROPOSE_TIMEOUT + peers.quorum_round_trip() * 3,
                is_leader_absent,
            )
        } else {
            (
                VOTE_TIMEOUT + peers.quorum_round_trip(),
                peers.get_voters().difference(get_voters(kind)).is_empty(),
            )
        };
        let deadline =
            *start.get_or_insert(context.now.monotonic) + duration + INCREMENT_PER_VIEW * view;
        let is_blocked = nil_voters.len() > node_count - threshold;
        if allows_shortcuts && (is_hopeless || is_blocked)
            || context.poll_deadline(Timer::ConsensusStep, deadline)
        {
            elapsed = Some(step);
            break;
        }
    }
    elapsed.inspect(|step| _ = engine.requests.timeouts.remove(step))
}
