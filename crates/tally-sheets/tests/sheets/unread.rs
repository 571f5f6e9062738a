//! Text and numbers that the reader cannot interpret, and that the carrier has to confirm.

use tally_sheets::{Format, write_lane_sheet};

use crate::fixture::*;

#[track_caller]
fn assert_warning(text: &str, expected_prefix: &str) {
    let warnings = list_warnings(text);
    assert!(
        (warnings.iter()).any(|warning| warning.starts_with(expected_prefix)),
        "{warnings:?} should have {expected_prefix:?}"
    );
}

#[test]
fn text_in_unknown_words_needs_confirmation() {
    for text in ["decided against", "over my dead body", "lieber nicht", "👎"] {
        for title in ["Notes", "Status", "Verdict", ""] {
            assert_eq!(
                list_warnings(&format!(
                    "lane;price;{title}\nCHI-DAL;1850;\nATL-MIA;1900;{text}"
                )),
                [format!(
                    "cell C3: {text:?} is not interpreted, so lane \"ATL-MIA\" is bid regardless of it"
                )]
            );
        }
        assert_warning(
            &format!("lane;price\nCHI-DAL;1850\n{text}\nATL-MIA;1900"),
            &format!("cell A3: {text:?} is not interpreted, so the priced rows below it"),
        );
        for (rows, cell) in [("TEXT\nTABLE", "A1"), ("TABLE\n\nTEXT", "A4")] {
            let rows = rows.replace("TEXT", &format!("Joe on CHI-DAL: {text}"));
            assert_warning(
                &rows.replace("TABLE", "lane;price\nCHI-DAL;1850"),
                &format!("cell {cell}: \"Joe on CHI-DAL"),
            );
        }
    }
}

#[test]
fn repeated_text_has_one_warning() {
    let warnings = list_warnings("lane;price;Notes\nCHI-DAL;1850;meh\nATL-MIA;1900;meh");
    assert_eq!(warnings.len(), 1);
    assert!(warnings[0].ends_with("(priced rows with this text: 2)"));
}

#[test]
fn number_that_can_be_cents_needs_confirmation() {
    const EXPECTED: &str = "cell C2: this number and those below it are read as a column";
    for title in ["trucks", "tolls", "stops"] {
        for rows in ["CHI-DAL,1850,5\nATL-MIA,1900,2", "CHI-DAL,1850,1"] {
            assert_warning(&format!("lane,price,{title}\n{rows}"), EXPECTED);
        }
    }
    assert_warning("lane,price,trucks\nCHI-DAL,1850,50", EXPECTED);
    assert_warning("lane,price,notes\nCHI-DAL,1850,2/load", "cell C2");
    assert_eq!(
        list_warnings("lane,price,tolls\nCHI-DAL,1850.00,5"),
        [""; 0]
    );
}

#[test]
fn ordinary_sheet_needs_no_confirmation() -> TestResult {
    let manifest = create_manifest(&["CHI-DAL", "ATL-MIA", "DEN-SEA"]);
    let download = write_lane_sheet(&manifest, tally_protocol::RoundId(1), Format::Csv)?;
    for text in [
        &*String::from_utf8(download)?.replace(",\n", ",1850\n"),
        "Alder Haulage, week 12\nlane;price\nCHI-DAL;1850\nTotal;1850\n\nThank you for your business",
        "lane;price\nAll prices in USD\nCHI-DAL;1850\nLane;Price\nATL-MIA;1900",
        "lane;price;Equipment;Mode\nCHI-DAL;1850;van;TL\nATL-MIA;1900;reefer;TL",
        "lane;price;Include;Carrier\nCHI-DAL;1850;Y;Alder\nATL-MIA;1900;yes;Alder",
        "lane;price;Route;Valid\nCHI-DAL;1850;Zürich to Dallas;2027-03-04",
        "lane;price;Notes\nCHI-DAL;1850;-\nATL-MIA;;decided against\nDEN-SEA;decoy;too far",
        "lane;price\n;$\nCHI-DAL;1850",
        "lane;price;Notes reference\nCHI-DAL;1850;decided against",
    ] {
        assert_eq!(list_warnings(text), [""; 0], "{text}");
    }
    Ok(())
}
