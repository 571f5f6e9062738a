//! Restores the archive and awards of a fixture onto an empty disk, from peers that may lie.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Instant;

use tally_protocol::encoding::encode;
use tally_protocol::key_file::read_key_file;
use tally_protocol::{Certificate, Checkpoint};
use tally_replica::{ArchivePlan, StoredOutcomes};

use super::*;
use crate::storage::PlanScope;
use crossbeam_channel::unbounded;
use tally_backfill::Store;
use tally_backfill::protocol::{ArchiveState, Query, Reply, Request};
use tally_protocol::{Committee, RoundId, SigningKey, Timestamp};

const ROUND: RoundId = RoundId(1);
const CENTURY: Duration = Duration::from_secs(100 * 365 * 86_400);

const TIMEOUT: Duration = Duration::from_secs(120);

#[track_caller]
fn wait_until(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "backfill does not finish");
        std::thread::sleep(Duration::from_millis(5));
    }
}

fn copy_directory(source: &Path, target: &Path) {
    let mut command = std::process::Command::new("cp");
    assert!(
        command
            .arg("-r")
            .args([source, target])
            .status()
            .unwrap()
            .success()
    );
}

fn open_inventory(root: &Path, committee: &Committee, identity: &SigningKey) -> Arc<Inventory> {
    let storage = Storage::open(&root.join("keys"), &root.join("data"), committee, identity);
    Arc::new(Inventory::new(
        Arc::new(storage.unwrap()),
        committee.clone(),
        identity.clone(),
        CENTURY,
    ))
}

/// Opens the fixture of 0.3.0 and an empty node with its identity, both below `root`.
fn open_source_and_empty_target(root: &Path) -> (Arc<Inventory>, Arc<Inventory>) {
    let source = open_fixture("0.3.0", &root.join("source"));
    source.inspect_round(ROUND);
    let target = open_inventory(root, &source.committee, source.identity.as_ref().unwrap());
    (source, target)
}

/// Opens a copy at `root` of the fixture of `version`.
fn open_fixture(version: &str, root: &Path) -> Arc<Inventory> {
    copy_directory(
        &Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("../../fixtures")
            .join(version),
        root,
    );
    std::fs::set_permissions(root.join("keys/identity"), PermissionsExt::from_mode(0o600)).unwrap();
    let committee =
        Committee::from_toml(&std::fs::read_to_string(root.join("committee.toml")).unwrap());
    open_inventory(
        root,
        &committee.unwrap(),
        &read_key_file(&root.join("keys/identity")).unwrap(),
    )
}

/// Starts the backfill of `target`, whose peers all answer from `source` through `alter_reply`.
fn start_backfill(
    source: Arc<Inventory>,
    target: &Arc<Inventory>,
    alter_reply: impl Fn(&mut Reply) + Send + Sync + 'static,
) -> Arc<Backfill> {
    start_delayed_backfill(source, target, |_| Duration::ZERO, alter_reply)
}

/// Does the same, and delivers each reply after the time that `get_delay` returns.
fn start_delayed_backfill(
    source: Arc<Inventory>,
    target: &Arc<Inventory>,
    get_delay: impl Fn(&Reply) -> Duration + Send + Sync + 'static,
    alter_reply: impl Fn(&mut Reply) + Send + Sync + 'static,
) -> Arc<Backfill> {
    let receiver = Arc::new(OnceLock::<std::sync::Weak<Backfill>>::new());
    let send_message = {
        let receiver = receiver.clone();
        move |peers: NodeSet, message| {
            let Message::BackfillRequest(bytes) = message else {
                panic!("nobody sends the target a request")
            };
            let request: Request = borsh::from_slice(&bytes).unwrap();
            for peer in peers.iter() {
                let mut reply = Server::default().answer_request(&source, &request);
                alter_reply(&mut reply);
                let delay = get_delay(&reply);
                let (receiver, bytes) = (receiver.clone(), encode(&(request.nonce, reply)));
                let deliver_reply = move || {
                    if let Some(backfill) = receiver.wait().upgrade() {
                        backfill.handle_reply(peer, bytes);
                    }
                };
                if !delay.is_zero() {
                    std::thread::spawn(move || {
                        std::thread::sleep(delay);
                        deliver_reply();
                    });
                } else {
                    deliver_reply();
                }
            }
        }
    };
    let node = target
        .committee
        .find_node(&target.identity.clone().unwrap().public_key())
        .unwrap();
    let backfill = Arc::new(
        Backfill::start(target, node, 2, &Arc::default(), Arc::new(send_message)).unwrap(),
    );
    receiver.set(Arc::downgrade(&backfill)).unwrap();
    backfill
}

