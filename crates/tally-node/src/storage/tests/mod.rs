mod caches;
mod slots;

use std::cell::RefCell;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::time::Duration;

use bytes::Bytes;
use prometheus_client::metrics::histogram::Histogram;
use proptest::collection::vec;
use proptest::prelude::*;
use tally_protocol::{Conclusion, Digest};
use tally_replica::{Batch, BatchId, BatchSource, Write};
use tempfile::TempDir;

use super::record::{BLOCK_SIZE, HEADER_SIZE, Header};
use super::*;
use crate::test_support::{create_batch, create_committee, create_key};

struct Disk(TempDir);

impl Disk {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn open_as(&self, key_number: u8, committee: &Committee) -> Result<Storage> {
        Storage::open(
            &self.get_path("keys"),
            &self.get_path("data"),
            committee,
            &create_key(key_number),
        )
    }

    fn open_storage(&self) -> Storage {
        self.open_as(1, &create_committee(&[1, 2, 3], 1)).unwrap()
    }

    fn open_round(&self) -> OpenRound {
        self.open_storage().open_round().unwrap()
    }

    fn open_file(&self, name: &str) -> File {
        files::open_or_create(&self.get_path(name)).unwrap()
    }

    fn flip_byte(&self, name: &str, offset: u64) {
        let (file, mut byte) = (self.open_file(name), [0]);
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[!byte[0]], offset).unwrap();
    }

    /// Stores each of `groups` with one sync, in one run.
    fn store_batches(&self, groups: &[&[Arc<Batch>]]) {
        let mut store = self.open_round().data_store;
        for group in groups {
            write_group(&mut store, group.iter().cloned().map(Write::Batch));
        }
    }
}

const SEGMENT: &str = "data/round-1/batches-0";

fn write_group(store: &mut impl Store, writes: impl IntoIterator<Item = Write>) {
    writes
        .into_iter()
        .for_each(|write| store.apply(write).unwrap());
    store.sync().unwrap();
}

/// Returns batches whose records each fill one block, and the size of one record.
fn create_batches(count: u8) -> (Vec<Arc<Batch>>, u64) {
    let bid_size = BLOCK_SIZE - HEADER_SIZE - create_batch(&[]).bytes().len();
    let batches: Vec<_> = (0..count)
        .map(|index| create_batch(&vec![!index; bid_size]))
        .collect();
    let record_size = HEADER_SIZE + batches[0].bytes().len();
    (batches, record_size as u64)
}

fn get_ids(batches: &[Arc<Batch>], indices: &[usize]) -> Vec<BatchId> {
    indices.iter().map(|index| batches[*index].id()).collect()
}

fn create_checkpoint(round: u64) -> Certificate<Checkpoint> {
    let statement = Checkpoint {
        round: RoundId(round),
        conclusion: Conclusion::Cancelled(Digest([0; 32])),
    };
    Certificate {
        statement,
        signatures: Vec::new(),
    }
}

fn create_secrets(bytes: &[u8]) -> Write {
    Write::Secrets(bytes.to_vec().into())
}

fn get_error<T>(result: Result<T>) -> String {
    format!("{:#}", result.err().expect("expected an error"))
}

#[test]
fn every_kind_of_write_survives_a_restart() {
    let (disk, (batches, _)) = (Disk::new(), create_batches(2));
    let mut round = disk.open_round();
    let plan = encode_versioned(&ArchivePlan {
        records: get_ids(&batches, &[0]),
        ..ArchivePlan::default()
    });
    write_group(
        &mut round.data_store,
        [
            Write::Batch(batches[1].clone()),
            Write::Commit("a".into()),
            Write::Batch(batches[0].clone()),
            Write::ArchivePlan(vec![plan.clone().into()].into()),
            Write::Commit("b".into()),
        ],
    );
    write_group(
        &mut round.key_store,
        [
            Write::Votes("deleted".into()),
            Write::RotateVotes,
            Write::Votes("previous".into()),
            create_secrets(b"old"),
            Write::RotateVotes,
            Write::Votes("current".into()),
            create_secrets(b"new"),
        ],
    );

    let OpenRound {
        state,
        batches: index,
        ..
    } = disk.open_round();
    assert_eq!(state.batches, get_ids(&batches, &[1, 0]));
    assert_eq!(
        index.read_batch(&batches[0].id()).unwrap().bytes(),
        batches[0].bytes()
    );
    assert_eq!(state.commits, ["a", "b"]);
    assert_eq!(state.votes, ["previous", "current"]);
    assert_eq!(**state.secrets.unwrap(), *b"new");
    assert_eq!(
        encode_versioned(
            &disk
                .open_storage()
                .read_archive_plan(RoundId(1), PlanScope::Whole)
                .unwrap()
                .unwrap()
        ),
        plan
    );
    for (name, expected_mode) in [("keys/round-1", 0o700), ("keys/round-1/secrets-1", 0o600)] {
        assert_eq!(
            fs::metadata(disk.get_path(name))
                .unwrap()
                .permissions()
                .mode()
                & 0o777,
            expected_mode
        );
    }
}

