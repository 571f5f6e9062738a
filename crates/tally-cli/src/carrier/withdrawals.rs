//! Tells a carrier which of its lanes the exchange has withdrawn.

use tally_client::RoundStatus;
use tally_protocol::LaneIndex;

use super::session::Session;
use crate::output::Output;
use crate::round::{fetch_withdrawn_lanes, format_lanes};

/// Warns about the withdrawn lanes of `status` for which `is_relevant` holds, and returns them.
pub(super) fn warn_about_withdrawals(
    session: &Session,
    status: Option<RoundStatus>,
    is_relevant: impl Fn(&LaneIndex) -> bool,
    output: &Output,
) -> Vec<LaneIndex> {
    let Some(status) = status.filter(|status| status.round == session.round.id()) else {
        return Vec::new();
    };
    let mut lanes = session.withdrawn_lanes.clone();
    // The lanes that came with the status need no request, which would delay an upload.
    if lanes.len() != status.withdrawn_lane_count {
        lanes = (session.runtime).block_on(fetch_withdrawn_lanes(&session.client, &status));
    }
    lanes.retain(is_relevant);
    print_warning(session, &lanes, output);
    lanes
}

/// Does the same for an ended round, by its certified result if a node serves that.
pub(super) fn warn_about_past_withdrawals(
    session: &Session,
    lanes: impl Iterator<Item = LaneIndex>,
    output: &Output,
) {
    let mut lanes = Vec::from_iter(lanes);
    let request = session.client.get_own_summaries(&session.round, &lanes);
    if let Ok(summaries) = session.runtime.block_on(request) {
        lanes.retain(|lane| {
            summaries
                .get(lane)
                .is_some_and(|summary| summary.is_withdrawn)
        });
        print_warning(session, &lanes, output);
    }
}

fn print_warning(session: &Session, lanes: &[LaneIndex], output: &Output) {
    if !lanes.is_empty() {
        output.print_message(&format!(
            "Warning: the exchange has withdrawn these lanes, so a bid on them is never decrypted and wins nothing: {}.",
            format_lanes(session.round.manifest(), lanes)
        ));
    }
}
