//! A peer message has one encoding. Neither it nor any stored bytes panic a replica, and no single
//! peer can end a round.
#![no_main]

use std::time::Duration;

use rand_core::SeedableRng;
use tally_fuzz::SAMPLE;
use tally_protocol::{Committee, NodeId, RoundId, SigningKey, Timestamp};
use tally_replica::{Action, Backend, Config, Envelope, Event, Now, Replica, StoredState};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let identity = SigningKey::from_seed(&[200; 32]);
    let mut file = SAMPLE.committee.file().clone();
    file.members[0].public_key = identity.public_key();
    file.first_round = RoundId(1);
    let committee = Committee::new(file).expect("only a key was replaced");
    let config = Config {
        has_machines: false,
        committee,
        identity,
        policy: Default::default(),
        limits: Default::default(),
        worker_count: 1,
        backend: Backend::PORTABLE,
    };
    let record = vec![data.to_vec().into()];
    let stored = StoredState {
        commits: record.clone(),
        votes: record,
        secrets: Some(data.to_vec().into()),
        ..StoredState::default()
    };
    let get_now = |seconds| Now {
        monotonic: Duration::from_secs(seconds),
        wall: Timestamp(seconds * 1000),
    };
    let mut replica = Replica::new(
        config,
        stored,
        Box::new(rand_chacha::ChaCha8Rng::seed_from_u64(0)),
        get_now(1),
    );
    if let Ok(envelope) = Envelope::decode(data.to_vec().into()) {
        assert_eq!(envelope.encode().concat(), data);
        replica.handle_event(get_now(1), Event::Message(NodeId(2), envelope));
    }
    for seconds in [1, 2] {
        assert!(
            !replica
                .poll_actions(get_now(seconds))
                .iter()
                .any(|action| matches!(action, Action::EndRound(_)))
        );
    }
    replica.get_status();
});
