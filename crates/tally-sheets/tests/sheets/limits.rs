//! Small files that expand past a limit are refused.

use std::io::{Cursor, Write};

use tally_protocol::rows::ReceiptRow;
use tally_protocol::{Reason, RoundId};
use tally_sheets::{Errors, Format, read_receipts, write_receipts};
use zip::write::SimpleFileOptions;

use crate::fixture::*;

#[test]
fn repeated_shared_string_counts_each_time() -> TestResult {
    let text = "x".repeat(1_000);
    let bytes =
        create_workbook(|sheet| sheet.write_row_matrix(0, 0, vec![[text.as_str(); 1_000]; 140]))?;
    assert_errors(
        bytes,
        &["the file exceeds the limit of 134217728 bytes of text"],
    );
    Ok(())
}

#[test]
fn expanding_part_is_refused_before_it_is_parsed() -> TestResult {
    for (name, unit, count, expected) in [
        (
            "xl/sharedStrings.xml",
            "x",
            2 << 20,
            "1048576 bytes in one text",
        ),
        ("xl/styles.xml", "<xf/>", 600_000, "500000 XML tags"),
    ] {
        let mut writer = zip::ZipWriter::new(Cursor::new(Vec::new()));
        writer.start_file(name, SimpleFileOptions::default())?;
        writer.write_all(unit.repeat(count).as_bytes())?;
        assert_errors(
            writer.finish()?.into_inner(),
            &[&format!("the file exceeds the limit of {expected}")],
        );
    }
    Ok(())
}

#[test]
fn rows_and_errors_are_limited() {
    let create_sheet = |row_count| format!("lane,price\n{}", "x,1\n".repeat(row_count));
    let error_count = read_steps(create_sheet(20_000)).map_err(|errors| errors.len());
    assert_eq!(error_count, Err(Errors::MAX_COUNT + 1));
    assert_errors(
        create_sheet(600_000),
        &["the file exceeds the limit of 600000 rows"],
    );
}

#[test]
fn receipts_of_a_large_committee_fit_a_cell() -> TestResult {
    let rows = [ReceiptRow {
        lane_id: "007".to_owned(),
        status: "accepted".to_owned(),
        reason: None,
        bid_id: "ab".repeat(32).parse()?,
        receipt: Some("r".repeat(1_700)),
        round: RoundId(7),
        evidence: Some("e".repeat(32_767)),
    }];
    for format in [Format::Csv, Format::Xlsx] {
        assert_eq!(read_receipts(&write_receipts(format, &rows)?)?, rows);
    }
    Ok(())
}

#[test]
fn text_that_is_copied_for_each_style_or_worksheet_is_limited() -> TestResult {
    let workbook = create_workbook(|sheet| sheet.write_row(0, 0, ["lane", "price"]))?;
    let styles = "<xf fontId=\"0\"/>".repeat(1_000) + "</cellXfs>";
    let long_text = "x".repeat(100_000);
    let bytes = replace_xml(
        &workbook,
        &[("Calibri", &long_text), ("</cellXfs>", &styles)],
    )?;
    assert_error_contains(count_bids(bytes), "bytes of cell styles");
    let bytes = replace_xml(&workbook, &[("theme/theme1", &long_text)])?;
    assert_error_contains(count_bids(bytes), "bytes in one link");
    assert_eq!(
        count_bids(replace_xml(&workbook, &[("</cellXfs>", &styles)])?),
        Ok(0)
    );
    Ok(())
}

/// Each row is a duplicate with two certificates.
#[test]
fn receipts_beyond_the_limits_of_other_sheets_are_read_back() -> TestResult {
    let row = ReceiptRow {
        lane_id: "L1".to_owned(),
        status: "refused".to_owned(),
        reason: Some(Reason::Duplicate),
        bid_id: "ab".repeat(32).parse()?,
        receipt: Some("r".repeat(4_800)),
        round: RoundId(7),
        evidence: Some("e".repeat(4_800)),
    };
    // These take over 256 MiB, the limit of another workbook after decompression.
    let rows = vec![row; 30_000];
    for format in [Format::Csv, Format::Xlsx] {
        assert!(read_receipts(&write_receipts(format, &rows)?)? == rows);
    }
    Ok(())
}
