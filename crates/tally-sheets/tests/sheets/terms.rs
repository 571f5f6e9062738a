//! A price sheet must agree with the round on routes, details, grids and currency.

use tally_protocol::Manifest;
use tally_sheets::{Format, parse_offer, write_lane_sheet};

use crate::fixture::*;

fn create_detailed_manifest() -> Manifest {
    let mut manifest = create_manifest(&["A"]);
    manifest.detail_names = [
        "Equipment",
        "Origin (ZIP)",
        "Miles",
        "Start",
        "Rate basis",
        "Notes",
    ]
    .map(String::from)
    .into();
    manifest.lanes[0].details = ["Reefer", "07102", "1,200", "2027-03-04", "Flat", "Hazmat"]
        .map(String::from)
        .into();
    manifest.lanes[0].currency = "USD".to_owned();
    manifest
}

fn count_offers(manifest: &Manifest, text: &str) -> Result<usize, String> {
    let offers = read_offers(manifest, text.as_bytes(), None);
    offers
        .map(|offers| offers.len())
        .map_err(|errors| errors.to_string())
}

#[test]
fn route_of_another_round_is_refused() {
    assert_errors(
        "lane_id,origin,destination,price\nL3,Reno,Dallas,1850\nL4,Zürich L4,\"Dallas, GA\",1850\n007,Reno,Boise,",
        &[
            "cell B2: the row's route, \"Reno\" to \"Dallas\", differs",
            "cell C3: the row's route",
        ],
    );
    assert_errors(
        "lane,from,to,price\nL3,Dallas,Zürich,1850",
        &["cell B2: the row's route"],
    );
    let steps = read_steps("lane_id,origin,destination,price\nL3,ZURICH,dallas tx usa,1850");
    assert_eq!(steps, Ok(vec![(2, Some(85))]));
}

#[test]
fn download_is_accepted_as_spreadsheets_save_it_but_not_with_other_terms() -> TestResult {
    let manifest = create_detailed_manifest();
    let download = String::from_utf8(write_lane_sheet(
        &manifest,
        tally_protocol::RoundId(1),
        Format::Csv,
    )?)?
    .replace("USD,\n", "USD,1850\n");
    for (original, saved) in [
        ("07102", "7102"),
        ("\"1,200\"", "1200"),
        ("2027-03-04", "3/4/2027"),
        ("1000.00", "1000"),
        ("Hazmat", "Hazmat (ask Jo)"),
    ] {
        assert!(download.contains(original), "{download}");
        assert_eq!(
            count_offers(&manifest, &download.replace(original, saved)),
            Ok(1)
        );
    }
    for (original, changed, expected) in [
        ("Reefer", "Dry van", "Equipment, \"Dry van\", differs"),
        ("Flat", "Per mile", "Rate basis"),
        ("Hazmat", "", "Notes"),
        ("1000.00", "900.00", "min_price"),
        (
            "USD",
            "CAD",
            "price is in CAD, but the lane's currency is USD",
        ),
    ] {
        assert_error_contains(
            count_offers(&manifest, &download.replace(original, changed)),
            expected,
        );
    }
    assert_eq!(
        count_offers(&manifest, "lane,price,notes,miles\nA,1850,backhaul,"),
        Ok(1)
    );
    Ok(())
}

#[test]
fn detail_that_a_spreadsheet_took_for_a_date_is_accepted() {
    let mut manifest = create_detailed_manifest();
    manifest.lanes[0].details[2] = "10-12".to_owned();
    assert_eq!(
        count_offers(&manifest, "lane,miles,price\nA,10/12/2027,1850"),
        Ok(1)
    );
    assert!(count_offers(&manifest, "lane,miles,price\nA,10/14/2027,1850").is_err());
}