#[test]
fn header_has_the_specified_bytes() {
    let file_tag = super::record::FileTag::from_path("keys/round-1/votes-0".as_ref());
    let header = Header::for_payload(b"vote", file_tag);
    let header = RecordCodec::new(&create_key(1)).encode_header(&header, 128);
    let text: String = header.iter().map(|byte| format!("{byte:02x}")).collect();
    let specification =
        include_str!("../../../../../docs/spec/storage.md").replace([' ', '\n'], "");
    assert!(
        specification.contains(&text),
        "docs/spec/storage.md lacks {text}"
    );
}

#[test]
fn torn_batches_are_never_reported_as_stored() {
    let (disk, (batches, record_size)) = (Disk::new(), create_batches(6));
    disk.store_batches(&[&batches[..1], &batches[1..5]]);
    // The last group lost a sector in the middle, and its end.
    disk.open_file(SEGMENT)
        .write_all_at(&[0; 512], 2 * record_size + 200)
        .unwrap();
    disk.open_file(SEGMENT)
        .set_len(5 * record_size - 1)
        .unwrap();
    assert_eq!(
        disk.open_round().state.batches,
        get_ids(&batches, &[0, 1, 3])
    );

    // Later syncs must not mark the torn records as synced.
    disk.store_batches(&[&batches[5..], &batches[4..5]]);
    assert_eq!(
        disk.open_round().state.batches,
        get_ids(&batches, &[0, 1, 3, 5, 4])
    );
}

#[test]
fn corrupt_header_loses_only_its_own_batch() {
    let (disk, (batches, record_size)) = (Disk::new(), create_batches(3));
    disk.store_batches(&[&batches[..2], &batches[2..]]);
    disk.flip_byte(SEGMENT, record_size + 5);
    assert_eq!(disk.open_round().state.batches, get_ids(&batches, &[0, 2]));
}

#[test]
fn corrupt_payload_is_unreadable_until_it_is_written_again() {
    let (disk, (batches, record_size)) = (Disk::new(), create_batches(2));
    disk.store_batches(&[&batches[..1], &batches[1..]]);
    let id = batches[0].id();
    for offset in HEADER_SIZE as u64..record_size {
        if offset < 200 || offset > record_size - 80 {
            disk.flip_byte(SEGMENT, offset);
            let batches = BatchIndex::load(
                &disk.get_path("data/round-1"),
                RecordCodec::new(&create_key(1)),
            );
            assert!(
                batches.unwrap().0.read_batch(&id).is_none(),
                "offset {offset}"
            );
            disk.flip_byte(SEGMENT, offset);
        }
    }
    disk.flip_byte(SEGMENT, 500);
    let mut round = disk.open_round();
    write_group(&mut round.data_store, [Write::Batch(batches[0].clone())]);
    assert!(round.batches.read_batch(&id).is_some());
    let round = disk.open_round();
    assert_eq!(round.state.batches, get_ids(&batches, &[0, 1]));
    assert!(round.batches.read_batch(&id).is_some());
}

#[test]
fn record_embedded_in_a_payload_is_not_found_after_damage() {
    let disk = Disk::new();
    write_group(
        &mut disk.open_round().data_store,
        [Write::Commit("first".into())],
    );
    let copy = fs::read(disk.get_path("data/round-1/commits")).unwrap()[..HEADER_SIZE + 5].to_vec();
    write_group(
        &mut disk.open_round().data_store,
        [Write::Commit(copy.into()), Write::Commit("last".into())],
    );
    disk.flip_byte("data/round-1/commits", BLOCK_SIZE as u64);
    assert_eq!(disk.open_round().state.commits, ["first", "last"]);
}

