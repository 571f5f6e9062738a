//! A consistent run of a 3-of-4 committee passes, and one change to it fails each check.

mod faults;
mod shards;

use std::sync::Arc;

use curve25519_dalek::{RistrettoPoint, Scalar};
use tally_client::{Evidence, Verdict};
use tally_protocol::*;
use tally_replica::VoteKind;

use super::{CHECKS, CheckOptions, check_promises};
use crate::history::Answer;
use crate::inventory::{BidFilter, LogInventory, RecordContent, StoredRecord};
use crate::shares::ShareSummary;
use crate::{Archive, History, Inventory, SendRecord, Upload};

const ROUND: RoundId = RoundId(1);
/// The indices of the sends. Those before `DUPLICATE` are accepted, three on lane 0 and one on 1.
const THIN_LANE_BID: usize = 3;
const DUPLICATE: usize = 4;
const INVALID: usize = 5;
const LATE: usize = 6;
const RESEND: usize = 7;

struct Fixture {
    committee: Committee,
    history: History,
    inventories: Vec<LogInventory>,
    archive: Option<Archive>,
}

fn get_key(number: u8) -> SigningKey {
    SigningKey::from_seed(&[number; 32])
}

fn get_id(index: usize) -> ItemId {
    ItemId([index as u8; 32])
}

/// Returns an upload to node 1 that takes at most 900 ms.
fn create_upload(sent_at_ms: i64) -> Upload {
    Upload {
        latest_arrival_ms: Some(sent_at_ms + 900),
        ..Upload::not_before(NodeId(1), sent_at_ms)
    }
}

fn create_committee() -> Committee {
    let members = (1..=4).map(|number| Member {
        name: format!("Firm {number}"),
        public_key: get_key(number).public_key(),
        peer_address: "127.0.0.1:1".to_owned(),
        api_url: "http://127.0.0.1:2".to_owned(),
        api_certificate: None,
        succession_key: None,
    });
    let exchange_key = get_key(100).public_key();
    let (version, members) = (CommitteeFile::VERSION, members.collect());
    Committee::new(CommitteeFile {
        version,
        threshold: 3,
        first_round: ROUND,
        exchange_key,
        members,
    })
    .unwrap()
}

fn create_manifest() -> Manifest {
    let create_lane = |id: &str| Lane {
        id: id.to_owned(),
        origin: String::new(),
        destination: String::new(),
        min_price: Price(0),
        price_step: Price(1),
        demand: 2,
        ..Lane::default()
    };
    Manifest {
        title: String::new(),
        close_time: Timestamp(0),
        grace_ms: 2_000,
        claim_period_ms: 30_000,
        min_bids: 3,
        step_count: 3,
        steps_per_element: 3,
        lanes: vec![create_lane("open"), create_lane("thin")],
        ..Manifest::default()
    }
}

/// Returns the shares of `node`, on the polynomial `x^2 + 5`, for totals with these values of `r`.
fn create_shares(node: u8, totals: &[u64]) -> ShareSummary {
    let key_share = u64::from(node).pow(2) + 5;
    let points = totals
        .iter()
        .map(|total| RistrettoPoint::mul_base(&Scalar::from(key_share * total)));
    let fields: Vec<_> = points
        .map(|point| point.compress().0)
        .chain([[0; 32]; 7])
        .collect();
    ShareSummary::new(&create_manifest(), 0, fields.as_flattened())
}

/// Returns the receipt of nodes 1 to 3 for a block that has only `send`.
fn create_receipt(committee: &Committee, send: &SendRecord, refusal: Option<Reason>) -> Receipt {
    let outcome = Outcome {
        id: send.id,
        carrier: send.carrier,
        lane: send.lane,
        refusal,
    };
    let height = u64::from(send.id.0[0]) + 1;
    let root = OutcomeRoot {
        round: ROUND,
        kind: ItemKind::Bid,
        height,
        leaf_count: 1,
        root: outcome.get_leaf(),
    };
    let digest = root.get_digest(committee);
    let signatures = (1..=3)
        .map(|number| (NodeId(number), get_key(number).sign(&digest)))
        .collect();
    Receipt {
        outcome,
        index: 0,
        path: Vec::new(),
        certificate: Arc::new(Certificate {
            statement: root,
            signatures,
        }),
    }
}

