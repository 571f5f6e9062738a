//! Finds an exclusion in a note that also has words which the reader does not know.

use tally_protocol::Price;

use super::marks::has_known_subject;
use super::{Exclusion, MAX_WORD_COUNT, NEGATIONS, has_other_subject, is_filler, is_negation};
use crate::money::list_readings;
use crate::words::{has_digit, has_word, is_listed, split_words};

const CONDITION_WORDS: &str = "if unless when while until because since";
/// These words can stand between a negation and its verb: `not going to bid`.
const AUXILIARY_WORDS: &str =
    "want wanted going able plan planning intend worth really actually even ever need";
/// The negation of one of these words asks for the row: `don't lose this one`.
const DESIRED_WORDS: &str = "lose miss forget change edit touch lower raise round";
const LEADING_NEGATIONS: &str = "not nicht kein keine nie nao não niet";
/// A subtitle of these words defers its rows.
const PROVISIONAL_WORDS: &str = "maybe later pending tentative undecided";
/// With `only`, these words say that the rows are not to be sent.
const PRIVATE_WORDS: &str = "fyi internal information informational";
/// The negation of one of these words states a term: `No minimum`.
const TERM_WORDS: &str =
    "minimum minimums change changes notes comments limit limits restrictions volume";
/// With one of these words, a clause is about an earlier round, a driver's conduct or some days.
const OTHER_CONTEXT_WORDS: &str = "previously ago formerly did didn driver drivers scale gps app email emails paperwork invoice invoices holidays nights mondays tuesdays wednesdays thursdays fridays saturdays sundays";
/// With one of these words, an earlier round is only a comparison: `no bid same as last week`.
const COMPARISON_WORDS: &str = "same like";
/// If it ends with one of these words, `do not use` is about a way to reach a carrier.
const CONTACT_WORDS: &str = "fax email phone cell address details app portal";

/// Returns whether `text` is only a list such as `Bids and decoys`.
pub(super) fn lists_bids_and_decoys(text: &str) -> bool {
    const BID_WORDS: &str = "bids prices rates quotes offers";
    has_word(text, "decoys")
        && has_word(text, BID_WORDS)
        && (has_word(text, "and with plus incl including") || text.contains(['&', '+', '/']))
        && split_words(text).all(|word| {
            is_filler(word)
                || is_listed(word, BID_WORDS)
                || is_listed(word, "decoys real plus incl including")
        })
}

/// Returns whether the note `text` only names a lowest price that the row's `price` meets, as
/// `do not bid below 1500` and `do not bid lower` do.
pub(super) fn is_met_price_limit(text: &str, price: Option<Price>) -> bool {
    let words = Vec::from_iter(text.split_whitespace().take(MAX_WORD_COUNT));
    let is_comparison = |pair: &[&str]| {
        is_listed(pair[0], "bid quote submit offer go any")
            && is_listed(pair[1], "below under less lower")
    };
    let Some(index) = words.windows(2).position(is_comparison) else {
        return false;
    };
    let is_met = match &words[index + 2..] {
        [] => is_listed(words[index + 1], "less lower"),
        ["this" | "that" | "this." | "that."] => true,
        rest => {
            let limit = &rest[usize::from(is_listed(rest[0], "than"))..];
            let limit = list_readings(limit.join(" ").trim_end_matches(['.', '!'])).max();
            limit
                .zip(price)
                .is_some_and(|(limit, price)| limit <= price)
        }
    };
    is_met && !words[..index].concat().contains([',', ';', '.', '(', '-'])
}

/// Returns whether `clause` is about earlier rounds, as `never bid this one before` is.
/// A comparison with them, or a reason after `do not`, is about this one.
pub(super) fn is_history(clause: &str) -> bool {
    let words = Vec::from_iter(split_words(clause).take(MAX_WORD_COUNT));
    (has_word(clause, "last previous")
        || words.last().is_some_and(|word| is_listed(word, "before")))
        && !has_word(clause, COMPARISON_WORDS)
        && !(0..words.len()).any(|index| is_prohibited(&words, index))
}

