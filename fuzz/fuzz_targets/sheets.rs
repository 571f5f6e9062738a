//! No file panics a spreadsheet reader.
#![no_main]

use tally_fuzz::SAMPLE;

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let manifest = SAMPLE.round.manifest();
    let carrier = &manifest.carriers.listed()[0];
    if let Ok(sheet) = tally_sheets::read_offers(manifest, carrier, data, None) {
        assert!(sheet.offers.len() <= manifest.lanes.len());
    }
    if let Ok(sheet) = tally_sheets::read_lanes(data, manifest.step_count, &Default::default()) {
        assert!(
            sheet
                .lanes
                .iter()
                .all(|lane| lane.price_step.0 > 0 && lane.demand > 0)
        );
    }
    _ = tally_sheets::read_roster(data);
});
