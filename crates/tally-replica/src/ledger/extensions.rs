//! Finds the close of bidding that the ledger will have once it has applied the ordered records. It may
//! take long to verify the dealings before an extension (replication.md, section 5.5).

use tally_protocol::{Motion, RecordBody, Timestamp, VerifiedRound};

use super::{Ledger, Terms};
use crate::context::Context;
use crate::log::EntryQueue;

#[derive(Default)]
pub(crate) struct ExtensionPreview {
    close_time: Option<Timestamp>,
    /// The [`EntryQueue::revision`] that `close_time` is for.
    revision: u64,
}

impl ExtensionPreview {
    /// The close that the ledger will adopt unless bidding ends first, or `None` without an amendment.
    pub fn close_time(&self) -> Option<Timestamp> {
        self.close_time
    }

    /// Applies the proposals that bear on the close, and their approvals, to a copy of `ledger`.
    pub fn update_close_time(
        &mut self,
        context: &Context,
        ledger: &Ledger,
        round: &VerifiedRound,
        entries: &EntryQueue,
    ) {
        if std::mem::replace(&mut self.revision, entries.revision()) == entries.revision() {
            return;
        }
        let is_relevant = |motion: &Motion| {
            matches!(
                motion,
                Motion::Extend { .. } | Motion::Release { .. } | Motion::Cancel { .. }
            )
        };
        let proposals = ledger.proposals.filter_motions(is_relevant);
        let is_proposed = |body: &RecordBody| matches!(body, RecordBody::Propose(signed) if is_relevant(&signed.proposal.motion));
        if proposals.iter().next().is_none()
            && !(entries.iterate_records()).any(|(_, record)| is_proposed(&record.statement.body))
        {
            return;
        }
        let mut copy = Ledger {
            stage: ledger.stage,
            terms: (ledger.terms.clone()).or_else(|| Terms::new(&round.certified().manifest)),
            proposals,
            ..Ledger::default()
        };
        copy.ballot.is_released = ledger.ballot.is_released;
        for (position, record) in entries.iterate_records() {
            match &record.statement.body {
                body @ RecordBody::Propose(signed) if is_proposed(body) => {
                    copy.add_proposal(context, signed, position);
                }
                RecordBody::Approve(digest) => {
                    copy.add_approval(context, record.signer, digest, position);
                }
                _ => {}
            }
        }
        self.close_time = copy.terms.map(|terms| terms.close_time);
    }
}
