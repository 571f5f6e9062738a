//! The options of `tally exchange award` that award a short lane to nobody.
//!
//! The exchange must sign notices for only one selection of lanes, whichever machine runs the command.
//! So a quorum stores the selection first. A copy beside the key outlasts the loss of the nodes' disks.

use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use tally_client::{Awards, SelectionRegister};
use tally_protocol::{LaneIndex, LaneOpenings, Manifest};

use crate::exit::ExitStatus;
use crate::files::{create_private_file, read_file, write_private_file};
use crate::round::{find_lanes, format_lanes, list_lane_ids};

/// JSON escapes a quote or a backslash in an id with a second byte.
const MAX_SELECTION_FILE_SIZE: usize = Manifest::MAX_LANES * (2 * Manifest::MAX_TEXT_LENGTH + 4);
const WRITE_ERROR: &str = "no notice was posted, since the selection of re-listed lanes must first be \
    stored beside --key; for a key in a read-only directory, pass a symbolic link to it";
const UNKNOWN_SELECTION_ERROR: &str = "no node has this round's awards, but a quorum of its committee has \
    left since, so an earlier run may have posted awards that only those nodes had. Check the exchange's \
    records. Then add --confirm-selection, and re-list exactly the lanes that the earlier run re-listed, if \
    there was one";

#[derive(clap::Args)]
pub struct RelistArguments {
    /// Award this short lane to nobody, so that --unfilled has its whole demand. This publishes a
    /// proof that a bidder that did not declare had a qualifying bid.
    #[arg(long, value_name = "LANE")]
    relist: Vec<String>,
    /// Do that for every short lane.
    #[arg(long, conflicts_with = "relist")]
    relist_all: bool,
    /// Confirm that no earlier run has re-listed other lanes than this one. The command asks for that
    /// if a quorum of the round's committee has left, and no node has the awards.
    #[arg(long)]
    confirm_selection: bool,
}

impl RelistArguments {
    /// Returns the lanes to re-list in `awards`: those of an earlier run, or else those of the
    /// options. They are final unless `is_dry_run`.
    pub async fn select_lanes(
        &self,
        register: SelectionRegister<'_>,
        awards: &Awards<'_>,
        key_path: &Path,
        is_dry_run: bool,
    ) -> anyhow::Result<Vec<LaneIndex>> {
        let manifest = register.round.manifest();
        let requested_lanes = match self.relist_all {
            true => awards.list_short_lanes(),
            false => find_lanes(manifest, &self.relist)?,
        };
        awards.check_selection(&requested_lanes)?;
        // A request that depended on the actual shortfalls would disclose them to the nodes.
        if !awards.may_have_short_lane() {
            return Ok(requested_lanes);
        }
        let has_short_lane = !awards.list_short_lanes().is_empty();
        let mut file = SelectionFile::open(manifest, key_path)?;
        let stored_lanes = file.lanes.clone();
        let mut choose_lanes = |earlier_lanes: Option<Vec<LaneIndex>>, state: &str| {
            let earlier_lanes = earlier_lanes.or_else(|| file.lanes.clone());
            let lanes = earlier_lanes.unwrap_or_else(|| requested_lanes.clone());
            let (is_unspecified, remedy) = match self.confirm_selection {
                true => (false, "--confirm-selection needs the same lanes"),
                false => (requested_lanes.is_empty(), "omit --relist and --relist-all"),
            };
            ensure!(
                is_unspecified || requested_lanes == lanes,
                "the awards are already {state}, with these lanes re-listed: [{}]; {remedy}",
                format_lanes(manifest, &lanes)
            );
            // Only a real choice needs a writable directory for the key.
            let is_choice = state == SIGNED && has_short_lane;
            if !is_dry_run && is_choice {
                file.create_if_absent(&lanes)?;
            }
            Ok(lanes)
        };
        let needs_confirmation =
            has_short_lane && !self.confirm_selection && register.may_lack_final_selection();
        let selection = async {
            match find_published_lanes(register, stored_lanes).await? {
                Some(lanes) => choose_lanes(Some(lanes), PUBLISHED),
                None if needs_confirmation => {
                    Err(ExitStatus::Failed.attach(anyhow!(UNKNOWN_SELECTION_ERROR)))
                }
                None if is_dry_run => choose_lanes(register.read_lanes().await?, SIGNED),
                None => (register.commit_lanes(|lanes| choose_lanes(lanes, SIGNED))).await,
            }
        };
        let lanes = match selection.await {
            // Only one selection is possible, so it needs no agreement.
            Err(_) if !has_short_lane => return Ok(Vec::new()),
            result => result?,
        };
        if !is_dry_run {
            file.correct_lanes(&lanes)?;
        }
        Ok(lanes)
    }
}

