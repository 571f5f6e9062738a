//! Splits and compares the words of titles and cells.

use std::collections::HashMap;

/// The longest key of a [`WordMap`], in bytes.
const MAX_WORD_LENGTH: usize = 32;

/// A case-insensitive index for a long list of words, which [`is_listed`] would scan.
pub(crate) struct WordMap<T>(HashMap<Vec<u8>, T>);

impl<T: Copy> WordMap<T> {
    /// The words of `entries` are in lowercase.
    pub fn new(entries: impl Iterator<Item = (impl Into<Vec<u8>>, T)>) -> Self {
        Self(entries.map(|(word, value)| (word.into(), value)).collect())
    }

    pub fn get(&self, word: &str) -> Option<T> {
        let mut buffer = [0; MAX_WORD_LENGTH];
        let key = buffer.get_mut(..word.len())?;
        key.copy_from_slice(word.as_bytes());
        key.make_ascii_lowercase();
        self.0.get(&*key).copied()
    }
}

/// Returns the runs of letters and digits in `text`.
pub(crate) fn split_words(text: &str) -> impl DoubleEndedIterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric())
        .filter(|word| !word.is_empty())
}

/// Returns whether `word` is one of the space-separated `words`, in any case.
pub(crate) fn is_listed(word: &str, words: &str) -> bool {
    let mut others = words.as_bytes().split(|byte| *byte == b' ');
    others.any(|other| other.eq_ignore_ascii_case(word.as_bytes()))
}

/// Returns the letters and digits of `text` in lowercase.
pub(crate) fn normalize_name(text: &str) -> impl Iterator<Item = char> {
    text.chars()
        .filter(|character| character.is_alphanumeric())
        .flat_map(char::to_lowercase)
}

/// Returns whether `text` has one of the space-separated `words`, in any case.
pub(crate) fn has_word(text: &str, words: &str) -> bool {
    split_words(text).any(|word| is_listed(word, words))
}

pub(crate) fn has_digit(text: &str) -> bool {
    text.contains(|character: char| character.is_ascii_digit())
}

pub(crate) fn is_year(word: &str) -> bool {
    matches!(word.parse(), Ok(2020..2050))
}

/// Returns whether `text` has a key or a digest in hexadecimal, or most of one.
pub(crate) fn has_key(text: &str) -> bool {
    const MIN_DIGIT_COUNT: usize = 48;
    text.split(|character: char| !character.is_ascii_hexdigit())
        .any(|digits| digits.len() >= MIN_DIGIT_COUNT)
}
