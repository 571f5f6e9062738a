//! Cells and subtitles that a reader does not use, but that say to leave a row out.
//!
//! A title, a value and a subtitle are read alike: without their filler words, one word must remain
//! that includes or excludes, with or without a negation. So `Include this lane? (Y/N)` and
//! `Lanes we will not bid` decide about rows, and `Fuel included` does not.

mod columns;
mod marks;
mod statements;
mod titles;

use std::sync::{LazyLock, OnceLock};

pub(crate) use self::columns::{ExclusionChecker, is_about_row};
pub(crate) use self::marks::{MarkFinder, has_known_subject};
use crate::currency::OTHER_CHARGE_WORDS;
use crate::words::{WordMap, has_digit, has_word, is_listed, normalize_name, split_words};

const FILLER_WORDS: &str = "lane lanes row rows carrier carriers route routes these those this that the it them following below above we i our my will would wish to be been is are was has have do does did can may must should don won doesn isn aren on in for from of with as at a an all and or now currently temporarily permanently longer yet please week round tender upload submission roster list flag status note notes nb here s re ll one ones anymore everything line part still only customer shipper";
/// The word `t` is the end of `don't`.
const NEGATIONS: &str = "no not non never dont cannot t unable";
const INCLUDING_WORDS: &str = "include included including incl inclusion active use used using keep enable enabled select selected valid approve approved confirm confirmed ok go want wanted needed opt scope inclure incluir actif activo aktiv";
const EXCLUDING_WORDS: &str = "exclude excluded exclusion exclusions excl inactive skip skipped omit omitted ignore ignored remove removed delete deleted dropped withdraw withdrawn cancel cancelled canceled void disable disabled hold paused suspend suspended leaveout leaveoff takeout takeoff holdoff holdback withhold withheld disregard scratch scratched unused parked outscope optout draft backup exclure excluir";
/// These words can also introduce what a price leaves out, as in `Excl. VAT`.
const LABEL_WORDS: &str = "excl exclusion exclusions";
const OTHER_SUBJECT_WORDS: &str = "hazmat team tarp tarps trailer reefer liftgate weekend weekends loading unloading assist stops";
const YES_WORDS: &str = "yes y true x ok oui si sí ja ✓ ✔ ☑ ✅ √";
const NO_WORDS: &str = "no n false 0 non nein off out ✗ ✘ ✖ ❌ ☐";
/// Answers in other languages, which show that their column's title is in one too.
const FOREIGN_YES_WORDS: &str = "ja j oui si sí sì sim tak ano evet igen да так 是";
const FOREIGN_NO_WORDS: &str = "nein non não nao nee nej nei nie nem hayır нет ні 否";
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
    /// Words that exclude a row anywhere in a note, unless they are negated or have another subject.
    unambiguous_words: &'static str,
    /// Verbs whose negation does so.
    negatable_words: &'static str,
    /// Only a phrase with one of these parts is about the row in a column or after a clause with
    /// another subject. `Fuel: not included` is not.
    specific_stems: &'static str,
    /// Words that call the row's amount outdated, as in the note `old price`.
    outdated_words: &'static str,
    /// With a number, these words give a temperature or a date: `Hold at 34F`, `Closed on 12/25`.
    instruction_words: &'static str,
    /// Parties whose state is not the row's, as in the title `Active customer`.
    party_words: &'static str,
    /// The values that are directions, and no answers, under the title `In/Out`.
    direction_words: &'static str,
    /// Whether the unused columns are published as details, whatever their titles mean.
    has_details: bool,
    /// Whether each deciding word, with each of its prefixes, includes rows.
    decisions: OnceLock<WordMap<bool>>,
    /// What makes the row count in spite of the exclusion, and how to leave it out.
    pub advice: &'static str,
}

/// A row with a price is no decoy, so that word contradicts it too.
pub(crate) static PRICE_EXCLUSION: Exclusion = create_price_exclusion(
    "decline declined declining dnb pass passed reject rejected nocapacity decoy decoys",
);
pub(crate) static DECOY_EXCLUSION: Exclusion =
    create_price_exclusion("decline declined declining dnb pass passed reject rejected nocapacity");

const fn create_price_exclusion(excluding_words: &'static str) -> Exclusion {
    Exclusion {
        including_words: "bid bids bidding quote quoted quoting offer offered offering submit submitted submitting send participate participating interest interested accept accepted serve served participation available cover anbieten bieten teilnehmen ofertar cotizar participar offrir soumissionner participer",
        excluding_words,
        decisive_words: "",
        unambiguous_words: "decoy decoys dnb skip skipping skipped withdraw withdrawn withdrawing omit disregard ignore placeholder dummy",
        negatable_words: "bid bidding quote quoting submit submitting send sending offer offering participate participating interested cover haul serve service submission",
        specific_stems: "bid dnb quot submit declin withdraw skip cancel decoy",
        outdated_words: "old outdated obsolete superseded expired stale wrong incorrect",
        instruction_words: "hold",
        party_words: "customer shipper",
        direction_words: "",
        has_details: false,
        decisions: OnceLock::new(),
        advice: "but it has a price; clear the price",
    }
}

