//! Measures, on one core, the decoding of 20 bids for each carrier with ordinary and with colluding prices.
//!
//! `cargo run --release --example decode_round STEPS_PER_ELEMENT CARRIER_COUNT PLACEMENT SIZE`
//!
//! | Placement | Meaning of `SIZE` |
//! |---|---|
//! | `ordinary` | The deviation of prices in steps, on lanes whose busiest has over half of the carriers |
//! | `corner` | The bids on each lane, all at the top step of one element |
//! | `centre` | The bids on each lane, spread evenly over one element |
//!
//! Every node does the local part, and the nodes divide the shared part.

#![allow(clippy::disallowed_methods, reason = "the measurement needs a clock")]

#[path = "../benches/backend/mod.rs"]
mod backend;

use std::error::Error;
use std::time::Instant;

use curve25519_dalek::RistrettoPoint;
use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};
use tally_crypto::bid::{BidLayout, CollisionSearch, Decoder, Walks};

/// A lane's popularity is `1 / (rank + 4)`, and its prices are bell-shaped.
fn generate_ordinary_lanes(bid_count: u32, deviation: u32, rng: &mut impl Rng) -> Vec<Vec<u32>> {
    let ranks = 0..bid_count / 800 * 3;
    let get_popularity = |rank: u32| 1.0 / f64::from(rank + 4);
    let scale = f64::from(bid_count) / ranks.clone().map(get_popularity).sum::<f64>();
    let generate_lane = |rank| {
        let lowest_step = rng.next_u32() % (256 - 6 * deviation);
        let mut histogram = vec![0; 256];
        for _ in 0..(scale * get_popularity(rank)).round() as u32 {
            let offset: u32 = (0..3).map(|_| rng.next_u32() % (2 * deviation)).sum();
            histogram[(lowest_step + offset) as usize] += 1;
        }
        histogram
    };
    ranks.map(generate_lane).collect()
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, digit_count, carrier_count, placement, size] = &arguments[..] else {
        return Err("expected STEPS_PER_ELEMENT CARRIER_COUNT PLACEMENT SIZE".into());
    };
    let layout = BidLayout::new(256, digit_count.parse()?, carrier_count.parse()?)?;
    let (digit_count, size) = (usize::from(layout.steps_per_element()), size.parse()?);
    let mut rng = ChaCha20Rng::seed_from_u64(std::process::id().into());
    let bid_count = 20 * layout.carrier_count();
    let fill_lanes = |first_step: usize| {
        let mut histogram = vec![0; 256];
        histogram[first_step..digit_count].fill(size / (digit_count - first_step) as u32);
        vec![histogram; (bid_count / size) as usize]
    };
    let histograms = match placement.as_str() {
        "ordinary" => generate_ordinary_lanes(bid_count, size, &mut rng),
        "corner" => fill_lanes(digit_count - 1),
        "centre" => fill_lanes(0),
        _ => return Err("expected the placement ordinary, corner or centre".into()),
    };
    let (backend, base) = (
        backend::get_backend(),
        u128::from(layout.carrier_count()) + 1,
    );
    let encode_element = |counts: &[u32]| {
        let plaintext = counts
            .iter()
            .rfold(0, |sum, &count| sum * base + u128::from(count));
        RistrettoPoint::mul_base(&plaintext.into())
    };
    let encode_lane = |lane: &Vec<u32>| {
        backend.import_points(&Vec::from_iter(
            lane.chunks(digit_count).map(encode_element),
        ))
    };
    let totals: Vec<_> = histograms.iter().map(encode_lane).collect();

    let start = Instant::now();
    let decoder = Decoder::with_backend(layout, backend);
    let lanes = totals
        .iter()
        .zip(&histograms)
        .map(|(elements, lane)| decoder.decode_lane(elements, lane.iter().sum()));
    let mut search = CollisionSearch::new(&decoder, lanes.collect::<Result<_, _>>()?);
    let (local_time, hard_count) = (start.elapsed(), search.count_unsolved());
    let (mut walks, mut trail_count) = (Walks::new(Walks::DEFAULT_COUNT), 0);
    while search.count_unsolved() > 0 {
        search.direct_walks(&mut walks);
        walks.run_steps(&mut rng);
        trail_count += search.collect_trails(&mut walks).len();
    }
    let shared_time = start.elapsed() - local_time;
    assert_eq!(search.get_histograms()?, histograms);
    println!(
        "{}: local {local_time:.2?}, shared {shared_time:.2?}, {hard_count} hard elements, {trail_count} trails",
        arguments[1..].join(" ")
    );
    Ok(())
}
