//! Blinded repair of one node's key share in one round trip (keys.md section 8).
//!
//! Each of `threshold` helpers sends its Lagrange-weighted share plus one mask per other helper.
//! The two helpers of a pair derive the same mask from their shares of the mask key, and apply it
//! with opposite signs, so the requester learns only the sum: its own share.
//!
//! The caller must authenticate the request as coming from `node`, since whoever owns
//! `transport_key` learns that node's share, and each contribution as coming from its helper.

use curve25519_dalek::{RistrettoPoint, Scalar};
use rand_core::CryptoRng;
use tally_kernel::PointBatch;
use zeroize::Zeroizing;

use super::fields::{Field, append_commitments, parse_points, parse_scalars, split_fields};
use super::polynomial::{add_elementwise, compute_lagrange_coefficient, verify_openings};
use super::sampling::derive_scalars;
use super::transport::{Envelope, parse_public_key};
use super::{KeyShare, PublicKeySet, ThresholdError, TransportSecret};
use crate::PointBytes;
use crate::transcript::Transcript;

/// A node's request for its own key share.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RepairRequest {
    /// The node to repair.
    pub node: u8,
    /// Exactly `threshold` share holders in ascending order, without `node`.
    pub helpers: Vec<u8>,
    /// The public key of a fresh [`TransportSecret`] of `node`.
    pub transport_key: PointBytes,
}

/// Why a repair failed. Both lists are empty only if the request itself is invalid or does not
/// match the transport secret.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RepairFaults {
    /// In ascending order, the senders whose contribution is missing, repeated, not requested,
    /// malformed or inconsistent with its own mask commitments.
    pub culprits: Vec<u8>,
    /// The pairs `(a, b)` with `a < b`, neither a culprit, whose commitments to their common mask
    /// differ. At least one of the two is faulty.
    pub disputes: Vec<(u8, u8)>,
}

/// Computes the contribution of the helper that owns `key_share`.
pub fn create_repair_contribution(
    keys: &PublicKeySet,
    key_share: &KeyShare,
    request: &RepairRequest,
    rng: &mut (impl CryptoRng + ?Sized),
) -> Result<Vec<u8>, ThresholdError> {
    let repair = Repair::validate(keys, request)?;
    let helper = key_share.node();
    if !request.helpers.contains(&helper) {
        return Err(request.create_error("helpers does not list the contributing node"));
    }
    if !keys.verify_key_share(key_share) {
        return Err(ThresholdError::KeyShareMismatch { node: helper });
    }
    let weight = repair.compute_weight(helper);
    let mut values: Zeroizing<Vec<_>> = Zeroizing::new(
        key_share
            .secrets
            .iter()
            .map(|secret| weight * secret)
            .collect(),
    );
    let mut mask_commitments = Vec::new();
    for peer in repair.list_peers(helper) {
        let masks = repair.derive_masks(key_share, peer)?;
        append_commitments(&masks, &mut mask_commitments);
        for (value, mask) in values.iter_mut().zip(masks.iter()) {
            *value += if helper < peer { *mask } else { -mask };
        }
    }

    let ephemeral_secret = TransportSecret::generate(rng);
    let ephemeral_key = ephemeral_secret.public_key();
    let shared_point = ephemeral_secret.compute_shared_point(&repair.transport_key);
    let mut bytes = ephemeral_key.to_vec();
    repair
        .create_envelope(helper, &ephemeral_key)
        .encrypt_scalars(&shared_point, &values, &mut bytes);
    bytes.extend(mask_commitments);
    Ok(bytes)
}

/// Adds up one contribution of each helper, in any order, and checks the result against the
/// verification keys of `request.node`.
pub fn combine_repair_contributions(
    keys: &PublicKeySet,
    request: &RepairRequest,
    secret: &TransportSecret,
    contributions: &[(u8, &[u8])],
) -> Result<KeyShare, RepairFaults> {
    let repair = Repair::validate(keys, request).map_err(|_| RepairFaults::default())?;
    if secret.public_key() != request.transport_key {
        return Err(RepairFaults::default());
    }
    let senders = contributions.iter().map(|&(sender, _)| sender);
    let mut culprits: Vec<u8> = senders
        .filter(|node| !request.helpers.contains(node))
        .collect();
    let mut opened = Vec::new();
    for &helper in &request.helpers {
        let mut received = contributions.iter().filter(|(sender, _)| *sender == helper);
        let contribution = match (received.next(), received.next()) {
            (Some((_, bytes)), None) => repair.open_contribution(helper, secret, bytes),
            _ => None,
        };
        match contribution {
            Some(contribution) => opened.push(contribution),
            None => culprits.push(helper),
        }
    }
    if culprits.is_empty() {
        let mut sums = Zeroizing::new(vec![Scalar::ZERO; keys.dimensions.count_secrets()]);
        for contribution in &opened {
            add_elementwise(&mut sums, &contribution.values);
        }
        let key_share = KeyShare::new(request.node, sums);
        if keys.verify_key_share(&key_share) {
            return Ok(key_share);
        }
    }
    Err(repair.attribute_faults(opened, culprits))
}

impl RepairRequest {
    fn create_error(&self, reason: &'static str) -> ThresholdError {
        ThresholdError::InvalidRepairRequest {
            node: self.node,
            reason,
        }
    }
}

/// A validated request.
struct Repair<'a> {
    keys: &'a PublicKeySet,
    request: &'a RepairRequest,
    transport_key: RistrettoPoint,
    /// Covers the key set and the whole request. A mask reused with other Lagrange weights would
    /// cancel in the difference of two contributions and expose the helper's share.
    digest: [u8; 32],
}

