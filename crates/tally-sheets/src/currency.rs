//! Currency marks, which are compared and never converted.

use std::cmp::Reverse;
use std::fmt;
use std::str::FromStr;
use std::sync::LazyLock;

use crate::words::{WordMap, has_digit, has_word, is_listed, split_words};

/// Each currency with the marks other than its code, which are recognized in any case. Those in
/// lowercase are shared by the currencies in [`SHARED_MARKS`], or are the subunit of any.
const MARKS: &[(&str, &str)] = &[
    (
        "USD",
        "US$,$US,US $,$ US,US dollars,US dollar,U.S. dollars,American dollars",
    ),
    (
        "CAD",
        "CA$,C$,$CA,$ CA,Can$,$Can,CDN,Canadian $,Canadian dollars,Canadian dollar,Canadian funds",
    ),
    ("MXN", "MX$,Mex$,MXP,Mexican pesos"),
    ("AUD", "AU$,A$,Australian dollars"),
    ("NZD", "NZ$,New Zealand dollars"),
    ("HKD", "HK$,Hong Kong dollars"),
    ("SGD", "S$,Singapore dollars"),
    ("TWD", "NT$,Taiwan dollars"),
    ("BRL", "R$,reais,Brazilian real"),
    ("EUR", "€,euros,euro"),
    ("GBP", "£,￡,sterling,pounds sterling,British pounds"),
    ("CHF", "Swiss francs,SFr,SFr."),
    ("INR", "₹"),
    ("PLN", "zł,zl,złoty,zloty,zlotys"),
    ("CZK", "Kč,koruna,korunas"),
    ("HUF", "Ft,forint,forints"),
    ("RON", "lei"),
    ("BGN", "лв,лв.,leva"),
    ("RUB", "₽,руб,руб.,р.,rubles,roubles"),
    ("UAH", "₴,грн,грн.,hryvnia,hryvnias"),
    ("TRY", "₺,TL,lira,liras"),
    ("ILS", "₪,NIS,shekels"),
    ("ZAR", "R,rand"),
    ("CNY", "RMB,yuan,renminbi,元"),
    ("JPY", "円,yen"),
    ("KRW", "₩,￦,원,won"),
    ("THB", "฿,baht"),
    ("VND", "₫,dong"),
    ("IDR", "Rp,Rp.,rupiah"),
    ("MYR", "RM,ringgit"),
    ("PEN", "S/,S/.,soles"),
    ("PHP", "₱"),
    ("NGN", "₦,naira"),
    ("KES", "KSh"),
    ("KZT", "₸,tenge"),
    ("CRC", "₡"),
    ("PYG", "₲"),
    ("GHS", "₵,GH₵"),
    ("LAK", "₭"),
    ("MNT", "₮"),
    ("AZN", "₼"),
    ("GEL", "₾"),
    ("AMD", "֏"),
    ("BDT", "৳"),
    ("KHR", "៛"),
    ("AFN", "؋"),
    ("$", "$,＄,dollars"),
    ("pesos", "pesos"),
    ("¥", "¥,￥"),
    ("kr", "kr,kr.,kroner,kronor"),
    ("rupees", "rupees,₨,Rs,Rs."),
    ("francs", "francs,Fr,Fr.,CFA,FCFA"),
    ("dirhams", "dirhams,Dhs,د.إ"),
    ("rials", "rials,riyals,﷼,ر.س"),
    ("dinars", "dinars"),
    ("cents", "cents,¢,￠"),
];
/// The ISO 4217 codes that are recognized anywhere in a title or note.
const CODES: &str = "USD CAD MXN EUR GBP CHF AUD NZD BRL JPY CNY INR PLN CZK HUF SEK NOK DKK SGD ZAR HKD KRW TWD THB MYR IDR VND AED ILS UAH BGN ISK CLP ARS RON TRY COP RUB PEN";
/// The other codes, which may be an airport or a firm. `ALL`, `CUP` and `TOP` are left out.
const RARE_CODES: &str = "AFN AMD AOA AWG AZN BAM BBD BDT BHD BIF BMD BND BOB BSD BTN BWP BYN BZD CDF CRC CVE DJF DOP DZD EGP ERN ETB FJD FKP GEL GHS GIP GMD GNF GTQ GYD HNL HTG IQD IRR JMD JOD KES KGS KHR KMF KPW KWD KYD KZT LAK LBP LKR LRD LSL LYD MAD MDL MGA MKD MMK MNT MOP MRU MUR MVR MWK MZN NAD NGN NIO NPR OMR PAB PGK PHP PKR PYG QAR RSD RWF SAR SBD SCR SDG SHP SLE SOS SRD SSP STN SVC SYP SZL TJS TMT TND TTD TZS UGX UYU UZS VES VUV WST XAF XCD XCG XOF XPF YER ZMW ZWG";
/// These marks are also words, names or abbreviations.
const WORD_MARKS: &str = "RON TRY COP RUB PEN euro kr kr. yuan yen sterling Ft lei leva TL lira R rand won dong Rp Rp. RM S/ S/. soles Rs Rs. Fr Fr. CFA NIS zl Dhs cents ¢ ￠ р. 元 원";
/// How many characters of a title or note are searched for a currency.
const MAX_SEARCHED_LENGTH: usize = 500;
/// How many marks of one text are judged by their context. Any further one is a direct statement.
const MAX_JUDGED_COUNT: usize = 8;
/// A clause with one of these words is about the amounts of the table.
pub(crate) const AMOUNT_WORDS: &str = "linehaul haul loads tariff inclusive all price prices priced pricing rate rates amount amounts bid bids quote quotes quoted figures values funds currency lanes incl including includes included";
/// A clause or a title that starts with one of these words is about other amounts or things.
pub(crate) const OTHER_CHARGE_WORDS: &str = "toll tolls fuel fsc surcharge detention layover lumper lumpers accessorial accessorials insurance customs border fee fees tax taxes vat gst hst pallet pallets";
/// These words can precede the name of another charge: `Note: any bridge tolls`.
const CHARGE_PREFIX_WORDS: &str =
    "note notes nb the any extra additional road bridge driver canadian us";
