use std::collections::BTreeSet;

use super::*;

/// With a demand of 3, this lane clears at step 5.
const STEPS: [u16; 7] = [5, 9, 5, 5, 5, 7, 2];
const BOUNDS: LaneBounds = LaneBounds {
    demand: 3,
    supply: 5,
};

#[test]
fn honest_notices_have_one_size_and_open_to_the_decisions() {
    for (scheme, expected_winners) in SCHEMES.into_iter().zip([[0, 2, 3], [0, 2, 6]]) {
        let mut round = TestRound::new(16, 3, scheme);
        let lane = round.create_lane(&STEPS, 5);
        let decisions = decide_lane(BOUNDS.demand, &round.decrypt_lane(&lane));
        let winners = (0..lane.len()).filter(|&rank| decisions[rank] == Decision::Awarded);
        assert_eq!(winners.collect::<Vec<_>>(), expected_winners);
        for (rank, position) in round.list_positions(&lane, BOUNDS).iter().enumerate() {
            let (secret, decision) = (&lane[rank].secret, decisions[rank]);
            let counts = round.count_answers(&lane, rank);
            let notice = round.seal_notice(position, decision, counts);
            assert_eq!(notice.len(), round.key.get_notice_size(BOUNDS));
            assert_eq!(round.seal_notice(position, decision, counts), notice);
            assert_eq!(position.open_notice(secret, &notice), Some(Ok(decision)));
            let disclosure = position.disclose_notice(secret).unwrap();
            assert_eq!(
                position.verify_disclosure(&disclosure, &notice),
                Some(Ok(decision))
            );
            let other_secret = &lane[(rank + 1) % lane.len()].secret;
            assert_eq!(position.open_notice(other_secret, &notice), None);
        }
    }
}

/// A node gets both notices if the exchange posts a round's awards again with another selection.
#[test]
fn notices_with_and_without_relisting_do_not_reveal_the_answer() {
    let bounds = LaneBounds {
        demand: 40,
        supply: 40,
    };
    let mut round = TestRound::new(16, 3, AnswerScheme::Binary);
    let lane = round.create_lane(&[5, 9].repeat(32), 5);
    let decisions = decide_lane(bounds.demand, &round.decrypt_lane(&lane));
    let mut differences = [BTreeSet::new(), BTreeSet::new()];
    for (rank, position) in round.list_positions(&lane, bounds).iter().enumerate() {
        let [first, second] = [decisions[rank], Decision::Relisted]
            .map(|decision| round.seal_notice(position, decision, Default::default()));
        assert_eq!(
            position.open_notice(&lane[rank].secret, &second),
            Some(Ok(Decision::Relisted))
        );
        let is_awarded = decisions[rank] == Decision::Awarded;
        differences[usize::from(is_awarded)].insert(first[0] ^ second[0]);
    }
    assert_eq!(differences[0], differences[1]);
}

#[test]
fn every_denial_to_a_winner_is_a_provable_fault() {
    for scheme in SCHEMES {
        let mut round = TestRound::new(16, 3, scheme);
        let lane = round.create_lane(&STEPS, 5);
        let answers = round.decrypt_lane(&lane);
        let decisions = decide_lane(BOUNDS.demand, &answers);
        let inflated = AnswerCounts {
            yes_count: 3,
            cheaper_count: 2,
        };
        for (rank, position) in round.list_positions(&lane, BOUNDS).iter().enumerate() {
            if decisions[rank] != Decision::Awarded {
                continue;
            }
            let seal = |decision, counts| round.seal_notice(position, decision, counts);
            let deny = |counts| (seal(Decision::Outranked, counts), NoticeFault::PassedOver);
            let [ahead, total] = round.count_answers(&lane, rank);
            let cases = [
                (
                    seal(Decision::AbovePrice, [ahead, total]),
                    NoticeFault::YesIgnored,
                ),
                deny([ahead, total]),
                deny([inflated, total]),
                deny([ahead, inflated]),
                (
                    vec![0; round.key.get_notice_size(BOUNDS)],
                    NoticeFault::Malformed,
                ),
                (Vec::new(), NoticeFault::Malformed),
            ];
            let disclosure = position.disclose_notice(&lane[rank].secret).unwrap();
            for (notice, fault) in cases {
                assert_eq!(
                    position.open_notice(&lane[rank].secret, &notice),
                    Some(Err(fault))
                );
                assert_eq!(
                    position.verify_disclosure(&disclosure, &notice),
                    Some(Err(fault))
                );
            }
        }
    }
}