/// Runs backfill until it settles, while all peers answer from the fixture through `alter_reply`.
/// Returns the final state, and whether the plan, and whether the standings with their notices, equal
/// the fixture's.
fn run_backfill(
    version: &str,
    alter_reply: impl Fn(&mut Reply) + Send + Sync + 'static,
) -> (ArchiveState, bool, bool) {
    run_backfill_without(None, version, alter_reply)
}

/// Does the same, and if there is a `lost_file`, starts from the fixture's data without that file of the round.
fn run_backfill_without(
    lost_file: Option<&str>,
    version: &str,
    alter_reply: impl Fn(&mut Reply) + Send + Sync + 'static,
) -> (ArchiveState, bool, bool) {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().join("fixture");
    let source = open_fixture(version, &root);
    if let Some(name) = lost_file {
        copy_directory(&root.join("data"), directory.path());
        std::fs::remove_file(directory.path().join("data/round-1").join(name)).unwrap();
    }
    let (committee, identity) = (source.committee.clone(), source.identity.clone().unwrap());
    let target = open_inventory(directory.path(), &committee, &identity);
    source.inspect_round(ROUND);
    let (expected_plan, checkpoint) = source
        .storage
        .read_final_plan(ROUND, PlanScope::Whole)
        .unwrap()
        .unwrap();
    target
        .storage
        .end_round(checkpoint, crate::get_wall_time())
        .unwrap();

    let _backfill = start_backfill(source, &target, alter_reply);
    wait_until(|| target.find_pending().is_none());
    let restored = target
        .storage
        .open_ended_round(ROUND, PlanScope::Whole)
        .unwrap();
    if let Some(stored) = restored.as_ref().filter(|_| lost_file.is_some()) {
        wait_until(|| StoredOutcomes::load(&*stored.files, &stored.plan).is_some());
    }
    let read_standings = |root: &Path| std::fs::read(root.join("data/round-1/standings")).ok();
    (
        target.get_state(ROUND).unwrap(),
        restored.is_some_and(|stored| stored.plan == expected_plan),
        target.storage.has_awards(ROUND)
            && read_standings(directory.path()) == read_standings(&root),
    )
}

#[test]
fn plans_that_fail_the_audit_and_forged_batches_are_discarded() {
    let plan_count = Arc::new(AtomicUsize::new(0));
    let counter = plan_count.clone();
    let (_, is_restored, _) = run_backfill("0.1.0", move |reply| match reply {
        Reply::Plan(bytes) => {
            let (mut plan, checkpoint): (ArchivePlan, Certificate<Checkpoint>) =
                borsh::from_slice(bytes).unwrap();
            if plan.records.is_empty() {
                // These are only the documents.
                return;
            }
            match counter.fetch_add(1, Ordering::Relaxed) {
                0 => _ = plan.bids.pop(),
                1 => plan.declaration_batches.clear(),
                _ => {}
            }
            *bytes = encode(&(plan, checkpoint));
        }
        Reply::Batches(batches) if counter.load(Ordering::Relaxed) == 3 => {
            *batches[0].last_mut().unwrap() ^= 1
        }
        _ => {}
    });
    assert!(is_restored);
    assert_eq!(plan_count.load(Ordering::Relaxed), 4);
}

#[test]
fn lost_outcomes_are_restored_without_a_transfer_of_the_archive() {
    let (_, is_restored, _) = run_backfill_without(Some("outcomes"), "0.3.0", |reply| {
        assert!(!matches!(reply, Reply::Plan(_) | Reply::Batches(_)));
    });
    assert!(is_restored);
}

/// From seed 36002437. Every other reply ends early, as that of a peer which lacks a certificate.
#[test]
fn outcomes_are_combined_from_peers_that_each_have_only_some() {
    let reply_count = AtomicUsize::new(0);
    let (_, is_restored, _) = run_backfill_without(Some("outcomes"), "0.3.0", move |reply| {
        if let Reply::Outcomes(blocks) = reply {
            blocks.truncate(1 - reply_count.fetch_add(1, Ordering::Relaxed) % 2);
        }
    });
    assert!(is_restored);
}