/// Returns whether `words[index]` is negated for the present: `do not bid`, `won't bid`, `not bidding`.
fn is_prohibited(words: &[&str], index: usize) -> bool {
    match words[..index] {
        [.., subject, _, _] if is_listed(subject, "they he she") => false,
        [.., negation] if is_listed(negation, "dont wont") => true,
        [.., verb, negation] if is_listed(verb, "do don will won") => is_listed(negation, "not t"),
        [.., verb, _] if is_listed(verb, "was were") => false,
        [.., negation] => is_listed(negation, "not") && is_listed(words[index], "bidding quoting"),
        [] => false,
    }
}

impl Exclusion {
    /// Returns whether `words[index]` excludes the row, by itself or with a negation before it.
    fn is_excluding_word(&self, words: &[&str], index: usize) -> bool {
        let (word, mut earlier) = (words[index], words[..index].iter().rev());
        let previous = earlier.find(|word| !is_filler(word) && !is_listed(word, AUXILIARY_WORDS));
        if previous.is_some_and(|word| is_negation(word)) {
            // `does not cover empty miles` has another object than the row.
            let rest = &words[index + 1..];
            let has_other_object = rest.first().is_some_and(|next| {
                !is_filler(next)
                    && !is_listed(next, COMPARISON_WORDS)
                    && !is_listed(next, "before after there anything again below under less")
            }) || !is_listed(word, "bid bidding")
                && has_known_subject(&rest.join(" "));
            let is_partial = rest.first().is_some_and(|next| is_listed(next, "all"));
            return is_listed(word, self.negatable_words) && !has_other_object && !is_partial;
        }
        let is_name = word == "Skip" && index > 0;
        // These words do not contradict a row whose price is `decoy`.
        let describes_decoy = is_listed(word, "decoy decoys placeholder dummy")
            && self.classify_word("decoy").is_none();
        is_listed(word, self.unambiguous_words) && !is_name && !describes_decoy
    }

    /// Returns whether `words[index]` is a command about the row, so that the other words are its reason
    /// whatever they mention: `no driver do not bid`, `skip this week no drivers`.
    fn is_row_command(&self, words: &[&str], index: usize) -> bool {
        let (word, rest) = (words[index], &words[index + 1..]);
        let is_followed_by = |list| rest.first().is_some_and(|next| is_listed(next, list));
        let has_reason = is_followed_by(NEGATIONS)
            || is_followed_by("this these") && rest.get(1).is_some_and(|noun| is_filler(noun));
        if is_prohibited(words, index) {
            let object = rest.join(" ");
            // In `won't haul on Sundays`, the later words restrict the command.
            let is_restricted =
                has_other_subject(&object) || has_word(&object, OTHER_CONTEXT_WORDS);
            let is_command = match &*word.to_lowercase() {
                "bid" | "bidding" => true,
                "use" => {
                    !(is_restricted && is_followed_by("for on")
                        || rest
                            .last()
                            .is_some_and(|last| is_listed(last, CONTACT_WORDS)))
                }
                "quote" | "quoting" | "submit" => !is_restricted && !has_known_subject(&object),
                _ => !is_restricted && self.is_excluding_word(words, index),
            };
            return is_listed(word, self.negatable_words) && (is_command || has_reason);
        }
        if is_listed(word, "bid") && index > 0 && is_listed(words[index - 1], "no") {
            // The clause starts with `no bid`, or with a reason such as `no driver`.
            return is_listed(word, self.negatable_words)
                && is_listed(words[0], "no")
                && !is_followed_by("last previous previously before");
        }
        if index == 0 && is_followed_by(COMPARISON_WORDS) && self.classify_word(word) == Some(false)
        {
            return true;
        }
        let is_leading_command = index == 0
            && (is_listed(word, "withdrawn discontinued")
                || rest.iter().any(|word| is_listed(word, "too")));
        is_listed(word, self.unambiguous_words)
            && self.is_excluding_word(words, index)
            && (is_listed(word, "dnb dnu") || has_reason || is_leading_command)
    }

