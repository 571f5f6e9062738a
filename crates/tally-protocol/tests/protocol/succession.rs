#![allow(clippy::unwrap_used, reason = "helper functions of tests")]

use tally_protocol::*;

use crate::fixture::*;

/// The seeds of a committee's identities. Each node's succession key has its seed plus `key_offset`.
struct Firms {
    seeds: [u8; 4],
    key_offset: u8,
    committee: Committee,
}

impl Firms {
    fn new(seeds: [u8; 4], key_offset: u8, first_round: u64) -> Self {
        let mut file = create_committee_file(4, 3);
        file.first_round = RoundId(first_round);
        for (member, seed) in file.members.iter_mut().zip(seeds) {
            member.public_key = derive_key(seed).public_key();
            let public_key = derive_key(seed + key_offset).public_key();
            member.succession_key = Some(SuccessionKey::new(&derive_key(seed), public_key));
        }
        Self {
            seeds,
            key_offset,
            committee: Committee::new(file).unwrap(),
        }
    }

    fn change_file(mut self, change: impl FnOnce(&mut CommitteeFile)) -> Self {
        let mut file = self.committee.file().clone();
        change(&mut file);
        self.committee = Committee::new(file).unwrap();
        self
    }

    fn sign_digest(&self, digest: &Digest, key_offset: u8) -> Vec<(NodeId, Signature)> {
        let signatures = (self.seeds).map(|seed| derive_key(seed + key_offset).sign(digest));
        (1..).map(NodeId).zip(signatures).collect()
    }

    fn certify_statement<T: Statement>(&self, statement: T) -> Certificate<T> {
        let signatures = self.sign_digest(&statement.get_digest(&self.committee), 0);
        Certificate::assemble(&self.committee, statement, signatures).unwrap()
    }

    fn certify_successor(&self, next: &Self) -> Succession {
        let endorsement = Endorsement::new(&self.committee, next.committee.file());
        Succession {
            candidate: Candidate {
                successor: next.committee.file().clone(),
                endorsement: next.certify_statement(endorsement),
            },
            signatures: self.sign_digest(&endorsement.0, self.key_offset),
        }
    }

    fn append_to_chain(&self, next: &Self, chain: &Committee) -> Committee {
        self.certify_successor(next).verify(chain).unwrap()
    }
}

fn create_generations() -> [Firms; 3] {
    [
        Firms::new([1, 2, 3, 4], 10, 1),
        Firms::new([2, 3, 4, 5], 20, 5),
        Firms::new([3, 4, 5, 6], 30, 9),
    ]
}

fn list_ids(chain: &Committee) -> Vec<Digest> {
    chain.list_chain().map(|entry| *entry.id()).collect()
}

#[test]
fn each_round_is_checked_against_its_own_committee() {
    let [first, second, _] = create_generations();
    let text = second.committee.continue_chain(&first.committee).to_toml();
    let chain = Committee::from_toml(&text).unwrap();
    assert_eq!(chain.id(), second.committee.id());
    for (signers, round, is_valid) in [
        (&first, 4, true),
        (&first, 5, false),
        (&second, 4, false),
        (&second, 5, true),
    ] {
        let checkpoint = signers.certify_statement(Checkpoint {
            round: RoundId(round),
            conclusion: Conclusion::Cancelled(Digest([0; 32])),
        });
        assert_eq!(checkpoint.verify(&chain).is_ok(), is_valid, "{round}");
    }
    assert_error(
        Committee::from_toml(&text.replace("first_round = 1", "first_round = 5")),
        "first_round 5 is not after the predecessor's first_round 5",
    );
}

#[test]
fn stale_client_follows_two_successions_and_takes_only_certified_addresses() {
    let [first, second, third] = create_generations();
    let chain = second.append_to_chain(&third, &first.append_to_chain(&second, &first.committee));
    let api_url = &third.committee.file().members[0].api_url;
    let text = chain.to_toml().replace(api_url, "http://forged.example");
    let served = Committee::from_toml(&text).unwrap();
    let followed = first.committee.adopt_successors(&served).unwrap();
    assert_eq!(list_ids(&followed), list_ids(&chain));
    assert_eq!(followed.file(), third.committee.file());
    assert!(followed.list_trust_changes(&first.committee).is_empty());

    let uncertified = second.committee.continue_chain(&first.committee);
    let followed = first.committee.adopt_successors(&uncertified).unwrap();
    assert_eq!(followed.id(), first.committee.id());
}

#[test]
fn succession_needs_both_quorums_and_the_succession_keys() {
    let [first, second, third] = create_generations();
    let verify_changed = |change: &dyn Fn(&mut Succession)| {
        let mut succession = first.certify_successor(&second);
        change(&mut succession);
        succession.verify(&first.committee)
    };
    assert!(verify_changed(&|succession| succession.signatures[0].1.0[0] ^= 1).is_ok());
    assert_error(
        verify_changed(&|succession| succession.signatures = vec![succession.signatures[0]; 3]),
        "1 nodes of the predecessor have signed",
    );
    assert_error(
        verify_changed(&|succession| {
            succession.signatures = first.sign_digest(succession.candidate.digest(), 0)
        }),
        "0 nodes of the predecessor have signed",
    );
    assert_error(
        verify_changed(&|succession| {
            let endorsement = &mut succession.candidate.endorsement;
            *endorsement = third.certify_statement(endorsement.statement);
        }),
        "the successor's endorsement is invalid",
    );
    assert_error(
        verify_changed(&|succession| succession.candidate.successor.members[0].api_url.push('x')),
        "for another committee file",
    );
    for (next, expected) in [
        (Firms::new([2, 3, 4, 5], 10, 5), "tally identity renew"),
        (Firms::new([2, 3, 4, 5], 20, 1), "first_round is not after"),
    ] {
        assert_error(
            first.certify_successor(&next).verify(&first.committee),
            expected,
        );
    }
    let mut file = first.committee.file().clone();
    file.members[0].succession_key = file.members[1].succession_key;
    assert_error(Committee::new(file), "succession_key of node 1");
}

