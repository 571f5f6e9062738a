//! Chooses the further columns of a lane sheet that are signed into the public manifest.

use tally_protocol::Manifest;

use super::LaneOptions;
use crate::header::{Header, normalize_name};
use crate::prices::PRICE;
use crate::{Errors, SheetError, Table};

/// A column with one of these words may show what the exchange expects to pay, or who hauls today.
const CONFIDENTIAL_WORDS: &str = "budget target reserve incumbent internal confidential private margin cost spend paid savings benchmark revenue";
const MONEY_WORDS: &str = "price prices rate rates bid bids offer quote rpm";
/// With one of these words, a title with a money word says how prices are to be read.
const BASIS_WORDS: &str = "basis type unit uom";

fn is_confidential(header: &Header) -> bool {
    header.has_word(CONFIDENTIAL_WORDS)
        || (header.has_word(MONEY_WORDS) && !header.has_word(BASIS_WORDS))
}

fn has_title(header: &Header, title: &str) -> bool {
    normalize_name(&header.title).eq(normalize_name(title))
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
        if (header.is_hidden || is_confidential(header)) && !is_among(&options.published_columns) {
            let cause = if header.is_hidden {
                "is hidden"
            } else {
                "may be confidential"
            };
            warnings.push(format!("column {title:?} {cause}, so carriers will not see it; --publish-column includes it"));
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
