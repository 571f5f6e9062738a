use super::*;
use crate::bid::award::linear::prove_bits;
use crate::bid::award::win::{create_statement, verify_win};

const CLEARING_STEP: u16 = 5;

#[test]
fn award_beyond_the_demand_is_a_provable_fault() {
    for scheme in SCHEMES {
        let mut round = TestRound::new(16, 3, scheme);
        let lane = round.create_lane(&[5, 2, 5, 5, 1, 5, 3, 5, 5, 0], CLEARING_STEP);
        let answers = round.decrypt_lane(&lane);
        for (demand, supply) in [(5, 10), (8, 10), (9, 10), (10, 10), (5, 400_000), (12, 13)] {
            let (bounds, decisions) =
                (LaneBounds { demand, supply }, decide_lane(demand, &answers));
            for (rank, position) in round.list_positions(&lane, bounds).iter().enumerate() {
                let (secret, counts) = (&lane[rank].secret, round.count_answers(&lane, rank));
                let notice = round.seal_notice(position, decisions[rank], counts);
                assert_eq!(
                    position.open_notice(secret, &notice),
                    Some(Ok(decisions[rank]))
                );
                if decisions[rank] == Decision::Awarded {
                    continue;
                }
                let disclosure = position.disclose_notice(secret).unwrap();
                for counts in [counts, [AnswerCounts::default(), counts[1]]] {
                    let notice = round.seal_notice(position, Decision::Awarded, counts);
                    let expected = Some(Err(NoticeFault::UnprovenAward));
                    assert_eq!(position.open_notice(secret, &notice), expected);
                    assert_eq!(position.verify_disclosure(&disclosure, &notice), expected);
                }
            }
        }
    }
}

#[test]
fn no_assignment_of_bits_makes_a_loser_win() {
    let mut round = TestRound::new(16, 3, AnswerScheme::Tiered);
    // Rank 1 loses only because of the cheaper bid behind it.
    let lane = round.create_lane(&[5, 5, 2, 5], CLEARING_STEP);
    let count_valid_proofs = |position| {
        let forge_proof = |value: u8| {
            let bits = [0, 1, 2, 3, 4, 5].map(|bit| Scalar::from(value >> bit & 1));
            prove_bits(
                create_statement(position).unwrap(),
                &round.secret.answer_secret,
                &bits,
            )
        };
        (0..64)
            .filter(|value| verify_win(position, &forge_proof(*value)))
            .count()
    };
    let positions = round.list_positions(
        &lane,
        LaneBounds {
            demand: 2,
            supply: 4,
        },
    );
    assert_eq!(
        [0, 1, 3].map(|rank| count_valid_proofs(&positions[rank])),
        [1, 0, 0]
    );
}

#[test]
fn only_the_first_yes_wins_a_demand_of_one() {
    for scheme in SCHEMES {
        let mut round = TestRound::new(16, 3, scheme);
        let lane = round.create_lane(&[9, 5, 5], CLEARING_STEP);
        let positions = round.list_positions(
            &lane,
            LaneBounds {
                demand: 1,
                supply: 2,
            },
        );
        let verdicts = [1, 2].map(|rank| {
            let (position, counts) = (positions[rank], round.count_answers(&lane, rank));
            let notice = round.seal_notice(&position, Decision::Awarded, counts);
            position.open_notice(&lane[rank].secret, &notice).unwrap()
        });
        assert_eq!(
            verdicts,
            [Ok(Decision::Awarded), Err(NoticeFault::UnprovenAward)]
        );
    }
}

#[test]
fn notices_with_and_without_relisting_do_not_reveal_a_win_proof() {
    let mut round = TestRound::new(16, 3, AnswerScheme::Tiered);
    let lane = round.create_lane(&[9, 5, 2], CLEARING_STEP);
    let bounds = LaneBounds {
        demand: 4,
        supply: 6,
    };
    let decisions = decide_lane(bounds.demand, &round.decrypt_lane(&lane));
    for (rank, position) in round.list_positions(&lane, bounds).iter().enumerate() {
        let [first, second] = [decisions[rank], Decision::Relisted].map(|decision| {
            round.seal_notice(position, decision, round.count_answers(&lane, rank))
        });
        let mut blocks = first[1..].chunks(16).zip(second[1..].chunks(16));
        assert!(
            blocks.len() > 0 && blocks.all(|(first, second)| first != second),
            "rank {rank}"
        );
    }
}

/// A notice of version 3 has a size that the nodes' stored standings fix, and no room for the proof.
#[test]
#[should_panic(expected = "known issue: a version 3 round accepts an award beyond the demand")]
fn known_issue_version_3_notice_tells_a_loser_that_it_won() {
    let mut round = TestRound::new(16, 3, AnswerScheme::Binary);
    round.key = round.key.clone().with_win_proofs(false);
    let lane = round.create_lane(&[5, 5, 5], CLEARING_STEP);
    let (demand, supply) = (2, 3);
    assert_ne!(
        decide_lane(demand, &round.decrypt_lane(&lane))[2],
        Decision::Awarded
    );
    let position = &round.list_positions(&lane, LaneBounds { demand, supply })[2];
    let notice = round.seal_notice(position, Decision::Awarded, round.count_answers(&lane, 2));
    assert_ne!(
        position.open_notice(&lane[2].secret, &notice),
        Some(Ok(Decision::Awarded)),
        "known issue: a version 3 round accepts an award beyond the demand"
    );
}
