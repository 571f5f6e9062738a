//! The rules for changing a roster. Repeating a change has no effect and is no error.

use std::collections::{BTreeSet, HashMap, HashSet};

use tally_protocol::{Carrier, Manifest, PublicKey};
use tally_sheets::{CarrierStatus, Format, RosterEntry, SimilarIds};

use super::file::encode_entries;

/// Returns whether `character` changes the order in which the text around it is shown.
fn is_direction_control(character: char) -> bool {
    matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Returns `id` without whitespace, and with a zero for each letter O that starts a number.
fn normalize_numbers(id: &str) -> String {
    let parts = id.split_inclusive(|character: char| !character.is_alphanumeric());
    let normalize_part = |part: &str| match part.trim_start_matches(['O', 'o']) {
        number if number.starts_with(|first: char| first.is_ascii_digit()) => {
            "0".repeat(part.len() - number.len()) + number
        }
        _ => part.to_owned(),
    };
    parts.map(str::trim_end).map(normalize_part).collect()
}

/// Returns the ids of `entries`, and the same after [`normalize_numbers`]. Only a new id must differ in that
/// form too, so that every roster stays readable.
fn index_similar_ids(entries: &[RosterEntry]) -> (SimilarIds, SimilarIds) {
    let index_ids = |convert: fn(&str) -> String| {
        let mut ids = SimilarIds::default();
        for (index, entry) in entries.iter().enumerate() {
            // Reading the roster has refused similar ids.
            _ = ids.insert(&convert(&entry.carrier.id), index);
        }
        ids
    };
    rayon::join(|| index_ids(str::to_owned), || index_ids(normalize_numbers))
}

/// A roster whose ids and keys are distinct.
pub struct Roster {
    entries: Vec<RosterEntry>,
    id_indices: HashMap<String, usize>,
    /// The result of [`index_similar_ids`], once an enrolment needs it.
    similar_ids: Option<(SimilarIds, SimilarIds)>,
    key_indices: HashMap<PublicKey, usize>,
    revoked_keys: HashSet<PublicKey>,
    changed_indices: BTreeSet<usize>,
}

impl Roster {
    pub fn new(entries: Vec<RosterEntry>) -> Self {
        let carriers = || entries.iter().map(|entry| &entry.carrier);
        Self {
            similar_ids: None,
            id_indices: carriers()
                .map(|carrier| carrier.id.clone())
                .zip(0..)
                .collect(),
            key_indices: carriers()
                .map(|carrier| carrier.public_key)
                .zip(0..)
                .collect(),
            revoked_keys: entries
                .iter()
                .flat_map(|entry| entry.revoked_keys.clone())
                .collect(),
            changed_indices: BTreeSet::new(),
            entries,
        }
    }

    pub fn entries(&self) -> &[RosterEntry] {
        &self.entries
    }

    /// Returns the carriers that were added or changed.
    pub fn list_changed_ids(&self) -> Vec<&str> {
        let get_id = |index: &usize| self.entries[*index].carrier.id.as_str();
        self.changed_indices.iter().map(get_id).collect()
    }

    /// Fails if the key of `carrier` has been replaced.
    pub fn check_not_revoked(&self, carrier: &Carrier) -> Result<(), String> {
        match self.revoked_keys.contains(&carrier.public_key) {
            true => Err(format!(
                "this key of carrier {:?} was replaced, and stays revoked",
                carrier.id
            )),
            false => Ok(()),
        }
    }

    fn find_index(&self, id: &str) -> Result<usize, String> {
        self.id_indices
            .get(id)
            .copied()
            .ok_or_else(|| format!("carrier {id:?} is not on the roster"))
    }

    /// Returns whether `carrier` already has its key, or an error if it is revoked or another carrier's.
    fn is_enrolled(&self, carrier: &Carrier) -> Result<bool, String> {
        self.check_not_revoked(carrier)?;
        match self
            .key_indices
            .get(&carrier.public_key)
            .map(|index| &self.entries[*index].carrier.id)
        {
            Some(owner) if *owner != carrier.id => Err(format!(
                "the key of carrier {:?} belongs to carrier {owner:?}",
                carrier.id
            )),
            owner => Ok(owner.is_some()),
        }
    }

    /// Adds `carrier`. Anyone can write a request for any id, so this never replaces a key.
    pub fn enrol_carrier(&mut self, carrier: Carrier) -> Result<(), String> {
        if self.is_enrolled(&carrier)? {
            return Ok(());
        }
        let entry = RosterEntry {
            carrier,
            status: CarrierStatus::Active,
            revoked_keys: Vec::new(),
            details: Vec::new(),
        };
        let (id, index) = (&entry.carrier.id, self.entries.len());
        if self.id_indices.contains_key(id) {
            return Err(format!(
                "carrier {id:?} is enrolled with another key; if the carrier confirms the change, \
                 use `tally exchange roster rekey`"
            ));
        }
        if index == Manifest::MAX_CARRIERS {
            return Err(format!("the roster is at its limit of {index} carriers"));
        }
        if id.contains(is_direction_control) {
            return Err(format!(
                "carrier id {id:?} has a character that reverses how it is shown"
            ));
        }
        if tally_sheets::has_comment_marker(id) {
            return Err(format!("carrier id {id:?} starts like a comment"));
        }
        encode_entries(Format::Csv, &[], std::slice::from_ref(&entry))
            .map_err(|error| format!("carrier id {id:?} cannot be enrolled: {error:#}"))?;
        let (similar_ids, normalized_ids) =
            (self.similar_ids).get_or_insert_with(|| index_similar_ids(&self.entries));
        let insertion = (similar_ids.insert(id, index))
            .and_then(|()| normalized_ids.insert(&normalize_numbers(id), index));
        insertion.map_err(|first| {
            // An id that only the second check refused has an index, but no entry.
            let first = self.entries.get(first).map_or(id, |entry| &entry.carrier.id);
            format!("carrier {id:?} reads the same as the enrolled carrier {first:?}; ask for a request with that exact id, or with a distinct one")
        })?;
        self.id_indices.insert(id.clone(), index);
        self.key_indices.insert(entry.carrier.public_key, index);
        self.changed_indices.insert(index);
        self.entries.push(entry);
        Ok(())
    }

    /// Gives an enrolled carrier a new key, revokes the old one, and keeps its status.
    pub fn replace_key(&mut self, carrier: Carrier) -> Result<(), String> {
        let index = self.find_index(&carrier.id)?;
        if self.is_enrolled(&carrier)? {
            return Ok(());
        }
        if !self.changed_indices.insert(index) {
            return Err(format!(
                "another request has a different new key for carrier {:?}",
                carrier.id
            ));
        }
        self.key_indices.insert(carrier.public_key, index);
        let entry = &mut self.entries[index];
        let old_key = std::mem::replace(&mut entry.carrier, carrier).public_key;
        entry.revoked_keys.push(old_key);
        self.revoked_keys.insert(old_key);
        Ok(())
    }

    pub fn set_status(&mut self, id: &str, status: CarrierStatus) -> Result<(), String> {
        let index = self.find_index(id)?;
        if std::mem::replace(&mut self.entries[index].status, status) != status {
            self.changed_indices.insert(index);
        }
        Ok(())
    }
}
