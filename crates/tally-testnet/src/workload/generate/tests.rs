use std::collections::{HashMap, HashSet};
use std::hash::Hash;

use clap::Parser;

use super::*;

fn generate_from(arguments: &str) -> Result<Workload, WorkloadError> {
    generate_workload(&GenerateOptions::parse_from(
        format!("generate {arguments}").split(' '),
    ))
}

#[test]
fn thursday_has_its_stated_shape() {
    let workload = generate_from("--margin-ms 0").unwrap();
    assert_eq!(
        (workload.rows.len(), workload.carrier_ids.len()),
        (800_000, 40_000)
    );
    let count_since = |time| {
        workload
            .rows
            .iter()
            .filter(|row| row.send_at_ms >= time)
            .count()
    };
    assert!((545_000..575_000).contains(&count_since(-120_000)));
    assert!((92_000..108_000).contains(&count_since(-10_000)));
    assert_eq!(count_since(0), 0);
}

#[test]
fn bursts_have_their_rate_and_the_last_ends_the_schedule() {
    let arguments = "--bids 20000 --carriers 20000 --margin-ms 0 --shape bursts --bursts 3 \
                     --burst-ms 5000 --burst-rate";
    // At the higher rate, the bursts are shortened to 1.7 s.
    for (rate, busy_seconds) in [(1_000, 14..=17), (4_000, 5..=8)] {
        let rows = generate_from(&format!("{arguments} {rate}")).unwrap().rows;
        let get_second = |row: &BidRow| row.send_at_ms.div_euclid(1_000);
        let seconds = rows.chunk_by(|left, right| get_second(left) == get_second(right));
        let counts: Vec<_> = seconds.map(<[_]>::len).collect();
        let busy_count = counts.iter().filter(|count| **count > rate / 4).count();
        assert!(busy_seconds.contains(&busy_count), "{counts:?}");
        assert!(
            counts[counts.len() - 1].abs_diff(rate) < rate / 8,
            "{counts:?}"
        );
    }
}

#[test]
fn drawn_faults_repeat_leave_a_quorum_and_end() {
    use crate::conditions::Conditions;
    use crate::workload::Action;

    for seed in 0..20 {
        let arguments = format!("--bids 100 --lanes 5 --fault-groups 3 --seed {seed}");
        let faults = generate_from(&arguments).unwrap().faults;
        assert!(faults.len() > 3 * 2 * 2);
        let mut conditions = Conditions::new(21);
        for fault in &faults {
            let Action::Nodes(action, _) = fault.action else {
                panic!("{fault:?} is a partition");
            };
            for node in fault.get_numbered_nodes().iter() {
                conditions.apply_action(node, action).unwrap();
            }
            assert!(conditions.find_quorum(14).is_some());
        }
        assert_eq!(conditions, Conditions::new(21));
    }
    assert!(generate_from("--bids 100 --fault-groups 2 --nodes 5").is_err());
}

#[test]
fn lanes_are_skewed_and_none_is_thin() {
    let workload = generate_from("--bids 50000 --min-lane-bids 5").unwrap();
    let pairs: HashSet<_> = workload
        .rows
        .iter()
        .map(|row| (row.carrier, row.lane))
        .collect();
    assert_eq!(pairs.len(), 50_000);
    let mut bid_counts = vec![0; 3_000];
    pairs
        .iter()
        .for_each(|(_, lane)| bid_counts[lane.0 as usize] += 1);
    bid_counts.sort_unstable();
    assert!(bid_counts[0] >= 5 && bid_counts[2_999] > 50 * bid_counts[1_500]);
}

#[test]
fn busy_lanes_include_demands_of_1_to_3() {
    let workload = generate_from("--bids 20000 --lanes 100 --min-lane-bids 50").unwrap();
    let demands: HashSet<_> = workload.lanes.iter().map(|lane| lane.demand).collect();
    assert!(demands.is_superset(&[1, 2, 3].into()));
}

#[test]
fn floods_and_bulk_uploads_come_from_additional_carriers() {
    for (name, kind) in [
        ("invalid", BidKind::InvalidProof),
        ("forged", BidKind::ForgedProof),
        ("duplicate", BidKind::Valid),
    ] {
        let arguments =
            "--bids 1000 --fleets 3 --fleet-waves 2 --flood-carriers 5 --flood-factor 2";
        let workload = generate_from(&format!("{arguments} --flood-kind {name}")).unwrap();
        let select_rows = |prefix: &str| -> Vec<_> {
            let get_id = |row: &BidRow| &workload.carrier_ids[row.carrier.0 as usize];
            workload
                .rows
                .iter()
                .filter(|row| get_id(row).starts_with(prefix))
                .collect()
        };
        let flood = select_rows("F0");
        let pairs: HashSet<_> = flood.iter().map(|row| (row.carrier, row.lane)).collect();
        assert_eq!((flood.len(), pairs.len()), (2_000, 100));
        assert!(flood.iter().all(|row| row.kind == kind));
        let upload = select_rows("FLEET0006");
        assert!((1_500..=3_000).contains(&upload.len()));
        assert!(
            upload
                .iter()
                .all(|row| row.send_at_ms == upload[0].send_at_ms)
        );
    }
    assert!(generate_from("--bids 1000 --flood-carriers 0 --flood-factor 2").is_err());
}

#[test]
fn every_carrier_can_bid_on_every_lane() {
    let workload = generate_from("--bids 3000 --carriers 30 --lanes 100 --lane-skew 4").unwrap();
    let pairs: HashSet<_> = workload
        .rows
        .iter()
        .map(|row| (row.carrier, row.lane))
        .collect();
    assert_eq!(pairs.len(), 3_000);
    assert!(generate_from("--bids 3001 --carriers 30 --lanes 100").is_err());
}

