//! The parts of a workbook's number format that change what a person reads in a cell.

use crate::Currency;

/// A format code such as `00000`, `"MC-"000000` or `[$€-407] #,##0.00`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct NumberFormat {
    prefix: String,
    suffix: String,
    /// The digit placeholders before the decimal point, and the literals among them.
    whole_pattern: Vec<Token>,
    /// The most decimal places that are shown, unless the format is `General`.
    pub decimal_places: Option<usize>,
    /// The decimal places that are shown even if they are 0.
    min_decimal_places: usize,
    pub currency: Option<Currency>,
    pub is_percent: bool,
    /// Whether 0 is shown as a dash or as nothing, as in the accounting formats.
    pub hides_zero: bool,
    /// Whether no digit of a positive number is shown.
    pub hides_value: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Token {
    Zero,
    OptionalDigit,
    Point,
    Percent,
    /// `General` or `@`.
    General,
    SectionEnd,
    Literal(char),
}

impl Token {
    fn is_digit(&self) -> bool {
        matches!(self, Self::Zero | Self::OptionalDigit | Self::General)
    }
}

/// Excel's limit.
const MAX_CODE_LENGTH: usize = 255;

fn split_tokens(code: &str) -> Vec<Token> {
    let code = code.replace("General", "@").replace("GENERAL", "@");
    let (mut characters, mut tokens) = (code.chars().take(MAX_CODE_LENGTH), Vec::new());
    while let Some(character) = characters.next() {
        let mut read_until =
            |end| String::from_iter(characters.by_ref().take_while(|other| *other != end));
        match character {
            '"' => tokens.extend(read_until('"').chars().map(Token::Literal)),
            // A colour, a condition, or a currency with a locale.
            '[' => {
                let text = read_until(']');
                let mark = text
                    .strip_prefix('$')
                    .and_then(|text| text.split('-').next());
                tokens.extend(mark.unwrap_or_default().chars().map(Token::Literal));
            }
            '\\' => tokens.extend(characters.next().map(Token::Literal)),
            // Padding.
            '_' | '*' => _ = characters.next(),
            ',' => {}
            '0' => tokens.push(Token::Zero),
            '#' | '?' => tokens.push(Token::OptionalDigit),
            '.' => tokens.push(Token::Point),
            '%' => tokens.push(Token::Percent),
            '@' => tokens.push(Token::General),
            ';' => tokens.push(Token::SectionEnd),
            _ => tokens.push(Token::Literal(character)),
        }
    }
    tokens
}

fn join_literals(tokens: &[Token]) -> String {
    let convert_token = |token: &Token| match token {
        Token::Literal(character) => Some(*character),
        Token::Percent => Some('%'),
        _ => None,
    };
    tokens.iter().filter_map(convert_token).collect()
}

fn find_locale_currency(code: &str) -> Option<Currency> {
    let (mark, _) = code.split_once("[$")?.1.split_once(']')?;
    let (symbol, locale) = mark.split_once('-').unwrap_or((mark, ""));
    Currency::from_format(symbol, locale)
}

impl NumberFormat {
    pub fn parse(code: &str) -> Self {
        if code.is_empty() {
            return Self::default();
        }
        let tokens = split_tokens(code);
        let mut sections = tokens.split(|token| *token == Token::SectionEnd);
        let positive = sections.next().unwrap_or_default();
        let start = positive.iter().position(Token::is_digit).unwrap_or(0);
        let end = positive
            .iter()
            .rposition(Token::is_digit)
            .map_or(0, |index| index + 1);
        let mut parts = positive[start..end].split(|token| *token == Token::Point);
        let whole_pattern = parts.next().unwrap_or_default().to_vec();
        let fraction_pattern = parts.next().unwrap_or_default();
        let (prefix, suffix) = (
            join_literals(&positive[..start]),
            join_literals(&positive[end..]),
        );
        // Exponents and fractions are read by their value.
        let is_general = positive[start..end]
            .iter()
            .any(|token| matches!(token, Token::General | Token::Literal('E' | 'e' | '/')));
        let shows_zero = |token: &Token| matches!(token, Token::Zero | Token::General);
        Self {
            currency: find_locale_currency(code)
                .or_else(|| Currency::find_in_texts([prefix.trim(), suffix.trim()])),
            prefix,
            suffix,
            min_decimal_places: match is_general {
                true => 0,
                false => fraction_pattern
                    .iter()
                    .take_while(|token| **token == Token::Zero)
                    .count(),
            },
            whole_pattern: if is_general {
                Vec::new()
            } else {
                whole_pattern
            },
            decimal_places: (!is_general).then_some(fraction_pattern.len()),
            is_percent: positive.contains(&Token::Percent),
            hides_zero: sections
                .nth(1)
                .is_some_and(|zero| !zero.iter().any(shows_zero)),
            hides_value: end == 0,
        }
    }

    /// Returns `value` rounded as it is shown, without binary floating-point noise.
    pub fn round_value(&self, value: f64) -> f64 {
        let remove_noise = |value: f64| match value.fract() {
            0.0 => value,
            _ => format!("{value:.13e}").parse().unwrap_or(value),
        };
        let value = if self.is_percent {
            value * 100.0
        } else {
            value
        };
        match self.decimal_places {
            Some(count @ ..=12) => {
                let scale = 10f64.powi(count as i32);
                remove_noise(value * scale).round() / scale
            }
            _ => remove_noise(value),
        }
    }

    /// Returns the text of the cell, without thousands separators.
    pub fn format_value(&self, value: f64) -> String {
        let plain = self.round_value(value).abs().to_string();
        let (whole, fraction) = plain.split_once('.').unwrap_or((&plain, ""));
        let fraction = format!("{fraction:0<width$}", width = self.min_decimal_places);
        let point = if fraction.is_empty() { "" } else { "." };
        let is_grouped = self.whole_pattern.contains(&Token::OptionalDigit);
        let (mut digits, mut reversed) = (whole.chars().rev(), Vec::new());
        for token in self.whole_pattern.iter().rev() {
            reversed.extend(match token {
                Token::Literal(' ' | '\u{a0}') if is_grouped => None,
                Token::Literal(character) => Some(*character),
                Token::Zero => digits.next().or(Some('0')),
                _ => digits.next(),
            });
        }
        let whole: String = reversed.into_iter().chain(digits).rev().collect();
        let sign = if value < 0.0 { "-" } else { "" };
        format!(
            "{sign}{}{whole}{point}{fraction}{}",
            self.prefix.trim_start(),
            self.suffix.trim_end()
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_are_formatted_as_a_person_reads_them() {
        let cases = [
            ("General", 0.1 + 0.2, "0.3"),
            ("General", 123_456_789_012_345.0, "123456789012345"),
            ("000", 7.0, "007"),
            ("000", 1234.0, "1234"),
            ("00000\\-0000", 21_101_234.0, "02110-1234"),
            ("\"MC-\"000000", 4233.0, "MC-004233"),
            ("#,##0\" mi\"", 1234.5, "1235 mi"),
            ("0.00", 7.1, "7.10"),
            ("0.##", 7.0, "7"),
            ("000 000", 7.0, "000 007"),
            ("0.0%", 0.125, "12.5%"),
            ("0.00E+00", 1850.0, "1850"),
            (
                "#,##0.00\\ [$€-407];[Red]-#,##0.00",
                1000.0 / 3.0,
                "333.33 €",
            ),
        ];
        for (code, value, expected) in cases {
            assert_eq!(
                NumberFormat::parse(code).format_value(value),
                expected,
                "{code}"
            );
        }
    }
}
