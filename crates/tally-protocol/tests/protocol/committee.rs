use proptest::prelude::*;
use tally_protocol::*;

use crate::fixture::*;

fn create_changed(change: impl FnOnce(&mut CommitteeFile)) -> Result<Committee, CommitteeError> {
    let mut file = create_committee_file(21, 14);
    change(&mut file);
    Committee::new(file)
}

#[test]
fn invalid_files_are_refused_with_the_cause() {
    assert_error(create_changed(|file| file.version = 2), "version is 2");
    assert_error(
        create_changed(|file| file.threshold = 10),
        "expected 11 to 21",
    );
    assert_error(
        create_changed(|file| file.threshold = 22),
        "expected 11 to 21",
    );
    assert_error(
        create_changed(|file| file.threshold = usize::MAX),
        "expected 11 to 21",
    );
    assert_error(
        create_changed(|file| file.members[5] = file.members[0].clone()),
        "node 6 appears twice",
    );
    assert_error(
        create_changed(|file| file.exchange_key = file.members[2].public_key),
        "node 3 appears twice",
    );
    assert_error(Committee::new(create_committee_file(65, 44)), "65 nodes");
    assert_error(
        Committee::new(create_committee_file(4, 2)),
        "expected 3 to 4",
    );
    let text = create_committee(4, 3).to_toml();
    assert_error(
        Committee::from_toml(&text.replace("threshold", "quorum")),
        "unknown field `quorum`",
    );
}

#[test]
fn fingerprint_covers_what_is_trusted_and_no_address() {
    let committee = create_committee(21, 14);
    let get_id = |change: fn(&mut CommitteeFile)| *create_changed(change).unwrap().id();
    assert_eq!(
        get_id(|file| file.members[0].api_url.push('x')),
        *committee.id()
    );
    assert_ne!(get_id(|file| file.threshold = 15), *committee.id());
    assert_ne!(
        get_id(|file| file.first_round = RoundId(2)),
        *committee.id()
    );
    assert_ne!(get_id(|file| file.members.swap(0, 1)), *committee.id());
    assert_ne!(
        get_id(|file| file.exchange_key = derive_key(99).public_key()),
        *committee.id()
    );
    assert_eq!(
        Committee::from_toml(&committee.to_toml()).unwrap().file(),
        committee.file()
    );
}

#[test]
fn weak_quorum_is_7_of_21() {
    for (node_count, threshold, expected) in
        [(21, 14, 7), (4, 3, 2), (7, 5, 3), (4, 4, 1), (5, 3, 1)]
    {
        assert_eq!(
            create_committee(node_count, threshold).weak_quorum(),
            expected
        );
    }
}

proptest! {
    #[test]
    fn node_set_holds_exactly_the_nodes_from_1_to_64(mut nodes: Vec<u8>) {
        let set: NodeSet = nodes.iter().copied().map(NodeId).collect();
        nodes.retain(|node| (1..=64).contains(node));
        nodes.sort_unstable();
        nodes.dedup();
        prop_assert_eq!(set.len(), nodes.len());
        prop_assert_eq!(set.iter().map(|node| node.0).collect::<Vec<_>>(), nodes);
    }
}
