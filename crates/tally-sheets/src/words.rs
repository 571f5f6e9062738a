//! Splits and compares the words of titles and cells.

/// Returns the runs of letters and digits in `text`.
pub(crate) fn split_words(text: &str) -> impl DoubleEndedIterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric())
        .filter(|word| !word.is_empty())
}

/// Returns whether `word` is one of the space-separated `words`, in any case.
pub(crate) fn is_listed(word: &str, words: &str) -> bool {
    words
        .split(' ')
        .any(|other| other.eq_ignore_ascii_case(word))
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

/// Returns whether `text` has a key or a digest in hexadecimal, or most of one.
pub(crate) fn has_key(text: &str) -> bool {
    const MIN_DIGIT_COUNT: usize = 48;
    text.split(|character: char| !character.is_ascii_hexdigit())
        .any(|digits| digits.len() >= MIN_DIGIT_COUNT)
}
