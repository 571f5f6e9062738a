//! Checks the stored results of formulas in a workbook whose writer has not computed them. A library
//! that edits an input keeps the old result, while a spreadsheet shows the new one.

use super::markup::{Position, parse_position};
use super::{Cell, CellFault, Content, GridRow, find_cell, set_fault};
use crate::words::is_listed;

/// The longest formula that is checked, which also bounds the recursion.
pub(super) const MAX_FORMULA_LENGTH: usize = 200;
const MAX_RANGE_CELL_COUNT: usize = 64;
/// How many times a fault is propagated to the formulas that precede their inputs.
const MAX_PASS_COUNT: usize = 8;
/// How many inputs are read in all passes, per worksheet and per formula in it. Past their sum, no
/// result with an input is trusted.
const BASE_INPUT_BUDGET: usize = 20_000;
const FORMULA_INPUT_BUDGET: usize = 64;
/// These functions skip a reference to a blank or a text.
const AGGREGATE_NAMES: &str = "SUM MIN MAX PRODUCT AVERAGE";
/// The results of these functions, and of [`AGGREGATE_NAMES`], contain no text of a referenced cell.
const NUMERIC_NAMES: &str = "SUBTOTAL AGGREGATE SUMIF SUMIFS SUMPRODUCT AVERAGEIF AVERAGEIFS MEDIAN COUNT COUNTA COUNTIF COUNTIFS COUNTBLANK ROW ROWS ROUND ROUNDUP ROUNDDOWN INT ABS DATE YEAR MONTH DAY WEEKNUM ISBLANK ISNUMBER TEXT";
const RELATIVE_TOLERANCE: f64 = 1e-9;

/// Evaluates arithmetic, sums and rounding over the stored values of one worksheet.
struct Evaluator<'a> {
    rows: &'a [GridRow],
    input_budget: &'a mut usize,
    rest: &'a str,
}

fn apply_function(name: &str, arguments: &[f64]) -> Option<f64> {
    let round = |value: f64, unit: f64, operation: fn(f64) -> f64| {
        let quotient: f64 = format!("{:.13e}", value / unit).parse().ok()?;
        Some(operation(quotient) * unit)
    };
    match (
        name.to_ascii_uppercase().trim_start_matches("_XLFN."),
        arguments,
    ) {
        ("", &[value]) => Some(value),
        ("SUM", _) => Some(arguments.iter().sum()),
        ("PRODUCT", [_, ..]) => Some(arguments.iter().product()),
        ("AVERAGE", _) => Some(arguments.iter().sum::<f64>() / arguments.len() as f64),
        ("ABS", &[value]) => Some(value.abs()),
        ("MIN", _) => arguments.iter().copied().reduce(f64::min),
        ("MAX", _) => arguments.iter().copied().reduce(f64::max),
        ("ROUND", &[value, places]) => round(value, 10f64.powf(-places), f64::round),
        ("ROUNDUP", &[value, places]) => round(value, 10f64.powf(-places), f64::ceil),
        ("ROUNDDOWN", &[value, places]) => round(value, 10f64.powf(-places), f64::trunc),
        ("MROUND", &[value, unit]) => round(value, unit, f64::round),
        ("CEILING.MATH", &[value]) => round(value, 1.0, f64::ceil),
        ("CEILING" | "CEILING.MATH", &[value, unit]) => round(value, unit, f64::ceil),
        ("INT" | "FLOOR.MATH", &[value]) => round(value, 1.0, f64::floor),
        ("FLOOR" | "FLOOR.MATH", &[value, unit]) => round(value, unit, f64::floor),
        _ => None,
    }
}

fn parse_reference(token: &str) -> Option<Position> {
    parse_position(&token.replace('$', ""))
}

impl<'a> Evaluator<'a> {
    fn take_symbol(&mut self, symbols: &str) -> Option<char> {
        let mut characters = self.rest.trim_start().chars();
        let symbol = characters.next().filter(|next| symbols.contains(*next))?;
        self.rest = characters.as_str();
        Some(symbol)
    }

