//! Cells whose digits, formatting or stored result differ from what a person sees.

use rust_xlsxwriter::{ConditionalFormatFormula, Format, Formula, Worksheet, XlsxError};
use tally_protocol::Price;
use tally_sheets::{LaneOptions, LaneSheet, read_lanes};

use crate::fixture::*;

type SheetResult<'a> = Result<&'a mut Worksheet, XlsxError>;

/// Returns a workbook that bids 1850 in B2 and has a cost of 2000 in C2, after `edit` has changed it.
fn edit_prices(edit: impl FnOnce(&mut Worksheet) -> SheetResult) -> TestResult<Vec<u8>> {
    create_workbook(|sheet| {
        sheet.write_row(0, 0, ["lane", "price", "cost", "origin"])?;
        edit(
            sheet
                .write(1, 0, "CHI-DAL")?
                .write_row(1, 1, [1850, 2000])?,
        )
    })
}

/// Reads a workbook with one lane, after `edit` has changed it.
fn read_edited_lanes(edit: impl FnOnce(&mut Worksheet) -> SheetResult) -> TestResult<LaneSheet> {
    let bytes = create_workbook(|sheet| {
        sheet.write_row(0, 0, LANE_HEADER.split(',').chain(["Temperature"]))?;
        edit(
            sheet
                .write_row(1, 0, ["L1", "x", "y"])?
                .write_row(1, 3, [1500, 5, 1])?,
        )
    })?;
    Ok(read_lanes(&bytes, 256, &LaneOptions::default())?)
}

fn create_format(code: &str) -> Format {
    Format::new().set_num_format(code)
}

#[test]
fn hidden_digits_never_change_the_step() -> TestResult {
    let mut manifest = create_manifest(&["CHI-DAL"]);
    manifest.lanes[0].min_price = Price(1_849_000_000);
    for (value, code, step_size, expected) in [
        (1850.1, "$#,##0", "1", None),
        (1850.002, "0.00", "1", None),
        (1850.004, "0.00", "0.01", None),
        (1849.6, "0", "0.1", None),
        (1_850.000_000_01, "General", "1", None),
        (1851.0, "0.00E+00", "1", None),
        (1850.0, "0.00E+00", "1", Some(1)),
        (1850.1, "$#,##0", "5", Some(1)),
        (1849.996, "0.00", "1", Some(1)),
    ] {
        manifest.lanes[0].price_step = step_size.parse()?;
        let bytes =
            edit_prices(|sheet| sheet.write_with_format(1, 1, value, &create_format(code)))?;
        let result = read_offers(&manifest, &bytes, None);
        match expected {
            Some(_) => assert_eq!(result?[0].step, expected),
            None => assert_error_contains(result, "cell B2: price is shown as 1850.00"),
        }
    }
    Ok(())
}

#[test]
fn grid_is_never_built_from_hidden_digits() -> TestResult {
    let (formula, format) = (
        Formula::new("=1764.71*0.85").set_result("1500.0035"),
        create_format("0.00"),
    );
    let sheet = read_edited_lanes(|sheet| sheet.write_with_format(1, 3, formula, &format))?;
    assert_eq!(sheet.lanes[0].min_price, Price(1_500_000_000));
    assert_error_contains(
        read_edited_lanes(|sheet| sheet.write_with_format(1, 4, 0.005, &format)),
        "price_step is shown as 0.01, but is 0.005",
    );
    Ok(())
}

#[test]
fn dash_in_a_unit_is_not_the_sign() -> TestResult {
    for (code, expected) in [
        ("0\" deg-F\"", "-10 deg-F"),
        ("0\" deg-F\";-0\" deg-F\"", "-10 deg-F"),
        ("0;0-", "10-"),
        ("\"(F) \"0", "-(F) 10"),
    ] {
        let sheet =
            read_edited_lanes(|sheet| sheet.write_with_format(1, 6, -10, &create_format(code)))?;
        assert_eq!(sheet.lanes[0].details, [expected]);
    }
    Ok(())
}

