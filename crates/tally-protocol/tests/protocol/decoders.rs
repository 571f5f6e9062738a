//! Every decoder, on mutations of valid input: it fails, or the bytes are the value's one encoding.

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use tally_protocol::api::{AnswersResponse, ItemResponse, ItemStatus, encode_base64};
use tally_protocol::archive::{ArchivedSubmission, Entry, FrameReader};
use tally_protocol::encoding::{decode, decode_versioned, encode, encode_versioned};
use tally_protocol::*;

use crate::fixture::*;

const ARCHIVES: [&[u8]; 2] = [
    include_bytes!("../../../../docs/spec/vectors/archive/completed.archive"),
    include_bytes!("../../../../docs/spec/vectors/archive/sharded-public.archive"),
];

/// Decodes and encodes again.
type Recoder = fn(&[u8]) -> Option<Vec<u8>>;

fn create_sample<T: BorshSerialize + BorshDeserialize>(value: &T) -> (Vec<u8>, Recoder) {
    (encode_versioned(value), |bytes| {
        Some(encode_versioned(&decode_versioned::<T>(bytes).ok()?))
    })
}

static SAMPLES: LazyLock<Vec<(Vec<u8>, Recoder)>> = LazyLock::new(|| {
    let round = create_round(4);
    let submission = create_submission(round.committee());
    let scope = RefusalScope::Items(ItemKind::Bid, vec![(ItemId([1; 32]), Reason::Late)]);
    let arrival = ArrivalCertificate {
        arrival: Arrival {
            batch: Digest([1; 32]),
            submission: submission.id(),
        },
        index: 1,
        path: vec![Digest([2; 32])],
        statement: ArrivalRoot {
            round: ROUND,
            kind: ItemKind::Bid,
            origin: NodeId(2),
            readmission_period_ms: 20_000,
            leaf_count: 2,
            root: Digest([3; 32]),
        },
        signatures: vec![(NodeId(1), *submission.signature())],
    };
    let mut samples = vec![
        create_sample(&arrival),
        create_sample(&UnitSteps::new([3, 3, 9])),
        create_sample(&create_receipts(round.committee())[3]),
        create_sample(&Refusal {
            round: ROUND,
            scope,
        }),
        (submission.bytes().to_vec(), |bytes| {
            let submission = Submission::parse(bytes.to_vec().into()).ok()?;
            let SubmissionHeader {
                kind,
                round,
                carrier,
                ..
            } = submission.header();
            let items: Vec<_> = submission
                .items()
                .map(|(_, item)| (item.lane, &item.bytes[..]))
                .collect();
            Some(encode_versioned(&(
                kind,
                round,
                carrier,
                items,
                submission.signature(),
            )))
        }),
    ];
    for archive in ARCHIVES {
        let mut frames = FrameReader::new(archive).expect("the archive has its magic");
        while let Some(frame) = frames.read_frame().expect("the archive is whole") {
            samples.push(create_sample(
                &decode::<Entry>(&frame).expect("the entry is valid"),
            ));
        }
    }
    samples
});

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn mutated_input_is_refused_or_canonical(
        sample: Index,
        edits in vec((any::<Index>(), 0..3usize, vec(prop_oneof![0..3u8, any::<u8>()], 0..3)), 1..3),
    ) {
        let (mut bytes, recode) = sample.get(&SAMPLES).clone();
        for (position, removed_length, inserted) in edits {
            let start = position.index(bytes.len());
            bytes.splice(start..(start + removed_length).min(bytes.len()), inserted);
        }
        if let Some(recoded) = recode(&bytes) {
            prop_assert_eq!(recoded, bytes);
        }
    }
}

#[test]
fn other_version_truncation_and_trailing_bytes_are_refused() {
    for (bytes, recode) in SAMPLES.iter() {
        assert_eq!(recode(bytes).as_ref(), Some(bytes));
        assert_eq!(recode(&[&[2], &bytes[1..]].concat()), None);
        assert_eq!(recode(&[&bytes[..], &[0]].concat()), None);
        assert!((0..bytes.len()).all(|length| recode(&bytes[..length]).is_none()));
    }
}

