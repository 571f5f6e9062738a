//! Decides whether a point or a comma in a price can mean something other than it seems to.

use tally_protocol::{LaneIndex, Manifest};

use super::{PRICE, create_offer, has_price};
use crate::exclusion::has_other_subject;
use crate::grid::Cell;
use crate::money::{parse_amount, split_currency};
use crate::words::{has_digit, has_word, is_listed, split_words};
use crate::{DecimalSeparator, Row, SheetError, Table};

/// These currencies have the sign `$`, and a point between thousands.
const POINT_GROUPED_CURRENCIES: &str = "ARS BRL CLP COP UYU";
const COUNT_WORDS: &str = "truck trucks loads capacity count qty quantity volume units miles km days hours trailer trailers length ft terms priority rank margin pct percent";
/// Under a title with one of these words, two digits are usual by themselves.
const CHARGE_WORDS: &str = "charge charges pay stop wait tonu";
/// Under one of these, they can also start with 0, unless the title names a quantity too.
const CODE_WORDS: &str = "week wk month zone dock door code";
/// A price below this amount is a rate, which is rarely whole.
const MAX_RATE: u64 = 100;
/// The cents that prices usually have.
const USUAL_CENTS: &str = "25 50 75 90 95 99";
const CENTS_ADVICE: &str = "write the price with a decimal point, also if its cents are .00, or choose the point with --decimal-separator or the page's number format menu";

/// Returns the only separator with which `text` is a price on the grid of `lane`. The point of `$1.850`
/// is never taken for that of thousands, since rates per mile are written like that.
pub(super) fn choose_separator(
    manifest: &Manifest,
    lane: LaneIndex,
    text: &str,
) -> Option<DecimalSeparator> {
    let mut separators = DecimalSeparator::ALL.into_iter().filter(|separator| {
        parse_amount(text, Some(*separator))
            .is_ok_and(|amount| create_offer(manifest, lane, Some(amount.price)).is_ok())
    });
    let separator = separators.next().filter(|_| separators.next().is_none())?;
    let mut prefix = text.chars().take_while(|first| !first.is_ascii_digit());
    let has_decimal_point = prefix.any(|character| matches!(character, '$' | '£'))
        && !text.contains(',')
        && !is_listed(&manifest.get_lane(lane)?.currency, POINT_GROUPED_CURRENCIES);
    (separator == DecimalSeparator::Point || !has_decimal_point).then_some(separator)
}

/// Returns whether `text` gives the prices' unit as a distance, as `All rates per mile` and `$/km` do.
/// `$2.10 per mile` and `Fuel per mile` are about other amounts.
pub(super) fn states_rate_per_distance(text: &str) -> bool {
    const MAX_TEXT_SIZE: usize = 500;
    if text.len() > MAX_TEXT_SIZE || has_other_subject(text) || has_word(text, "not flat load") {
        return false;
    }
    let text = text.replace('/', " per ");
    let words = Vec::from_iter(split_words(&text));
    (0..words.len()).any(|index| {
        let is_unit = words.len() == 1 && is_listed(words[index], "rpm")
            || is_listed(words[index], "per")
                && (words.get(index + 1))
                    .is_some_and(|unit| is_listed(unit, "mile mi km kilometre kilometer"));
        let mut earlier = words[..index].iter().rev().take(2);
        is_unit && !earlier.any(|word| has_digit(word))
    })
}

/// Finds the CSV records in which an unquoted decimal comma can have moved a price's cents into the
/// next column. Such a record has the header's length if it omits a blank last field.
#[derive(Default)]
pub(super) struct CentsFinder {
    /// The number of priced records that have a field after the price.
    record_count: usize,
    /// Whether another ends with its price, so that the file's writer omits blank fields.
    has_short_record: bool,
    /// How many numbers of several digits in the next column are not among [`USUAL_CENTS`].
    other_number_count: usize,
    /// Whether it has a value that is no amount, such as `van`.
    has_text: bool,
    /// Whether its title names a quantity.
    has_quantity_title: bool,
    /// Whether it names a charge, a code or another subject, so that only strong evidence counts.
    has_number_title: bool,
    has_code_title: bool,
    /// Whether a price has a decimal point.
    has_point: bool,
    /// The row number and column index of the first number that can be cents without further evidence.
    first_doubt: Option<(u32, u32)>,
}

