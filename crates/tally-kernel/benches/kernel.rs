//! The speed of each batch operation on each backend. Throughput is in points.

use curve25519_dalek::{RistrettoPoint, Scalar};
use divan::Bencher;
use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};
use tally_kernel::{
    Backend, BaseTable, HINT_GROUP_SIZE, MISSING_HINT, PointBatch, PointBytes, PublicScalar, Terms,
};

const POINT_COUNT: usize = 2048;

fn main() {
    divan::main();
}

fn generate_encodings(count: usize) -> Vec<PointBytes> {
    let step = RistrettoPoint::random(&mut ChaCha20Rng::seed_from_u64(1));
    let multiples = std::iter::successors(Some(step), |point| Some(point + step));
    let encodings =
        RistrettoPoint::double_and_compress_batch(&multiples.take(count).collect::<Vec<_>>());
    encodings.into_iter().map(|encoding| encoding.0).collect()
}

fn generate_points(backend: Backend, count: usize) -> PointBatch {
    backend.decompress_each(&generate_encodings(count)).0
}

fn generate_scalars(count: usize) -> Vec<PublicScalar> {
    let mut rng = ChaCha20Rng::seed_from_u64(2);
    (0..count)
        .map(|_| Scalar::random(&mut rng).into())
        .collect()
}

#[divan::bench(args = Backend::list_supported())]
fn decompress(bencher: Bencher, backend: Backend) {
    let encodings = generate_encodings(POINT_COUNT);
    bencher
        .counter(POINT_COUNT)
        .bench(|| backend.decompress(&encodings));
}

#[divan::bench(args = Backend::list_supported())]
fn decompress_hinted(bencher: Bencher, backend: Backend) {
    let encodings = generate_encodings(POINT_COUNT);
    let mut hints = [MISSING_HINT; POINT_COUNT / HINT_GROUP_SIZE];
    backend.decompress_hinted(&encodings, &mut hints);
    bencher
        .counter(POINT_COUNT)
        .bench_local(|| backend.decompress_hinted(&encodings, &mut hints));
}

#[divan::bench(args = Backend::list_supported())]
fn compress(bencher: Bencher, backend: Backend) {
    let points = generate_points(backend, POINT_COUNT);
    bencher.counter(POINT_COUNT).bench(|| points.compress());
}

#[divan::bench(args = Backend::list_supported())]
fn add_each(bencher: Bencher, backend: Backend) {
    let points = generate_points(backend, POINT_COUNT);
    let mut sums = points.clone();
    bencher
        .counter(POINT_COUNT)
        .bench_local(|| sums.add_each(&points));
}

#[divan::bench(args = Backend::list_supported())]
fn compute_fingerprints(bencher: Bencher, backend: Backend) {
    let points = generate_points(backend, POINT_COUNT);
    bencher
        .counter(POINT_COUNT)
        .bench(|| points.compute_fingerprints(&points));
}

#[divan::bench(args = Backend::list_supported(), consts = [2_000, 6_000, 25_000, 50_000], max_time = 1)]
fn sum_products<const COUNT: usize>(bencher: Bencher, backend: Backend) {
    let (points, scalars) = (generate_points(backend, COUNT), generate_scalars(COUNT));
    bencher
        .counter(COUNT)
        .bench(|| backend.sum_products(&[[Terms::new(points.as_slice(), &scalars)]]));
}

/// Eight sums of 86 points with 128-bit scalars, as in checking eight bids one by one.
#[divan::bench(args = Backend::list_supported())]
fn sum_short_products(bencher: Bencher, backend: Backend) {
    let mut rng = ChaCha20Rng::seed_from_u64(3);
    let mut generate_factor = |_| u128::from(rng.next_u64()) << 64 | u128::from(rng.next_u64());
    let scalars: Vec<PublicScalar> = (0..8 * 86)
        .map(|index| generate_factor(index).into())
        .collect();
    let points = generate_points(backend, 86);
    let sums: Vec<_> = scalars
        .chunks(86)
        .map(|scalars| [Terms::new(points.as_slice(), scalars)])
        .collect();
    bencher
        .counter(scalars.len())
        .bench(|| backend.sum_products(&sums));
}

/// Fourteen columns with full-length scalars. Throughput is in output points.
#[divan::bench(args = Backend::list_supported(), max_time = 1)]
fn combine_columns(bencher: Bencher, backend: Backend) {
    let points = generate_points(backend, 256);
    let columns: Vec<_> = generate_scalars(14)
        .into_iter()
        .map(|scalar| (scalar, points.as_slice()))
        .collect();
    bencher
        .counter(points.len())
        .bench(|| backend.combine_columns(&columns));
}

/// 128 bases and 64 secrets, as in a chunk of decryption shares. It includes building the table.
#[divan::bench(args = Backend::list_supported(), max_time = 1)]
fn multiply_secrets(bencher: Bencher, backend: Backend) {
    let bases = generate_points(backend, 128);
    let secrets: Vec<_> = generate_scalars(64).into_iter().map(Scalar::from).collect();
    bencher
        .counter(bases.len() * secrets.len())
        .bench(|| BaseTable::new(&bases).encode_doubled_products(&secrets));
}