#[test]
fn archive_that_no_peer_has_is_lost_or_expired() {
    for (peer_state, expected) in [
        (ArchiveState::Missing, ArchiveState::Lost),
        (ArchiveState::Expired, ArchiveState::Expired),
    ] {
        assert_eq!(
            run_backfill("0.1.0", move |reply| if let Reply::Report(report) = reply {
                report.archive = peer_state
            }),
            (expected, false, false)
        );
    }
}

#[test]
fn forged_or_incomplete_awards_of_an_expired_round_are_discarded() {
    let (fault_count, has_valid_openings) = (AtomicUsize::new(0), Arc::new(AtomicBool::new(false)));
    let flag = has_valid_openings.clone();
    let result = run_backfill("0.2.0", move |reply| {
        match (reply, fault_count.load(Ordering::Relaxed)) {
            (Reply::Report(report), _) => return report.archive = ArchiveState::Expired,
            (Reply::Plan(bytes), 0) => {
                let (mut plan, checkpoint): (ArchivePlan, Certificate<Checkpoint>) =
                    borsh::from_slice(bytes).unwrap();
                let list = &mut plan.declarations.as_mut().unwrap().list;
                Arc::make_mut(list.as_mut().unwrap()).lanes[0].supply += 1;
                *bytes = encode(&(plan, checkpoint));
            }
            (Reply::Notices(notices), 1) => notices[0].statement.sealed[0] ^= 1,
            (Reply::Notices(notices), 2) => _ = notices.pop(),
            (Reply::Openings(body), 4) => *body.last_mut().unwrap() ^= 1,
            // These valid openings follow the incomplete notices.
            (Reply::Openings(_), 3) => {}
            (Reply::Openings(_), _) => return flag.store(true, Ordering::Relaxed),
            _ => return,
        }
        fault_count.fetch_add(1, Ordering::Relaxed);
    });
    assert_eq!(result, (ArchiveState::Expired, false, true));
    assert!(has_valid_openings.load(Ordering::Relaxed));
}

#[test]
fn documents_do_not_replace_a_plan_that_cannot_be_read() {
    let directory = tempfile::tempdir().unwrap();
    let [source, target] =
        ["source", "target"].map(|name| open_fixture("0.3.0", &directory.path().join(name)));
    source.inspect_round(ROUND);
    let path = directory.path().join("target/data/round-1/archive-plan");
    for path in [&path, &path.with_file_name("lane-openings")] {
        std::fs::remove_file(path).unwrap();
    }
    // Opening this fails with another error than "not found".
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let (sender, plans) = unbounded();
    let _backfill = start_backfill(source, &target, move |reply| match reply {
        Reply::Report(report) => report.archive = ArchiveState::Missing,
        Reply::Plan(_) => _ = sender.send(()),
        _ => {}
    });
    // A second transfer shows that the first has failed.
    (0..2).for_each(|_| plans.recv_timeout(TIMEOUT).unwrap());
    assert!(path.is_symlink());
    assert_eq!(target.list_missing(), [ROUND]);
}

#[test]
fn damaged_list_of_declarations_leaves_the_head_readable_and_is_restored() {
    let directory = tempfile::tempdir().unwrap();
    let [source, target] =
        ["source", "target"].map(|name| open_fixture("0.3.0", &directory.path().join(name)));
    let read_plan = |scope| target.storage.read_archive_plan(ROUND, scope).unwrap();
    let mut plan = read_plan(PlanScope::Whole).unwrap();
    let (round, _) = target.storage.read_declared_round(ROUND).unwrap();
    let declarations = plan.declarations.as_mut().unwrap();
    declarations.totals = declarations.list_totals(&round);
    for inventory in [&source, &target] {
        inventory.storage.store_plan(ROUND, &plan).unwrap();
    }
    source.inspect_round(ROUND);
    let path = directory.path().join("target/data/round-1/archive-plan");
    let mut bytes = std::fs::read(&path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    std::fs::write(path, bytes).unwrap();
    assert!(read_plan(PlanScope::Head).unwrap().lacks_declaration_list());
    assert!(read_plan(PlanScope::Whole).is_none());

    let _backfill = start_backfill(source, &target, |_| {});
    wait_until(|| read_plan(PlanScope::Whole).as_ref() == Some(&plan));
}

#[test]
fn torn_notice_is_not_published() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().join("fixture");
    let storage = &open_fixture("0.3.0", &root).storage;
    let open_store = || storage.open_award_store(ROUND).unwrap().unwrap();
    let body = storage.read_openings(ROUND).unwrap().unwrap();
    let read_notice = |index| {
        open_store()
            .read_notice(tally_protocol::CarrierIndex(index))
            .unwrap()
    };
    let (sealed, _) = (0..open_store().carrier_count)
        .find_map(read_notice)
        .unwrap();
    let path = root.join("data/round-1/standings");
    let mut bytes = std::fs::read(&path).unwrap();
    let offset = bytes
        .windows(sealed.len())
        .position(|part| part == sealed)
        .unwrap();
    bytes[offset..offset + sealed.len()].fill(0);
    std::fs::write(&path, bytes).unwrap();
    std::fs::remove_file(path.with_file_name("lane-openings")).unwrap();
    assert!(open_store().publish_openings(&body).unwrap().is_err());
}