#[test]
fn award_to_a_bid_above_the_price_is_a_fault() {
    let mut round = TestRound::new(16, 3, AnswerScheme::Binary);
    let lane = round.create_lane(&STEPS, 5);
    let position = round.list_positions(&lane, BOUNDS)[1];
    let notice = round.seal_notice(&position, Decision::Awarded, Default::default());
    let verdict = position.open_notice(&lane[1].secret, &notice);
    assert_eq!(verdict, Some(Err(NoticeFault::NoIgnored)));
}

#[test]
fn changed_disclosure_cannot_accuse_an_honest_exchange() {
    let mut round = TestRound::new(16, 3, AnswerScheme::Binary);
    let lane = round.create_lane(&STEPS, 5);
    let positions = round.list_positions(&lane, BOUNDS);
    let notice = round.seal_notice(&positions[1], Decision::AbovePrice, Default::default());
    for index in 0..DISCLOSURE_SIZE {
        let mut disclosure = positions[1].disclose_notice(&lane[1].secret).unwrap();
        disclosure[index] ^= 1;
        assert_eq!(positions[1].verify_disclosure(&disclosure, &notice), None);
    }
    let other_disclosure = positions[0].disclose_notice(&lane[0].secret).unwrap();
    assert_eq!(
        positions[1].verify_disclosure(&other_disclosure, &notice),
        None
    );
}

#[test]
fn every_prefix_sum_opens_to_its_counts_only() {
    let mut round = TestRound::new(16, 3, AnswerScheme::Tiered);
    let lane = round.create_lane(&STEPS.repeat(3), 5);
    let answers = round.decrypt_lane(&lane);
    let ciphertexts: Vec<_> = lane.iter().map(Declarer::get_ciphertext).collect();
    let (key, sums) = (&round.key, sum_prefixes(&round.key, &ciphertexts).unwrap());
    assert_eq!(sums.len(), lane.len() + 1);
    for (length, sum) in sums.iter().enumerate() {
        assert_eq!(
            sum_prefixes(key, &ciphertexts[..length]).unwrap(),
            sums[..=length]
        );
        let open = |counts| open_total(key, &round.secret, &LANE_CONTEXT, sum, counts).unwrap();
        let counts = AnswerCounts::count_prefixes(&answers)[length];
        assert_eq!(
            verify_total(key, &LANE_CONTEXT, sum, &open(counts)),
            Some(counts)
        );
        assert_eq!(verify_total(key, &ROUND_CONTEXT, sum, &open(counts)), None);
        let wrong_counts = AnswerCounts {
            yes_count: counts.yes_count + 1,
            ..counts
        };
        assert_eq!(
            verify_total(key, &LANE_CONTEXT, sum, &open(wrong_counts)),
            None
        );
    }
}

#[test]
fn ephemeral_identity_decrypts_and_does_not_affect_its_neighbours() {
    let mut round = TestRound::new(16, 3, AnswerScheme::Tiered);
    let lane = round.create_lane(&STEPS.repeat(6), 5);
    let (mut expected, mut ciphertexts): (_, Vec<_>) = (
        round.decrypt_lane(&lane),
        lane.iter().map(Declarer::get_ciphertext).collect(),
    );
    expected.insert(3, Answer::Yes);
    ciphertexts.insert(
        3,
        [[0; 32], RistrettoPoint::mul_base(&Scalar::ONE).compress().0],
    );
    for key in [&round.key, &round.portable_key] {
        let decrypted = round.secret.decrypt_answers(key, &ciphertexts).unwrap();
        assert!(decrypted.iter().map(|(answer, _)| answer).eq(&expected));
        assert_eq!(decrypted[3].1.0, [0; 32]);
        assert!(
            round
                .secret
                .decrypt_answers(key, &[[ciphertexts[0][0], ciphertexts[1][1]]])
                .is_none()
        );
    }
}
