//! The carriers whose directories the service holds.

use std::collections::{BTreeMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::{Context, anyhow, ensure};
use serde::Serialize;
use tally_protocol::{EnrolmentRequest, PublicKey};
use utoipa::ToSchema;

use super::lock_mutex;
use crate::carrier::directory::Directory;
use crate::carrier::enrol::create_enrolment;
use crate::exit::ExitStatus;
use crate::files::read_file;
use crate::output::Output;

/// More than any enrolment request holds.
const MAX_ENROLMENT_SIZE: u64 = 4 << 10;
/// The characters of a carrier's id that the name of its new directory keeps.
const MAX_NAME_LENGTH: usize = 64;

/// A carrier whose key the service holds.
#[derive(Serialize, ToSchema)]
#[schema(as = Carrier)]
pub struct ServedCarrier {
    pub carrier_id: String,
    pub public_key: PublicKey,
    /// The text of `enrolment.toml`, which the exchange needs to enrol the carrier.
    enrolment: String,
    /// The carrier's directory, for the `--directory` of the commands.
    #[serde(rename = "directory")]
    path: String,
    #[serde(skip)]
    pub directory: Directory,
    #[serde(skip)]
    pub output: Output,
}

/// The carriers by their ids.
pub struct Registry {
    path: PathBuf,
    carriers: Mutex<BTreeMap<String, Arc<ServedCarrier>>>,
    /// The directories that have been read. Its lock also serializes the creation of carriers.
    known_paths: Mutex<HashSet<PathBuf>>,
    output: Output,
}

fn read_enrolment(path: &Path) -> anyhow::Result<EnrolmentRequest> {
    let path = Directory::new(path.to_owned()).get_enrolment_path();
    let read = || -> anyhow::Result<_> {
        let bytes = read_file(&path, MAX_ENROLMENT_SIZE)?;
        Ok(EnrolmentRequest::from_toml(str::from_utf8(&bytes)?)?)
    };
    read().with_context(|| {
        format!(
            "cannot read {}, which `tally carrier init` writes",
            path.display()
        )
    })
}

impl Registry {
    pub const MAX_CARRIER_COUNT: usize = 5_000;

    /// Reads the subdirectories of `path`.
    pub fn open(path: PathBuf, output: Output) -> anyhow::Result<Self> {
        let registry = Self {
            path,
            carriers: Mutex::default(),
            known_paths: Mutex::default(),
            output,
        };
        registry.scan_directories()?;
        Ok(registry)
    }

    pub fn find_carrier(&self, carrier_id: &str) -> Option<Arc<ServedCarrier>> {
        lock_mutex(&self.carriers).get(carrier_id).cloned()
    }

    pub fn list_carriers(&self) -> Vec<Arc<ServedCarrier>> {
        lock_mutex(&self.carriers).values().cloned().collect()
    }

    /// Adds the directories that have appeared since the last call. One that is unusable is skipped.
    pub fn scan_directories(&self) -> anyhow::Result<()> {
        self.add_new_directories(&mut lock_mutex(&self.known_paths))
    }

    fn add_new_directories(&self, known_paths: &mut HashSet<PathBuf>) -> anyhow::Result<()> {
        let entries = std::fs::read_dir(&self.path)
            .with_context(|| format!("cannot read {}", self.path.display()))?;
        let paths = entries.flatten().map(|entry| entry.path());
        let mut paths =
            Vec::from_iter(paths.filter(|path| !known_paths.contains(path) && path.is_dir()));
        paths.sort();
        for path in paths {
            match read_enrolment(&path).and_then(|request| self.insert_carrier(&path, &request)) {
                Ok(_) => _ = known_paths.insert(path),
                Err(error) => (self.output).print_message(&format!(
                    "Warning: {} is not served: {error:#}.",
                    path.display()
                )),
            }
        }
        Ok(())
    }

    fn check_capacity(&self) -> anyhow::Result<()> {
        if lock_mutex(&self.carriers).len() >= Self::MAX_CARRIER_COUNT {
            let error = anyhow!(
                "the service holds its limit of {} carriers",
                Self::MAX_CARRIER_COUNT
            );
            return Err(ExitStatus::Failed.attach(error));
        }
        Ok(())
    }

    fn insert_carrier(
        &self,
        path: &Path,
        request: &EnrolmentRequest,
    ) -> anyhow::Result<Arc<ServedCarrier>> {
        let tally_protocol::Carrier { id, public_key } = request.to_carrier();
        self.check_capacity()?;
        let mut carriers = lock_mutex(&self.carriers);
        ensure!(
            !carriers.contains_key(&id),
            "{} is also of carrier {id:?}",
            carriers[&id].path
        );
        let carrier = Arc::new(ServedCarrier {
            carrier_id: id.clone(),
            public_key,
            enrolment: request.to_toml(),
            path: path.display().to_string(),
            directory: Directory::new(path.to_owned()),
            output: self.output.for_task(&id),
        });
        carriers.insert(id, carrier.clone());
        Ok(carrier)
    }

    /// Returns the carrier `carrier_id`, with a new directory and key if it has none.
    pub fn create_carrier(&self, carrier_id: &str) -> anyhow::Result<Arc<ServedCarrier>> {
        let mut known_paths = lock_mutex(&self.known_paths);
        self.add_new_directories(&mut known_paths)?;
        if let Some(carrier) = self.find_carrier(carrier_id) {
            return Ok(carrier);
        }
        self.check_capacity()?;
        let is_unsafe = |character: char| !character.is_ascii_alphanumeric() && character != '-';
        let mut name = carrier_id.replace(is_unsafe, "_");
        name.truncate(MAX_NAME_LENGTH);
        // Several ids can have one name, also on a file system that ignores case.
        let (mut path, mut number) = (self.path.join(&name), 1);
        while path.symlink_metadata().is_ok() {
            number += 1;
            path = self.path.join(format!("{name}.{number}"));
        }
        let (request, _) = create_enrolment(carrier_id, &Directory::new(path.clone()))?;
        let carrier = self.insert_carrier(&path, &request)?;
        known_paths.insert(path);
        Ok(carrier)
    }
}