/// Before one of these words, a mark can be a part of a firm's name.
const COMPANY_WORDS: &str = "logistics freight transport transportation trucking haulage express carriers cargo lines group inc ltd llc corp co";
const SHARED_MARKS: [(&str, &str); 9] = [
    (
        "$",
        "USD CAD AUD NZD SGD HKD TWD BBD BMD BND BSD BZD FJD GYD JMD KYD LRD NAD SBD SRD TTD XCD MXN ARS CLP COP DOP UYU pesos",
    ),
    ("pesos", "MXN ARS CLP COP DOP UYU PHP"),
    ("¥", "JPY CNY"),
    ("kr", "SEK NOK DKK ISK"),
    ("rupees", "INR PKR LKR NPR MUR SCR"),
    ("francs", "CHF XAF XOF XPF BIF CDF DJF GNF KMF RWF"),
    ("dirhams", "AED MAD"),
    ("rials", "SAR QAR OMR IRR YER"),
    ("dinars", "KWD BHD JOD IQD DZD TND LYD RSD"),
];

/// An ISO 4217 code, or a mark such as `$`, which several currencies share. A mark that is not
/// recognized equals no other currency.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Currency(String);

/// A mark and its currency.
type Mark = (&'static str, &'static str);

/// Returns every mark, with longer ones before their parts.
fn list_marks() -> &'static [Mark] {
    static SORTED: LazyLock<Vec<Mark>> = LazyLock::new(|| {
        let others = MARKS
            .iter()
            .flat_map(|(code, marks)| marks.split(',').map(|mark| (mark, *code)));
        let codes = CODES.split(' ').chain(RARE_CODES.split(' '));
        let mut marks = Vec::from_iter(codes.map(|code| (code, code)).chain(others));
        marks.sort_by_key(|(mark, _)| Reverse(mark.len()));
        marks
    });
    &SORTED
}

