use tally_protocol::archive::ArchivedSubmission;
use tally_protocol::*;

use crate::fixture::*;

fn sign_items(
    key: u8,
    round: RoundId,
    item_count: usize,
    size: usize,
) -> Result<Submission, SubmissionError> {
    let items = vec![
        Item {
            lane: LaneIndex(0),
            bytes: vec![0; size].into()
        };
        item_count
    ];
    Submission::sign(
        &create_committee(4, 3),
        &derive_key(key),
        ItemKind::Bid,
        round,
        &items,
    )
}

#[test]
fn only_a_carrier_on_the_roster_authenticates_for_the_round() {
    let round = create_round(1);
    let authenticate = |key, id| round.authenticate(&sign_items(key, id, 1, 8).unwrap());
    assert_eq!(authenticate(FIRST_CARRIER + 2, ROUND), Ok(CarrierIndex(2)));
    assert_eq!(
        authenticate(FIRST_CARRIER + 4, ROUND),
        Err(Reason::UnknownCarrier)
    );
    assert_eq!(
        authenticate(FIRST_CARRIER, ROUND.next()),
        Err(Reason::BadSignature)
    );
    assert_eq!(
        round.authenticate(&create_submission(&create_committee(5, 3))),
        Err(Reason::BadSignature)
    );
}

#[test]
fn every_bit_is_authenticated_and_changes_the_id() {
    let round = create_round(1);
    let original = create_submission(round.committee());
    for bit in 0..original.bytes().len() * 8 {
        let mut bytes = original.bytes().to_vec();
        bytes[bit / 8] ^= 1 << (bit % 8);
        if let Ok(changed) = Submission::parse(bytes.into()) {
            assert!(round.authenticate(&changed).is_err(), "bit {bit}");
            assert_ne!(changed.id(), original.id(), "bit {bit}");
        }
    }
}

#[test]
fn truncated_or_extended_submission_is_malformed() {
    let bytes = create_submission(&create_committee(4, 3)).bytes().clone();
    for length in 0..bytes.len() {
        assert_eq!(
            Submission::parse(bytes.slice(..length))
                .unwrap_err()
                .reason(),
            Reason::Malformed
        );
    }
    assert_error(
        Submission::parse([&bytes[..], &[0]].concat().into()),
        "1 bytes follow",
    );
}

#[test]
fn limits_are_exact() {
    let overhead = sign_items(1, ROUND, 1, 0).unwrap().bytes().len();
    assert!(sign_items(1, ROUND, Submission::MAX_ITEMS, 1).is_ok());
    assert!(sign_items(1, ROUND, 1, Submission::MAX_SIZE - overhead).is_ok());
    assert_eq!(
        sign_items(1, ROUND, Submission::MAX_ITEMS + 1, 1),
        Err(SubmissionError::TooLarge)
    );
    assert_eq!(
        sign_items(1, ROUND, 1, Submission::MAX_SIZE - overhead + 1),
        Err(SubmissionError::TooLarge)
    );
    assert_error(sign_items(1, ROUND, 0, 1), "no items");
}

#[test]
fn proof_contexts_differ_by_purpose_round_carrier_and_lane() {
    let (round, [first, second]) = (
        create_round(2),
        [1, 2].map(|index| derive_key(index).public_key()),
    );
    let contexts = std::collections::HashSet::from([
        round.get_bid_context(&first, LaneIndex(0)),
        round.get_claim_context(&first, LaneIndex(0)),
        create_round(3).get_bid_context(&first, LaneIndex(0)),
        round.get_bid_context(&second, LaneIndex(0)),
        round.get_bid_context(&first, LaneIndex(1)),
    ]);
    assert_eq!(contexts.len(), 5);
}

#[test]
fn archived_form_keeps_the_signature_without_the_refused_bytes() {
    let committee = create_committee(4, 3);
    let submission = create_submission(&committee);
    let archived = ArchivedSubmission::new(&submission, [false, true].into_iter()).unwrap();
    assert_eq!(
        archived.items,
        [None, Some((LaneIndex(2), b"second".to_vec()))]
    );
    assert!(archived.header.verify(&committee, &archived.signature));
    assert_eq!(
        ArchivedSubmission::new(&submission, [false; 2].into_iter()),
        None
    );
}

#[test]
fn partial_submission_is_authentic_and_its_id_commits_to_what_it_omits() {
    let round = create_round(1);
    let create_item = |byte| Item {
        lane: LaneIndex(0),
        bytes: vec![byte; 100].into(),
    };
    let (key, items) = (derive_key(FIRST_CARRIER), [1, 2, 3].map(create_item));
    let complete = Submission::sign(round.committee(), &key, ItemKind::Bid, ROUND, &items).unwrap();
    assert_eq!(complete.retain_items([false; 3]), None);
    assert_eq!(complete.retain_items([true; 3]).as_ref(), Some(&complete));

    let mut ids = std::collections::BTreeSet::from([complete.id()]);
    for mask in 1..7 {
        let kept_flags = [1, 2, 4].map(|bit| mask & bit != 0);
        let partial = complete.retain_items(kept_flags).unwrap();
        assert!(ids.insert(partial.id()));
        assert_eq!(round.authenticate(&partial), Ok(CarrierIndex(0)));
        assert_eq!(
            Submission::parse_partial(partial.bytes().clone()).as_ref(),
            Ok(&partial)
        );
        assert!(Submission::parse(partial.bytes().clone()).is_err());
        for ((_, item), offset) in partial.items().zip(partial.list_item_offsets()) {
            let expected = encoding::encode(&(item.lane, &item.bytes[..]));
            assert!(partial.bytes()[offset - 8..].starts_with(&expected));
        }
        assert_eq!(
            ArchivedSubmission::new(&partial, std::iter::repeat(true)),
            ArchivedSubmission::new(&complete, kept_flags.into_iter())
        );
    }
}