fn get_digits(cell: &Cell) -> Option<&str> {
    let text = cell.as_text()?;
    (text.bytes().all(|byte| byte.is_ascii_digit())).then_some(text)
}

impl CentsFinder {
    pub fn new(table: &Table) -> Self {
        let mut finder = Self::default();
        let header = (table.get_header(PRICE)).filter(|_| table.is_comma_delimited);
        let Some(index) = header.map(|header| header.column_index + 1) else {
            return finder;
        };
        if let Some(header) = table.find_other_header(index) {
            finder.has_quantity_title = header.has_word(COUNT_WORDS);
            finder.has_code_title = header.has_word(CODE_WORDS) && !finder.has_quantity_title;
            finder.has_number_title = has_other_subject(&header.title)
                || header.has_word(CHARGE_WORDS)
                || header.has_word(CODE_WORDS)
                || header.title.contains(['%', '$']);
        }
        for row in table.rows().filter(|row| has_price(*row)) {
            finder.record_count += usize::from(row.field_count() > index);
            let price = row.find_cell(PRICE).and_then(Cell::as_text);
            finder.has_point |= price.is_some_and(|text| text.contains('.'));
            finder.has_short_record |= row.field_count() <= index;
            finder.has_text |= (row.find_cell_at(index)).is_some_and(|cell| !cell.is_amount());
            let is_other_number = (row.find_cell_at(index).and_then(get_digits))
                .is_some_and(|digits| digits.len() > 1 && !is_listed(digits, USUAL_CENTS));
            finder.other_number_count += usize::from(is_other_number);
        }
        finder
    }

    /// Refuses `row` if the field after its price can be cents with which it bids another step.
    pub fn check_row(
        &mut self,
        manifest: &Manifest,
        row: Row,
        lane: LaneIndex,
    ) -> Result<(), SheetError> {
        let find_index = || {
            let cell = row.find_cell(PRICE).filter(|_| self.record_count > 0)?;
            let ((_, whole), index) = (split_currency(cell.as_text()?), cell.column_index + 1);
            let (_, next) =
                (row.list_other_cells()).find(|(_, cell)| cell.column_index == index)?;
            let cents = get_digits(next).filter(|digits| digits.len() <= 2)?;
            let get_step = |text: &str| {
                let amount = parse_amount(text, Some(DecimalSeparator::Point)).ok()?;
                create_offer(manifest, lane, Some(amount.price)).ok()?.step
            };
            let has_fine_grid = manifest.get_lane(lane)?.price_step < "1".parse().ok()?;
            let is_rate = whole.parse().is_ok_and(|whole: u64| whole < MAX_RATE);
            let has_strong_evidence = cents.len() == 2
                && (cents.starts_with('0') && !self.has_code_title
                    || has_fine_grid && is_rate && !self.has_point
                    || self.has_short_record);
            let has_weak_evidence =
                self.has_text && !self.has_quantity_title && self.other_number_count <= 1
                    || cents.len() == 2
                        && (has_fine_grid
                            || self.other_number_count == 0
                                && (self.record_count > 1 || !self.has_quantity_title));
            let is_suspect = has_strong_evidence || has_weak_evidence && !self.has_number_title;
            // The column's own number would follow the cents.
            let is_shifted =
                (row.find_cell_at(index + 1)).is_none_or(|cell| get_digits(cell).is_some());
            (is_shifted && get_step(&format!("{whole}.{cents}"))? != get_step(whole)?)
                .then_some((index, is_suspect))
        };
        match find_index() {
            Some((index, true)) => {
                let message = format!(
                    "this number may be the price's cents, split off by an unquoted comma; {CENTS_ADVICE}"
                );
                return Err(SheetError::at_cell(row.number(), index, message));
            }
            Some((index, false)) if !self.has_point => {
                self.first_doubt.get_or_insert((row.number(), index));
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns a warning if a checked row can have a decimal comma, and no price shows the file's notation.
    pub fn create_warning(&self) -> Option<SheetError> {
        let (row_number, column_index) = self.first_doubt?;
        let message = format!(
            "this number and those below it are read as a column of their own, and not as the cents of the prices before them; {CENTS_ADVICE}"
        );
        Some(SheetError::at_cell(row_number, column_index, message))
    }
}
