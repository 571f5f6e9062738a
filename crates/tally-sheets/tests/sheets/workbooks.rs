//! Price sheets in which the stored value is not what a person sees.

use rust_xlsxwriter::{Format, Formula};

use crate::fixture::*;

/// Returns a workbook whose only price is a formula with this stored `result`.
fn create_formula_sheet(result: &str, format_code: &str) -> TestResult<Vec<u8>> {
    let cost = result.parse::<f64>()? * 0.85;
    create_workbook(|sheet| {
        let (formula, format) = (
            Formula::new("=C2/0.85").set_result(result),
            Format::new().set_num_format(format_code),
        );
        sheet
            .write_row(0, 0, ["lane", "price", "cost"])?
            .write(1, 0, "007")?
            .write(1, 2, cost)?
            .write_formula_with_format(1, 1, formula, &format)
    })
}

#[test]
fn computed_price_is_rounded_up_unless_its_display_is_on_a_lower_step() -> TestResult {
    for (result, code, step) in [
        ("1333.3333333333333", "$#,##0.00", 34),
        ("1850.0033333333333", "General", 86),
    ] {
        assert_eq!(
            read_steps(create_formula_sheet(result, code)?),
            Ok(vec![(0, Some(step))])
        );
    }
    assert_errors(
        create_formula_sheet("1850.0033333333333", "0.00")?,
        &["cell B2: price is shown as 1850.00"],
    );
    assert_eq!(
        read_steps("lane,price\n007,1333.33333333"),
        Ok(vec![(0, Some(34))])
    );
    Ok(())
}

#[test]
fn formula_that_was_never_computed_is_not_a_bid_of_zero() -> TestResult {
    let mut manifest = create_manifest(&["007"]);
    manifest.lanes[0].min_price.0 = 0;
    assert_error_contains(
        read_offers(&manifest, &create_formula_sheet("0", "General")?, None),
        "recalculate",
    );
    Ok(())
}

#[test]
fn number_format_can_hide_a_price_or_give_it_a_unit() -> TestResult {
    let mut manifest = create_manifest(&["007"]);
    manifest.lanes[0].currency = "USD".to_owned();
    for (code, expected) in [
        (";;;", "hidden by its number format"),
        ("0%", "not an amount"),
        ("#,##0.00 [$€-407]", "price is in EUR"),
    ] {
        assert_error_contains(
            read_offers(&manifest, &create_formula_sheet("1850", code)?, None),
            expected,
        );
    }
    let accounting = Format::new().set_num_format_index(44);
    let dash = create_workbook(|sheet| {
        sheet
            .write_row(0, 0, ["lane", "price"])?
            .write(1, 0, "007")?
            .write_with_format(1, 1, 0, &accounting)
    })?;
    assert_eq!(read_steps(dash), Ok(vec![]));
    Ok(())
}

#[test]
fn header_can_have_two_rows() -> TestResult {
    for (group, titles, step) in [
        ("Carrier response", ["Price", "Transit days"], 85),
        ("Price", ["Last week", "This week"], 90),
    ] {
        let bytes = create_workbook(|sheet| {
            sheet
                .merge_range(0, 0, 1, 0, "Lane ID", &Format::new())?
                .merge_range(0, 1, 0, 2, group, &Format::new())?;
            sheet
                .write_row(1, 1, titles)?
                .write(2, 0, "L3")?
                .write_row(2, 1, [1850, 1900])
        })?;
        assert_eq!(read_steps(bytes), Ok(vec![(2, Some(step))]), "{group}");
    }
    assert_eq!(
        read_steps("Lane ID,Carrier response,\n,Price,Days\nL3,1850,2"),
        Ok(vec![(2, Some(85))])
    );
    Ok(())
}

#[test]
fn price_merged_over_lanes_is_refused_and_values_under_a_merge_are_ignored() -> TestResult {
    let create_sheet = |visible| {
        create_workbook(|sheet| {
            sheet
                .write_column(0, 0, ["lane", "007", "L3", "L4"])?
                .write(0, 1, "price")?;
            sheet
                .merge_range(1, 1, 3, 1, visible, &Format::new())?
                .write(2, 1, 1500)
        })
    };
    assert_errors(
        create_sheet("1850")?,
        &["cell B3: price is merged", "cell B4: price is merged"],
    );
    for visible in ["", "no bid"] {
        assert_eq!(read_steps(create_sheet(visible)?), Ok(vec![]));
    }
    Ok(())
}

