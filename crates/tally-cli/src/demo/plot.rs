//! Draws a supply curve with block characters.

use tally_protocol::{Lane, LaneResult};

const WIDTH: usize = 64;
const HEIGHT: usize = 10;
const BLOCKS: [char; 9] = [' ', '▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];
const LABEL_WIDTH: usize = 11;

/// Returns the lines of a plot of the steps over which `result.supply` rises, with the demand as a
/// dashed line and a marker at the clearing price.
pub(super) fn draw_supply_curve(lane: &Lane, result: &LaneResult) -> Vec<String> {
    let supply = &result.supply;
    let Some(&highest) = supply.last() else {
        return Vec::new();
    };
    let first_step = supply
        .partition_point(|count| *count == 0)
        .saturating_sub(1);
    let last_step = supply.partition_point(|count| *count < highest);
    let get_step = |column: usize| {
        first_step + column * (last_step.max(first_step) - first_step) / (WIDTH - 1)
    };
    let scale = highest.max(lane.demand) as usize;
    let count_eighths = |count: u32| (count as usize * 8 * HEIGHT).div_ceil(scale);
    let demand_row = count_eighths(lane.demand).saturating_sub(1) / 8;

    let draw_row = |row: usize| {
        let draw_cell =
            |column| match count_eighths(supply[get_step(column)]).saturating_sub(8 * row) {
                0 if row == demand_row => '╌',
                eighths => BLOCKS[eighths.min(8)],
            };
        let label = match row {
            _ if row == demand_row => format!("demand {}", lane.demand),
            _ if row == HEIGHT - 1 => scale.to_string(),
            _ => String::new(),
        };
        format!(
            "{label:>LABEL_WIDTH$} │{}",
            (0..WIDTH).map(draw_cell).collect::<String>()
        )
    };
    let mut lines: Vec<_> = (0..HEIGHT).rev().map(draw_row).collect();

    let clearing_column = result
        .clearing_step
        .and_then(|step| (0..WIDTH).find(|column| get_step(*column) >= step.into()));
    let axis: String = (0..WIDTH)
        .map(|column| {
            if Some(column) == clearing_column {
                '┬'
            } else {
                '─'
            }
        })
        .collect();
    lines.push(format!("{:>LABEL_WIDTH$} └{axis}", 0));
    let [lowest_price, highest_price] =
        [0, WIDTH - 1].map(|column| lane.get_price(get_step(column) as u16));
    let (indent, half) = (LABEL_WIDTH + 2, WIDTH / 2);
    if let Some((column, step)) = clearing_column.zip(result.clearing_step) {
        lines.push(format!(
            "{:1$}└ clears at {2}",
            "",
            indent + column,
            lane.get_price(step)
        ));
    }
    lines.push(format!(
        "{:indent$}{lowest_price:<half$}{highest_price:>half$}",
        ""
    ));
    lines
}

#[cfg(test)]
mod tests {
    use tally_protocol::{Digest, LaneSet, Price};

    use super::*;

    #[test]
    fn marker_is_where_supply_meets_demand() {
        let lane = Lane {
            id: "L".into(),
            origin: String::new(),
            destination: String::new(),
            min_price: Price(100_000_000),
            price_step: Price(1_000_000),
            demand: 21,
            ..Lane::default()
        };
        let result = LaneResult {
            is_withdrawn: false,
            bids: LaneSet {
                bid_count: 63,
                digest: Digest([0; 32]),
            },
            supply: (0..256).map(|step| step.min(63)).collect(),
            clearing_step: Some(21),
        };
        let lines = draw_supply_curve(&lane, &result);
        assert_eq!(
            lines[HEIGHT].chars().position(|cell| cell == '┬'),
            Some(LABEL_WIDTH + 2 + 21)
        );
        assert!(lines[0].ends_with('█') && lines[HEIGHT + 1].ends_with("clears at 121.00"));
        assert!(lines[HEIGHT + 2].contains("100.00") && lines[HEIGHT + 2].ends_with("163.00"));
    }
}
