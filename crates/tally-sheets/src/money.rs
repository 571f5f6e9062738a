//! Amounts of money as people type them, parsed exactly.

use tally_protocol::{Price, PriceError};

use crate::Currency;
use crate::grid::NumberFormat;
use crate::words::has_digit;

/// The characters other than `.` and `,` that group thousands.
const GROUP_SEPARATORS: [char; 6] = [' ', '\u{a0}', '\u{202f}', '\u{2009}', '\'', '’'];
/// A spreadsheet stores 15 to 17 significant digits, and arithmetic disturbs the last ones.
const RELIABLE_DIGIT_COUNT: usize = 14;

/// The character before the decimal places.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecimalSeparator {
    /// `1,850.00`
    Point,
    /// `1.850,00`
    Comma,
}

impl DecimalSeparator {
    pub(crate) const ALL: [Self; 2] = [Self::Point, Self::Comma];
}

impl std::str::FromStr for DecimalSeparator {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "point" | "." => Ok(Self::Point),
            "comma" | "," => Ok(Self::Comma),
            _ => Err("expected `point` or `comma`"),
        }
    }
}

/// Why a text is not an amount of money.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MoneyError {
    /// It is not a number in a known notation.
    #[error("{0:?} is not an amount such as 1850, $1,850.00 or 1.850,00")]
    Syntax(String),
    /// It has an exponent. A spreadsheet writes such a cell to CSV with only the displayed digits.
    #[error("{0:?} is in scientific notation, which can drop digits; format it as a plain number")]
    Exponent(String),
    /// It is below zero.
    #[error("{0:?} is negative")]
    Negative(String),
    /// Its only separator could mark thousands or decimals.
    #[error(
        "{text:?} is ambiguous: write {grouped} or {decimal}, or state the notation with --decimal-separator or the page's number format menu"
    )]
    Ambiguous {
        /// The input.
        text: String,
        /// The amount if the separator groups thousands.
        grouped: String,
        /// The amount if the separator precedes decimals, in a form that is not ambiguous.
        decimal: String,
    },
    /// It has too many digits.
    #[error(transparent)]
    Price(#[from] PriceError),
}

/// An amount as a sheet gives it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Amount {
    /// The value, rounded up to a millionth.
    pub price: Price,
    /// Whether the value has more decimal places than `price`, as the result of a division has.
    pub is_rounded: bool,
    /// The value that the cell's number format shows, if it hides digits.
    pub displayed_price: Option<Price>,
    pub currency: Option<Currency>,
}

impl Amount {
    /// Parses digits with an optional decimal point.
    fn from_plain(plain: &str, currency: Option<Currency>) -> Result<Self, MoneyError> {
        let (price, is_rounded) = match (parse_plain_number(plain), plain.find('.')) {
            (Err(MoneyError::Price(PriceError::Precision(_))), Some(index)) => {
                let truncated: Price = plain[..=index + Price::DECIMAL_PLACES].parse()?;
                (Price(truncated.0.saturating_add(1)), true)
            }
            (result, _) => (result?, false),
        };
        Ok(Self {
            price,
            is_rounded,
            displayed_price: None,
            currency,
        })
    }

    pub fn from_number(value: f64, format: &NumberFormat) -> Result<Self, MoneyError> {
        if value < 0.0 {
            return Err(MoneyError::Negative(value.to_string()));
        }
        let mut amount = Self::from_plain(&value.abs().to_string(), format.currency.clone())?;
        let displayed: Option<Price> = match format.decimal_places {
            Some(_) => format.round_value(value).to_string().parse().ok(),
            None if let Some(places) = format.mantissa_places => {
                let rounded: f64 = format!("{value:.places$e}").parse().unwrap_or(value);
                rounded.to_string().parse().ok()
            }
            // `General` rounds to the column's width, which is 7 digits by default, so 1900.0004 looks whole.
            None if (100.0..1e6).contains(&value)
                && format!("{value:.6e}").parse() == Ok(value.round()) =>
            {
                value.round().to_string().parse().ok()
            }
            // It shows at most 10 digits, so 1850.0000001 looks like a whole amount.
            None => {
                let rounded: f64 = format!("{value:.9e}").parse().unwrap_or(value);
                rounded
                    .to_string()
                    .parse()
                    .ok()
                    .filter(|price: &Price| price.0.is_multiple_of(100))
            }
        };
        amount.displayed_price =
            displayed.filter(|price| amount.is_rounded || *price != amount.price);
        Ok(amount)
    }