#[test]
fn another_currency_is_refused_wherever_it_is_named() {
    let manifest = create_detailed_manifest();
    for template in [
        "lane,price\nA,XXX 1850",
        "lane,price\nA,$1850 XXX",
        "lane,Price (XXX)\nA,1850",
        "lane,Price XXX\nA,$1850",
        "lane,price,Ccy\nA,1850,XXX",
        "All prices in XXX\nlane,price\nA,$1850",
        "lane,price\nA,1850\n\nRates are in XXX.",
        "lane,price\nA,1850\n\nCurrency,XXX",
        "Prices in XXX at 1 USD = 1.35 CAD\nlane,price\nA,1850",
        "lane,price\n,XXX\nA,1850",
        "lane,price\nNorthern lanes (XXX)\nA,1850",
        "lane,price,\nA,1850,XXX",
        "lane,price,Memo\nA,1850,quoted in XXX",
    ] {
        assert_eq!(
            count_offers(&manifest, &template.replace("XXX", "USD")),
            Ok(1)
        );
        assert_error_contains(
            count_offers(&manifest, &template.replace("XXX", "CAD")),
            "price is in CAD",
        );
    }
    assert_error_contains(
        parse_offer(&manifest, tally_protocol::LaneIndex(0), "1850 €", None),
        "price is in EUR",
    );
}

#[test]
fn currency_is_recognized_by_name_or_symbol() {
    let manifest = create_detailed_manifest();
    for (mark, code) in [
        ("Canadian dollars", "CAD"),
        ("$CDN", "CAD"),
        ("in euros", "EUR"),
        ("zł", "PLN"),
        ("RON", "RON"),
        ("pesos", "pesos"),
    ] {
        let result = count_offers(&manifest, &format!("lane,Price ({mark})\nA,1850"));
        assert_error_contains(result, &format!("price is in {code}"));
    }
    let text = "Euro Freight, by Ron\nlane,price,Memo\nA,1850 US dollars,tolls are paid in CAD";
    assert_eq!(count_offers(&manifest, text), Ok(1));
}

#[test]
fn unusual_mark_is_refused_in_a_title_a_note_and_a_cell() {
    let manifest = create_detailed_manifest();
    for mark in [
        "₽", "Ft", "₺", "฿", "lei", "kr", "Rs", "PHP", "NT$", "RD$", "руб.", "円", "rubles", "¢",
    ] {
        for template in [
            "lane,price\nA,1850 XXX",
            "lane,Price (XXX)\nA,1850",
            "lane,Price XXX\nA,1850",
            "All prices in XXX\nlane,price\nA,1850",
            "lane,price\nA,1850\n\nCurrency: XXX",
            "lane,price\n,XXX\nA,1850",
            "lane,price,Unit\nA,1850,XXX",
        ] {
            let text = template.replace("XXX", mark);
            assert!(count_offers(&manifest, &text).is_err(), "{text}");
        }
    }
    for text in [
        "Lanes in Ft. Worth, by Bob\nlane,Price (all in)\nA,1850",
        "TL rates that we won\nlane,Price (per ft),Airport,Trailer\nA,1850,MAD,R",
        "Carrier,Sterling\nContact,Bob\nMode,TL\nlane,price\nA,1850",
        "lane,Price (TL dry van)\nA,1850",
    ] {
        assert_eq!(count_offers(&manifest, text), Ok(1), "{text}");
    }
}

