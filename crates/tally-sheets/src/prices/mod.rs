//! The carrier's lane sheet: written from the manifest, and read back with the prices of its lanes.

mod bidder;
mod column;
mod comparison;
mod download;
mod echo;
mod finder;
mod notation;
mod notes;
mod quantity;
mod route;
mod units;
pub(crate) mod unread;

use std::collections::{HashMap, HashSet};

use tally_protocol::{Carrier, Lane, LaneIndex, Manifest, Price, RoundId};

use self::bidder::BidderChecker;
use self::column::AlternativeFinder;
pub(crate) use self::column::PRICE;
pub use self::download::{write_lane_sheet, write_lanes};
use self::echo::{ECHOED_COLUMNS, EchoChecker};
use self::finder::LaneFinder;
pub use self::finder::is_lane_id;
use self::notation::{CentsFinder, choose_separator, states_rate_per_distance};
use self::notes::{NoteReader, Notes};
use self::quantity::QuantityChecker;
pub(crate) use self::units::UNITS;
use self::units::UnitCounter;
pub use self::units::{check_units, group_offers, parse_offers};
use self::unread::{BID_WORDING, UnreadTextFinder, is_lane_description};
use crate::comments::CommentChecker;
use crate::currency::Relevance;
use crate::exclusion::{DECOY_EXCLUSION, ExclusionChecker, MarkFinder, PRICE_EXCLUSION};
use crate::grid::{Cell, CellFault};
use crate::lane_columns::{CURRENCY, LANE, MAX_UNITS};
use crate::money::{parse_amount, split_currency};
use crate::words::{has_digit, is_listed, normalize_name};
use crate::{Column, Currency, DecimalSeparator, Errors, MoneyError, Row, SheetError, Table};

/// In place of a price, this word bids no at every step, which hides the lanes that a carrier wants.
pub const DECOY: &str = "decoy";

/// The column in which a download names its round.
pub(crate) const ROUND: Column = Column::optional("round_id", &[]);

/// What carriers write for no bid, without spaces and punctuation.
const NO_BID_WORDS: &str = "nobid nb dnb na no none nil null blank pass skip decline declined noquote nq nooffer norate noprice notbidding donotbid dontbid notoffered notinterested nothanks nocapacity noservice notavailable notapplicable unavailable";

/// One price that a carrier wants to bid. A lane with `max_units` can have several.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offer {
    /// The lane.
    pub lane: LaneIndex,
    /// The price as entered, or `None` for a [`DECOY`].
    pub price: Option<Price>,
    /// The lowest step whose price is at least `price`.
    pub step: Option<u16>,
    /// The number of units at this price. It is 1 unless the lane has `max_units`.
    pub units: u8,
    /// Whether the price is in a hidden row or column of a workbook.
    pub is_hidden: bool,
    /// The round for which the price's row was downloaded, if the sheet says so.
    pub sheet_round: Option<RoundId>,
}

/// The content of a price sheet.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OfferSheet {
    /// The offers, in the order of the rows.
    pub offers: Vec<Offer>,
    /// The cells that can change the meaning of a price and that `offers` do not reflect: notes, quantities
    /// and possible cents. The carrier has to confirm them before a bid is sent.
    pub warnings: Vec<SheetError>,
    /// The cell that names a carrier who may be another one. The carrier has to see it.
    pub unverified_name: Option<SheetError>,
}

/// The prices of a sheet that was downloaded for another round. They need the carrier's confirmation.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the sheet was downloaded for round {sheet_round}, not for round {round}, so its prices may be outdated"
)]
pub struct OtherRound {
    /// The round that the first such row names.
    pub sheet_round: RoundId,
    /// The round in which they would be bid.
    pub round: RoundId,
}

impl OtherRound {
    /// Returns the first of `offers` that was not downloaded for `round`.
    pub fn find(offers: &[Offer], round: RoundId) -> Option<Self> {
        let mut sheet_rounds = offers.iter().filter_map(|offer| offer.sheet_round);
        let sheet_round = sheet_rounds.find(|other| *other != round)?;
        Some(Self { sheet_round, round })
    }
}

