//! Every binary value has one encoding, and checking a decoded one never panics.
#![no_main]

use borsh::{BorshDeserialize, BorshSerialize};
use tally_fuzz::SAMPLE;
use tally_protocol::encoding::{decode_versioned, encode_versioned};
use tally_protocol::{
    ArrivalCertificate, CertifiedRound, Motion, PublishedClaims, PublishedResult, Receipt, Refusal,
    Signed, SignedPlacement, SignedProposal, Submission, VerifiedRound,
};
use tally_replica::ArchivePlan;

fn decode_canonical<T: BorshSerialize + BorshDeserialize>(data: &[u8]) -> Option<T> {
    decode_versioned(data)
        .ok()
        .inspect(|value| assert_eq!(encode_versioned(value), data))
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let (committee, round) = (&SAMPLE.committee, &SAMPLE.round);
    _ = decode_canonical::<Receipt>(data).map(|receipt| receipt.verify(committee));
    _ = decode_canonical::<Signed<Refusal>>(data).map(|refusal| refusal.verify(committee));
    _ = decode_canonical::<PublishedClaims>(data)
        .map(|claims| claims.verify(round, &SAMPLE.result));
    _ = decode_canonical::<ArrivalCertificate>(data).map(|arrival| arrival.verify(committee));
    _ = decode_canonical::<SignedPlacement>(data).map(|placement| placement.verify(committee));
    _ = decode_canonical::<ArchivePlan>(data);
    _ = decode_canonical::<tally_client::Dispute>(data).map(|dispute| dispute.verify(committee));
    let carrier = &round.manifest().carriers[0].public_key;
    _ = tally_client::decode_standing(round, carrier, data);
    _ = tally_client::decode_declarations(round, data);
    _ = tally_client::decode_totals(round, data);
    _ = tally_client::RecordedItems::decode(round, carrier, data);
    if let Some(certified) = decode_canonical::<CertifiedRound>(data)
        && let Ok(verified) = VerifiedRound::new(committee, certified)
    {
        assert_eq!(verified.manifest(), round.manifest());
    }
    if let Some(result) =
        decode_canonical::<PublishedResult>(data).filter(|result| result.verify(round).is_ok())
    {
        assert_eq!(result.lanes, SAMPLE.result.lanes);
    }
    if let Some(Motion::Open(manifest)) =
        decode_canonical::<SignedProposal>(data).map(|signed| signed.proposal.motion)
    {
        assert!(manifest.validate().is_err() || manifest.get_layout().is_ok());
    }
    if let Ok(submission) = Submission::parse(data.to_vec().into()) {
        let header = submission.header();
        let items: Vec<_> = submission
            .items()
            .map(|(_, item)| (item.lane, &item.bytes[..]))
            .collect();
        assert_eq!(
            encode_versioned(&(
                header.kind,
                header.round,
                header.carrier,
                items,
                submission.signature()
            )),
            data
        );
        _ = round.authenticate(&submission);
    }
    _ = tally_client::BidBook::from_bytes(round, carrier, data);
});
