//! Answers the exchange's proposals by this node's policy, or as its operator says.

use std::collections::{BTreeMap, BTreeSet};

use tally_protocol::api::Objection;
use tally_protocol::{Digest, Format, Motion, Record, RecordBody, Signed};

use super::delayed_amendments::{DelayedAmendments, is_amendment};
use super::hold::Hold;
use crate::context::Context;
use crate::ledger::{Ledger, MAX_OBJECTION_LENGTH};
use crate::seam::CloseReport;

enum Review {
    Checking,
    /// Why the proposal is invalid under any policy, if it is.
    Checked(Option<String>),
    /// It is valid, and only the operator can still approve it.
    LeftToOperator,
    /// It is declined for this reason, whatever the operator says.
    Rejected(String),
    Approved,
}

/// A job's result: a proposal's digest, and why its manifest is invalid.
pub(crate) struct ManifestCheck(pub Digest, pub Option<String>);

#[derive(Default)]
pub(super) struct Approval {
    reviews: BTreeMap<Digest, Review>,
    operator_approvals: BTreeSet<Digest>,
    /// The proposals that a stored record of this node declines, and whether one does so as late.
    objections: BTreeMap<Digest, bool>,
    pub delayed: DelayedAmendments,
}

impl Approval {
    /// Overrides the policy for one proposal, or returns why it stays declined.
    pub fn add_operator_approval(&mut self, digest: Digest) -> Result<(), &str> {
        if let Some(Review::Rejected(reason)) = self.reviews.get(&digest) {
            return Err(reason);
        }
        self.operator_approvals.insert(digest);
        Ok(())
    }

    pub fn handle_manifest_check(&mut self, digest: Digest, defect: Option<String>) {
        self.reviews.insert(digest, Review::Checked(defect));
    }

    /// Takes any synced record. `close` is the shard's open set.
    pub fn add_record(
        &mut self,
        context: &Context,
        close: Option<&CloseReport>,
        record: &Signed<Record>,
    ) {
        if let Some(close) = close {
            self.delayed.add_record(context, close.deadline, record);
        }
        if let RecordBody::Decline { proposal, reason } = &record.statement.body
            && record.signer == context.node
        {
            *self.objections.entry(*proposal).or_default() |= reason == Objection::PAST_CLOSE;
        }
    }

    /// Runs while the node is synchronized with a quorum.
    pub fn answer_proposals(&mut self, context: &mut Context, ledger: &Ledger, hold: Hold) {
        let is_past_close = ledger
            .deadline()
            .is_some_and(|deadline| context.get_time() >= deadline.time);
        (self.delayed).mark_synchronized(context.now.monotonic, is_past_close);
        for proposal in ledger.proposals.iter() {
            let (digest, motion) = (proposal.digest, &proposal.motion);
            if proposal.approvals.contains(context.node) || ledger.check_motion(motion).is_err() {
                continue;
            }
            let review = self
                .reviews
                .entry(digest)
                .or_insert_with(|| start_review(context, digest, motion));
            let is_late_amendment = is_past_close && is_amendment(motion);
            let decline = |mut reason: String| {
                reason.truncate(reason.floor_char_boundary(MAX_OBJECTION_LENGTH));
                RecordBody::Decline {
                    proposal: digest,
                    reason,
                }
            };
            let reject = |reason: &str| {
                (
                    Some(decline(reason.to_owned())),
                    Review::Rejected(reason.to_owned()),
                )
            };
            // An objection of an earlier run stands, although the time or the policy has changed.
            if matches!(review, Review::Checked(None))
                && let Some(is_late) = self.objections.get(&digest)
            {
                *review = match is_late {
                    true => Review::Rejected(Objection::PAST_CLOSE.to_owned()),
                    false => Review::LeftToOperator,
                };
            }
            let is_unheld = is_late_amendment && hold == Hold::Released;
            let may_be_delayed = matches!(review, Review::Checked(None))
                && self.delayed.is_reviewing(context.now.monotonic);
            let (answer, next_review) = match review {
                Review::Checking | Review::Rejected(_) | Review::Approved => continue,
                Review::Checked(Some(defect)) => reject(defect),
                // See replication.md, section 5.3.
                _ if is_late_amendment && hold == Hold::Undecided => continue,
                _ if is_unheld && !may_be_delayed => reject(Objection::PAST_CLOSE),
                _ if is_unheld && !self.delayed.is_timely(context, proposal) => continue,
                // A release ends the voting on the hold, so an early one would keep an outage out of the archive.
                _ if matches!(motion, Motion::Release { .. })
                    && (!is_past_close || hold == Hold::Undecided) =>
                {
                    continue;
                }
                _ if self.operator_approvals.contains(&digest) => {
                    (Some(RecordBody::Approve(digest)), Review::Approved)
                }
                Review::LeftToOperator => continue,
                Review::Checked(None) => match context
                    .config
                    .policy
                    .find_objection(motion, context.get_time())
                {
                    Some(objection) => (Some(decline(objection)), Review::LeftToOperator),
                    None if context.config.policy.requires_operator(motion) => {
                        (None, Review::LeftToOperator)
                    }
                    None => (Some(RecordBody::Approve(digest)), Review::Approved),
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
    if manifest.format != Format::CURRENT {
        let (version, expected) = (manifest.format as u8, Format::CURRENT as u8);
        return Review::Checked(Some(format!(
            "the manifest has format version {version}; expected {expected}, so upgrade `tally`"
        )));
    }
    let manifest = manifest.clone();
    context.run_job("check_manifest", move |_, _| {
        ManifestCheck(
            digest,
            manifest.validate().err().map(|error| error.to_string()),
        )
    });
    Review::Checking
}

#[cfg(test)]
mod tests {
    use tally_protocol::Manifest;

    use super::*;
    use crate::harness::{Harness, create_digest};

    #[test]
    fn manifest_of_an_earlier_format_is_declined() {
        let (mut harness, _) = Harness::start_voting();
        for (format, expected) in [
            (Format::V1, true),
            (Format::V4, true),
            (Format::CURRENT, false),
        ] {
            let manifest = Manifest {
                format,
                ..Manifest::default()
            };
            let (context, motion) = (&mut harness.replica.context, Motion::Open(manifest.into()));
            let review = start_review(context, create_digest(1), &motion);
            assert_eq!(
                matches!(review, Review::Checked(Some(_))),
                expected,
                "{format:?}"
            );
        }
    }
}
