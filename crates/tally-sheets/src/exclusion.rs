//! Columns that a reader does not use, but that say to leave a row out.

use crate::grid::{Cell, Content};
use crate::header::Header;
use crate::words::{is_listed, normalize_name, split_words};
use crate::{Row, SheetError};

/// What says that a row of one kind of sheet does not apply. Each list is separated by spaces, and
/// its entries have no spaces or punctuation.
pub(crate) struct Exclusion {
    /// Whole values.
    values: &'static str,
    /// Words anywhere in a value.
    words: &'static str,
    /// Titles under which `no` excludes a row.
    including_titles: &'static str,
    /// Titles under which `yes` excludes a row.
    excluding_titles: &'static str,
    advice: &'static str,
}

pub(crate) const PRICE_EXCLUSION: Exclusion = Exclusion {
    values: "nobid donotbid dontbid notbidding decline declined withdrawn",
    words: "",
    including_titles: "include included submit send bidding willbid participate participating",
    excluding_titles: "exclude excluded skip nobid decline",
    advice: "but it has a price; clear one of the two cells",
};

pub(crate) const LANE_EXCLUSION: Exclusion = Exclusion {
    values: "cancelled canceled inactive withdrawn deleted",
    words: "",
    including_titles: "include included active isactive",
    excluding_titles: "exclude excluded cancelled canceled inactive",
    advice: "but every row becomes a lane; delete the row, or clear this cell",
};

pub(crate) const CARRIER_EXCLUSION: Exclusion = Exclusion {
    values: "hold onhold dnu donotuse notactive notapproved outofservice expired pending paused removed closed rejected",
    words: "suspended suspendu suspendido inactive inactif inactivo blocked banned barred blacklisted disabled deactivated revoked terminated ineligible",
    including_titles: "active isactive enabled approved eligible allowed canbid maybid authorized authorised valid include",
    excluding_titles: "suspended issuspended inactive blocked disabled hold onhold dnu donotuse exclude",
    advice: "but its status is not suspended; say active or suspended in a column titled status",
};

fn parse_flag(cell: &Cell) -> Option<bool> {
    match &cell.content {
        Content::Boolean(value) => Some(*value),
        Content::Number(value, _) => Some(*value != 0.0),
        Content::Text(text) if is_listed(text, "yes y true x 1") => Some(true),
        Content::Text(text) if is_listed(text, "no n false 0") => Some(false),
        _ => None,
    }
}

impl Exclusion {
    fn is_match(&self, header: Option<&Header>, cell: &Cell) -> bool {
        let is_among = |text: &str, list: &str| {
            list.split(' ')
                .any(|entry| normalize_name(text).eq(entry.chars()))
        };
        let has_flag = header.zip(parse_flag(cell)).is_some_and(|(header, flag)| {
            let titles = if flag {
                self.excluding_titles
            } else {
                self.including_titles
            };
            is_among(&header.title, titles)
        });
        has_flag
            || cell.as_text().is_some_and(|text| {
                is_among(text, self.values)
                    || split_words(text).any(|word| is_listed(word, self.words))
            })
    }

    /// Refuses `row` if one of `cells` excludes it.
    pub fn check_cells<'a>(
        &self,
        row: Row,
        mut cells: impl Iterator<Item = (Option<&'a Header>, &'a Cell)>,
    ) -> Result<(), SheetError> {
        let Some((header, cell)) = cells.find(|(header, cell)| self.is_match(*header, cell)) else {
            return Ok(());
        };
        let source = header.map_or("this cell".to_owned(), |header| {
            format!("column {:?}", header.title)
        });
        let message = format!("{source} seems to exclude the row, {}", self.advice);
        Err(SheetError::at_cell(
            row.number(),
            cell.column_index,
            message,
        ))
    }
}
