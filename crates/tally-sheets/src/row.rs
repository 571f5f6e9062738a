//! Reads typed values from one row of a table.

use std::fmt::Display;

use tally_protocol::Price;

use crate::currency::OTHER_CHARGE_WORDS;
use crate::grid::{Cell, Content, GridRow};
use crate::header::Header;
use crate::money::{Amount, is_amount, parse_amount, split_currency};
use crate::prices::PRICE;
use crate::words::{has_digit, has_word};
use crate::{Column, Currency, DecimalSeparator, SheetError, Table};

/// A column with one of these words may give the currency of its row.
const UNIT_WORDS: &str = "unit units uom currency cur devise moneda moeda valuta waluta Währung";

/// One row of a [`Table`]. Its getters treat a blank cell as an error; see [`Self::is_blank`].
#[derive(Clone, Copy, Debug)]
pub struct Row<'a> {
    table: &'a Table,
    row: &'a GridRow,
}

/// Returns the text that a person reads in a cell.
fn format_content(cell: &Cell) -> Result<String, String> {
    let unusable = cell.describe_fault().map(Content::Unusable);
    match unusable.as_ref().unwrap_or(&cell.content) {
        Content::Text(text) if text.contains(char::REPLACEMENT_CHARACTER) => Err(format!(
            "{text:?} is not UTF-8; save the file as \"CSV UTF-8\" or xlsx"
        )),
        Content::Text(text) | Content::Date(text) => Ok(text.to_string()),
        Content::Number(value, format) if value.abs() < 1e15 => Ok(format.format_value(*value)),
        Content::Number(..) => Err(
            "is a number with more digits than a spreadsheet keeps; format it as text".to_owned(),
        ),
        Content::Boolean(value) => Ok(value.to_string().to_uppercase()),
        Content::Unusable(cause) => Err(format!("is {cause}")),
    }
}

/// Returns whether `note`, which starts with `number`, is a rate of its own and not the cents of the
/// whole amount `price`: `50/hr` or `1/load` after 1850, but not `50/load`, or `50/hr` after 85.
fn is_separate_rate(price: &str, number: &str, note: &str) -> bool {
    const MIN_LOAD_PRICE: u64 = 500;
    // Of the fractions with one digit, only a half is usual in the price of a load.
    let is_count = number.len() == 1 && number != "5";
    price
        .parse()
        .is_ok_and(|price: u64| price >= MIN_LOAD_PRICE)
        && note.split_once('/').is_some_and(|(amount, unit)| {
            (is_count && amount.trim() == number) || has_word(unit, "h hr hour stop")
        })
}

impl<'a> Row<'a> {
    pub(crate) fn new(table: &'a Table, row: &'a GridRow) -> Self {
        Self { table, row }
    }

    /// The number that a spreadsheet shows, from 1.
    pub fn number(&self) -> u32 {
        self.row.number
    }

    /// The number of fields in a CSV record, including blank ones.
    pub(crate) fn field_count(&self) -> u32 {
        self.row.field_count
    }

    /// Returns whether the row or `column` is hidden, which includes rows that a filter leaves out.
    pub(crate) fn is_hidden(&self, column: Column) -> bool {
        self.row.is_hidden
            || self
                .table
                .get_header(column)
                .is_some_and(|header| header.is_hidden)
    }

