//! Decides which column holds the carrier's prices. It never chooses between two that could.

use crate::header::{Header, filter_headers, is_listed, split_words};
use crate::{Column, Currency};

pub(crate) const PRICE: Column =
    Column::required("price", &["bid price", "my price", "your price"])
        .with_selector(select_price_headers);

const PRICE_WORDS: &str = "price bid rate offer quote";
/// These words leave a title's meaning as it is: `Our bid amount` is `Bid`.
const NEUTRAL_WORDS: &str = "my our your carrier new final proposed amount all in this week";
/// With one of these words, a title is about a price and does not hold one: `Rate basis`.
const ATTRIBUTE_WORDS: &str =
    "min max minimum maximum highest lowest step basis type unit currency date id note notes fuel";

fn is_neutral(word: &str) -> bool {
    is_listed(word, NEUTRAL_WORDS) || Currency::find_in_texts([word]).is_some()
}

/// Returns whether `title` has one of the space-separated `words`, and otherwise only neutral ones.
fn consists_of(title: &str, words: &str) -> bool {
    split_words(title).any(|word| is_listed(word, words))
        && split_words(title).all(|word| is_listed(word, words) || is_neutral(word))
}

fn select_price_headers(column: &Column, headers: &[Header]) -> Vec<usize> {
    let is_candidate = |header: &Header| {
        column.is_named_by(header)
            || header
                .list_names()
                .iter()
                .any(|name| consists_of(name, PRICE_WORDS))
    };
    match filter_headers(headers, is_candidate)[..] {
        // `Rate` or `Price (week 11)` may be for reference beside a title such as `Bid for week 12`.
        [index] if !consists_of(&headers[index].title, "price bid") => {
            filter_headers(headers, |header| {
                let has_price_word =
                    split_words(header.list_names()[0]).any(|word| is_listed(word, PRICE_WORDS));
                is_candidate(header) || (has_price_word && !header.has_word(ATTRIBUTE_WORDS))
            })
        }
        ref indices => indices.to_vec(),
    }
}
