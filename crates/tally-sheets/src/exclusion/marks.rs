//! Finds a column that can select rows by marks or answers, whatever its title says.

use std::collections::BTreeMap;

use super::columns::{is_placeholder, parse_foreign_flag};
use super::{has_other_subject, is_among};
use crate::grid::{Cell, Content};
use crate::header::Header;
use crate::words::{has_word, is_listed, normalize_name, split_words};
use crate::{Row, SheetError};

const MARKS: &str = "y true go bid keep ✓ ✔ ☑ ☒ ✅ √";
/// These values are marks unless the title has one of [`CODE_WORDS`]: `OK` is also a state.
const POSSIBLE_MARKS: &str = "t ok in *";
const CODE_WORDS: &str = "state st leg ib ob day check margin";
/// These values fit a column of answers.
const UNDECIDED_WORDS: &str = "maybe tbd tbc later pending unsure";
const CROSSES: &str = "n no false ✗ ✘ ✖ ❌ ☐";
/// These values are answers only beside a mark, since `Drop` is also a trailer and `F` a flatbed.
const POSSIBLE_CROSSES: &str = "f drop out pass";
/// A title with one of these words names a property of a lane or a price.
const PROPERTY_WORDS: &str = "bonded backhaul backhauls headhaul dedicated drop hook unload preload preloaded dock stop multistop deadhead equipment container chassis drayage port conestoga stepdeck lowboy refrigerated insulated dangerous alcohol liquor pharma produce fragile stackable palletized pallets glove inside residential crossborder fast canada mexico insured certified certification roundtrip solo teams flatbed van dry tanker intermodal rail ltl ftl power oversize overweight heavy temperature temp frozen food haz hazardous gefahrgut direction adr twic tsa ctpat smartway carb expedited express urgent overnight night nights holiday holidays saturday saturdays sunday sundays seasonal local regional domestic international inbound outbound appointment appt touch tarping straps chains escort permit permits ferry tracking gps eld edi asset broker brokered won held hauled strategic priority preferred favorite favourite changed updated revised checked reviewed verified submitted negotiable firm fixed w9 1099 minority woman women veteran diverse diversity mbe wbe dbe union factoring ach api tpat newsletter dimensional interstate intrastate recurring";
/// So does a title that contains one of these names, apart from spaces and punctuation.
const PROPERTY_NAMES: &str =
    "quickpay smallbusiness highvalue floorload sealrequired blanketwrap portalaccess emailoptin";
/// These words do so only in a title that decides nothing: `Manager`, but not `Manager OK`.
const GENERIC_WORDS: &str = "load trip driver drivers owner new existing current core key spot contract customer shipper rep dispatcher contact manager initials pickup delivery";
const DECISION_WORDS: &str = "approve approved approval ok okay accept accepted keep take want use select selected send go run haul";
/// Under a title with one of these words, 0 and 1 are counts.
const COUNT_WORDS: &str = "trucks tractors trailers loads count qty quantity number no capacity volume units days hours stops rank tier";

/// Returns whether the reader knows that `title` is about something other than a selection of rows.
pub(crate) fn has_known_subject(title: &str) -> bool {
    let is_about_party = has_word(title, "approved")
        && split_words(title)
            .nth(1)
            .is_some_and(|word| is_listed(word, "customer shipper"));
    let name = String::from_iter(normalize_name(title));
    has_other_subject(title)
        || PROPERTY_NAMES.split(' ').any(|part| name.contains(part))
        || has_word(title, PROPERTY_WORDS)
        || has_word(title, GENERIC_WORDS) && (!has_word(title, DECISION_WORDS) || is_about_party)
        || has_word(title, "live") && has_word(title, "load")
        || has_word(title, "all") && has_word(title, "in")
        || is_among(title, "inout inorout")
}

/// Counts the marks in the unused columns of the rows that count.
#[derive(Default)]
pub(crate) struct MarkFinder<'a> {
    row_count: usize,
    /// By column index. It is `None` for a column that has a known subject.
    columns: BTreeMap<u32, Option<MarkColumn<'a>>>,
}

#[derive(Default)]
struct MarkColumn<'a> {
    header: Option<&'a Header>,
    mark_count: usize,
    cross_count: usize,
    /// An `x` is a mark, but a cross beside other marks.
    x_count: usize,
    /// The number of [`POSSIBLE_CROSSES`].
    possible_cross_count: usize,
    other_count: usize,
    /// Whether one of those is a single letter, as the days `M`, `T` and `F` are.
    has_other_letter: bool,
    /// The number of zeros, and of ones.
    digit_counts: [usize; 2],
    /// The number of cells that hold the index of their row.
    index_count: usize,
    first_row_number: u32,
}

