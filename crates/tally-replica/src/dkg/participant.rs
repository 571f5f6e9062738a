//! This node's part in key generation: see [`crate::ledger::KeyGeneration`] for the phases.

use std::collections::BTreeMap;
use std::time::Duration;

use tally_crypto::PointBytes;
use tally_crypto::threshold::{Complaint, KeyShare, create_dealing, open_dealings};
use tally_protocol::{Delegation, NodeId, NodeSet, RecordBody, TimeoutPhase};

use super::Secrets;
use crate::context::Context;
use crate::ledger::Ledger;
use crate::peers::Peers;
use crate::stack::run_and_wipe_stack;
use crate::timer::Timer;

/// The phase timeouts that the first attempt gets from the start of dealing. Each later attempt
/// gets one more, so a slow committee eventually has enough time.
const STALL_FACTOR: u32 = 3;
/// The same while a quorum of the recipients is live, so that the attempt may only be slow.
const LIVE_STALL_FACTOR: u32 = 15;

pub(crate) struct KeyOutput {
    attempt: u32,
    progress: Progress,
}

enum Progress {
    Dealt(Vec<u8>),
    Opened(NodeSet, Result<KeyShare, Vec<Complaint>>),
}

/// Something that is done once per run.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Task {
    RegisterKey(u32),
    Delegate,
    Deal,
    Open(NodeSet),
    Confirm(NodeSet),
    Endorse,
    TimeOut(TimeoutPhase),
    RequestRestart,
}

#[derive(Default)]
pub(crate) struct Participant {
    attempt: u32,
    /// The public key of this attempt's transport secret, which costs a scalar multiplication.
    transport_key: Option<PointBytes>,
    dealing_start: Option<Duration>,
    started_tasks: Vec<Task>,
    phase_deadlines: BTreeMap<TimeoutPhase, Duration>,
    opening_count: usize,
}

impl Participant {
    /// Returns whether a key share may still come from the dealings, without repair.
    pub fn is_opening(&self) -> bool {
        self.opening_count > 0
    }

    /// Returns whether `task` is new.
    fn start(&mut self, task: Task) -> bool {
        let is_new = !self.started_tasks.contains(&task);
        if is_new {
            self.started_tasks.push(task);
        }
        is_new
    }

    fn publish_step(&self, context: &mut Context, step: RecordBody) {
        context.publish_record(step.with_attempt(self.attempt));
    }

    pub fn handle_output(
        &mut self,
        context: &mut Context,
        ledger: &Ledger,
        secrets: &mut Secrets,
        output: KeyOutput,
    ) {
        if output.attempt != ledger.key_generation.attempt {
            return;
        }
        let (dealers, result) = match output.progress {
            Progress::Dealt(dealing) => {
                return self.publish_step(context, RecordBody::Dealing(dealing));
            }
            Progress::Opened(dealers, result) => (dealers, result),
        };
        self.opening_count -= 1;
        match result {
            Ok(share) if ledger.key_generation.candidate == Some(dealers) => {
                secrets.set_key_share(context, dealers, share)
            }
            // A complaint reveals one share of a dealing, which is harmless only if that dealing
            // can still be dropped.
            Err(complaints) if ledger.key_generation.keys.is_none() => {
                for Complaint { dealer, proof } in complaints {
                    self.publish_step(
                        context,
                        RecordBody::Complaint {
                            dealer: NodeId(dealer),
                            proof,
                        },
                    );
                }
            }
            _ => {}
        }
    }

