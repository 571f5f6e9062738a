use super::*;

const SHARD: ShardIndex = ShardIndex(2);

impl Disk {
    fn open_slot_as(&self, key_number: u8, shard: ShardIndex) -> Result<Storage> {
        Storage::open_shard(
            &self.get_path("keys"),
            &self.get_path("data"),
            &create_committee(&[1, 2, 3], 1),
            create_key(key_number).public_key(),
            shard,
        )
    }

    fn open_slot(&self) -> Storage {
        self.open_slot_as(1, SHARD).unwrap()
    }

    /// Stores a batch, a vote and a key in round 5 of the slot.
    fn fill_slot(&self) -> BatchId {
        let (slot, batch) = (self.open_slot(), create_batch(b"bid"));
        slot.skip_to_round(RoundId(5));
        slot.store_shard_key(RoundId(5), &create_key(9)).unwrap();
        let mut round = slot.open_round().unwrap();
        write_group(&mut round.data_store, [Write::Batch(batch.clone())]);
        write_group(&mut round.key_store, [Write::Votes(Bytes::from("vote"))]);
        batch.id()
    }
}

fn read_public_key(slot: &Storage, round: u64) -> Option<PublicKey> {
    let key = slot.read_shard_key(RoundId(round)).unwrap();
    key.map(|key| key.public_key())
}

#[test]
fn slot_that_is_moved_to_another_machine_keeps_its_round_votes_batches_and_key() {
    let (source, target) = (Disk::new(), Disk::new());
    let (_coordinator, id) = (source.open_storage(), source.fill_slot());
    for name in ["keys", "data"] {
        fs::create_dir(target.get_path(name)).unwrap();
        let path = format!("{name}/shard-2");
        fs::rename(source.get_path(&path), target.get_path(&path)).unwrap();
    }
    let shards = Storage::list_shard_slots(&target.get_path("keys"), &target.get_path("data"));
    assert_eq!(shards.unwrap(), [SHARD]);
    let slot = target.open_slot();
    assert_eq!(slot.get_current_round(), RoundId(5));
    let state = slot.open_round().unwrap().state;
    assert_eq!(
        (state.batches, state.votes),
        (vec![id], vec!["vote".into()])
    );

    slot.end_round(create_checkpoint(5), Timestamp(0)).unwrap();
    slot.skip_to_round(RoundId(3));
    assert_eq!(slot.get_current_round(), RoundId(6));
    assert!(slot.open_round().unwrap().state.votes.is_empty());
    assert_eq!(read_public_key(&slot, 5), Some(create_key(9).public_key()));
}

#[test]
fn slot_keeps_one_directory_when_the_other_is_lost() {
    for (lost_path, batch_count, vote_count) in [("keys/shard-2", 1, 0), ("data/shard-2", 0, 1)] {
        let disk = Disk::new();
        disk.fill_slot();
        fs::remove_dir_all(disk.get_path(lost_path)).unwrap();
        let state = disk.open_slot().open_round().unwrap().state;
        let counts = (state.batches.len(), state.votes.len());
        assert_eq!(counts, (batch_count, vote_count), "{lost_path}");
    }
}

#[test]
fn slot_never_stores_the_identity() {
    let disk = Disk::new();
    let slot = disk.open_slot();
    slot.store_shard_key(RoundId(1), &create_key(1)).unwrap();
    assert_eq!(read_public_key(&slot, 1), None);
}

#[test]
fn slot_of_another_node_shard_or_origin_is_refused() {
    let (disk, other) = (Disk::new(), Disk::new());
    disk.fill_slot();
    other.fill_slot();
    assert!(get_error(disk.open_slot_as(2, SHARD)).contains("belongs to the node with public key"));

    fs::rename(disk.get_path("data/shard-2"), disk.get_path("data/shard-3")).unwrap();
    let error = get_error(disk.open_slot_as(1, ShardIndex(3)));
    assert!(error.ends_with("belongs to shard 2, but this process would use it for shard 3"));

    fs::rename(
        other.get_path("data/shard-2"),
        disk.get_path("data/shard-2"),
    )
    .unwrap();
    assert!(get_error(disk.open_slot_as(1, SHARD)).contains("were created separately"));
}

#[test]
fn further_machine_and_coordinator_refuse_each_others_directories() {
    let open_machine = |disk: &Disk| {
        let (committee, key) = (create_committee(&[1, 2, 3], 1), create_key(1).public_key());
        Storage::open_machine(
            &disk.get_path("keys"),
            &disk.get_path("data"),
            &committee,
            key,
        )
    };
    let (machine, coordinator) = (Disk::new(), Disk::new());
    drop((open_machine(&machine).unwrap(), coordinator.open_storage()));
    assert!(get_error(open_machine(&coordinator)).contains("belongs to a coordinator"));
    let result = machine.open_as(1, &create_committee(&[1, 2, 3], 1));
    assert!(get_error(result).contains("belongs to a further machine"));
}

#[test]
fn successor_cannot_start_in_a_round_of_which_a_slot_has_bids() {
    let disk = Disk::new();
    drop(disk.open_storage());
    disk.fill_slot();
    let check_owner = |first_round| {
        let directories = [disk.get_path("keys"), disk.get_path("data")];
        let committee = create_committee(&[1, 2, 4], first_round);
        Storage::check_owner(
            [&directories[0], &directories[1]],
            &committee,
            &create_key(1),
            None,
        )
    };
    assert!(get_error(check_owner(5)).contains("has taken bids in round 5"));
    check_owner(6).unwrap();
}

#[test]
fn retention_deletes_the_bids_in_a_slot_that_the_process_no_longer_runs() {
    let (disk, round) = (Disk::new(), RoundId(5));
    let storage = disk.open_storage();
    disk.fill_slot();
    storage
        .end_round(create_checkpoint(5), Timestamp(0))
        .unwrap();
    let has_bids_after_retention = || {
        (storage.delete_expired_rounds(Duration::ZERO, Timestamp(1))).unwrap();
        disk.get_path("data/shard-2/round-5/batches-0").exists()
    };
    assert!(has_bids_after_retention());
    storage.mark_exported(round, "elsewhere").unwrap();
    let running_slot = disk.open_slot();
    assert!(has_bids_after_retention());
    drop(running_slot);
    assert!(!has_bids_after_retention());
}
