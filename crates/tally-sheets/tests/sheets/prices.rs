//! Price sheets as people save them, and exports.

use rust_xlsxwriter::{Formula, Workbook, XlsxError};
use tally_protocol::Price;
use tally_sheets::{Column, DecimalSeparator, Format, Table, write_lane_sheet};

use crate::fixture::*;

#[test]
fn csv_dialects_give_the_same_offers() {
    let expected = Ok(vec![(0, Some(85)), (1, Some(1))]);
    let files = [
        "lane_id,price\n007,1850\nCHI-DAL,1000.01\nL3,\n",
        "\u{feff}Lane ID;Notes;PRICE\r\n7;x;1.850,00\r\n;;\r\n\r\nchi-dal;;1.000,01 €\r\nL3;;  ",
        "sep=,\nRates, week 12\n\nnotes,Price (USD),Lane\n\"a\nb\",\"$1,850.00\",007\n,1001,CHI-DAL\nSent by us",
        "lane\tprice\r7.0\t1850.0000000000002\rlane\tprice\rCHI-DAL\t1009.9999999999999\r",
    ];
    for file in files {
        assert_eq!(read_steps(file), expected, "{file}");
    }
    let utf16: Vec<u8> = files[1].encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(read_steps(utf16), expected);
    assert_eq!(
        read_steps(b"lane_id,origin,price\n007,Z\xfcrich,1850\nCHI-DAL,,1010"),
        expected
    );
}

#[test]
fn grid_bounds_are_inclusive_and_decoy_bids_no() {
    let steps = read_steps("lane_id,price\n007,1000\nL3,3550\nL4,Decoy");
    assert_eq!(steps, Ok(vec![(0, Some(0)), (2, Some(255)), (3, None)]));
}

#[test]
fn all_errors_are_reported_by_cell() {
    let file = "title\r\n\r\nlane_id;price\r\n007;9,850\r\n\r\nL3;999.99\r\nL3;3550.01\r\nL9;call 5\r\n;1200\r\nL4;-5";
    let expected = [
        "cell B4: price 9850.00 is outside",
        "cell B6: price 999.99 is outside the lane's grid of 1000.00 to 3550.00",
        "cell A7: lane \"L3\" is already in row 6",
        "cell B7: price 3550.01 is outside",
        "cell A8: the round has no lane \"L9\"",
        "cell B8: price \"call 5\" is not an amount",
        "cell A9: lane_id is blank",
        "cell B10: price \"-5\" is negative",
    ];
    assert_errors(file, &expected);
}

#[test]
fn stated_separator_resolves_ambiguity() {
    let offers = read_offers(
        &create_manifest(&["A"]),
        b"lane;price\nA;1.850",
        Some(DecimalSeparator::Comma),
    );
    assert_eq!(offers.map(|offers| offers[0].step), Ok(Some(85)));
}

#[test]
fn other_prices_or_the_grid_resolve_ambiguity() {
    assert_eq!(
        read_steps("lane;price\n007;$1,850"),
        Ok(vec![(0, Some(85))])
    );
    assert_errors(
        "lane;price\n007;1,850\nL3;1900,50",
        &["cell B2: price 1.85 is outside"],
    );
    let mut manifest = create_manifest(&["A", "B"]);
    manifest.lanes[0].min_price = Price(0);
    let read_step =
        |text: &str| read_offers(&manifest, text.as_bytes(), None).map(|offers| offers[0].step);
    assert_eq!(
        read_step("lane;price\nA;$1,850\nB;$1,912.40"),
        Ok(Some(185))
    );
    assert_error_contains(
        read_step("lane;price\nA;$1,850\nB;1900"),
        "--decimal-separator",
    );
}

#[test]
fn markers_mean_no_bid() {
    for marker in [
        "-",
        "—",
        " $-   ",
        "- €",
        "No Bid",
        "no-bid",
        "N/A",
        "pass",
        "NULL",
        "(no bid)",
        "no bid: no trucks",
    ] {
        assert_eq!(
            read_steps(format!("lane,price\n007,{marker}\nL3,1850")),
            Ok(vec![(2, Some(85))]),
            "{marker}"
        );
    }
    for text in ["#N/A", "x", "tbd", "no 1850"] {
        assert_errors(format!("lane,price\n007,{text}"), &["cell B2: price"]);
    }
}