    /// Returns whether `words` deny the row itself, with any verb: `can't do this lane`.
    fn is_denial(&self, words: &[&str]) -> bool {
        let has_any = |list| words.iter().any(|word| is_listed(word, list));
        let is_about_row = has_any("this these")
            && (words.last())
                .is_some_and(|last| is_listed(last, "this these one lane lanes row rows"))
            && !has_any("on for in at with about to of than below above under over");
        let is_double_negation = || {
            let mut decisions = words.iter().map(|word| self.classify_word(word));
            has_any(DESIRED_WORDS) || decisions.any(|decision| decision == Some(false))
        };
        is_about_row
            && !self.has_details
            && (is_listed(words[0], "drop")
                || has_any("not t cannot unable dont wont cant") && !is_double_negation())
    }

    fn is_excluding_statement(&self, clause: &str) -> bool {
        let words = (split_words(clause).take(MAX_WORD_COUNT))
            .skip_while(|word| is_listed(word, "since because"));
        let words = Vec::from_iter(words.take_while(|word| !is_listed(word, CONDITION_WORDS)));
        let is_command = || match words[..] {
            [verb, next, ..] if is_listed(next, "before after for from") => {
                is_listed(verb, "remove delete exclude")
            }
            _ => false,
        };
        let phrase = words.join(" ");
        let is_conditional = || {
            has_word(clause, CONDITION_WORDS)
                && has_word(&phrase, "hold exclude excluded remove delete pass")
                && self.is_excluding_clause(&phrase)
        };
        if (0..words.len()).any(|index| self.is_row_command(&words, index)) {
            return true;
        }
        ((0..words.len()).any(|index| self.is_excluding_word(&words, index))
            || self.is_denial(&words)
            || is_command()
            || is_conditional())
            && !has_other_subject(&phrase)
            && !has_word(&phrase, OTHER_CONTEXT_WORDS)
            && !is_history(&phrase)
    }

    /// Returns whether `text` is a short subtitle that denies or defers its rows, and has no subject such as
    /// `hazmat` that this could be about: `Not for submission`, `Nicht anbieten`, `FYI only`.
    pub fn is_withholding_subtitle(&self, text: &str) -> bool {
        const MAX_SUBTITLE_WORD_COUNT: usize = 4;
        let words = Vec::from_iter(split_words(text).take(MAX_SUBTITLE_WORD_COUNT + 1));
        if !(1..=MAX_SUBTITLE_WORD_COUNT).contains(&words.len()) || has_digit(text) {
            return false;
        }
        // `NE region` and `No double brokering` deny nothing.
        let is_negative = words.len() > 1
            && (is_listed(words[0], LEADING_NEGATIONS)
                || is_listed(&words[..2].concat(), "nepas nothanks notrucks"))
            && (words.iter()).all(|word| self.classify_word(word) != Some(false));
        let is_provisional = (has_word(text, PROVISIONAL_WORDS)
            || has_word(text, PRIVATE_WORDS) && has_word(text, "only"))
            && words.iter().all(|word| {
                let lists = [
                    PROVISIONAL_WORDS,
                    PRIVATE_WORDS,
                    "use approval review decision",
                ];
                is_filler(word) || lists.iter().any(|list| is_listed(word, list))
            });
        (is_negative || is_provisional) && !has_known_subject(text) && !has_word(text, TERM_WORDS)
    }

    /// Returns whether a clause of the note `text` has a word that can only exclude its row, whatever
    /// surrounds it: `just a decoy`, `Joe says skip if no reefer`. The reader cannot evaluate a condition.
    pub fn has_excluding_statement(&self, text: &str) -> bool {
        let clauses = text.split(['(', ')', '[', ']', ',', ';', '.', '–', '—', '\n']);
        !lists_bids_and_decoys(text)
            && (clauses
                .flat_map(|part| part.split(" - "))
                .take(MAX_WORD_COUNT))
            .any(|clause| self.is_excluding_statement(clause))
    }
}