#[test]
fn merges_for_layout_change_nothing() -> TestResult {
    let bytes = create_workbook(|sheet| {
        let format = Format::new();
        sheet
            .write(0, 0, "lane")?
            .merge_range(0, 1, 0, 2, "price", &format)?;
        sheet.merge_range(1, 0, 1, 2, "Midwest", &format)?;
        sheet
            .merge_range(2, 0, 3, 0, "L3", &format)?
            .merge_range(2, 1, 3, 2, "1850", &format)?
            .write(3, 3, "stop")
    })?;
    assert_eq!(read_steps(bytes), Ok(vec![(2, Some(85))]));
    Ok(())
}

#[test]
fn hidden_rows_are_marked_and_struck_prices_are_refused() -> TestResult {
    let create_sheet = |format: Format| {
        create_workbook(|sheet| {
            sheet
                .write_column(0, 0, ["lane", "A", "B"])?
                .write(0, 1, "price")?;
            sheet
                .write_with_format(1, 1, 1850, &format)?
                .write(2, 1, 1900)?
                .set_row_hidden(2)
        })
    };
    let read_sheet = |bytes: Vec<u8>| read_offers(&create_manifest(&["A", "B"]), &bytes, None);
    let offers = read_sheet(create_sheet(Format::new())?)?;
    assert_eq!([offers[0].is_hidden, offers[1].is_hidden], [false, true]);
    assert_error_contains(
        read_sheet(create_sheet(Format::new().set_font_strikethrough())?),
        "struck through",
    );
    Ok(())
}

#[test]
fn files_of_other_writers_are_read_or_refused_with_their_cause() {
    let expected = Ok(vec![(0, Some(34)), (2, Some(85))]);
    assert_eq!(
        read_steps(include_bytes!("../data/libreoffice.xlsx")),
        expected
    );
    assert_eq!(
        read_steps(include_bytes!("../data/libreoffice.csv")),
        expected
    );
    let expected = ["cell B5: price is a formula without a stored result"];
    assert_errors(include_bytes!("../data/openpyxl.xlsx"), &expected);
    assert_errors(include_bytes!("../data/xlsxwriter.xlsx"), &expected);
}

#[test]
fn group_title_that_also_names_a_column_is_not_the_header() -> TestResult {
    let bytes = create_workbook(|sheet| {
        sheet
            .merge_range(0, 0, 0, 1, "Lane", &Format::new())?
            .merge_range(0, 2, 0, 3, "Bid", &Format::new())?;
        sheet
            .write_row(1, 0, ["ID", "Miles", "Price", "Days"])?
            .write(2, 0, "L3")?
            .write_row(2, 1, [1200, 1850, 2])
    })?;
    assert_eq!(read_steps(bytes), Ok(vec![(2, Some(85))]));
    Ok(())
}

#[test]
fn worksheet_of_last_week_is_ignored() -> TestResult {
    let mut workbook = rust_xlsxwriter::Workbook::new();
    for (name, price) in [("Last week", 1700), ("Bids", 1850)] {
        let sheet = workbook.add_worksheet().set_name(name)?;
        sheet
            .write_row(0, 0, ["lane", "price"])?
            .write(1, 0, "L3")?
            .write(1, 1, price)?;
    }
    assert_eq!(
        read_steps(workbook.save_to_buffer()?),
        Ok(vec![(2, Some(85))])
    );
    Ok(())
}

#[test]
fn other_worksheet_or_text_box_cannot_hide_a_price_or_a_currency() -> TestResult {
    const TABLE: [[&str; 2]; 2] = [["lane", "price"], ["CHI-DAL", "1850"]];
    let read_worksheet = |rows: [[&str; 2]; 2]| -> TestResult<_> {
        let mut workbook = rust_xlsxwriter::Workbook::new();
        workbook.add_worksheet().write_row_matrix(0, 0, TABLE)?;
        workbook.add_worksheet().write_row_matrix(0, 0, rows)?;
        Ok(count_bids(workbook.save_to_buffer()?))
    };
    for (rows, expected) in [
        (
            [["lane", "Amount"], ["DEN-SEA", "2000"]],
            "row 2 of worksheet",
        ),
        (
            [["Terms", ""], ["All prices are in CAD", ""]],
            "price is in CAD",
        ),
    ] {
        assert_error_contains(read_worksheet(rows)?, expected);
    }
    for rows in [
        [["CHI-DAL", "1200"], ["DEN-SEA", "2000"]],
        [["Rates in CAD", ""], ["Toronto", "2000"]],
        [["Terms", ""], ["All prices are in USD", ""]],
    ] {
        assert_eq!(read_worksheet(rows)?, Ok(1), "{rows:?}");
    }
    let text_box = rust_xlsxwriter::Shape::textbox().set_text("All prices are in CAD");
    let bytes = create_workbook(|sheet| {
        sheet
            .write_row_matrix(0, 0, TABLE)?
            .insert_shape(0, 4, &text_box)
    })?;
    assert_error_contains(count_bids(bytes), "price is in CAD");
    Ok(())
}

