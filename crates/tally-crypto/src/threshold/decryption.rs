//! Decryption shares for a chunk of lane totals, their proofs and their combination
//! (decryption.md).
//!
//! A share set holds `S_{l,j} = x_j·R_l` for every lane `l` and key `j`. With coefficients `α_l`
//! and `β_j` hashed from all shares, one Chaum-Pedersen proof shows that
//! `Σ α_l·β_j·S_{l,j} = (Σ β_j·x_j)·(Σ α_l·R_l)`. A second one covers the seed share, whose key
//! and base are unrelated to the others.

use curve25519_dalek::{RistrettoPoint, Scalar};
use rand_core::CryptoRng;
use tally_kernel::{BaseTable, PointBatch, Points};
use zeroize::Zeroizing;

use super::combination::vartime_unblind;
use super::dleq::{DLEQ_FIELD_COUNT, DleqStatement, append_dleq_proof};
use super::fields::{FIELD_SIZE, parse_points, split_fields};
use super::sampling::{compute_inner_product, derive_coefficients, vartime_sum_products};
use super::{KeyShare, MessageFault, PublicKeySet, ThresholdError};
use crate::Context;
use crate::bid::{DecodeError, Decoder, LanePlaintext};
use crate::encoding::parse_point;
use crate::transcript::Transcript;

/// The most lanes that one share set covers.
pub const MAX_CHUNK_LANES: usize = 128;

/// What the proofs of a share set bind of the encrypted sum of one lane's bids.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EncodedTotal {
    /// `R`, in 32 bytes. In a round before format 5, `C_0, …, C_{m-1}` follow.
    pub ciphertext: Vec<u8>,
    /// The number of bids in the sum.
    pub bid_count: u32,
}

/// The plaintext of one chunk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Decryption {
    /// The output of [`Decoder::decode_lane`] for each total.
    pub lanes: Vec<LanePlaintext>,
    /// The round's public seed, which is the same for every chunk and every set of nodes.
    pub seed: [u8; 32],
}

impl Decryption {
    /// Returns [`LanePlaintext::get_histogram`] of every lane, which fails if an element is hard.
    pub fn get_histograms(&self) -> Result<Vec<Vec<u32>>, DecodeError> {
        self.lanes
            .iter()
            .map(LanePlaintext::get_histogram)
            .collect()
    }
}

/// Returns the bytes of a share set for `lane_count` totals of `element_count` elements.
pub fn get_share_set_size(lane_count: usize, element_count: usize) -> usize {
    (lane_count * element_count + 1 + 2 * DLEQ_FIELD_COUNT) * FIELD_SIZE
}

/// Computes one node's share set for a chunk, in constant time with respect to `key_share`.
/// `context` must bind the closed set and the chunk index.
///
/// The output is empty if `totals` are malformed or `key_share` has the wrong number of secrets;
/// [`verify_decryption_shares`] refuses it and names the cause.
pub fn create_decryption_shares(
    keys: &PublicKeySet,
    key_share: &KeyShare,
    context: &Context,
    totals: &[EncodedTotal],
    rng: &mut (impl CryptoRng + ?Sized),
) -> Vec<u8> {
    match Chunk::parse(keys, context, totals) {
        Ok(chunk) if key_share.secrets.len() == keys.dimensions.count_secrets() => {
            let mut bytes = chunk.compute_shares(key_share);
            chunk.append_proofs(key_share, rng, &mut bytes);
            bytes
        }
        _ => Vec::new(),
    }
}

/// Checks the share set of `node`. The verdict depends only on the arguments.
pub fn verify_decryption_shares(
    keys: &PublicKeySet,
    context: &Context,
    totals: &[EncodedTotal],
    node: u8,
    shares: &[u8],
) -> Result<(), ThresholdError> {
    keys.dimensions.check_nodes([node])?;
    Chunk::parse(keys, context, totals)?
        .verify_share_sets(&[(node, shares)])
        .map(drop)
}

/// Verifies exactly `threshold` share sets of distinct nodes, in any order, then combines them and
/// decodes every total, except for its hard elements. `elements` has the `C_j` of each of `totals`.
///
/// # Errors
///
/// [`ThresholdError::InvalidShares`] names every node whose set is invalid.
///
/// # Panics
///
/// If `elements` has another length.
pub fn decrypt_totals(
    keys: &PublicKeySet,
    decoder: &Decoder,
    context: &Context,
    totals: &[EncodedTotal],
    elements: &Points<'_>,
    shares: &[(u8, &[u8])],
) -> Result<Decryption, ThresholdError> {
    let (plaintexts, seed) = unblind_totals(keys, context, totals, elements, shares)?;
    let element_count = keys.dimensions.element_count;
    let mut lanes = Vec::with_capacity(totals.len());
    for (index, total) in totals.iter().enumerate() {
        let elements = plaintexts.slice(index * element_count..(index + 1) * element_count);
        let lane = decoder.decode_lane(&elements, total.bid_count);
        lanes.push(lane.map_err(|source| ThresholdError::UndecodableTotal { index, source })?);
    }
    Ok(Decryption { lanes, seed })
}

