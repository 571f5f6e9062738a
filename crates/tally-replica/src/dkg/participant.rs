//! This node's part in key generation: see [`crate::ledger::KeyGeneration`] for the phases.

use std::collections::BTreeMap;
use std::time::Duration;

use tally_crypto::threshold::{Complaint, KeyShare, create_dealing, open_dealings};
use tally_protocol::{NodeId, NodeSet, RecordBody, TimeoutPhase};

use super::Secrets;
use crate::context::Context;
use crate::job::Output;
use crate::ledger::Ledger;
use crate::timer::Timer;

pub(crate) enum KeyOutput {
    Dealt(Vec<u8>),
    Opened(NodeSet, Result<KeyShare, Vec<Complaint>>),
}

/// Something that is done once per run.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Task {
    RegisterKey(u32),
    Deal,
    Open(NodeSet),
    Confirm(NodeSet),
    Endorse,
    TimeOut(TimeoutPhase),
}

#[derive(Default)]
pub(crate) struct Participant {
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

    pub fn handle_output(
        &mut self,
        context: &mut Context,
        ledger: &Ledger,
        secrets: &mut Secrets,
        output: KeyOutput,
    ) {
        let (dealers, result) = match output {
            KeyOutput::Dealt(dealing) => {
                return context.publish_record(RecordBody::Dealing(dealing));
            }
            KeyOutput::Opened(dealers, result) => (dealers, result),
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
                    context.publish_record(RecordBody::Complaint {
                        dealer: NodeId(dealer),
                        proof,
                    });
                }
            }
            _ => {}
        }
    }

    pub fn advance(&mut self, context: &mut Context, ledger: &Ledger, secrets: &mut Secrets) {
        let (node, state) = (context.node, &ledger.key_generation);
        if ledger.terms.is_some()
            && let Some((phase, _)) = state.get_waiting_phase()
        {
            let timeout = Duration::from_millis(context.limits().key_generation_timeout_ms);
            let deadline = *self
                .phase_deadlines
                .entry(phase)
                .or_insert(context.now.monotonic + timeout);
            if context.poll_deadline(Timer::DkgPhase, deadline) && self.start(Task::TimeOut(phase))
            {
                context.publish_record(RecordBody::Timeout(phase));
            }
        }
        let Some(parameters) = &state.parameters else {
            return self.register_key(context, ledger, secrets);
        };
        if state.keys.is_none() && !state.dealt.contains(node) && self.start(Task::Deal) {
            let parameters = parameters.clone();
            context.run_job("create_dealing", move |_, rng| {
                Output::Keys(KeyOutput::Dealt(create_dealing(&parameters, node.0, rng)))
            });
        }
        let Some(dealers) = state.candidate else {
            return;
        };
        if secrets.get_key_share(dealers).is_some() {
            let is_awaited = state.keys.is_none() && !state.confirmations.contains(node);
            if is_awaited && secrets.is_synced(context) && self.start(Task::Confirm(dealers)) {
                context.publish_record(RecordBody::Confirm(dealers));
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
            context.run_job("open_dealings", move |_, rng| {
                Output::Keys(KeyOutput::Opened(
                    dealers,
                    open_dealings(&parameters, &dealings, node.0, &secret, rng),
                ))
            });
        }
        if let (Some(keys), None) = (&state.keys, &ledger.round)
            && self.start(Task::Endorse)
        {
            let signature = context.sign(keys.statement.clone()).signature;
            context.publish_record(RecordBody::EndorseKeys(signature));
        }
    }

    /// Registers this node's key, replacing one whose secret it has lost.
    fn register_key(&mut self, context: &mut Context, ledger: &Ledger, secrets: &mut Secrets) {
        let Some(secret) = secrets.transport_secret() else {
            return secrets.create_transport_secret(context);
        };
        let key = secret.public_key();
        let sequence = match ledger.key_generation.transport_keys.get(&context.node) {
            Some((_, registered)) if *registered == key => return,
            Some((sequence, _)) => sequence.saturating_add(1),
            None => 0,
        };
        if secrets.is_synced(context) && self.start(Task::RegisterKey(sequence)) {
            context.publish_record(RecordBody::TransportKey { sequence, key });
        }
    }
}
