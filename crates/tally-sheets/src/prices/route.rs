//! Recognizes routes in a carrier's own columns, such as `Pickup city` or `Route`.

use std::collections::HashSet;

use tally_protocol::{Lane, Manifest};

use super::comparison::{fold_words, is_same_location};
use crate::header::Header;

const ORIGIN_WORDS: &str = "origin orig from pickup source";
const DESTINATION_WORDS: &str = "destination dest to delivery dropoff";
/// With one of these words, a column of origins or destinations has nothing but locations.
const LOCATION_WORDS: &str = "city town location market";
const STATE_WORDS: &str = "state st province prov";
const ROUTE_WORDS: &str = "route lane corridor";
const ROUTE_SEPARATORS: [&str; 7] = [" to ", " TO ", "→", "->", ">", " - ", "–"];

/// Returns the first part of a location such as `Dallas, TX` or `Dallas TX`, without case and accents.
fn get_city(location: &str) -> Vec<String> {
    let mut words = fold_words(location.split(',').next().unwrap_or(location));
    if matches!(&words[..], [_, .., last] if last.len() == 2) {
        words.pop();
    }
    words
}

/// Returns whether `actual` is the code of another state than the one that ends `location`.
fn is_other_state(actual: &str, location: &str) -> bool {
    let expected = location
        .rsplit_once(',')
        .map_or("", |(_, state)| state.trim());
    actual.len() == 2 && expected.len() == 2 && !actual.eq_ignore_ascii_case(expected)
}

pub(super) struct RouteChecker {
    /// The cities of the round, by which a cell is known to hold a location.
    cities: HashSet<Vec<String>>,
}

impl RouteChecker {
    pub fn new(manifest: &Manifest) -> Self {
        let locations: HashSet<_> = manifest
            .lanes
            .iter()
            .flat_map(|lane| [&lane.origin, &lane.destination])
            .collect();
        Self {
            cities: locations
                .into_iter()
                .map(|location| get_city(location))
                .collect(),
        }
    }

    fn is_location(&self, text: &str) -> bool {
        let has_state = text.rsplit_once(", ").is_some_and(|(_, state)| {
            state.len() == 2 && state.bytes().all(|byte| byte.is_ascii_uppercase())
        });
        has_state || (text.contains(char::is_alphabetic) && self.cities.contains(&get_city(text)))
    }

    /// Returns whether `text`, in the column of `header`, names another route than that of `lane`.
    pub fn is_other_route(&self, header: Option<&Header>, text: &str, lane: &Lane) -> bool {
        if header
            .is_some_and(|header| header.is_remark() || header.has_word("backhaul return next"))
        {
            return false;
        }
        let has_word = |words| header.is_some_and(|header| header.has_word(words));
        let expected = match [ORIGIN_WORDS, DESTINATION_WORDS].map(has_word) {
            [true, false] => &lane.origin,
            [false, true] => &lane.destination,
            _ => {
                let Some(parts) = ROUTE_SEPARATORS
                    .iter()
                    .find_map(|separator| text.split_once(separator))
                else {
                    return false;
                };
                let [origin, destination] = [parts.0.trim(), parts.1.trim()];
                // `DEN - SEA` has codes, which cannot be compared with names.
                let is_route = [origin, destination].iter().all(|part| {
                    self.is_location(part)
                        || (has_word(ROUTE_WORDS) && part.contains(char::is_lowercase))
                });
                return is_route
                    && !(is_same_location(origin, &lane.origin)
                        && is_same_location(destination, &lane.destination));
            }
        };
        if has_word(STATE_WORDS) && !has_word(LOCATION_WORDS) {
            return is_other_state(text, expected);
        }
        (has_word(LOCATION_WORDS) || self.is_location(text)) && !is_same_location(text, expected)
    }
}
