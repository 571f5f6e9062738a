//! Checks one node's report that bids can never count. Without that, the client has to upload them to
//! a weak quorum, and every one of those nodes has to check them.

use std::sync::Arc;

use rand_chacha::ChaCha8Rng;
use rand_core::SeedableRng;
use tally_protocol::{Item, ItemId, Reason, Receipt, Refusal, Signed, Submission};

use super::context::SharedState;
use crate::{Evidence, EvidenceError, Subject, Verdict};

/// Returns the verdicts on the bids of `submission` that `refusal` says were screened out, or an error
/// if that is untrue. `firsts` has the node's receipt of the accepted bid for each duplicate. An invalid bid
/// needs the `round` of `state`, and a duplicate its `carrier_index`.
pub(super) fn check_screened_bids(
    state: &SharedState,
    submission: &Submission,
    refusal: &Arc<Signed<Refusal>>,
    firsts: &[(ItemId, Receipt)],
) -> Result<Vec<(ItemId, Verdict)>, EvidenceError> {
    let (carrier, round_id) = (&submission.header().carrier, submission.header().round);
    let round = (state.round.as_deref()).filter(|round| round.id() == round_id);
    let (mut verdicts, mut invalid_bids, mut reasons) =
        (Vec::new(), Vec::<(_, &Item)>::new(), Vec::new());
    for (id, item) in submission.items() {
        let subject = Subject::new(submission, id);
        let reason = subject.find_reason(&refusal.statement);
        let Some(reason) = reason.filter(|reason| reason.is_screening_result()) else {
            continue;
        };
        let mut first = None;
        if reason == Reason::Duplicate {
            let Some(carrier_index) = state.carrier_index.or_else(|| round?.find_carrier(carrier))
            else {
                continue;
            };
            let entry = firsts.iter().find(|(duplicate_id, _)| *duplicate_id == id);
            let (_, receipt) = entry
                .filter(|(_, first)| {
                    (first.outcome.carrier, first.outcome.lane) == (carrier_index, item.lane)
                })
                .ok_or(EvidenceError::MissingFirstReceipt)?;
            subject.verify_first(state.get_signing_committee(round_id), Some(receipt))?;
            first = Some(receipt.clone());
        } else if round.is_none() {
            continue;
        } else {
            invalid_bids.push((carrier, item));
            reasons.push(Some(reason));
        }
        let evidence = Evidence::OwnCheck {
            refusal: refusal.clone(),
            first,
        };
        verdicts.push((id, Verdict::Refused { reason, evidence }));
    }
    let mut rng = ChaCha8Rng::from_seed(submission.id().0);
    if round.is_some_and(|round| round.find_bid_defects(&invalid_bids, &mut rng) != reasons) {
        return Err(EvidenceError::Mismatch("result of the bid's check"));
    }
    Ok(verdicts)
}
