//! Every statement of a currency counts, and two that differ are an error.

use tally_sheets::{LaneOptions, read_lanes};

use crate::fixture::*;

/// Checks that `template` is read if `XXX` is the lanes' currency, and is refused for another.
#[track_caller]
fn assert_currency_counts(template: &str) {
    assert_eq!(
        count_bids(template.replace("XXX", "USD")),
        Ok(1),
        "{template}"
    );
    let result = count_bids(template.replace("XXX", "CAD")).map(|_| template);
    assert_error_contains(result, "CAD");
}

#[test]
fn note_applies_wherever_it_is() {
    for note in [
        "All prices are in XXX\nThank you",
        "Note:,All prices are in XXX",
        "XXX",
        ",,,,Rates in XXX",
        "Prices in XXX\nATL-MIA,",
        "Total (XXX),1850",
    ] {
        assert_currency_counts(&format!("lane,price\nCHI-DAL,1850\n\n{note}"));
    }
    assert_currency_counts("Item,lane,price\nPrices in XXX\n1,CHI-DAL,1850");
    assert_currency_counts("lane,price,All prices in XXX\nCHI-DAL,1850");
}

#[test]
fn second_currency_does_not_disable_the_check() {
    for template in [
        "lane,currency,price,note\nCHI-DAL,USD,1850,quoted in XXX",
        "lane,currency,price,note\nCHI-DAL,USD,1850,team only; rate is XXX",
        "lane,price,note\nCHI-DAL,1850,1850 XXX",
        "lane,price,note\nCHI-DAL,1850,this one is XXX",
        "All prices in XXX\nlane,currency,price\nCHI-DAL,USD,1850",
        "Rates (XXX)\n1 USD = 1.35 CAD\nlane,price\nCHI-DAL,1850",
        "All prices in XXX\nlane,price\nCHI-DAL,1850\n\nTolls are billed in EUR",
        "All prices in USD\nlane,price\nCHI-DAL,1850\n\nNorthern lanes are in XXX",
        "lane,Price (USD/XXX)\nCHI-DAL,1850",
        "CDN Logistics\nlane,currency,price\nCHI-DAL,XXX,1850",
    ] {
        assert_currency_counts(template);
    }
    assert_error_contains(
        count_lanes("Rates in GBP\nHEADER\nL1,x,y,900,5,1\n\nAll prices in EUR"),
        "according to cell A5",
    );
}

#[test]
fn round_with_two_currencies_can_have_notes_for_both() {
    let mut manifest = create_manifest(&["L1", "L2"]);
    manifest.lanes[0].currency = "USD".to_owned();
    manifest.lanes[1].currency = "CAD".to_owned();
    for (text, expected) in [
        ("lane,price\nSouth (USD)\nL1,1850\nNorth (CAD)\nL2,1850", 2),
        ("lane,price\nSouth (USD)\nL1,1850\nNorth (CAD)\nL2,", 1),
        (
            "Prices in USD or CAD\nlane,price,currency\nL1,1850,USD\nL2,1850,CAD",
            2,
        ),
        (
            "Prices in USD unless noted\nlane,price\nL1,1850\nL2,C$1850",
            2,
        ),
    ] {
        assert_eq!(
            read_offers(&manifest, text.as_bytes(), None).map(|offers| offers.len()),
            Ok(expected)
        );
    }
}

#[test]
fn title_is_not_overruled_by_the_currency_column() {
    const TABLE: &str = "lane,currency,price\nCHI-DAL,USD,1850";
    for title in [
        "ALL PRICES XXX EXCLUDING TAX",
        "Rates XXX Week 10",
        "XXX Freight Rates",
        "Week 10 XXX Schedule",
        "Currency: XXX (exchange rate 1.36)",
        "Currency = XXX 2027",
        "FX 1.36 - all prices XXX",
        "XXX (FX 1.36)",
        "Linehaul + fuel in XXX",
        "Fuel and linehaul in XXX",
        "Cross-border loads in XXX",
    ] {
        assert_currency_counts(&format!("{title}\n{TABLE}"));
    }
    for title in [
        "Bid from CDN Logistics",
        "Exchange rate: CAD 1.36",
        "Prices in USD (USD/CAD exchange rate 1.36)",
        "Note: tolls are billed in CAD",
    ] {
        assert_eq!(count_bids(format!("{title}\n{TABLE}")), Ok(1), "{title}");
    }
}

#[test]
fn amount_in_a_note_checks_the_currency_but_never_sets_it() -> TestResult {
    for note in ["CAD 50", "$50", "1900 EUR"] {
        let text = format!("{LANE_HEADER},Notes\nL1,x,y,900,5,1,{note}");
        let sheet = read_lanes(text.as_bytes(), 256, &LaneOptions::default())?;
        assert_eq!(sheet.lanes[0].currency, "", "{note}");
        assert_error_contains(count_lanes(&format!("Rates in GBP\n{text}")), "GBP");
    }
    Ok(())
}

#[test]
fn known_detail_does_not_set_the_currency_of_a_lane() -> TestResult {
    let text = format!("Rates in GBP\n{LANE_HEADER},Pallets\nL1,x,y,900,5,1,EUR");
    let sheet = tally_sheets::read_lanes(text.as_bytes(), 256, &Default::default())?;
    assert_eq!(sheet.lanes[0].currency, "GBP");
    Ok(())
}
