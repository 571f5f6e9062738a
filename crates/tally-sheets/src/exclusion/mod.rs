//! Cells and subtitles that a reader does not use, but that say to leave a row out.
//!
//! A title, a value and a subtitle are read alike: without their filler words, one word must remain
//! that includes or excludes, with or without a negation. So `Include this lane? (Y/N)` and
//! `Lanes we will not bid` decide about rows, and `Fuel included` does not.

mod columns;

pub(crate) use self::columns::ExclusionChecker;
use crate::currency::OTHER_CHARGE_WORDS;
use crate::words::{has_digit, has_word, is_listed, normalize_name, split_words};

const FILLER_WORDS: &str = "lane lanes row rows carrier carriers route routes these those this that the it them following below above we i our my will would wish to be been is are was has have do does did can may must should don won doesn isn aren on in for from of with as at a an all and or now currently temporarily permanently longer yet please week round tender upload submission roster list flag status note notes nb here s re ll one ones anymore everything line part still only customer shipper";
/// The word `t` is the end of `don't`.
const NEGATIONS: &str = "no not non never dont cannot t unable";
const INCLUDING_WORDS: &str = "include included including incl inclusion active use used using keep enable enabled select selected valid approve approved confirm confirmed ok go want wanted needed opt scope inclure incluir actif activo aktiv";
const EXCLUDING_WORDS: &str = "exclude excluded exclusion exclusions excl inactive skip skipped omit omitted ignore ignored remove removed delete deleted dropped withdraw withdrawn cancel cancelled canceled void disable disabled hold paused suspend suspended leaveout optout draft backup exclure excluir";
/// A yes or no under a title with one of these words decides about the row, whatever else the title
/// says, unless it names another subject.
const CORE_WORDS: &str =
    "include exclude skip omit submit publish bid bidding active inactive hold cancelled canceled";
const OTHER_SUBJECT_WORDS: &str =
    "hazmat team tarp tarps trailer reefer liftgate weekend weekends loading unloading stops";
const YES_WORDS: &str = "yes y true x ok oui si sí ja ✓ ✔ ☑ ✅ √";
const NO_WORDS: &str = "no n false 0 non nein off out ✗ ✘ ✖ ❌ ☐";
/// How many words of a text are read.
const MAX_WORD_COUNT: usize = 40;

/// What says that a row of one kind of sheet does not apply. Each list is separated by spaces, and
/// its entries have no spaces or punctuation.
pub(crate) struct Exclusion {
    /// Further words like [`INCLUDING_WORDS`].
    including_words: &'static str,
    /// Further words like [`EXCLUDING_WORDS`].
    excluding_words: &'static str,
    /// Words that exclude a row anywhere in a value.
    decisive_words: &'static str,
    /// Only a phrase with one of these parts is about the row in a column or after a clause with
    /// another subject. `Fuel: not included` is not.
    specific_stems: &'static str,
    /// What makes the row count in spite of the exclusion, and how to leave it out.
    pub advice: &'static str,
}

pub(crate) const PRICE_EXCLUSION: Exclusion = Exclusion {
    including_words: "bid bids bidding quote quoted quoting offer offered offering submit submitted submitting send participate participating interest interested accept accepted serve served participation available cover",
    excluding_words: "decline declined declining dnb pass passed rejected nocapacity",
    decisive_words: "",
    specific_stems: "bid dnb quot submit declin withdraw skip cancel",
    advice: "but it has a price; clear the price",
};

pub(crate) const LANE_EXCLUSION: Exclusion = Exclusion {
    including_words: "publish published post listed offer offered tendered bid bidding open",
    excluding_words: "closed discontinued postponed retired",
    decisive_words: "",
    specific_stems: "cancel active withdraw delete publish skip hold",
    advice: "but every row becomes a lane; delete the row",
};

pub(crate) const CARRIER_EXCLUSION: Exclusion = Exclusion {
    including_words: "eligible allow allowed permitted bid bidding authorized authorised qualified compliant",
    excluding_words: "dnu outservice pending closed rejected block",
    decisive_words: "suspended suspendu suspendido inactive inactif inactivo blocked banned barred blacklisted disabled deactivated revoked terminated ineligible expired lapsed",
    specific_stems: "hold dnu notuse active approved service pending paused removed closed rejected bid",
    advice: "but its status is not suspended; say suspended in a column titled status",
};

/// Returns whether `text` is one of the space-separated `names`, apart from spaces and punctuation.
fn is_among(text: &str, names: &str) -> bool {
    names
        .split(' ')
        .any(|name| normalize_name(text).eq(name.chars()))
}

fn has_other_subject(text: &str) -> bool {
    has_word(text, OTHER_CHARGE_WORDS) || has_word(text, OTHER_SUBJECT_WORDS)
}

/// Returns the words of `title`, also of one in camel case, without a final list of answers such as `Y/N`.
fn strip_answers(title: &str) -> String {
    let mut spaced = String::new();
    for character in title.chars() {
        if character.is_uppercase() && spaced.ends_with(char::is_lowercase) {
            spaced.push(' ');
        }
        spaced.push(character);
    }
    let words = Vec::from_iter(split_words(&spaced).take(MAX_WORD_COUNT));
    let length = match words[..] {
        [_, .., yes, "or", no] if is_listed(yes, YES_WORDS) && is_listed(no, NO_WORDS) => {
            words.len() - 3
        }
        [_, .., yes, no]
            if is_among(
                &[yes, no].concat(),
                "yn ny yesno noyes truefalse tf 10 01 inout",
            ) =>
        {
            words.len() - 2
        }
        [_, .., answer] if is_listed(answer, "yn x") => words.len() - 1,
        _ if is_among(title, "gonogo") => 1,
        _ => words.len(),
    };
    words[..length].join(" ")
}