#[test]
fn text_box_never_sets_the_currency_of_a_lane() -> TestResult {
    let mut workbook = rust_xlsxwriter::Workbook::new();
    let text_box = rust_xlsxwriter::Shape::textbox().set_text("All prices are in CAD");
    let sheet = workbook.add_worksheet();
    sheet.write_row(0, 0, LANE_HEADER.split(','))?.write_row(
        1,
        0,
        ["L1", "x", "y", "$1500", "5", "1"],
    )?;
    workbook
        .add_worksheet()
        .set_hidden(true)
        .insert_shape(0, 0, &text_box)?;
    let sheet = tally_sheets::read_lanes(&workbook.save_to_buffer()?, 256, &Default::default())?;
    assert_eq!(sheet.lanes[0].currency, "$");
    Ok(())
}

#[test]
fn other_worksheet_is_checked_for_unpriced_lanes_and_short_statements() -> TestResult {
    for (row, expected) in [
        (["DEN-SEA", "2000"], "row 1 of worksheet"),
        (["All rates CAD", ""], "another worksheet names"),
        (["Currency", "CAD"], "another worksheet names"),
    ] {
        let mut workbook = rust_xlsxwriter::Workbook::new();
        let table = [["lane", "price"], ["CHI-DAL", "1850"], ["DEN-SEA", ""]];
        workbook.add_worksheet().write_row_matrix(0, 0, table)?;
        workbook.add_worksheet().write_row(0, 0, row)?;
        assert_error_contains(count_bids(workbook.save_to_buffer()?), expected);
    }
    Ok(())
}

#[test]
fn worksheet_of_excluded_lanes_is_refused_only_if_one_has_a_price() -> TestResult {
    let excluding = [
        "Not bidding",
        "Dropped lanes",
        "Excluded",
        "Skip",
        "Do not submit",
    ];
    let others = ["Scratch", "Draft", "Backup", "Exclusions", "Decoys"];
    for name in excluding.into_iter().chain(others) {
        let read_workbook = |lane_id| -> TestResult<_> {
            let mut workbook = rust_xlsxwriter::Workbook::new();
            let table = [["lane", "price"], ["CHI-DAL", "1850"]];
            workbook.add_worksheet().write_row_matrix(0, 0, table)?;
            let other = workbook.add_worksheet().set_name(name)?;
            other.write_row_matrix(0, 0, [["Lane", "Miles"], [lane_id, "1320"]])?;
            Ok(count_bids(workbook.save_to_buffer()?))
        };
        if excluding.contains(&name) {
            assert_eq!(read_workbook("DEN-SEA")?, Ok(1));
            assert_error_contains(read_workbook("CHI-DAL")?, "seems to exclude");
        } else {
            assert_eq!(read_workbook("CHI-DAL")?, Ok(1), "{name}");
        }
    }
    Ok(())
}

#[test]
fn lanes_or_carriers_on_a_worksheet_without_the_header_are_refused() -> TestResult {
    let create_worksheets = |table: &str, name: &str, other_row: &str| -> TestResult<_> {
        let mut workbook = rust_xlsxwriter::Workbook::new();
        let rows = table.lines().map(|line| line.split(','));
        workbook.add_worksheet().write_row_matrix(0, 0, rows)?;
        let other = workbook.add_worksheet().set_name(name)?;
        other.write_row(0, 0, other_row.split(','))?;
        Ok(workbook.save_to_buffer()?)
    };
    let lanes = format!("{LANE_HEADER}\nL1,x,y,900,5,1");
    let roster = format!("id,key\nMC-1,{}", derive_key(1));
    for (name, number, is_refused) in [
        ("West", 2, true),
        ("West", 1, false),
        ("Old", 2, false),
        ("Removed", 2, false),
    ] {
        let bytes = create_worksheets(&lanes, name, &format!("L{number},x,z,900,5,1"))?;
        let lane_result = tally_sheets::read_lanes(&bytes, 256, &Default::default()).map(drop);
        let bytes = create_worksheets(
            &roster,
            name,
            &format!("MC-{number},{}", derive_key(number)),
        )?;
        for result in [lane_result, tally_sheets::read_roster(&bytes).map(drop)] {
            match is_refused {
                true => assert_error_contains(result, "row 1 of worksheet \"West\""),
                false => assert_eq!(result, Ok(()), "{name}"),
            }
        }
    }
    Ok(())
}
