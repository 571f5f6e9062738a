//! The cancellation or void of a round, and the statements that allow a void (3.9).

use tally_protocol::{Cancellation, CancellationKind, Committee, Conclusion, Digest, NodeSet};

#[derive(Default)]
pub(crate) struct EndRecords {
    /// The adopted proposal that ends the round, with its digest.
    pub cancellation: Option<(Digest, Cancellation)>,
    /// The nodes that state that they hold a key share.
    pub holders: NodeSet,
    /// The nodes that state that they hold none.
    pub shareless: NodeSet,
}

impl EndRecords {
    fn get_kind(&self) -> Option<CancellationKind> {
        (self.cancellation.as_ref()).map(|(_, cancellation)| cancellation.kind)
    }

    /// Returns whether the round ended before its set of bids was closed.
    pub fn is_cancelled(&self) -> bool {
        self.get_kind() == Some(CancellationKind::Cancel)
    }

    /// Errors are sentences whose subject is the round.
    pub fn check_voiding(&self, committee: &Committee, has_keys: bool) -> Result<(), String> {
        let (holders, shareless) = (self.holders, self.shareless);
        let (threshold, expected_count) = (committee.threshold(), committee.blocking_minority());
        match self.get_kind() {
            None | Some(CancellationKind::Cancel) if !shareless.is_empty() => Err(format!(
                "nodes {shareless:?} state that they hold no key share, but it is not voided"
            )),
            None | Some(CancellationKind::Cancel) if !holders.is_empty() => Err(format!(
                "nodes {holders:?} state that they hold a key share, but it is not voided"
            )),
            None | Some(CancellationKind::Cancel) => Ok(()),
            _ if !has_keys => Err("it is voided, but has no certified keys".to_owned()),
            _ if shareless.len() < expected_count => Err(format!(
                "it is voided, but only nodes {shareless:?} hold no key share; expected {expected_count} nodes"
            )),
            Some(CancellationKind::Void) if holders.len() >= threshold => Err(format!(
                "it has a plain void, but nodes {holders:?} hold key shares; expected fewer than {threshold} nodes"
            )),
            Some(CancellationKind::LateVoid) if (1..threshold).contains(&holders.len()) => {
                Err(format!(
                    "it has a late void, but only nodes {holders:?} hold key shares; expected {threshold} nodes"
                ))
            }
            _ => Ok(()),
        }
    }

    /// Returns the cancellation, and what the checkpoint has to say about it.
    pub fn into_cancellation(self, events: Option<Digest>) -> Option<(Cancellation, Conclusion)> {
        let (proposal, mut cancellation) = self.cancellation?;
        // Version 2 has no statements of holders.
        let is_late = cancellation.kind == CancellationKind::LateVoid && !self.holders.is_empty();
        let defaulters = is_late.then(|| self.holders.intersection(self.shareless));
        cancellation.defaulters = defaulters.unwrap_or_default();
        let conclusion = Conclusion::from_cancellation(proposal, defaulters, events);
        Some((cancellation, conclusion))
    }
}
