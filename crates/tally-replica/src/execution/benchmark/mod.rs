//! Measures execution in a round of 400,000 carriers, 30,000 lanes and 8,000,000 bids, without proofs.
//!
//! `cargo test --release -p tally-replica --lib measure_ -- --ignored --nocapture --test-threads 1`
//! prints CPU times, which it reads from Linux's `/proc`.

mod summaries;

use std::hint::black_box;
use std::path::Path;

use rand_chacha::ChaCha8Rng;
use rand_core::{Rng, SeedableRng};
use tally_crypto::RootSecret;
use tally_crypto::bid::{BidInput, encrypt_bid, verify_bids};
use tally_protocol::{
    Carrier, CarrierIndex, ItemId, Lane, LaneIndex, LaneResult, LaneSet, Manifest, Outcome,
    PublicKey, ResultSummary, RoundKeys,
};

use super::totals::Location;
use super::verify::{VerifiedBatch, VerifiedItem};
use super::*;
use crate::harness::{Harness, ROUND, create_digest};
use crate::summary::AcceptedSet;
use crate::{Limits, StoredState};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CARRIER_COUNT: u32 = 400_000;
const LANE_COUNT: u32 = 30_000;
const ITEMS_PER_CARRIER: u32 = 20;
const ITEM_COUNT: u32 = CARRIER_COUNT * ITEMS_PER_CARRIER;
/// A block then has 16,000 items.
const CARRIERS_PER_BLOCK: u32 = 800;

/// Returns the CPU time in milliseconds of the thread with this `/proc` directory.
fn read_thread_ms(directory: &Path) -> f64 {
    let text = std::fs::read_to_string(directory.join("schedstat")).unwrap();
    text.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e6
}

fn read_cpu_ms() -> f64 {
    // A yield makes the kernel update the counter.
    std::thread::yield_now();
    read_thread_ms(Path::new("/proc/thread-self"))
}

fn time_step<T>(name: &str, step: impl FnOnce() -> T) -> T {
    let read_process_ms = || {
        let threads = std::fs::read_dir("/proc/self/task").unwrap();
        (threads.map(|thread| read_thread_ms(&thread.unwrap().path()))).sum::<f64>()
    };
    let (start, process_start) = (read_cpu_ms(), read_process_ms());
    let output = black_box(step());
    let (own_ms, total_ms) = (read_cpu_ms() - start, read_process_ms() - process_start);
    println!("{name}: {own_ms:.0} ms on the calling thread, of {total_ms:.0}");
    output
}

fn draw_bytes(rng: &mut ChaCha8Rng) -> [u8; 32] {
    let mut bytes = [0; 32];
    rng.fill_bytes(&mut bytes);
    bytes
}

/// Two carriers in five have an item on lane 0. The others are spread evenly.
fn list_slots(carrier: u32) -> impl Iterator<Item = (LaneIndex, CarrierIndex)> + Clone {
    let select_lane = move |number| match number == 0 && carrier % 5 < 2 {
        true => 0,
        false => 1 + (carrier * 7_919 + number * 1_499) % (LANE_COUNT - 1),
    };
    (0..ITEMS_PER_CARRIER)
        .map(move |number| (LaneIndex(select_lane(number)), CarrierIndex(carrier)))
}

fn create_round(
    node: &Harness,
    rng: &mut ChaCha8Rng,
    modify: impl FnOnce(&mut Manifest, &mut RoundKeys),
) -> Arc<VerifiedRound> {
    let mut round = node.create_round().certified().clone();
    let create_carrier = |index| Carrier {
        id: format!("C{index}"),
        public_key: PublicKey(draw_bytes(rng)),
    };
    let mut manifest = Manifest {
        lanes: vec![Lane::default(); LANE_COUNT as usize],
        carriers: (0..CARRIER_COUNT).map(create_carrier).collect(),
        ..(*round.manifest).clone()
    };
    modify(&mut manifest, &mut round.keys.statement);
    round.manifest = manifest.into();
    round.keys.statement.manifest = time_step("manifest digest", || round.manifest.get_digest());
    for (signer, signature) in &mut round.keys.signatures {
        *signature = node.sign(signer.0, round.keys.statement.clone()).signature;
    }
    let verify_round = || VerifiedRound::new(&node.committee, round).unwrap();
    Arc::new(time_step("verified round", verify_round))
}

fn create_result() -> Arc<PublishedResult> {
    let digest = create_digest(0);
    let lane = LaneResult {
        bids: LaneSet {
            bid_count: 1,
            digest,
        },
        supply: vec![1, 1],
        clearing_step: Some(0),
        is_withdrawn: false,
    };
    let statement = ResultSummary {
        round: ROUND,
        closed_set: digest,
        lanes: digest,
        seed: digest,
        events: None,
    };
    Arc::new(PublishedResult {
        lanes: vec![lane; LANE_COUNT as usize],
        certificate: Certificate {
            statement,
            signatures: Vec::new(),
        },
    })
}