/// A decrypted contribution.
struct Contribution<'a> {
    helper: u8,
    values: Zeroizing<Vec<Scalar>>,
    /// For each other helper, the commitment to the common mask of every secret.
    mask_commitments: Vec<(u8, &'a [Field])>,
}

impl<'a> Repair<'a> {
    fn validate(
        keys: &'a PublicKeySet,
        request: &'a RepairRequest,
    ) -> Result<Self, ThresholdError> {
        keys.dimensions.check_nodes([request.node])?;
        keys.dimensions.check_quorum(&request.helpers)?;
        if !request.helpers.is_sorted() {
            return Err(request.create_error("helpers is not in ascending order"));
        }
        if request.helpers.contains(&request.node) {
            return Err(request.create_error("helpers lists the requesting node"));
        }
        let transport_key = parse_public_key(&request.transport_key)
            .map_err(|_| request.create_error("transport_key is non-canonical or the identity"))?;
        let digest = Transcript::new("tally v1 repair request")
            .append(&keys.digest())
            .append(&[request.node])
            .append(&request.helpers)
            .append(&request.transport_key)
            .derive_digest("digest");
        Ok(Self {
            keys,
            request,
            transport_key,
            digest,
        })
    }

    fn list_peers(&self, helper: u8) -> impl Iterator<Item = u8> {
        self.request
            .helpers
            .iter()
            .copied()
            .filter(move |&peer| peer != helper)
    }

    fn compute_weight(&self, helper: u8) -> Scalar {
        compute_lagrange_coefficient(&self.request.helpers, helper, self.request.node)
    }

    fn create_envelope<'b>(&'b self, helper: u8, ephemeral_key: &'b PointBytes) -> Envelope<'b> {
        Envelope {
            scope: &self.digest,
            sender: helper,
            recipient: self.request.node,
            ephemeral_key,
        }
    }

    fn derive_masks(
        &self,
        key_share: &KeyShare,
        peer: u8,
    ) -> Result<Zeroizing<Vec<Scalar>>, ThresholdError> {
        let mask_index = self.keys.dimensions.get_mask_index();
        let peer_key = self
            .keys
            .get_verification_keys(peer)?
            .select([mask_index])
            .export_points()[0];
        let shared_point = Zeroizing::new((key_share.secrets[mask_index] * peer_key).compress());
        let helper = key_share.node();
        let mut transcript = Zeroizing::new(Transcript::new("tally v1 repair masks"));
        transcript
            .append(&self.digest)
            .append(&[helper.min(peer), helper.max(peer)])
            .append(shared_point.as_bytes());
        Ok(derive_scalars(
            &mut transcript,
            "masks",
            key_share.secrets.len(),
        ))
    }

    fn open_contribution<'b>(
        &self,
        helper: u8,
        secret: &TransportSecret,
        bytes: &'b [u8],
    ) -> Option<Contribution<'b>> {
        let secret_count = self.keys.dimensions.count_secrets();
        let fields = split_fields(bytes, 1 + secret_count * self.request.helpers.len()).ok()?;
        let (ephemeral_key, fields) = fields.split_first()?;
        let (ciphertexts, commitments) = fields.split_at(secret_count);
        let shared_point = secret.compute_shared_point(&parse_public_key(ephemeral_key).ok()?);
        let envelope = self.create_envelope(helper, ephemeral_key);
        Some(Contribution {
            helper,
            values: envelope.decrypt_scalars(&shared_point, &parse_scalars(ciphertexts).ok()?),
            mask_commitments: self
                .list_peers(helper)
                .zip(commitments.chunks(secret_count))
                .collect(),
        })
    }

    /// If every contribution is consistent and no pair disagrees, the masks cancel and the sum is
    /// right. So after a wrong sum the result is never empty.
    fn attribute_faults(&self, opened: Vec<Contribution>, mut culprits: Vec<u8>) -> RepairFaults {
        let mut consistent = Vec::new();
        for contribution in opened {
            let expected = self.compute_value_commitments(&contribution);
            if expected.is_some_and(|expected| verify_openings(&contribution.values, &expected)) {
                consistent.push(contribution);
            } else {
                culprits.push(contribution.helper);
            }
        }
        culprits.sort_unstable();
        culprits.dedup();
        let mut disputes = Vec::new();
        for (index, first) in consistent.iter().enumerate() {
            for second in &consistent[index + 1..] {
                if first.get_commitments(second.helper) != second.get_commitments(first.helper) {
                    disputes.push((first.helper, second.helper));
                }
            }
        }
        RepairFaults { culprits, disputes }
    }

    /// Returns `λ·Y_j + Σ ±M_{peer,j}` for every secret `j`, or `None` if a point is malformed.
    fn compute_value_commitments(&self, contribution: &Contribution) -> Option<PointBatch> {
        let helper = contribution.helper;
        let weight = self.compute_weight(helper);
        let verification_keys = self.keys.get_verification_keys(helper).ok()?;
        let backend = self.keys.get_backend();
        let mut sums = backend.combine_columns(&[(weight.into(), verification_keys.as_slice())]);
        for &(peer, fields) in &contribution.mask_commitments {
            let masks = parse_points(backend, fields).ok()?;
            if helper < peer {
                sums.add_each(&masks);
            } else {
                sums.subtract_each(&masks);
            }
        }
        Some(sums)
    }
}

impl Contribution<'_> {
    fn get_commitments(&self, peer: u8) -> Option<&[Field]> {
        self.mask_commitments
            .iter()
            .find(|(node, _)| *node == peer)
            .map(|&(_, fields)| fields)
    }
}