#[test]
fn long_sequences_of_absent_values_are_refused() {
    let round = create_round(1);
    let mut keys = round.certified().keys.statement.clone();
    keys.transport_keys = vec![None; 65];
    assert_error(
        decode::<RoundKeys>(&encode(&keys)),
        "65 elements; the limit is 64",
    );
    let mut archived =
        ArchivedSubmission::new(&create_submission(round.committee()), [true; 2].into_iter())
            .unwrap();
    archived.items = vec![None; 257];
    assert_error(
        decode::<ArchivedSubmission>(&encode(&archived)),
        "257 elements; the limit is 256",
    );
}

#[test]
fn answers_survive_json() {
    let committee = create_committee(4, 3);
    let receipts = create_receipts(&committee);
    let scope = RefusalScope::Items(ItemKind::Bid, vec![(ItemId([8; 32]), Reason::Late)]);
    let items = vec![
        (
            ItemId([0; 32]),
            Answer::Decided {
                receipt: receipts[0].clone(),
                first: None,
            },
        ),
        (
            ItemId([3; 32]),
            Answer::Decided {
                receipt: receipts[3].clone(),
                first: Some(receipts[0].clone()),
            },
        ),
        (ItemId([8; 32]), Answer::Refused(Reason::Late)),
        (ItemId([9; 32]), Answer::Unknown),
    ];
    let refusal = Signed::new(
        &committee,
        NodeId(1),
        &derive_key(1),
        Refusal {
            round: ROUND,
            scope,
        },
    );
    let answers = Answers {
        items,
        refusal: Some(refusal),
        storage: None,
        ..Default::default()
    };
    let text = serde_json::to_string(&AnswersResponse::from(&answers)).unwrap();
    let response: AnswersResponse = serde_json::from_str(&text).unwrap();
    let statuses: Vec<_> = response.items.iter().map(|item| item.status).collect();
    assert_eq!(
        statuses,
        [
            ItemStatus::Accepted,
            ItemStatus::Refused,
            ItemStatus::Refused,
            ItemStatus::Unknown
        ]
    );
    assert_eq!(Answers::try_from(response), Ok(answers));
}

fn create_decided_answers(receipts: &[Receipt]) -> Answers {
    let create_item = |receipt: &Receipt| {
        let (receipt, first) = (receipt.clone(), None);
        (receipt.outcome.id, Answer::Decided { receipt, first })
    };
    Answers {
        items: receipts.iter().map(create_item).collect(),
        ..Default::default()
    }
}

#[test]
fn compact_answers_repeat_no_certificate_of_the_previous_receipt() {
    let mut receipts = create_receipts(&create_committee(4, 3))[..4].to_vec();
    receipts.push(create_receipts(&create_committee(7, 5)).remove(0));
    receipts.push(receipts[0].clone());
    let mut answers = create_decided_answers(&receipts);
    answers.items.insert(1, (ItemId([9; 32]), Answer::Unknown));
    let response = AnswersResponse::new(&answers, true);
    let list_forms = |item: &ItemResponse| (item.receipt.is_some(), item.receipt_delta.is_some());
    let (whole, delta, absent) = ((true, false), (false, true), (false, false));
    assert_eq!(
        Vec::from_iter(response.items.iter().map(list_forms)),
        [whole, absent, delta, delta, delta, whole, whole]
    );
    let text = serde_json::to_string(&response).unwrap();
    let response: AnswersResponse = serde_json::from_str(&text).unwrap();
    assert_eq!(Answers::try_from(response), Ok(answers.clone()));
    let text = serde_json::to_string(&AnswersResponse::from(&answers)).unwrap();
    assert!(!text.contains("receipt_delta"));
}

#[test]
fn receipt_delta_needs_a_previous_receipt_with_its_shared_digests() {
    let receipts = create_receipts(&create_committee(4, 3));
    let response = AnswersResponse::new(&create_decided_answers(&receipts[..2]), true);
    let mut without_previous = response.clone();
    without_previous.items.remove(0);
    assert_error(Answers::try_from(without_previous), "follows no receipt");
    for (path_length, shared_count) in [(2, 3_u8), (40, 33)] {
        let (mut response, mut previous) = (response.clone(), receipts[0].clone());
        previous.path = vec![Digest([0; 32]); path_length];
        let delta = (previous.outcome, 1_u32, Vec::<Digest>::new(), shared_count);
        response.items[0].receipt = Some(encode_base64(&previous));
        response.items[1].receipt_delta = Some(encode_base64(&delta));
        assert_error(Answers::try_from(response), "digests; expected at most");
    }
}