/// Why a price cannot be bid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OfferError {
    /// The text is not an amount.
    #[error(transparent)]
    Money(#[from] MoneyError),
    /// The manifest has no such lane.
    #[error("the round has no lane with index {0}")]
    UnknownLane(LaneIndex),
    /// The price is marked with another currency than the lane's.
    #[error(
        "price is in {actual}, but the lane's currency is {expected}; nothing is converted, so enter it in {expected}"
    )]
    Currency {
        /// The currency of the price.
        actual: Currency,
        /// The currency of the lane.
        expected: Currency,
    },
    /// A lane's units or prices do not fit together.
    #[error("{0}")]
    Units(String),
    /// The price is not between the lowest and the highest step.
    #[error("price {price} is outside the lane's grid of {min_price} to {max_price}")]
    OutsideGrid {
        /// The price.
        price: Price,
        /// The price of the lowest step.
        min_price: Price,
        /// The price of the highest step.
        max_price: Price,
    },
}

fn get_max_price(manifest: &Manifest, lane: &Lane) -> Price {
    lane.get_price(manifest.step_count.saturating_sub(1))
}

fn create_offer(
    manifest: &Manifest,
    lane: LaneIndex,
    price: Option<Price>,
) -> Result<Offer, OfferError> {
    let terms = manifest
        .get_lane(lane)
        .ok_or(OfferError::UnknownLane(lane))?;
    let (min_price, max_price) = (terms.min_price, get_max_price(manifest, terms));
    let round_up = |price| {
        let step = terms
            .round_up(price, manifest.step_count)
            .filter(|_| price >= min_price);
        step.ok_or(OfferError::OutsideGrid {
            price,
            min_price,
            max_price,
        })
    };
    Ok(Offer {
        lane,
        price,
        step: price.map(round_up).transpose()?,
        units: 1,
        is_hidden: false,
        sheet_round: None,
    })
}

fn is_no_bid(text: &str) -> bool {
    let is_dash = |character| matches!(character, '-' | '–' | '—' | '−');
    let (_, rest) = split_currency(text);
    let name = String::from_iter(normalize_name(text));
    // `#N/A` is a failed lookup, and not a decision.
    (!rest.is_empty() && rest.chars().all(is_dash))
        || (!text.starts_with('#') && is_listed(&name, NO_BID_WORDS))
        || (name.starts_with("nobid") && !has_digit(text))
}

fn check_currency(lane: &Lane, actual: Option<&Currency>) -> Result<(), OfferError> {
    let expected = Currency::from_mark(&lane.currency);
    match actual.filter(|actual| !lane.currency.is_empty() && actual.unify(&expected).is_none()) {
        Some(actual) => Err(OfferError::Currency {
            actual: actual.clone(),
            expected,
        }),
        None => Ok(()),
    }
}

/// Checks one typed price, or [`DECOY`], for `lane`. A blank `text`, `-` or `no bid` means no bid.
pub fn parse_offer(
    manifest: &Manifest,
    lane: LaneIndex,
    text: &str,
    separator: Option<DecimalSeparator>,
) -> Result<Option<Offer>, OfferError> {
    let terms = manifest
        .get_lane(lane)
        .ok_or(OfferError::UnknownLane(lane))?;
    let price = match text.trim() {
        text if text.is_empty() || is_no_bid(text) => return Ok(None),
        text if text.eq_ignore_ascii_case(DECOY) => None,
        text => {
            let amount = parse_amount(
                text,
                separator.or_else(|| choose_separator(manifest, lane, text)),
            )?;
            check_currency(terms, amount.currency.as_ref())?;
            Some(amount.price)
        }
    };
    create_offer(manifest, lane, price).map(Some)
}