fn create_history(committee: &Committee) -> History {
    let mut history = History::new(committee, ROUND, Arc::new(create_manifest()));
    let create_send = |index: usize, carrier: u32, sent_at_ms| SendRecord {
        id: get_id(index),
        carrier: CarrierIndex(carrier),
        lane: LaneIndex((index == THIN_LANE_BID).into()),
        step: [Some(0), Some(1)].get(index).copied().flatten(),
        defect: (index == INVALID).then_some(Reason::InvalidProof),
        sent_at_ms,
        ended_at_ms: i64::min(sent_at_ms + 20_000, 17_000),
        uploads: vec![create_upload(sent_at_ms)],
    };
    let first = create_receipt(committee, &create_send(0, 0, 0), None);
    for index in 0..DUPLICATE {
        let send = create_send(index, index as u32, -5_000);
        history.add_send(
            send.clone(),
            &Verdict::Accepted(create_receipt(committee, &send, None)),
        );
    }
    for (index, reason) in [
        (DUPLICATE, Reason::Duplicate),
        (INVALID, Reason::InvalidProof),
    ] {
        let send = create_send(index, 0, -4_000);
        let receipt = create_receipt(committee, &send, Some(reason));
        let evidence = Evidence::Receipt {
            receipt,
            first: Some(first.clone()),
        };
        history.add_send(send, &Verdict::Refused { reason, evidence });
    }
    let refusal = Refusal {
        round: ROUND,
        scope: RefusalScope::Items(ItemKind::Bid, vec![(get_id(LATE), Reason::Late)]),
    };
    let sign = |number| {
        Arc::new(Signed::new(
            committee,
            NodeId(number),
            &get_key(number),
            refusal.clone(),
        ))
    };
    let evidence = Evidence::Refusals(vec![sign(1), sign(2)]);
    history.add_send(
        create_send(LATE, 9, 500),
        &Verdict::Refused {
            reason: Reason::Late,
            evidence,
        },
    );
    history.add_send(create_send(0, 0, 500), &Verdict::Accepted(first));
    history
}

fn create_inventory(committee: &Committee, number: u8, result: ResultSummary) -> LogInventory {
    let create_record = |signer, height: u8, content| StoredRecord {
        id: [signer, height, 0, 0, 0, 0, 0, 0],
        signer: NodeId(signer),
        content,
        height: Some(height.into()),
    };
    let seals = (1..=3).map(|signer| create_record(signer, 10, RecordContent::Seal(Timestamp(0))));
    let shares = create_record(
        number,
        11,
        RecordContent::Shares(create_shares(number, &[7])),
    );
    LogInventory {
        committee: *committee.id(),
        round: ROUND,
        node: NodeId(number),
        bids: BidFilter::new(NodeId(number), Vec::from_iter((0..LATE).map(get_id)).iter()),
        records: seals
            .chain([
                shares,
                create_record(number, 12, RecordContent::Result(result)),
            ])
            .collect(),
        blocks: vec![(1, [0; 8], [1; 8])],
        uncertified_heights: Vec::new(),
        votes: [(((1, 0, VoteKind::Prevote), [1; 8]), NodeId(number).into())].into(),
        result: Some(result),
        has_secrets: false,
    }
}

impl Fixture {
    fn new() -> Self {
        let committee = create_committee();
        let digest = Digest([0; 32]);
        let summary = ResultSummary {
            round: ROUND,
            closed_set: digest,
            lanes: digest,
            seed: digest,
            events: None,
        };
        let lanes = [(3, vec![1, 2, 2], Some(1)), (1, Vec::new(), None)].map(
            |(bid_count, supply, clearing_step)| LaneResult {
                is_withdrawn: false,
                bids: LaneSet { bid_count, digest },
                supply,
                clearing_step,
            },
        );
        let certificate = Certificate {
            statement: summary,
            signatures: Vec::new(),
        };
        let archive = Archive {
            has_plaintext_check: false,
            counted_bids: (0..DUPLICATE).map(get_id).collect(),
            shares: [(
                0,
                (1..=3)
                    .map(|number| (NodeId(number), create_shares(number, &[7])))
                    .collect(),
            )]
            .into(),
            result: Some(Arc::new(PublishedResult {
                lanes: lanes.into(),
                certificate,
            })),
            audit_error: None,
        };
        let mut history = create_history(&committee);
        (history.result, history.end_ms) = (Some((5_000, summary)), 70_000);
        history.claim_period_end_ms = Some(39_000);
        history.result_holders = committee.nodes();
        let inventories = (1..=4)
            .map(|number| create_inventory(&committee, number, summary))
            .collect();
        Self {
            committee,
            history,
            inventories,
            archive: Some(archive),
        }
    }

    fn get_failed_names(&self) -> Vec<&'static str> {
        let (archive, options) = (self.archive.as_ref(), CheckOptions::default());
        let report = check_promises(
            &self.committee,
            &self.history,
            &[Inventory {
                logs: self.inventories.clone(),
            }],
            archive,
            options,
        );
        report
            .unwrap()
            .get_failed_checks()
            .map(|check| check.name)
            .collect()
    }

    fn get_archive(&mut self) -> &mut Archive {
        self.archive.as_mut().unwrap()
    }

    fn set_send_time(&mut self, index: usize, sent_at_ms: i64) {
        let send = &mut self.history.sends[index].0;
        (send.sent_at_ms, send.uploads) = (sent_at_ms, vec![create_upload(sent_at_ms)]);
    }

    fn count_bid(&mut self, index: usize) {
        self.get_archive().counted_bids.insert(get_id(index));
    }

    fn empty_disk(&mut self, number: u8) {
        self.inventories[usize::from(number) - 1].bids = BidFilter::new(NodeId(number), [].iter());
    }
}