    pub(crate) fn find_cell(&self, column: Column) -> Option<&'a Cell> {
        self.row
            .find_cell(self.table.get_header(column)?.column_index)
    }

    pub(crate) fn find_cell_at(&self, column_index: u32) -> Option<&'a Cell> {
        self.row.find_cell(column_index)
    }

    /// Returns the cells that are not blank, and of a merged range only the first.
    pub(crate) fn list_cells(&self) -> impl Iterator<Item = &'a Cell> + use<'a> {
        self.row.cells.iter().filter(|cell| !cell.is_merged_left)
    }

    /// Returns whether the cell of `column` is empty or has only whitespace.
    pub fn is_blank(&self, column: Column) -> bool {
        self.find_cell(column).is_none()
    }

    /// Returns the row's only value, as that of a subtitle.
    pub(crate) fn find_single_cell(&self) -> Option<&'a Cell> {
        self.row.find_single_cell()
    }

    /// Returns whether any cell is a number or an amount.
    pub(crate) fn has_amount(&self) -> bool {
        self.list_cells().any(Cell::is_amount)
    }

    /// Returns every text in the row.
    pub(crate) fn list_texts(&self) -> impl Iterator<Item = &'a str> + use<'a> {
        self.row.cells.iter().filter_map(Cell::as_text)
    }

    /// Returns the cells outside the requested columns and those for reference, with their headers.
    pub(crate) fn list_other_cells(
        &self,
    ) -> impl Iterator<Item = (Option<&'a Header>, &'a Cell)> + use<'a> {
        let table = self.table;
        self.list_cells()
            .filter(|cell| !table.is_requested(cell.column_index))
            .map(|cell| (table.find_other_header(cell.column_index), cell))
            .filter(|(header, _)| !header.is_some_and(Header::is_reference))
    }

    /// Returns whether an unquoted comma may have split any value.
    pub(crate) fn has_split_value(&self) -> bool {
        self.row.split_index.is_some()
    }

    /// Returns whether an unquoted comma may have split a whole amount in `left` from the cell of `right`.
    pub(crate) fn is_split_between(&self, left: Column, right: Column) -> bool {
        let Some((left, right)) = self.find_cell(left).zip(self.find_cell(right)) else {
            return false;
        };
        left.column_index + 1 == right.column_index
            && self.row.split_index == Some(right.column_index)
            && left.as_text().is_some_and(|text| {
                text.rsplit_once('.')
                    .is_none_or(|(_, digits)| digits.len() == 3)
            })
            && self.list_other_cells().next().is_some()
    }

    /// Returns the cell into which an unquoted comma has shifted a number, in a record that omits
    /// its blank last field and so has the expected length.
    fn find_shifted_cell(&self) -> Option<&'a Cell> {
        let mut pairs = self.row.cells.windows(2);
        let last_pair = pairs.next_back();
        let price_pair = (self.table.get_header(PRICE))
            .and_then(|header| pairs.find(|pair| pair[0].column_index == header.column_index));
        let mut candidates = last_pair.into_iter().chain(price_pair);
        Some(&candidates.find(|pair| self.is_shifted(&pair[0], &pair[1]))?[1])
    }

    /// Returns whether `last` can be the end of a number that starts in the cell `previous`.
    fn is_shifted(&self, previous: &'a Cell, last: &'a Cell) -> bool {
        let (table, index) = (self.table, last.column_index);
        // Returns the number in `cell` without its currency and unit, if it has only digits and `marks`.
        let get_number = |cell: &'a Cell, marks: &str| {
            let text = cell.as_text().filter(|text| has_digit(text))?;
            let parts = text.split_once('/').filter(|(_, unit)| !has_digit(unit));
            let (currency, number) = split_currency(parts.map_or(text, |(amount, _)| amount));
            // `53 ft` is no amount in forints.
            let is_number = (currency.is_none() || Currency::find_in_texts([text]).is_some())
                && number.ends_with(|character: char| character.is_ascii_digit())
                && number
                    .chars()
                    .all(|character| character.is_ascii_digit() || marks.contains(character));
            is_number.then_some(number)
        };
        let is_fraction = || {
            get_number(previous, "").is_some()
                && get_number(last, "").is_some_and(|digits| digits.len() <= 2)
        };
        // After a count such as a demand, `50 USD` and `3/week` are notes.
        let is_remainder = |text: &str| {
            get_number(last, ".").is_some_and(|number| {
                text == number
                    || (text.starts_with(number)
                        && self.find_cell(PRICE) == Some(previous)
                        && !has_word(text, "day week wk month year")
                        && !get_number(previous, "")
                            .is_some_and(|price| is_separate_rate(price, number, text)))
            })
        };
        let is_final = self.row.cells.last() == Some(last);
        table.is_comma_delimited
            && previous.column_index + 1 == index
            && table.is_requested(previous.column_index)
            && !table.is_requested(index)
            && table.find_other_header(index).is_none_or(Header::is_remark)
            && last.as_text().is_some_and(is_remainder)
            && ((self.row.split_index).is_some_and(|split_index| is_final || split_index == index)
                || is_fraction())
    }

    /// Returns whether two fields can be an amount such as `2,45`, in a record whose last column can
    /// be blank.
    fn has_split_fraction(&self) -> bool {
        let table = self.table;
        let get_digits = |cell: &'a Cell| {
            let (_, number) = split_currency(cell.as_text()?);
            number
                .bytes()
                .all(|byte| byte.is_ascii_digit())
                .then_some(number)
        };
        let is_split = |(left, right): (&'a Cell, &'a Cell)| {
            left.column_index + 1 == right.column_index
                && Some(left.column_index) != table.get_id_index()
                && left.column_index <= table.last_required_index
                && get_digits(left)
                    .zip(get_digits(right))
                    .is_some_and(|(whole, fraction)| whole.len() == 1 || fraction.len() <= 2)
        };
        table.is_comma_delimited
            && table.last_required_index + 1 < table.header_field_count
            && self
                .row
                .cells
                .iter()
                .zip(self.row.cells.iter().skip(1))
                .any(is_split)
    }

    /// Returns an error about the cell of `column`.
    pub fn create_error(&self, column: Column, message: impl Display) -> SheetError {
        let index = self
            .table
            .get_header(column)
            .map_or(0, |header| header.column_index);
        SheetError::at_cell(self.number(), index, message.to_string())
    }

    /// Refuses a CSV record in which an unquoted delimiter, as in `1,850.00`, has split a value and
    /// shifted the later ones. The getters check this.
    pub fn check_width(&self) -> Result<(), SheetError> {
        let (table, count) = (self.table, self.row.field_count);
        if let Some(cell) = self
            .find_shifted_cell()
            .filter(|_| count <= table.header_field_count || count == table.usual_field_count)
            .filter(|cell| cell.column_index < table.header_field_count)
        {
            let message = "this number may be an extra field, split off by an unquoted comma; put quotes around a value that contains the delimiter, or add a word to this cell if it is a note";
            return Err(SheetError::at_cell(
                self.number(),
                cell.column_index,
                message,
            ));
        }
        let last_index = self.row.cells.last().map_or(0, |cell| cell.column_index);
        let (index, expected, source) = match self.row.split_index {
            // Some writers end every record but the header with a delimiter.
            None if count == table.usual_field_count
                && last_index < table.header_field_count
                && table.rows().len() > 1
                && !(count > table.header_field_count && self.has_split_fraction()) =>
            {
                return Ok(());
            }
            _ if count > table.header_field_count => (
                table.header_field_count,
                table.header_field_count,
                "the header has",
            ),
            Some(index) if count > table.usual_field_count && !table.is_usually_truncated() => {
                (index, table.usual_field_count, "other rows have")
            }
            _ => return Ok(()),
        };
        let message = format!(
            "this is an extra field: the row has {count}, but {source} {expected}; put quotes around a value that contains the delimiter, and give every row as many fields as the header"
        );
        Err(SheetError::at_cell(self.number(), index, message))
    }

    /// Converts the content and the displayed text of a cell that holds text or a number.
    fn convert_cell<T>(
        &self,
        column: Column,
        convert: impl FnOnce(&Content, String) -> Result<T, String>,
    ) -> Result<T, SheetError> {
        self.check_width()?;
        let result = match self.find_cell(column) {
            None => Err("is blank".to_owned()),
            Some(cell) if cell.is_merged_left => {
                Err("is merged with the cell to its left; unmerge the cells".to_owned())
            }
            Some(Cell {
                content: Content::Boolean(_),
                ..
            }) => Err("is TRUE or FALSE".to_owned()),
            Some(Cell {
                content: Content::Date(_),
                ..
            }) => Err(
                "is a date or time; format the cell as text or as a number, and type it again"
                    .to_owned(),
            ),
            Some(cell) => format_content(cell).and_then(|text| convert(&cell.content, text)),
        };
        result.map_err(|message| self.create_error(column, format!("{} {message}", column.name)))
    }

    /// Returns the text of a cell, with the leading zeros that it has or that its format shows.
    pub fn get_text(&self, column: Column) -> Result<String, SheetError> {
        self.convert_cell(column, |_, text| Ok(text))
    }

    /// Returns the displayed text of any kind of cell as one line, which is empty for a blank cell.
    pub(crate) fn get_line(&self, header: &Header) -> Result<String, SheetError> {
        let Some(cell) = self.row.find_cell(header.column_index) else {
            return Ok(String::new());
        };
        match format_content(cell) {
            Ok(text) => Ok(Vec::from_iter(text.split_whitespace()).join(" ")),
            Err(message) => Err(SheetError::at_cell(
                self.number(),
                header.column_index,
                format!("{} {message}", header.title),
            )),
        }
    }

    pub(crate) fn get_amount(
        &self,
        column: Column,
        separator: Option<DecimalSeparator>,
    ) -> Result<Amount, SheetError> {
        self.convert_cell(column, |content, text| {
            let amount = match content {
                Content::Number(value, format) if !format.is_percent => {
                    Amount::from_number(*value, format)
                }
                _ => parse_amount(&text, separator),
            };
            amount.map_err(|error| error.to_string())
        })
    }

    /// Returns an amount of money. `separator` applies to text, as in [`parse_money`](crate::parse_money).
    /// A number must show all of its digits.
    pub fn get_price(
        &self,
        column: Column,
        separator: Option<DecimalSeparator>,
    ) -> Result<Price, SheetError> {
        let amount = self.get_amount(column, separator)?;
        self.check_displayed_digits(column, &amount)?;
        let message = "has more than 6 decimal places; round it";
        amount
            .get_exact_price()
            .ok_or_else(|| self.create_error(column, format!("{} {message}", column.name)))
    }

    fn check_displayed_digits(&self, column: Column, amount: &Amount) -> Result<(), SheetError> {
        amount.displayed_price.map_or(Ok(()), |displayed| {
            let message = format!(
                "{} is shown as {displayed}, but is {}; round it, or show all of its decimal places",
                column.name, amount.price
            );
            Err(self.create_error(column, message))
        })
    }

    /// As [`Self::get_price`], for an end of a grid. A computed number gives its displayed value if
    /// that differs by at most half a cent and 0.01%.
    pub(crate) fn get_price_bound(
        &self,
        column: Column,
        separator: Option<DecimalSeparator>,
    ) -> Result<Price, SheetError> {
        const HALF_CENT: u64 = 5_000;
        let amount = self.get_amount(column, separator)?;
        let is_computed =
            amount.is_rounded || self.find_cell(column).is_some_and(|cell| cell.is_formula);
        let tolerance = HALF_CENT.min(amount.price.0 / 10_000);
        match amount.displayed_price {
            Some(price) if is_computed && price.0.abs_diff(amount.price.0) <= tolerance => {
                Ok(price)
            }
            _ => self.get_price(column, separator),
        }
    }

    /// Returns the currency of the amounts with these columns and `marks`. The columns' titles, the
    /// row's `currency_column` and each of its `remarks` that names a currency must agree with it.
    pub(crate) fn get_currency(
        &self,
        marks: impl IntoIterator<Item = (Column, Option<Currency>)>,
        currency_column: Column,
        remarks: impl Iterator<Item = (Option<&'a Header>, &'a Cell)>,
    ) -> Result<Option<Currency>, SheetError> {
        let stated = (!self.is_blank(currency_column))
            .then(|| self.convert_cell(currency_column, |_, text| text.parse()));
        let mut currency: Option<Currency> = stated.transpose()?;
        for (header, cell) in remarks {
            let is_for_units = header.is_none_or(|header| header.has_word(UNIT_WORDS));
            let text = cell.as_text().unwrap_or_default();
            for mark in Currency::find_in_remark(text, is_for_units) {
                if header.is_some_and(|header| header.has_word(OTHER_CHARGE_WORDS)) {
                    break;
                }
                let expected = currency.get_or_insert_with(|| mark.clone());
                *expected = self.unify_remark(cell, &mark, expected)?;
            }
        }
        for (column, own) in marks {
            let in_title = self.table.get_header(column).and_then(Header::get_currency);
            for mark in in_title.into_iter().chain(&own) {
                if !mark.is_recognized() {
                    let (name, mark) = (column.name, mark.to_string());
                    return Err(self.create_error(column, format!("{name} is marked {mark:?}, which may be another currency or unit; format it as a plain number")));
                }
                let expected = currency.get_or_insert_with(|| mark.clone());
                *expected = expected.unify(mark).ok_or_else(|| {
                    let name = column.name;
                    self.create_error(column, format!("{name} is in {mark}, but the row's currency is {expected}; nothing is converted, so use one currency"))
                })?;
            }
        }
        Ok(currency)
    }

    /// Combines `expected` with the `mark` in the remark `cell`, or refuses that cell.
    fn unify_remark(
        &self,
        cell: &Cell,
        mark: &Currency,
        expected: &Currency,
    ) -> Result<Currency, SheetError> {
        expected.unify(mark).ok_or_else(|| {
            let message = format!("this cell says that the price is in {mark}, but the row's currency is {expected}; nothing is converted, so use one currency");
            SheetError::at_cell(self.number(), cell.column_index, message)
        })
    }

    /// Refuses a note among `remarks` that is only an amount, such as `1900 CAD`, in another currency
    /// than `expected`. It may restate the price or be another charge, so it never sets a currency.
    pub(crate) fn check_restated_currency(
        &self,
        expected: &Currency,
        remarks: impl Iterator<Item = (Option<&'a Header>, &'a Cell)>,
    ) -> Result<(), SheetError> {
        for (header, cell) in remarks {
            if header
                .is_some_and(|header| header.is_remark() && !header.has_word(OTHER_CHARGE_WORDS))
                && let Some(text) = cell.as_text().filter(|text| is_amount(text))
                && let (Some(mark), _) = split_currency(text)
            {
                self.unify_remark(cell, &mark, expected)?;
            }
        }
        Ok(())
    }

    /// Returns a whole number, which may be written as `12`, `12.0`, `1 200` or `1,200`.
    pub fn get_count(
        &self,
        column: Column,
        separator: Option<DecimalSeparator>,
    ) -> Result<u32, SheetError> {
        const UNIT: u64 = 10u64.pow(Price::DECIMAL_PLACES as u32);
        let text = self.get_text(column)?;
        if let Ok(amount) = self.get_amount(column, separator) {
            self.check_displayed_digits(column, &amount)?;
        }
        let read_count = |separator| {
            let millionths = self.get_price(column, Some(separator)).ok()?.0;
            u32::try_from(millionths / UNIT)
                .ok()
                .filter(|_| millionths % UNIT == 0)
        };
        let separators = [DecimalSeparator::Point, DecimalSeparator::Comma];
        let count = match separators.map(|other| read_count(separator.unwrap_or(other))) {
            [Some(first), Some(second)] if first != second => {
                let message = format!(
                    "{} {text:?} is ambiguous: write {first} or {second}",
                    column.name
                );
                return Err(self.create_error(column, message));
            }
            [first, second] => first.or(second),
        };
        count.ok_or_else(|| {
            self.create_error(
                column,
                format!(
                    "{} {text:?} is not a whole number such as 12 or 1200",
                    column.name
                ),
            )
        })
    }
}
