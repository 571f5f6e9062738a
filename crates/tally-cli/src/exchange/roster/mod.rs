//! `tally exchange roster`: the local file from which each new round takes its carriers.

mod changes;
mod file;

use std::fs;
use std::num::NonZeroU8;
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use serde::Serialize;
use tally_protocol::{Carrier, EnrolmentRequest, ShardIndex};
use tally_sheets::{
    CarrierStatus, Format, RosterEntry, RosterSheet, read_roster, read_roster_sheet, write_roster,
};

use self::changes::Roster;
use self::file::RosterFile;
use crate::exit::ExitStatus;
use crate::files::{read_file, write_file};
use crate::input_errors::InputErrors;
use crate::output::{Output, format_table};
use crate::sheets::print_warnings;

/// Far above the 500 bytes of the longest request.
const MAX_REQUEST_SIZE: u64 = 16 << 10;
/// The number of changed carriers that are named as text.
const PRINTED_ID_COUNT: usize = 50;
const SHARD_TITLE: &str = "shard";

/// The `--roster` option.
#[derive(clap::Args)]
pub struct RosterArgument {
    /// The roster: CSV or xlsx with carrier_id, public_key and optionally status and contact columns.
    #[arg(
        long = "roster",
        env = "TALLY_ROSTER",
        value_name = "FILE",
        default_value = "roster.csv"
    )]
    pub roster_path: PathBuf,
}

impl RosterArgument {
    pub fn read_sheet(&self) -> Result<RosterSheet, InputErrors> {
        let mut errors = InputErrors::default();
        let sheet = errors.read_sheet(&self.roster_path, read_roster);
        errors.into_result().map(|()| sheet)
    }
}

/// Enrol, suspend, re-key and list carriers. Changes apply from the next round that is created
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tally exchange roster enrol requests/
  tally exchange roster suspend MC-1042
  tally exchange roster list --json")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Add carriers from their enrolment requests, creating the roster if needed
    #[command(
        alias = "enroll",
        after_help = "Example:\n  tally exchange roster enrol acme.toml requests/"
    )]
    Enrol(RequestArguments),
    /// Replace the keys of enrolled carriers with those of their new requests. The old keys stay revoked
    #[command(after_help = "Example:\n  tally exchange roster rekey acme-new.toml")]
    Rekey(RequestArguments),
    /// Leave carriers out of new rounds
    #[command(after_help = "Example:\n  tally exchange roster suspend MC-1042 MC-77")]
    Suspend(IdArguments),
    /// End the suspension of carriers
    #[command(after_help = "Example:\n  tally exchange roster reinstate MC-1042")]
    Reinstate(IdArguments),
    /// Check the roster and print or export it
    #[command(after_help = "Example:\n  tally exchange roster list --output carriers.xlsx")]
    List {
        /// Write a .csv or .xlsx file instead of printing.
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
        /// Add the column `shard`: each carrier's shard in a round with this many.
        #[arg(long, value_name = "COUNT", value_parser = parse_shard_count)]
        shards: Option<NonZeroU8>,
        #[command(flatten)]
        roster: RosterArgument,
    },
}

#[derive(clap::Args)]
struct RequestArguments {
    /// Request files, or directories of them. If any is invalid, nothing changes.
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
    #[command(flatten)]
    roster: RosterArgument,
}

#[derive(clap::Args)]
struct IdArguments {
    /// The carriers. If any is unknown, nothing changes.
    #[arg(required = true, value_name = "CARRIER_ID")]
    ids: Vec<String>,
    #[command(flatten)]
    roster: RosterArgument,
}

pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    match arguments.command {
        Command::Enrol(arguments) => {
            apply_requests(&arguments, "Enrolled", Roster::enrol_carrier, output)
        }
        Command::Rekey(arguments) => {
            apply_requests(&arguments, "Re-keyed", Roster::replace_key, output)
        }
        Command::Suspend(arguments) => {
            set_statuses(&arguments, "Suspended", CarrierStatus::Suspended, output)
        }
        Command::Reinstate(arguments) => {
            set_statuses(&arguments, "Reinstated", CarrierStatus::Active, output)
        }
        Command::List {
            output: path,
            shards,
            roster,
        } => list_carriers(&roster.roster_path, path.as_deref(), shards, output),
    }?;
    Ok(ExitStatus::Success)
}