/// Writing to `/dev/full` fails as on a full disk. `/dev/null` takes writes, but cannot be synced.
#[cfg(target_os = "linux")]
#[test]
fn failed_write_or_sync_is_never_reported_as_synced() {
    fn run_to_failure(store: impl Store, write: Write) -> String {
        let (sender, writes) = crossbeam_channel::unbounded();
        sender.send(write).unwrap();
        drop(sender);
        get_error(run_writer(store, &writes, &Histogram::new([1.0]), |_| {
            panic!("reported a sync")
        }))
    }
    for (device, expected) in [
        ("/dev/full", "No space left on device"),
        ("/dev/null", "cannot sync"),
    ] {
        let open_device = || File::options().write(true).open(device).unwrap();
        let (disk, (batches, _)) = (Disk::new(), create_batches(2));
        let mut round = disk.open_round();
        write_group(&mut round.data_store, [Write::Batch(batches[0].clone())]);
        round
            .data_store
            .batches
            .segment
            .as_mut()
            .unwrap()
            .appender
            .file = open_device();
        let error = run_to_failure(round.data_store, Write::Batch(batches[1].clone()));
        assert!(
            error.contains(expected) && error.contains("batches-0"),
            "{error}"
        );

        round.key_store.votes.file = open_device();
        let error = run_to_failure(round.key_store, Write::Votes("vote".into()));
        assert!(
            error.contains(expected) && error.contains("votes-0"),
            "{error}"
        );
    }
}

/// SIGKILL keeps the page cache, so no test on node processes notices a missing sync.
#[cfg(target_os = "linux")]
#[test]
fn every_log_of_the_data_directory_is_synced() {
    let bytes = || Bytes::from("record");
    let plan = || Write::ArchivePlan(vec![bytes()].into());
    for (name, write) in [
        ("commits", Write::Commit(bytes())),
        ("uptime", Write::Uptime(bytes())),
        ("omissions", Write::Omissions(bytes())),
        ("announcements", Write::Announcements(bytes())),
        ("outcomes", plan()),
        ("certificates", plan()),
    ] {
        let disk = Disk::new();
        let mut round = disk.open_round();
        let (store, device) = (&mut round.data_store, Path::new("/dev/null"));
        let open_device = || File::options().write(true).open(device).unwrap();
        match name {
            "commits" => store.commits.log.file = open_device(),
            "uptime" => store.uptimes.file = open_device(),
            "omissions" => store.omissions.file = open_device(),
            "announcements" => store.announcements.file = open_device(),
            _ => {
                drop(round);
                let path = disk.get_path("data/round-1").join(name);
                _ = fs::remove_file(&path);
                std::os::unix::fs::symlink(device, path).unwrap();
                round = disk.open_round();
            }
        }
        (round.cache).queue_write(tally_replica::CacheWrite::Outcomes(bytes()));
        let store = &mut round.data_store;
        let error = get_error(store.apply(write).and_then(|()| store.sync()));
        assert!(
            error.contains("sync") && error.contains(name),
            "{name}: {error}"
        );
    }
}

#[test]
fn queued_writes_share_one_sync() {
    let (sender, writes) = crossbeam_channel::unbounded();
    (0..100).for_each(|_| sender.send(Write::Votes("vote".into())).unwrap());
    drop(sender);
    let (disk, counts) = (Disk::new(), RefCell::new(Vec::new()));
    let report = |count| counts.borrow_mut().push(count);
    run_writer(
        disk.open_round().key_store,
        &writes,
        &Histogram::new([1.0]),
        report,
    )
    .unwrap();
    assert_eq!(counts.into_inner(), [100]);
}

#[test]
fn replaced_secrets_are_overwritten_and_a_torn_replacement_is_ignored() {
    let disk = Disk::new();
    write_group(&mut disk.open_round().key_store, [create_secrets(b"first")]);
    fs::hard_link(
        disk.get_path("keys/round-1/secrets-0"),
        disk.get_path("link"),
    )
    .unwrap();
    write_group(
        &mut disk.open_round().key_store,
        [create_secrets(b"second")],
    );
    assert_eq!(
        fs::read(disk.get_path("link")).unwrap(),
        [0; HEADER_SIZE + 5]
    );

    let torn = &fs::read(disk.get_path("keys/round-1/secrets-1")).unwrap()[..HEADER_SIZE + 3];
    fs::write(disk.get_path("keys/round-1/secrets-2"), torn).unwrap();
    assert_eq!(**disk.open_round().state.secrets.unwrap(), *b"second");
    assert!(!disk.get_path("keys/round-1/secrets-2").exists());
}