/// Returns the marks that start with `byte`, in any case.
fn list_marks_starting_with(byte: u8) -> &'static [Mark] {
    static GROUPS: LazyLock<[Vec<Mark>; 256]> = LazyLock::new(|| {
        std::array::from_fn(|byte| {
            let is_member =
                |(mark, _): &Mark| mark.as_bytes()[0].eq_ignore_ascii_case(&(byte as u8));
            list_marks().iter().copied().filter(is_member).collect()
        })
    });
    &GROUPS[usize::from(byte)]
}

/// Returns the longest mark that `text` starts with in any case, and its currency. Capitals
/// before `$`, as in `RD$`, are a mark in any case.
fn find_leading_mark(text: &str) -> Option<(&str, &str)> {
    let is_match = |&(mark, code): &Mark| {
        let (word, after) = text.split_at_checked(mark.len())?;
        let is_prefix = mark.ends_with(|last: char| last.is_alphabetic() && last.len_utf8() < 3)
            && after
                .starts_with(|next: char| next.is_alphabetic() || (next == '$' && mark.len() < 3));
        (word.eq_ignore_ascii_case(mark) && !is_prefix).then_some((mark, code))
    };
    let mut marks = list_marks_starting_with(*text.as_bytes().first()?).iter();
    marks.find_map(is_match).or_else(|| {
        let length = text
            .bytes()
            .take(4)
            .position(|byte| !byte.is_ascii_uppercase())?;
        let word = text.get(..=length).filter(|word| word.ends_with('$'))?;
        Some((word, word))
    })
}

/// Returns whether `word` is an unambiguous mark or a part of one, as `Canadian` is.
pub(crate) fn is_currency_word(word: &str) -> bool {
    static WORDS: LazyLock<WordMap<()>> = LazyLock::new(|| {
        let marks = list_marks().iter().filter(|(mark, _)| !is_ambiguous(mark));
        WordMap::new(
            marks
                .flat_map(|(mark, _)| split_words(mark))
                .map(|word| (word.to_ascii_lowercase(), ())),
        )
    });
    WORDS.get(word).is_some()
}

/// Returns whether `mark`, as it is written, may be something else than a currency.
fn is_ambiguous(mark: &str) -> bool {
    is_listed(mark, RARE_CODES)
        || (is_listed(mark, WORD_MARKS) && !CODES.split(' ').any(|code| code == mark))
}

/// How surely a currency in a text is that of the table's amounts, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Relevance {
    /// `Tolls are billed in CAD`.
    OtherCharge,
    /// A part of an exchange rate, or of a name such as `CDN Logistics`.
    Possible,
    /// Any other.
    Direct,
}

/// A currency in a text.
pub(crate) struct Mention {
    pub currency: Currency,
    pub relevance: Relevance,
    /// Whether it follows the word `in`.
    is_stated: bool,
    /// Whether it can only be a currency, and its clause says that amounts are in it.
    is_explicit: bool,
}

/// Returns what the clause has before and after the bytes from `start` to `end` of `text`.
fn split_clause(text: &str, start: usize, end: usize) -> [&str; 2] {
    const SEPARATORS: [&str; 4] = [";", ". ", ", ", "\n"];
    let after = &text[end..text.floor_char_boundary(end + MAX_SEARCHED_LENGTH)];
    let first = SEPARATORS
        .iter()
        .filter_map(|separator| text[..start].rfind(separator))
        .max();
    let length = SEPARATORS
        .iter()
        .filter_map(|separator| after.find(separator))
        .min();
    [
        &text[first.unwrap_or(0)..start],
        &after[..length.unwrap_or(after.len())],
    ]
}

fn has_exchange_term(text: &str) -> bool {
    has_word(text, "fx conversion") || text.to_lowercase().contains("exchange rate")
}