/// Returns `path`, or the files in it that are not hidden, in order of name.
fn list_files(path: &Path) -> anyhow::Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.to_owned()]);
    }
    let mut paths = Vec::new();
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        if !entry.file_name().as_encoded_bytes().starts_with(b".") {
            paths.push(entry.path());
        }
    }
    anyhow::ensure!(!paths.is_empty(), "the directory has no request file");
    paths.sort();
    Ok(paths)
}

fn read_request(path: &Path) -> anyhow::Result<Carrier> {
    let bytes = read_file(path, MAX_REQUEST_SIZE)?;
    Ok(EnrolmentRequest::from_toml(str::from_utf8(&bytes)?)?.to_carrier())
}

fn apply_requests(
    arguments: &RequestArguments,
    verb: &str,
    apply: fn(&mut Roster, Carrier) -> Result<(), String>,
    output: &Output,
) -> anyhow::Result<()> {
    let (mut paths, mut errors) = (Vec::new(), InputErrors::default());
    for path in &arguments.paths {
        match list_files(path) {
            Ok(files) => paths.extend(files),
            Err(error) => errors.add_error(path, error),
        }
    }
    let (progress, mut requests) = (output.start_progress("Verifying requests"), Vec::new());
    for chunk in paths.chunks(4_096) {
        requests.par_extend(chunk.par_iter().map(|path| read_request(path)));
        progress.set_fraction(requests.len() as u64, paths.len() as u64);
    }
    drop(progress);
    let mut requests: Vec<_> = paths.iter().zip(requests).collect();
    // A directory also holds what file managers and mail programs put there.
    let skipped = requests.extract_if(.., |(path, request)| {
        let is_toml = path
            .extension()
            .is_some_and(|extension| extension.eq_ignore_ascii_case("toml"));
        request.is_err() && (!is_toml || path.is_dir()) && !arguments.paths.contains(path)
    });
    for (path, _) in skipped {
        let cause = if path.is_dir() {
            "it is a subdirectory"
        } else {
            "it is not a request"
        };
        output.print_message(&format!("Skipped {}: {cause}.", path.display()));
    }
    if requests.is_empty() && !paths.is_empty() {
        errors.add_error(&arguments.paths[0], "the directory has no request file");
    }
    edit_roster(
        &arguments.roster.roster_path,
        verb,
        requests.len(),
        output,
        |roster| {
            for (path, request) in requests {
                // A directory may still hold the request that a later one has replaced.
                if let Ok(Err(cause)) = request
                    .as_ref()
                    .map(|carrier| roster.check_not_revoked(carrier))
                    && !arguments.paths.contains(path)
                {
                    output.print_message(&format!("Skipped {}: {cause}.", path.display()));
                    continue;
                }
                let request = request.map_err(|error| error.to_string());
                if let Err(message) = request.and_then(|carrier| apply(roster, carrier)) {
                    errors.add_error(path, message);
                }
            }
            errors
        },
    )
}

fn set_statuses(
    arguments: &IdArguments,
    verb: &str,
    status: CarrierStatus,
    output: &Output,
) -> anyhow::Result<()> {
    let path = &arguments.roster.roster_path;
    edit_roster(path, verb, arguments.ids.len(), output, |roster| {
        let mut errors = InputErrors::default();
        for message in arguments
            .ids
            .iter()
            .filter_map(|id| roster.set_status(id, status).err())
        {
            errors.add_error(path, message);
        }
        errors
    })
}

