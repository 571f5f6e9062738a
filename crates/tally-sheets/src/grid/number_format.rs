//! The parts of a workbook's number format that change what a person reads in a cell.

use std::cmp::Ordering;
use std::sync::Arc;

use crate::Currency;

/// A format code, whose sections apply to different values: `[=0]"-";#,##0.00`.
#[derive(Debug, Default)]
pub(crate) struct FormatCode {
    /// The first section whose condition holds applies.
    sections: Vec<(Option<Condition>, Arc<NumberFormat>)>,
    general: Arc<NumberFormat>,
    /// The section for text, unless that is shown unchanged.
    pub text_format: Option<NumberFormat>,
}

/// A comparison such as `[>=1000]`.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Condition {
    /// Whether it holds for a value below, at and above `bound`.
    results: [bool; 3],
    bound: f64,
}

/// One section of a format code, such as `00000`, `"MC-"000000` or `[$€-407] #,##0.00`.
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
    /// The digits after the point, if the format is scientific.
    pub mantissa_places: Option<usize>,
    /// Whether no digit is shown, or only the thousands without a unit.
    pub hides_value: bool,
    /// Whether the section is for negative values, and its literals are their sign.
    has_sign: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Token {
    Zero,
    OptionalDigit,
    Point,
    Percent,
    General,
    /// `@`.
    Text,
    Literal(char),
}

impl Token {
    fn is_digit(&self) -> bool {
        matches!(
            self,
            Self::Zero | Self::OptionalDigit | Self::General | Self::Text
        )
    }
}

/// Excel's limit.
const MAX_CODE_LENGTH: usize = 255;

impl Condition {
    fn parse(text: &str) -> Option<Self> {
        let bound = text.trim_start_matches(['<', '=', '>']);
        let operator = &text[..text.len() - bound.len()];
        Some(Self {
            results: ['<', '=', '>'].map(|relation| operator.contains(relation)),
            bound: bound.trim().parse().ok().filter(|_| !operator.is_empty())?,
        })
    }

    fn is_met_by(&self, value: f64) -> bool {
        let [below, at, above] = self.results;
        value
            .partial_cmp(&self.bound)
            .is_some_and(|ordering| match ordering {
                Ordering::Less => below,
                Ordering::Equal => at,
                Ordering::Greater => above,
            })
    }
}

#[derive(Default)]
struct Section {
    tokens: Vec<Token>,
    condition: Option<Condition>,
    locale: String,
    /// The number of tokens before the last comma.
    comma_index: Option<usize>,
}

impl Section {
    /// Reads a colour, a condition, or a currency with a locale.
    fn add_bracket(&mut self, text: &str) {
        if let Some(mark) = text.strip_prefix('$') {
            let (symbol, locale) = mark.split_once('-').unwrap_or((mark, ""));
            self.tokens.extend(symbol.chars().map(Token::Literal));
            if !symbol.is_empty() {
                self.locale = locale.to_owned();
            }
        }
        self.condition = self.condition.or_else(|| Condition::parse(text));
    }
}

fn split_sections(code: &str) -> Vec<Section> {
    const GENERAL: &str = "General";
    let code = String::from_iter(code.chars().take(MAX_CODE_LENGTH));
    let (mut characters, mut sections, mut section) =
        (code.chars(), Vec::new(), Section::default());
    loop {
        if let Some((word, rest)) = characters.as_str().split_at_checked(GENERAL.len())
            && word.eq_ignore_ascii_case(GENERAL)
        {
            section.tokens.push(Token::General);
            characters = rest.chars();
        }
        let Some(character) = characters.next() else {
            sections.push(section);
            return sections;
        };
        let mut read_until =
            |end| String::from_iter(characters.by_ref().take_while(|other| *other != end));
        let tokens = &mut section.tokens;
        match character {
            '"' => tokens.extend(read_until('"').chars().map(Token::Literal)),
            '[' => section.add_bracket(&read_until(']')),
            '\\' => tokens.extend(characters.next().map(Token::Literal)),
            // Padding.
            '_' | '*' => _ = characters.next(),
            ',' => section.comma_index = Some(tokens.len()),
            '0' => tokens.push(Token::Zero),
            '#' | '?' => tokens.push(Token::OptionalDigit),
            '.' => tokens.push(Token::Point),
            '%' => tokens.push(Token::Percent),
            '@' => tokens.push(Token::Text),
            ';' => sections.push(std::mem::take(&mut section)),
            _ => tokens.push(Token::Literal(character)),
        }
    }
}

fn join_literals(tokens: &[Token]) -> String {
    let convert_token = |token: &Token| match token {
        Token::Literal(character) => Some(*character),
        Token::Percent => Some('%'),
        _ => None,
    };
    tokens.iter().filter_map(convert_token).collect()
}

