use proptest::prelude::*;
use tally_protocol::*;

use crate::fixture::*;

fn validate_changed(change: impl FnOnce(&mut Manifest)) -> Result<(), ManifestError> {
    let mut manifest = create_manifest(2);
    change(&mut manifest);
    manifest.validate()
}

#[test]
fn invalid_manifests_are_refused_with_the_cause() {
    assert_eq!(validate_changed(|_| ()), Ok(()));
    assert_error(validate_changed(|terms| terms.lanes.clear()), "0 lanes");
    assert_error(
        create_manifest(Manifest::MAX_LANES + 1).validate(),
        "50001 lanes",
    );
    assert_error(
        validate_changed(|terms| terms.carriers = Roster::default()),
        "0 carriers",
    );
    assert_error(
        validate_changed(|terms| terms.min_bids = 2),
        "min_bids is 2",
    );
    assert_error(
        validate_changed(|terms| terms.grace_ms = 0),
        "grace_ms is 0",
    );
    assert_error(
        validate_changed(|terms| terms.step_count = 257),
        "step_count is 257",
    );
    assert_error(
        validate_changed(|terms| terms.steps_per_element = 0),
        "steps_per_element",
    );
    assert_error(
        validate_changed(|terms| terms.title.push('\n')),
        "control character",
    );
    assert_error(
        validate_changed(|terms| terms.lanes[1].id.clear()),
        "empty id",
    );
    assert_error(
        validate_changed(|terms| terms.lanes[1].id = "L0".into()),
        "\"L0\" appears twice",
    );
    assert_error(
        validate_changed(|terms| terms.lanes[1].demand = 0),
        "demand of lane \"L1\"",
    );
    assert_error(
        validate_changed(|terms| terms.lanes[1].price_step = Price(0)),
        "price_step of lane \"L1\"",
    );
    assert_error(
        validate_changed(|terms| terms.lanes[1].price_step = Price(u64::MAX / 3)),
        "too large",
    );
    assert_error(
        validate_changed(|terms| get_carrier_mut(terms, 1).id = "C0".into()),
        "\"C0\" appears twice",
    );
    let repeat_key =
        |terms: &mut Manifest| get_carrier_mut(terms, 1).public_key = terms.carriers[0].public_key;
    assert_error(
        validate_changed(repeat_key),
        "\"C1\" has the key of another",
    );
}

#[test]
fn details_must_match_their_names() {
    assert_error(
        validate_changed(|terms| terms.lanes[1].details.clear()),
        "lane \"L1\" has 0 details; expected 1",
    );
    assert_error(
        validate_changed(|terms| terms.lanes[1].details[0].push('\t')),
        "control character",
    );
    assert_error(
        validate_changed(|terms| terms.detail_names.push("Equipment".into())),
        "\"Equipment\" appears twice",
    );
}

#[test]
fn terms_verify_like_the_round_but_cannot_be_proposed() {
    let round = create_round(2);
    let terms = VerifiedRound::new(round.committee(), round.certified().get_terms()).unwrap();
    assert_eq!(
        (terms.digest(), terms.layout()),
        (round.digest(), round.layout())
    );
    assert!(terms.manifest().carriers.listed().is_empty());
    assert_error(terms.manifest().validate(), "roster is omitted");
}

#[test]
fn manifest_keeps_its_version_and_older_ones_have_a_public_bidder_list() {
    let decode = |bytes: &[u8]| encoding::decode::<Manifest>(bytes);
    let mut manifest = create_manifest(2);
    let mut bytes = encoding::encode(&manifest);
    assert_eq!(manifest.bidder_list, BidderList::Private);
    assert_eq!(decode(&bytes).as_ref(), Ok(&manifest));

    let private_digest = manifest.get_digest();
    manifest.bidder_list = BidderList::Public;
    assert_ne!(manifest.get_digest(), private_digest);
    for format in [Format::V2, Format::V3, Format::V4] {
        manifest.format = format;
        assert_eq!(decode(&encoding::encode(&manifest)).as_ref(), Ok(&manifest));
    }

    bytes[3] = 6;
    assert_error(decode(&bytes), "has version 6; this build reads 1 to 5");
}

