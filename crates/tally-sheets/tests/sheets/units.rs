//! Prices on lanes with `max_units`.

use tally_protocol::{LaneIndex, Manifest, MaxUnits, RoundId};
use tally_sheets::{
    Format, LaneOptions, Offer, group_offers, parse_offers, read_lanes, write_lane_sheet,
    write_lanes,
};

use crate::fixture::*;

/// The lanes `A`, `B` and `C` have the `max_units` 4, 1 and 16.
fn create_unit_manifest() -> Manifest {
    let mut manifest = create_manifest(&["A", "B", "C"]);
    for (lane, count) in manifest.lanes.iter_mut().zip([4, 1, 16]) {
        lane.max_units = MaxUnits::new(count).expect("the count is within the limit");
    }
    manifest
}

fn list_steps(offers: &[Offer]) -> Vec<(u32, Vec<u16>)> {
    let lanes = group_offers(offers).into_iter();
    Vec::from_iter(lanes.map(|(lane, steps)| (lane.0, steps.as_slice().to_vec())))
}

/// Returns each lane's steps, or else the errors or warnings.
fn read_units(bytes: impl AsRef<[u8]>) -> Result<Vec<(u32, Vec<u16>)>, String> {
    let (manifest, carrier) = (create_unit_manifest(), create_carrier("MC-1"));
    let sheet = tally_sheets::read_offers(&manifest, &carrier, bytes.as_ref(), None);
    let sheet = sheet.map_err(|errors| errors.to_string())?;
    match sheet.warnings.first() {
        Some(warning) => Err(format!("warning: {warning}")),
        None => Ok(list_steps(&sheet.offers)),
    }
}

#[test]
fn rows_of_a_lane_add_units_under_each_usual_title() {
    for title in [
        "units",
        "Capacity",
        "loads_per_week",
        "Capacity (loads/week)",
        "Qty",
    ] {
        let text = format!("lane;price;{title}\nA;1200;1\nB;1000;1\nA;1015;2 loads\nC;1000;\nA;;3");
        let expected = vec![(0, vec![2, 2, 20]), (1, vec![0]), (2, vec![0])];
        assert_eq!(read_units(text), Ok(expected), "{title}");
    }
    assert_eq!(
        read_units("lane;price\nA;1000\nA;1010"),
        Ok(vec![(0, vec![0, 1])])
    );
    assert_eq!(
        read_units("lane;price;units\nA;decoy;3"),
        Ok(vec![(0, vec![])])
    );
}

#[test]
fn workbook_gives_units_from_whole_numbers() -> TestResult {
    let read_number = |units: f64| {
        create_workbook(|sheet| {
            sheet.write_row(0, 0, ["lane", "price", "units"])?;
            sheet.write(1, 0, "C")?.write_row(1, 1, [1000.0, units])
        })
        .map(read_units)
    };
    assert_eq!(read_number(16.0)?, Ok(vec![(2, vec![0; 16])]));
    assert_error_contains(
        read_number(2.5)?,
        "cell C2: column \"units\" does not have a whole",
    );
    assert_error_contains(read_number(1e12)?, "its max_units is 16");
    Ok(())
}

#[test]
fn units_that_do_not_fit_name_their_cell() {
    for (rows, expected) in [
        (
            "A;1000;5",
            "C2: that makes 5 units on lane \"A\", but its max_units is 4",
        ),
        ("A;1000;3\nA;1010;2", "C3: that makes 5 units"),
        ("A;1000;4\nA;1010;", "B3: that makes 5 units"),
        (
            "B;1000;2",
            "C2: that makes 2 units on lane \"B\", but its max_units is 1",
        ),
        ("B;1000;1\nB;1010;1", "A3: lane \"B\" is already in row 2"),
        ("A;1000;1\nA;1000;1", "B3: lane \"A\" has this price twice"),
        (
            "A;1000;1\nA;decoy;",
            "B3: lane \"A\" has a decoy and another entry",
        ),
        ("A;1000;0", "C2: column \"units\" has the quantity 0"),
        ("A;1000;2-3", "C2: column \"units\" does not have a whole"),
        ("A;1000;2+", "C2: column \"units\" does not have a whole"),
        (
            "A;1000;2/month",
            "C2: column \"units\" does not have a whole",
        ),
        ("A;1000;all", "C2: column \"units\" does not have a whole"),
    ] {
        assert_error_contains(read_units(format!("lane;price;units\n{rows}")), expected);
    }
    let text = "lane;price;units;capacity\nA;1000;2;3";
    assert_error_contains(read_units(text), "D2: column \"capacity\" has 3 units, but");
    let text = "lane;price;Max units\nA;1000;3";
    assert_error_contains(read_units(text), "C2: the row's max_units differs");
}

#[test]
fn other_quantity_is_not_bid_and_needs_confirmation() {
    for title in ["Loads per month", "Capacity (loads/day)", "Drivers"] {
        let result = read_units(format!("lane;price;{title}\nA;1000;3"));
        assert_error_contains(result, &format!("warning: cell C2: column {title:?} has 3"));
    }
}

#[test]
fn downloaded_sheet_has_a_column_for_units() -> TestResult {
    let sheet = write_lane_sheet(&create_unit_manifest(), RoundId(7), Format::Csv)?;
    let text = String::from_utf8(sheet)?;
    assert!(text.contains(",max_units,round_id,units,price\n"), "{text}");
    let text = text.replace(",4,7,,\n", ",4,7,3,1010\n");
    assert_eq!(read_units(text), Ok(vec![(0, vec![1; 3])]));
    Ok(())
}

#[test]
fn typed_text_has_units_and_several_prices() {
    let manifest = create_unit_manifest();
    let parse = |lane, text| parse_offers(&manifest, LaneIndex(lane), text, None);
    let offers = parse(0, "2 x 1,015.00 + 1200+1@1000").unwrap();
    assert_eq!(list_steps(&offers), [(0, vec![0, 2, 2, 20])]);
    let text = manifest.lanes[0]
        .format_steps(group_offers(&offers)[0].1)
        .unwrap();
    assert_eq!(text, "1 x 1000.00 + 2 x 1020.00 + 1 x 1200.00");
    assert_eq!(list_steps(&parse(0, &text).unwrap()), list_steps(&offers));
    assert_eq!(list_steps(&parse(0, "decoy").unwrap()), [(0, vec![])]);
    assert_eq!(parse(0, "no bid"), Ok(Vec::new()));
    for (text, expected) in [
        ("5 x 1000", "its max_units is 4"),
        ("0 x 1000", "at least 1 unit"),
        ("2 x decoy", "a decoy has no units"),
        ("1000 x 2", "is not units and a price"),
        ("1000 +", "is not units and a price"),
    ] {
        assert_error_contains(parse(0, text), expected);
    }
    assert!(parse(1, "2 x 1000").is_err());
}

#[test]
fn lane_sheet_has_an_optional_max_units() -> TestResult {
    let manifest = create_unit_manifest();
    let sheet = write_lanes(&manifest, &manifest.lanes, Format::Xlsx)?;
    assert_eq!(
        read_lanes(&sheet, 256, &LaneOptions::default())?.lanes,
        manifest.lanes
    );
    assert_eq!(
        count_lanes("HEADER,Max units\nA,x,y,1,1,9,\nB,x,y,1,1,9,16")?,
        2
    );
    for count in ["0", "17", "300", "2.5"] {
        let result = count_lanes(&format!("HEADER,max_units\nA,x,y,1,1,9,{count}"));
        assert_error_contains(result, "cell G2: max_units");
    }
    Ok(())
}
