//! The draw and the checkpoint's digests do not let a reader try the roster.

use tally_protocol::encoding::hash;
use tally_protocol::*;

use crate::fixture::*;

/// Ranks the bidders of lane 0. Each is a carrier, and the byte that fills its ciphertext.
fn rank_bidders(seed: u8, blinding: Option<Digest>, bidders: &[(u32, u8)]) -> Declarations {
    let mut result = create_result(&create_round(4));
    result.certificate.statement.seed = Digest([seed; 32]);
    let answers = (bidders.iter())
        .map(|&(carrier, byte)| (LaneIndex(0), CarrierIndex(carrier), [[byte; 32]; 2]));
    let bids = answers.clone().map(|(lane, carrier, _)| (lane, carrier));
    Declarations::new(&result, blinding, bids, answers)
}

const BLINDING: Option<Digest> = Some(Digest([7; 32]));

#[test]
fn rank_follows_the_ciphertext_whoever_sent_it() {
    for seed in 0..8 {
        let list_answers = |bidders| {
            let ranked = rank_bidders(seed, BLINDING, bidders).lanes.remove(0);
            Vec::from_iter(ranked.declarers.iter().map(|declarer| declarer.1))
        };
        assert_eq!(
            list_answers(&[(0, 1), (1, 2), (2, 3), (3, 4)]),
            list_answers(&[(4, 1), (3, 2), (0, 3), (1, 4)])
        );
    }
}

#[test]
fn carriers_with_one_ciphertext_get_independent_ranks() {
    // With adjacent ranks, the honest carrier 2 would never be second of the three.
    let mut rank_counts = [0; 3];
    for seed in 0..120 {
        let ranked = rank_bidders(seed, BLINDING, &[(0, 1), (1, 1), (2, 2)]);
        let mut declarers = ranked.lanes[0].declarers.iter();
        rank_counts[declarers.position(|each| each.0.0 == 2).unwrap()] += 1;
    }
    assert!(
        rank_counts.iter().all(|count| *count > 25),
        "{rank_counts:?}"
    );
}

#[test]
fn digests_and_paths_depend_on_a_secret_from_the_bid_ids() {
    let round = create_round(4);
    let derive = |bytes: [u8; 2]| derive_blinding(&round, bytes.map(|byte| ItemId([byte; 32])));
    assert_eq!(derive([1, 2]), derive([2, 1]));

    let [first, second] = [[1, 2], [1, 4]].map(|ids| rank_bidders(0, derive(ids), &[(0, 0)]));
    let rankings = [&first, &second].map(|declarations| Ranking::new(&round, declarations));
    let [left, right] = rankings.each_ref().map(Ranking::summarize);
    assert!(left.list != right.list && left.standings != right.standings);
    let [left, right] = rankings
        .each_ref()
        .map(|ranking| ranking.build_tree().get_path(0));
    assert!(left.iter().all(|sibling| !right.contains(sibling)));

    // Without the secret, the path shows that the next carrier of the roster declared nothing.
    let unblinded = rank_bidders(0, None, &[(0, 0)]);
    let ranking = Ranking::new(&round, &unblinded);
    let guess = hash(
        "tally v2 standing",
        &ranking.list_standings().nth(1).unwrap(),
    );
    assert!(ranking.build_tree().get_path(0).contains(&guess) && !left.contains(&guess));

    for declarations in [first, unblinded] {
        let decoded = encoding::decode(&encoding::encode(&declarations));
        assert_eq!(decoded, Ok(declarations));
    }
}
