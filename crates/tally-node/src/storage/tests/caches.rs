//! Indices, outcomes and snapshots. Damage to any of them must cost only time.

use tally_protocol::{NodeId, NodeSet};
use tally_replica::{Block, CacheKey, CacheWrite, Commit, Vote, VoteKind};

use super::super::batches::INDEX_INTERVAL;
use super::*;

const BATCH_INDEX: &str = "data/round-1/batch-index-0";
const COMMITS: &str = "data/round-1/commits";
const COMMIT_INDEX: &str = "data/round-1/commit-index";
const SNAPSHOT: &str = "data/round-1/snapshot";

/// Stores three index entries' worth of batches and two more, and returns them with their record size.
fn store_indexed_batches(disk: &Disk) -> (Vec<Arc<Batch>>, u64) {
    let (batches, record_size) = create_batches(3 * INDEX_INTERVAL as u8 + 2);
    disk.store_batches(&Vec::from_iter(batches.chunks(2)));
    (batches, record_size)
}

fn list_ids(batches: &[Arc<Batch>]) -> Vec<BatchId> {
    batches.iter().map(|batch| batch.id()).collect()
}

/// Returns a chain of commits of one block each.
fn create_commits(count: u64) -> Vec<Commit> {
    let mut parent = Block::get_first_parent(RoundId(1));
    let create_commit = |height| {
        let block = Block {
            height,
            parent,
            author: NodeId(1),
            unresponsive: NodeSet::default(),
            batches: Vec::new(),
        };
        parent = block.get_id();
        let statement = Vote {
            round: RoundId(1),
            height,
            view: 0,
            kind: VoteKind::Precommit,
            block: Some(parent),
        };
        Commit {
            blocks: vec![block],
            certificate: Certificate {
                statement,
                signatures: Vec::new(),
            },
        }
    };
    (1..=count).map(create_commit).collect()
}

fn store_commits(disk: &Disk, commits: &[Commit]) {
    let mut store = disk.open_round().data_store;
    for group in commits.chunks(32) {
        write_group(
            &mut store,
            group
                .iter()
                .map(|commit| Write::Commit(encode_versioned(commit).into())),
        );
    }
}

/// Returns the first and last height of each commit that a start reads.
fn read_heights(disk: &Disk) -> Vec<(u64, u64)> {
    let get_heights = |bytes: &Bytes| {
        let Commit {
            blocks,
            certificate,
        } = decode_versioned(bytes).unwrap();
        assert!(blocks.array_windows().all(|[a, b]| a.get_id() == b.parent));
        assert_eq!(
            certificate.statement.block,
            blocks.last().map(Block::get_id)
        );
        (blocks[0].height, certificate.statement.height)
    };
    disk.open_round()
        .state
        .commits
        .iter()
        .map(get_heights)
        .collect()
}

#[test]
fn start_reads_no_header_that_the_index_has() {
    let disk = Disk::new();
    let (batches, record_size) = store_indexed_batches(&disk);
    disk.flip_byte(SEGMENT, record_size + 5);
    let round = disk.open_round();
    assert_eq!(round.state.batches, list_ids(&batches));
    assert!(
        batches
            .iter()
            .all(|batch| round.batches.read_batch(&batch.id()).is_some())
    );
}

#[test]
fn damaged_or_missing_batch_index_loses_no_batch() {
    let disk = Disk::new();
    let (batches, _) = store_indexed_batches(&disk);
    // The last of the three entries, then the first.
    for offset in [5_000, 100] {
        disk.flip_byte(BATCH_INDEX, offset);
        assert_eq!(disk.open_round().state.batches, list_ids(&batches));
    }
    fs::remove_file(disk.get_path(BATCH_INDEX)).unwrap();
    assert_eq!(disk.open_round().state.batches, list_ids(&batches));
}

#[test]
fn index_never_lists_a_batch_that_an_older_or_other_segment_lacks() {
    let disk = Disk::new();
    let (mut batches, record_size) = store_indexed_batches(&disk);
    disk.open_file(SEGMENT)
        .set_len(3 * INDEX_INTERVAL as u64 * record_size - 1)
        .unwrap();
    assert_eq!(
        disk.open_round().state.batches,
        list_ids(&batches[..3 * INDEX_INTERVAL - 1])
    );

    let other = Disk::new();
    batches.reverse();
    other.store_batches(&[&batches]);
    fs::copy(other.get_path(SEGMENT), disk.get_path(SEGMENT)).unwrap();
    assert_eq!(disk.open_round().state.batches, list_ids(&batches));

    fs::remove_file(disk.get_path(SEGMENT)).unwrap();
    disk.store_batches(&[&batches[..1]]);
    assert_eq!(disk.open_round().state.batches, list_ids(&batches[..1]));
}

