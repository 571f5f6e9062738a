//! Hashing of many values at once.

use borsh::BorshSerialize;
use tally_crypto::ParallelHasher;

use crate::Digest;

/// Returns [`hash`](crate::encoding::hash) of each of `values`. It is fastest where consecutive
/// encodings have equal lengths.
pub(crate) fn hash_many<T: BorshSerialize>(domain: &'static str, values: &[T]) -> Vec<Digest> {
    let hasher = ParallelHasher::new(domain);
    let mut digests = Vec::with_capacity(values.len());
    let mut encodings: [Vec<u8>; ParallelHasher::LANE_COUNT] = Default::default();
    for group in values.chunks(encodings.len()) {
        for (value, encoding) in group.iter().zip(&mut encodings) {
            encoding.clear();
            value
                .serialize(encoding)
                .expect("no protocol type has a sequence of 2^32 elements");
        }
        digests.extend(
            hasher
                .hash_each(&encodings[..group.len()])
                .into_iter()
                .map(Digest),
        );
    }
    digests
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::hash;

    #[test]
    fn each_digest_equals_the_single_hash() {
        let values: Vec<_> = (0..40_u8)
            .map(|index| vec![index; usize::from(index / 7) * 900])
            .collect();
        let expected: Vec<_> = values.iter().map(|value| hash("test", value)).collect();
        assert_eq!(hash_many("test", &values), expected);
        assert_eq!(hash_many("test", &[(); 3]), [hash("test", &()); 3]);
    }
}
