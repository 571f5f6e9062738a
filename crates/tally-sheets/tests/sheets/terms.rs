//! A price sheet must agree with the round on routes, details, grids and currency.

use tally_protocol::Manifest;
use tally_sheets::{Format, parse_offer, read_offers, write_lane_sheet};

use crate::fixture::*;

fn create_detailed_manifest() -> Manifest {
    let mut manifest = create_manifest(&["A"]);
    manifest.detail_names = [
        "Equipment",
        "Origin (ZIP)",
        "Miles",
        "Start",
        "Rate basis",
        "Notes",
    ]
    .map(String::from)
    .into();
    manifest.lanes[0].details = ["Reefer", "07102", "1,200", "2027-03-04", "Flat", "Hazmat"]
        .map(String::from)
        .into();
    manifest.lanes[0].currency = "USD".to_owned();
    manifest
}

fn count_offers(manifest: &Manifest, text: &str) -> Result<usize, String> {
    let offers = read_offers(manifest, text.as_bytes(), None);
    offers
        .map(|offers| offers.len())
        .map_err(|errors| errors.to_string())
}

#[test]
fn route_of_another_round_is_refused() {
    assert_errors(
        "lane_id,origin,destination,price\nL3,Reno,Dallas,1850\nL4,Zürich L4,\"Dallas, GA\",1850\n007,Reno,Boise,",
        &[
            "cell B2: the row's route, \"Reno\" to \"Dallas\", differs",
            "cell C3: the row's route",
        ],
    );
    assert_errors(
        "lane,from,to,price\nL3,Dallas,Zürich,1850",
        &["cell B2: the row's route"],
    );
    let steps = read_steps("lane_id,origin,destination,price\nL3,ZURICH,dallas tx usa,1850");
    assert_eq!(steps, Ok(vec![(2, Some(85))]));
}

#[test]
fn download_is_accepted_as_spreadsheets_save_it_but_not_with_other_terms() -> TestResult {
    let manifest = create_detailed_manifest();
    let download = String::from_utf8(write_lane_sheet(&manifest, Format::Csv)?)?
        .replace("USD,\n", "USD,1850\n");
    for (original, saved) in [
        ("07102", "7102"),
        ("\"1,200\"", "1200"),
        ("2027-03-04", "3/4/2027"),
        ("1000.00", "1000"),
        ("Hazmat", "Hazmat (ask Jo)"),
    ] {
        assert!(download.contains(original), "{download}");
        assert_eq!(
            count_offers(&manifest, &download.replace(original, saved)),
            Ok(1)
        );
    }
    for (original, changed, expected) in [
        ("Reefer", "Dry van", "Equipment, \"Dry van\", differs"),
        ("Flat", "Per mile", "Rate basis"),
        ("Hazmat", "", "Notes"),
        ("1000.00", "900.00", "min_price"),
        (
            "USD",
            "CAD",
            "price is in CAD, but the lane's currency is USD",
        ),
    ] {
        assert_error_contains(
            count_offers(&manifest, &download.replace(original, changed)),
            expected,
        );
    }
    assert_eq!(
        count_offers(&manifest, "lane,price,notes,miles\nA,1850,backhaul,"),
        Ok(1)
    );
    Ok(())
}

#[test]
fn another_currency_is_refused_wherever_it_is_named() {
    let manifest = create_detailed_manifest();
    for template in [
        "lane,price\nA,XXX 1850",
        "lane,price\nA,$1850 XXX",
        "lane,Price (XXX)\nA,1850",
        "lane,Price XXX\nA,$1850",
        "lane,price,Ccy\nA,1850,XXX",
        "All prices in XXX\nlane,price\nA,$1850",
        "lane,price\nA,1850\n\nRates are in XXX.",
    ] {
        assert_eq!(
            count_offers(&manifest, &template.replace("XXX", "USD")),
            Ok(1)
        );
        assert_error_contains(
            count_offers(&manifest, &template.replace("XXX", "CAD")),
            "price is in CAD",
        );
    }
    assert_error_contains(
        parse_offer(&manifest, tally_protocol::LaneIndex(0), "1850 €", None),
        "price is in EUR",
    );
}

#[test]
fn round_without_a_currency_takes_one_currency_per_sheet() {
    assert_errors(
        "lane,price\n007,$1850\nL3,USD 1850\nL4,C$1850",
        &["cell B4: price is in the currency CAD"],
    );
}
