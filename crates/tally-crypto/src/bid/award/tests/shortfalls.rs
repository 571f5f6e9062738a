use super::*;

const CLEARING_STEP: u16 = 5;

/// Two cheaper bids, one at the clearing step and two above it.
const STEPS: [u16; 5] = [5, 2, 9, 1, 7];

fn create_shortfall<'a>(round: &'a TestRound, lane: &[Declarer], demand: u32) -> Shortfall<'a> {
    let answers: Vec<_> = lane.iter().map(Declarer::get_ciphertext).collect();
    Shortfall {
        key: &round.key,
        context: LANE_CONTEXT,
        demand,
        total: sum_prefixes(&round.key, &answers).unwrap()[lane.len()],
    }
}

#[test]
fn exactly_the_short_lanes_have_a_proof() {
    for (scheme, steps) in SCHEMES
        .into_iter()
        .flat_map(|scheme| [&STEPS[..], &[9], &[]].map(|steps| (scheme, steps)))
    {
        let mut round = TestRound::new(16, 3, scheme);
        let lane = round.create_lane(steps, CLEARING_STEP);
        let [_, counts] = round.count_answers(&lane, 0);
        for demand in [1, 2, 3, 4, 5, 9, 400_000] {
            let shortfall = create_shortfall(&round, &lane, demand);
            let proof = shortfall.prove(&round.secret, counts);
            let expected = (counts.supply() < demand).then_some(true);
            assert_eq!(
                proof.map(|proof| shortfall.verify(&proof)),
                expected,
                "{scheme:?}, {demand}"
            );
        }
    }
}

#[test]
fn no_values_prove_a_shortfall_of_a_filled_lane() {
    for scheme in SCHEMES {
        let mut round = TestRound::new(16, 3, scheme);
        let lane = round.create_lane(&STEPS, CLEARING_STEP);
        let has_valid_proof = |demand| {
            let shortfall = create_shortfall(&round, &lane, demand);
            (0..16).any(|value| {
                let statement = shortfall.create_statement().unwrap();
                shortfall
                    .verify(&statement.prove(&round.secret.answer_secret, &[value % 4, value / 4]))
            })
        };
        assert_eq!(
            [1, 2, 3, 4].map(has_valid_proof),
            [false, false, false, true]
        );
    }
}

#[test]
fn proof_is_bound_to_every_byte_and_to_its_lane() {
    let mut round = TestRound::new(16, 3, AnswerScheme::Tiered);
    let lane = round.create_lane(&STEPS, CLEARING_STEP);
    let shortfall = create_shortfall(&round, &lane, 4);
    let proof = shortfall
        .prove(&round.secret, round.count_answers(&lane, 0)[1])
        .unwrap();
    for index in 0..proof.len() {
        let mut changed = proof.clone();
        changed[index] ^= 1;
        assert!(!shortfall.verify(&changed), "byte {index}");
    }
    assert!(!shortfall.verify(&[&proof[..], &[0; 32]].concat()));
    let others = [
        Shortfall {
            context: ROUND_CONTEXT,
            ..shortfall
        },
        Shortfall {
            demand: 3,
            ..shortfall
        },
        create_shortfall(&round, &lane[1..], 4),
    ];
    assert!(others.iter().all(|other| !other.verify(&proof)));
}