/// Judges the mark between `start` and `end` in `text` by the words around it. It is about the
/// table's amounts unless these words show that it is not.
fn create_mention(currency: Currency, text: &str, start: usize, end: usize) -> Mention {
    let (mark, clause @ [before, after]) = (&text[start..end], split_clause(text, start, end));
    let is_digit = |character: char| character.is_ascii_digit();
    let previous_word = split_words(&text[..start]).next_back();
    let follows = |words| previous_word.is_some_and(|word| is_listed(word, words));
    let is_stated = follows("in en");
    let is_about_amounts = [before, mark, after]
        .iter()
        .any(|part| has_word(part, AMOUNT_WORDS));
    // `Rates CAD` and `Currency: CAD`, but not `Exchange rate: CAD`.
    let is_assigned = (follows(AMOUNT_WORDS) || follows("is are"))
        && !(follows("rate rates is") && has_exchange_term(before));
    let has_number =
        before.trim_end().ends_with(is_digit) || after.trim_start().starts_with(is_digit);
    let is_equation = has_number
        && clause.iter().any(|part| part.contains('='))
        && !(is_assigned && before.trim_end().ends_with('='));
    let phrase_end = ["(", " - ", " at "]
        .iter()
        .filter_map(|separator| after.find(separator))
        .min();
    let phrase = &after[..phrase_end.unwrap_or(after.len())];
    let is_exchange_rate = is_equation
        || (!is_assigned
            && clause.into_iter().any(has_digit)
            && [before, phrase].into_iter().any(has_exchange_term));
    let is_source = before.to_lowercase().ends_with("converted from ");
    let is_name = after
        .strip_prefix(' ')
        .is_some_and(|rest| rest.starts_with(char::is_uppercase))
        && !(is_about_amounts && (is_assigned || mark.contains(' ') || is_listed(mark, CODES)))
        && (follows("for from by with")
            || split_words(phrase)
                .take(2)
                .any(|word| is_listed(word, COMPANY_WORDS)));
    let is_other_charge = !is_about_amounts
        && clause
            .into_iter()
            .flat_map(split_words)
            .find(|word| !has_digit(word) && !is_listed(word, CHARGE_PREFIX_WORDS))
            .is_some_and(|word| is_listed(word, OTHER_CHARGE_WORDS));
    let is_predicate = before.ends_with(" is ") || before.ends_with(" are ");
    let is_alone = clause.into_iter().flat_map(split_words).next().is_none();
    Mention {
        currency,
        relevance: match is_other_charge {
            true => Relevance::OtherCharge,
            false if !is_stated && (is_exchange_rate || is_source || is_name) => {
                Relevance::Possible
            }
            false => Relevance::Direct,
        },
        is_stated,
        is_explicit: !is_ambiguous(mark)
            && (is_stated || is_alone || is_predicate || (is_about_amounts && !has_number)),
    }
}

/// Returns the currencies that `text` names. Unless the text `is_about_amount`, an ambiguous mark
/// counts only after the word `in`, alone, or alone in brackets.
pub(crate) fn list_mentions(text: &str, is_about_amount: bool) -> Vec<Mention> {
    let (mut mentions, mut end) = (Vec::new(), 0);
    for (start, _) in text.char_indices().take(MAX_SEARCHED_LENGTH) {
        let (before, rest) = text.split_at(start);
        let is_in_word =
            before.ends_with(char::is_alphabetic) && rest.starts_with(char::is_alphabetic);
        if start < end || is_in_word {
            continue;
        }
        let Some((mark, code)) = find_leading_mark(rest) else {
            continue;
        };
        end = start + mark.len();
        let word = &text[start..end];
        // A repetition adds nothing to a plain `$`, or to a mention that is as clear as one can be.
        let is_repeated = |other: &Mention| {
            other.currency.0 == code
                && other.relevance == Relevance::Direct
                && (code == "$" || (other.is_stated && other.is_explicit))
        };
        if mentions.iter().any(is_repeated) {
            continue;
        }
        let follows = |expected| {
            split_words(before)
                .next_back()
                .is_some_and(|last| is_listed(last, expected))
        };
        let is_last = !text[end..]
            .trim_start_matches(['.', ' '])
            .starts_with(char::is_alphanumeric);
        let is_stated = follows("in en currency");
        // A truckload and a reefer.
        let is_equipment = is_listed(word, "TL R");
        let is_alone = (word == text && word == mark && !is_equipment)
            || (before.ends_with(['(', '[']) && is_last);
        let is_unit = follows("per") || before.ends_with('/');
        // `in Ft. Worth` and `in TL lanes` name no currency.
        let is_name = !is_last && word.len() < 3;
        let is_currency = !is_ambiguous(word)
            || (!is_unit
                && ((is_about_amount && !is_equipment) || is_alone || (is_stated && !is_name)));
        if is_currency && !follows("not") {
            let currency = Currency(code.to_owned());
            mentions.push(match mentions.len() {
                ..MAX_JUDGED_COUNT => create_mention(currency, text, start, end),
                _ => Mention {
                    currency,
                    relevance: Relevance::Direct,
                    is_stated: true,
                    is_explicit: true,
                },
            });
        }
    }
    mentions
}

