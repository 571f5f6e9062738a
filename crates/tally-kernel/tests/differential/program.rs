//! Runs a byte string as a program of batch operations, on one backend and on plain
//! curve25519-dalek, and asserts that they agree after every step. The property test and the fuzz
//! target share it.

use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use tally_kernel::{
    Backend, BaseTable, HINT_GROUP_SIZE, MISSING_HINT, PointBatch, PointBytes, ProductSum,
    PublicScalar, SecretAddend, Terms,
};

const MAX_POINT_COUNT: usize = 70;

/// The unread bytes of the program, followed by zeros.
struct Input<'a>(&'a [u8]);

impl Input<'_> {
    fn read_bytes<const N: usize>(&mut self) -> [u8; N] {
        let (head, tail) = self.0.split_at(N.min(self.0.len()));
        self.0 = tail;
        std::array::from_fn(|index| head.get(index).copied().unwrap_or(0))
    }

    fn read_below(&mut self, bound: usize) -> usize {
        usize::from(self.read_bytes::<1>()[0]) % bound
    }

    /// Reads arbitrary bytes, a nonnegative 255-bit value, or a value within 256 of 0 or 2^255.
    fn read_encoding(&mut self) -> PointBytes {
        let kind = self.read_below(8);
        let mut bytes = match kind {
            0 => [0; 32],
            1 => [0xff; 32],
            _ => self.read_bytes(),
        };
        match kind {
            0 | 1 => [bytes[0], bytes[31]] = [self.read_bytes::<1>()[0], bytes[31] & 0x7f],
            2 => {}
            _ => [bytes[0], bytes[31]] = [bytes[0] & 0xfe, bytes[31] & 0x7f],
        }
        bytes
    }

    /// Reads a scalar of `byte_count` bytes, or the negative of one.
    fn read_scalar(&mut self, byte_count: usize) -> Scalar {
        let kind = self.read_below(8);
        let mut bytes = match kind {
            0 => [self.read_bytes::<1>()[0]; 32],
            _ => self.read_bytes(),
        };
        bytes[byte_count..].fill(0);
        let scalar = Scalar::from_bytes_mod_order(bytes);
        if kind == 1 { -scalar } else { scalar }
    }

    fn read_indices(&mut self, count: usize, bound: usize) -> Vec<usize> {
        (0..count).map(|_| self.read_below(bound)).collect()
    }
}

/// The same nonempty sequence of points in both implementations.
struct State {
    backend: Backend,
    actual: PointBatch,
    expected: Vec<RistrettoPoint>,
}

/// Runs `program` on `backend`.
pub fn run_program(backend: Backend, program: &[u8]) {
    let input = &mut Input(program);
    let expected = vec![RistrettoPoint::mul_base(&Scalar::ONE)];
    let mut state = State {
        backend,
        actual: backend.import_points(&expected),
        expected,
    };
    while !input.0.is_empty() {
        match input.read_below(10) {
            0 | 1 => state.decompress(input),
            2 => state.add_points(input),
            3 => state.sum_products(input),
            4 => state.combine_columns(input),
            5 => state.compare_fingerprints(input),
            6 => state.multiply_secrets(input),
            7 => state.advance_walks(input),
            8 => state.sum_sequences(input),
            _ => compare_scalars(input),
        }
        state.compare_points();
    }
}

impl State {
    fn compare_points(&mut self) {
        let range = self.expected.len().saturating_sub(MAX_POINT_COUNT)..self.expected.len();
        self.actual = self.actual.slice(range.clone()).into_owned();
        self.expected = self.expected[range].to_vec();
        let encodings: Vec<_> = self
            .expected
            .iter()
            .map(|point| point.compress().0)
            .collect();
        assert_eq!(self.actual.compress(), encodings);
        let mut coordinates = self.actual.export_coordinates();
        assert_eq!(
            self.backend.import_coordinates(&coordinates).as_ref(),
            Some(&self.actual)
        );
        coordinates[encodings.len() / 2][1][9] ^= 1;
        assert_eq!(self.backend.import_coordinates(&coordinates), None);
        let flags: Vec<_> = encodings
            .iter()
            .map(|encoding| *encoding == [0; 32])
            .collect();
        assert_eq!(self.actual.get_identity_flags(), flags);
    }

