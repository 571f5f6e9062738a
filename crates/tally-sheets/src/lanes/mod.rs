//! The exchange's lane sheet, from which a round is created.

mod details;
mod notes;

use tally_protocol::{Lane, Manifest, MaxUnits, Price};

use self::details::{is_explained, is_known_detail, select_details};
use self::notes::{check_ignored_rows, read_stated_currencies};
use crate::comments::CommentChecker;
use crate::currency::Relevance;
use crate::exclusion::{ExclusionChecker, LANE_EXCLUSION, MarkFinder};
use crate::header::Header;
use crate::identifiers::{
    IdShapes, UniqueColumn, check_manifest_text, check_not_subtitle, check_row_count,
    get_manifest_text,
};
use crate::lane_columns::{CURRENCY, DESTINATION, LANE, MAX_UNITS, ORIGIN};
use crate::prices::unread::{UnreadTextFinder, Wording, is_lane_description, list_remark_cells};
use crate::sections::Sections;
use crate::stated_currency::StatedCurrencies;
use crate::{Column, Currency, DecimalSeparator, Errors, Row, SheetError, Table};

const MIN_PRICE: Column = Column::required(
    "min_price",
    &["minimum price", "lowest price", "min rate", "minimum rate"],
)
.to_unique();
const PRICE_STEP: Column = Column::required(
    "price_step",
    &[
        "step",
        "increment",
        "rate step",
        "step size",
        "price increment",
    ],
)
.to_unique();
const DEMAND: Column = Column::required("demand", &["carriers needed"]).to_unique();
const MAX_PRICE: Column = Column::optional("max_price", &["maximum price", "highest price"]);

const AMOUNT_COLUMNS: [Column; 3] = [MIN_PRICE, PRICE_STEP, MAX_PRICE];

const WORDING: Wording = Wording {
    item: "lane",
    outcome: "offered",
    rows: "lanes",
};

/// How [`read_lanes`] reads a sheet.
#[derive(Clone, Debug, Default)]
pub struct LaneOptions {
    /// How amounts are written. Without it, the amounts that show their notation decide.
    pub separator: Option<DecimalSeparator>,
    /// The currency of every lane. The sheet must not name another.
    pub currency: Option<Currency>,
    /// The titles of further columns to publish although they are hidden or not known lane details.
    pub published_columns: Vec<String>,
    /// The titles of further columns to leave out.
    pub omitted_columns: Vec<String>,
}

/// The content of a lane sheet.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LaneSheet {
    /// The lanes, in the order of the rows.
    pub lanes: Vec<Lane>,
    /// [`Manifest::detail_names`].
    pub detail_names: Vec<String>,
    /// What was left out, not interpreted, or taken although it is hidden.
    pub warnings: Vec<String>,
}