#[test]
fn secrets_are_erased_after_a_crash_that_follows_the_checkpoint() {
    let disk = Disk::new();
    write_group(
        &mut disk.open_round().key_store,
        [create_secrets(b"share"), Write::Votes("vote".into())],
    );
    fs::hard_link(
        disk.get_path("keys/round-1/secrets-0"),
        disk.get_path("link"),
    )
    .unwrap();
    disk.open_storage()
        .end_round(create_checkpoint(1), Timestamp(0))
        .unwrap();

    let state = disk.open_round().state;
    assert_eq!(state.checkpoints, [create_checkpoint(1)]);
    assert!(state.secrets.is_none() && state.votes.is_empty());
    assert!(!disk.get_path("keys/round-1").exists());
    assert_eq!(
        fs::read(disk.get_path("link")).unwrap(),
        [0; HEADER_SIZE + 5]
    );
}

#[test]
fn ended_round_stays_ended_with_an_empty_data_directory() {
    let disk = Disk::new();
    disk.open_storage()
        .end_round(create_checkpoint(4), Timestamp(0))
        .unwrap();
    write_group(
        &mut disk.open_round().key_store,
        [create_secrets(b"round 5")],
    );
    fs::remove_dir_all(disk.get_path("data")).unwrap();

    let state = disk.open_round().state;
    assert_eq!(state.checkpoints, [create_checkpoint(4)]);
    assert_eq!(**state.secrets.unwrap(), *b"round 5");
}

#[test]
fn key_directory_without_the_last_checkpoint_gets_it_at_the_next_start() {
    let disk = Disk::new();
    disk.open_storage()
        .end_round(create_checkpoint(4), Timestamp(0))
        .unwrap();
    fs::remove_file(disk.get_path("keys/last-checkpoint")).unwrap();
    disk.open_storage()
        .end_round(create_checkpoint(2), Timestamp(0))
        .unwrap();
    assert_eq!(
        disk.open_round().state.checkpoints,
        [2, 4].map(create_checkpoint)
    );
    fs::remove_dir_all(disk.get_path("data")).unwrap();
    assert_eq!(disk.open_storage().get_current_round(), RoundId(5));
}

#[test]
fn directories_in_use_or_of_another_owner_are_refused() {
    let (disk, committee) = (Disk::new(), create_committee(&[1, 2, 3], 1));
    let storage = disk.open_storage();
    assert!(get_error(disk.open_as(1, &committee)).contains("in use by another node"));
    drop(storage);
    assert!(get_error(disk.open_as(2, &committee)).contains("belongs to the node with public key"));
    (disk
        .open_storage()
        .end_round(create_checkpoint(1), Timestamp(0)))
    .unwrap();
    drop(disk.open_round());
    assert!(
        get_error(disk.open_as(1, &create_committee(&[1, 2, 4], 1)))
            .contains("first_round of at least 2")
    );

    let path = disk.get_path("data/owner.toml");
    fs::write(
        &path,
        fs::read_to_string(&path)
            .unwrap()
            .replace("version = 1", "version = 2"),
    )
    .unwrap();
    assert!(get_error(disk.open_as(1, &committee)).contains("format version 2"));
}

#[test]
fn later_committee_starts_its_first_round_empty() {
    let disk = Disk::new();
    disk.open_storage()
        .end_round(create_checkpoint(2), Timestamp(0))
        .unwrap();
    let mut round = disk.open_round();
    write_group(
        &mut round.data_store,
        [Write::Commit("old committee".into())],
    );
    write_group(&mut round.key_store, [create_secrets(b"old committee")]);
    assert!(get_error(disk.open_as(1, &create_committee(&[1, 2, 4], 2))).contains("at least 3"));

    let storage = disk.open_as(1, &create_committee(&[4, 1, 2], 3)).unwrap();
    let state = storage.open_round().unwrap().state;
    assert_eq!(
        (storage.get_current_round(), state.checkpoints.len()),
        (RoundId(3), 1)
    );
    assert!(state.commits.is_empty() && state.secrets.is_none());
    write_group(
        &mut storage.open_round().unwrap().data_store,
        [Write::Commit("new committee".into())],
    );
    drop(storage);
    assert!(
        get_error(disk.open_as(1, &create_committee(&[1, 2, 3], 1)))
            .contains("belongs to committee")
    );
}