#[test]
fn hidden_column_is_ambiguous_or_causes_a_warning() -> TestResult {
    let sheet = read_edited_lanes(|sheet| sheet.set_column_hidden(3))?;
    assert_eq!(
        sheet.warnings,
        ["column \"min_price\" is hidden, but is used as min_price"]
    );
    let result = read_edited_lanes(|sheet| sheet.set_column_hidden(3)?.write(0, 6, "Minimum rate"));
    assert_error_contains(result, "can be the min_price column");
    Ok(())
}

#[test]
fn result_that_no_spreadsheet_computed_must_follow_from_its_formula() -> TestResult {
    let read_formula = |text: &str, result: &str| {
        let stale_input = Formula::new("=C2").set_result("1500");
        let bytes = edit_prices(|sheet| {
            sheet
                .write(1, 1, Formula::new(text).set_result(result))?
                .write(1, 5, stale_input)
        });
        bytes.map(count_bids)
    };
    for text in [
        "=C2*1.1",
        "=ROUND($C$2*(1+10%),0)",
        "=SUM(C2:D2, 200)",
        "=CEILING(C2 - -151,50)",
    ] {
        assert_eq!(read_formula(text, "2200")?, Ok(1), "{text}");
        assert_error_contains(read_formula(text, "1650")?, "may be outdated");
    }
    for (text, result) in [
        ("=F2*1.1", "1650"),
        ("=Rates!A1", "1650"),
        ("=IF(C2>0,C2,\"no bid\")", "no bid"),
    ] {
        assert_error_contains(read_formula(text, result)?, "may be outdated");
    }
    Ok(())
}

#[test]
fn number_that_is_shown_as_a_date_or_in_thousands_is_refused() -> TestResult {
    let bytes = edit_prices(|sheet| sheet.write_with_format(1, 1, 1850, &create_format("0.00,")))?;
    assert_error_contains(count_bids(&bytes), "hidden by its number format");
    let bytes = replace_xml(&bytes, &[("<xf numFmtId=\"164\"", "<xf numFmtId=\"71\"")])?;
    assert_error_contains(count_bids(bytes), "may show a date");
    Ok(())
}

#[test]
fn strikethrough_of_a_route_of_a_part_or_by_a_rule_is_refused() -> TestResult {
    let (plain, struck) = (Format::new(), Format::new().set_font_strikethrough());
    let bytes = edit_prices(|sheet| sheet.write_with_format(1, 3, "Boston", &struck))?;
    assert_error_contains(count_bids(bytes), "cell D2: origin is struck through");
    let bytes =
        edit_prices(|sheet| sheet.write_rich_string(1, 1, &[(&plain, "$"), (&struck, "1850")]))?;
    assert_error_contains(count_bids(bytes), "cell B2: price is partly struck through");
    for (format, is_harmless) in [
        (struck, false),
        (create_format(";;;"), false),
        (plain.set_bold(), true),
    ] {
        let rule = ConditionalFormatFormula::new()
            .set_rule("=$C2>$B2")
            .set_format(format);
        let result = count_bids(edit_prices(|sheet| {
            sheet.add_conditional_format(0, 1, 99, 1, &rule)
        })?);
        match is_harmless {
            true => assert_eq!(result, Ok(1)),
            false => assert_error_contains(
                result,
                "cell B2: price is under a conditional formatting rule",
            ),
        }
    }
    Ok(())
}

#[test]
fn stale_result_of_an_emptied_column_is_refused() -> TestResult {
    let read_formula = |text| {
        edit_prices(|sheet| sheet.write(1, 1, Formula::new(text).set_result("1650")))
            .map(count_bids)
    };
    for text in ["=F2*1.1", "=1500+F2", "=SUM(F2:H2)"] {
        assert_error_contains(read_formula(text)?, "may be outdated");
    }
    assert_eq!(read_formula("=1650+F2")?, Ok(1));
    Ok(())
}

