use super::*;
use crate::bid::award::loss::{forge_loss, prove_loss, verify_loss};

const CLEARING_STEP: u16 = 5;

/// Four cheaper bids and six at the clearing step, so the lane clears there at a demand of 5 to 10.
const STEPS: [u16; 12] = [5, 2, 9, 5, 5, 1, 5, 3, 7, 5, 0, 5];

#[test]
fn exactly_the_outranked_positions_have_a_valid_proof() {
    for scheme in SCHEMES {
        let mut round = TestRound::new(16, 3, scheme);
        let lane = round.create_lane(&STEPS, CLEARING_STEP);
        let answers = round.decrypt_lane(&lane);
        // A supply above 10 stands for bidders that did not declare.
        for (demand, supply) in [(5, 10), (6, 10), (8, 10), (9, 10), (10, 10), (5, 400_000)] {
            let bounds = LaneBounds { demand, supply };
            let decisions = decide_lane(demand, &answers);
            let loser_count = decisions
                .iter()
                .filter(|decision| **decision == Decision::Outranked);
            assert_eq!(loser_count.count() as u32, 10 - demand);
            for (rank, position) in round.list_positions(&lane, bounds).iter().enumerate() {
                let proof = prove_loss(position, &round.secret, round.count_answers(&lane, rank));
                let is_valid = verify_loss(position, &proof.unwrap_or_default());
                if answers[rank] == Answer::Yes {
                    let expected = decisions[rank] == Decision::Outranked;
                    assert_eq!(is_valid, expected, "{scheme:?}, {bounds:?}, rank {rank}");
                }
            }
        }
    }
}

#[test]
fn no_assignment_of_bits_outranks_a_winner() {
    let mut round = TestRound::new(16, 3, AnswerScheme::Tiered);
    let lane = round.create_lane(&[5, 5, 2, 5], CLEARING_STEP);
    let bounds = LaneBounds {
        demand: 2,
        supply: 4,
    };
    let count_valid_proofs = |position| {
        let list_bits = |value: u8| [0, 1, 2, 3].map(|bit| Scalar::from(value >> bit & 1));
        let proofs = (0..16).map(|value| forge_loss(position, &round.secret, &list_bits(value)));
        proofs.filter(|proof| verify_loss(position, proof)).count()
    };
    let positions = round.list_positions(&lane, bounds);
    assert_eq!(
        [0, 1, 3].map(|rank| count_valid_proofs(&positions[rank])),
        [0, 1, 1]
    );
}

#[test]
fn negative_bit_that_satisfies_the_relation_is_refused() {
    let mut round = TestRound::new(16, 3, AnswerScheme::Binary);
    let lane = round.create_lane(&[5, 5, 5], CLEARING_STEP);
    let positions = round.list_positions(
        &lane,
        LaneBounds {
            demand: 1,
            supply: 3,
        },
    );
    let verdicts = [-Scalar::ONE, Scalar::ZERO, Scalar::ONE]
        .into_iter()
        .zip(&positions)
        .map(|(bit, position)| verify_loss(position, &forge_loss(position, &round.secret, &[bit])));
    assert_eq!(verdicts.collect::<Vec<_>>(), [false, true, true]);
}

#[test]
fn proof_is_bound_to_every_byte_and_to_its_position() {
    for scheme in SCHEMES {
        let mut round = TestRound::new(16, 3, scheme);
        let lane = round.create_lane(&STEPS, CLEARING_STEP);
        let position = round.list_positions(
            &lane,
            LaneBounds {
                demand: 6,
                supply: 10,
            },
        )[11];
        let proof = prove_loss(&position, &round.secret, round.count_answers(&lane, 11)).unwrap();
        assert!(verify_loss(&position, &proof));
        for index in 0..proof.len() {
            let mut changed = proof.clone();
            changed[index] ^= 1;
            assert!(!verify_loss(&position, &changed), "byte {index}");
        }
        assert!(!verify_loss(&position, &[&proof[..], &[0; 32]].concat()));
        let others = [
            Position {
                context: LANE_CONTEXT,
                ..position
            },
            Position {
                total: position.ahead,
                ..position
            },
            Position {
                bounds: LaneBounds {
                    demand: 6,
                    supply: 9,
                },
                ..position
            },
        ];
        assert!(!others.iter().any(|other| verify_loss(other, &proof)));
    }
}
