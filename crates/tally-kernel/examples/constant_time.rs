//! Checks that the compiled code of [`BaseTable`] is constant-time, in two ways.
//!
//! `cargo run --release --example constant_time` times a fixed secret against random ones, in random
//! order, and prints Welch's t statistic. It fails if a magnitude exceeds 5, or if that of a
//! variable-time control does not.
//!
//! Under `valgrind --error-exitcode=1` on x86-64, it instead marks the secrets as undefined, so that
//! every branch and address that depends on them is an error. Valgrind does not emulate AVX-512.

use std::hint::black_box;
use std::process::ExitCode;
use std::time::Instant;

use curve25519_dalek::{RistrettoPoint, Scalar};
use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};
use tally_kernel::{Backend, BaseTable, SecretAddend};

const SAMPLE_COUNT: usize = 400_000;
const MAX_STATISTIC: f64 = 5.0;

/// A scalar, and the indices of a [`SecretAddend`].
type Secret = (Scalar, [u16; 2]);

fn main() -> ExitCode {
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    let mut is_success = true;
    for backend in Backend::list_supported() {
        let points = backend.import_points(&[(); 2].map(|()| RistrettoPoint::random(&mut rng)));
        let table = BaseTable::new(&points);
        let multiply = |&(ref scalar, [candidate_index, base_index]): &Secret| {
            let addend = SecretAddend {
                candidates: points.as_slice(),
                candidate_index,
                base_index,
            };
            black_box(table.encode_doubled_sums(scalar, &addend));
            black_box(table.encode_doubled_combinations(&[&[*scalar; 2]]));
        };
        let mut secret = generate_secret(&mut rng);
        if mark_undefined(&mut secret) {
            multiply(&secret);
            black_box(table.encode_doubled_products(&[secret.0; 2]));
            black_box(table.encode_doubled_combinations(&[&[secret.0; 2], &[secret.0]]));
            black_box(BaseTable::new(&points.slice(0..1)).encode_doubled_products(&[secret.0; 9]));
            println!("{backend}: ran with undefined secrets");
            continue;
        }
        let statistic = measure_statistic(SAMPLE_COUNT, &mut rng, multiply);
        let control = measure_statistic(SAMPLE_COUNT / 100, &mut rng, |secret| {
            black_box(backend.combine_columns(&[(secret.0.into(), points.as_slice())]));
        });
        println!("{backend}: t = {statistic:.1}; variable-time control: t = {control:.0}");
        is_success &= statistic.abs() < MAX_STATISTIC && control.abs() > MAX_STATISTIC;
    }
    ExitCode::from(u8::from(!is_success))
}

fn generate_secret(rng: &mut ChaCha20Rng) -> Secret {
    (
        Scalar::random(rng),
        [(); 2].map(|()| rng.next_u32() as u16 % 2),
    )
}

/// Compares the times of `operation` on the zero secret and on random ones. The slowest tenth of the
/// samples is left out, since interrupts dominate it.
#[allow(clippy::disallowed_methods, reason = "the measurement needs a clock")]
fn measure_statistic(
    sample_count: usize,
    rng: &mut ChaCha20Rng,
    operation: impl Fn(&Secret),
) -> f64 {
    let generate_input = |_| {
        let class = rng.next_u32() as usize % 2;
        (class, [Secret::default(), generate_secret(rng)][class])
    };
    let inputs: Vec<_> = (0..sample_count).map(generate_input).collect();
    let time_input = |(class, secret): &(usize, Secret)| {
        let start = Instant::now();
        operation(secret);
        (start.elapsed(), *class)
    };
    let mut samples: Vec<_> = inputs.iter().map(time_input).collect();
    samples.sort_by_key(|sample| sample.0);
    samples.truncate(sample_count / 10 * 9);
    let [fixed, random] = [0, 1].map(|class| {
        let times = samples
            .iter()
            .filter(|sample| sample.1 == class)
            .map(|sample| sample.0.as_secs_f64());
        let count = times.clone().count() as f64;
        let mean = times.clone().sum::<f64>() / count;
        let variance = times.map(|time| (time - mean).powi(2)).sum::<f64>() / (count - 1.0);
        (mean, variance / count)
    });
    (fixed.0 - random.0) / (fixed.1 + random.1).sqrt()
}

/// Sends Memcheck's client request `MAKE_MEM_UNDEFINED`, and returns whether Valgrind answered.
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
fn mark_undefined(secret: &mut Secret) -> bool {
    let request = [
        0x4d43_0001,
        std::ptr::from_mut(secret).expose_provenance(),
        size_of::<Secret>(),
        0,
        0,
        0,
    ];
    let mut answer = 0usize;
    // SAFETY: the rotations sum to 128 bits, so the instructions change nothing but the flags.
    unsafe {
        std::arch::asm!(
            "rol rdi, 3", "rol rdi, 13", "rol rdi, 61", "rol rdi, 51", "xchg rbx, rbx",
            in("rax") request.as_ptr(), inout("rdx") answer,
        );
    }
    answer != 0
}

#[cfg(not(target_arch = "x86_64"))]
fn mark_undefined(_secret: &mut Secret) -> bool {
    false
}
