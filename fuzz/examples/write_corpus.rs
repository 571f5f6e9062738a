//! Writes valid inputs for each fuzz target into `corpus/`, so that mutation starts past the headers.

use std::error::Error;
use std::sync::Arc;

use tally_fuzz::{ARCHIVE, COMMITTEE_FILE, SAMPLE};
use tally_protocol::api::AnswersResponse;
use tally_protocol::archive::Entry;
use tally_protocol::encoding::encode_versioned;
use tally_protocol::key_file::encode_key;
use tally_protocol::{
    Answer, Answers, EnrolmentRequest, Item, ItemId, Reason, RecordBody, RoundId, SigningKey,
    Submission,
};
use tally_replica::{Batch, Envelope, Message};
use tally_sheets::Format;

const PUBLIC_ARCHIVE: &[u8] = include_bytes!("../../docs/spec/vectors/archive/public.archive");

fn main() -> Result<(), Box<dyn Error>> {
    let key = SigningKey::from_seed(&[1; 32]);
    let answers = Answers {
        items: vec![(ItemId([1; 32]), Answer::Refused(Reason::Late))],
        refusal: None,
        storage: None,
        delay: None,
        arrivals: Vec::new(),
    };
    let wrap = |batch| {
        Envelope {
            round: RoundId(1),
            message: Message::Batch(Arc::new(batch)),
        }
        .encode()
        .concat()
    };
    let mut inputs: Vec<(&str, Vec<u8>)> = vec![
        ("archive", ARCHIVE.into()),
        ("archive", PUBLIC_ARCHIVE.into()),
        ("text", COMMITTEE_FILE.into()),
        ("text", "$1,850.00".into()),
        ("text", encode_key(&key).as_bytes().into()),
        ("text", EnrolmentRequest::new("carrier", &key)?.to_toml().into()),
        ("text", serde_json::to_vec(&AnswersResponse::from(&answers))?),
        ("sheets", "lane_id;origin;destination;min_price;price_step;demand;price\n1;A;B;1.850,00;5;2;1900\n".into()),
        ("sheets", format!("carrier_id,public_key,status\nA,{},active\n", key.public_key()).into()),
        ("sheets", tally_sheets::write_lane_sheet(SAMPLE.round.manifest(), SAMPLE.round.id(), Format::Xlsx)?),
    ];
    for entry in &SAMPLE.entries {
        match entry {
            Entry::Round(round) => inputs.push(("protocol", encode_versioned(round))),
            Entry::Result(result) => inputs.push(("protocol", encode_versioned(result))),
            Entry::Checkpoint(checkpoint) => {
                inputs.push(("protocol", encode_versioned(&(0u32, checkpoint))))
            }
            Entry::ClearingSteps(_)
            | Entry::IdDigests(_)
            | Entry::Ciphertexts(..)
            | Entry::DeclaredTotals(_) => {}
            Entry::Record(record) => {
                inputs.push(("peer_message", wrap(Batch::from_record((**record).clone()))));
                match &record.statement.body {
                    RecordBody::Propose(proposal) => {
                        inputs.push(("protocol", encode_versioned(proposal)))
                    }
                    RecordBody::Dealing(bytes) | RecordBody::Shares { shares: bytes, .. } => {
                        inputs.push(("proofs", bytes.clone()))
                    }
                    _ => {}
                }
            }
            Entry::Submission(archived) => {
                let items = archived.items.iter().flatten().map(|(lane, bytes)| Item {
                    lane: *lane,
                    bytes: bytes.clone().into(),
                });
                let (items, kind): (Vec<_>, _) = (items.collect(), archived.header.kind);
                inputs.extend(items.iter().map(|item| ("proofs", item.bytes.to_vec())));
                let submission =
                    Submission::sign(&SAMPLE.committee, &key, kind, archived.header.round, &items)?;
                inputs.push(("protocol", submission.bytes().to_vec()));
                inputs.push((
                    "peer_message",
                    wrap(Batch::from_submissions(kind, vec![submission])),
                ));
            }
        }
    }
    // The header of every kind of peer message, followed by zeros.
    inputs.extend((1..16).map(|tag| {
        (
            "peer_message",
            [encode_versioned(&(RoundId(1), tag as u8)), vec![0; 8]].concat(),
        )
    }));
    for (index, (target, bytes)) in inputs.into_iter().enumerate() {
        std::fs::create_dir_all(format!("corpus/{target}"))?;
        std::fs::write(format!("corpus/{target}/sample-{index}"), bytes)?;
    }
    Ok(())
}
