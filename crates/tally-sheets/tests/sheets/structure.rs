//! No row is dropped or joined with another, while titles, totals and notes stay harmless.

use rust_xlsxwriter::Format;
use tally_protocol::Price;
use tally_sheets::{LaneOptions, read_lanes, read_receipts, read_roster, write_lanes};

use tally_protocol::LaneIndex;

use crate::fixture::*;

#[test]
fn stray_quotation_marks_are_refused() {
    const EXPECTED: &str = "a quotation mark joins";
    for text in [
        "lane,trailer,price\nCHI-DAL,van,1850\nATL-MIA,\",1900\nDEN-SEA,\",2400\n",
        "lane\tprice\ttrailer\nATL-MIA\t1900\t\"\nDEN-SEA\t2400\t\"\n",
        "trailer;lane;price\n\";ATL-MIA;1900\n\";DEN-SEA;2400",
        "lane,trailer,price\nATL-MIA,\"van,1900\nDEN-SEA,102\",2400",
        "lane,price,notes,contact\nATL-MIA,1900,\"urgent\nDEN-SEA,2400,no tarps\"",
        "lane,price,\"notes\nATL-MIA,1900,\"x\"",
        "lane,trailer,team,price\nATL-MIA,\",\",1900",
        "lane,trailer,price,notes\nATL-MIA,\"van,1900,\"urgent\"",
        "lane,trailer,price,width\nATL-MIA,\"van,1900,102\"",
    ] {
        assert_error_contains(count_bids(text), EXPECTED);
    }
    assert_error_contains(
        count_lanes("HEADER,notes\nL1,x,y,900,5,1,\"urgent\nL2,x,y,900,5,1,\"no tarps\""),
        EXPECTED,
    );
    assert_error_contains(
        count_carriers("id,name,key\nMC-1,\"Alder,KEY\nMC-2,\"Birch\",KEY"),
        "cell B2: a quotation mark",
    );
    for note in [
        "\"No tarps,\nno hazmat, please\"",
        "\"Minimum\n$1,500\"",
        "\"48\" wide",
        "102\"",
        "\"a \"\"b\"\"\n\"",
    ] {
        let text = format!(
            "lane,price,notes\nATL-MIA,1900,{note}\nDEN-SEA,2400,{note}\n\"Best regards,\""
        );
        assert_eq!(count_bids(text), Ok(2), "{note}");
    }
}

#[test]
fn data_above_the_header_is_refused() {
    const EXPECTED: &str = "is above the header in row 2";
    for row in [
        "ATL-MIA,1900",
        "atl-mia,19",
        "ATL-MAI,1900",
        "ATL-MIA,decoy",
        "ATL-MIA,#N/A",
        "12,1900",
        "13,1900",
        "ATL MIA,1900",
        "ATL-MAI;1900",
        "ATL-MIA;1900",
    ] {
        assert_error_contains(
            count_bids(format!("{row}\nlane,price\nDEN-SEA,1700")),
            EXPECTED,
        );
    }
    for row in ["1,x,y,900,5,1", "A,x,y,,5,1", "A;x;y;900;5;1", "L1,x"] {
        assert_error_contains(
            count_lanes(&format!("{row}\nHEADER\nL2,x,y,900,5,1")),
            EXPECTED,
        );
    }
    assert_error_contains(
        count_carriers("ALDR,KEY\ncarrier_id,key\nMC-2,KEY"),
        EXPECTED,
    );
    let receipts = format!(
        "A,unknown,,{},,1\nlane_id,status,reason,bid_id,receipt,round",
        "ab".repeat(32)
    );
    assert_error_contains(read_receipts(receipts.as_bytes()), EXPECTED);
}

#[test]
fn ordinary_titles_and_footnotes_are_ignored() {
    for row in [
        "Rates for week 12, 2027",
        "Week,12,2027",
        "DOT number,123456",
        "Quote no,1850",
        "Round,12,Week,3,Lanes,40",
        "E-mail,dispatch@example.com",
        "Leave the price blank (no bid)",
        "Fuel is not included",
        "Tolls: excluded",
        "* CHI-DAL is valid until March 2027",
        "Same as last week",
        "Old Dominion Freight",
        "Total,1850",
    ] {
        assert_eq!(
            count_bids(format!("{row}\nlane,price\nCHI-DAL,1850")),
            Ok(1),
            "{row}"
        );
        assert_eq!(
            count_lanes(&format!("{row}\nHEADER\nL1,x,y,900,5,1")),
            Ok(1),
            "{row}"
        );
        assert_eq!(
            count_carriers(&format!("{row}\nid,key\nMC-1,KEY")),
            Ok(1),
            "{row}"
        );
        let text = format!("lane,price\nCHI-DAL,1850\n\"{row}\"\nATL-MIA,1900\n\n\"{row}\"");
        assert_eq!(count_bids(text), Ok(2), "{row}");
    }
}