/// Compares a quorum's openings if one node's contradict `stored_lanes`, since an earlier release could
/// publish two selections.
async fn find_published_lanes(
    SelectionRegister {
        client,
        round,
        checkpoint,
        ..
    }: SelectionRegister<'_>,
    stored_lanes: Option<Vec<LaneIndex>>,
) -> anyhow::Result<Option<Vec<LaneIndex>>> {
    let list_lanes = |openings: LaneOpenings| Vec::from_iter(openings.relisted_lanes.into_keys());
    let lanes = (client.find_openings(round, checkpoint).await?).map(list_lanes);
    if lanes.is_some() && stored_lanes.is_some() && lanes != stored_lanes {
        return Ok((client.compare_openings(round, checkpoint).await?).map(list_lanes));
    }
    Ok(lanes)
}

/// How far an earlier run has come.
const SIGNED: &str = "signed";
const PUBLISHED: &str = "published";

/// The copy of a round's selection beside the key.
struct SelectionFile<'a> {
    manifest: &'a Manifest,
    path: PathBuf,
    lanes: Option<Vec<LaneIndex>>,
}

impl<'a> SelectionFile<'a> {
    fn open(manifest: &'a Manifest, key_path: &Path) -> anyhow::Result<Self> {
        let path = key_path.with_added_extension(format!("relisted-{}", manifest.get_digest()));
        let lanes = read_selection(manifest, &path)
            .with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self {
            manifest,
            path,
            lanes,
        })
    }

    /// Stores `lanes`, which are not final yet, unless an earlier or a concurrent run has created the file.
    fn create_if_absent(&mut self, lanes: &[LaneIndex]) -> anyhow::Result<()> {
        if self.lanes.is_none() {
            let bytes = serde_json::to_vec(&list_lane_ids(self.manifest, lanes))?;
            let result = create_private_file(&self.path, |file| file.write_all(&bytes));
            self.lanes = read_selection(self.manifest, &self.path)?;
            let error = (result.as_ref().err()).and_then(|error| error.downcast_ref::<io::Error>());
            if self.lanes.is_none()
                || error.map(io::Error::kind) != Some(io::ErrorKind::AlreadyExists)
            {
                result.context(WRITE_ERROR)?;
            }
        }
        Ok(())
    }

    /// Replaces the selection of a run that reached no quorum with the final `lanes`.
    fn correct_lanes(self, lanes: &[LaneIndex]) -> anyhow::Result<()> {
        if self.lanes.is_none_or(|stored_lanes| stored_lanes == lanes) {
            return Ok(());
        }
        let bytes = serde_json::to_vec(&list_lane_ids(self.manifest, lanes))?;
        write_private_file(&self.path, |file| file.write_all(&bytes)).context(WRITE_ERROR)
    }
}

fn read_selection(manifest: &Manifest, path: &Path) -> anyhow::Result<Option<Vec<LaneIndex>>> {
    if !path.try_exists()? {
        return Ok(None);
    }
    let bytes = read_file(path, MAX_SELECTION_FILE_SIZE as u64)?;
    find_lanes(manifest, &serde_json::from_slice::<Vec<String>>(&bytes)?).map(Some)
}

#[cfg(test)]
mod tests {
    use tally_protocol::Lane;

    use super::*;

    #[test]
    fn concurrent_runs_share_the_file_and_leave_the_final_selection() {
        let directory = tempfile::tempdir().unwrap();
        let lane = Lane {
            id: "SHORT".to_owned(),
            ..Lane::default()
        };
        let manifest = Manifest {
            lanes: vec![lane],
            ..Manifest::default()
        };
        let open_file = || SelectionFile::open(&manifest, &directory.path().join("key")).unwrap();
        let [mut first, mut same, mut other] = [(); 3].map(|()| open_file());
        let final_lanes = vec![LaneIndex(0)];
        first.create_if_absent(&[]).unwrap();
        same.create_if_absent(&[]).unwrap();
        other.create_if_absent(&final_lanes).unwrap();
        assert_eq!(open_file().lanes, Some(Vec::new()));
        other.correct_lanes(&final_lanes).unwrap();
        assert_eq!(open_file().lanes, Some(final_lanes));
    }
}
