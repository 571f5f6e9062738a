//! Price sheets that name a carrier.

use tally_sheets::Errors;

use crate::fixture::*;

/// Returns the number of offers that the carrier with `id` reads from `bytes`.
fn count_offers(id: &str, bytes: impl AsRef<[u8]>) -> Result<usize, Errors> {
    let manifest = create_manifest(&["CHI-DAL", "ATL-MIA", "C7"]);
    tally_sheets::read_offers(&manifest, &create_carrier(id), bytes.as_ref(), None)
        .map(|sheet| sheet.offers.len())
}

fn read_column(id: &str, title: &str, [first, second]: [&str; 2]) -> Result<usize, Errors> {
    let text = format!("{title};lane;price\n{first};CHI-DAL;1850\n{second};ATL-MIA;1900");
    count_offers(id, text)
}

#[test]
fn row_of_another_carrier_is_refused_under_any_title() {
    let (own_key, other_key) = (derive_key(1), derive_key(2));
    for (id, title, own, other) in [
        ("MC-1", "carrier_id", "MC-1", "MC-2"),
        ("MC-1", "carrier_id", "mc 01", "birch"),
        ("MC-1", "CarrierID", "", "Birch Lines"),
        ("MC-1", "Vendor code", "MC1", "V-77"),
        ("MC-123", "MC #", "123", "456"),
        ("MC-1", "Carrier", "MC-1", "Birch Lines"),
        ("MC-1", "Carrier", "", "X9"),
        ("MC-1", "Frachtführer", "", "MC-2"),
        ("MC-1", "", "", "MC-10"),
        ("MC-1", "public_key", &own_key, &other_key),
        ("alder", "Carrier", "Alder Haulage LLC", "birch"),
        ("alder", "Account", "alder", "birch"),
        ("alder", "Carrier", "ALDER", "alder-west"),
        ("ALDR", "SCAC", "", "BRCH"),
        ("123456", "MC number", "MC-123456", "654321"),
    ] {
        assert_error_contains(
            read_column(id, title, [own, other]),
            &format!("cell A3: the row names the carrier {other:?}, but this key bids for {id:?}"),
        );
        assert_error_contains(read_column(id, "carrier_id", [other; 2]), "2 errors");
        assert_eq!(read_column(id, title, [own; 2]), Ok(2), "{title}");
    }
}

#[test]
fn name_that_cannot_be_compared_must_be_the_same_in_all_priced_rows() {
    for (title, first, second) in [
        ("Carrier", "Alder Haulage", "Birch Lines"),
        ("Company name", "Alder", "Birch"),
        ("SCAC", "ALDR", "BRCH"),
        ("DOT number", "1234567", "7654321"),
    ] {
        assert_eq!(read_column("MC-1", title, [first; 2]), Ok(2), "{title}");
        assert_error_contains(
            read_column("MC-1", title, [first, second]),
            &format!("cell A3: the row names the carrier {second:?}, but A2 names {first:?}"),
        );
    }
}

#[test]
fn other_carrier_is_allowed_for_reference_or_without_a_price() {
    for title in ["Incumbent carrier", "carrier_id reference"] {
        assert_eq!(read_column("MC-1", title, ["MC-2", "MC-3"]), Ok(2));
    }
    let text = "carrier_id,lane,price\nMC-1,CHI-DAL,1850\nMC-2,ATL-MIA,";
    assert_eq!(count_offers("MC-1", text), Ok(1));
    assert_eq!(read_column("C1", "Return lane", ["C7", ""]), Ok(2));
}

#[test]
fn title_subtitle_or_worksheet_of_another_carrier_is_refused() -> TestResult {
    for (template, cell) in [
        ("Carrier: ID\nlane,price\nCHI-DAL,1850", "A1"),
        ("Carrier ID,ID\nlane,price\nCHI-DAL,1850", "B1"),
        ("MC number,ID\nlane,price\nCHI-DAL,1850", "B1"),
        ("Rates of ID\nlane,price\nCHI-DAL,1850", "A1"),
        ("lane,price\nCHI-DAL,1850\nID\nATL-MIA,1900", "A3"),
    ] {
        let read_sheet = |id: &str| {
            let (start, end) = template.rsplit_once("ID").unwrap_or_default();
            count_offers("MC-1", [start, id, end].concat())
        };
        assert_error_contains(
            read_sheet("MC-2"),
            &format!("cell {cell}: this title or note names the carrier \"MC-2\""),
        );
        assert!(read_sheet("MC-1").is_ok(), "{template}");
    }
    let workbook = create_workbook(|sheet| {
        sheet.set_name("MC-2")?.write_row(0, 0, ["lane", "price"])?;
        sheet.write_row(1, 0, ["CHI-DAL", "1850"])
    })?;
    assert_error_contains(count_offers("MC-1", &workbook), "the worksheet's name");
    assert_eq!(count_offers("MC-2", &workbook), Ok(1));
    Ok(())
}

#[test]
fn blank_cell_continues_the_carrier_above_it() {
    let read_rows = |id| {
        count_offers(
            "MC-1",
            format!("Carrier,lane,price\n{id},CHI-DAL,\n,ATL-MIA,1900"),
        )
    };
    assert_error_contains(
        read_rows("MC-2"),
        "cell A3: this cell is blank, and A2 above it names the carrier \"MC-2\"",
    );
    assert_eq!(read_rows("MC-1"), Ok(1));
}

#[test]
fn name_of_a_carrier_whose_id_is_a_code_is_accepted() {
    assert_eq!(read_column("ALDR", "Carrier", ["Alder Haulage"; 2]), Ok(2));
    assert_error_contains(read_column("ALDR", "Carrier", ["", "BRCH"]), "cell A3");
    assert_error_contains(
        read_column("alder", "Carrier", ["", "Birch Lines"]),
        "cell A3",
    );
}

#[test]
fn name_that_cannot_be_compared_is_reported_unless_the_sheet_has_the_own_id() {
    let find_cell = |text: &str| {
        let (manifest, carrier) = (create_manifest(&["CHI-DAL"]), create_carrier("MC-1"));
        let sheet = tally_sheets::read_offers(&manifest, &carrier, text.as_bytes(), None);
        sheet.expect(text).unverified_name?.cell
    };
    for (text, expected) in [
        ("Company,lane,price\nAlder Haulage,CHI-DAL,1850", Some("A2")),
        ("Carrier,Sterling\nlane,price\nCHI-DAL,1850", Some("B1")),
        ("Carrier: Sterling\nlane,price\nCHI-DAL,1850", Some("A1")),
        ("Carrier: Sterling (MC-1)\nlane,price\nCHI-DAL,1850", None),
        ("Company,id,lane,price\nAlder,MC-1,CHI-DAL,1850", None),
        ("Week 12\nlane,price\nCHI-DAL,1850", None),
    ] {
        assert_eq!(find_cell(text).as_deref(), expected, "{text}");
    }
}
