//! Quantities beside a price.

use crate::fixture::*;

fn create_sheet(title: &str, [first, second]: [&str; 2]) -> String {
    format!("lane;price;{title}\nCHI-DAL;1850;{first}\nATL-MIA;1900;{second}")
}

#[test]
fn price_with_a_quantity_below_one_is_refused_under_any_title() {
    for (title, value) in [
        ("capacity", "0"),
        ("Capacity (loads/week)", "0.0"),
        ("Trucks", "0 trucks"),
        ("Active drivers", "0"),
        ("Qty", "-1"),
        ("Loads per week", "0,5"),
        ("Units", "none"),
        ("Kapazität", "0"),
        ("Rigs on hand", "0"),
        ("", "0"),
    ] {
        for first in ["1", "3", value] {
            let result = count_bids(create_sheet(title, [first, value]));
            assert_error_contains(
                result,
                &format!("cell C3: column {title:?} has the quantity"),
            );
        }
    }
    assert_error_contains(
        count_bids(create_sheet("Active tractors", ["3", "0"])),
        "cell C3: column \"Active tractors\" has the quantity 0",
    );
    assert_error_contains(
        count_bids(create_sheet("Min loads", ["0", "3"])),
        "cell C3: column \"Min loads\" requires at least 3",
    );
}

#[test]
fn numeric_quantity_of_a_workbook_is_read() -> TestResult {
    let workbook = create_workbook(|sheet| {
        sheet.write_row(0, 0, ["lane", "price", "capacity"])?;
        sheet.write(1, 0, "CHI-DAL")?.write_row(1, 1, [1850, 0])
    })?;
    assert_error_contains(count_bids(workbook), "cell C2: column \"capacity\" has");
    Ok(())
}

#[test]
fn quantity_above_one_needs_confirmation() {
    for title in ["capacity", "Trucks per week", "Camions"] {
        assert_eq!(
            list_warnings(&create_sheet(title, ["1", "3"])),
            [format!(
                "cell C3: column {title:?} has 3, but a bid offers exactly 1 unit of its lane's demand, whatever quantity the sheet states (priced rows with more than 1: 1)"
            )]
        );
    }
}

#[test]
fn other_numbers_and_quantities_without_a_bid_are_accepted() {
    for text in [
        create_sheet("capacity", ["1", ""]),
        create_sheet("capacity reference", ["0", "3"]),
        create_sheet("Tolls", ["0", "35"]),
        create_sheet("Transit days", ["0", "2"]),
        create_sheet("Skip", ["0", "0"]),
        create_sheet("Linehaul share", ["0", "0.8"]),
        "lane;price;capacity\nCHI-DAL;1850;1\nATL-MIA;;0\nDEN-SEA;decoy;0".to_owned(),
        ";lane;price\n0;CHI-DAL;1850\n1;ATL-MIA;1900".to_owned(),
    ] {
        assert_eq!(list_warnings(&text), [""; 0], "{text}");
    }
}