#[test]
fn reference_price_is_never_bid() {
    let create_sheet = |titles| format!("Lane ID,{titles}\n007,1700,1850");
    for titles in [
        "Price (last week),Bid",
        "Previous rate,Our rate (USD)",
        "Miles,Price",
        "Cost,Price",
        "Current rate,Bid",
        "Miles,Flat rate per load",
        "Target price,Bid amount",
    ] {
        assert_eq!(
            read_steps(create_sheet(titles)),
            Ok(vec![(0, Some(85))]),
            "{titles}"
        );
    }
    for titles in [
        "Price,Bid",
        "Price (2026),Bid",
        "Rate,New rate",
        "Price (wk 11),Bid for wk 12",
        "Price,Price v2",
        "Price,Final",
        "Price (2026),Amount",
        "Rate,Week 12",
        "Price (list),",
    ] {
        assert_errors(create_sheet(titles), &["cell C1: both"]);
    }
    assert_errors(create_sheet("Price (last week),Ours"), &["no header row"]);
    assert_errors(create_sheet("Linehaul rate,Fuel"), &["no header row"]);
    assert_errors(
        ",Last week,This week\nLane,Price,Amount\n007,1700,1850",
        &["no header row"],
    );
    assert_eq!(
        read_steps("Lane,Rate per mile,Rate\n007,2.10,1850"),
        Ok(vec![(0, Some(85))])
    );
}

#[test]
fn notes_totals_and_repeated_headers_are_ignored() {
    for row in [
        "Grand total,3750",
        "Note:,Fuel is extra",
        "No fuel, tolls, or lumpers",
        "LANE,Price",
        ",USD",
        "Midwest,",
    ] {
        let steps = read_steps(format!("lane,price\n007,1850\n{row}\nL3,1900\n{row}"));
        assert_eq!(steps, Ok(vec![(0, Some(85)), (2, Some(90))]), "{row}");
    }
}

#[test]
fn second_table_is_not_read_as_the_first() {
    for (rows, expected) in [
        (
            "lane,miles,price\nL3,1300,1900",
            "cell B4: this header has another price column",
        ),
        (
            "lane,Price (last week),miles\nL3,1300,1900",
            "cell B4: this header has another price column",
        ),
        (
            "Last week\nlane,price,miles\nL3,1300,1900",
            "cell B6: price is below the title",
        ),
    ] {
        assert_errors(
            format!("lane,price,miles\n007,1850,900\n\n{rows}"),
            &[expected],
        );
    }
    assert_errors(
        "Previous round\nlane,price\n007,1850",
        &["cell B3: price is below the title"],
    );
}

#[test]
fn price_in_a_row_that_another_cell_excludes_is_refused() {
    for (title, value) in [("Include?", "N"), ("Skip", "x"), ("Status", "No bid")] {
        assert_errors(
            format!("lane,price,{title}\n007,1850,{value}"),
            &["cell C2: column"],
        );
    }
    assert_eq!(
        read_steps("lane,price,Team,Last week\n007,1850,no,no bid"),
        Ok(vec![(0, Some(85))])
    );
}

#[test]
fn lane_id_is_found_as_people_and_spreadsheets_alter_it() {
    let manifest = create_manifest(&["Montréal-Québec", "007", "7.10"]);
    let ids: [(&[u8], _); 5] = [
        ("montreal – quebec".as_bytes(), 0),
        (b"Montr\xe9al-Qu\xe9bec", 0),
        (b"=\"007\"", 1),
        (b"'007", 1),
        (b"7.1", 2),
    ];
    for (id, expected) in ids {
        let offers = read_offers(&manifest, &[b"lane,price\n", id, b",1850"].concat(), None);
        assert_eq!(offers.map(|offers| offers[0].lane.0), Ok(expected));
    }
}

#[test]
fn damaged_structure_is_never_read_silently() {
    assert_errors(
        "lane_id,price\n007,1850,50",
        &["cell C2: this is an extra field"],
    );
    for title in ["notes", ""] {
        assert_errors(
            format!("lane_id,price,{title}\n007,1850,50"),
            &["cell C2: this number may be an extra field"],
        );
    }
    assert_eq!(
        read_steps("lane_id,price,trucks\n007,1850,50"),
        Ok(vec![(0, Some(85))])
    );
    assert_errors(
        "lane_id,price,note\n007,1850,\"oops\nL3,1900,",
        &["a quotation mark in row 2"],
    );
    assert_errors(
        "lane_id,price,Price\n007,1850,1900",
        &["cell C1: both \"Price\" and \"price\" in B1"],
    );
    assert_errors(
        "lane_id,cost\n007,1850",
        &["no header row has the columns lane_id, price: row 1 lacks price"],
    );
    assert_errors("", &["no header row"]);
    assert_errors(
        b"lane_id,price\n007,\xa31850",
        &["cell B2: price \"\u{fffd}1850\" is not UTF-8"],
    );
    assert_errors(
        b"PK\x03\x04 truncated",
        &["the file is not a readable xlsx workbook"],
    );
}