type Change = fn(&mut Fixture);

const VIOLATIONS: [(&str, Change); 40] = [
    ("receipt_has_quorum", |run| {
        _ = Arc::make_mut(&mut run.history.roots[1]).signatures.pop()
    }),
    ("receipt_has_quorum", |run| {
        let signatures = &mut Arc::make_mut(&mut run.history.roots[1]).signatures;
        signatures[2] = signatures[0];
    }),
    ("receipted_bid_is_on_signer_disks", |run| run.empty_disk(3)),
    ("accepted_bid_is_counted", |run| {
        _ = run
            .get_archive()
            .counted_bids
            .remove(&get_id(THIN_LANE_BID))
    }),
    ("result_holder_has_every_bid", |run| run.empty_disk(4)),
    ("refusal_is_justified", |run| {
        run.history.sends[INVALID].0.defect = None
    }),
    ("refusal_is_justified", |run| {
        run.history.sends[LATE].1 = Answer::Refusals(Reason::Late, vec![0, 0])
    }),
    ("refusal_is_justified", |run| {
        run.history.sends[DUPLICATE].1 = Answer::OwnCheck {
            reason: Reason::Duplicate,
            first: None,
        }
    }),
    ("refused_bid_is_not_counted", |run| run.count_bid(LATE)),
    ("bid_has_one_verdict", |run| {
        run.history.sends[RESEND].1 = run.history.sends[LATE].1.clone()
    }),
    ("carrier_has_one_bid_per_lane", |run| {
        run.count_bid(DUPLICATE)
    }),
    ("late_bid_is_not_counted", |run| run.set_send_time(1, 10)),
    ("late_bid_is_refused_as_late", |run| {
        run.history.sends[LATE].1 = Answer::Refusals(Reason::NotRecordedBeforeClose, vec![0, 1])
    }),
    ("set_closes_after_the_grace_period", |run| {
        run.history.sends[LATE].0.ended_at_ms = 1_900
    }),
    ("set_closes_after_the_grace_period", |run| {
        run.history.result.as_mut().unwrap().0 = 1_900
    }),
    ("timely_bid_is_not_refused_as_late", |run| {
        run.set_send_time(LATE, -1_000)
    }),
    ("bid_is_not_dropped_silently", |run| {
        run.history.sends[LATE].1 = Answer::Unknown
    }),
    ("bid_is_not_dropped_silently", |run| {
        run.history.sends[LATE].0.ended_at_ms = 2_500;
        run.history.sends[LATE].1 = Answer::Unknown
    }),
    ("nodes_have_one_log", |run| {
        run.inventories[1].blocks[0].2 = [2; 8]
    }),
    ("nodes_have_one_log", |run| {
        run.inventories[1].uncertified_heights.push(1)
    }),
    ("votes_do_not_conflict", |run| {
        run.inventories[0]
            .votes
            .insert(((1, 0, VoteKind::Prevote), [2; 8]), NodeId(2).into());
    }),
    ("round_has_one_closed_set", |run| {
        run.inventories[2].result.as_mut().unwrap().closed_set.0[0] = 1
    }),
    ("shares_follow_the_close", |run| {
        run.inventories[3].records[3].height = Some(10)
    }),
    ("shares_follow_the_close", |run| {
        run.inventories[3].records.swap(2, 3)
    }),
    ("shares_follow_the_close", |run| {
        run.inventories
            .iter_mut()
            .for_each(|disk| disk.records[2].height = None)
    }),
    ("shares_are_for_the_closed_set", |run| {
        run.inventories[3].records[3].content = RecordContent::Shares(create_shares(4, &[8]));
    }),
    // The thin lane's total has `r = 0`, so only the number of lanes shows its share.
    ("shares_are_for_the_closed_set", |run| {
        run.inventories[3].records[3].content = RecordContent::Shares(create_shares(4, &[7, 0]));
    }),
    ("shares_are_for_the_closed_set", |run| {
        let archive = run.get_archive();
        (archive.shares, archive.has_plaintext_check) = (Default::default(), true);
        run.inventories[3].records[3].content = RecordContent::Shares(create_shares(4, &[8]));
    }),
    ("secrets_are_erased", |run| {
        run.inventories[3].has_secrets = true
    }),
    ("archive_passes_the_audit", |run| {
        run.get_archive().audit_error = Some("invalid".to_owned())
    }),
    ("archive_passes_the_audit", |run| run.archive = None),
    ("result_equals_the_plaintext", |run| {
        run.history.sends[2].0.step = Some(2)
    }),
    ("quorum_finishes_the_round", |run| {
        (run.history.result, run.archive) = (None, None)
    }),
    ("set_closes_with_a_quorum", |run| {
        run.add_outage(-4_000, 6_000)
    }),
    ("outage_holds_the_result", |run| {
        Arc::make_mut(&mut run.history.manifest).outage_hold_ms = 10_000;
        run.add_outage(-4_000, 2_000);
    }),
    ("claim_period_has_a_quorum", |run| {
        run.add_outage(10_000, 20_000)
    }),
    ("counted_bid_is_valid", |run| run.count_bid(INVALID)),
    ("admitted_bid_is_counted", |run| {
        run.set_send_time(LATE, -1_000)
    }),
    ("admitted_bid_is_counted", |run| {
        run.set_send_time(LATE, -10);
        run.history.sends[LATE].1 = Answer::Refusals(Reason::NotRecordedBeforeClose, vec![0, 1]);
    }),
    ("admitted_bid_is_counted", |run| {
        for inventory in &mut run.inventories[..2] {
            inventory.bids = BidFilter::new(
                inventory.node,
                Vec::from_iter((0..=LATE).map(get_id)).iter(),
            );
        }
    }),
];