pub(crate) static LANE_EXCLUSION: Exclusion = Exclusion {
    including_words: "publish published post listed offer offered tendered bid bidding open",
    excluding_words: "closed discontinued expired postponed retired",
    decisive_words: "",
    unambiguous_words: "withdrawn discontinued",
    negatable_words: "publish published publication tender tendered",
    specific_stems: "cancel active withdraw delete publish skip hold",
    outdated_words: "",
    instruction_words: "hold closed",
    party_words: "customer shipper",
    direction_words: "in out inbound outbound both",
    has_details: true,
    decisions: OnceLock::new(),
    advice: "but every row becomes a lane; delete the row",
};

pub(crate) static CARRIER_EXCLUSION: Exclusion = Exclusion {
    including_words: "eligible allow allowed permitted bid bidding authorized authorised qualified compliant",
    excluding_words: "dnu outservice outofservice drop pending closed rejected block",
    decisive_words: "suspended suspendu suspendido inactive inactif inactivo blocked banned barred blacklisted disabled deactivated revoked terminated ineligible expired lapsed",
    unambiguous_words: "dnu",
    negatable_words: "use",
    specific_stems: "hold dnu notuse active approved service pending paused removed closed rejected bid",
    outdated_words: "",
    instruction_words: "",
    party_words: "",
    direction_words: "",
    has_details: false,
    decisions: OnceLock::new(),
    advice: "but its status is not suspended; say suspended in a column titled status",
};

/// Returns whether `text` is one of the space-separated `names`, apart from spaces and punctuation.
fn is_among(text: &str, names: &str) -> bool {
    names
        .split(' ')
        .any(|name| normalize_name(text).eq(name.chars()))
}

pub(crate) fn has_other_subject(text: &str) -> bool {
    has_word(text, OTHER_CHARGE_WORDS) || has_word(text, OTHER_SUBJECT_WORDS)
}

fn is_filler(word: &str) -> bool {
    static WORDS: LazyLock<WordMap<()>> =
        LazyLock::new(|| WordMap::new(FILLER_WORDS.split(' ').map(|word| (word, ()))));
    has_digit(word) || WORDS.get(word).is_some()
}

fn is_negation(word: &str) -> bool {
    is_listed(word, NEGATIONS)
}

impl Exclusion {
    /// Returns whether `word` includes rows, or `None` if it decides nothing. It can start with
    /// other words, as `IsActive` and `donotbid` do.
    fn classify_word(&self, word: &str) -> Option<bool> {
        let build_index = || {
            let list_entries = |(words, value): (&'static str, bool)| {
                words.split_terminator(' ').map(move |word| (word, value))
            };
            let words = [
                (INCLUDING_WORDS, true),
                (self.including_words, true),
                (EXCLUDING_WORDS, false),
                (self.excluding_words, false),
                (self.decisive_words, false),
            ];
            let prefixes = [(" is on can may will", false), ("no not dont donot", true)];
            WordMap::new(words.into_iter().flat_map(list_entries).flat_map(
                |(word, is_including)| {
                    let prefixes = prefixes.into_iter().flat_map(list_entries);
                    prefixes.map(move |(prefix, is_negated)| {
                        ([prefix, word].concat(), is_including != is_negated)
                    })
                },
            ))
        };
        self.decisions.get_or_init(build_index).get(word)
    }

    /// Returns whether all of `words` include rows, or the one word that they spell does.
    fn classify_words(&self, words: &[&str]) -> Option<bool> {
        let classify_next =
            |is_including, word: &&str| Some(self.classify_word(word)? && is_including);
        let decision = words.iter().try_fold(true, classify_next);
        decision.or_else(|| self.classify_word(&words.concat()))
    }

