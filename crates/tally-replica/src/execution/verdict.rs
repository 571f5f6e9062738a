//! The answer about one item, for the running round and for ended ones (replication.md, section 5.5).

use tally_protocol::{Answer, CarrierIndex, ItemId, LaneIndex, Reason, Receipt};

use super::outcomes::Outcomes;

/// Why this node, which has checked a bid's bytes, knows that the bid never counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Omission {
    Invalid(Reason),
    /// It is valid, and the log has or will have another bid of this carrier on this lane.
    Duplicate(CarrierIndex, LaneIndex),
}

/// A final answer, with positions in log order in place of receipts.
#[derive(Clone, Copy)]
pub(crate) enum Verdict {
    Refused(Reason),
    Duplicate { first: u32 },
    Decided { index: u32, first: Option<u32> },
}

impl Verdict {
    /// Returns the verdict on `id`, if there is one. `get_omission` and `was_received` are asked only about an
    /// item without an outcome. The latter returns whether the node received it in time, or `None` while it could still get one.
    pub fn find(
        outcomes: &Outcomes,
        id: &ItemId,
        get_omission: impl FnOnce() -> Option<Omission>,
        was_received: impl FnOnce() -> Option<bool>,
    ) -> Option<Self> {
        if let Some(index) = outcomes.find(id) {
            let first = outcomes.find_first(index);
            return Some(Self::Decided { index, first });
        }
        let omitted = get_omission().and_then(|omission| match omission {
            Omission::Invalid(reason) => Some(Self::Refused(reason)),
            Omission::Duplicate(carrier, lane) => {
                (outcomes.bids.find_on_lane(carrier, lane)).map(|first| Self::Duplicate { first })
            }
        });
        omitted.or_else(|| {
            Some(Self::Refused(match was_received()? {
                true => Reason::NotRecordedBeforeClose,
                false => Reason::Late,
            }))
        })
    }

    /// Lists the positions whose receipts the answer needs.
    pub fn list_indices(self) -> impl Iterator<Item = u32> {
        let indices = match self {
            Self::Refused(_) => [None, None],
            Self::Duplicate { first } => [Some(first), None],
            Self::Decided { index, first } => [Some(index), first],
        };
        indices.into_iter().flatten()
    }

    /// Returns the answer, or `None` if a receipt that it needs is missing.
    pub fn to_answer(self, mut get_receipt: impl FnMut(u32) -> Option<Receipt>) -> Option<Answer> {
        Some(match self {
            Self::Refused(reason) => Answer::Refused(reason),
            Self::Duplicate { first } => Answer::Duplicate {
                first: get_receipt(first)?,
            },
            Self::Decided { index, first } => {
                let receipt = get_receipt(index)?;
                // Damaged storage can lack the block of the first item.
                let kind = receipt.certificate.statement.kind;
                let has_kind = |first: &Receipt| first.certificate.statement.kind == kind;
                let first = match receipt.outcome.refusal {
                    Some(Reason::Duplicate) => Some(get_receipt(first?).filter(has_kind)?),
                    _ => None,
                };
                Answer::Decided { receipt, first }
            }
        })
    }
}