/// Like [`decrypt_totals`], without decoding. Returns points that start with the plaintext elements
/// of all `totals`, and the seed.
pub(super) fn unblind_totals(
    keys: &PublicKeySet,
    context: &Context,
    totals: &[EncodedTotal],
    elements: &Points<'_>,
    shares: &[(u8, &[u8])],
) -> Result<(PointBatch, [u8; 32]), ThresholdError> {
    let nodes: Vec<u8> = shares.iter().map(|&(node, _)| node).collect();
    keys.dimensions.check_quorum(&nodes)?;
    let chunk = Chunk::parse(keys, context, totals)?;
    let share_sets = chunk.verify_share_sets(shares)?;
    let mut elements = elements.to_backend(keys.get_backend()).into_owned();
    // The seed share blinds no element, so unblinding the identity gives the seed point, negated.
    let seed_index = elements.len();
    elements.append(&keys.get_backend().create_identities(1));
    let plaintexts = vartime_unblind(elements, &nodes, share_sets);
    let seed_point = -plaintexts.select([seed_index]).export_points()[0];
    let seed = Transcript::new("tally v1 public seed")
        .append(&keys.context)
        .append(seed_point.compress().as_bytes())
        .derive_digest("seed");
    Ok((plaintexts, seed))
}

/// Decompresses the `R` of every total.
pub(super) fn parse_bases(
    keys: &PublicKeySet,
    totals: &[EncodedTotal],
) -> Result<PointBatch, ThresholdError> {
    let read_base = |(index, total): (usize, &EncodedTotal)| {
        let field_count = match total.ciphertext.len() {
            FIELD_SIZE => 1,
            _ => 1 + keys.dimensions.element_count,
        };
        let fields = split_fields(&total.ciphertext, field_count);
        Ok(fields.map_err(|fault| ThresholdError::InvalidTotal { index, fault })?[0])
    };
    let fields: Result<Vec<_>, _> = totals.iter().enumerate().map(read_base).collect();
    (keys.get_backend().decompress(&fields?)).map_err(|error| ThresholdError::InvalidTotal {
        index: error.index,
        fault: MessageFault::NonCanonicalPoint,
    })
}

/// The part of the statement that all nodes' share sets have in common.
struct Chunk<'a> {
    keys: &'a PublicKeySet,
    /// `R_l` of each lane.
    lane_bases: PointBatch,
    seed_base: RistrettoPoint,
    transcript: Transcript,
}

/// The coefficients that fold one share set into a single statement.
struct Folding {
    transcript: Transcript,
    /// `α_l`
    lane_coefficients: Vec<u128>,
    /// `β_j`
    key_coefficients: Vec<u128>,
    /// `Σ α_l·R_l`
    base: RistrettoPoint,
}

impl<'a> Chunk<'a> {
    fn parse(
        keys: &'a PublicKeySet,
        context: &Context,
        totals: &[EncodedTotal],
    ) -> Result<Self, ThresholdError> {
        if totals.len() > MAX_CHUNK_LANES {
            return Err(ThresholdError::TooManyLanes {
                lane_count: totals.len(),
            });
        }
        let mut transcript = Transcript::new("tally v1 decryption shares");
        transcript
            .append(&keys.digest())
            .append(context)
            .append(&(totals.len() as u64).to_le_bytes());

        for total in totals {
            transcript
                .append(&total.bid_count.to_le_bytes())
                .append(&total.ciphertext);
        }
        let mut uniform_bytes = [0; 64];
        Transcript::new("tally v1 seed base")
            .append(&keys.context)
            .derive_stream("point")
            .fill(&mut uniform_bytes);
        let seed_base = RistrettoPoint::from_uniform_bytes(&uniform_bytes);
        Ok(Self {
            keys,
            lane_bases: parse_bases(keys, totals)?,
            seed_base,
            transcript,
        })
    }

    /// Counts the lane shares and the seed share.
    fn count_shares(&self) -> usize {
        self.lane_bases.len() * self.keys.dimensions.element_count + 1
    }