/// After a failed sync, the page cache has notices that are not on the disk, and a sync writes nothing.
#[test]
fn notices_that_were_not_published_are_written_again() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().join("fixture");
    let storage = &open_fixture("0.3.0", &root).storage;
    let body = storage.read_openings(ROUND).unwrap().unwrap();
    std::fs::remove_file(root.join("data/round-1/lane-openings")).unwrap();
    let file = std::fs::File::open(root.join("data/round-1/standings")).unwrap();
    file.set_modified(std::time::UNIX_EPOCH).unwrap();
    let store = storage.open_award_store(ROUND).unwrap().unwrap();
    store.publish_openings(&body).unwrap().unwrap();
    assert!(file.metadata().unwrap().modified().unwrap() > std::time::UNIX_EPOCH);
}

#[test]
fn archive_within_the_own_period_is_restored_after_peers_have_called_it_expired() {
    let directory = tempfile::tempdir().unwrap();
    let (source, target) = open_source_and_empty_target(directory.path());
    let checkpoint = source.storage.get_checkpoint(ROUND).unwrap();
    (target.storage.end_round(checkpoint, crate::get_wall_time())).unwrap();
    let observed = target.clone();
    let _backfill = start_backfill(source, &target, move |reply| match reply {
        Reply::Report(report) if !observed.is_expired(ROUND) => {
            report.archive = ArchiveState::Expired
        }
        Reply::Batches(_) => assert!(
            observed
                .find_pending()
                .is_some_and(|part| part.contains("archive"))
        ),
        _ => {}
    });
    wait_until(|| matches!(target.get_state(ROUND), Some(ArchiveState::Complete { .. })));
}

#[test]
fn awards_of_a_round_that_ended_after_the_last_pass_are_pending() {
    let directory = tempfile::tempdir().unwrap();
    let (source, target) = open_source_and_empty_target(directory.path());
    let checkpoint = source.storage.get_checkpoint(ROUND).unwrap();
    let (observed, (sender, pending_parts)) = (target.clone(), unbounded());
    let _backfill = start_backfill(source, &target, move |reply| {
        if matches!(reply, Reply::Awarded(_)) {
            _ = sender.send(Some(observed.find_pending()));
        } else if matches!(reply, Reply::Openings(_)) {
            _ = sender.send(None);
        }
    });
    wait_until(|| target.find_pending().is_none());
    (target.storage.end_round(checkpoint, crate::get_wall_time())).unwrap();
    while let Some(pending) = pending_parts.recv_timeout(TIMEOUT).unwrap() {
        assert!(pending.is_some());
    }
}

#[test]
fn plan_limit_grows_only_with_the_certified_bids() {
    let directory = tempfile::tempdir().unwrap();
    let source = open_fixture("0.3.0", &directory.path().join("source"));
    let (mut plan, _) = source
        .storage
        .read_final_plan(ROUND, PlanScope::Whole)
        .unwrap()
        .unwrap();
    let get_limit = |plan: &ArchivePlan| {
        tally_backfill::compute_max_plan_size(&source.committee, &encode(plan))
    };
    assert!(get_limit(&plan).unwrap() > 256 << 20);
    Arc::make_mut(plan.result.as_mut().unwrap()).lanes[0]
        .bids
        .bid_count += 1;
    assert!(get_limit(&plan).is_err());
}