#[test]
fn priced_row_is_never_taken_for_a_note() {
    for row in [
        "DEN-SEA;1700",
        "12|1700",
        "\"DEN-SEA,1700\"",
        "DEN-SEA 1700",
        "DEN-SEA 1 700",
        "DEN-SEA/1700",
        "12 1700",
        "\"Also DEN-SEA at $1,700\"",
        "Lane 12: 1700",
        ",,,DEN-SEA,1700",
        ",,,12,1700",
    ] {
        assert_error_contains(
            count_bids(format!("lane,price\nCHI-DAL,1850\n{row}")),
            "the row has an amount for lane",
        );
    }
    assert_error_contains(
        count_bids("lane,price,,,\nCHI-DAL,1850,,lane,price\nATL-MIA,,,DEN-SEA,1700"),
        "cell D3",
    );
    for (name, id) in [
        ("Total Haulage", "DEN-SAE"),
        ("Total Haulage", "13"),
        ("Total Haulage", ""),
        ("", "SUM-DAL"),
    ] {
        assert_error_contains(
            count_bids(format!(
                "Carrier,lane,price\n{name},CHI-DAL,1850\n{name},{id},1700"
            )),
            "cell B3",
        );
    }
    for row in [
        "L2;Los Angeles;San Diego;900;5;1",
        "\nL2,Reno",
        ",,,,,,,L2,x,y,900,5,1",
    ] {
        assert_error_contains(
            count_lanes(&format!("HEADER\nL1,x,y,900,5,1\n{row}")),
            "the values of a lane",
        );
    }
    assert_error_contains(
        count_carriers("id,key\nMC-1,KEY\nMC-2;Birch Freight Lines;KEY"),
        "the row has a key",
    );
}

#[test]
fn price_in_a_column_for_text_is_refused() {
    for text in [
        "lane,origin,price\nCHI-DAL,,1850\nATL-MIA,1900",
        "lane,price,notes\nCHI-DAL,1850,\nATL-MIA,,1900",
    ] {
        assert_error_contains(count_bids(text), "this amount may be the row's price");
    }
    assert_eq!(
        count_bids("lane,price,\nCHI-DAL,1850,1700\nATL-MIA,,1900"),
        Ok(1)
    );
}

#[test]
fn carrier_without_a_key_is_no_footnote() {
    for rows in [
        "MC-1,KEY\nBirch Freight Lines,",
        "MC-1,KEY\nMC-2 (key to follow),",
        "Alder Road Haulage,KEY\n\nBirch Freight Lines,",
    ] {
        assert_error_contains(
            count_carriers(&format!("id,key\n{rows}")),
            "a carrier without a public_key",
        );
    }
    for note in [
        "Exported from our system",
        "\nAlder Freight Exchange",
        "Note: Two More Follow",
    ] {
        assert_eq!(count_carriers(&format!("id,key\nMC-1,KEY\n{note}")), Ok(1));
    }
}

#[test]
fn second_table_with_unknown_titles_is_refused() {
    for header in [
        "Route,Miles",
        "\nLost lanes,Winning price",
        "Strecke,Entfernung",
        ",Miles",
        "Route, miles",
    ] {
        let text = format!("lane,price\nCHI-DAL,1850\n{header}\nDEN-SEA,1550");
        assert_error_contains(count_bids(text), "the header of another table");
    }
}

#[test]
fn decimal_comma_is_not_excused_as_a_trailing_delimiter() {
    let mut manifest = create_manifest(&["A", "B"]);
    manifest
        .lanes
        .iter_mut()
        .for_each(|lane| lane.min_price = Price(0));
    let read_prices = |price| {
        let text = format!("lane,price,trucks,contact\nA,{price},3,\nB,{price},1,");
        read_offers(&manifest, text.as_bytes(), None).map(|offers| offers.len())
    };
    for price in ["2,45", "42,5 €", "0,125"] {
        assert_error_contains(read_prices(price), "extra field");
    }
    assert_eq!(read_prices("2.45,x"), Ok(2));
    let header = "lane,origin,destination,demand,step,min_price,Miles";
    assert_error_contains(
        count_lanes(&format!("{header}\nA,x,y,3,1,42,50,\nB,x,y,2,1,55,75,")),
        "extra field",
    );
    assert_eq!(
        count_lanes("HEADER\nA,x,y,9.00,5,1,\nB,x,y,9.00,5,1,"),
        Ok(2)
    );
}