    /// Returns whether the whole of `phrase` includes rows, or `None` if it is about something else.
    pub fn classify_phrase(&self, phrase: &str) -> Option<bool> {
        let (mut words, mut negation_index, mut previous) = (Vec::new(), None, "");
        if statements::lists_bids_and_decoys(phrase) {
            return None;
        }
        let mut rest = split_words(phrase).take(MAX_WORD_COUNT).peekable();
        while let Some(word) = rest.next() {
            // In `Quote no.` and `Bid no 17`, the word stands for `number`. In `Bid: no` it does not.
            let is_answer = || {
                phrase
                    .rsplit([':', '?', '='])
                    .next()
                    .is_some_and(|answer| is_among(answer, "no"))
            };
            if is_listed(word, "no")
                && !previous.is_empty()
                && rest
                    .peek()
                    .map_or_else(|| !is_answer(), |next| has_digit(next))
            {
                return None;
            }
            if is_negation(word) {
                negation_index.get_or_insert(words.len());
            } else if !(is_filler(word)
                || (is_listed(word, "bids") && is_listed(previous, "for") && !words.is_empty())
                || (is_listed(word, "time") && is_listed(previous, "this")))
            {
                words.push(word);
            }
            previous = word;
        }
        if words.is_empty() {
            let is_deferred = has_word(phrase, "not")
                && has_word(phrase, "this")
                && has_word(phrase, "week round time");
            return is_deferred.then_some(false);
        }
        // A negation applies to the words after it, or to all if it comes last.
        let index = negation_index.map_or(words.len(), |index| index % words.len());
        let (plain, negated) = words.split_at(index);
        let is_denied = !negated.is_empty() && self.classify_words(negated)?;
        Some(self.classify_words(plain)? && !is_denied)
    }

    /// Returns whether `text` is about the subject of the `label` before it, as in `Fuel,not included`.
    pub fn is_about_label(&self, label: &str, text: &str) -> bool {
        has_other_subject(label) && !self.is_specific(text)
    }

    /// Returns whether `text` says only that the row's amount is outdated.
    fn is_outdated(&self, text: &str) -> bool {
        let mut words =
            split_words(text).filter(|word| !is_listed(word, "price rate bid quote is this"));
        words
            .next()
            .is_some_and(|word| is_listed(word, self.outdated_words))
            && words.next().is_none()
    }

    fn is_specific(&self, phrase: &str) -> bool {
        let name = String::from_iter(normalize_name(phrase));
        self.specific_stems
            .split(' ')
            .any(|stem| name.contains(stem))
            || has_word(phrase, "lane lanes row rows")
            || has_word(phrase, self.decisive_words)
    }

    fn is_excluding_clause(&self, clause: &str) -> bool {
        // `Per Mike do not bid` starts with its source.
        let has_source = split_words(clause)
            .take(2)
            .any(|word| is_listed(word, "per"))
            && self.is_specific(clause)
            && split_words(clause)
                .next()
                .is_some_and(|word| is_listed(word, "as per"));
        // In `per Skip`, that is a name.
        if has_source && clause.trim_end().ends_with("er Skip") {
            return false;
        }
        let words = (split_words(clause).take(MAX_WORD_COUNT)).skip_while(|word| {
            has_source && !is_negation(word) && self.classify_word(word).is_none()
        });
        let mut words = Vec::from_iter(
            words.take_while(|word| !is_listed(word, "until because due since per by")),
        );
        // Whatever follows `do not bid` is its reason.
        if let Some(index) = words
            .iter()
            .position(|word| is_listed(word, "bid bidding submit"))
            && !statements::is_history(clause)
        {
            words.truncate(index + 1);
        }
        let phrase = words.join(" ");
        let is_instruction = || {
            is_listed(words[0], self.instruction_words)
                && has_digit(&phrase)
                && !has_word(&phrase, "lane lanes row rows week round bid from as")
        };
        self.classify_phrase(&phrase) == Some(false) && !is_instruction()
    }

    /// Returns whether a clause of `text` excludes rows, as in `Southeast (do not bid)` or
    /// `not bidding until March`.
    pub fn has_excluding_clause(&self, text: &str) -> bool {
        if statements::lists_bids_and_decoys(text) {
            return false;
        }
        let mut clauses = text
            .split(['(', ')', '[', ']', ',', ';', ':', '.', '–', '—', '\n'])
            .flat_map(|part| part.split(" - "))
            .filter(|clause| !split_words(clause).all(is_filler))
            .take(MAX_WORD_COUNT);
        let (first, mut rest) = (clauses.next().unwrap_or_default(), clauses.clone());
        // `Excluded: hazmat` names what is excluded, and `Excluded (no team)` gives a reason.
        let is_subject = |clause| {
            is_among(first, LABEL_WORDS)
                || (has_other_subject(clause) && !has_word(clause, NEGATIONS))
        };
        (self.is_excluding_clause(first) && (self.is_specific(first) || !rest.any(is_subject)))
            || clauses.any(|clause| self.is_excluding_clause(clause) && self.is_specific(clause))
            || has_word(text, self.decisive_words)
            || (text.contains(':') && self.classify_phrase(text) == Some(false))
            || self.classify_word(&String::from_iter(normalize_name(text))) == Some(false)
    }
}