#[test]
fn consistent_run_passes_and_every_check_applies() {
    let Fixture {
        committee,
        history,
        inventories,
        archive,
    } = Fixture::new();
    let report = check_promises(
        &committee,
        &history,
        &[Inventory { logs: inventories }],
        archive.as_ref(),
        CheckOptions::default(),
    );
    for check in report.unwrap().checks {
        assert!(
            (check.case_count > 0) != check.name.starts_with("outage_")
                && check.violation_count == 0,
            "{check:?}"
        );
    }
}

#[test]
fn every_check_can_fail() {
    for (_, name, ..) in CHECKS {
        assert!(
            VIOLATIONS.iter().any(|(expected, _)| *expected == name),
            "{name} has no violation"
        );
    }
    for (index, (expected, apply_change)) in VIOLATIONS.into_iter().enumerate() {
        let mut fixture = Fixture::new();
        apply_change(&mut fixture);
        let actual = fixture.get_failed_names();
        assert!(
            actual.contains(&expected),
            "violation {index} fails {actual:?}; expected {expected}"
        );
    }
}

#[test]
fn merged_histories_keep_their_evidence() {
    let mut fixture = Fixture::new();
    let mut other = fixture.history.clone();
    let mut empty = History::new(&fixture.committee, ROUND, other.manifest.clone());
    empty.roots.push(other.roots[1].clone());
    empty.refusals.push(other.refusals[1].clone());
    empty.merge(other.clone()).unwrap();
    fixture.history = empty;
    assert_eq!(fixture.get_failed_names(), [""; 0]);
    other.round = RoundId(2);
    assert!(fixture.history.merge(other).is_err());
}

#[test]
fn encoded_history_has_one_layout_with_and_without_events() {
    let mut run = Fixture::new();
    let expected = borsh::to_vec(&run.history).unwrap();
    let events = Some(Digest([1; 32]));
    run.history.result.as_mut().unwrap().1.events = events;
    assert_eq!(borsh::to_vec(&run.history).unwrap(), expected);
    assert_eq!(run.get_failed_names(), ["round_has_one_closed_set"]);
}

#[test]
fn only_a_history_from_a_file_may_lack_the_events() {
    let mut run = Fixture::new();
    let events = Some(Digest([1; 32]));
    for inventory in &mut run.inventories {
        inventory.result.as_mut().unwrap().events = events;
        for record in &mut inventory.records {
            if let RecordContent::Result(summary) = &mut record.content {
                summary.events = events;
            }
        }
    }
    let result = run.get_archive().result.as_mut().unwrap();
    Arc::get_mut(result).unwrap().certificate.statement.events = events;
    assert_eq!(run.get_failed_names(), ["round_has_one_closed_set"]);
    run.history.is_from_file = true;
    assert!(run.get_failed_names().is_empty());
}

#[test]
fn file_of_a_later_format_starts_with_that_of_version_4() {
    let (directory, mut history) = (tempfile::tempdir().unwrap(), Fixture::new().history);
    let path = directory.path().join("history");
    let [base, current] = [Format::V4, Format::CURRENT].map(|format| {
        Arc::make_mut(&mut history.manifest).format = format;
        history.write(&path).unwrap();
        assert_eq!(History::read(&path).unwrap().manifest, history.manifest);
        std::fs::read(&path).unwrap()
    });
    assert!(current.starts_with(&base));
}
