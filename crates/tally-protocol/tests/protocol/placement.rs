use tally_protocol::encoding::encode_versioned;
use tally_protocol::*;

use crate::fixture::{create_committee, derive_key};

fn create_placement(sequence: u64, machine_count: u8) -> Placement {
    let create_machine = |index: u8| Machine {
        public_key: derive_key(50 + index).public_key(),
        peer_address: format!("m{index}.example:7000"),
        api_url: format!("https://m{index}.example"),
        api_certificate: None,
    };
    Placement {
        sequence,
        machines: (1..=machine_count).map(create_machine).collect(),
        shard_machines: Vec::new(),
    }
}

fn sign_placement(node: u8, placement: Placement) -> SignedPlacement {
    SignedPlacement::new(&derive_key(node), placement).expect("the placement is valid")
}

#[test]
fn table_overrides_the_default_rule() {
    let (committee, mut placements) = (create_committee(4, 3), Placements::default());
    let placement = Placement {
        shard_machines: vec![2, 0],
        ..create_placement(1, 2)
    };
    let signed = sign_placement(1, placement);
    assert_eq!(placements.insert(&committee, signed), Ok(true));
    let list_urls = |node: usize| {
        let member = &committee.file().members[node - 1];
        [0, 1, 2, 3, 4].map(|shard| placements.get_machine(member, ShardIndex(shard)).api_url)
    };
    let expected = ["m2", "node1", "m2", "node1", "m1"];
    assert_eq!(
        list_urls(1),
        expected.map(|host| format!("https://{host}.example"))
    );
    assert_eq!(list_urls(2), ["https://node2.example"; 5]);
}

#[test]
fn merge_keeps_the_latest_valid_placement_of_each_member() {
    let (committee, mut placements) = (create_committee(4, 3), Placements::default());
    let latest = sign_placement(1, create_placement(2, 1));
    let mut forged = latest.clone();
    forged.placement.sequence = 3;
    let transplanted = SignedPlacement {
        firm: derive_key(2).public_key(),
        ..latest.clone()
    };
    let mut without_tls = create_placement(1, 1);
    without_tls.machines[0].api_url = "http://m1.example".to_owned();
    let bytes = encode_versioned(&vec![
        forged,
        transplanted,
        sign_placement(3, without_tls),
        sign_placement(9, create_placement(1, 1)),
        latest.clone(),
        sign_placement(1, create_placement(1, 3)),
    ]);
    assert_eq!(placements.merge(&committee, &bytes), Ok(true));
    assert_eq!(placements.encode(), encode_versioned(&vec![latest]));
    assert_eq!(placements.merge(&committee, &bytes), Ok(false));
}

#[test]
fn invalid_placement_is_not_signed() {
    let modify = |change: fn(&mut Placement)| {
        let mut placement = create_placement(1, 2);
        change(&mut placement);
        placement
    };
    for (placement, expected) in [
        (create_placement(1, 17), "17 machines"),
        (
            modify(|placement| placement.shard_machines = vec![0, 3]),
            "shard 1 is on machine 3; expected 0 to 2",
        ),
        (
            modify(|placement| placement.machines[1].public_key = derive_key(1).public_key()),
            "machine 2 appears twice",
        ),
        (
            modify(|placement| placement.machines[0].api_url = "a".repeat(70_000)),
            "the limit is 65536",
        ),
    ] {
        let error = SignedPlacement::new(&derive_key(1), placement).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn machine_count_is_the_median_firms_and_each_placement_changes_the_version() {
    let (committee, mut placements) = (create_committee(5, 4), Placements::default());
    for (node, sequence, machine_count, expected) in
        [(1, 1, 7, 1), (2, 1, 3, 1), (3, 1, 2, 3), (3, 2, 5, 4)]
    {
        let previous = placements.get_version();
        let signed = sign_placement(node, create_placement(sequence, machine_count));
        assert_eq!(placements.insert(&committee, signed), Ok(true));
        assert_eq!(placements.count_machines(&committee).get(), expected);
        assert_ne!(placements.get_version(), previous);
    }
}