#[test]
fn number_format_is_read_in_the_section_that_shows_the_price() -> TestResult {
    let read_price = |code: &str, is_text: bool| {
        let format = rust_xlsxwriter::Format::new().set_num_format(code);
        let bytes = create_workbook(|sheet| {
            sheet.write_row(0, 0, ["lane", "price"])?.write(1, 0, "A")?;
            match is_text {
                true => sheet.write_with_format(1, 1, "1850", &format),
                false => sheet.write_with_format(1, 1, 1850, &format),
            }
        })?;
        TestResult::Ok(
            read_offers(&create_detailed_manifest(), &bytes, None).map(|offers| offers[0].step),
        )
    };
    for code in [
        "[$$-409]0",
        "[$USD] 0",
        "\"USD $\"0",
        "$0.00\"/mi\"",
        "0\" per load\"",
        "0.00\\-",
        "[=0]\"-\";#,##0.00",
        "[=0]\"\";General",
        "[Red][<=0]\"n/a\";[Blue]$0",
        "[>5000]\"€\"0;[<1]\"\";0",
        "[<1000]\"\"",
        "0;[$€-407]0;;@",
    ] {
        assert_eq!(read_price(code, false)?, Ok(Some(85)), "{code}");
    }
    for (code, expected) in [
        ("[$$-1009]0", "is in CAD"),
        ("[$$-2C0A]0", "is in ARS"),
        ("[$$-2009]0", "is marked"),
        ("[$₴-422]0", "is in UAH"),
        ("0 \"kr\"", "is in kr"),
        ("0\\ ₽", "is in RUB"),
        ("0\" Ft\"", "is in HUF"),
        ("\"R\"0", "is in ZAR"),
        ("\"S/\"0", "is in PEN"),
        ("\"Gs.\"0", "is marked \"Gs\""),
        ("\"TT$\"0", "is in TT$"),
        ("$0\" €\"", "is marked"),
        ("0\"/load CAD\"", "is marked"),
        ("0.0,\"k\"", "is marked \"k\""),
        ("[<1000]$0;\"R$\"0", "is in BRL"),
        ("[>=1000]\"\";0", "hidden by its number format"),
        ("[<>0]\"call\";0", "hidden by its number format"),
    ] {
        assert_error_contains(read_price(code, false)?, expected);
    }
    assert_error_contains(read_price("@\" CAD\"", true)?, "is in CAD");
    assert_error_contains(read_price("0;0;0;", true)?, "hidden");
    assert_eq!(read_price("[$€-407]0", true)?, Ok(Some(85)));
    Ok(())
}

#[test]
fn route_is_checked_in_the_columns_of_a_carrier() {
    let mut manifest = create_manifest(&["A", "B"]);
    manifest.lanes[0].origin = "Portland, OR".to_owned();
    manifest.lanes[1].origin = "Reno, NV".to_owned();
    for (titles, valid, stale) in [
        ("Pickup", "Portland", "Reno"),
        ("Pickup", "Monday", "\"Boise, ID\""),
        ("From city", "Portland OR", "Boise"),
        ("Origin city,Origin state", "Portland,OR", "Portland,ME"),
        ("Route", "Portland to Dallas", "Boise to Tulsa"),
        ("Route", "PDX - DFW", "Dallas → Portland"),
        ("Hours", "Mon to Fri", "Reno - Dallas"),
    ] {
        let read_cells =
            |cells| count_offers(&manifest, &format!("lane,{titles},price\nA,{cells},1850"));
        assert_eq!(read_cells(valid), Ok(1));
        assert_error_contains(read_cells(stale), "the row's route");
    }
}

#[test]
fn round_without_a_currency_takes_one_currency_per_sheet() {
    assert_errors(
        "lane,price\n007,$1850\nL3,USD 1850\nL4,C$1850",
        &["cell B4: price is in the currency CAD"],
    );
}

#[test]
fn detail_with_another_sign_or_order_differs() {
    let mut manifest = create_detailed_manifest();
    for (detail, same, other) in [
        ("-10 F", "−10 f", "10 F"),
        ("10 F", "+10 F", "-10 F"),
        ("34-38 F", "34 - 38 F", "34.38 F"),
        ("<40 t", "< 40 t", ">40 t"),
        ("2027-03-04", "04.03.2027", "2027-04-03"),
        ("2027-03-26", "3/26/27", "3/27/26"),
        ("3/4/2027", "2027-03-04", "4/3/2027"),
        ("Kühler", "K\u{fffd}hler", "B\u{fffd}che"),
    ] {
        manifest.lanes[0].details[3] = detail.to_owned();
        let read_detail =
            |text| count_offers(&manifest, &format!("lane,start,price\nA,{text},1850"));
        assert_eq!(read_detail(same), Ok(1));
        assert_error_contains(read_detail(other), "differs from that of lane");
    }
}

#[test]
fn price_on_another_basis_than_the_lane_has_is_refused() {
    let manifest = create_detailed_manifest();
    let read_title = |title| count_offers(&manifest, &format!("lane,{title}\nA,1850"));
    assert_eq!(read_title("Rate per load"), Ok(1));
    assert_error_contains(read_title("Price (per mile)"), "another basis");
    assert_errors(
        "lane,Price (cents)\nL3,1850",
        &["cell B2: price is in cents"],
    );
}