#[test]
fn commit_index_keeps_one_certificate_for_many_blocks_across_runs_and_gaps() {
    let (disk, commits) = (Disk::new(), create_commits(515));
    store_commits(&disk, &commits[..192]);
    store_commits(&disk, &commits[192..300]);
    store_commits(&disk, &commits[301..513]);
    store_commits(&disk, &commits[513..]);
    assert_eq!(
        read_heights(&disk),
        [(1, 256), (257, 300), (302, 513), (514, 514), (515, 515)]
    );
}

#[test]
fn commit_index_is_rebuilt_if_it_is_damaged_or_ahead_of_the_log() {
    let (disk, commits) = (Disk::new(), create_commits(600));
    store_commits(&disk, &commits[..256]);
    let old_log = fs::read(disk.get_path(COMMITS)).unwrap();
    store_commits(&disk, &commits[256..512]);
    fs::write(disk.get_path(COMMITS), old_log).unwrap();
    assert_eq!(read_heights(&disk), Vec::from_iter((1..=256).zip(1..)));

    store_commits(&disk, &commits[256..]);
    assert_eq!(read_heights(&disk)[..3], [(1, 256), (257, 288), (289, 544)]);
    disk.flip_byte(COMMIT_INDEX, 200);
    assert_eq!(read_heights(&disk), Vec::from_iter((1..=600).zip(1..)));
}

#[test]
fn corrupt_torn_or_foreign_caches_are_read_as_missing() {
    let disk = Disk::new();
    let writes = [
        CacheWrite::Outcomes("first".into()),
        CacheWrite::Outcomes("second".into()),
        CacheWrite::Certificate(1, "certificate".into()),
        CacheWrite::Snapshot("snapshot".into()),
        CacheWrite::BlockCount("count".into()),
    ];
    let cache = disk.open_round().cache;
    writes
        .into_iter()
        .for_each(|write| cache.write(write).unwrap());
    let keys = [
        CacheKey::Outcomes,
        CacheKey::Certificate(0),
        CacheKey::Certificate(1),
        CacheKey::Snapshot,
    ];
    let read_all = |cache: Arc<Cache>| keys.map(|key| cache.read(key)).concat();
    assert_eq!(
        read_all(disk.open_round().cache),
        ["first", "second", "certificate", "snapshot"]
    );

    let other = Disk::new();
    let other_storage = other.open_as(2, &create_committee(&[1, 2, 3], 1)).unwrap();
    drop(other_storage.open_round().unwrap());
    for name in cache::FILE_NAMES.map(|name| format!("data/round-1/{name}")) {
        fs::copy(disk.get_path(&name), other.get_path(&name)).unwrap();
    }
    assert!(read_all(other_storage.open_round().unwrap().cache).is_empty());

    for offset in 0..(HEADER_SIZE + "snapshot".len()) as u64 {
        disk.flip_byte(SNAPSHOT, offset);
        assert!(cache.read(CacheKey::Snapshot).is_empty(), "offset {offset}");
        disk.flip_byte(SNAPSHOT, offset);
    }
    disk.flip_byte("data/round-1/outcomes", HEADER_SIZE as u64);
    disk.open_file(SNAPSHOT)
        .set_len(HEADER_SIZE as u64 + 1)
        .unwrap();
    let certificates = disk.open_file("data/round-1/certificates");
    (certificates.set_len(certificates.metadata().unwrap().len() - 1)).unwrap();
    assert_eq!(read_all(disk.open_round().cache), ["second"]);
}

#[test]
fn archive_plan_is_stored_only_after_the_queued_outcomes() {
    let disk = Disk::new();
    let mut round = disk.open_round();
    let plan = || Write::ArchivePlan(ArchivePlan::default().encode_records().into());
    round.cache.queue_write(CacheWrite::Outcomes("last".into()));
    round.data_store.apply(plan()).unwrap();
    assert_eq!(disk.open_round().cache.read(CacheKey::Outcomes), ["last"]);

    // This write fails, since it exceeds the certificate's slot.
    (round.cache).queue_write(CacheWrite::Certificate(0, vec![0; 1000].into()));
    let (sender, signals) = crossbeam_channel::unbounded();
    sender.send(()).unwrap();
    drop(sender);
    assert!(get_error(round.cache.run_writer(&signals)).contains("certificate 0"));
    assert!(get_error(round.data_store.apply(plan())).contains("an earlier write"));
}