#[test]
fn later_committee_cannot_take_over_a_round_with_bids() {
    let (disk, (batches, _)) = (Disk::new(), create_batches(1));
    disk.open_storage()
        .end_round(create_checkpoint(1), Timestamp(0))
        .unwrap();
    disk.store_batches(&[&batches]);
    assert!(
        get_error(disk.open_as(1, &create_committee(&[1, 2, 4], 2)))
            .contains("has taken bids in round 2")
    );
    assert_eq!(disk.open_round().state.batches, get_ids(&batches, &[0]));
}

#[test]
fn retention_needs_both_the_period_and_an_export() {
    let (disk, (batches, record_size)) = (Disk::new(), create_batches(1));
    let segment_size = record_size.next_multiple_of(4096);
    for round in 1..=3 {
        disk.store_batches(&[&batches]);
        if round < 3 {
            disk.open_storage()
                .end_round(create_checkpoint(round), Timestamp(1000))
                .unwrap();
        }
    }
    let storage = disk.open_storage();
    let get_sizes_at = |time| -> Vec<u64> {
        storage
            .delete_expired_rounds(Duration::from_secs(1), Timestamp(time))
            .unwrap();
        storage
            .list_ended_rounds()
            .unwrap()
            .iter()
            .map(|round| round.batch_bytes)
            .collect()
    };
    assert_eq!(get_sizes_at(9000), [segment_size, segment_size]);
    storage.mark_exported(RoundId(2), "elsewhere").unwrap();
    storage.mark_exported(RoundId(3), "still running").unwrap();
    assert_eq!(get_sizes_at(1999), [segment_size, segment_size]);
    assert_eq!(get_sizes_at(2000), [segment_size, 0]);
    assert_eq!(storage.open_round().unwrap().state.batches.len(), 1);
}

#[test]
fn batch_that_is_unreadable_after_it_was_stored_again_fails_the_writer() {
    let (disk, (batches, _)) = (Disk::new(), create_batches(1));
    let mut store = disk.open_round().data_store;
    let write = || Write::Batch(batches[0].clone());
    write_group(&mut store, [write()]);
    write_group(&mut store, [write()]);
    let write_only = File::options().write(true).open(disk.get_path(SEGMENT));
    store.batches.segment.as_mut().unwrap().reader = Arc::new(write_only.unwrap());
    store.apply(write()).unwrap();
    assert!(get_error(store.sync()).contains("cannot read a batch that was just written"));
}

#[test]
fn committee_file_cannot_omit_a_committee_that_has_ended_a_round() {
    let (disk, first) = (Disk::new(), create_committee(&[1, 2, 3], 1));
    let second = create_committee(&[1, 2, 4], 2).continue_chain(&first);
    let storage = disk.open_as(1, &second).unwrap();
    storage
        .end_round(create_checkpoint(2), Timestamp(0))
        .unwrap();
    let check_third = |previous| {
        let third = create_committee(&[1, 2, 5], 3).continue_chain(previous);
        Storage::check_owner(
            [&disk.get_path("keys"), &disk.get_path("data")],
            &third,
            &create_key(1),
            None,
        )
    };
    assert!(get_error(check_third(&first)).contains("omits committee"));
    check_third(&second).unwrap();
}

#[test]
fn stored_chain_with_a_changed_digit_is_ignored() {
    let (disk, second) = (Disk::new(), create_committee(&[1, 2, 4], 5));
    drop(
        disk.open_as(1, &second.continue_chain(&create_committee(&[1, 2, 3], 1)))
            .unwrap(),
    );
    let read_earliest_round = || {
        Storage::read_chain(&disk.get_path("keys"), &second)
            .unwrap()
            .get_earliest_round()
    };
    assert_eq!(read_earliest_round(), RoundId(1));
    let path = disk.get_path("keys/committees.toml");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, text.replace("first_round = 1", "first_round = 3")).unwrap();
    assert_eq!(read_earliest_round(), RoundId(5));
}

#[test]
fn write_that_is_not_synced_becomes_a_stall() {
    let (disk, timer) = (Disk::new(), WriteTimer::default());
    let mut store = timer.wrap_store(disk.open_round().data_store);
    store.apply(Write::Commit("a".into())).unwrap();
    let has_stalled = (0..1200).any(|_| {
        std::thread::sleep(Duration::from_millis(100));
        timer.is_stalled()
    });
    store.sync().unwrap();
    assert!(has_stalled && !timer.is_stalled());
}

