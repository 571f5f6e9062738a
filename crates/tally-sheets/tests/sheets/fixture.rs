//! A round to read sheets against, and assertions on errors.

use std::fmt::{Debug, Display};

use rust_xlsxwriter::{Workbook, Worksheet, XlsxError};
use tally_protocol::{Lane, Manifest, Price};
use tally_sheets::read_offers;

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