/// Reads the lanes of a round with `step_count` steps. Known further columns become the lanes' details.
///
/// The grid fixes the highest price. If the sheet states one, as a carrier's sheet does, it must agree.
pub fn read_lanes(
    bytes: &[u8],
    step_count: u16,
    options: &LaneOptions,
) -> Result<LaneSheet, Errors> {
    let columns = [
        LANE,
        ORIGIN,
        DESTINATION,
        MIN_PRICE,
        PRICE_STEP,
        DEMAND,
        MAX_UNITS,
        MAX_PRICE,
        CURRENCY,
    ];
    let table = Table::read(bytes, &columns)?;
    check_row_count(&table, Manifest::MAX_LANES)?;
    let separator = options
        .separator
        .or_else(|| table.detect_separator(&AMOUNT_COLUMNS));
    let mut warnings = table.list_warnings("lanes");
    let detail_headers = select_details(&table, options, &mut warnings)?;
    let shapes = IdShapes::from_column(&table, LANE);
    let mut errors = check_ignored_rows(&table, &shapes);
    let sections = Sections::new(&LANE_EXCLUSION, &table, table.note_rows(), |token| {
        shapes.has_match(token)
    });
    let exclusions = ExclusionChecker::new(&LANE_EXCLUSION, &table, table.other_headers());
    let currencies = read_stated_currencies(&table);
    let (mut lanes, mut ids) = (Vec::new(), UniqueColumn::new(LANE));
    let (mut marks, comments) = (MarkFinder::default(), CommentChecker::new(&table));
    let mut unread_texts = UnreadTextFinder::new(WORDING);
    for row in table.rows() {
        if errors.is_full()
            || errors
                .record(row.check_width().and_then(|()| check_not_subtitle(row)))
                .is_none()
        {
            continue;
        }
        let require_positive = |column, is_positive: bool| match is_positive {
            true => Ok(()),
            false => Err(row.create_error(column, "the value must be greater than 0")),
        };
        let id = errors.record(get_manifest_text(row, LANE).and_then(|id| ids.insert(row, id)));
        let origin = errors.record(get_manifest_text(row, ORIGIN));
        let destination = errors.record(get_manifest_text(row, DESTINATION));
        let min_price = errors.record(row.get_price_bound(MIN_PRICE, separator));
        let price_step = errors.record(row.get_price(PRICE_STEP, separator));
        errors.record(require_positive(PRICE_STEP, price_step != Some(Price(0))));
        let demand = errors.record(row.get_count(DEMAND, options.separator));
        errors.record(require_positive(DEMAND, demand != Some(0)));
        let max_units = errors.record(get_max_units(row));
        let currency = errors
            .record(get_currency(&currencies, row, options, separator))
            .flatten();
        let details = detail_headers
            .iter()
            .filter_map(|header| errors.record(get_detail(row, header)))
            .collect();
        let create_lane = || {
            Some(Lane {
                id: id?,
                origin: origin?,
                destination: destination?,
                min_price: min_price?,
                price_step: price_step?,
                demand: demand?,
                max_units: max_units?,
                currency: currency
                    .map(|currency| currency.to_string())
                    .unwrap_or_default(),
                details,
            })
        };
        if let Some(lane) = create_lane() {
            errors.record(check_max_price(row, &lane, step_count, separator));
            errors.record(check_not_split(row, &lane));
            errors.record(comments.check_row(row, Some(&shapes), "delete it"));
            errors.record(sections.check_row(row, &lane.id, LANE));
            errors.record(exclusions.check_cells(row, row.list_other_cells()));
            marks.add_row(row, row.list_other_cells(), |index| {
                let header = table.find_other_header(index);
                exclusions.has_flag_column(index)
                    || header.is_some_and(|header| is_explained(header, options))
            });
            let remarks = list_remark_cells(row).filter(|(header, cell)| {
                !(header.is_some_and(|header| is_explained(header, options))
                    || exclusions.has_answer(cell))
            });
            let is_description = |text: &str| is_lane_description(text, &lane);
            unread_texts.add_row(row, (&lane.id, is_description), remarks);
            lanes.push(lane);
        }
    }
    let remedy = "delete the excluded rows, pass --omit-column or --publish-column";
    errors.record(marks.finish("lanes", remedy));
    if lanes.is_empty() && errors.0.is_empty() {
        return Err(SheetError::new("the sheet has no lane below its header").into());
    }
    warnings.extend(unread_texts.list_remarks(&table, |token| shapes.has_match(token)));
    let detail_names = detail_headers
        .iter()
        .map(|header| header.title.clone())
        .collect();
    errors.into_result(LaneSheet {
        lanes,
        detail_names,
        warnings,
    })
}

fn get_max_units(row: Row) -> Result<MaxUnits, SheetError> {
    if row.is_blank(MAX_UNITS) {
        return Ok(MaxUnits::ONE);
    }
    let (count, limit) = (row.get_count(MAX_UNITS, None)?, MaxUnits::LIMIT);
    (u8::try_from(count).ok().and_then(MaxUnits::new)).ok_or_else(|| {
        let message = format!("max_units is {count}; expected 1 to {limit}, or a blank for 1");
        row.create_error(MAX_UNITS, message)
    })
}

fn get_detail(row: Row, header: &Header) -> Result<String, SheetError> {
    check_manifest_text(row.get_line(header)?).map_err(|cause| {
        SheetError::at_cell(
            row.number(),
            header.column_index,
            format!("{cause}; change it, or pass --omit-column"),
        )
    })
}

/// Returns the currency on which the options and all of the row's valid amounts agree.
fn get_currency(
    currencies: &StatedCurrencies,
    row: Row,
    options: &LaneOptions,
    separator: Option<DecimalSeparator>,
) -> Result<Option<Currency>, SheetError> {
    let list_marks = |column| Some((column, row.get_amount(column, separator).ok()?.currency));
    let marks = AMOUNT_COLUMNS
        .into_iter()
        .filter(|column| !row.is_blank(*column))
        .filter_map(list_marks);
    let list_remarks = || {
        row.list_other_cells().filter(|(header, _)| {
            header.is_none_or(|header| header.has_word("rate price") || !is_known_detail(header))
        })
    };
    let currency = row.get_currency(
        marks.chain([(MIN_PRICE, options.currency.clone())]),
        CURRENCY,
        list_remarks(),
    )?;
    let currency = currencies
        .resolve_currency(row.number(), currency, Relevance::Possible)
        .map_err(|cause| row.create_error(MIN_PRICE, format!("min_price {cause}")))?;
    if let Some(expected) = &currency {
        row.check_restated_currency(expected, list_remarks())?;
    }
    Ok(currency)
}