    pub fn run_phase(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        ledger: &Ledger,
        secrets: &mut Secrets,
    ) {
        let (node, state) = (context.node, &ledger.key_generation);
        let attempt = state.attempt;
        if attempt != secrets.attempt() {
            // The log is older than the key directory.
            return;
        }
        if attempt != self.attempt {
            *self = Self {
                attempt,
                ..Self::default()
            };
        }
        let timeout = Duration::from_millis(context.limits().key_generation_timeout_ms);
        if ledger.terms.is_some()
            && let Some((phase, _)) = state.get_waiting_phase()
        {
            let deadline = *self
                .phase_deadlines
                .entry(phase)
                .or_insert(context.now.monotonic + timeout);
            if context.poll_deadline(Timer::DkgPhase, deadline) && self.start(Task::TimeOut(phase))
            {
                self.publish_step(context, RecordBody::Timeout(phase));
            }
        }
        let has_delegated = self.delegate_keys(context, ledger);
        let Some(parameters) = &state.parameters else {
            return self.register_key(context, ledger, secrets);
        };
        if state.keys.is_none() {
            let absent = context.peers().difference(peers.live());
            let can_finish =
                state.get_recipients().difference(absent).len() >= context.committee().threshold();
            let factor = if can_finish {
                LIVE_STALL_FACTOR
            } else {
                STALL_FACTOR
            };
            let start = *self.dealing_start.get_or_insert(context.now.monotonic);
            let deadline = start + timeout.saturating_mul(factor + attempt);
            if context.poll_deadline(Timer::DkgRestart, deadline)
                && self.start(Task::RequestRestart)
            {
                context.publish_record(RecordBody::RestartKeyGeneration(attempt));
            }
        }
        if state.keys.is_none() && !state.dealt.contains(node) && self.start(Task::Deal) {
            let parameters = parameters.clone();
            context.run_secret_job("create_dealing", move |_, rng| {
                let progress = Progress::Dealt(create_dealing(&parameters, node.0, rng));
                KeyOutput { attempt, progress }
            });
        }
        let Some(dealers) = state.candidate else {
            return;
        };
        if secrets.get_key_share(dealers).is_some() {
            let is_awaited =
                has_delegated && state.keys.is_none() && !state.confirmations.contains(node);
            if is_awaited && secrets.is_synced(context) && self.start(Task::Confirm(dealers)) {
                self.publish_step(context, RecordBody::Confirm(dealers));
            }
        } else if let Some(secret) = secrets.transport_secret()
            && self.start(Task::Open(dealers))
        {
            let (parameters, dealings, secret) = (
                parameters.clone(),
                state.get_candidate_dealings(),
                secret.clone(),
            );
            self.opening_count += 1;
            context.run_secret_job("open_dealings", move |_, rng| {
                let share = open_dealings(&parameters, &dealings, node.0, &secret, rng);
                let progress = Progress::Opened(dealers, share);
                KeyOutput { attempt, progress }
            });
        }
        if let (Some(keys), None) = (&state.keys, &ledger.round)
            && self.start(Task::Endorse)
        {
            let signature = context.sign(keys.statement.clone()).signature;
            context.publish_record(RecordBody::EndorseKeys(signature));
        }
    }

    /// Publishes the keys of this node's shard replicas. Returns `false` while the log lacks them.
    fn delegate_keys(&mut self, context: &mut Context, ledger: &Ledger) -> bool {
        let (node, state) = (context.node, &ledger.key_generation);
        let early_count = (context.config.has_machines).then_some(Delegation::EARLY_SHARD_COUNT);
        let Some(shard_count) = (ledger.terms.as_ref())
            .map_or(early_count, |terms| Some(terms.manifest.shard_count))
            .filter(|count| count.get() > 1 && !state.delegations.contains_key(&node))
        else {
            return true;
        };
        if state.keys.is_none() && self.start(Task::Delegate) {
            let (committee, identity) = (context.committee(), &context.config.identity);
            let delegation = Delegation::new(committee, context.round, node, identity, shard_count);
            context.publish_record(RecordBody::Delegate(delegation));
        }
        false
    }

    /// Registers this node's key, replacing one whose secret it has lost.
    fn register_key(&mut self, context: &mut Context, ledger: &Ledger, secrets: &mut Secrets) {
        let Some(secret) = secrets.transport_secret() else {
            return secrets.create_transport_secret(context);
        };
        let key = *self
            .transport_key
            .get_or_insert_with(|| run_and_wipe_stack(|| secret.public_key()));
        let sequence = match ledger.key_generation.transport_keys.get(&context.node) {
            Some((_, registered)) if *registered == key => return,
            Some((sequence, _)) => sequence.saturating_add(1),
            None => 0,
        };
        if secrets.is_synced(context) && self.start(Task::RegisterKey(sequence)) {
            self.publish_step(context, RecordBody::TransportKey { sequence, key });
        }
    }
}
