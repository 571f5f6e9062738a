//! BLAKE3 of many messages at once, one message per SIMD lane.
//!
//! A bid has four chunks, too few for BLAKE3's own parallelism, so hashing it alone is one chain of
//! dependent compressions. See `journal/host-costs.md`. The compression function is the `blake3`
//! crate's. Its `platform` module is not a stable API, so the manifest pins the version.

use blake3::platform::{Platform, le_bytes_from_words_32, words_from_le_bytes_32};
use blake3::{BLOCK_LEN, CHUNK_LEN, IncrementCounter, OUT_LEN};
use borsh::BorshSerialize;

use crate::Digest;

/// The number of lanes of the widest backend.
const LANE_COUNT: usize = 16;

// The domain separation flags of the BLAKE3 specification.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const PARENT: u8 = 4;
const ROOT: u8 = 8;
const DERIVE_KEY_MATERIAL: u8 = 64;

/// One chaining value per lane.
type ChainingValues = [[u8; OUT_LEN]; LANE_COUNT];

/// Returns [`hash`](crate::encoding::hash) of each of `values`. It is fastest where consecutive
/// encodings have equal lengths.
pub(crate) fn hash_many<T: BorshSerialize>(domain: &'static str, values: &[T]) -> Vec<Digest> {
    let context_key = blake3::hazmat::hash_derive_key_context(domain);
    let hasher = LaneHasher {
        platform: Platform::detect(),
        key: words_from_le_bytes_32(&context_key),
    };
    let mut digests = Vec::with_capacity(values.len());
    let mut encodings: [Vec<u8>; LANE_COUNT] = Default::default();
    for group in values.chunks(LANE_COUNT) {
        for (value, encoding) in group.iter().zip(&mut encodings) {
            encoding.clear();
            value
                .serialize(encoding)
                .expect("no protocol type has a sequence of 2^32 elements");
        }
        for run in encodings[..group.len()].chunk_by(|left, right| left.len() == right.len()) {
            // Idle lanes are free, and a count that is no power of two would need several passes.
            let messages: Vec<_> = (run.iter().map(Vec::as_slice).cycle())
                .take(run.len().next_power_of_two())
                .collect();
            let roots = hasher.hash_subtree(&messages, 0..run[0].len(), ROOT);
            digests.extend(roots[..run.len()].iter().copied().map(Digest));
        }
    }
    digests
}

struct LaneHasher {
    platform: Platform,
    key: [u32; 8],
}

impl LaneHasher {
    /// Hashes `range` of each message. `root_flag` is [`ROOT`] for whole messages, and otherwise 0.
    fn hash_subtree(
        &self,
        messages: &[&[u8]],
        range: std::ops::Range<usize>,
        root_flag: u8,
    ) -> ChainingValues {
        if range.len() <= CHUNK_LEN {
            let chunks: Vec<_> = messages.iter().map(|bytes| &bytes[range.clone()]).collect();
            return self.hash_chunks(&chunks, (range.start / CHUNK_LEN) as u64, root_flag);
        }
        let middle = range.start + blake3::hazmat::left_subtree_len(range.len() as u64) as usize;
        let left = self.hash_subtree(messages, range.start..middle, 0);
        let right = self.hash_subtree(messages, middle..range.end, 0);
        let pairs: [_; LANE_COUNT] = std::array::from_fn(|lane| [left[lane], right[lane]]);
        let blocks = pairs.each_ref().map(|pair| pair.as_flattened());
        let flags = [0, PARENT | root_flag];
        self.compress_blocks::<BLOCK_LEN>(&blocks[..messages.len()], 0, flags)
    }

    /// Hashes one chunk of each message. The chunks have equal lengths.
    fn hash_chunks(&self, chunks: &[&[u8]], chunk_index: u64, root_flag: u8) -> ChainingValues {
        let (length, end_flags) = (chunks[0].len(), CHUNK_END | root_flag);
        let (block_count, tail_length) = (length / BLOCK_LEN, length % BLOCK_LEN);
        let has_tail = tail_length > 0 || length == 0;
        let flags = [CHUNK_START, if has_tail { 0 } else { end_flags }];
        macro_rules! compress_whole_blocks {
            ($($count:literal)*) => {
                match block_count {
                    $($count => {
                        self.compress_blocks::<{ $count * BLOCK_LEN }>(chunks, chunk_index, flags)
                    })*
                    _ => [le_bytes_from_words_32(&self.key); LANE_COUNT],
                }
            };
        }
        let mut values = compress_whole_blocks!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16);
        if has_tail {
            // The parallel compression takes only whole blocks.
            let start_flag = if block_count == 0 { CHUNK_START } else { 0 };
            for (chunk, value) in chunks.iter().zip(&mut values) {
                let (mut words, mut block) = (words_from_le_bytes_32(value), [0; BLOCK_LEN]);
                block[..tail_length].copy_from_slice(&chunk[length - tail_length..]);
                self.platform.compress_in_place(
                    &mut words,
                    &block,
                    tail_length as u8,
                    chunk_index,
                    DERIVE_KEY_MATERIAL | start_flag | end_flags,
                );
                *value = le_bytes_from_words_32(&words);
            }
        }
        values
    }

    /// Compresses the first `LENGTH` bytes of each input, with extra flags on the first and on the
    /// last block.
    fn compress_blocks<const LENGTH: usize>(
        &self,
        inputs: &[&[u8]],
        counter: u64,
        [first_flags, last_flags]: [u8; 2],
    ) -> ChainingValues {
        let inputs: Vec<&[u8; LENGTH]> = inputs
            .iter()
            .map(|input| input.first_chunk().expect("each input has LENGTH bytes"))
            .collect();
        let mut values = ChainingValues::default();
        self.platform.hash_many(
            &inputs,
            &self.key,
            counter,
            IncrementCounter::No,
            DERIVE_KEY_MATERIAL,
            first_flags,
            last_flags,
            values.as_flattened_mut(),
        );
        values
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::encoding::hash;

    fn assert_equal_to_single_hashes(lengths: &[usize]) {
        let create_value = |(index, length): (usize, &usize)| {
            let mut bytes = vec![0; *length];
            let mut hasher = blake3::Hasher::new();
            let mut stream = hasher.update(&index.to_le_bytes()).finalize_xof();
            stream.fill(&mut bytes);
            bytes
        };
        let values: Vec<_> = lengths.iter().enumerate().map(create_value).collect();
        let expected: Vec<_> = values.iter().map(|value| hash("test", value)).collect();
        assert_eq!(hash_many("test", &values), expected, "lengths {lengths:?}");
    }

    #[test]
    fn every_length_and_count_equals_the_single_hash() {
        for length in (0..5 * CHUNK_LEN + 70).chain([100_000]) {
            assert_equal_to_single_hashes(&vec![length; 1 + length % 35]);
        }
        assert_eq!(hash_many("test", &[(); 3]), [hash("test", &()); 3]);
    }

    proptest! {
        #[test]
        fn mixed_lengths_equal_the_single_hash(runs in vec((0..9_000_usize, 1..20_usize), 0..6)) {
            let lengths: Vec<_> = runs
                .into_iter()
                .flat_map(|(length, count)| vec![length; count])
                .collect();
            assert_equal_to_single_hashes(&lengths);
        }
    }
}
