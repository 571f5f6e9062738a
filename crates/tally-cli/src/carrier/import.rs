//! `tally carrier import`: merges bids that were saved on another device.

use std::path::PathBuf;

use anyhow::Context;
use tally_protocol::LaneIndex;
use zeroize::Zeroizing;

use super::bid_price::format_steps;
use super::confirmed::finish_encryption;
use super::session::{DefaultRound, Options, Session};
use crate::exit::ExitStatus;
use crate::files::read_file;
use crate::output::{Output, format_table};

/// Above the size of a bid and a claim with their receipts on each of 50,000 lanes.
const MAX_BOOK_SIZE: u64 = 1 << 30;

/// Merge saved bids from the browser page or from another directory
#[derive(clap::Args)]
#[command(after_help = "Example:
  tally carrier import 3f9a0c1d22be-7.bids --round 7

Nothing is sent. Exit codes: 0 merged, 3 on some lanes two bids await an answer: run
`tally carrier submit`, then import the file again.")]
pub struct Arguments {
    /// The page's "saved bids" download, or a .bids file of another carrier directory.
    file: PathBuf,
    #[command(flatten)]
    options: Options,
}

pub fn run(arguments: Arguments, output: &Output) -> anyhow::Result<ExitStatus> {
    let session = Session::open(arguments.options, DefaultRound::Current, output)?;
    let mut carrier = session.lock_carrier()?;
    finish_encryption(&session, &mut carrier, output)?;
    let report = read_file(&arguments.file, MAX_BOOK_SIZE)
        .and_then(|bytes| Ok(carrier.book.merge(&session.round, &Zeroizing::new(bytes))?))
        .with_context(|| {
            let (name, round) = (arguments.file.display(), session.round.id());
            format!("cannot import {name} into round {round} (--round selects another)")
        })?;
    session.save_book(&carrier)?;
    let list_ids =
        |lanes: &[LaneIndex]| Vec::from_iter(lanes.iter().map(|lane| &session.get_lane(*lane).id));
    let value = serde_json::json!({
        "round": session.round.id(),
        "added": list_ids(&report.added),
        "replaced": list_ids(&report.replaced),
        "kept_unsent": list_ids(&report.kept_unsent),
        "undecided": list_ids(&report.undecided),
    });
    output.print_result(&value, || report.describe(&session.round).join("\n"));
    let format_unsent_bid = |lane: &LaneIndex| {
        let (saved, terms) = (&carrier.book.lanes()[lane], session.get_lane(*lane));
        (!saved.bid().is_sent()).then(|| [terms.id.clone(), format_steps(terms, saved.steps())])
    };
    let rows = Vec::from_iter(
        report
            .added
            .iter()
            .chain(&report.replaced)
            .filter_map(format_unsent_bid),
    );
    if !rows.is_empty() {
        output.print_message(&format!(
            "Warning: these bids of the file are NOT SENT. `tally carrier submit` without a sheet makes them final.\n{}",
            format_table(["lane", "bid"], rows)
        ));
    }
    Ok(match report.undecided.is_empty() {
        true => ExitStatus::Success,
        false => ExitStatus::Unavailable,
    })
}