#[test]
fn roster_entry_proves_its_carrier_and_index() {
    let manifest = create_manifest(1);
    let (tree, roster) = (
        manifest.carriers.build_tree(),
        manifest.get_terms().carriers,
    );
    for (index, carrier) in (0..).zip(manifest.carriers.listed()) {
        let entry = RosterEntry {
            index: CarrierIndex(index),
            carrier: carrier.clone(),
            path: tree.get_path(index),
        };
        assert!(roster.contains_entry(&entry));
        let (mut moved, mut renamed) = (entry.clone(), entry);
        moved.index.0 ^= 1;
        renamed.carrier.id.push('x');
        assert!(!roster.contains_entry(&moved) && !roster.contains_entry(&renamed));
    }
}

#[test]
fn error_for_a_long_text_quotes_only_its_start() {
    let message = validate_changed(|terms| terms.title = "é".repeat(5_000))
        .unwrap_err()
        .to_string();
    assert!(
        message.contains("10000 bytes") && message.len() < 200,
        "{message}"
    );
}

proptest! {
    #[test]
    fn rounding_gives_the_lowest_step_at_or_above_the_price(
        min_price in 0..2_000u64, price_step in 1..20u64, price in prop_oneof![0..8_000u64, any::<u64>()],
    ) {
        let (min_price, price_step) = (Price(min_price), Price(price_step));
        let lane = Lane { min_price, price_step, ..create_manifest(1).lanes.remove(0) };
        let expected = (0..256).find(|step| lane.get_price(*step).0 >= price);
        prop_assert_eq!(lane.round_up(Price(price), 256), expected);
    }
}

#[test]
fn lists_beyond_their_limits_are_not_decoded() {
    let changes: [fn(&mut Manifest); 4] = [
        |terms| terms.detail_names = vec![String::new(); Manifest::MAX_DETAILS + 1],
        |terms| terms.lanes[0].details = vec![String::new(); Manifest::MAX_DETAILS + 1],
        |terms| terms.lanes = vec![Lane::default(); Manifest::MAX_LANES + 1],
        |terms| {
            let carriers = vec![terms.carriers[0].clone(); Manifest::MAX_CARRIERS + 1];
            terms.carriers = Roster::from_iter(carriers);
        },
    ];
    for (index, change) in changes.into_iter().enumerate() {
        // Version 1 has no details.
        for format in [Format::V1, Format::CURRENT]
            .into_iter()
            .skip(usize::from(index < 2))
        {
            let mut manifest = Manifest {
                format,
                ..create_manifest(2)
            };
            change(&mut manifest);
            let result = encoding::decode::<Manifest>(&encoding::encode(&manifest));
            assert_error(result.map(drop), "elements; the limit is");
        }
    }
}

#[test]
fn max_units_is_limited_by_the_format_and_raises_the_base() {
    let mut manifest = create_manifest(2);
    manifest.lanes[1].max_units = MaxUnits::new(16).unwrap();
    assert_eq!(manifest.validate(), Ok(()));
    assert_eq!(manifest.get_layout().unwrap().carrier_count(), 4 * 16);
    assert_eq!(
        encoding::decode(&encoding::encode(&manifest)),
        Ok(manifest.clone())
    );

    manifest.format = Format::V4;
    let message = manifest.validate().unwrap_err().to_string();
    assert!(
        message.ends_with("is 16; the limit in version 4 is 1"),
        "{message}"
    );
    manifest.format = Format::V5;
    manifest.lanes[1].max_units = encoding::decode(&[17]).unwrap();
    assert!(manifest.validate().is_err());
    assert_eq!([0, 17].map(MaxUnits::new), [None, None]);
}
