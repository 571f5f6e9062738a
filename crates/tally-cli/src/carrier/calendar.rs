//! The `--calendar` option.

use std::path::PathBuf;

use tally_client::create_claim_calendar;
use tally_protocol::get_wall_time;

use super::session::Session;
use crate::files::write_file;
use crate::output::Output;

#[derive(clap::Args)]
pub struct CalendarOption {
    /// Write the claim period to this .ics file, with alarms. It names no lane or price.
    #[arg(long, value_name = "FILE", value_parser = parse_calendar_path)]
    calendar: Option<PathBuf>,
}

/// The extension keeps `--calendar lanes.xlsx` from replacing a sheet.
fn parse_calendar_path(text: &str) -> Result<PathBuf, &'static str> {
    let is_calendar = text.to_ascii_lowercase().ends_with(".ics");
    (is_calendar.then(|| text.into())).ok_or("the name must end in .ics")
}

impl CalendarOption {
    /// Returns whether the option is given.
    pub fn is_set(&self) -> bool {
        self.calendar.is_some()
    }

    /// Writes the file if the option is given, with the times of the session's status.
    pub fn write_calendar(&self, session: &Session, output: &Output) -> anyhow::Result<()> {
        let Some(path) = &self.calendar else {
            return Ok(());
        };
        let text = create_claim_calendar(&session.round, session.status, get_wall_time());
        write_file(path, |file| file.write_all(text.as_bytes()))?;
        output.print_message(&format!("Wrote the claim period to {}.", path.display()));
        Ok(())
    }
}