/// Returns the one currency of `mentions`. Those after the word `in` take precedence.
fn select_mention(mut mentions: Vec<Mention>) -> Option<Currency> {
    let is_stated = |mention: &Mention| mention.is_stated && mention.currency.0 != "$";
    if mentions.iter().any(is_stated) {
        mentions.retain(is_stated);
    }
    let mut currencies = mentions.into_iter().map(|mention| mention.currency);
    let first = currencies.next()?;
    currencies.try_fold(first, |first, other| first.unify(&other))
}

impl Currency {
    /// Returns the currency of `mark`, which need not be recognized.
    pub(crate) fn from_mark(mark: &str) -> Self {
        Self::parse_mark(mark).unwrap_or_else(|| Self(mark.to_owned()))
    }

    fn parse_mark(text: &str) -> Option<Self> {
        let (mark, code) = find_leading_mark(text)?;
        (mark.len() == text.len()).then(|| Self(code.to_owned()))
    }

    /// Returns whether this is a code or a shared mark, and not other text of a number format.
    pub(crate) fn is_recognized(&self) -> bool {
        self.0.parse().as_ref() == Ok(self)
    }

    /// Returns the more specific of two marks, or `None` if they cannot name the same currency.
    pub(crate) fn unify(&self, other: &Self) -> Option<Self> {
        let includes = |shared: &Self, code: &Self| {
            SHARED_MARKS
                .iter()
                .any(|(mark, codes)| *mark == shared.0 && is_listed(&code.0, codes))
        };
        if self == other || includes(other, self) {
            return Some(self.clone());
        }
        includes(self, other).then(|| other.clone())
    }

    /// Returns the currency of a number format with these `literals` before and after the digits,
    /// and this `locale`. Any text but a unit such as `/mi` is taken for a mark.
    pub(crate) fn from_format(literals: [&str; 2], locale: &str) -> Option<Self> {
        let mut marks = literals.into_iter().filter_map(|literal| {
            let is_padding = |character: char| {
                character.is_whitespace()
                    || (character.is_ascii_punctuation() && character != '$')
                    || matches!(character, '–' | '—' | '\u{200e}' | '\u{200f}')
            };
            let unit = ["/", "per "].map(|start| literal.find(start).unwrap_or(literal.len()));
            let (mark, unit) = literal.split_at(unit[0].min(unit[1]));
            let mark = mark.trim_matches(is_padding);
            Self::parse_mark(literal.trim())
                .or_else(|| Self::find_in_texts([unit]).map(|_| Self(literal.trim().to_owned())))
                .or_else(|| (!mark.is_empty()).then(|| Self::from_marks(mark)))
        });
        let mut currency = marks.next()?;
        if let Some(other) = marks.next() {
            currency =
                (currency.unify(&other)).unwrap_or_else(|| Self(format!("{currency} {other}")));
        }
        Some(match currency.0 == "$" {
            true => Self::from_dollar_locale(locale),
            false => currency,
        })
    }

    /// As [`Self::from_mark`], but also for two marks that agree, as in `USD $`.
    fn from_marks(text: &str) -> Self {
        let both =
            Self::split_mark(text).and_then(|(first, rest)| first.unify(&Self::parse_mark(rest)?));
        both.unwrap_or_else(|| Self::from_mark(text))
    }