#[test]
fn decimal_comma_is_found_beside_a_currency_or_a_unit() {
    for price in ["1850,50 USD", "USD 2,45", "2,45/mi"] {
        assert_error_contains(
            count_bids(format!("lane,price,notes\nCHI-DAL,{price}")),
            "extra field",
        );
    }
}

#[test]
fn first_row_is_not_joined_with_a_header_that_has_notes() -> TestResult {
    let bytes = create_workbook(|sheet| {
        sheet
            .write_row(0, 0, ["Carrier ID (MC number)", "Public key (hex)"])?
            .merge_range(0, 2, 0, 3, "Contact", &Format::new())?
            .write_row(1, 0, ["MC-1", &derive_key(1), "Dispatch", "day"])
    })?;
    assert_eq!(read_roster(&bytes)?.entries.len(), 1);
    Ok(())
}

#[test]
fn two_versions_of_a_column_are_ambiguous() {
    for title in ["Public key (new)", "Public key (2027)", "New key"] {
        assert_error_contains(
            count_carriers(&format!("id,Public key,{title}\nMC-1,KEY,KEY")),
            "can be the public_key column",
        );
    }
    assert_eq!(
        count_carriers("id,Public key,Public key (old)\nMC-1,KEY,KEY"),
        Ok(1)
    );
    let read_title = |title| count_lanes(&format!("HEADER,{title}\nL1,x,y,900.00,5.00,1,1200"));
    for title in ["Min price (USD)", "Revised demand", "Origin (corrected)"] {
        assert_error_contains(read_title(title), "cell G1: both");
    }
    assert_eq!(read_title("Origin (ZIP)"), Ok(1));
}

#[test]
fn written_lanes_are_read_back_although_their_numbers_look_split() -> TestResult {
    let mut manifest = create_manifest(&["A"]);
    manifest.detail_names = vec!["Pallets".to_owned()];
    let lane = &mut manifest.lanes[0];
    (lane.min_price, lane.price_step) = (Price(500_000), Price(1_000_000));
    (lane.details, lane.currency) = (vec!["EUR".to_owned()], "GBP".to_owned());
    let bytes = write_lanes(&manifest, &manifest.lanes, tally_sheets::Format::Csv)?;
    assert_eq!(
        read_lanes(&bytes, 256, &LaneOptions::default())?.lanes,
        manifest.lanes
    );
    Ok(())
}

#[test]
fn written_workbook_does_not_depend_on_the_time() -> TestResult {
    let bytes = tally_sheets::write_roster(tally_sheets::Format::Xlsx, &[], &[])?;
    let mut archive = zip::ZipArchive::new(std::io::Cursor::new(bytes))?;
    let properties = std::io::read_to_string(archive.by_name("docProps/core.xml")?)?;
    assert_eq!(
        properties.matches("1980-01-01T00:00:00Z").count(),
        2,
        "{properties}"
    );
    Ok(())
}

proptest::proptest! {
    #[test]
    fn no_note_panics_a_reader_or_removes_a_row(
        note in "(CHI-DAL|12|1850|CAD|in|not|bid|last|week|Total|[-\",;:()$€é–=. \n]){0,20}",
    ) {
        let counts = [
            count_bids(format!("lane,price\n{note}\nATL-MIA,1900\n{note}")),
            count_lanes(&format!("HEADER\n{note}\nL1,x,y,900,5,1\n{note}")),
            count_carriers(&format!("id,key\n{note}\nMC-1,KEY\n{note}")),
        ];
        assert!(!counts.contains(&Ok(0)), "{counts:?}");
    }
}