impl MarkColumn<'_> {
    fn add_cell(&mut self, row: Row, cell: &Cell) {
        let text = match cell.content {
            Content::Boolean(true) => "true",
            Content::Boolean(false) => "false",
            Content::Number(0.0, _) => "0",
            Content::Number(1.0, _) => "1",
            _ => (cell.as_text().unwrap_or_default()).trim_end_matches(['\u{fe0f}', '.', '!', '?']),
        };
        let is_undecided =
            is_listed(text, UNDECIDED_WORDS) || text.is_empty() && cell.as_text().is_some();
        let starts_with =
            |expected| (split_words(text).next()).is_some_and(|word| is_listed(word, expected));
        let is_possible_mark = is_listed(text, POSSIBLE_MARKS)
            && self
                .header
                .is_some_and(|header| !header.has_word(CODE_WORDS));
        // A data frame's export numbers its rows from 0, in a first column without a title.
        let is_row_index = self.header.is_none()
            && cell.column_index == 0
            && text.parse().ok() == row.number().checked_sub(2);
        self.index_count += usize::from(is_row_index);
        match parse_foreign_flag(cell) {
            Some(true) => self.mark_count += 1,
            Some(false) => self.cross_count += 1,
            _ if is_listed(text, "x") => self.x_count += 1,
            _ if is_listed(text, MARKS) || is_possible_mark || starts_with("yes") => {
                self.mark_count += 1
            }
            _ if is_listed(text, CROSSES) || is_among(text, "nogo") => self.cross_count += 1,
            _ if is_listed(text, POSSIBLE_CROSSES) || starts_with("no") => {
                self.possible_cross_count += 1
            }
            _ if is_undecided => {}
            _ if matches!(text, "0" | "1") => self.digit_counts[usize::from(text == "1")] += 1,
            _ => {
                self.other_count += 1;
                self.has_other_letter |=
                    matches!(text.as_bytes(), [letter] if letter.is_ascii_alphabetic());
            }
        }
    }

    /// Among other values, as in a column of states or directions, only both answers are evidence.
    fn divides_rows(&self, row_count: usize) -> bool {
        let has_counts = (self.header)
            .is_some_and(|header| header.has_word(COUNT_WORDS) || header.title.contains('#'));
        let (yes_count, cross_count) = match self.mark_count {
            0 => (self.x_count, self.cross_count),
            count => (count, self.cross_count + self.x_count),
        };
        let no_count =
            cross_count + self.possible_cross_count * usize::from(!self.has_other_letter);
        if yes_count > 0 && no_count > 0 {
            return yes_count + no_count >= self.other_count;
        }
        let one_count =
            self.digit_counts[1] * usize::from(!has_counts && self.index_count < row_count);
        self.other_count + self.possible_cross_count == 0
            && [yes_count.max(cross_count), one_count]
                .iter()
                .any(|count| (1..row_count).contains(count))
    }
}

impl<'a> MarkFinder<'a> {
    /// Adds the unused `cells` of `row`. The columns for which `is_understood` holds are checked elsewhere.
    pub fn add_row(
        &mut self,
        row: Row,
        cells: impl Iterator<Item = (Option<&'a Header>, &'a Cell)>,
        is_understood: impl Fn(u32) -> bool,
    ) {
        self.row_count += 1;
        for (header, cell) in cells.filter(|(_, cell)| !is_placeholder(cell)) {
            let entry = self.columns.entry(cell.column_index).or_insert_with(|| {
                let is_known = is_understood(cell.column_index)
                    || header.is_some_and(|header| {
                        header.is_remark() || has_known_subject(&header.title)
                    });
                (!is_known).then_some(MarkColumn {
                    header,
                    first_row_number: row.number(),
                    ..MarkColumn::default()
                })
            });
            if let Some(column) = entry {
                column.add_cell(row, cell);
            }
        }
    }

    /// Fails if a column of marks divides the rows. `items` says what they are, such as `lanes`, and
    /// `remedy` how to select them instead.
    pub fn finish(self, items: &str, remedy: &str) -> Result<(), SheetError> {
        for (index, column) in self.columns {
            if let Some(column) = column
                && column.divides_rows(self.row_count)
            {
                let message = format!(
                    "this column marks only some of the {items}, or has yes and no, so it may include or exclude them; {remedy}, or add \"reference\" to its title if it does neither"
                );
                let row_number =
                    (column.header).map_or(column.first_row_number, |header| header.row_number);
                return Err(SheetError::at_cell(row_number, index, message));
            }
        }
        Ok(())
    }
}
