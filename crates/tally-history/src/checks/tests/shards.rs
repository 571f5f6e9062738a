//! The same run with two shards passes, and each shard is checked under its own committee and faults.

use std::num::NonZeroU8;

use super::*;
use crate::{LogId, NodeState, ProcessState, Timeline};

const SHARD_COUNT: NonZeroU8 = NonZeroU8::new(2).unwrap();

/// Returns a round in which carrier `i` belongs to shard `i % 2`.
fn create_round(committee: &Committee) -> VerifiedRound {
    let mut keys = (10..).map(|number| get_key(number).public_key());
    let carriers = (0..10).map(|index| Carrier {
        id: format!("C{index}"),
        public_key: keys
            .find(|key| ShardIndex::select(key, SHARD_COUNT).0 == index % 2)
            .unwrap(),
    });
    let manifest = Manifest {
        title: "Two shards".to_owned(),
        shard_count: SHARD_COUNT,
        carriers: carriers.collect(),
        award_key: derive_award_secret(committee, &get_key(100), ROUND).get_public_keys(),
        outage_hold_ms: 8_000,
        ..create_manifest()
    };
    let statement = RoundKeys {
        round: ROUND,
        manifest: manifest.get_digest(),
        transport_keys: Vec::new(),
        dealers: committee.nodes(),
        confirmations: committee.nodes(),
        key_set: Digest([0; 32]),
        encryption_keys: vec![RistrettoPoint::mul_base(&Scalar::ONE).compress().0],
        shard_keys: vec![Vec::new(); 4],
    };
    let (manifest, keys) = (Arc::new(manifest), certify(committee, statement));
    VerifiedRound::new(committee, CertifiedRound { manifest, keys }).unwrap()
}

fn certify<T: Statement>(committee: &Committee, statement: T) -> Certificate<T> {
    let digest = statement.get_digest(committee);
    let signatures = (1..=3).map(|number| (NodeId(number), get_key(number).sign(&digest)));
    Certificate {
        statement,
        signatures: signatures.collect(),
    }
}

/// The inventories are those of the control log, then of each shard.
fn create_fixture() -> (Fixture, VerifiedRound) {
    let mut fixture = Fixture::new();
    let (round, history) = (create_round(&fixture.committee), &mut fixture.history);
    let get_committee =
        |carrier: CarrierIndex| round.get_shard_committee(ShardIndex(carrier.0 as u8 % 2));
    history.manifest = round.certified().manifest.clone();
    history.set_round(&round);
    for receipt in history
        .sends
        .iter()
        .flat_map(|(_, answer)| answer.iterate_receipts())
    {
        let root = &mut history.roots[receipt.root_index];
        *root = Arc::new(certify(
            get_committee(receipt.outcome.carrier),
            root.statement.clone(),
        ));
    }
    for refusal in &mut history.refusals {
        let (committee, signer) = (get_committee(history.sends[LATE].0.carrier), refusal.signer);
        *refusal = Arc::new(Signed::new(
            committee,
            signer,
            &get_key(signer.0),
            refusal.statement.clone(),
        ));
    }
    for shard in round.list_shards() {
        let ids =
            Vec::from_iter(history.sends[..LATE].iter().filter_map(|(send, _)| {
                (send.carrier.0 % 2 == u32::from(shard.0)).then_some(send.id)
            }));
        for index in 0..4 {
            let mut inventory = fixture.inventories[index].clone();
            inventory.committee = *round.get_shard_committee(shard).id();
            inventory.bids = BidFilter::new(inventory.node, ids.iter());
            inventory
                .records
                .retain(|record| matches!(record.content, RecordContent::Seal(_)));
            inventory.blocks = vec![(1, [0; 8], [2 + shard.0; 8])];
            fixture.inventories.push(inventory);
        }
    }
    (1..=4).for_each(|number| fixture.empty_disk(number));
    (fixture, round)
}