#[test]
fn stray_quotation_marks_are_refused_with_spaces_after_delimiters() {
    for text in [
        "lane,notes,price\nCHI-DAL,\"rush, 1850\nATL-MIA, pallets 48\", 1900",
        "lane,notes,price\nCHI-DAL,\"rush, no bid\nATL-MIA, pallets 48\", 1900",
        "lane,notes,price\nCHI-DAL,\"rush\nATL-MIA,pallets 48\",1900",
        "lane,notes,price\n12,\"rush, 1850\nATL-MIA, pallets 48\", 1900",
        "notes,lane,price\n\"rush, CHI-DAL, 1850\n48\", ATL-MIA, 1900",
    ] {
        assert_error_contains(count_bids(text).map(|_| text), "a quotation mark joins");
    }
}

#[test]
fn quoted_note_can_have_lines_with_commas() {
    for note in ["dock 4,\nrear gate,", "From Jan 5, 2027\nDallas, TX"] {
        for text in [
            format!("lane,price,notes\nCHI-DAL,1850,\"{note}\""),
            format!("lane,notes,price\nCHI-DAL,\"{note}\",1850"),
        ] {
            assert_eq!(count_bids(&text), Ok(1), "{text}");
        }
    }
}

#[test]
fn second_table_is_refused_with_a_currency_or_a_longer_title() {
    let read_rows = |rows| count_bids(format!("lane,price\nCHI-DAL,1850\n\n{rows}\nDEN-SEA,1550"));
    for header in ["Trip,Break-even (USD)", "Trip,Fuel $", ",Total miles"] {
        assert_error_contains(read_rows(header), "the header of another table");
    }
    for subtitle in [
        "Operating costs",
        "Miles per lane",
        "Costs 2026",
        "Fuel surcharge USD",
        "Target rates",
    ] {
        assert_error_contains(read_rows(subtitle).map(|_| subtitle), "below the title");
    }
    for note in [
        "Target lanes",
        "Long distance",
        "Over 500 miles",
        "Prices include all costs",
        "Total cost,1850",
        "Midwest,US dollars",
        "Midwest,All prices in USD",
    ] {
        assert_eq!(read_rows(note), Ok(2), "{note}");
    }
}

#[test]
fn title_or_footnote_that_resembles_data_is_ignored() {
    const TABLE: &str = "lane,price\nCHI-DAL,1850";
    for title in [
        "Draft bid",
        "Bid no 17 for week 10",
        "Bid / No bid",
        ",2027",
    ] {
        assert_eq!(count_bids(format!("{title}\n{TABLE}")), Ok(1), "{title}");
    }
    for note in ["CHI-DAL pickup by 1600", "DEN-SEA is 1,520 miles"] {
        assert_eq!(count_bids(format!("{TABLE}\n\"Note: {note}\"")), Ok(1));
    }
    for title in ["Q1 2027", "W10,Alder lanes"] {
        assert_eq!(
            count_lanes(&format!("{title}\nHEADER\nL1,x,y,900,5,1")),
            Ok(1)
        );
    }
    for footer in ["Generated by TMS", "End of Report"] {
        assert_eq!(
            count_carriers(&format!("id,key\nMC-1,KEY\n{footer}")),
            Ok(1)
        );
    }
}

#[test]
fn incomplete_row_above_the_header_is_refused() {
    const EXPECTED: &str = "is above the header in row 2";
    assert_error_contains(count_bids(",1900\nlane,price\nCHI-DAL,1850"), EXPECTED);
    assert_error_contains(count_carriers("ALDR,abc123\nid,key\nMC-1,KEY"), EXPECTED);
}

#[test]
fn rate_in_a_note_is_not_a_split_price() {
    let read_row = |fields| count_bids(format!("lane,price,notes\nCHI-DAL,{fields}"));
    for fields in ["1850,1/load", "1850,50/hr", "1850,75/stop"] {
        assert_eq!(read_row(fields), Ok(1), "{fields}");
    }
    for fields in [
        "1850,50/load",
        "1850,5/load",
        "1,850/load",
        "120,50/hr",
        "2,4/mi",
    ] {
        assert_error_contains(read_row(fields).map(|_| fields), "extra field");
    }
}

#[test]
fn quoted_address_can_have_a_postal_code() {
    let read_lines = |lines| count_bids(format!("lane,price,address\nCHI-DAL,1850,\"{lines}\""));
    assert_eq!(read_lines("Acme\n12 Main St, 60601, IL"), Ok(1));
    for lines in ["Acme\nATL-MIA, 1900, IL", "Acme\nMiami run,1900,IL"] {
        assert_error_contains(read_lines(lines), "a quotation mark joins");
    }
}