    /// Returns the value, if a price can hold it.
    pub fn get_exact_price(&self) -> Option<Price> {
        (!self.is_rounded).then_some(self.price)
    }
}

/// Parses an amount with optional currency mark and thousands separators.
///
/// Without a `separator`, each amount must show by itself which notation it uses: `1,850` and
/// `1.850` are refused.
pub fn parse_money(text: &str, separator: Option<DecimalSeparator>) -> Result<Price, MoneyError> {
    let price = parse_amount(text, separator)?.get_exact_price();
    Ok(price.ok_or_else(|| PriceError::Precision(text.trim().to_owned()))?)
}

/// Returns the amounts that `text` is in either notation.
pub(crate) fn list_readings(text: &str) -> impl Iterator<Item = Price> {
    let separators = DecimalSeparator::ALL
        .into_iter()
        .filter(|_| has_digit(text));
    separators.filter_map(|separator| Some(parse_amount(text, Some(separator)).ok()?.price))
}

pub(crate) fn is_amount(text: &str) -> bool {
    list_readings(text).next().is_some()
}

/// Returns the only separator with which `text` is an amount.
pub(crate) fn detect_separator(text: &str) -> Option<DecimalSeparator> {
    let (_, number) = split_currency(text);
    match (
        normalize_number(number, '.', ','),
        normalize_number(number, ',', '.'),
    ) {
        (Some(_), None) => Some(DecimalSeparator::Point),
        (None, Some(_)) => Some(DecimalSeparator::Comma),
        _ => None,
    }
}

/// As [`parse_money`], but keeps the currency and accepts any number of decimal places.
pub(crate) fn parse_amount(
    text: &str,
    separator: Option<DecimalSeparator>,
) -> Result<Amount, MoneyError> {
    let quote = || text.trim().chars().take(40).collect::<String>();
    let (currency, number) = split_currency(text.trim());
    let is_negative =
        text.trim_start().starts_with(['-', '−', '(']) || number.starts_with(['-', '−', '(']);
    if is_negative && number.contains(|character: char| character.is_ascii_digit()) {
        return Err(MoneyError::Negative(quote()));
    }
    if number.contains(['e', 'E']) && number.replace(',', ".").parse::<f64>().is_ok() {
        return Err(MoneyError::Exponent(quote()));
    }
    let (with_point, with_comma) = (
        normalize_number(number, '.', ','),
        normalize_number(number, ',', '.'),
    );
    let plain = match (separator, with_point, with_comma) {
        (Some(DecimalSeparator::Point), plain, _) | (Some(DecimalSeparator::Comma), _, plain) => {
            plain
        }
        (None, Some(first), Some(second)) if first != second => {
            let (decimal, grouped) = if first.contains('.') {
                (first, second)
            } else {
                (second, first)
            };
            return Err(MoneyError::Ambiguous {
                text: quote(),
                grouped,
                decimal: decimal + "0",
            });
        }
        (None, first, second) => first.or(second),
    };
    let plain = plain.filter(|plain| plain.len() <= 60);
    Amount::from_plain(&plain.ok_or_else(|| MoneyError::Syntax(quote()))?, currency)
}

/// Removes one mark, or two that agree, as in `$1,850 USD`.
pub(crate) fn split_currency(text: &str) -> (Option<Currency>, &str) {
    let is_digit = |character: char| character.is_ascii_digit();
    let is_bare = text.starts_with(is_digit) && text.ends_with(is_digit);
    let Some((first, rest)) = (!is_bare).then(|| Currency::split_mark(text)).flatten() else {
        return (None, text);
    };
    let both =
        Currency::split_mark(rest).and_then(|(second, rest)| Some((first.unify(&second)?, rest)));
    let (currency, rest) = both.unwrap_or((first, rest));
    (Some(currency), rest)
}