#[test]
fn torn_block_of_a_later_write_destroys_no_synced_record() {
    for has_restart in [false, true] {
        let (disk, batches) = (Disk::new(), [b"a", b"b"].map(|bid| create_batch(bid)));
        let store_group = |round: &mut OpenRound, index: usize| {
            let bytes = Bytes::from(index.to_string());
            write_group(
                &mut round.data_store,
                [
                    Write::Batch(batches[index].clone()),
                    Write::Commit(bytes.clone()),
                ],
            );
            write_group(&mut round.key_store, [Write::Votes(bytes)]);
        };
        let mut round = disk.open_round();
        store_group(&mut round, 0);
        let paths = [SEGMENT, "data/round-1/commits", "keys/round-1/votes-0"]
            .map(|name| disk.get_path(name));
        let synced = paths.clone().map(|path| fs::read(path).unwrap());
        if has_restart {
            round = disk.open_round();
        }
        store_group(&mut round, 1);
        for (path, synced) in paths.iter().zip(synced) {
            let mut bytes = fs::read(path).unwrap();
            let blocks = bytes.chunks_mut(BLOCK_SIZE).zip(synced.chunks(BLOCK_SIZE));
            blocks
                .filter(|(new, old)| new != old)
                .for_each(|(new, _)| new.fill(0xff));
            fs::write(path, bytes).unwrap();
        }
        let state = disk.open_round().state;
        assert!(state.batches.starts_with(&[batches[0].id()]));
        assert_eq!([state.commits, state.votes], [["0"], ["0"]]);
    }
}

/// After a crash, a file system without ordered data can expose a deleted file's blocks in a new one.
#[test]
fn blocks_of_another_file_are_no_records() {
    let disk = Disk::new();
    let mut round = disk.open_round();
    let batch = Write::Batch(create_batch(b"a"));
    write_group(&mut round.data_store, [batch, Write::Commit("b".into())]);
    let secrets = Write::Secrets(b"d".to_vec().into());
    write_group(&mut round.key_store, [Write::Votes("c".into()), secrets]);
    drop(round);
    let read_file = |name| fs::read(disk.get_path(name)).unwrap();
    let mut exposed_files = vec![
        ("data/round-2/batches-0", read_file(SEGMENT)),
        ("data/round-2/commits", read_file("data/round-1/commits")),
        ("keys/round-2/votes-0", read_file("keys/round-1/votes-0")),
        (
            "keys/round-2/secrets-0",
            read_file("keys/round-1/secrets-0"),
        ),
    ];
    let storage = disk.open_storage();
    (storage.end_round(create_checkpoint(1), Timestamp(0))).unwrap();
    drop(storage);
    exposed_files.push(("data/round-2/uptime", read_file("keys/last-checkpoint")));
    drop(disk.open_round());
    for (name, blocks) in exposed_files {
        fs::write(disk.get_path(name), blocks).unwrap();
    }
    let state = disk.open_round().state;
    let record_counts = [
        state.batches.len(),
        state.commits.len(),
        state.votes.len(),
        state.secrets.iter().len(),
        state.uptimes.len(),
    ];
    assert_eq!(record_counts, [0; 5]);
}

/// A successor's first round has the paths of the round that its predecessor had begun.
#[test]
fn blocks_of_a_replaced_committee_are_overwritten_before_they_are_freed() {
    let disk = Disk::new();
    let mut round = disk.open_round();
    write_group(&mut round.data_store, [Write::Commit("a".into())]);
    write_group(&mut round.key_store, [Write::Votes("b".into())]);
    drop(round);
    let files = ["data/round-1/commits", "keys/round-1/votes-0"]
        .map(|name| fs::File::open(disk.get_path(name)).unwrap());
    drop(disk.open_as(1, &create_committee(&[1, 2, 4], 1)).unwrap());
    for mut file in files {
        let mut bytes = Vec::new();
        std::io::Read::read_to_end(&mut file, &mut bytes).unwrap();
        assert!(!bytes.is_empty() && bytes.iter().all(|byte| *byte == 0));
    }
}