/// Reads the offers of a sheet with the columns `lane_id` and `price`, in the order of its rows.
/// A blank price means no bid. The terms that a row with a price repeats must be its lane's,
/// and a carrier that it names must be `carrier`. A lane with `max_units` can have a row for each
/// price, with its `units`.
///
/// Without a `separator`, `1,850` is read as the other prices are written, or else as the only
/// reading that lies on the lane's grid.
pub fn read_offers(
    manifest: &Manifest,
    carrier: &Carrier,
    bytes: &[u8],
    separator: Option<DecimalSeparator>,
) -> Result<OfferSheet, Errors> {
    let has_units = !manifest.find_max_units().is_one();
    let mut columns = [&[LANE, PRICE, CURRENCY, ROUND][..], &ECHOED_COLUMNS].concat();
    columns.extend(has_units.then_some(MAX_UNITS));
    let table = Table::read(bytes, &columns)?;
    let (finder, echo_checker) = (
        LaneFinder::new(manifest),
        EchoChecker::new(manifest, &table),
    );
    let (mut offers, mut errors, mut row_numbers) = (Vec::new(), Errors::default(), HashMap::new());
    let note_reader = NoteReader::new(manifest, &table, &finder);
    let notes = note_reader.read_notes(&mut errors);
    let own_headers = table
        .other_headers()
        .iter()
        .filter(|header| !echo_checker.is_detail(header.column_index));
    let decoy_exclusions = (notes.decoy_sections.is_some())
        .then(|| ExclusionChecker::new(&DECOY_EXCLUSION, &table, own_headers.clone()));
    let exclusions = ExclusionChecker::new(&PRICE_EXCLUSION, &table, own_headers);
    let mut reader = PriceReader {
        manifest,
        separator: separator.or_else(|| table.detect_separator(&[PRICE])),
        is_per_distance: (table.get_header(PRICE))
            .is_some_and(|header| echo::classify_basis(&header.title) == Some(true)),
        has_distance_note: (table.title_rows().chain(notes.rows.iter().copied()))
            .flat_map(|row| row.list_texts())
            .any(states_rate_per_distance),
        assumed_currency: None,
        notes: &notes,
        echo_checker: &echo_checker,
    };
    let (mut priced_lanes, mut marks) = (HashSet::new(), MarkFinder::default());
    let mut cents_finder = match separator {
        Some(DecimalSeparator::Point) => CentsFinder::default(),
        _ => CentsFinder::new(&table),
    };
    let comments = CommentChecker::new(&table);
    let mut alternatives = AlternativeFinder::new(manifest, &table);
    let mut bidders = BidderChecker::new(carrier, &table, &finder);
    bidders.check_notes(&table, &notes.rows, &mut errors);
    let rows = table.rows().filter(|row| !notes.has_row(*row));
    let (mut quantities, mut units) = (
        QuantityChecker::new(rows, has_units),
        UnitCounter::default(),
    );
    let mut unread_texts = UnreadTextFinder::new(BID_WORDING);
    for row in table.rows() {
        if errors.is_full() {
            break;
        }
        if notes.has_row(row) {
            continue;
        }
        if let Err(error) = row.check_width() {
            let lane =
                (row.find_cell(LANE).and_then(Cell::as_text)).and_then(|id| finder.find_id(id));
            errors.add(match lane.and_then(|lane| manifest.get_lane(lane)) {
                Some(lane) => error.with_lane(&lane.id),
                None => error,
            });
            continue;
        }
        let has_price = has_price(row);
        // Without a price, a row that names no lane is a subtitle or last week's lane.
        let lane = match finder.find_lane(row) {
            Ok(lane) => lane,
            Err(_) if !has_price => continue,
            Err(error) => {
                errors.add(error);
                if !is_decoy(row) {
                    errors.record(row.get_amount(PRICE, reader.separator));
                }
                continue;
            }
        };
        bidders.add_row(row);
        let terms = &manifest.lanes[lane.0 as usize];
        let first_number = *row_numbers.entry(lane).or_insert(row.number());
        if first_number != row.number() && terms.max_units.is_one() {
            let message = format!(
                "lane {:?} is already in row {first_number}; keep one row",
                terms.id
            );
            errors.add(row.create_error(LANE, message).with_lane(&terms.id));
        }
        for (header, cell) in echo_checker.list_own_cells(row) {
            alternatives.add_cell(lane, header, cell);
        }
        if has_price {
            priced_lanes.insert(lane);
            if !is_decoy(row) {
                let is_understood = |index| exclusions.has_flag_column(index);
                marks.add_row(row, echo_checker.list_own_cells(row), is_understood);
                let is_unread = |(_, cell): &(_, &Cell)| {
                    !(bidders.has_column(cell.column_index)
                        || quantities.is_quantity(cell)
                        || exclusions.has_answer(cell))
                };
                let cells = echo_checker.list_own_cells(row).filter(is_unread);
                let is_description = |text: &str| is_lane_description(text, terms);
                unread_texts.add_row(row, (&terms.id, is_description), cells);
            }
            let mut read_offer = || {
                comments.check_row(row, None, "clear its price")?;
                bidders.check_row(row, echo_checker.list_own_cells(row))?;
                echo_checker.check_row(row, terms)?;
                cents_finder.check_row(manifest, row, lane)?;
                let own_exclusions = decoy_exclusions.as_ref().filter(|_| is_decoy(row));
                (own_exclusions.unwrap_or(&exclusions))
                    .check_cells(row, echo_checker.list_own_cells(row))?;
                let mut stated_units = None;
                if !is_decoy(row) {
                    // A column of answers can have 0 and 1, and a column of carriers any number.
                    let cells = echo_checker.list_own_cells(row).filter(|(_, cell)| {
                        !exclusions.has_answer(cell) && !bidders.has_column(cell.column_index)
                    });
                    stated_units = quantities.read_row(row, cells)?;
                }
                if has_units {
                    echo::check_max_units(row, terms)?;
                }
                units.add_row(row, terms, reader.read_offer(row, lane)?, stated_units)
            };
            offers.extend(errors.record(read_offer().map_err(|error| error.with_lane(&terms.id))));
        }
    }
    // If the wrong column was read, the errors in its cells would mislead.
    alternatives.finish()?;
    errors.record(marks.finish("priced rows", "title it \"Include\" or \"Exclude\""));
    note_reader.check_ignored_cells(&notes, &offers, &mut errors);
    note_reader.check_shifted_prices(&echo_checker, &mut errors);
    errors.record(note_reader.check_other_worksheets(|lane| priced_lanes.contains(&lane)));
    errors.into_result(())?;
    let is_priced_lane = |token: &str| {
        (note_reader.find_in_prose(token)).is_some_and(|lane| priced_lanes.contains(&lane))
    };
    let subtitles = (notes.rows.iter().copied()).filter(|row| note_reader.is_prose(*row));
    let mut warnings = Vec::from_iter(cents_finder.create_warning());
    warnings.extend(quantities.list_warnings(&table));
    warnings.extend(unread_texts.list_note_warnings(&table, subtitles, is_priced_lane));
    warnings.extend(unread_texts.list_cell_warnings());
    Ok(OfferSheet {
        offers,
        warnings,
        unverified_name: bidders.describe_unverified_name(&table),
    })
}

