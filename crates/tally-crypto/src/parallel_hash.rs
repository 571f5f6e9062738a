//! BLAKE3 of many messages at once, one message per SIMD lane.
//!
//! A bid has four chunks, too few for BLAKE3's own parallelism, so hashing it alone is one chain of
//! dependent compressions. See `journal/host-costs.md`. The compression function is the `blake3`
//! crate's. Its `platform` module is not a stable API, so the manifest pins the version.

use std::ops::Range;

use blake3::hazmat::{self, ContextKey, Mode};
use blake3::platform::{Platform, le_bytes_from_words_32, words_from_le_bytes_32};
use blake3::{BLOCK_LEN, CHUNK_LEN, IncrementCounter, OUT_LEN, OutputReader};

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

/// BLAKE3 in key derivation mode. It is fastest where consecutive messages have equal lengths.
pub struct ParallelHasher {
    platform: Platform,
    context_key: ContextKey,
    /// `context_key` as words.
    key: [u32; 8],
}

impl ParallelHasher {
    /// The most messages that are hashed at once. Passing more in one call gains nothing.
    pub const LANE_COUNT: usize = LANE_COUNT;

    /// `domain` is the BLAKE3 context string.
    pub fn new(domain: &'static str) -> Self {
        let context_key = hazmat::hash_derive_key_context(domain);
        Self {
            platform: Platform::detect(),
            context_key,
            key: words_from_le_bytes_32(&context_key),
        }
    }

    /// Returns the digest of each of `messages`.
    pub fn hash_each(&self, messages: &[Vec<u8>]) -> Vec<[u8; OUT_LEN]> {
        let mut digests = Vec::with_capacity(messages.len());
        for (count, lanes) in assign_lanes(messages) {
            digests.extend(&self.hash_subtree(&lanes, 0..lanes[0].len(), ROOT)[..count]);
        }
        digests
    }

    /// Returns the extendable output of each of `messages`.
    pub(crate) fn derive_streams(&self, messages: &[Vec<u8>]) -> Vec<OutputReader> {
        let mut streams = Vec::with_capacity(messages.len());
        for (count, lanes) in assign_lanes(messages) {
            if lanes[0].len() <= CHUNK_LEN {
                // The root is a chunk, whose extendable output only the plain hasher gives.
                streams.extend(lanes[..count].iter().map(|message| {
                    let mut hasher: blake3::Hasher =
                        hazmat::HasherExt::new_from_context_key(&self.context_key);
                    hasher.update(message).finalize_xof()
                }));
            } else {
                let [left, right] = self.hash_children(&lanes, 0..lanes[0].len());
                let mode = Mode::DeriveKeyMaterial(&self.context_key);
                streams.extend(
                    (0..count).map(|lane| {
                        hazmat::merge_subtrees_root_xof(&left[lane], &right[lane], mode)
                    }),
                );
            }
        }
        streams
    }

    /// Hashes both subtrees of `range`, which is longer than a chunk.
    fn hash_children(&self, messages: &[&[u8]], range: Range<usize>) -> [ChainingValues; 2] {
        let middle = range.start + hazmat::left_subtree_len(range.len() as u64) as usize;
        [range.start..middle, middle..range.end].map(|range| self.hash_subtree(messages, range, 0))
    }

    /// Hashes `range` of each message. `root_flag` is [`ROOT`] for whole messages, and otherwise 0.
    fn hash_subtree(
        &self,
        messages: &[&[u8]],
        range: Range<usize>,
        root_flag: u8,
    ) -> ChainingValues {
        if range.len() <= CHUNK_LEN {
            let chunks: Vec<_> = messages.iter().map(|bytes| &bytes[range.clone()]).collect();
            return self.hash_chunks(&chunks, (range.start / CHUNK_LEN) as u64, root_flag);
        }
        let [left, right] = self.hash_children(messages, range);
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

/// Splits `messages` into runs of equal length that fit the lanes. Returns the number of messages in
/// each run, and the message of each lane.
fn assign_lanes(messages: &[Vec<u8>]) -> impl Iterator<Item = (usize, Vec<&[u8]>)> {
    let runs = messages.chunk_by(|left, right| left.len() == right.len());
    runs.flat_map(|run| run.chunks(LANE_COUNT)).map(|run| {
        // Idle lanes are free, and a count that is no power of two would need several passes.
        let lanes = run.iter().map(Vec::as_slice).cycle();
        (
            run.len(),
            lanes.take(run.len().next_power_of_two()).collect(),
        )
    })
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// Nodes with different processors must agree on every digest, so each backend is tested.
    fn list_platforms() -> Vec<Platform> {
        #[cfg_attr(not(target_arch = "x86_64"), allow(unused_mut))]
        let mut platforms = vec![Platform::detect(), Platform::portable()];
        #[cfg(target_arch = "x86_64")]
        platforms.extend(
            [Platform::sse2(), Platform::sse41(), Platform::avx2()]
                .iter()
                .flatten(),
        );
        platforms
    }

    fn assert_equal_to_single_hashes(platform: Platform, lengths: &[usize]) {
        let read_stream = |mut stream: OutputReader, length: usize| {
            let mut bytes = vec![0; length];
            stream.fill(&mut bytes);
            bytes
        };
        let derive_stream = |message: &[u8]| {
            blake3::Hasher::new_derive_key("test")
                .update(message)
                .finalize_xof()
        };
        let messages: Vec<_> = (lengths.iter().enumerate())
            .map(|(index, &length)| read_stream(derive_stream(&index.to_le_bytes()), length))
            .collect();
        let hasher = ParallelHasher {
            platform,
            ..ParallelHasher::new("test")
        };
        let (digests, streams) = (
            hasher.hash_each(&messages),
            hasher.derive_streams(&messages),
        );
        assert_eq!([digests.len(), streams.len()], [messages.len(); 2]);
        for ((message, digest), stream) in messages.iter().zip(digests).zip(streams) {
            let expected = read_stream(derive_stream(message), 200);
            assert_eq!(
                digest,
                expected[..OUT_LEN],
                "{platform:?}, lengths {lengths:?}"
            );
            assert_eq!(
                read_stream(stream, 200),
                expected,
                "{platform:?}, lengths {lengths:?}"
            );
        }
    }

    #[test]
    fn every_length_and_count_equals_the_single_hash() {
        for platform in list_platforms() {
            for length in (0..5 * CHUNK_LEN + 70).chain([100_000]) {
                assert_equal_to_single_hashes(platform, &vec![length; 1 + length % 35]);
            }
        }
    }

    /// An item can have almost 4 MiB, and its id is hashed before its size is judged.
    #[test]
    fn lengths_next_to_each_new_tree_level_equal_the_single_hash() {
        for length in (3..=12).map(|level| CHUNK_LEN << level) {
            let lengths = [length - 1, length, length, length, length + 1];
            assert_equal_to_single_hashes(Platform::detect(), &lengths);
        }
    }

    proptest! {
        #[test]
        fn mixed_lengths_equal_the_single_hash(runs in vec((0..9_000_usize, 1..20_usize), 0..6)) {
            let lengths: Vec<_> = runs
                .into_iter()
                .flat_map(|(length, count)| vec![length; count])
                .collect();
            assert_equal_to_single_hashes(Platform::detect(), &lengths);
        }
    }
}
