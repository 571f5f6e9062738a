//! Repairs the key shares of a node that lost them, was left out or was cheated while absent
//! (keys.md, section 8).
//!
//! The node asks a quorum of holders for blinded contributions. A failed attempt names a culprit or
//! a pair with one, or shows who did not answer, and the next attempt avoids them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tally_crypto::PointBytes;
use tally_crypto::threshold::{
    KeyShare, RepairFaults, RepairRequest, TransportSecret, choose_repair_helpers,
    combine_repair_contributions, create_repair_contribution,
};
use tally_protocol::{NodeId, NodeSet};

use super::Secrets;
use crate::Message;
use crate::context::Context;
use crate::ledger::FinalKeys;
use crate::peers::Peers;
use crate::resolver::Resolver;
use crate::stack::run_and_wipe_stack;
use crate::timer::Timer;

const BASE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_TIMEOUT_EXPONENT: u32 = 4;
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// Outlasts the attempts in which the other silent helpers are found.
const TIMEOUT_BACKOFF: Duration = Duration::from_secs(3600);

pub(crate) enum RepairOutput {
    Contributed(RepairRequest, Option<Vec<u8>>),
    Combined(NodeSet, Result<KeyShare, RepairFaults>),
}

struct Attempt {
    request: RepairRequest,
    /// On the heap, since each move of an inline secret would leave a copy.
    secret: Box<TransportSecret>,
    contributions: BTreeMap<u8, Vec<u8>>,
}

#[derive(Default)]
pub(crate) struct Repair {
    attempt: Option<Attempt>,
    is_combining: bool,
    next_attempt: Duration,
    timeout_exponent: u32,
    pub culprits: NodeSet,
    disputes: Vec<(u8, u8)>,
    resolver: Resolver<()>,
    /// The peers for which a contribution is being computed.
    requesters: NodeSet,
}

impl Repair {
    /// Contributes to the repair of `peer`. The link authenticates it, and it can ask for no
    /// shares but its own.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        keys: &FinalKeys,
        share: &Arc<KeyShare>,
        peer: NodeId,
        helpers: &[NodeId],
        transport_key: PointBytes,
    ) {
        if !self.requesters.insert(peer) {
            return;
        }
        tracing::info!(%peer, "contributing to the repair of a peer's key shares");
        let request = RepairRequest {
            node: peer.0,
            helpers: helpers.iter().map(|node| node.0).collect(),
            transport_key,
        };
        let (key_set, share) = (keys.key_set.clone(), share.clone());
        context.run_secret_job("create_repair_contribution", move |_, rng| {
            let contribution = create_repair_contribution(&key_set, &share, &request, rng).ok();
            RepairOutput::Contributed(request, contribution)
        });
    }

    pub fn handle_contribution(
        &mut self,
        peer: NodeId,
        transport_key: PointBytes,
        contribution: Vec<u8>,
    ) {
        if let Some(attempt) = &mut self.attempt
            && attempt.request.transport_key == transport_key
            && self.resolver.end_request(peer, None).is_some()
        {
            attempt.contributions.insert(peer.0, contribution);
        }
    }

    pub fn handle_output(
        &mut self,
        context: &mut Context,
        secrets: &mut Secrets,
        output: RepairOutput,
    ) {
        match output {
            RepairOutput::Contributed(
                RepairRequest {
                    node,
                    transport_key,
                    ..
                },
                contribution,
            ) => {
                self.requesters.remove(NodeId(node));
                if let Some(contribution) = contribution {
                    context.send(
                        NodeId(node),
                        Message::Repair {
                            transport_key,
                            contribution,
                        },
                    );
                }
            }
            RepairOutput::Combined(dealers, result) => {
                self.is_combining = false;
                match result {
                    Ok(share) => {
                        tracing::info!("repaired this node's key shares");
                        secrets.set_key_share(context, dealers, share);
                    }
                    Err(RepairFaults { culprits, disputes }) => {
                        tracing::warn!(
                            ?culprits,
                            ?disputes,
                            "a repair of this node's key shares failed"
                        );
                        culprits
                            .into_iter()
                            .for_each(|node| _ = self.culprits.insert(NodeId(node)));
                        self.disputes.extend(disputes);
                    }
                }
            }
        }
    }

    /// Erases the transport key of an unfinished attempt.
    pub fn cancel_attempt(&mut self) {
        self.attempt = None;
    }

    /// Runs attempts. The caller has found that this node lacks its share of `keys`.
    pub fn run_attempts(&mut self, context: &mut Context, peers: &Peers, keys: &FinalKeys) {
        let now = context.now.monotonic;
        let next_deadline = self.resolver.expire_requests(now, TIMEOUT_BACKOFF);
        context.poll_deadline(Timer::ShareRepairTimeout, next_deadline);
        if let Some(attempt) = self.attempt.take_if(|_| self.resolver.is_idle())
            && attempt.contributions.len() == attempt.request.helpers.len()
        {
            self.combine_contributions(context, keys, attempt);
        }
        if self.attempt.is_some()
            || self.is_combining
            || !context.poll_deadline(Timer::ShareRepairAttempt, self.next_attempt)
        {
            return;
        }
        self.next_attempt = context.schedule(Timer::ShareRepairAttempt, RETRY_DELAY);
        let holders = peers
            .select(|heartbeat| heartbeat.has_key_share)
            .intersection(peers.live());
        let ranked =
            (self.resolver).rank_peers(context.node, now, holders.difference(self.culprits));
        let candidates = Vec::from_iter(ranked.iter().map(|node| node.0));
        let threshold = context.committee().threshold() as u8;
        let Some(helpers) = choose_repair_helpers(&candidates, &self.disputes, threshold) else {
            return;
        };
        let (transport_key, secret) = run_and_wipe_stack(|| {
            let secret = Box::new(TransportSecret::generate(&mut *context.rng));
            (secret.public_key(), secret)
        });
        let nodes: NodeSet = helpers.iter().copied().map(NodeId).collect();
        context.send(
            nodes,
            Message::GetRepair {
                helpers: nodes.iter().collect(),
                transport_key,
            },
        );
        // A helper that has timed out is chosen again only if it is needed, and then gets more time.
        let has_slow_helper = (nodes.iter()).any(|node| self.resolver.get_backoff_end(node) > now);
        self.timeout_exponent = match has_slow_helper {
            true => MAX_TIMEOUT_EXPONENT.min(self.timeout_exponent + 1),
            false => 0,
        };
        let timeout = BASE_TIMEOUT * (1 << self.timeout_exponent) + peers.quorum_round_trip() * 4;
        let deadline = context.schedule(Timer::ShareRepairTimeout, timeout);
        for helper in nodes.iter() {
            self.resolver.start_request(helper, (), deadline);
        }
        self.attempt = Some(Attempt {
            request: RepairRequest {
                node: context.node.0,
                helpers,
                transport_key,
            },
            secret,
            contributions: BTreeMap::new(),
        });
    }

    fn combine_contributions(&mut self, context: &mut Context, keys: &FinalKeys, attempt: Attempt) {
        let Attempt {
            request,
            secret,
            contributions,
        } = attempt;
        self.is_combining = true;
        let (key_set, dealers) = (keys.key_set.clone(), keys.statement.dealers);
        context.run_secret_job("combine_repair", move |_, _| {
            let contributions: Vec<_> = contributions
                .iter()
                .map(|(node, bytes)| (*node, &bytes[..]))
                .collect();
            let result = combine_repair_contributions(&key_set, &request, &secret, &contributions);
            RepairOutput::Combined(dealers, result)
        });
    }
}