/// Returns `number` as digits with an optional decimal point, if it is valid in this notation.
fn normalize_number(number: &str, decimal_mark: char, group_mark: char) -> Option<String> {
    let is_digits = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
    let (whole, fraction) = number.split_once(decimal_mark).unwrap_or((number, ""));
    // `1850,-` has no cents.
    let fraction = if matches!(fraction, "-" | "--" | "–") {
        ""
    } else {
        fraction
    };
    let is_group_mark =
        |character| character == group_mark || GROUP_SEPARATORS.contains(&character);
    let groups: Vec<_> = whole.split(is_group_mark).collect();
    let is_grouping_valid = match &groups[..] {
        [first, rest @ ..] if !rest.is_empty() => {
            (1..=3).contains(&first.len())
                && !first.starts_with('0')
                && rest.iter().all(|group| group.len() == 3)
        }
        _ => true,
    };
    let whole = groups.concat();
    if !is_grouping_valid
        || !is_digits(&whole)
        || !is_digits(fraction)
        || whole.len() + fraction.len() == 0
    {
        return None;
    }
    Some(if fraction.is_empty() {
        whole
    } else {
        format!("{whole}.{fraction}")
    })
}

/// Parses digits with an optional decimal point, removing binary floating-point noise such as the
/// tail of `1850.1000000000001`. Shorter numbers are never rounded.
fn parse_plain_number(plain: &str) -> Result<Price, MoneyError> {
    let exact = plain.parse::<Price>();
    let digit_count = plain
        .trim_start_matches(['0', '.'])
        .bytes()
        .filter(u8::is_ascii_digit)
        .count();
    if !matches!(exact, Err(PriceError::Precision(_))) || digit_count <= RELIABLE_DIGIT_COUNT {
        return Ok(exact?);
    }
    let round = || {
        let value: f64 = plain.parse().ok()?;
        let rounded: f64 = format!("{value:.*e}", RELIABLE_DIGIT_COUNT - 1)
            .parse()
            .ok()?;
        rounded.to_string().parse().ok()
    };
    Ok(round().map_or(exact, Ok)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn common_notations_are_exact() {
        let cases = [
            ("1850", "1850"),
            (" $1,850.00 ", "1850"),
            ("$ 1,850.5", "1850.5"),
            ("1.850,00", "1850"),
            ("1\u{a0}850,25\u{a0}€", "1850.25"),
            ("CHF 1'850.25", "1850.25"),
            ("1850 usd", "1850"),
            ("US $1.850,-", "1850"),
            ("1850,125", "1850.125"),
            ("0.125", "0.125"),
            (",5", "0.5"),
            ("1,234,567", "1234567"),
            ("1.234.567", "1234567"),
            ("1850.1000000000001", "1850.1"),
            ("1849,9999999999998", "1850"),
            ("0.30000000000000004", "0.3"),
        ];
        for (text, expected) in cases {
            assert_eq!(
                parse_money(text, None).ok(),
                expected.parse().ok(),
                "{text}"
            );
        }
    }

    #[test]
    fn ambiguous_amount_needs_a_separator() {
        for text in ["1,850", "1.850", "$12,500"] {
            assert!(
                matches!(parse_money(text, None), Err(MoneyError::Ambiguous { .. })),
                "{text}"
            );
        }
        let parse = |separator| parse_money("1.850", Some(separator)).ok();
        assert_eq!(parse(DecimalSeparator::Point), "1.85".parse().ok());
        assert_eq!(parse(DecimalSeparator::Comma), "1850".parse().ok());
        assert!(parse_money("1850,50", Some(DecimalSeparator::Point)).is_err());
    }

    #[test]
    fn other_text_is_refused() {
        assert!(matches!(
            parse_money("1,85E+03", None),
            Err(MoneyError::Exponent(_))
        ));
        let cases = [
            "",
            "$",
            "-",
            "$ -",
            "-5",
            "$-5",
            "(5.00)",
            "1.85E+03",
            "18 50",
            "1,85,0",
            "1.2.3",
            "5%",
            "1850/mi",
            "NaN",
            "1.2345678",
            "333.3333333333333",
            "99999999999999999999",
            "１２",
        ];
        for text in cases {
            assert!(parse_money(text, None).is_err(), "{text}");
        }
    }

    proptest::proptest! {
        #[test]
        fn any_text_is_parsed_without_a_panic(text in "[0-9.,$€ '\u{a0}USD-]{0,30}") {
            if let Ok(price) = parse_money(&text, None) {
                assert_eq!(parse_money(&price.to_string(), Some(DecimalSeparator::Point)), Ok(price));
            }
        }
    }
}