/// Applies `edit` under the roster's lock, and saves the roster unless `edit` returns errors.
fn edit_roster(
    path: &Path,
    verb: &str,
    input_count: usize,
    output: &Output,
    edit: impl FnOnce(&mut Roster) -> InputErrors,
) -> anyhow::Result<()> {
    let file = RosterFile::open(path)?;
    let mut roster = Roster::new(file.entries().to_vec());
    edit(&mut roster).into_result()?;
    let (entries, changed_ids) = (roster.entries(), roster.list_changed_ids());
    let changed_count = changed_ids.len();
    let backup = if changed_count > 0 {
        file.save(entries)?
    } else {
        None
    };
    let (unchanged_count, active_count) = (input_count - changed_count, count_active(entries));
    let value = serde_json::json!({
        "changed_count": changed_count,
        "changed_ids": changed_ids,
        "unchanged_count": unchanged_count,
        "active_count": active_count,
        "suspended_count": entries.len() - active_count,
        "backup": backup.as_ref().map(|path| path.display().to_string()),
    });
    output.print_result(&value, || {
        let note = backup.map(|backup| {
            format!(
                "Every column with a title was kept, but no formatting, formula or note; the previous file is {}.",
                backup.display()
            )
        });
        let totals = describe_totals(path, entries);
        let changes = match changed_count {
            0 => String::new(),
            1..=PRINTED_ID_COUNT => format!("{verb}: {}\n", changed_ids.join(", ")),
            _ => format!(
                "{verb}: {} and more; --json lists all\n",
                changed_ids[..PRINTED_ID_COUNT].join(", ")
            ),
        };
        format!(
            "{changes}{verb} {changed_count}, unchanged {unchanged_count}. {totals}\n{}",
            note.unwrap_or_default()
        )
    });
    Ok(())
}

fn count_active(entries: &[RosterEntry]) -> usize {
    entries
        .iter()
        .filter(|entry| entry.status == CarrierStatus::Active)
        .count()
}

fn describe_totals(path: &Path, entries: &[RosterEntry]) -> String {
    let active_count = count_active(entries);
    format!(
        "{} has {active_count} active and {} suspended carriers.",
        path.display(),
        entries.len() - active_count
    )
}

#[derive(Serialize)]
struct ListedCarrier<'a> {
    #[serde(flatten)]
    entry: &'a RosterEntry,
    #[serde(skip_serializing_if = "Option::is_none")]
    shard: Option<ShardIndex>,
}

/// Sets the column `shard` of `sheet`, which an earlier export may have added.
fn set_shard_column(sheet: &mut RosterSheet, shard_count: NonZeroU8) {
    let titles = &mut sheet.detail_titles;
    let index = (titles.iter().position(|title| title == SHARD_TITLE)).unwrap_or_else(|| {
        titles.push(SHARD_TITLE.to_owned());
        titles.len() - 1
    });
    for entry in &mut sheet.entries {
        entry.details.resize(titles.len(), String::new());
        entry.details[index] =
            ShardIndex::select(&entry.carrier.public_key, shard_count).to_string();
    }
}

fn list_carriers(
    path: &Path,
    export_path: Option<&Path>,
    shard_count: Option<NonZeroU8>,
    output: &Output,
) -> anyhow::Result<()> {
    let mut errors = InputErrors::default();
    let mut sheet = errors.read_sheet(path, read_roster_sheet);
    errors.into_result()?;
    print_warnings(path, &sheet.warnings, output);
    if let Some(export_path) = export_path {
        if let Some(shard_count) = shard_count {
            set_shard_column(&mut sheet, shard_count);
        }
        let (format, entries) = (Format::from_path(export_path)?, &sheet.entries);
        let bytes = write_roster(format, &sheet.detail_titles, entries)?;
        write_file(export_path, |file| file.write_all(&bytes))?;
        let value = serde_json::json!({ "output": export_path.display().to_string(), "row_count": entries.len() });
        output.print_result(&value, || describe_totals(export_path, entries));
        return Ok(());
    }
    let carriers = Vec::from_iter(sheet.entries.iter().map(|entry| ListedCarrier {
        entry,
        shard: shard_count.map(|count| ShardIndex::select(&entry.carrier.public_key, count)),
    }));
    let format_row = |ListedCarrier { entry, shard }: &ListedCarrier| {
        [
            entry.carrier.id.clone(),
            entry.status.code().to_owned(),
            entry.carrier.public_key.to_string(),
            shard.map(|shard| shard.to_string()).unwrap_or_default(),
        ]
    };
    output.print_result(&serde_json::json!({ "carriers": carriers }), || {
        let shard_title = shard_count.map_or("", |_| SHARD_TITLE);
        format_table(
            ["carrier_id", "status", "public_key", shard_title],
            carriers.iter().map(format_row),
        )
    });
    Ok(())
}

pub fn parse_shard_count(text: &str) -> Result<NonZeroU8, String> {
    (text.parse().ok())
        .filter(|count: &NonZeroU8| count.get() <= tally_protocol::Manifest::MAX_SHARDS)
        .ok_or_else(|| format!("expected 1 to {}", tally_protocol::Manifest::MAX_SHARDS))
}