    fn decompress(&mut self, input: &mut Input<'_>) {
        // Earlier points give valid groups, and repeated ones give degenerate groups.
        let known = self.actual.compress();
        let known_share = input.read_below(9);
        let encodings: Vec<_> = (0..input.read_below(42))
            .map(|_| {
                if input.read_below(8) < known_share {
                    known[input.read_below(known.len())]
                } else {
                    input.read_encoding()
                }
            })
            .collect();
        let (points, invalid_indices) = self.backend.decompress_each(&encodings);

        let mut hints = vec![MISSING_HINT; encodings.len().div_ceil(HINT_GROUP_SIZE)];
        // The first pass has no hints, and the second has those of the first, with some changed.
        for _ in 0..2 {
            let (hinted_points, hinted_indices) =
                self.backend.decompress_hinted(&encodings, &mut hints);
            assert_eq!(hinted_points.compress(), points.compress());
            assert_eq!(hinted_indices, invalid_indices);
            for index in 0..hints.len() {
                match input.read_below(8) {
                    0 => hints[index] = input.read_encoding(),
                    1 => hints[index] = hints[input.read_below(hints.len())],
                    2 => hints[index][input.read_below(32)] ^= 1 << input.read_below(8),
                    _ => {}
                }
            }
        }
        for (index, encoding) in encodings.into_iter().enumerate() {
            let point = CompressedRistretto(encoding).decompress();
            assert_eq!(
                invalid_indices.contains(&index),
                point.is_none(),
                "{encoding:02x?}"
            );
            self.expected.push(point.unwrap_or_default());
        }
        self.actual.append(&points);
    }

    fn add_points(&mut self, input: &mut Input<'_>) {
        let is_negated = input.read_below(2) == 1;
        let other_backend =
            [self.backend, Backend::PORTABLE, Backend::detect()][input.read_below(3)];
        let indices = input.read_indices(self.expected.len(), self.expected.len());
        let others = self.actual.select(indices.iter().copied());
        if is_negated {
            self.actual.subtract_each(&others.to_backend(other_backend));
        } else {
            self.actual.add_each(&others.to_backend(other_backend));
        }
        let previous = self.expected.clone();
        for (point, index) in self.expected.iter_mut().zip(indices) {
            *point += if is_negated {
                -previous[index]
            } else {
                previous[index]
            };
        }
    }

    fn sum_sequences(&mut self, input: &mut Input<'_>) {
        let (mut sequences, point_count) = (Vec::new(), self.expected.len());
        for _ in 0..input.read_below(19) {
            let count = input.read_below(7);
            let indices = input.read_indices(count, point_count);
            let sum = indices.iter().map(|&index| self.expected[index]).sum();
            self.expected.push(sum);
            sequences.push(self.actual.select(indices));
        }
        self.actual.append(&self.backend.sum_sequences(&sequences));
    }

    fn sum_products(&mut self, input: &mut Input<'_>) {
        let byte_count = input.read_below(33);
        let mut parts = Vec::new();
        for _ in 0..input.read_below(11) {
            let indices = {
                let count = input.read_below(20);
                input.read_indices(count, self.expected.len())
            };
            let scalars: Vec<_> = indices
                .iter()
                .map(|_| input.read_scalar(byte_count))
                .collect();
            let points = indices.iter().map(|&index| self.expected[index]);
            let expected = RistrettoPoint::vartime_multiscalar_mul(&scalars, points);
            let scalars: Vec<_> = scalars.into_iter().map(PublicScalar::from).collect();
            let split = input.read_below(scalars.len() + 1);
            parts.push((self.actual.select(indices), scalars, split, expected));
        }
        let sums: Vec<_> = (parts.iter())
            .map(|(points, scalars, split, _)| {
                [0..*split, *split..scalars.len()]
                    .map(|range| Terms::new(points.slice(range.clone()), &scalars[range]))
            })
            .collect();
        self.actual.append(&self.backend.sum_products(&sums));
        self.actual = self.actual.as_slice().into_normalized();
        self.expected.extend(parts.iter().map(|part| part.3));
    }

    fn combine_columns(&mut self, input: &mut Input<'_>) {
        let mut expected = vec![RistrettoPoint::default(); input.read_below(11)];
        let mut columns = Vec::new();
        // Short scalars select the addition chain, and long ones the windowed method.
        let max_byte_count = [1, 2, 16, 32][input.read_below(4)];
        for _ in 0..=input.read_below(6) {
            let byte_count = input.read_below(max_byte_count + 1);
            let scalar = input.read_scalar(byte_count);
            let indices = input.read_indices(expected.len(), self.expected.len());
            for (sum, &index) in expected.iter_mut().zip(&indices) {
                *sum += scalar * self.expected[index];
            }
            columns.push((scalar.into(), self.actual.select(indices)));
        }
        self.actual.append(&self.backend.combine_columns(&columns));
        self.expected.extend(expected);
    }