/// Kills all replicas of shard 1 from `start_ms` until `end_ms`.
fn kill_second_shard(fixture: &mut Fixture, start_ms: i64, end_ms: i64) {
    let killed = NodeState {
        process: ProcessState::Killed,
        ..NodeState::default()
    };
    let mut timeline = Timeline::default();
    timeline.add_change(start_ms, vec![killed; 4]);
    timeline.add_change(end_ms, Vec::new());
    fixture.history.shard_timelines = vec![Timeline::default(), timeline];
}

#[test]
fn consistent_run_with_two_shards_passes() {
    assert_eq!(create_fixture().0.get_failed_names(), [""; 0]);
}

#[test]
fn receipt_of_another_committee_is_invalid() {
    let (_, round) = create_fixture();
    for committee in [round.committee(), round.get_shard_committee(ShardIndex(0))] {
        let (mut fixture, _) = create_fixture();
        let root = &mut fixture.history.roots[1];
        *root = Arc::new(certify(committee, root.statement.clone()));
        assert_eq!(fixture.get_failed_names(), ["receipt_has_quorum"]);
    }
}

#[test]
fn each_shard_has_its_own_log_seals_and_faults() {
    let violations: [(&str, Change); 8] = [
        ("nodes_have_one_log", |run| {
            run.inventories[8].blocks[0].2 = [9; 8]
        }),
        ("receipted_bid_is_on_signer_disks", |run| {
            run.inventories[8].bids = run.inventories[4].bids.clone();
            run.history.result_holders.remove(NodeId(1));
        }),
        ("result_holder_has_every_bid", |run| {
            run.inventories[11].bids = run.inventories[7].bids.clone()
        }),
        ("round_has_one_closed_set", |run| {
            let records = run.inventories[8..]
                .iter_mut()
                .flat_map(|log| &mut log.records);
            records.for_each(|record| record.content = RecordContent::Seal(Timestamp(1)));
        }),
        ("round_has_one_closed_set", |run| {
            let records = run.inventories[8..]
                .iter_mut()
                .flat_map(|log| &mut log.records);
            records.for_each(|record| record.height = Some(3));
        }),
        ("set_closes_with_a_quorum", |run| {
            kill_second_shard(run, -1_000, 6_000)
        }),
        ("outage_holds_the_result", |run| {
            kill_second_shard(run, -4_000, 1_500)
        }),
        ("claim_period_has_a_quorum", |run| {
            kill_second_shard(run, 10_000, 30_000)
        }),
    ];
    for (index, (expected, apply_change)) in violations.into_iter().enumerate() {
        let (mut fixture, _) = create_fixture();
        apply_change(&mut fixture);
        assert_eq!(fixture.get_failed_names(), [expected], "violation {index}");
    }
}

#[test]
fn fault_of_one_shard_excuses_no_lost_bid_of_another() {
    for (index, is_excused) in [(2, false), (THIN_LANE_BID, true)] {
        let (mut fixture, _) = create_fixture();
        kill_second_shard(&mut fixture, -1_500, -500);
        fixture.history.sends[index].1 = Answer::Unknown;
        fixture.get_archive().counted_bids.remove(&get_id(index));
        assert_eq!(
            fixture
                .get_failed_names()
                .contains(&"admitted_bid_is_counted"),
            !is_excused
        );
    }
}

#[test]
fn files_keep_the_keys_the_timelines_and_every_log() {
    let (directory, (mut fixture, _)) = (tempfile::tempdir().unwrap(), create_fixture());
    kill_second_shard(&mut fixture, -1_000, 6_000);
    let path = directory.path().join("file");
    fixture.history.write(&path).unwrap();
    fixture.history = History::read(&path).unwrap();
    Inventory {
        logs: fixture.inventories,
    }
    .write(&path)
    .unwrap();
    fixture.inventories = Inventory::read(&path).unwrap().logs;
    assert_eq!(fixture.inventories.len(), 12);
    assert_eq!(
        fixture.history.get_carrier_log(CarrierIndex(3)),
        LogId::Shard(ShardIndex(1))
    );
    assert_eq!(fixture.get_failed_names(), ["set_closes_with_a_quorum"]);
}
