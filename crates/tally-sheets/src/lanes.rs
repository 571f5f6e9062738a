//! The exchange's lane sheet, from which a round is created.

use tally_protocol::{Lane, Manifest, Price};

use crate::identifiers::{UniqueColumn, check_row_count, get_manifest_text};
use crate::{Column, DecimalSeparator, Errors, Row, SheetError, Table};

const ID: Column = Column::required("lane_id", &["lane", "lane number", "lane no"]);
const ORIGIN: Column = Column::required("origin", &["from"]);
const DESTINATION: Column = Column::required("destination", &["to"]);
const MIN_PRICE: Column = Column::required("min_price", &["minimum price", "lowest price"]);
const PRICE_STEP: Column = Column::required("price_step", &["step", "increment"]);
const DEMAND: Column = Column::required("demand", &["carriers needed"]);
const MAX_PRICE: Column = Column::optional("max_price", &["maximum price", "highest price"]);

/// Reads the lanes of a round with `step_count` steps, in the order of the rows.
///
/// The grid fixes the highest price. If the sheet states one, as a carrier's sheet does, it must agree.
pub fn read_lanes(
    bytes: &[u8],
    step_count: u16,
    separator: Option<DecimalSeparator>,
) -> Result<Vec<Lane>, Errors> {
    let table = Table::read(
        bytes,
        &[
            ID,
            ORIGIN,
            DESTINATION,
            MIN_PRICE,
            PRICE_STEP,
            DEMAND,
            MAX_PRICE,
        ],
    )?;
    check_row_count(&table, Manifest::MAX_LANES)?;
    let (mut lanes, mut errors, mut ids) = (Vec::new(), Errors::default(), UniqueColumn::new(ID));
    for row in table.rows() {
        let require_positive = |column, is_positive: bool| match is_positive {
            true => Ok(()),
            false => Err(row.create_error(column, "the value must be greater than 0")),
        };
        let id = errors.record(get_manifest_text(row, ID).and_then(|id| ids.insert(row, id)));
        let origin = errors.record(get_manifest_text(row, ORIGIN));
        let destination = errors.record(get_manifest_text(row, DESTINATION));
        let min_price = errors.record(row.get_price(MIN_PRICE, separator));
        let price_step = errors.record(row.get_price(PRICE_STEP, separator));
        errors.record(require_positive(PRICE_STEP, price_step != Some(Price(0))));
        let demand = errors.record(row.get_count(DEMAND, separator));
        errors.record(require_positive(DEMAND, demand != Some(0)));
        if let (
            Some(id),
            Some(origin),
            Some(destination),
            Some(min_price),
            Some(price_step),
            Some(demand),
        ) = (id, origin, destination, min_price, price_step, demand)
        {
            let lane = Lane {
                id,
                origin,
                destination,
                min_price,
                price_step,
                demand,
                ..Lane::default()
            };
            errors.record(check_max_price(row, &lane, step_count, separator));
            lanes.push(lane);
        }
    }
    if lanes.is_empty() && errors.0.is_empty() {
        return Err(SheetError::new("the sheet has no lane below its header").into());
    }
    errors.into_result(lanes)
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
        row.get_price(MAX_PRICE, separator)?,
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

    const HEADER: &str = "lane_id,origin,destination,min_price,price_step,demand,max_price\n";

    #[test]
    fn european_sheet_with_a_title_is_read_exactly() {
        let text = "\u{feff}Week 7;;\r\n\r\nLane;From;To;Min price (€);Step;Demand;Note\r\n007;Köln;Lyon;1.850,10 €;2,50;3;x\r\n";
        let expected = Lane {
            id: "007".to_owned(),
            origin: "Köln".to_owned(),
            destination: "Lyon".to_owned(),
            min_price: Price(1_850_100_000),
            price_step: Price(2_500_000),
            demand: 3,
            ..Lane::default()
        };
        assert_eq!(read_lanes(text.as_bytes(), 256, None), Ok(vec![expected]));
    }

    #[test]
    fn every_error_is_reported_by_cell() {
        let rows = "A,x,y,100,1,1,355\nA,,y,\"1,850\",0,2.5,\nB,x,\"y\nz\",1,1,0,\nC,x,y,100,1,1,400\nD,x,y,1,100000000000,1,\n";
        let errors = read_lanes(format!("{HEADER}{rows}").as_bytes(), 256, None).unwrap_err();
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
            let lanes = read_lanes(
                format!("{HEADER}A,x,y,1,1,\"{text}\",\n").as_bytes(),
                256,
                None,
            );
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
        let read_rows = |count| {
            read_lanes(
                (HEADER.to_owned() + &"A\n".repeat(count)).as_bytes(),
                256,
                None,
            )
        };
        assert!(read_rows(0).unwrap_err().to_string().contains("no lane"));
        assert_eq!(
            read_rows(50_001).unwrap_err().to_string(),
            "the sheet has 50001 rows; the limit is 50000"
        );
    }
}