#[test]
fn records_stay_intact_in_moved_directories() {
    let disk = Disk::new();
    let storage = disk.open_storage();
    (storage.end_round(create_checkpoint(1), Timestamp(0))).unwrap();
    let mut round = storage.open_round().unwrap();
    write_group(&mut round.data_store, [Write::Commit("a".into())]);
    write_group(&mut round.key_store, [Write::Votes("b".into())]);
    let committee = storage.committee.clone();
    drop((round, storage));
    let [keys, data] = [("keys", "round-7"), ("data", "round-8")].map(|(old, new)| {
        fs::rename(disk.get_path(old), disk.get_path(new)).unwrap();
        disk.get_path(new)
    });
    let codec = RecordCodec::new(&create_key(1));
    let last_ending = codec.read_single_record(&keys.join(LAST_ENDING_FILE_NAME));
    assert!(last_ending.unwrap().is_some());
    fs::remove_file(keys.join(LAST_ENDING_FILE_NAME)).unwrap();
    let storage = Storage::open(&keys, &data, &committee, &create_key(1)).unwrap();
    let state = storage.open_round().unwrap().state;
    assert_eq!([state.commits, state.votes], [["a"], ["b"]]);
}

/// Writes a block with one record without a tag, as releases up to 0.3.0 did, to the log `name`.
fn write_untagged_block(disk: &Disk, name: &str, block_index: usize, payload: &[u8]) {
    let offset = (block_index * BLOCK_SIZE) as u64;
    let header = Header::for_payload(payload, super::record::FileTag::ABSENT);
    let header = RecordCodec::new(&create_key(1)).encode_header(&header, offset);
    let mut block = [&header[..], payload].concat();
    block.resize(2 * BLOCK_SIZE, 0);
    disk.open_file(name).write_all_at(&block, offset).unwrap();
}

#[test]
fn untagged_block_of_a_deleted_log_is_no_record() {
    let disk = Disk::new();
    drop(disk.open_round());
    write_untagged_block(&disk, "keys/round-1/votes-0", 0, b"a");
    assert!(disk.open_round().state.votes.is_empty());
}

#[test]
#[should_panic(expected = "known issue: an untagged block among the checkpoints stops the start")]
fn known_issue_untagged_block_among_the_checkpoints_is_no_record() {
    let disk = Disk::new();
    drop(disk.open_round());
    write_untagged_block(&disk, "data/checkpoints", 0, b"stale");
    assert!(
        disk.open_as(1, &create_committee(&[1, 2, 3], 1)).is_ok(),
        "known issue: an untagged block among the checkpoints stops the start"
    );
}

/// Returns a committee of round 1 whose first node has the succession key `secret`.
fn create_committee_with_succession_key(secret: &SigningKey) -> Committee {
    let mut file = create_committee(&[1, 2, 3], 1).file().clone();
    file.members[0].succession_key = Some(tally_protocol::SuccessionKey::new(
        &create_key(1),
        secret.public_key(),
    ));
    Committee::new(file).unwrap()
}

#[test]
fn committee_that_is_replaced_before_its_first_round_loses_its_succession_key() {
    let (disk, secrets) = (Disk::new(), [9, 10, 11].map(create_key));
    let first = create_committee_with_succession_key(&secrets[0]);
    drop(disk.open_as(1, &first).unwrap());
    let keys = SuccessionKeys::new(&disk.get_path("keys"));
    secrets.iter().for_each(|key| keys.add_key(key).unwrap());
    let find_keys = || {
        secrets
            .each_ref()
            .map(|key| keys.find_key(&key.public_key()).unwrap().is_some())
    };
    let mut file = create_committee_with_succession_key(&secrets[1])
        .file()
        .clone();
    file.members[2].public_key = create_key(4).public_key();
    let second = Committee::new(file).unwrap().continue_chain(&first);
    let storage = disk.open_as(1, &second).unwrap();
    assert_eq!(find_keys(), [true; 3]);
    storage.confirm_committee().unwrap();
    assert_eq!(find_keys(), [false, true, true]);
}

#[test]
fn start_with_an_uncertified_successor_can_be_undone_until_a_quorum_runs_it() {
    let (disk, (batches, _), secret) = (Disk::new(), create_batches(1), create_key(9));
    let first = create_committee_with_succession_key(&secret);
    let second = create_committee(&[1, 2, 4], 2).continue_chain(&first);
    disk.store_batches(&[&batches]);
    (disk
        .open_storage()
        .end_round(create_checkpoint(1), Timestamp(0)))
    .unwrap();
    SuccessionKeys::new(&disk.get_path("keys"))
        .add_key(&secret)
        .unwrap();
    let start_node = |committee| {
        Storage::check_owner(
            [&disk.get_path("keys"), &disk.get_path("data")],
            committee,
            &create_key(1),
            None,
        )
        .unwrap();
        let storage = disk.open_as(1, committee).unwrap();
        drop(storage.open_round().unwrap());
        storage
    };
    drop(start_node(&second));
    assert!(!start_node(&first).lacks_succession_key());
    assert!(disk.get_path(SEGMENT).exists());
    start_node(&second).confirm_committee().unwrap();
    assert!(!disk.get_path("keys/succession-0").exists());
}