#[test]
fn read_error_does_not_make_an_exported_and_expired_archive_missing() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().join("fixture");
    let mut inventory = Arc::into_inner(open_fixture("0.3.0", &root)).unwrap();
    inventory.retention_period = Duration::ZERO;
    let (round, mut checkpoint) = (RoundId(2), inventory.storage.get_checkpoint(ROUND).unwrap());
    checkpoint.statement.round = round;
    inventory
        .storage
        .end_round(checkpoint, Timestamp(0))
        .unwrap();
    inventory.storage.mark_exported(round, "elsewhere").unwrap();
    let path = root.join("data/round-2/archive-plan");
    std::fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    inventory.inspect_round(round);
    assert!(inventory.is_expired(round));
}

#[test]
fn complete_lists_of_a_weak_quorum_complete_the_outcomes() {
    let directory = tempfile::tempdir().unwrap();
    let [source, target] =
        ["source", "target"].map(|name| open_fixture("0.3.0", &directory.path().join(name)));
    let stored = source
        .storage
        .open_ended_round(ROUND, PlanScope::Whole)
        .unwrap()
        .unwrap();
    let write = tally_replica::OutcomeMerger::load(&*stored.files, &stored.plan).mark_complete();
    stored.files.cache.write(write).unwrap();
    source.inspect_round(ROUND);
    std::fs::remove_file(directory.path().join("target/data/round-1/commits")).unwrap();
    // Among seven nodes with a threshold of 5, three peers have the round.
    let mut target = Arc::into_inner(target).unwrap();
    let mut file = crate::test_support::create_committee(&[1, 2, 3, 4, 5, 6, 7], 1)
        .file()
        .clone();
    (file.threshold, file.members[0].public_key) =
        (5, target.identity.clone().unwrap().public_key());
    target.committee = Committee::new(file).unwrap();
    let (target, reply_count) = (Arc::new(target), AtomicUsize::new(0));
    let _backfill = start_backfill(source, &target, move |reply| match reply {
        Reply::Report(report) if reply_count.fetch_add(1, Ordering::Relaxed) % 2 == 1 => {
            report.summary.outcomes = None
        }
        _ => {}
    });
    wait_until(|| target.find_pending().is_none());
    let request = Request {
        nonce: 0,
        round: ROUND,
        query: Query::Report,
    };
    let Reply::Report(report) = Server::default().answer_request(&target, &request) else {
        panic!("the reply is no report");
    };
    assert!(report.summary.outcomes.unwrap().is_complete);
}

#[test]
fn archive_is_restored_with_a_round_trip_time_of_eight_seconds() {
    let directory = tempfile::tempdir().unwrap();
    let (source, target) = open_source_and_empty_target(directory.path());
    let checkpoint = source.storage.get_checkpoint(ROUND).unwrap();
    (target.storage.end_round(checkpoint, crate::get_wall_time())).unwrap();
    let round_trip = Duration::from_secs(8);
    *target.round_trip.lock() = round_trip;
    let get_delay = move |reply: &Reply| match reply {
        Reply::Report(_) => round_trip,
        _ => Duration::ZERO,
    };
    let _backfill = start_delayed_backfill(source, &target, get_delay, |_| {});
    wait_until(|| matches!(target.get_state(ROUND), Some(ArchiveState::Complete { .. })));
}

/// In the fixture, the node has stored the whole plan of round 1, and only the manifest of round 2.
#[test]
fn node_that_may_have_signed_a_checkpoint_declares_no_abandonment() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().join("fixture");
    let inventory = open_fixture("0.3.0", &root);
    let (mut file, identity) = (
        inventory.committee.file().clone(),
        inventory.identity.clone().unwrap(),
    );
    drop(inventory);
    for name in ["data/checkpoints", "keys/last-checkpoint"] {
        std::fs::remove_file(root.join(name)).unwrap();
    }
    file.first_round = RoundId(3);
    let successor = open_inventory(&root, &Committee::new(file).unwrap(), &identity);
    let states = [1, 2].map(RoundId).map(|round| {
        (successor.storage.declare_abandonment(round, Timestamp(0))).unwrap();
        successor.storage.get_abandonment(round)
    });
    assert_eq!(states, [None, Some(tally_backfill::Abandonment::Declared)]);
}

#[test]
fn deleted_archive_stays_expired_after_the_period_is_raised() {
    let directory = tempfile::tempdir().unwrap();
    let inventory = open_fixture("0.3.0", &directory.path().join("fixture"));
    let storage = &inventory.storage;
    storage.mark_exported(ROUND, "elsewhere").unwrap();
    let deletion = storage.delete_expired_rounds(Duration::ZERO, Timestamp(0) + CENTURY);
    assert!(deletion.unwrap());
    inventory.inspect_round(ROUND);
    assert_eq!(inventory.get_state(ROUND), Some(ArchiveState::Expired));
}

