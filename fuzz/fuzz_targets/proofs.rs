//! The parsers of bids, claims, dealings, complaints, shares and secrets never panic, and a bid's
//! verdict does not depend on how it is batched.
#![no_main]

use std::sync::{Arc, LazyLock};

use rand_core::SeedableRng;
use tally_crypto::bid::award::{
    DeclarationInput, get_declared_ciphertext, verify_declarations, verify_total,
};
use tally_crypto::bid::{BidInput, BidSecret, LaneTotal, verify_bids, verify_claim};
use tally_crypto::threshold::{
    Dealing, DkgParameters, EncodedTotal, KeyShare, PublicKeySet, RepairRequest, TransportSecret,
    combine_repair_contributions, verify_complaint, verify_decryption_shares,
};
use tally_fuzz::SAMPLE;
use tally_protocol::archive::Entry;
use tally_protocol::{LaneIndex, RecordBody, get_dkg_parameters};

static KEYS: LazyLock<(DkgParameters, Vec<Arc<Dealing>>, PublicKeySet)> = LazyLock::new(|| {
    let keys = &SAMPLE.round.certified().keys.statement;
    let parameters = get_dkg_parameters(
        &SAMPLE.committee,
        keys.round,
        keys.manifest,
        SAMPLE.round.layout(),
        keys.transport_keys.clone(),
    );
    let get_dealing = |entry: &Entry| match entry {
        Entry::Record(record) => match &record.statement.body {
            RecordBody::Dealing(bytes) => Dealing::verify(&parameters, record.signer.0, bytes)
                .ok()
                .map(Arc::new),
            _ => None,
        },
        _ => None,
    };
    let dealings: Vec<_> = SAMPLE.entries.iter().filter_map(get_dealing).collect();
    let key_set =
        PublicKeySet::combine(&parameters, &dealings).expect("the sample has a quorum of dealings");
    (parameters, dealings, key_set)
});

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let (round, (parameters, dealings, key_set)) = (&SAMPLE.round, &*KEYS);
    let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(0);
    let context = round.get_bid_context(&round.manifest().carriers[0].public_key, LaneIndex(0));
    let inputs = [(); 3].map(|()| BidInput {
        context,
        bytes: data,
        hints: &[],
    });
    let verified = verify_bids(round.encryption_key(), &inputs, rng);
    assert_eq!(verified.get_verdict(0), verified.get_verdict(2));
    _ = LaneTotal::new(round.layout()).add_encoded(data);
    if let Some((bid, proof)) = data.split_at_checked(round.layout().bid_size()) {
        _ = verify_claim(round.encryption_key(), &context, bid, 1, proof);
    }
    if let Some(folded_bid) = get_declared_ciphertext(data) {
        let input = DeclarationInput {
            context,
            clearing_step: 1,
            folded_bid,
            bytes: data,
        };
        let verdicts = verify_declarations(round.award_key(), &[input; 2], rng);
        assert_eq!(verdicts[0], verdicts[1]);
        assert!(verify_total(round.award_key(), &context, &folded_bid, &data[64..]).is_none());
    }
    _ = Dealing::verify(parameters, 1, data);
    assert!(!verify_complaint(parameters, &dealings[0], 2, data));

    // The sample's own totals are not available, so any valid points replace them.
    let ciphertext = round.certified().keys.statement.encryption_keys[0]
        .repeat(round.layout().element_count() + 1);
    for lane_count in 0..4 {
        let totals = vec![
            EncodedTotal {
                ciphertext: ciphertext.clone(),
                bid_count: 5
            };
            lane_count
        ];
        assert!(verify_decryption_shares(key_set, &context, &totals, 1, data).is_err());
    }
    let secret = TransportSecret::generate(rng);
    let request = RepairRequest {
        node: 4,
        helpers: vec![1, 2, 3],
        transport_key: secret.public_key(),
    };
    assert!(
        combine_repair_contributions(
            key_set,
            &request,
            &secret,
            &[(1, data), (2, data), (3, data)]
        )
        .is_err()
    );
    _ = KeyShare::from_bytes(data).inspect(|share| assert_eq!(*share.to_bytes(), data));
    _ = BidSecret::from_bytes(data).inspect(|secret| assert_eq!(*secret.to_bytes(), data));
});