    fn multiply_secrets(&self, input: &mut Input<'_>) {
        let base_count = input.read_below(11);
        let indices = input.read_indices(base_count, self.expected.len());
        let table = BaseTable::new(&self.actual.select(indices.iter().copied()));
        let bases = indices.iter().map(|&index| self.expected[index]);
        let encode_double = |point: RistrettoPoint| (point + point).compress().0;
        let byte_count = input.read_below(64).min(32);
        let secrets: Vec<_> = (0..input.read_below(if base_count == 1 { 20 } else { 3 }))
            .map(|_| input.read_scalar(byte_count))
            .collect();
        let expected: Vec<_> = (bases.clone())
            .flat_map(|base| {
                secrets
                    .iter()
                    .map(move |secret| encode_double(secret * base))
            })
            .collect();
        assert_eq!(table.encode_doubled_products(&secrets), expected);

        let secrets = Vec::from_iter(indices.iter().map(|_| input.read_scalar(byte_count)));
        let combinations = [&secrets[..], &secrets[secrets.len() / 2..]];
        let expected = combinations.map(|secrets| {
            let products = secrets.iter().zip(bases.clone());
            encode_double(products.map(|(secret, base)| secret * base).sum())
        });
        assert_eq!(table.encode_doubled_combinations(&combinations), expected);

        let secret = input.read_scalar(byte_count);
        let addend = SecretAddend {
            candidates: self.actual.as_slice(),
            candidate_index: input.read_below(self.expected.len()) as u16,
            base_index: input.read_below(base_count + 2) as u16,
        };
        let mut sums: Vec<_> = bases.map(|base| secret * base).collect();
        if let Some(sum) = sums.get_mut(usize::from(addend.base_index)) {
            *sum += self.expected[usize::from(addend.candidate_index)];
        }
        let expected: Vec<_> = sums.into_iter().map(encode_double).collect();
        assert_eq!(table.encode_doubled_sums(&secret, &addend), expected);
    }

    fn advance_walks(&mut self, input: &mut Input<'_>) {
        let indices = input.read_indices(4, self.expected.len());
        let jumps: Vec<_> = indices.iter().map(|&index| self.expected[index]).collect();
        let zeros = self.backend.create_identities(self.expected.len());
        let visit = &mut |fingerprints: &[u64]| {
            let points = self.backend.import_points(&self.expected);
            assert_eq!(fingerprints, points.compute_fingerprints(&zeros));
            for (point, fingerprint) in self.expected.iter_mut().zip(fingerprints) {
                *point += jumps[*fingerprint as usize % jumps.len()];
            }
        };
        self.actual.advance_walks(
            &self.actual.select(indices),
            input.read_below(4) as u64,
            visit,
        );
    }

    fn compare_fingerprints(&mut self, input: &mut Input<'_>) {
        let index = input.read_below(self.expected.len());
        let sums: Vec<_> = self
            .expected
            .iter()
            .map(|point| point + self.expected[index])
            .collect();
        let zero = self.backend.create_identities(sums.len());
        assert_eq!(
            self.actual
                .compute_fingerprints(&self.actual.select(vec![index; sums.len()])),
            Backend::PORTABLE
                .import_points(&sums)
                .compute_fingerprints(&zero),
        );
    }
}

fn compare_scalars(input: &mut Input<'_>) {
    let assert_same =
        |actual: PublicScalar, expected: Scalar| assert_eq!(actual.to_bytes(), expected.to_bytes());
    let (left, right) = (input.read_scalar(32), input.read_scalar(32));
    let (a, b) = (PublicScalar::from(left), PublicScalar::from(right));
    assert_same(a + b, left + right);
    assert_same(a - b, left - right);
    assert_same(a * b, left * right);
    assert_same(-a, -left);
    let mut inverses = [a, PublicScalar::ZERO, b];
    PublicScalar::invert_each(&mut inverses);
    assert_eq!(
        inverses.map(Scalar::from),
        [left.invert(), Scalar::ZERO, right.invert()]
    );

    let factors = [u128::from_le_bytes(input.read_bytes()), u128::MAX, 0];
    let mut sum = ProductSum::default();
    for (factor, product) in factors.into_iter().zip(a.multiply_each(&factors)) {
        assert_same(product, left * Scalar::from(factor));
        sum.add_product(b, factor);
    }
    assert_same(
        sum.reduce(),
        right * factors.map(Scalar::from).iter().sum::<Scalar>(),
    );

    let wide = input.read_bytes();
    assert_same(
        PublicScalar::from_wide_bytes(&wide),
        Scalar::from_bytes_mod_order_wide(&wide),
    );
    let bytes = input.read_encoding();
    let expected = Option::<Scalar>::from(Scalar::from_canonical_bytes(bytes));
    assert_eq!(
        PublicScalar::from_canonical_bytes(&bytes),
        expected.map(PublicScalar::from)
    );
}
