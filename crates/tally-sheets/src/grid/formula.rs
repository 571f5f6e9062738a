//! Checks the stored results of formulas in a workbook whose writer has not computed them. A library
//! that edits an input keeps the old result, while a spreadsheet shows the new one.

use super::package::{Position, parse_position};
use super::{Cell, CellFault, Content, GridRow, find_cell, set_fault};

/// The longest formula that is checked, which also bounds the recursion.
pub(super) const MAX_FORMULA_LENGTH: usize = 200;
const MAX_RANGE_CELL_COUNT: usize = 64;
/// How many times a fault is propagated to the formulas that precede their inputs.
const MAX_PASS_COUNT: usize = 8;
const RELATIVE_TOLERANCE: f64 = 1e-9;

/// Evaluates arithmetic, sums and rounding over the stored values of one worksheet.
struct Evaluator<'a> {
    rows: &'a [GridRow],
    rest: &'a str,
    has_blank_input: bool,
    has_numeric_input: bool,
}

fn apply_function(name: &str, arguments: &[f64]) -> Option<f64> {
    let round = |value: f64, unit: f64, operation: fn(f64) -> f64| {
        let quotient: f64 = format!("{:.13e}", value / unit).parse().ok()?;
        Some(operation(quotient) * unit)
    };
    match (name.to_ascii_uppercase().as_str(), arguments) {
        ("", &[value]) => Some(value),
        ("SUM", _) => Some(arguments.iter().sum()),
        ("MIN", _) => arguments.iter().copied().reduce(f64::min),
        ("MAX", _) => arguments.iter().copied().reduce(f64::max),
        ("ROUND", &[value, places]) => round(value, 10f64.powf(-places), f64::round),
        ("ROUNDUP", &[value, places]) => round(value, 10f64.powf(-places), f64::ceil),
        ("ROUNDDOWN", &[value, places]) => round(value, 10f64.powf(-places), f64::trunc),
        ("MROUND", &[value, unit]) => round(value, unit, f64::round),
        ("CEILING", &[value, unit]) => round(value, unit, f64::ceil),
        ("FLOOR", &[value, unit]) => round(value, unit, f64::floor),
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
            .trim_start_matches(|next: char| next.is_ascii_alphanumeric() || "$.".contains(next));
        &text[..text.len() - self.rest.len()]
    }

    fn read_input(&mut self, position: Position) -> Option<f64> {
        match find_cell(self.rows, position) {
            None => {
                self.has_blank_input = true;
                Some(0.0)
            }
            Some(Cell {
                content: Content::Number(value, _),
                fault: None,
                ..
            }) => {
                self.has_numeric_input = true;
                Some(*value)
            }
            Some(_) => None,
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
        let mut value = self.evaluate_operand()?;
        while let Some(operator) = self.take_symbol("*/") {
            let operand = self.evaluate_operand()?;
            value = if operator == '*' {
                value * operand
            } else {
                value / operand
            };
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
            let mut arguments = self.evaluate_argument()?;
            while self.take_symbol(",)")? == ',' {
                arguments.extend(self.evaluate_argument()?);
            }
            apply_function(token, &arguments)?
        } else if let Some(position) = parse_reference(token) {
            self.read_input(position)?
        } else {
            token.parse().ok()?
        };
        Some(sign * value / self.take_symbol("%").map_or(1.0, |_| 100.0))
    }

    /// Returns the value of an expression, or those of a range.
    fn evaluate_argument(&mut self) -> Option<Vec<f64>> {
        let (argument, token) = (self.rest, self.take_token());
        if self.take_symbol(":").is_none() {
            self.rest = argument;
            return Some(vec![self.evaluate_sum()?]);
        }
        let (start, end) = (parse_reference(token)?, parse_reference(self.take_token())?);
        if start.0 > end.0 || start.1 > end.1 {
            return None;
        }
        (start.0..=end.0)
            .flat_map(|number| (start.1..=end.1).map(move |index| (number, index)))
            .enumerate()
            .map(|(index, position)| {
                self.read_input(position)
                    .filter(|_| index < MAX_RANGE_CELL_COUNT)
            })
            .collect()
    }
}

/// Returns whether `formula` gives the value of `cell`, or has only blank inputs to compare it with.
fn is_result_current(rows: &[GridRow], cell: &Cell, formula: &str) -> bool {
    let (Content::Number(stored, _), ..=MAX_FORMULA_LENGTH) = (&cell.content, formula.len()) else {
        return false;
    };
    let mut evaluator = Evaluator {
        rows,
        rest: formula.trim_start_matches('='),
        has_blank_input: false,
        has_numeric_input: false,
    };
    evaluator.evaluate_sum().is_some_and(|value| {
        evaluator.rest.trim().is_empty()
            && ((value - stored).abs() <= stored.abs() * RELATIVE_TOLERANCE
                || (evaluator.has_blank_input && !evaluator.has_numeric_input))
    })
}

/// Marks each of `formulas` whose stored result is wrong or cannot be checked.
pub(super) fn mark_stale_results(rows: &mut [GridRow], formulas: &[(Position, String)]) {
    for pass_index in 0..=MAX_PASS_COUNT {
        let mut has_changed = false;
        for (position, formula) in formulas {
            let is_stale = find_cell(rows, *position).is_some_and(|cell| {
                cell.fault.is_none()
                    && (pass_index == MAX_PASS_COUNT || !is_result_current(rows, cell, formula))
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
