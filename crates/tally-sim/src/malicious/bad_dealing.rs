//! Replaces its dealing with one whose proof is valid, but which gives wrong shares to some honest
//! nodes or has a polynomial of the wrong degree.

use curve25519_dalek::Scalar;
use rand::RngExt;
use rand::seq::IteratorRandom;
use tally_protocol::{NodeSet, RecordBody};
use tally_replica::Message;

use super::context::RecordReplacer;
use super::reference::Dealer;
use super::{Behaviour, Context};

#[derive(Default)]
pub(super) struct BadDealing(RecordReplacer);

impl Behaviour for BadDealing {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        self.0
            .send_message(context, recipients, message, forge_dealing);
    }
}

fn forge_dealing(context: &mut Context, body: &RecordBody) -> Option<RecordBody> {
    let (attempt, RecordBody::Dealing(dealing)) = body.split_attempt() else {
        return None;
    };
    let parameters = context.record.model.find_dkg_parameters(
        context.committee,
        context.round,
        context.node,
        dealing,
    )?;
    let mut dealer = Dealer::new(&parameters, context.node.0, context.random);
    let secret_index = context.random.random_range(0..dealer.polynomials.len());
    match context.random.random_range(0..6) {
        0 => dealer.polynomials[secret_index].push(Scalar::ONE),
        1 => _ = dealer.polynomials[secret_index].pop(),
        _ => {
            let victim_count = context
                .random
                .random_range(1..=context.committee.weak_quorum());
            let victims = context
                .honest_nodes
                .iter()
                .sample(context.random, victim_count);
            dealer.share_errors = victims
                .iter()
                .map(|victim| (victim.0, secret_index, Scalar::ONE))
                .collect();
        }
    }
    Some(RecordBody::Dealing(dealer.encode_dealing(&parameters).bytes).with_attempt(attempt))
}