#[test]
fn second_successor_is_a_fork() {
    let [first, second, third] = create_generations();
    let known = first.append_to_chain(&second, &first.committee);
    let conflicting = first.append_to_chain(&third, &first.committee);
    assert_eq!(known.adopt_successors(&known).unwrap().id(), known.id());
    assert_error(known.adopt_successors(&conflicting), "has two successors");
}

#[test]
fn another_exchange_key_and_a_lower_threshold_are_trust_changes() {
    let [first, second, third] = create_generations();
    let first = first.change_file(|file| file.threshold = 4);
    let third = third.change_file(|file| file.exchange_key = derive_key(99).public_key());
    let chain = second.append_to_chain(&third, &first.append_to_chain(&second, &first.committee));
    assert_eq!(
        chain.list_trust_changes(&first.committee),
        [
            "from round 5, the threshold is 3 of 4 nodes instead of 4 of 4".to_owned(),
            format!(
                "from round 9, the exchange's key is {}",
                derive_key(99).public_key()
            )
        ]
    );
}

#[test]
fn predecessor_needs_the_reports_of_a_weak_quorum() {
    let [first, second, third] = create_generations().map(|firms| firms.committee);
    let honest = third.continue_chain(&second.continue_chain(&first));
    let forged_first = Firms::new([6, 7, 8, 9], 40, 1).committee;
    let forged = third.continue_chain(&second.continue_chain(&forged_first));
    let adopt_reports = |reports: &[&Committee]| {
        let reports: Vec<_> = reports.iter().copied().cloned().collect();
        list_ids(&third.adopt_predecessors(&reports))
    };
    assert_eq!(adopt_reports(&[&forged]), [*third.id()]);
    assert_eq!(
        adopt_reports(&[&forged, &honest]),
        [*third.id(), *second.id()]
    );
    assert_eq!(
        adopt_reports(&[&forged, &honest, &honest]),
        list_ids(&honest)
    );
}

#[test]
fn one_reporter_cannot_strip_the_succession_keys_of_a_predecessor() {
    let [first, second, _] = create_generations();
    let honest = second.committee.continue_chain(&first.committee);
    let expected = first.committee.get_succession_key(NodeId(1));
    let stripped = first.change_file(|file| {
        (file.members.iter_mut()).for_each(|member| member.succession_key = None);
    });
    let forged = second.committee.continue_chain(&stripped.committee);
    let chain = (second.committee).adopt_predecessors(&[forged, honest.clone(), honest]);
    let predecessor = chain.predecessor().unwrap();
    assert_eq!(predecessor.get_succession_key(NodeId(1)), expected);
}

#[test]
fn one_reporter_cannot_choose_the_names_or_addresses_of_a_predecessor() {
    let [first, second, _] = create_generations();
    let create_report = |change: fn(&mut Member)| {
        let mut file = first.committee.file().clone();
        change(&mut file.members[0]);
        (second.committee).continue_chain(&Committee::new(file).unwrap())
    };
    let honest = create_report(|_| {});
    let moved = create_report(|member| member.api_url = "https://moved.example".to_owned());
    let forged = create_report(|member| {
        member.name = "Forged".to_owned();
        member.peer_address = "forged.example:1".to_owned();
        member.api_url = "https://forged.example".to_owned();
        member.api_certificate = Some("forged".to_owned());
    });
    let adopt_members = |reports: [&Committee; 3]| {
        let chain = second
            .committee
            .adopt_predecessors(&reports.map(Committee::clone));
        let stored = Committee::from_toml(&chain.to_toml()).unwrap();
        stored.predecessor().unwrap().file().members.clone()
    };
    let mut expected = first.committee.file().members.clone();
    assert_eq!(adopt_members([&forged, &honest, &honest]), expected);
    expected[0].api_url.clear();
    assert_eq!(adopt_members([&forged, &honest, &moved]), expected);
}

#[test]
fn reported_succession_is_adopted_only_if_it_verifies() {
    let [first, second, third] = create_generations();
    let honest = second.append_to_chain(&third, &first.append_to_chain(&second, &first.committee));
    let replace_successions = |replacement: &Succession| {
        let successions = honest.list_chain().filter_map(Committee::succession);
        let text = successions.fold(honest.to_toml(), |text, succession| {
            text.replace(
                &api::encode_base64(succession),
                &api::encode_base64(replacement),
            )
        });
        Committee::from_toml(&text).unwrap()
    };
    let list_successions = |chain: &Committee| {
        Vec::from_iter(chain.list_chain().map(|entry| entry.succession().cloned()))
    };
    let unsigned = Succession {
        signatures: Vec::new(),
        ..second.certify_successor(&third)
    };
    let for_another_committee = second.certify_successor(&Firms::new([6, 7, 8, 9], 40, 9));
    for forged in [&unsigned, &for_another_committee].map(replace_successions) {
        let chain = (third.committee).adopt_predecessors(&[forged.clone(), honest.clone()]);
        assert_eq!(list_successions(&chain), list_successions(&honest));
        let chain = (third.committee).adopt_predecessors(&[forged.clone(), forged]);
        assert_eq!(list_successions(&chain), [None, None, None]);
    }
}
