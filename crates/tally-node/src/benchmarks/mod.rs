//! Measurements of private parts, which a `benches` target cannot reach. Run them with
//! `cargo test --release -p tally-node --lib -- --ignored --nocapture --test-threads 1`.

mod long_round;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use tally_protocol::{NodeId, RoundId};
use tally_replica::{Batch, Envelope, Event, Message, Write};

use crate::inbox::{Inbox, Input};
use crate::metrics::Metrics;
use crate::storage::{Storage, Store};
use crate::test_support::{create_batch, create_committee, create_key};
use crate::transport::{Endpoint, PeerListener, PeerThread, Transport};

/// The size of a batch with one submission of 20 bids.
const BATCH_SIZE: usize = 20 * 3_616;

fn create_numbered_batch(number: usize) -> Arc<Batch> {
    create_batch(&number.to_le_bytes().repeat(BATCH_SIZE / 8))
}

fn open_storage(directory: &tempfile::TempDir) -> Storage {
    let [keys, data] = ["keys", "data"].map(|name| directory.path().join(name));
    Storage::open(&keys, &data, &create_committee(&[1, 2], 1), &create_key(1)).unwrap()
}

/// Sends batches between two transports.
#[test]
#[ignore = "a measurement"]
fn measure_transport_throughput() {
    const BATCH_COUNT: usize = 30_000;
    let committee = create_committee(&[1, 2], 1);
    let mut addresses = std::collections::BTreeMap::new();
    let [(_receiver_thread, _, inbox), (_sender_thread, sender, _)] = [2, 1].map(|node| {
        let thread = PeerThread::start().unwrap();
        let _runtime_guard = thread.runtime.enter();
        let listener =
            crate::network::bind_listener("test", "127.0.0.1:0".parse().unwrap()).unwrap();
        addresses.insert(node, listener.local_addr().unwrap().to_string());
        let inbox = Arc::new(Inbox::default());
        let metrics = Metrics::new();
        let router = PeerListener::new(&committee, &create_key(node), &metrics).unwrap();
        let get_endpoint = |peer: NodeId| Endpoint {
            public_key: create_key(peer.0).public_key(),
            address: addresses.get(&peer.0).cloned().unwrap_or_default(),
        };
        let log = (NodeId(node), None);
        let transport =
            Transport::start(&thread, &router, log, get_endpoint, inbox.clone(), &metrics);
        router.start(&thread, listener).unwrap();
        (thread, transport, inbox)
    });
    std::thread::sleep(Duration::from_millis(500));

    let batch = create_numbered_batch(0);
    let envelope = Envelope {
        round: RoundId(1),
        message: Message::Batch(batch.clone()),
    };
    let (start, mut sent_count, mut received_count, mut inputs) =
        (Instant::now(), 0, 0, Vec::new());
    while received_count < BATCH_COUNT {
        while sent_count < received_count + 100 {
            sender.send(NodeId(2).into(), &envelope);
            sent_count += 1;
        }
        inbox.take_inputs(Duration::from_secs(1), &mut inputs);
        for input in inputs.drain(..) {
            assert!(
                matches!(input, Input::Peer(Event::Message(_, Envelope { message: Message::Batch(copy), .. }), _) if copy.id() == batch.id())
            );
            received_count += 1;
        }
    }
    let rate = (received_count * BATCH_SIZE) as f64 / 1e6 / start.elapsed().as_secs_f64();
    println!("transport: {rate:.0} MB/s");
}

/// Syncs votes, alone and while 1 GB of batches is written, then indexes those batches.
#[test]
#[ignore = "a measurement"]
fn measure_storage() {
    let batches: Vec<_> = (0..13_824).map(create_numbered_batch).collect();
    let directory = tempfile::tempdir().unwrap();
    let mut round = open_storage(&directory).open_round().unwrap();
    let mut measure_votes = |name: &str, is_done: &dyn Fn(usize) -> bool| {
        let mut times = Vec::new();
        while !is_done(times.len()) {
            let start = Instant::now();
            round
                .key_store
                .apply(Write::Votes(vec![1; 300].into()))
                .unwrap();
            round.key_store.sync().unwrap();
            times.push(start.elapsed());
        }
        times.sort();
        let [p50, p99] = [50, 99].map(|percent| times[times.len() * percent / 100]);
        println!(
            "{} vote syncs {name}: p50 {p50:.2?}, p99 {p99:.2?}",
            times.len()
        );
    };
    measure_votes("alone", &|count| count == 1_000);

    let (start, is_written) = (Instant::now(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for group in batches.chunks(32) {
                group
                    .iter()
                    .for_each(|batch| round.data_store.apply(Write::Batch(batch.clone())).unwrap());
                round.data_store.sync().unwrap();
            }
            is_written.store(true, Ordering::Relaxed);
        });
        measure_votes("beside batches", &|_| is_written.load(Ordering::Relaxed));
    });
    let rate = (batches.len() * BATCH_SIZE) as f64 / 1e6 / start.elapsed().as_secs_f64();
    println!("batches in groups of 32: {rate:.0} MB/s");

    let start = Instant::now();
    assert_eq!(
        open_storage(&directory)
            .open_round()
            .unwrap()
            .state
            .batches
            .len(),
        batches.len()
    );
    println!("restart: {:.2?}", start.elapsed());
}