#[test]
fn decimal_comma_before_a_further_note_is_refused() {
    let mut manifest = create_manifest(&["A"]);
    manifest.lanes[0].min_price = Price(0);
    let read_price = |price| {
        let text = format!("lane,price,notes,owner\nA,{price},rush");
        read_offers(&manifest, text.as_bytes(), None).map(|offers| offers.len())
    };
    for fields in ["2.45", "2.45,45", "2,45 ft"] {
        assert_eq!(read_price(fields), Ok(1), "{fields}");
    }
    for fields in ["2,45", "1,850", "2,45/mi"] {
        assert_error_contains(
            read_price(fields).map(|_| fields),
            "cell C2: this number may be an extra field",
        );
    }
}

#[test]
fn rate_per_mile_is_not_read_as_thousands() {
    for text in [
        "lane,Rate per mile\nCHI-DAL,$1.850",
        "lane,Rate per mile\nCHI-DAL,1.850",
        "lane,Rate\nCHI-DAL,$1.850",
        "lane,Rate\nCHI-DAL,US$ 1.850",
        "All rates per mile\nlane,Rate\nCHI-DAL,1.850",
        "lane,Rate\nCHI-DAL,1.850\n\nPrices are in $/mi",
        "lane,Rate,unit\nCHI-DAL,1.850,per mile",
        "lane;Rate;basis\nCHI-DAL;1,850;USD/km",
    ] {
        assert_error_contains(count_bids(text).map(|_| text), "is ambiguous");
    }
    for text in [
        "lane;Rate\nCHI-DAL;1.850",
        "lane;Rate\nCHI-DAL;1.850 $",
        "lane;Rate\nCHI-DAL;$1,850",
        "lane;Rate\nCHI-DAL;$1.850,00",
        "lane;Rate;notes\nCHI-DAL;1.850;650 km",
        "lane;Rate;notes\nCHI-DAL;1,850;about $2.10 per mile",
        "Fuel is billed per mile\nlane;Rate\nCHI-DAL;1,850",
        "lane;Rate;Cost per mile\nCHI-DAL;1,850;2",
    ] {
        assert_eq!(count_bids(text), Ok(1), "{text}");
    }
    let mut manifest = create_manifest(&["A"]);
    assert!(tally_sheets::parse_offer(&manifest, LaneIndex(0), "$1.850", None).is_err());
    manifest.lanes[0].currency = "CLP".to_owned();
    assert!(tally_sheets::parse_offer(&manifest, LaneIndex(0), "$1.850", None).is_ok());
}

#[test]
fn number_after_a_price_is_refused_if_other_rows_suggest_cents() {
    let read_rows = |first, second| {
        count_bids(format!(
            "lane,price,trucks,notes\nCHI-DAL,{first}\nATL-MIA,{second}"
        ))
    };
    for (first, second) in [
        ("1850,50", "1900,2"),
        ("1850,50", "1900,75"),
        ("1850,37", "1900,12\nDEN-SEA,2000"),
        ("1850,05", "1900,12"),
        ("$1850,99,3", "1900,2,"),
    ] {
        assert_error_contains(read_rows(first, second), "cell C2: this number may be");
    }
    for (first, second) in [
        ("1850.00,50", "1900,2"),
        ("1850,50", "1900,12"),
        ("1850,12", "1900,2"),
        ("1850,2", "1900,3"),
        ("1850,50,van", "1900,2,van"),
        ("1853,50", "1900,2"),
    ] {
        assert_eq!(read_rows(first, second), Ok(2), "{first} {second}");
    }
}

#[test]
fn number_after_a_price_is_refused_in_a_column_of_text_or_on_a_fine_grid() {
    for rows in [
        "CHI-DAL,1850,5\nATL-MIA,1900,Joe",
        "CHI-DAL,1850,40\nATL-MIA,1900,Joe",
        "CHI-DAL,1850,50",
    ] {
        assert_error_contains(count_bids(format!("lane,price,contact\n{rows}")), "cell C2");
    }
    let mut manifest = create_manifest(&["A"]);
    let lane = &mut manifest.lanes[0];
    (lane.min_price, lane.price_step) = ("1".parse().unwrap(), "0.01".parse().unwrap());
    let result = read_offers(&manifest, b"lane,price,trucks\nA,2,45", None);
    assert_error_contains(result, "cell C2");
}

