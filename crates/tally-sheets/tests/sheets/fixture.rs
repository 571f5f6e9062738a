//! A round to read sheets against, and assertions on errors.

use std::fmt::{Debug, Display};
use std::io::{Cursor, Write};

use rust_xlsxwriter::{Workbook, Worksheet, XlsxError};
use tally_protocol::{Carrier, Lane, Manifest, Price, SigningKey};
use tally_sheets::{DecimalSeparator, Errors, LaneOptions, Offer, read_lanes, read_roster_sheet};

pub type TestResult<T = ()> = Result<T, Box<dyn std::error::Error>>;

/// Every lane has the grid 1000, 1010, ..., 3550.
pub fn create_manifest(lane_ids: &[&str]) -> Manifest {
    let create_lane = |id: &&str| Lane {
        id: id.to_string(),
        origin: format!("Zürich {id}"),
        destination: "Dallas, TX".to_owned(),
        min_price: Price(1_000_000_000),
        price_step: Price(10_000_000),
        demand: 2,
        ..Lane::default()
    };
    Manifest {
        lanes: lane_ids.iter().map(create_lane).collect(),
        ..Manifest::default()
    }
}

pub fn create_carrier(id: &str) -> Carrier {
    Carrier {
        id: id.to_owned(),
        public_key: SigningKey::from_seed(&[1; 32]).public_key(),
    }
}

/// Returns the offers of carrier `MC-1`, without the warnings.
pub fn read_offers(
    manifest: &Manifest,
    bytes: &[u8],
    separator: Option<DecimalSeparator>,
) -> Result<Vec<Offer>, Errors> {
    let sheet = tally_sheets::read_offers(manifest, &create_carrier("MC-1"), bytes, separator)?;
    Ok(sheet.offers)
}

/// Returns (lane index, step) pairs, or the errors as text.
pub fn read_steps(bytes: impl AsRef<[u8]>) -> Result<Vec<(u32, Option<u16>)>, Vec<String>> {
    match read_offers(
        &create_manifest(&["007", "CHI-DAL", "L3", "L4"]),
        bytes.as_ref(),
        None,
    ) {
        Ok(offers) => Ok(offers
            .iter()
            .map(|offer| (offer.lane.0, offer.step))
            .collect()),
        Err(errors) => Err(errors.0.iter().map(ToString::to_string).collect()),
    }
}

#[track_caller]
pub fn assert_errors(bytes: impl AsRef<[u8]>, expected_prefixes: &[&str]) {
    let errors = read_steps(bytes).expect_err("the sheet is invalid");
    assert_eq!(errors.len(), expected_prefixes.len(), "{errors:#?}");
    for (error, prefix) in errors.iter().zip(expected_prefixes) {
        assert!(
            error.starts_with(prefix),
            "{error:?} should start with {prefix:?}"
        );
    }
}

#[track_caller]
pub fn assert_error_contains(result: Result<impl Debug, impl Display>, expected: &str) {
    let message = result.expect_err(expected).to_string();
    assert!(
        message.contains(expected),
        "{message:?} should contain {expected:?}"
    );
}

/// Returns a workbook with one worksheet, which `fill` writes.
pub fn create_workbook(
    fill: impl FnOnce(&mut Worksheet) -> Result<&mut Worksheet, XlsxError>,
) -> TestResult<Vec<u8>> {
    let mut workbook = Workbook::new();
    fill(workbook.add_worksheet())?;
    Ok(workbook.save_to_buffer()?)
}

pub const LANE_HEADER: &str = "lane_id,origin,destination,min_price,price_step,demand";

/// Returns the number of offers in a round whose lanes are in USD.
pub fn count_bids(bytes: impl AsRef<[u8]>) -> Result<usize, Errors> {
    let mut manifest = create_manifest(&["CHI-DAL", "ATL-MIA", "DEN-SEA", "12"]);
    for lane in &mut manifest.lanes {
        lane.currency = "USD".to_owned();
    }
    read_offers(&manifest, bytes.as_ref(), None).map(|offers| offers.len())
}

/// Returns the warnings of a valid price sheet for the lanes `CHI-DAL`, `ATL-MIA` and `DEN-SEA`.
#[track_caller]
pub fn list_warnings(text: &str) -> Vec<String> {
    let manifest = create_manifest(&["CHI-DAL", "ATL-MIA", "DEN-SEA"]);
    let sheet =
        tally_sheets::read_offers(&manifest, &create_carrier("MC-1"), text.as_bytes(), None);
    let warnings = sheet.expect(text).warnings;
    warnings.iter().map(ToString::to_string).collect()
}

/// Returns the number of lanes in `template`, where `HEADER` stands for the required titles.
pub fn count_lanes(template: &str) -> Result<usize, Errors> {
    let text = template.replace("HEADER", LANE_HEADER);
    read_lanes(text.as_bytes(), 256, &LaneOptions::default()).map(|sheet| sheet.lanes.len())
}

pub fn derive_key(seed: u8) -> String {
    SigningKey::from_seed(&[seed; 32]).public_key().to_string()
}

/// Returns the number of carriers in `template`, where each `KEY` stands for another public key.
pub fn count_carriers(template: &str) -> Result<usize, Errors> {
    let text = (1..10).fold(template.to_owned(), |text, seed| {
        text.replacen("KEY", &derive_key(seed), 1)
    });
    read_roster_sheet(text.as_bytes()).map(|sheet| sheet.entries.len())
}

/// Returns `workbook` with each pair's first text replaced by its second in every part.
pub fn replace_xml(workbook: &[u8], replacements: &[(&str, &str)]) -> TestResult<Vec<u8>> {
    let mut archive = zip::ZipArchive::new(Cursor::new(workbook))?;
    let mut writer = zip::ZipWriter::new(Cursor::new(Vec::new()));
    for index in 0..archive.len() {
        let part = archive.by_index(index)?;
        writer.start_file(
            str::from_utf8(part.name_raw())?,
            zip::write::SimpleFileOptions::default(),
        )?;
        let xml = replacements
            .iter()
            .fold(std::io::read_to_string(part)?, |xml, (old, new)| {
                xml.replace(old, new)
            });
        writer.write_all(xml.as_bytes())?;
    }
    Ok(writer.finish()?.into_inner())
}