#[test]
fn stale_result_of_a_cleared_cell_in_a_used_column_is_refused() -> TestResult {
    let formula = Formula::new("=E2*1.1").set_result("1650");
    let bytes = edit_prices(|sheet| sheet.write(0, 4, "miles")?.write(1, 1, formula))?;
    assert_error_contains(count_bids(bytes), "may be outdated");
    Ok(())
}

#[test]
fn computed_grid_must_show_its_digits() {
    for (column_index, text, result, code, expected) in [
        (3, "=3001/2", "1500.5", "0", "min_price is shown as 1501"),
        (
            3,
            "=2.36*0.9",
            "2.124",
            "0.00",
            "min_price is shown as 2.12",
        ),
        (4, "=1/200", "0.005", "0.00", "price_step is shown as 0.01"),
        (5, "=5/2", "2.5", "0", "demand is shown as 3"),
    ] {
        let formula = Formula::new(text).set_result(result);
        let sheet = read_edited_lanes(|sheet| {
            sheet.write_with_format(1, column_index, formula, &create_format(code))
        });
        assert_error_contains(sheet, expected);
    }
}

#[test]
fn powers_rounding_and_aggregates_are_checked() -> TestResult {
    for text in [
        "=C2+2*10^2",
        "=INT(C2*1.1003)",
        "=CEILING.MATH(C2+151,50)",
        "=SUM(C1:C2)*1.1",
        "=MIN(C2*1.1,E2)",
        "=MIN(C2:E2)+200",
    ] {
        let read_result = |result| {
            edit_prices(|sheet| sheet.write(1, 1, Formula::new(text).set_result(result)))
                .map(count_bids)
        };
        assert_eq!(read_result("2200")?, Ok(1), "{text}");
        assert_error_contains(read_result("1650")?, "may be outdated");
    }
    Ok(())
}

#[test]
fn formulas_past_the_input_budget_are_not_trusted() -> TestResult {
    let text = format!("=SUM({}C2)", "X1:X64,".repeat(25));
    let read_copies = |count| {
        let formula = Formula::new(&text).set_result("2000");
        let copies = vec![formula.clone(); count];
        edit_prices(|sheet| sheet.write(1, 1, formula)?.write_column(2, 5, copies)).map(count_bids)
    };
    assert_eq!(read_copies(0)?, Ok(1));
    assert_error_contains(read_copies(100)?, "may be outdated");
    Ok(())
}

#[test]
fn formula_that_can_exclude_a_row_needs_a_current_result() -> TestResult {
    let read_column = |title, result| {
        let formula = Formula::new("=IF(C2<0,\"Y\",\"N\")").set_result(result);
        edit_prices(|sheet| sheet.write(0, 4, title)?.write(1, 4, formula)).map(count_bids)
    };
    for (title, result) in [("Include", "Y"), ("Status", "0"), ("Notes", "0")] {
        assert_error_contains(read_column(title, result)?, "recalculate");
    }
    for title in ["Hazmat", "Bid margin"] {
        assert_eq!(read_column(title, "0")?, Ok(1));
    }
    Ok(())
}

#[test]
fn conditional_format_in_an_extension_is_checked() -> TestResult {
    let bytes = edit_prices(|sheet| Ok(sheet))?;
    let read_rule = |format: &str, ranges: &str| {
        let extension = format!(
            "<extLst><ext><x14:conditionalFormatting><x14:cfRule><xm:f>Other!A1</xm:f><x14:dxf>{format}</x14:dxf></x14:cfRule><xm:sqref>{ranges}</xm:sqref></x14:conditionalFormatting></ext></extLst></worksheet>"
        );
        replace_xml(&bytes, &[("</worksheet>", &extension)]).map(count_bids)
    };
    for format in ["<font><strike/></font>", "<numFmt formatCode=\";;;\"/>"] {
        assert_error_contains(read_rule(format, "F1 B2:B3")?, "conditional formatting");
        assert_eq!(read_rule(format, "C2")?, Ok(1));
    }
    assert_eq!(read_rule("<font><strike val=\"0\"/></font>", "B2")?, Ok(1));
    Ok(())
}