impl FormatCode {
    /// Parses `code`. In one that `is_built_in`, a plain `$` stands for the viewer's own currency.
    pub fn parse(code: &str, is_built_in: bool) -> Self {
        if code.is_empty() {
            return Self::default();
        }
        let mut sections = split_sections(code);
        let is_for_text = |section: &Section| section.tokens.contains(&Token::Text);
        let text_index = sections.iter().position(is_for_text).unwrap_or(3).min(3);
        let text_format = (sections.get(text_index).map(NumberFormat::new)).filter(|format| {
            format.hides_value
                || !(format.prefix.trim().is_empty() && format.suffix.trim().is_empty())
        });
        sections.truncate(text_index.max(1));
        let defaults: &[&str] = match sections.len() {
            2 => &[">=0"],
            3 => &[">0", "<0"],
            _ => &[],
        };
        let convert_section = |(index, section): (usize, &Section)| {
            let mut format = NumberFormat::new(section);
            let is_plain_dollar = |currency: &mut Currency| *currency == Currency::from_mark("$");
            if is_built_in && section.locale.is_empty() {
                format.currency.take_if(is_plain_dollar);
            }
            let default = defaults.get(index).and_then(|text| Condition::parse(text));
            // The first section also shows positive values, so a dash in it is only text.
            format.has_sign &= index > 0
                || section
                    .condition
                    .is_some_and(|condition| !condition.is_met_by(f64::MIN_POSITIVE));
            (section.condition.or(default), Arc::new(format))
        };
        Self {
            sections: sections.iter().enumerate().map(convert_section).collect(),
            general: Arc::default(),
            text_format,
        }
    }

    /// Returns whether a positive value can be hidden, or be shown with a unit other than `$`.
    pub fn can_change_meaning(&self) -> bool {
        let format = self.select_section(1.0);
        let is_unit = |currency: &Currency| *currency != Currency::from_mark("$");
        format.hides_value || format.is_percent || format.currency.as_ref().is_some_and(is_unit)
    }

    /// Returns the section that shows `value`.
    pub fn select_section(&self, value: f64) -> &Arc<NumberFormat> {
        let applies = |(condition, _): &&(Option<Condition>, _)| {
            condition.is_none_or(|condition| condition.is_met_by(value))
        };
        let section = self.sections.iter().find(applies);
        section.map_or(&self.general, |(_, format)| format)
    }
}

impl NumberFormat {
    fn new(section: &Section) -> Self {
        let tokens = &section.tokens[..];
        let start = tokens.iter().position(Token::is_digit).unwrap_or(0);
        let end = tokens
            .iter()
            .rposition(Token::is_digit)
            .map_or(0, |index| index + 1);
        let mut parts = tokens[start..end].split(|token| *token == Token::Point);
        let whole_pattern = parts.next().unwrap_or_default().to_vec();
        let fraction_pattern = parts.next().unwrap_or_default();
        let (prefix, suffix) = (
            join_literals(&tokens[..start]),
            join_literals(&tokens[end..]),
        );
        // Exponents and fractions are read by their value.
        let is_general = tokens[start..end].iter().any(|token| {
            matches!(
                token,
                Token::General | Token::Text | Token::Literal('E' | 'e' | '/')
            )
        });
        let shows_zero =
            |token: &Token| matches!(token, Token::Zero | Token::General | Token::Text);
        let currency = Currency::from_format([&prefix, &suffix], &section.locale);
        // A comma after the last digit divides by 1,000. A unit such as `k` is refused by its name.
        let is_scaled = section.comma_index == Some(end)
            && !suffix.starts_with(['-', '–'])
            && currency.as_ref().is_none_or(Currency::is_recognized);
        let is_exponent = |token: &Token| matches!(token, Token::Literal('E' | 'e'));
        Self {
            mantissa_places: (fraction_pattern.iter().position(is_exponent))
                .or(whole_pattern.iter().any(is_exponent).then_some(0)),
            currency,
            has_sign: prefix.contains(['-', '−', '('])
                || suffix.trim().starts_with('-')
                || suffix.trim().ends_with('-'),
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
            is_percent: tokens.contains(&Token::Percent),
            hides_zero: !tokens.iter().any(shows_zero),
            hides_value: end == 0 || is_scaled,
        }
    }

    /// Returns `text` with the literals around it.
    pub fn format_text(&self, text: &str) -> String {
        format!("{}{text}{}", self.prefix, self.suffix)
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
        let sign = if value < 0.0 && !self.has_sign {
            "-"
        } else {
            ""
        };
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
                FormatCode::parse(code, false)
                    .select_section(value)
                    .format_value(value),
                expected,
                "{code}"
            );
        }
    }
}