/// Refuses `1,850.00` that was read as a `min_price` of 1 and a `price_step` of 850, in a record that
/// omits a blank last field and so has the expected length.
fn check_not_split(row: Row, lane: &Lane) -> Result<(), SheetError> {
    if row.is_split_between(MIN_PRICE, PRICE_STEP) && lane.price_step > lane.min_price {
        let message = "price_step may be an extra field, split from min_price by an unquoted comma; put quotes around the amount, or write min_price with decimal places";
        return Err(row.create_error(PRICE_STEP, message));
    }
    Ok(())
}

fn check_max_price(
    row: Row,
    lane: &Lane,
    step_count: u16,
    separator: Option<DecimalSeparator>,
) -> Result<(), SheetError> {
    if lane.get_price(step_count).0 == u64::MAX {
        return Err(row.create_error(
            PRICE_STEP,
            format!("the price after {step_count} steps is too large"),
        ));
    }
    if row.is_blank(MAX_PRICE) {
        return Ok(());
    }
    let (actual, expected) = (
        row.get_price_bound(MAX_PRICE, separator)?,
        lane.get_price(step_count.saturating_sub(1)),
    );
    if actual != expected {
        let message = format!(
            "max_price is {actual}, but the {step_count} steps end at {expected}; change price_step or clear this cell"
        );
        return Err(row.create_error(MAX_PRICE, message));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_lanes(bytes: &[u8]) -> Result<Vec<Lane>, Errors> {
        super::read_lanes(bytes, 256, &LaneOptions::default()).map(|sheet| sheet.lanes)
    }

    const HEADER: &str = "lane_id,origin,destination,min_price,price_step,demand,max_price\n";

    #[test]
    fn european_sheet_with_a_title_is_read_exactly() {
        let text = "\u{feff}Week 7;;\r\n\r\nLane;From;To;Min price (€);Step;Demand;Mode\r\n007;Köln;Lyon;1.850,10 €;2,50;3;x\r\n";
        let expected = Lane {
            id: "007".to_owned(),
            origin: "Köln".to_owned(),
            destination: "Lyon".to_owned(),
            min_price: Price(1_850_100_000),
            price_step: Price(2_500_000),
            demand: 3,
            max_units: MaxUnits::ONE,
            currency: "EUR".to_owned(),
            details: vec!["x".to_owned()],
        };
        assert_eq!(read_lanes(text.as_bytes()), Ok(vec![expected]));
    }

    #[test]
    fn every_error_is_reported_by_cell() {
        let rows = "A,x,y,100,1,1,355\nA,,y,\"1,850\",0,2.5,\nB,x,\"y\nz\",1,1,0,\nC,x,y,100,1,1,400\nD,x,y,1,100000000000,1,\n";
        let errors = read_lanes(format!("{HEADER}{rows}").as_bytes()).unwrap_err();
        let cells: Vec<_> = errors
            .0
            .iter()
            .filter_map(|error| error.cell.as_deref())
            .collect();
        assert_eq!(
            cells,
            ["A3", "B3", "D3", "E3", "F3", "C4", "F4", "G5", "E6"],
            "{errors}"
        );
    }

    #[test]
    fn demand_with_a_separator_needs_exactly_one_whole_reading() {
        let read_demand = |text| {
            let lanes = read_lanes(format!("{HEADER}A,x,y,1,1,\"{text}\",\n").as_bytes());
            lanes
                .map(|lanes| lanes[0].demand)
                .map_err(|errors| errors.to_string())
        };
        assert_eq!(
            [read_demand("1,200"), read_demand("1.200")],
            [Ok(1_200), Ok(1_200)]
        );
        assert!(
            read_demand("2.000")
                .unwrap_err()
                .ends_with("write 2 or 2000")
        );
    }

    #[test]
    fn row_count_is_limited() {
        let read_rows = |count| read_lanes((HEADER.to_owned() + &"A\n".repeat(count)).as_bytes());
        assert!(read_rows(0).unwrap_err().to_string().contains("no lane"));
        assert_eq!(
            read_rows(50_001).unwrap_err().to_string(),
            "the sheet has 50001 rows; the limit is 50000"
        );
    }
}