    fn from_dollar_locale(locale: &str) -> Self {
        const LOCALES: [(&str, &str); 11] = [
            // Several writers give any `$` the locale of the United States.
            (
                "$",
                "409 en-US 540A es-US 500A es-PR 440A es-SV 300A es-EC 45C 475",
            ),
            ("CAD", "1009 C0C en-CA fr-CA"),
            ("MXN", "80A es-MX"),
            ("AUD", "C09 en-AU"),
            ("NZD", "1409 en-NZ"),
            ("SGD", "1004 4809 zh-SG en-SG"),
            ("HKD", "3C09 C04 en-HK zh-HK"),
            ("TWD", "404 zh-TW"),
            ("ARS", "2C0A es-AR"),
            ("CLP", "340A es-CL"),
            ("COP", "240A es-CO"),
        ];
        let name = if locale.is_empty() {
            "409"
        } else {
            locale.trim_start_matches('0')
        };
        let found = LOCALES.iter().find(|(_, names)| is_listed(name, names));
        Self(found.map_or_else(|| format!("[$$-{locale}]"), |(code, _)| (*code).to_owned()))
    }

    /// Splits one mark from the start or the end of `text`.
    pub(crate) fn split_mark(text: &str) -> Option<(Self, &str)> {
        list_marks().iter().find_map(|&(mark, code)| {
            let suffix = text.split_at_checked(text.len().saturating_sub(mark.len()));
            let mut splits = text
                .split_at_checked(mark.len())
                .into_iter()
                .chain(suffix.map(|(rest, end)| (end, rest)));
            let (_, rest) = splits.find(|(candidate, _)| candidate.eq_ignore_ascii_case(mark))?;
            Some((Self(code.to_owned()), rest.trim()))
        })
    }

    /// Returns the currency that `texts` name, as `Price (CAD)` does, unless they name several.
    /// `Prices in CAD, 1 USD = 1.35 CAD` names one.
    pub(crate) fn find_in_texts<'a>(texts: impl IntoIterator<Item = &'a str>) -> Option<Self> {
        let mentions = texts
            .into_iter()
            .flat_map(|text| list_mentions(text, false));
        select_mention(mentions.collect())
    }

    /// As [`Self::find_in_texts`], for the title of a column of amounts, such as `Price kr`.
    pub(crate) fn find_in_title(title: &str) -> Option<Self> {
        select_mention(list_mentions(title, true))
    }

    /// Returns the currencies that a cell outside the currency column gives its row: `CAD`, or
    /// `quoted in CAD`, but not `tolls are paid in CAD`. An ambiguous mark alone counts only in a
    /// column that `is_for_units`.
    pub(crate) fn find_in_remark(text: &str, is_for_units: bool) -> Vec<Self> {
        const FILLER_WORDS: &str = "all price prices rate rates amount amounts quoted is are in";
        let is_filler = |word: &&str| is_listed(word, FILLER_WORDS);
        let mark = Vec::from_iter(text.split_whitespace().skip_while(is_filler)).join(" ");
        let Some(currency) =
            Self::parse_mark(&mark).or_else(|| Self::parse_mark(mark.trim_end_matches('.')))
        else {
            let mentions = list_mentions(text, false).into_iter();
            return mentions
                .filter(|mention| {
                    (mention.is_explicit || (is_for_units && text.contains('/')))
                        && mention.relevance == Relevance::Direct
                })
                .map(|mention| mention.currency)
                .collect();
        };
        let is_word = is_listed(text, WORD_MARKS) || is_listed(text, RARE_CODES);
        Vec::from_iter((is_for_units || !is_word).then_some(currency))
    }
}

impl FromStr for Currency {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match Self::parse_mark(text) {
            Some(currency) => Ok(currency),
            _ if text.len() == 3 && text.bytes().all(|byte| byte.is_ascii_alphabetic()) => {
                Ok(Self(text.to_ascii_uppercase()))
            }
            _ => Err(format!("{text:?} is not a currency code such as USD")),
        }
    }
}

impl fmt::Display for Currency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}
