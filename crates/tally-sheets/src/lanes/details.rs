//! Chooses the further columns of a lane sheet that are signed into the public manifest.

use tally_protocol::Manifest;

use super::LaneOptions;
use crate::header::Header;
use crate::lane_columns::MAX_UNITS;
use crate::prices::{PRICE, ROUND, UNITS};
use crate::words::{is_listed, normalize_name, split_words};
use crate::{Errors, SheetError, Table};

/// The details that carriers need and that say nothing about money or other firms, in lowercase and
/// without spaces. Any other column is published only on request.
const KNOWN_DETAILS: &str = "equipment equipmenttype trailer trailertype trailerlength mode servicetype servicelevel miles mileage distance totalmiles loadedmiles weight averageweight avgweight maxweight commodity hazmat temperature temp pallets stops stopcount loadtype loads volume weeklyvolume weeklyloads annualvolume annualloads frequency transitdays transittime leadtime teamrequired droptrailer start end startdate enddate effectivedate ratebasis pricebasis ratetype";
/// A title may also be one of these ends of a lane, followed by one of the attributes.
const LANE_ENDS: &str = "origin destination dest pickup delivery";
const END_ATTRIBUTES: &str = "city state province country region zip zipcode zip3 postalcode postcode date day days time window hours";
/// These words may follow a title, as in `Weight (lbs)` or `Loads per week`.
const UNIT_WORDS: &str =
    "mi miles km lb lbs kg t ft m f c days hours loads per week month year y n";

pub(super) fn is_known_detail(header: &Header) -> bool {
    let is_known = |words: &[&str]| {
        is_listed(&words.concat(), KNOWN_DETAILS)
            || matches!(words, [end, rest @ ..] if is_listed(end, LANE_ENDS) && is_listed(&rest.concat(), END_ATTRIBUTES))
    };
    let words = Vec::from_iter(split_words(&header.title));
    let unit_count = words
        .iter()
        .rev()
        .take_while(|word| is_listed(word, UNIT_WORDS))
        .count();
    // `Miles ($)` is an amount.
    let has_symbol = header.title.contains(|character: char| {
        !character.is_ascii_alphanumeric() && !" _-/.?#()[]°".contains(character)
    });
    !has_symbol && (0..=unit_count).any(|count| is_known(&words[..words.len() - count]))
}

fn has_title(header: &Header, title: &str) -> bool {
    normalize_name(&header.title).eq(normalize_name(title))
}

/// Returns whether the column of `header` is a known detail, or `options` say what to do with it.
pub(super) fn is_explained(header: &Header, options: &LaneOptions) -> bool {
    let mut titles = (options.published_columns.iter()).chain(&options.omitted_columns);
    is_known_detail(header) || titles.any(|title| has_title(header, title))
}

/// Returns the columns to publish, and adds a warning for each that is left out by default.
pub(super) fn select_details<'a>(
    table: &'a Table,
    options: &LaneOptions,
    warnings: &mut Vec<String>,
) -> Result<Vec<&'a Header>, Errors> {
    let (mut selected, mut errors) = (Vec::<&Header>::new(), Errors::default());
    for title in options
        .published_columns
        .iter()
        .chain(&options.omitted_columns)
    {
        if !table
            .other_headers()
            .iter()
            .any(|header| has_title(header, title))
        {
            errors.add(SheetError::new(format!(
                "the sheet has no further column {title:?} to publish or omit"
            )));
        }
    }
    let used_indices = table.list_used_columns();
    for header in table.other_headers() {
        let title = &header.title;
        let is_among = |titles: &[String]| titles.iter().any(|title| has_title(header, title));
        if is_among(&options.omitted_columns) || !used_indices.contains(&header.column_index) {
            continue;
        }
        if (header.is_hidden || !is_known_detail(header)) && !is_among(&options.published_columns) {
            let cause = if header.is_hidden {
                "is hidden"
            } else {
                "is not a known lane detail"
            };
            warnings.push(format!("column {title:?} {cause}, so it stays private; --publish-column shows it to everyone"));
            continue;
        }
        let fault = if selected.len() == Manifest::MAX_DETAILS {
            format!(
                "is past the limit of {} further columns; delete it",
                Manifest::MAX_DETAILS
            )
        } else if title.len() > Manifest::MAX_TEXT_LENGTH {
            format!(
                "has a title of more than {} bytes; rename it",
                Manifest::MAX_TEXT_LENGTH
            )
        } else if selected.iter().any(|other| has_title(other, title)) {
            "appears twice; rename it".to_owned()
        } else if ROUND.is_named_by(header)
            || has_title(header, UNITS.name) && table.get_header(MAX_UNITS).is_some()
        {
            "has the name of a column of the carriers' sheet; rename it".to_owned()
        } else if PRICE
            .select_headers(&[PRICE.name, title].map(Header::from_title))
            .len()
            > 1
        {
            "would be taken for the carriers' price column; rename it".to_owned()
        } else {
            selected.push(header);
            continue;
        };
        let message = format!("column {title:?} {fault}, or pass --omit-column");
        errors.add(SheetError::at_cell(
            header.row_number,
            header.column_index,
            message,
        ));
    }
    errors.into_result(selected)
}