#[test]
fn digits_that_an_extension_or_a_narrow_column_hides_are_refused() -> TestResult {
    let extension = "<extLst><ext><x14:conditionalFormatting><x14:cfRule><x14:dxf><numFmt formatCode=\"0\"/></x14:dxf></x14:cfRule><xm:sqref>B2</xm:sqref></x14:conditionalFormatting></ext></extLst></worksheet>";
    let read_price = |price: f64, width: u8, end| -> TestResult<_> {
        let bytes = edit_prices(|sheet| sheet.write(1, 1, price)?.set_column_width(1, width))?;
        Ok(count_bids(replace_xml(&bytes, &[("</worksheet>", end)])?))
    };
    assert_eq!(read_price(1900.0, 9, extension)?, Ok(1));
    assert_error_contains(
        read_price(1900.4, 9, extension)?,
        "B2: price is under a cond",
    );
    assert_eq!(read_price(1900.0, 4, "</worksheet>")?, Ok(1));
    assert_eq!(read_price(1900.4, 6, "</worksheet>")?, Ok(1));
    assert_error_contains(read_price(1900.4, 5, "</worksheet>")?, "widen the column");
    Ok(())
}

#[test]
fn uncomputed_title_or_note_is_refused_if_it_can_affect_rows() -> TestResult {
    for (formula_index, header_index, row_index) in [(0, 1, 2), (1, 0, 2), (3, 0, 1)] {
        let read_formula = |text| {
            let bytes = create_workbook(|sheet| {
                sheet
                    .write(formula_index, 0, Formula::new(text))?
                    .write_row(header_index, 0, ["lane", "price"])?
                    .write_row(row_index, 0, ["CHI-DAL", "1850"])
            });
            bytes.map(count_bids)
        };
        for text in [
            r#"="Prices in "&"CAD""#,
            r#"="Prices in "&H1"#,
            r#"=IF(H1>0,"Do not bid","Southeast")"#,
            "=Setup!B2",
            "=VLOOKUP(1,Setup!A:B,2,FALSE)",
        ] {
            let expected = format!("cell A{}: this title or note", formula_index + 1);
            assert_error_contains(read_formula(text)?.map(|_| text), &expected);
        }
        for text in [
            "=TODAY()",
            r#"="Prices as of "&TEXT(TODAY(),"yyyy-mm-dd")"#,
            r#"=COUNTA(B2:B9)&" lanes""#,
            r#"=IF(H1="","",H1*2)"#,
        ] {
            assert_eq!(read_formula(text)?, Ok(1), "{text}");
        }
    }
    let lookups = vec![Formula::new("=VLOOKUP(A2,Miles!A:B,2,FALSE)"); 3];
    let bytes = edit_prices(|sheet| sheet.write(0, 4, "miles")?.write_column(1, 4, lookups))?;
    assert_eq!(count_bids(bytes), Ok(1));
    Ok(())
}

#[test]
fn digits_that_a_rule_or_the_width_can_hide_are_refused() -> TestResult {
    let rule = ConditionalFormatFormula::new()
        .set_rule("=$C2>$B2")
        .set_format(create_format("$#,##0"));
    let read_price = |price: f64| {
        edit_prices(|sheet| {
            sheet
                .write(1, 1, price)?
                .add_conditional_format(0, 1, 99, 1, &rule)
        })
        .map(count_bids)
    };
    assert_eq!(read_price(1900.0)?, Ok(1));
    assert_error_contains(read_price(1900.4)?, "cell B2: price is under a conditional");
    let bytes = edit_prices(|sheet| sheet.write(1, 1, 1900.0004))?;
    assert_error_contains(count_bids(bytes), "cell B2: price is shown as 1900.00");
    Ok(())
}