impl Exclusion {
    /// Returns whether `word` includes rows, or `None` if it decides nothing. It can start with
    /// other words, as `IsActive` and `donotbid` do.
    fn classify_word(&self, word: &str) -> Option<bool> {
        let classify = |word: &str| {
            let is_in = |lists: &[&str]| {
                !word.is_empty() && lists.iter().any(|words| is_listed(word, words))
            };
            let is_including = is_in(&[INCLUDING_WORDS, self.including_words]);
            (is_including || is_in(&[EXCLUDING_WORDS, self.excluding_words, self.decisive_words]))
                .then_some(is_including)
        };
        [(" is on can may will", false), ("no not dont donot", true)]
            .into_iter()
            .find_map(|(prefixes, is_negated)| {
                prefixes.split(' ').find_map(|prefix| {
                    let (start, rest) = word.split_at_checked(prefix.len())?;
                    Some(
                        start
                            .eq_ignore_ascii_case(prefix)
                            .then(|| classify(rest))??
                            != is_negated,
                    )
                })
            })
    }

    /// Returns whether the whole of `phrase` includes rows, or `None` if it is about something else.
    pub fn classify_phrase(&self, phrase: &str) -> Option<bool> {
        let is_filler = |word: &str| {
            has_digit(word)
                || is_listed(word, FILLER_WORDS)
                || (is_listed(word, "time") && has_word(phrase, "this"))
        };
        let (negations, words): (Vec<_>, Vec<_>) = split_words(phrase)
            .take(MAX_WORD_COUNT)
            .filter(|word| !is_filler(word))
            .partition(|word| is_listed(word, NEGATIONS));
        let classify_each = || {
            words.iter().try_fold(true, |is_including, word| {
                Some(self.classify_word(word)? && is_including)
            })
        };
        // In `Quote no. 17`, the last word stands for `number`.
        let is_serial_number = split_words(phrase)
            .take(MAX_WORD_COUNT)
            .filter(|word| !has_digit(word))
            .last()
            .is_some_and(|word| is_listed(word, "no"))
            && !phrase
                .rsplit([':', '?', '='])
                .next()
                .is_some_and(|answer| is_among(answer, "no"));
        if words.is_empty() || is_serial_number {
            return None;
        }
        let is_including = classify_each().or_else(|| self.classify_word(&words.concat()))?;
        Some(is_including == negations.is_empty())
    }

    fn is_specific(&self, phrase: &str) -> bool {
        let name = String::from_iter(normalize_name(phrase));
        self.specific_stems
            .split(' ')
            .any(|stem| name.contains(stem))
            || has_word(phrase, "lane lanes row rows")
            || has_word(phrase, self.decisive_words)
    }

    /// Returns whether a yes under `title` includes the row, for a title that
    /// [`Self::classify_phrase`] does not know: `Mark x to skip`, or `In this round?`.
    fn classify_free_title(&self, title: &str) -> Option<bool> {
        let phrase = strip_answers(title);
        let words =
            Vec::from_iter(split_words(&phrase).filter(|word| !is_listed(word, FILLER_WORDS)));
        match words[..] {
            [] => has_word(&phrase, "in").then_some(true),
            [word] if is_listed(word, "drop") => Some(false),
            _ if is_among(title, "yn yesno inout") => Some(true),
            _ if has_other_subject(&phrase) || phrase.to_lowercase().ends_with(" no") => None,
            _ => {
                let word = words.iter().find(|word| is_listed(word, CORE_WORDS))?;
                Some(self.classify_word(word)? != has_word(&phrase, NEGATIONS))
            }
        }
    }

    /// Returns whether a clause of `text` excludes rows, as in `Southeast (do not bid)` or
    /// `not bidding until March`.
    pub fn has_excluding_clause(&self, text: &str) -> bool {
        let is_excluding = |(index, clause): (usize, &str)| {
            let words = split_words(clause).take(MAX_WORD_COUNT);
            let mut words = Vec::from_iter(
                words.take_while(|word| !is_listed(word, "until because due since per by")),
            );
            // Whatever follows `do not bid` is its reason.
            if let Some(index) = words
                .iter()
                .position(|word| is_listed(word, "bid bidding submit"))
                && !has_word(clause, "last previous")
            {
                words.truncate(index + 1);
            }
            self.classify_phrase(&words.join(" ")) == Some(false)
                && ((index == 0 && !has_other_subject(text)) || self.is_specific(clause))
        };
        let clauses = text
            .split(['(', ')', '[', ']', ',', ';', ':', '.', '–', '—', '\n'])
            .flat_map(|part| part.split(" - "));
        clauses.take(MAX_WORD_COUNT).enumerate().any(is_excluding)
            || has_word(text, self.decisive_words)
            || (text.contains(':') && self.classify_phrase(text) == Some(false))
    }
}
