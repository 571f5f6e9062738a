//! Decides what a yes means under the title of a column.

use super::{
    Exclusion, LABEL_WORDS, MAX_WORD_COUNT, NEGATIONS, NO_WORDS, YES_WORDS, has_other_subject,
    is_among, is_filler, is_negation,
};
use crate::header::Header;
use crate::words::{has_word, is_listed, split_words};

/// A yes or no under a title with one of these words decides about the row, whatever else the title
/// says, unless it names another subject.
const CORE_WORDS: &str =
    "include exclude skip omit submit publish bid bidding active inactive hold cancelled canceled";
/// Further subjects of a title: `Hold time`, `Active drivers`.
const RESOURCE_WORDS: &str = "time days hours nights holidays saturdays sundays driver drivers";
/// These including words are also nouns, as in `Bid cancelled` and `Bid trucks`.
pub(super) const NOUN_WORDS: &str = "bid bids bidding quote offer participation";
/// A column with one of these words records what has been done so far.
const PROGRESS_WORDS: &str = "submitted published tendered";
/// These words describe the noun after them, and are no instruction.
const STATE_WORDS: &str = "active inactive approved confirmed valid";

/// What a yes in a column does to its row.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Polarity {
    Including,
    Excluding,
    /// The title allows both readings, as `No bid / Bid` does.
    Ambiguous,
}

/// Returns the words of `title`, also of one in camel case, without a final list of answers such as
/// `Y/N`. The word `or` replaces each separator of alternatives.
fn strip_answers(title: &str) -> String {
    let mut spaced = String::new();
    for character in title.replace(['/', '\\', '|'], " or ").chars() {
        if character.is_uppercase() && spaced.ends_with(char::is_lowercase) {
            spaced.push(' ');
        }
        spaced.push(character);
    }
    let words = split_words(&spaced).take(MAX_WORD_COUNT);
    let words =
        Vec::from_iter(words.map(|word| if is_listed(word, "or vs") { "or" } else { word }));
    let is_pair =
        |pair: [&str; 2]| is_among(&pair.concat(), "yn ny yesno noyes truefalse tf 10 01 inout");
    let answer_count = match words[..] {
        [_, .., yes, "or", no]
            if is_pair([yes, no]) || (is_listed(yes, YES_WORDS) && is_listed(no, NO_WORDS)) =>
        {
            3
        }
        [_, .., yes, no] if is_pair([yes, no]) => 2,
        [_, .., answer] if is_listed(answer, "yn x") => 1,
        _ => 0,
    };
    words[..words.len() - answer_count].join(" ")
}

impl Exclusion {
    /// Returns the question that `title` asks, which is `Bid decision` for `Bid/No-bid decision`,
    /// and whether a yes could also answer the opposite one.
    fn extract_question(&self, title: &str) -> (String, bool) {
        let phrase = strip_answers(title);
        let words = Vec::from_iter(split_words(&phrase));
        let classify = |words: &[&str]| {
            let is_known = |word: &&str| is_negation(word) || self.classify_word(word).is_some();
            self.classify_phrase(&Vec::from_iter(words.iter().copied().filter(is_known)).join(" "))
        };
        let separator_index = words.iter().position(|word| *word == "or");
        let (first, rest) = words.split_at(separator_index.unwrap_or(1).min(words.len()));
        let is_alternative = |word: &&&str| {
            is_filler(word) || is_negation(word) || self.classify_word(word).is_some()
        };
        let (second, subject) = rest.split_at(rest.iter().take_while(is_alternative).count());
        let is_separated = separator_index.is_some()
            || matches!((first, second), ([word], [_, .., last]) if word.eq_ignore_ascii_case(last));
        let question = [first, subject].concat().join(" ");
        match (classify(first), classify(second)) {
            (Some(left), Some(right)) if is_separated && left != right => (question, right),
            (Some(_), None) if is_separated && second.iter().copied().any(is_negation) => {
                (question, false)
            }
            // `Include-Exclude` has the form of `Confirm cancel`.
            (Some(true), Some(false))
                if !is_listed(first[0], NOUN_WORDS) && !is_filler(second[0]) =>
            {
                (question, true)
            }
            _ => (words.join(" "), has_word(title, "unless")),
        }
    }

    /// As [`Self::classify_phrase`], for the title of a whole sheet, which can be a draft or name
    /// both answers.
    pub fn classify_sheet_title(&self, title: &str) -> Option<bool> {
        self.classify_phrase(title).filter(|is_including| {
            let (question, _) = self.extract_question(title);
            let words = split_words(&question).filter(|word| !is_listed(word, "draft backup"));
            let is_answered = title.contains(':') && has_word(title, NEGATIONS);
            is_answered
                || self.classify_phrase(&Vec::from_iter(words).join(" ")) == Some(*is_including)
        })
    }

    /// Returns whether a yes to `question` includes the row, for one that
    /// [`Self::classify_phrase`] does not know: `Mark x to skip`, or `In this round?`.
    fn classify_free_title(&self, question: &str) -> Option<bool> {
        let words = Vec::from_iter(split_words(question).filter(|word| !is_filler(word)));
        match words[..] {
            // An `All in` rate includes fuel.
            [] => (has_word(question, "in") && !has_word(question, "all")).then_some(true),
            // `Drop` without an object, alone or as an ability, is a drop trailer.
            [word] if is_listed(word, "drop") => split_words(question)
                .any(|word| !is_listed(word, "drop can we carrier customer shipper"))
                .then_some(false),
            _ if is_among(&question.replace(" or ", ""), "yn yesno inout") => Some(true),
            _ if has_other_subject(question)
                || has_word(question, RESOURCE_WORDS)
                || question.to_lowercase().ends_with(" no") =>
            {
                None
            }
            _ => {
                let word = words.iter().find(|word| is_listed(word, CORE_WORDS))?;
                Some(self.classify_word(word)? != has_word(question, NEGATIONS))
            }
        }
    }

    /// Returns the polarity of a column that decides about rows, and whether its title can have no
    /// other meaning.
    pub(super) fn classify_header(&self, header: &Header) -> Option<(Polarity, bool)> {
        let questions = header.list_names().map(|name| self.extract_question(name));
        let (own, _) = &questions[0];
        let is_progress =
            has_word(own, PROGRESS_WORDS) && !has_word(own, "be") && !has_word(own, NEGATIONS);
        let is_about_party = matches!(
            Vec::from_iter(split_words(own))[..],
            [state, party] if is_listed(state, STATE_WORDS) && is_listed(party, self.party_words)
        );
        if header.is_reference() || header.is_remark() || is_progress || is_about_party {
            return None;
        }
        let known = questions
            .iter()
            .find_map(|(question, _)| self.classify_phrase(question));
        // In `Skip if no trucks`, the negation may apply to an unknown word.
        let mut later_words = split_words(own).skip_while(|word| !is_listed(word, CORE_WORDS));
        let polarity = match known.or_else(|| self.classify_free_title(own))? {
            _ if questions.iter().any(|(_, is_ambiguous)| *is_ambiguous) => Polarity::Ambiguous,
            _ if known.is_none() && later_words.any(is_negation) => Polarity::Ambiguous,
            true => Polarity::Including,
            false => Polarity::Excluding,
        };
        let can_list_items =
            has_word(own, LABEL_WORDS) || has_word(own, "backup") || header.title.contains('#');
        Some((polarity, known.is_some() && !can_list_items))
    }
}

/// Returns whether the title says that the column's numbers are counts or durations.
pub(super) fn has_unit(header: &Header) -> bool {
    header.title.contains('#') || header.has_word("days hours")
}
