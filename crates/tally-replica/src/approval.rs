//! Answers the exchange's proposals by this node's policy, or as its operator says.

use std::collections::{BTreeMap, BTreeSet};

use tally_protocol::{Digest, Motion, RecordBody};

use crate::context::Context;
use crate::job::Output;
use crate::ledger::{Ledger, MAX_OBJECTION_LENGTH};

enum Review {
    Checking,
    /// Why the proposal is invalid under any policy, if it is.
    Checked(Option<String>),
    /// It is valid, and only the operator can still approve it.
    LeftToOperator,
    Answered,
}

#[derive(Default)]
pub(crate) struct Approval {
    reviews: BTreeMap<Digest, Review>,
    operator_approvals: BTreeSet<Digest>,
}

impl Approval {
    /// Overrides the policy for one proposal. An invalid one is still declined.
    pub fn add_operator_approval(&mut self, digest: Digest) {
        self.operator_approvals.insert(digest);
    }

    pub fn handle_manifest_check(&mut self, digest: Digest, defect: Option<String>) {
        self.reviews.insert(digest, Review::Checked(defect));
    }

    pub fn advance(&mut self, context: &mut Context, ledger: &Ledger) {
        for proposal in ledger.proposals.iter() {
            let (digest, motion) = (proposal.digest, &proposal.motion);
            if proposal.approvals.contains(context.node) || ledger.check_motion(motion).is_err() {
                continue;
            }
            let review = self
                .reviews
                .entry(digest)
                .or_insert_with(|| start_review(context, digest, motion));
            let is_past_close = ledger
                .terms
                .as_ref()
                .is_some_and(|terms| context.now.wall >= terms.close_time);
            let decline = |mut reason: String| {
                reason.truncate(reason.floor_char_boundary(MAX_OBJECTION_LENGTH));
                RecordBody::Decline {
                    proposal: digest,
                    reason,
                }
            };
            let (answer, next_review) = match review {
                Review::Checking | Review::Answered => continue,
                Review::Checked(Some(defect)) => (Some(decline(defect.clone())), Review::Answered),
                _ if is_past_close && matches!(motion, Motion::Extend { .. }) => (
                    Some(decline("the round's close_time has passed".to_owned())),
                    Review::Answered,
                ),
                _ if self.operator_approvals.contains(&digest) => {
                    (Some(RecordBody::Approve(digest)), Review::Answered)
                }
                Review::LeftToOperator => continue,
                Review::Checked(None) => match context
                    .config
                    .policy
                    .find_objection(motion, context.now.wall)
                {
                    Some(objection) => (Some(decline(objection)), Review::LeftToOperator),
                    None if context.config.policy.requires_operator(motion) => {
                        (None, Review::LeftToOperator)
                    }
                    None => (Some(RecordBody::Approve(digest)), Review::Answered),
                },
            };
            *review = next_review;
            if let Some(answer) = answer {
                context.publish_record(answer);
            }
        }
    }
}

fn start_review(context: &mut Context, digest: Digest, motion: &Motion) -> Review {
    let Motion::Open(manifest) = motion else {
        return Review::Checked(None);
    };
    let manifest = manifest.clone();
    context.run_job("check_manifest", move |_, _| {
        Output::ManifestCheck(
            digest,
            manifest.validate().err().map(|error| error.to_string()),
        )
    });
    Review::Checking
}
