//! Parses the generator's numeric options.

pub(super) fn parse_up_to(text: &str, maximum: f64) -> Result<f64, String> {
    let value = text
        .parse()
        .ok()
        .filter(|value| (0.0..=maximum).contains(value));
    value.ok_or_else(|| format!("expected a number from 0 to {maximum}"))
}

pub(super) fn parse_fraction(text: &str) -> Result<f64, String> {
    parse_up_to(text, 1.0)
}

pub(super) fn parse_exponent(text: &str) -> Result<f64, String> {
    parse_up_to(text, 4.0)
}