#[test]
fn lost_leading_zeros_never_select_another_lane() {
    let manifest = create_manifest(&["7", "007"]);
    let read_lane = |row: &str| {
        let file = format!("lane_id;origin;destination;price\n{row};Dallas, TX;1850");
        read_offers(&manifest, file.as_bytes(), None)
            .ok()
            .map(|offers| offers[0].lane.0)
    };
    assert_eq!(read_lane("7;Zürich 7"), Some(0));
    assert_eq!(read_lane("007;Zürich 007"), Some(1));
    assert_eq!(read_lane("7;Zürich 007"), None);
    assert_eq!(read_lane("07;Zürich 7"), None);
}

#[test]
fn workbook_with_cover_sheet_numbers_and_formulas_is_read() -> Result<(), XlsxError> {
    let mut workbook = Workbook::new();
    workbook.add_worksheet().write(0, 0, "Instructions")?;
    let sheet = workbook.add_worksheet();
    sheet
        .write(0, 1, "Week 12")?
        .write_row(2, 1, ["Lane ID", "Price"])?;
    sheet.write_row(3, 1, [7.0, 1100.0 * 1.1])?;
    sheet
        .write(5, 1, "L3")?
        .write(5, 2, Formula::new("=1000+850").set_result("1850"))?;
    sheet.write(1_048_575, 16_383, "stray")?;
    assert_eq!(
        read_steps(workbook.save_to_buffer()?),
        Ok(vec![(0, Some(21)), (2, Some(85))])
    );

    workbook
        .worksheet_from_index(1)?
        .write(6, 1, "L4")?
        .write(6, 2, true)?;
    assert_errors(
        workbook.save_to_buffer()?,
        &["cell C7: price is TRUE or FALSE"],
    );
    workbook
        .add_worksheet()
        .write_row(0, 0, ["lane", "price"])?;
    assert_errors(
        workbook.save_to_buffer()?,
        &["worksheets \"Sheet2\" and \"Sheet3\" both"],
    );
    Ok(())
}

#[test]
fn exports_round_trip_and_contain_no_formula() -> Result<(), Box<dyn std::error::Error>> {
    const ID: Column = Column::required("lane_id", &[]);
    const STEP: Column = Column::required("price_step", &[]);
    const DEMAND: Column = Column::required("demand", &[]);
    let ids = ["=1+1", "@SUM(A1)", "a;-2", "'+3", "007"];
    let mut manifest = create_manifest(&ids);
    manifest
        .lanes
        .iter_mut()
        .for_each(|lane| lane.price_step = Price(1_125_000));
    for format in [Format::Csv, Format::Xlsx] {
        let table = Table::read(
            &write_lane_sheet(&manifest, tally_protocol::RoundId(1), format)?,
            &[ID, STEP, DEMAND],
        )?;
        assert_eq!(
            table
                .rows()
                .map(|row| row.get_text(ID))
                .collect::<Result<Vec<_>, _>>()?,
            ids
        );
        for row in table.rows() {
            assert_eq!(
                (row.get_price(STEP, None)?, row.get_count(DEMAND, None)?),
                (Price(1_125_000), 2)
            );
        }
    }
    let text = String::from_utf8(write_lane_sheet(
        &manifest,
        tally_protocol::RoundId(1),
        Format::Csv,
    )?)?;
    assert!(
        text.split([',', ';', '\n'])
            .all(|field| !field.starts_with(['=', '+', '-', '@']))
    );
    Ok(())
}

#[test]
fn column_that_may_replace_the_price_is_ambiguous() {
    let read_title = |title, value| {
        count_bids(format!(
            "lane;price;{title}\nCHI-DAL;1850;\nATL-MIA;1900;{value}"
        ))
    };
    for title in ["Corrected", "Override", "Manual adjustment", "Latest"] {
        assert_error_contains(read_title(title, "2000"), "can be the price column");
        assert_eq!(read_title(title, "25"), Ok(2), "{title}");
    }
    assert_eq!(read_title("Adjusted miles", "2000"), Ok(2));
}

#[test]
fn error_in_the_row_of_a_known_lane_names_that_lane() {
    let text = "lane,price\nchi-dal,9\nATL-MIA,1900,50\nCHI-DAL,\nPDX-BOI,1700\nDEN-SEA,1800";
    let errors = crate::fixture::count_bids(text).unwrap_err().0;
    assert_eq!(
        Vec::from_iter(errors.iter().map(|error| error.lane_id.as_deref())),
        [Some("CHI-DAL"), Some("ATL-MIA"), Some("CHI-DAL"), None]
    );
}