/// Returns a source with the fixture's round, and a target that has only its checkpoint.
fn create_source_and_target(root: &Path) -> [Arc<Inventory>; 2] {
    let source = open_fixture("0.3.0", &root.join("source"));
    source.inspect_round(ROUND);
    let target = open_inventory(root, &source.committee, &source.identity.clone().unwrap());
    let checkpoint = source.storage.get_checkpoint(ROUND).unwrap();
    (target.storage.end_round(checkpoint, crate::get_wall_time())).unwrap();
    [source, target]
}

#[test]
fn part_of_a_round_that_a_weak_quorum_has_deleted_is_deleted() {
    let directory = tempfile::tempdir().unwrap();
    let [source, target] =
        ["source", "target"].map(|name| open_fixture("0.3.0", &directory.path().join(name)));
    source.inspect_round(ROUND);
    std::fs::remove_file(directory.path().join("target/data/round-1/archive-plan")).unwrap();
    let has_bids_after = |period| {
        let storage = &target.storage;
        (storage.delete_expired_rounds(period, crate::get_wall_time())).unwrap();
        storage.has_batches(ROUND).unwrap()
    };
    target.storage.mark_expired(ROUND, false).unwrap();
    assert!(has_bids_after(Duration::ZERO));
    target.storage.unmark_expired(ROUND).unwrap();
    let _backfill = start_backfill(source, &target, |reply| {
        if let Reply::Report(report) = reply {
            report.archive = ArchiveState::Expired;
        }
    });
    wait_until(|| target.is_expired(ROUND));
    assert_eq!([CENTURY, Duration::ZERO].map(has_bids_after), [true, false]);
}

/// Release 0.3.0 left no marker when it deleted a round.
#[test]
fn exported_archive_that_no_peer_has_is_expired_within_the_period() {
    let directory = tempfile::tempdir().unwrap();
    let [source, target] = create_source_and_target(directory.path());
    target.storage.mark_exported(ROUND, "elsewhere").unwrap();
    let _backfill = start_backfill(source, &target, |reply| {
        if let Reply::Report(report) = reply {
            report.archive = ArchiveState::Missing;
        }
    });
    wait_until(|| target.find_pending().is_none());
    assert_eq!(target.get_state(ROUND), Some(ArchiveState::Expired));
}

#[test]
fn lost_archive_is_restored_from_peers_beyond_the_round_trip_time_of_a_quorum() {
    let directory = tempfile::tempdir().unwrap();
    let [source, target] = create_source_and_target(directory.path());
    let round_trip = Duration::from_secs(3);
    *target.max_round_trip.lock() = round_trip;
    let observed = target.clone();
    // Near peers without the archive answer until it counts as lost. Only distant ones have it.
    let get_delay = move |reply: &Reply| match reply {
        Reply::Report(report) if matches!(report.archive, ArchiveState::Complete { .. }) => {
            round_trip
        }
        _ => Duration::ZERO,
    };
    let has_been_lost = AtomicBool::new(false);
    let _backfill = start_delayed_backfill(source, &target, get_delay, move |reply| {
        let is_lost = observed.get_state(ROUND) == Some(ArchiveState::Lost);
        if !(has_been_lost.fetch_or(is_lost, Ordering::Relaxed) || is_lost)
            && let Reply::Report(report) = reply
        {
            report.archive = ArchiveState::Missing;
        }
    });
    wait_until(|| matches!(target.get_state(ROUND), Some(ArchiveState::Complete { .. })));
}