    /// Takes a number, a reference or the name of a function.
    fn take_token(&mut self) -> &'a str {
        let text = self.rest.trim_start();
        self.rest = text
            .trim_start_matches(|next: char| next.is_ascii_alphanumeric() || "$._".contains(next));
        &text[..text.len() - self.rest.len()]
    }

    /// Returns `Some(None)` for a blank, and for a text if the caller `is_aggregate`.
    fn read_input(&mut self, position: Position, is_aggregate: bool) -> Option<Option<f64>> {
        *self.input_budget = self.input_budget.checked_sub(1)?;
        let Some(cell) = find_cell(self.rows, position) else {
            return Some(None);
        };
        match (&cell.content, cell.fault) {
            (Content::Number(value, _), None) => Some(Some(*value)),
            // A dash can be a zero in an accounting format.
            (Content::Text(text), None) if is_aggregate => Some((&**text == "-").then_some(0.0)),
            _ => None,
        }
    }

    fn evaluate_sum(&mut self) -> Option<f64> {
        let mut value = self.evaluate_product()?;
        while let Some(operator) = self.take_symbol("+-") {
            let operand = self.evaluate_product()?;
            value += if operator == '+' { operand } else { -operand };
        }
        Some(value)
    }

    fn evaluate_product(&mut self) -> Option<f64> {
        let mut value = self.evaluate_power()?;
        while let Some(operator) = self.take_symbol("*/") {
            let operand = self.evaluate_power()?;
            value = if operator == '*' {
                value * operand
            } else {
                value / operand
            };
        }
        Some(value)
    }

    fn evaluate_power(&mut self) -> Option<f64> {
        let mut value = self.evaluate_operand()?;
        while self.take_symbol("^").is_some() {
            value = value.powf(self.evaluate_operand()?);
        }
        Some(value)
    }

    fn evaluate_operand(&mut self) -> Option<f64> {
        let sign = if self.take_symbol("+-") == Some('-') {
            -1.0
        } else {
            1.0
        };
        let token = self.take_token();
        let value = if self.take_symbol("(").is_some() {
            let is_aggregate = is_listed(token, AGGREGATE_NAMES);
            let mut arguments = self.evaluate_argument(is_aggregate)?;
            while self.take_symbol(",)")? == ',' {
                arguments.extend(self.evaluate_argument(is_aggregate)?);
            }
            apply_function(token, &arguments)?
        } else if let Some(position) = parse_reference(token) {
            self.read_input(position, false)?.unwrap_or(0.0)
        } else {
            token.parse().ok()?
        };
        Some(sign * value / self.take_symbol("%").map_or(1.0, |_| 100.0))
    }

    /// Returns the value of an expression. If the function `is_aggregate`, a reference or a range
    /// gives the numbers in it.
    fn evaluate_argument(&mut self, is_aggregate: bool) -> Option<Vec<f64>> {
        let (argument, start) = (self.rest, parse_reference(self.take_token()));
        let end = match self.take_symbol(":") {
            Some(_) => parse_reference(self.take_token()),
            None => start.filter(|_| self.rest.trim_start().starts_with([',', ')'])),
        };
        let Some((start, end)) = start.zip(end).filter(|_| is_aggregate) else {
            self.rest = argument;
            return Some(vec![self.evaluate_sum()?]);
        };
        if start.0 > end.0 || start.1 > end.1 {
            return None;
        }
        let positions = (start.0..=end.0)
            .flat_map(|number| (start.1..=end.1).map(move |index| (number, index)));
        let mut values = Vec::new();
        for (index, position) in positions.enumerate() {
            values.extend(
                self.read_input(position, true)
                    .filter(|_| index < MAX_RANGE_CELL_COUNT)?,
            );
        }
        Some(values)
    }
}

/// Returns whether `formula` gives the value of `cell`.
fn is_result_current(
    rows: &[GridRow],
    input_budget: &mut usize,
    cell: &Cell,
    formula: &str,
) -> bool {
    let (Content::Number(stored, _), ..=MAX_FORMULA_LENGTH) = (&cell.content, formula.len()) else {
        return false;
    };
    let mut evaluator = Evaluator {
        rows,
        rest: formula.trim_start_matches('='),
        input_budget,
    };
    evaluator.evaluate_sum().is_some_and(|value| {
        evaluator.rest.trim().is_empty()
            && (value - stored).abs() <= stored.abs() * RELATIVE_TOLERANCE
    })
}

/// Marks each of `formulas` whose stored result is wrong or cannot be checked.
pub(super) fn mark_stale_results(rows: &mut [GridRow], formulas: &[(Position, String)]) {
    if formulas.is_empty() {
        return;
    }
    let mut input_budget = BASE_INPUT_BUDGET + FORMULA_INPUT_BUDGET * formulas.len();
    for pass_index in 0..=MAX_PASS_COUNT {
        let mut has_changed = false;
        for (position, formula) in formulas {
            let is_stale = find_cell(rows, *position).is_some_and(|cell| {
                cell.fault.is_none()
                    && (pass_index == MAX_PASS_COUNT
                        || !is_result_current(rows, &mut input_budget, cell, formula))
            });
            if is_stale {
                set_fault(rows, (*position, *position), CellFault::StaleResult);
                has_changed = true;
            }
        }
        if !has_changed {
            return;
        }
    }
}

/// Returns the string literals of `formula`, or `None` if its result can contain another cell's text.
pub(crate) fn list_literals(formula: &str) -> Option<Vec<&str>> {
    const OPERATORS: [char; 8] = ['+', '-', '*', '/', '^', '<', '>', '='];
    let is_in_token = |character: char| character.is_alphanumeric() || "$._!:'".contains(character);
    let code = Vec::from_iter(formula.trim_start_matches('=').split('"').step_by(2)).join("0");
    // For each open bracket, whether it belongs to a numeric function.
    let (mut rest, mut numeric_flags, mut follows_operator) = (&*code, Vec::new(), false);
    while !rest.is_empty() {
        let (token, after) = rest.split_at(rest.len() - rest.trim_start_matches(is_in_token).len());
        let mut characters = after.trim_start().chars();
        let symbol = characters.next();
        let is_operator = symbol.is_some_and(|symbol| OPERATORS.contains(&symbol));
        let is_constant =
            token.is_empty() || token.parse::<f64>().is_ok() || is_listed(token, "TRUE FALSE");
        if symbol == Some('(') {
            numeric_flags
                .push(is_listed(token, AGGREGATE_NAMES) || is_listed(token, NUMERIC_NAMES));
        } else if !(is_constant || is_operator || follows_operator || numeric_flags.contains(&true))
        {
            return None;
        } else if symbol == Some(')') {
            numeric_flags.pop();
        }
        (rest, follows_operator) = (characters.as_str().trim_start(), is_operator);
    }
    (formula.len() <= MAX_FORMULA_LENGTH).then(|| formula.split('"').skip(1).step_by(2).collect())
}