#[test]
fn error_in_one_round_does_not_stop_retention() {
    let (disk, (batches, _)) = (Disk::new(), create_batches(1));
    for round in 1..=2 {
        disk.store_batches(&[&batches]);
        let storage = disk.open_storage();
        storage
            .end_round(create_checkpoint(round), Timestamp(0))
            .unwrap();
        storage.mark_exported(RoundId(round), "elsewhere").unwrap();
    }
    let (storage, path) = (
        disk.open_storage(),
        disk.get_path("data/round-1/archive-plan"),
    );
    std::os::unix::fs::symlink(&path, &path).unwrap();
    assert!(
        get_error(storage.delete_expired_rounds(Duration::ZERO, Timestamp(1)))
            .contains("archive-plan")
    );
    assert_eq!(
        [1, 2].map(|round| storage.has_batches(RoundId(round)).unwrap()),
        [false; 2]
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn damaged_log_returns_exactly_its_untouched_records(
        payloads in vec(vec(any::<u8>(), 0..300), 1..12),
        flips in proptest::collection::btree_set(0..2500u64, 0..4),
        length in 0..4000u64,
    ) {
        let disk = Disk::new();
        let open_log = || Log::open(&disk.get_path("log"), RecordCodec::new(&create_key(1))).unwrap();
        let (mut log, mut expected, mut start) = (open_log().0, Vec::new(), 0);
        for payload in payloads {
            log.append(&payload);
            let end = start + (HEADER_SIZE + payload.len()) as u64;
            if end <= length && flips.range(start..end).next().is_none() {
                expected.push(Bytes::from(payload));
            }
            start = end;
        }
        log.sync().unwrap();
        flips.iter().for_each(|offset| disk.flip_byte("log", *offset));
        disk.open_file("log").set_len(length).unwrap();

        let (mut log, records) = open_log();
        prop_assert_eq!(&records, &expected);
        log.append(b"after the restart");
        log.sync().unwrap();
        expected.push("after the restart".into());
        prop_assert_eq!(open_log().1, expected);
    }

    #[test]
    fn arbitrary_files_hold_no_records(
        parts in vec(prop_oneof![vec(any::<u8>(), 0..100), Just(b"TLR\x01".to_vec())], 0..20),
    ) {
        let disk = Disk::new();
        drop(disk.open_round());
        for name in [SEGMENT, "data/checkpoints", "data/round-1/commits", "keys/round-1/votes-0", "keys/round-1/secrets-0"] {
            fs::write(disk.get_path(name), parts.concat()).unwrap();
        }
        let state = disk.open_round().state;
        prop_assert!(state.batches.is_empty() && state.commits.is_empty() && state.votes.is_empty());
        prop_assert!(state.checkpoints.is_empty() && state.secrets.is_none());
    }
}

#[test]
fn own_batch_with_a_damaged_origin_signature_is_signed_again() {
    let (disk, committee) = (Disk::new(), create_committee(&[1, 2, 3], 1));
    let signed = [1, 2].map(|number| {
        let (node, key) = (tally_protocol::NodeId(number), create_key(number));
        let sign = |statement| tally_protocol::Signed::new(&committee, node, &key, statement);
        let batch = Arc::into_inner(create_batch(b"bid")).unwrap();
        Arc::new(batch.sign_origin(RoundId(1), sign))
    });
    disk.store_batches(&[&signed]);
    let record_size = (HEADER_SIZE + signed[0].bytes().len()) as u64;
    (1..=2).for_each(|count| disk.flip_byte(SEGMENT, count * record_size - 1));
    let round = disk.open_round();
    let batches = crate::current_round::RoundBatches {
        round: RoundId(1),
        committee,
        identity: create_key(1),
        index: round.batches,
        cache: round.cache,
        read_timer: ReadTimer::default(),
        report_unreadable: Box::new(|id| panic!("{id:?} may be the last copy, so it must stay")),
        has_ended: AtomicBool::new(false),
    };
    let is_intact = signed
        .map(|batch| batches.read_signed_batch(&batch.id()).unwrap().bytes() == batch.bytes());
    assert_eq!(is_intact, [true, false]);
}