/// Drops the replies of two passes that `is_lost` selects, and checks that `target` has a pending part
/// until later ones arrive. Returns once it has none.
fn run_backfill_with_lost_replies(
    source: Arc<Inventory>,
    target: &Arc<Inventory>,
    is_lost: impl Fn(&Reply) -> bool + Send + Sync + 'static,
    alter_reply: impl Fn(&mut Reply) + Send + Sync + 'static,
) {
    let lost_count = 2 * (target.committee.node_count() - 1);
    let (observed, (sender, pending_parts)) = (target.clone(), unbounded());
    let reply_count = AtomicUsize::new(0);
    let get_delay = move |reply: &Reply| {
        if !is_lost(reply) {
            return Duration::ZERO;
        }
        _ = sender.send(observed.find_pending());
        match reply_count.fetch_add(1, Ordering::Relaxed) < lost_count {
            true => TIMEOUT,
            false => Duration::ZERO,
        }
    };
    let _backfill = start_delayed_backfill(source, target, get_delay, alter_reply);
    for index in 0..=lost_count {
        let pending = pending_parts.recv_timeout(TIMEOUT).unwrap();
        assert!(pending.is_some(), "ready after {index} lost replies");
    }
    wait_until(|| target.find_pending().is_none());
}

#[test]
fn lost_summaries_keep_the_ending_of_an_expired_round_pending() {
    let directory = tempfile::tempdir().unwrap();
    let [source, target] = create_source_and_target(directory.path());
    source.storage.mark_exported(ROUND, "elsewhere").unwrap();
    let deletion = (source.storage).delete_expired_rounds(Duration::ZERO, Timestamp(0) + CENTURY);
    assert!(deletion.unwrap());
    source.reinspect_round(ROUND);
    let is_lost =
        |reply: &Reply| matches!(reply, Reply::Report(report) if report.summary.has_ending);
    run_backfill_with_lost_replies(source, &target, is_lost, |_| {});
    assert!(target.storage.read_ending(ROUND).unwrap().is_some());
}

#[test]
fn lost_replies_keep_the_selection_of_an_unawarded_round_pending() {
    let directory = tempfile::tempdir().unwrap();
    let [source, target] = create_source_and_target(directory.path());
    std::fs::remove_file(directory.path().join("source/data/round-1/lane-openings")).unwrap();
    let is_lost = |reply: &Reply| matches!(reply, Reply::Selection(_));
    run_backfill_with_lost_replies(source, &target, is_lost, |_| {});
}

#[test]
fn failed_transfer_keeps_the_documents_pending() {
    let directory = tempfile::tempdir().unwrap();
    let [source, target] = create_source_and_target(directory.path());
    std::fs::remove_file(directory.path().join("source/data/round-1/lane-openings")).unwrap();
    let (observed, (sender, pending_parts)) = (target.clone(), unbounded());
    let _backfill = start_backfill(source, &target, move |reply| match reply {
        Reply::Report(report) => report.archive = ArchiveState::Expired,
        Reply::Plan(bytes) => {
            _ = sender.send(observed.find_pending());
            bytes.clear();
        }
        _ => {}
    });
    // The fourth transfer is the first of the second pass.
    for index in 0..4 {
        let pending = pending_parts.recv_timeout(TIMEOUT).unwrap();
        assert!(pending.is_some(), "ready after {index} failed transfers");
    }
}

/// In the fixture, the node has only the manifest of round 2.
#[test]
fn lost_replies_keep_the_manifest_of_an_abandoned_round_pending() {
    let (directory, round) = (tempfile::tempdir().unwrap(), RoundId(2));
    let roots = ["source", "target"].map(|name| directory.path().join(name));
    let [source, target] = roots.each_ref().map(|root| {
        let inventory = open_fixture("0.3.0", root);
        let (mut file, identity) = (
            inventory.committee.file().clone(),
            inventory.identity.clone().unwrap(),
        );
        drop(inventory);
        file.first_round = RoundId(3);
        open_inventory(root, &Committee::new(file).unwrap(), &identity)
    });
    let state = tally_backfill::Abandonment::Confirmed;
    (source.storage.store_abandonment(round, state, Timestamp(0))).unwrap();
    source.list_rounds().for_each(|id| source.inspect_round(id));
    std::fs::remove_dir_all(roots[1].join("data/round-2")).unwrap();
    let is_lost = |reply: &Reply| matches!(reply, Reply::Report(report) if report.abandonment.state.is_some());
    let (observed, plan_count) = (target.clone(), AtomicUsize::new(0));
    run_backfill_with_lost_replies(source, &target, is_lost, move |reply| {
        // Each peer's first transfer fails.
        if let Reply::Plan(bytes) = reply
            && observed.storage.is_abandoned(round)
            && plan_count.fetch_add(1, Ordering::Relaxed) < 3
        {
            bytes.clear();
        }
    });
    assert!(
        target
            .storage
            .read_archive_plan(round, PlanScope::Whole)
            .unwrap()
            .is_some()
    );
}