    /// Encodes the lane shares and the seed share.
    fn compute_shares(&self, key_share: &KeyShare) -> Vec<u8> {
        let dimensions = self.keys.dimensions;
        let size = get_share_set_size(self.lane_bases.len(), dimensions.element_count);
        let mut bytes = Vec::with_capacity(size);
        let bid_secrets = &key_share.secrets[..dimensions.element_count];
        let halved_secrets: Zeroizing<Vec<_>> =
            Zeroizing::new(bid_secrets.iter().map(Scalar::div_by_2).collect());
        // The shares are secret until their set is the closed one.
        let shares = Zeroizing::new(
            BaseTable::new(&self.lane_bases).encode_doubled_products(&halved_secrets),
        );
        bytes.extend_from_slice(shares.as_flattened());
        let seed_share = key_share.secrets[dimensions.get_seed_index()] * self.seed_base;
        bytes.extend_from_slice(seed_share.compress().as_bytes());
        bytes
    }

    /// Appends both proofs to `bytes`, the output of [`Self::compute_shares`].
    fn append_proofs(
        &self,
        key_share: &KeyShare,
        rng: &mut (impl CryptoRng + ?Sized),
        bytes: &mut Vec<u8>,
    ) {
        let Folding {
            mut transcript,
            key_coefficients,
            base,
            ..
        } = self.derive_folding(key_share.node(), bytes);
        let folded_secret = compute_inner_product(&key_coefficients, &key_share.secrets);
        let seed_secret = &key_share.secrets[self.keys.dimensions.get_seed_index()];
        append_dleq_proof(&mut transcript, &folded_secret, &base, rng, bytes);
        append_dleq_proof(&mut transcript, seed_secret, &self.seed_base, rng, bytes);
    }

    fn derive_folding(&self, node: u8, share_bytes: &[u8]) -> Folding {
        let mut transcript = self.transcript.clone();
        transcript.append(&[node]).append(share_bytes);
        let lane_coefficients =
            derive_coefficients(&mut transcript, "lane coefficients", self.lane_bases.len());
        let element_count = self.keys.dimensions.element_count;
        let key_coefficients =
            derive_coefficients(&mut transcript, "key coefficients", element_count);
        let base = vartime_sum_products(
            lane_coefficients.iter().copied(),
            self.lane_bases.as_slice(),
        );
        Folding {
            transcript,
            lane_coefficients,
            key_coefficients,
            base,
        }
    }

    /// Returns the decompressed shares of every set, or names all nodes with an invalid one.
    fn verify_share_sets(
        &self,
        share_sets: &[(u8, &[u8])],
    ) -> Result<Vec<PointBatch>, ThresholdError> {
        let mut verified = Vec::with_capacity(share_sets.len());
        let mut nodes = Vec::new();
        for &(node, bytes) in share_sets {
            match self.verify_share_set(node, bytes) {
                Some(shares) => verified.push(shares),
                None => nodes.push(node),
            }
        }
        nodes.sort_unstable();
        if nodes.is_empty() {
            Ok(verified)
        } else {
            Err(ThresholdError::InvalidShares { nodes })
        }
    }

    fn verify_share_set(&self, node: u8, bytes: &[u8]) -> Option<PointBatch> {
        let dimensions = self.keys.dimensions;
        let verification_keys = self.keys.get_verification_keys(node).ok()?;
        let fields = split_fields(bytes, self.count_shares() + 2 * DLEQ_FIELD_COUNT).ok()?;
        let (share_fields, proofs) = fields.split_at(self.count_shares());
        let (lane_proof, seed_proof) = proofs.split_at(DLEQ_FIELD_COUNT);
        let shares = parse_points(self.keys.get_backend(), share_fields).ok()?;

        let mut folding = self.derive_folding(node, share_fields.as_flattened());
        // Folding the lanes first, then the keys, keeps every scalar at 128 bits.
        let element_count = dimensions.element_count;
        let lanes: Vec<_> = (folding.lane_coefficients.iter().enumerate())
            .map(|(lane, &coefficient)| {
                (
                    coefficient.into(),
                    shares.slice(lane * element_count..(lane + 1) * element_count),
                )
            })
            .collect();
        let key_images = match lanes.len() {
            0 => shares.get_backend().create_identities(element_count),
            _ => shares.get_backend().combine_columns(&lanes),
        };
        let lane_statement = DleqStatement {
            public_key: vartime_sum_products(
                folding.key_coefficients.iter().copied(),
                verification_keys.slice(0..element_count),
            ),
            base: folding.base,
            image: vartime_sum_products(folding.key_coefficients.iter().copied(), key_images),
        };
        let seed_statement = DleqStatement {
            public_key: verification_keys
                .select([dimensions.get_seed_index()])
                .export_points()[0],
            base: self.seed_base,
            image: parse_point(share_fields.last()?)?,
        };
        (lane_statement.verify_proof(&mut folding.transcript, lane_proof)
            && seed_statement.verify_proof(&mut folding.transcript, seed_proof))
        .then_some(shares)
    }
}