/// Returns whether the price column has something other than no bid.
fn has_price(row: Row) -> bool {
    row.find_cell(PRICE).is_some_and(|cell| {
        let is_subtitle = cell.is_merged_left && row.find_single_cell().is_some();
        let is_stale = cell.fault == Some(CellFault::StaleResult);
        !is_subtitle && (is_stale || !cell.as_text().is_some_and(is_no_bid))
    })
}

fn is_decoy(row: Row) -> bool {
    let text = row
        .find_cell(PRICE)
        .filter(|cell| cell.fault.is_none())
        .and_then(Cell::as_text);
    text.is_some_and(|text| text.eq_ignore_ascii_case(DECOY))
}

struct PriceReader<'a> {
    manifest: &'a Manifest,
    separator: Option<DecimalSeparator>,
    /// Whether the price column's title says so.
    is_per_distance: bool,
    /// Whether a title or a note does.
    has_distance_note: bool,
    /// The currency of the earlier prices on lanes for which the exchange named none.
    assumed_currency: Option<Currency>,
    notes: &'a Notes<'a>,
    echo_checker: &'a EchoChecker<'a>,
}

impl PriceReader<'_> {
    fn read_offer(&mut self, row: Row, lane: LaneIndex) -> Result<Offer, SheetError> {
        let id = &self.manifest.lanes[lane.0 as usize].id;
        let decoy_sections = self.notes.decoy_sections.as_ref().filter(|_| is_decoy(row));
        (decoy_sections.unwrap_or(&self.notes.sections)).check_row(row, id, PRICE)?;
        let cell = row.find_cell(PRICE);
        if cell.is_some_and(|cell| cell.is_merged_up) {
            let message = "price is merged with the cell above, so it may be for each lane or for all together; unmerge the cells, and enter one price per lane";
            return Err(row.create_error(PRICE, message));
        }
        let price = (!is_decoy(row))
            .then(|| self.read_price(row, lane))
            .transpose()?;
        let offer = create_offer(self.manifest, lane, price)
            .map_err(|error| row.create_error(PRICE, error))?;
        Ok(Offer {
            is_hidden: row.is_hidden(PRICE),
            sheet_round: (!row.is_blank(ROUND))
                .then(|| {
                    row.get_count(ROUND, None)
                        .map(|number| RoundId(number.into()))
                })
                .transpose()?,
            ..offer
        })
    }

    fn read_price(&mut self, row: Row, lane: LaneIndex) -> Result<Price, SheetError> {
        const NO_BID_ADVICE: &str = "for no bid, leave the cell blank";
        let (manifest, cell) = (self.manifest, row.find_cell(PRICE));
        let (terms, text) = (
            &manifest.lanes[lane.0 as usize],
            cell.and_then(Cell::as_text),
        );
        // A rate per mile often has three decimal places, so the grid must not turn it into thousands.
        let is_plausible = |separator: &DecimalSeparator| {
            let mut remarks =
                (self.echo_checker.list_own_cells(row)).filter_map(|(_, cell)| cell.as_text());
            // Nobody writes a rate per mile as `$1,850`.
            let is_noted = text.is_some_and(|text| !text.starts_with(['$', '£']))
                && (self.has_distance_note || remarks.any(states_rate_per_distance));
            !(self.is_per_distance || is_noted)
                || text.is_some_and(|text| {
                    text.contains(',') == (*separator == DecimalSeparator::Comma)
                })
        };
        let separator = (self.separator)
            .or_else(|| choose_separator(manifest, lane, text?).filter(is_plausible));
        let amount = row
            .get_amount(PRICE, separator)
            .map_err(|error| match text {
                Some(text) if has_digit(text) => error,
                _ => row.create_error(PRICE, format!("{}; {NO_BID_ADVICE}", error.message)),
            })?;
        if amount.price.0 == 0
            && (terms.min_price.0 > 0 || cell.is_some_and(|cell| cell.is_formula))
        {
            let message = format!(
                "price is 0; if it comes from a formula, recalculate and save the file; {NO_BID_ADVICE}"
            );
            return Err(row.create_error(PRICE, message));
        }
        let remarks = self.echo_checker.list_own_cells(row);
        let currency = row.get_currency([(PRICE, amount.currency)], CURRENCY, remarks)?;
        let is_stated_elsewhere = currency.is_none();
        let currency =
            self.notes
                .currencies
                .resolve_currency(row.number(), currency, Relevance::OtherCharge);
        if let Some(currency) =
            currency.map_err(|cause| row.create_error(PRICE, format!("price {cause}")))?
        {
            row.check_restated_currency(&currency, self.echo_checker.list_own_cells(row))?;
            self.check_currency(row, terms, currency).map_err(|mut error| {
                if is_stated_elsewhere {
                    error.message += "; a title, a note, a text box of any worksheet or another worksheet names that currency";
                }
                error
            })?;
        }
        if let Ok(expected) = terms.currency.parse() {
            row.check_restated_currency(&expected, self.echo_checker.list_own_cells(row))?;
        }
        let get_step = |price| create_offer(manifest, lane, Some(price)).ok()?.step;
        // A carrier that sees 1850.00 does not expect 1850.004 to bid a whole step more.
        if let Some(displayed) = amount.displayed_price
            && get_step(displayed) != get_step(amount.price)
        {
            let message = format!(
                "price is shown as {displayed}, but is {}, which bids another step; type the price, use ROUND in its formula, or show all of its decimal places",
                amount.price
            );
            return Err(row.create_error(PRICE, message));
        }
        Ok(amount.price)
    }

    fn check_currency(
        &mut self,
        row: Row,
        lane: &Lane,
        currency: Currency,
    ) -> Result<(), SheetError> {
        if !lane.currency.is_empty() {
            return check_currency(lane, Some(&currency))
                .map_err(|error| row.create_error(PRICE, error));
        }
        if currency == Currency::from_mark("cents") {
            let message = "price is in cents; nothing is converted, so enter it in the unit of the lane's grid";
            return Err(row.create_error(PRICE, message));
        }
        let assumed = self
            .assumed_currency
            .get_or_insert_with(|| currency.clone());
        *assumed = assumed.unify(&currency).ok_or_else(|| {
            let message = format!("price is in the currency {currency}, but an earlier one is in {assumed}; nothing is converted, so use the round's currency");
            row.create_error(PRICE, message)
        })?;
        Ok(())
    }
}