fn start_execution(context: &mut Context, round: &Arc<VerifiedRound>) -> Execution {
    let (mut execution, restored) = (
        Execution::default(),
        restore::restore_execution(round.clone(), &[], &()),
    );
    let output = ExecutionOutput::Restored(restored.into());
    execution.handle_output(context, &mut Mempool::default(), output);
    execution
}

/// Executes an item of `kind` for every slot of about the first `carrier_count` carriers.
fn execute_items(
    execution: &mut Execution,
    context: &mut Context,
    kind: ItemKind,
    carrier_count: u32,
    rng: &mut ChaCha8Rng,
) {
    let verifier = execution.verifier.clone().unwrap();
    let key = verifier.round.encryption_key();
    let secret = RootSecret::from_seed(&[0; 32]);
    let (bytes, _) = encrypt_bid(key, &secret, &[0; 32], Some(0), rng).unwrap();
    let input = BidInput {
        context: [0; 32],
        bytes: &bytes,
        hints: &[],
    };
    let verified = verify_bids(key, &[input], rng);
    let (start, mut step_times) = (read_cpu_ms(), Vec::new());
    for first in (0..carrier_count).step_by(CARRIERS_PER_BLOCK as usize) {
        let create_batch = |carrier| {
            let id = Arc::new(BatchId {
                kind: Some(kind),
                digest: Digest(draw_bytes(rng)),
            });
            let create_item = |((lane, carrier), position)| {
                let outcome = Outcome {
                    id: ItemId(draw_bytes(rng)),
                    carrier,
                    lane,
                    refusal: None,
                };
                if kind == ItemKind::Bid {
                    let batch = id.clone();
                    let location = Location { batch, position };
                    (verifier.totals).add_speculatively(&outcome, location, &verified, 0..1);
                }
                Some(VerifiedItem {
                    outcome,
                    ciphertext: (kind == ItemKind::Bid).then_some(Digest(outcome.id.0)),
                })
            };
            let items = list_slots(carrier).zip(0..).map(create_item).collect();
            VerifiedBatch { id, items }
        };
        let batches = Vec::from_iter((first..first + CARRIERS_PER_BLOCK).map(create_batch));
        let block = OrderedBlock {
            height: u64::from(execution.receipts.block_count()) + 1,
            id: create_digest(0),
            batches: batches.iter().map(|batch| *batch.id).collect(),
            ticket: Default::default(),
        };
        execution.scheduler.insert_verified(batches);
        execution.blocks.push_back((block, Duration::ZERO));
        let step_start = read_cpu_ms();
        execution.execute_block(context, &verifier.totals).unwrap();
        step_times.push(read_cpu_ms() - step_start);
        let index = execution.receipts.block_count() - 1;
        let certificate = Certificate {
            statement: execution.receipts.get_root(index).clone(),
            signatures: Vec::new(),
        };
        (execution.receipts).store_certificate(context, index, certificate);
        context.take_actions();
        verifier.totals.try_apply_acceptances();
    }
    step_times.sort_by(f64::total_cmp);
    let get_item_us = |ms: f64| ms * 1e3 / f64::from(carrier_count * ITEMS_PER_CARRIER);
    println!(
        "{kind:?}: {:.2} µs an item of {:.2} with the workers' part; median step {:.0} ms, longest {:.0} ms",
        get_item_us(step_times.iter().sum()),
        get_item_us(read_cpu_ms() - start),
        step_times[step_times.len() / 2],
        step_times[step_times.len() - 1],
    );
}

#[test]
#[ignore = "a measurement"]
fn measure_replica_steps() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let mut node = Harness::new(Limits::default(), StoredState::default());
    let round = create_round(&node, rng, |_, _| ());
    let context = &mut node.replica.context;
    let mut execution = start_execution(context, &round);

    execute_items(&mut execution, context, ItemKind::Bid, CARRIER_COUNT, rng);
    let get_bids = || execution.get_accepted_bids().unwrap();
    let bids = time_step("start of the closed set", get_bids);
    time_step("closed set, in a job", || bids.build_set(&round));
    let take_snapshot = || bids.totals.take_snapshot(ITEM_COUNT as usize);
    time_step("snapshot of two steps, in a job", take_snapshot);
    let batches = time_step("list of batches", || execution.outcomes.bids.get_batches());
    let (result, outcomes) = (create_result(), &execution.outcomes.list);
    time_step("start of the claims", || {
        ClosedBids::new(round.clone(), result.clone(), outcomes.clone(), batches)
    });

    execute_items(&mut execution, context, ItemKind::Claim, CARRIER_COUNT, rng);
    let mut lanes = result.lanes.clone();
    lanes[1].clearing_step = None;
    for results in [None, Some(&lanes[..])] {
        let name = format!("participation, with a result: {}", results.is_some());
        time_step(&name, || {
            (execution.outcomes).count_participation(round.manifest(), results)
        });
    }
    time_step("256 receipts of different blocks", || {
        let indices = (0..256).map(|_| rng.next_u32() % (2 * ITEM_COUNT));
        Vec::from_iter(indices.map(|index| execution.get_receipt(index).unwrap()))
    });
    time_step("16,000 consecutive receipts", || {
        Vec::from_iter((0..16_000).map(|index| execution.get_receipt(index).unwrap()))
    });
}