#[test]
fn seeded_workload_survives_a_round_trip() {
    let arguments = "--bids 1000 --lanes 40 --invalid-fraction 0.1 --flood-carriers 2 \
                     --duplicate-fraction 0.05 --resend-fraction 0.03 --late-fraction 0.01 \
                     --shape bursts --fault-groups 7";
    let workload = generate_from(arguments).unwrap();
    assert_eq!(workload.rows.len(), 1_190);
    assert_eq!(workload.rows, generate_from(arguments).unwrap().rows);
    assert_ne!(
        workload.rows,
        generate_from(&format!("{arguments} --seed 2"))
            .unwrap()
            .rows
    );

    let directory = tempfile::tempdir().unwrap();
    workload.write(directory.path()).unwrap();
    let copy = Workload::read(directory.path()).unwrap();
    assert_eq!(copy.lanes, workload.lanes);
    assert_eq!(copy.faults, workload.faults);
    assert!((0..1_190).all(|index| copy.get_step(index) == workload.get_step(index)));
}

/// Returns the numbers of rows with each key, in descending order.
fn count_rows<K: Hash + Eq>(workload: &Workload, get_key: impl Fn(&BidRow) -> K) -> Vec<usize> {
    let mut counts = HashMap::<_, usize>::new();
    (workload.rows.iter()).for_each(|row| *counts.entry(get_key(row)).or_default() += 1);
    let mut counts = Vec::from_iter(counts.into_values());
    counts.sort_unstable_by_key(|count| std::cmp::Reverse(*count));
    counts
}

/// The checksum is that of the file of version 0.4.0.
#[test]
fn seed_keeps_its_workload() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = "--seed 7 --bids 3000 --carriers 50 --lanes 200 --min-lane-bids 5 --fleets 1";
    let workload = generate_from(arguments).unwrap();
    workload.write(directory.path()).unwrap();
    let text = std::fs::read_to_string(directory.path().join("bids.csv")).unwrap();
    let checksum = (text.bytes()).fold(0_u32, |sum, byte| {
        sum.wrapping_mul(31).wrapping_add(byte.into())
    });
    assert_eq!(checksum, 918_647_166);
}

#[test]
fn few_brokers_have_their_share_of_the_bids() {
    let workload = generate_from("--bids 60000 --broker-percent 50").unwrap();
    let sizes = count_rows(&workload, |row| row.carrier);
    assert_eq!(sizes.len(), 3_000);
    assert!((30_000..33_000).contains(&sizes[..20].iter().sum::<usize>()));
    let group_sizes = count_rows(&workload, |row| (row.carrier, row.send_at_ms));
    assert!((100..700).contains(&group_sizes[0]));
}

#[test]
fn carriers_with_one_bid_have_their_share() {
    let workload = generate_from("--bids 60000 --single-bid-percent 70").unwrap();
    let sizes = count_rows(&workload, |row| row.carrier);
    assert!((2_100..2_110).contains(&sizes.iter().filter(|size| **size == 1).count()));
}

#[test]
fn hot_lane_has_its_share_of_the_carriers() {
    let arguments = "--bids 30000 --carriers 10000 --lane-skew 0 --min-lane-bids 5";
    let workload = generate_from(&format!("{arguments} --hot-lane-percent 40")).unwrap();
    let bid_counts = count_rows(&workload, |row| row.lane);
    assert!((4_000..4_020).contains(&bid_counts[0]));
    assert!(bid_counts[1] < 30 && bid_counts[2_999] >= 5);
}

#[test]
fn programs_send_on_the_ticks_of_one_timer() {
    let arguments = "--bids 20000 --carriers 20000 --shape constant --timer-percent 30";
    let rows = generate_from(arguments).unwrap().rows;
    // Every period is a whole number of seconds.
    let count_near_tick = |phase_ms: i64| {
        let is_near = |row: &&BidRow| (row.send_at_ms - phase_ms).rem_euclid(1_000) <= 50;
        rows.iter().filter(is_near).count()
    };
    let count = (0..1_000).map(count_near_tick).max().unwrap();
    assert!((6_400..7_000).contains(&count), "{count}");
}

#[test]
fn uneven_workloads_differ_by_seed_and_keep_their_totals() {
    let mut single_counts = Vec::new();
    for seed in 0..10 {
        let arguments =
            format!("--uneven --bids 20000 --lanes 500 --min-lane-bids 5 --seed {seed}");
        let workload = generate_from(&arguments).unwrap();
        assert_eq!(
            count_rows(&workload, |row| (row.carrier, row.lane)),
            [1; 20_000]
        );
        assert!(count_rows(&workload, |row| row.lane)[499] >= 5);
        assert!(workload.rows[19_999].send_at_ms < -250);
        let sizes = count_rows(&workload, |row| row.carrier);
        assert_eq!(sizes.len(), 1_000);
        single_counts.push(sizes.iter().filter(|size| **size == 1).count());
    }
    single_counts.sort_unstable();
    assert!(single_counts[0] >= 200 && single_counts[9] > single_counts[0] + 100);
}

#[test]
fn impossible_shares_are_refused() {
    for option in ["--broker-percent 100", "--single-bid-percent 100"] {
        let error = generate_from(&format!("--bids 1000 {option}")).unwrap_err();
        assert!(error.0.contains("cannot have the rest of 1000 bids"));
    }
    assert!(GenerateOptions::try_parse_from(["generate", "--timer-percent", "101"]).is_err());
}