#[test]
fn record_is_not_ignored_for_its_separator_or_a_missing_value() {
    for row in [
        "ATL-MIA1900",
        "ATL-MIA，1900",
        "ATL-MIA->1900",
        "ATL-MIA_1900",
    ] {
        let result = count_bids(format!("lane,price\nCHI-DAL,1850\n{row}"));
        assert_error_contains(result.map(|_| row), "cell A3");
    }
    for template in [
        "A1,x,y,900,,\nHEADER\nL1,x,y,900,5,1",
        "HEADER\nL1,x,y,900,5,1\nL2 Reno Tulsa 900 5 1",
    ] {
        assert_error_contains(
            count_lanes(template).map(|_| template),
            "the values of a lane",
        );
    }
}

#[test]
fn row_with_a_point_for_its_delimiter_is_refused() {
    assert_error_contains(
        count_bids("lane,price\nCHI-DAL,1850\nATL-MIA.1900"),
        "cell A3",
    );
}

#[test]
fn strong_evidence_of_cents_overrules_the_title_of_the_next_column() {
    for title in ["loads per week", "trucks/wk", "team", "tolls"] {
        let read_rows = |rows| count_bids(format!("lane,price,{title}\nCHI-DAL,{rows}"));
        for rows in [
            "1850,05\nATL-MIA,1900,12",
            "1850,37\nATL-MIA,1900\n12,1900,12",
        ] {
            assert_error_contains(read_rows(rows), "cell C2: this number may be");
        }
        assert_eq!(read_rows("1850,50\nATL-MIA,1900,25"), Ok(2), "{title}");
    }
    assert_eq!(count_bids("lane,price,week\nCHI-DAL,1850,05"), Ok(1));
    let mut manifest = create_manifest(&["A", "B"]);
    for (lane, min_price) in manifest.lanes.iter_mut().zip(["1", "1850"]) {
        (lane.min_price, lane.price_step) = (min_price.parse().unwrap(), "0.01".parse().unwrap());
    }
    let read_row = |row| {
        let text = format!("lane,price,tolls\n{row}");
        read_offers(&manifest, text.as_bytes(), None)
    };
    assert_error_contains(read_row("A,2,15"), "cell C2");
    assert!(read_row("B,1850,15").is_ok());
    assert!(read_row("A,2,15\nB,1850.50,15").is_ok());
}

#[test]
fn lane_whose_id_starts_like_a_total_is_not_ignored() {
    const TABLE: &str = "HEADER\nL1,Reno,Tulsa,900,5,1";
    for row in [
        "Total Fuels,Boise,Omaha,900,,",
        "Total Fuels,Boise,Omaha,,,",
        "Total Fuels,Tulsa,,900,5,",
        "Sum Chemicals,,Reno,,,2",
        "Total,Boise,Omaha,,,2",
    ] {
        let result = count_lanes(&format!("{TABLE}\n{row}"));
        assert_error_contains(result.map(|_| row), "A3: this may be an incomplete lane");
    }
    let row = "Total Fuels,Boise,Omaha,900,5,1";
    assert_eq!(count_lanes(&format!("{TABLE}\n{row}")), Ok(2));
    assert_error_contains(count_lanes(&format!("{row}\n{TABLE}")), "above the header");
    for row in [
        "Total,All,All,,,4",
        "Total,all origins,all destinations,,,4",
        "Total,1 origin,1 destination,,,4",
        "Total lanes,1,Total demand,4",
        "Total,Lanes:,1",
        "Total Reno,,,,,4",
        "Total Reno,Reno,,,,4",
        "Subtotal,Reno,Any,,,4",
        "Total cost,estimated,,900,,",
        "Total spend,USD,,900,,",
        "Total,Reno,,,,4",
        "Total demand,this week,,,,4",
        "Average,,,900,5,1",
    ] {
        assert_eq!(count_lanes(&format!("{TABLE}\n{row}")), Ok(1), "{row}");
    }
}

#[test]
fn lane_without_a_route_is_not_taken_for_a_total() {
    let read_row = |label| count_lanes(&format!("HEADER\nL1,Reno,y,900,5,1\n{label},,,900,,"));
    for label in ["Total cost", "Average min price (USD)", "Subtotal Reno"] {
        assert_eq!(read_row(label), Ok(1), "{label}");
    }
    assert_error_contains(
        read_row("Total Fuels"),
        "A3: this may be an incomplete lane",
    );
}
