//! A round's manifest and keys, as certified by the committee.

use std::io;
use std::num::NonZeroU8;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rand_core::CryptoRng;
use tally_crypto::bid::award::AwardKey;
use tally_crypto::bid::{BidLayout, EncryptionKey};
use tally_crypto::threshold::DkgParameters;
use tally_crypto::{Backend, Context, PointBytes};

use crate::delegation::{build_shard_committees, derive_delegated_key};
use crate::encoding::{deserialize_bounded, hash};
use crate::signature::verify_signatures;
use crate::{
    CarrierIndex, Certificate, CertificateError, Committee, Digest, Format, LaneIndex, Manifest,
    ManifestError, NodeId, NodeSet, PublicKey, Reason, RoundId, ShardIndex, Signature, SigningKey,
    Statement, Submission, SubmissionHeader,
};

/// The output of key generation, bound to the manifest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RoundKeys {
    /// The round.
    pub round: RoundId,
    /// The digest of the original manifest.
    pub manifest: Digest,
    /// The transport key of each node, or `None` for a node that was left out.
    pub transport_keys: Vec<Option<PointBytes>>,
    /// The nodes whose dealings were combined.
    pub dealers: NodeSet,
    /// The nodes that confirmed their key shares.
    pub confirmations: NodeSet,
    /// The digest of the combined commitments.
    pub key_set: Digest,
    /// The keys that bids are encrypted to.
    pub encryption_keys: Vec<PointBytes>,
    /// For each node, the keys of its [`Delegation`](crate::Delegation), or none if it signs with its identity. The list is
    /// empty in a round with one shard.
    pub shard_keys: Vec<Vec<PublicKey>>,
}

/// Starts the encoding of keys with `shard_keys`. Any other starts with its round's number.
const SHARDS_PREFIX: RoundId = RoundId(u64::MAX);

impl BorshSerialize for RoundKeys {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let fields = (
            (self.round, self.manifest, &self.transport_keys),
            (self.dealers, self.confirmations),
            (self.key_set, &self.encryption_keys),
        );
        match self.shard_keys.is_empty() {
            true => fields.serialize(writer),
            false => (SHARDS_PREFIX, fields, &self.shard_keys).serialize(writer),
        }
    }
}

impl BorshDeserialize for RoundKeys {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut round = RoundId::deserialize_reader(reader)?;
        let has_shards = round == SHARDS_PREFIX;
        if has_shards {
            round = RoundId::deserialize_reader(reader)?;
        }
        let keys = Self {
            round,
            manifest: <_>::deserialize_reader(reader)?,
            transport_keys: deserialize_bounded::<{ NodeSet::CAPACITY }, _>(reader)?,
            dealers: <_>::deserialize_reader(reader)?,
            confirmations: <_>::deserialize_reader(reader)?,
            key_set: <_>::deserialize_reader(reader)?,
            encryption_keys: <_>::deserialize_reader(reader)?,
            shard_keys: match has_shards {
                true => deserialize_bounded::<{ NodeSet::CAPACITY }, _>(reader)?,
                false => Vec::new(),
            },
        };
        if has_shards && keys.shard_keys.is_empty() {
            let message = "the round's keys have the prefix of shard_keys, but the list is empty";
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(keys)
    }
}

impl Statement for RoundKeys {
    const DOMAIN: &'static str = "tally v1 round keys";

    fn round(&self) -> Option<RoundId> {
        Some(self.round)
    }
}

/// Returns the parameters of key generation for the manifest with digest `manifest`.
pub fn get_dkg_parameters(
    committee: &Committee,
    round: RoundId,
    manifest: Digest,
    layout: BidLayout,
    transport_keys: Vec<Option<PointBytes>>,
) -> DkgParameters {
    DkgParameters {
        context: hash(
            "tally v1 dkg context",
            &(committee.id(), round, manifest, &transport_keys),
        )
        .0,
        threshold: committee.threshold() as u8,
        element_count: layout.element_count(),
        transport_keys,
    }
}

/// A round as a node serves it. Nothing in it is trusted before [`VerifiedRound::new`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedRound {
    /// The terms.
    pub manifest: Arc<Manifest>,
    /// The keys.
    pub keys: Certificate<RoundKeys>,
}

impl CertifiedRound {
    /// Returns what a carrier needs: the same round with [`Manifest::get_terms`].
    pub fn get_terms(&self) -> Self {
        Self {
            manifest: Arc::new(self.manifest.get_terms()),
            keys: self.keys.clone(),
        }
    }
}

/// Why a [`CertifiedRound`] is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RoundError {
    /// The committee did not certify the keys.
    #[error("the round's keys are not certified: {0}")]
    Certificate(#[from] CertificateError),
    /// The keys are for another manifest.
    #[error("the manifest is not the one that the committee certified")]
    ManifestMismatch,
    /// The manifest's parameters are unusable.
    #[error(transparent)]
    Manifest(#[from] ManifestError),
    /// The keys do not fit the manifest's parameters.
    #[error("invalid encryption keys: {0}")]
    Keys(String),
    /// `shard_keys` does not fit the committee and the manifest.
    #[error("the shard keys do not fit {0} nodes and a shard_count of {1}")]
    ShardKeys(usize, NonZeroU8),
}

/// A round whose manifest and keys `threshold` nodes of the pinned committee have certified.
#[derive(Clone, Debug)]
pub struct VerifiedRound {
    committee: Committee,
    certified: CertifiedRound,
    digest: Digest,
    encryption_key: EncryptionKey,
    award_key: AwardKey,
    shard_committees: Vec<Committee>,
    max_bid_count: u32,
    /// The only shard whose carriers are known, and the number of shards.
    shard: Option<(ShardIndex, NonZeroU8)>,
}

impl VerifiedRound {
    /// Checks `certified` against its own committee in the chain of `committee`.
    pub fn new(committee: &Committee, certified: CertifiedRound) -> Result<Self, RoundError> {
        let CertifiedRound { manifest, keys } = &certified;
        let committee = keys.statement.select_committee(committee);
        keys.verify(committee)?;
        if manifest.get_digest() != keys.statement.manifest {
            return Err(RoundError::ManifestMismatch);
        }
        let encryption_key =
            EncryptionKey::new(manifest.get_layout()?, &keys.statement.encryption_keys)
                .map_err(|error| RoundError::Keys(error.to_string()))?;
        let scheme = manifest.award_rule.answer_scheme();
        let award_key = AwardKey::new(&encryption_key, scheme, &manifest.award_key)
            .map_err(|error| RoundError::Keys(error.to_string()))?
            .with_win_proofs(manifest.format >= Format::V4);
        manifest.carriers.fill_caches();
        let (digest, shard_count) = (keys.statement.get_digest(committee), manifest.shard_count);
        let shard_committees =
            build_shard_committees(committee, digest, shard_count, &keys.statement.shard_keys)
                .ok_or(RoundError::ShardKeys(committee.node_count(), shard_count))?;
        Ok(Self {
            committee: committee.clone(),
            digest,
            shard_committees,
            max_bid_count: (manifest.lanes.iter())
                .map(|lane| u32::from(lane.max_units.get()))
                .sum(),
            encryption_key,
            award_key,
            shard: None,
            certified,
        })
    }

    /// Selects the backend that verifies the round's bids, which is detected by default.
    #[must_use]
    pub fn with_backend(mut self, backend: Backend) -> Self {
        self.encryption_key = self.encryption_key.with_backend(backend);
        self.award_key = self.award_key.with_backend(backend);
        self
    }

    /// Treats every carrier outside `shard` as unknown, so that no item counts in two shards.
    #[must_use]
    pub fn with_shard(mut self, shard: ShardIndex, shard_count: NonZeroU8) -> Self {
        self.shard = Some((shard, shard_count));
        self
    }

    /// The committee.
    pub fn committee(&self) -> &Committee {
        &self.committee
    }

    /// The most bids of one carrier that can count: the sum of every lane's `max_units`.
    pub fn max_bid_count(&self) -> u32 {
        self.max_bid_count
    }

    /// The number of shards.
    pub fn shard_count(&self) -> NonZeroU8 {
        self.manifest().shard_count
    }

    /// Returns every shard, in ascending order.
    pub fn list_shards(&self) -> impl Iterator<Item = ShardIndex> + Clone + use<> {
        (0..self.shard_count().get()).map(ShardIndex)
    }

    /// Returns the shard that takes the items of the carrier with `key`.
    pub fn get_carrier_shard(&self, key: &PublicKey) -> ShardIndex {
        ShardIndex::select(key, self.shard_count())
    }

    /// Returns the committee that signs the statements of `shard`. With one shard, that is the round's.
    /// Panics if the round has no such shard.
    pub fn get_shard_committee(&self, shard: ShardIndex) -> &Committee {
        &self.shard_committees[usize::from(shard.0)]
    }

    /// Returns the committee that signs the statements about the items of the carrier with `key`.
    pub fn get_carrier_committee(&self, key: &PublicKey) -> &Committee {
        self.get_shard_committee(self.get_carrier_shard(key))
    }

    /// Returns whether `node` signs for its shards with delegated keys. Otherwise it signs with its
    /// identity, so its shards can run only in its coordinator's process.
    pub fn has_delegated_keys(&self, node: NodeId) -> bool {
        let index = usize::from(node.0).checked_sub(1);
        let keys = index.and_then(|index| self.certified.keys.statement.shard_keys.get(index));
        keys.is_some_and(|keys| !keys.is_empty())
    }

    /// Returns the key with which the node with `identity` signs in the committee of `shard`. That is
    /// `identity` itself if the round has one shard, or if its keys list no delegation of that node.
    /// Panics if the round has no such shard.
    pub fn derive_shard_key(&self, identity: &SigningKey, shard: ShardIndex) -> SigningKey {
        match self
            .get_shard_committee(shard)
            .find_node(&identity.public_key())
        {
            Some(_) => identity.clone(),
            None => derive_delegated_key(&self.committee, self.id(), identity, shard),
        }
    }

    /// The round's number.
    pub fn id(&self) -> RoundId {
        self.certified.keys.statement.round
    }

    /// The digest of the [`RoundKeys`], which binds committee, round, manifest and keys.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// The terms.
    pub fn manifest(&self) -> &Manifest {
        &self.certified.manifest
    }

    /// The form in which the round is served and stored.
    pub fn certified(&self) -> &CertifiedRound {
        &self.certified
    }

    /// The key that bids are encrypted to.
    pub fn encryption_key(&self) -> &EncryptionKey {
        &self.encryption_key
    }

    /// The key that declarations are encrypted to.
    pub fn award_key(&self) -> &AwardKey {
        &self.award_key
    }

    /// How bids are packed.
    pub fn layout(&self) -> BidLayout {
        self.encryption_key.layout()
    }

    /// Returns the roster position of the carrier with `key`. A round whose roster is omitted
    /// has none: check a [`RosterEntry`](crate::RosterEntry) instead.
    pub fn find_carrier(&self, key: &PublicKey) -> Option<CarrierIndex> {
        let is_in_shard =
            (self.shard).is_none_or(|(shard, count)| ShardIndex::select(key, count) == shard);
        (self.manifest().carriers.find_carrier(key)).filter(|_| is_in_shard)
    }

    /// Returns the context of the proof of a bid by `carrier` on `lane`.
    pub fn get_bid_context(&self, carrier: &PublicKey, lane: LaneIndex) -> Context {
        hash("tally v1 bid context", &(self.digest, carrier, lane)).0
    }

    /// Returns the context of an [`ItemKind::Claim`](crate::ItemKind::Claim) by `carrier` on `lane`.
    pub fn get_claim_context(&self, carrier: &PublicKey, lane: LaneIndex) -> Context {
        hash("tally v1 claim context", &(self.digest, carrier, lane)).0
    }

    /// Returns the context of the exchange's opening of the declared total of `lane`.
    pub fn get_lane_context(&self, lane: LaneIndex) -> Context {
        hash("tally v2 lane context", &(self.digest, lane)).0
    }

    /// Checks that a carrier on the roster signed `submission` for this round.
    pub fn authenticate(&self, submission: &Submission) -> Result<CarrierIndex, Reason> {
        let header = submission.header();
        self.find_signer(header, || {
            header.verify(&self.committee, submission.signature())
        })
    }

    /// Does [`Self::authenticate`] for the header and signature of several submissions, and is faster.
    /// The carriers must be unable to predict `rng`.
    pub fn authenticate_each<'a>(
        &self,
        submissions: impl Iterator<Item = (&'a SubmissionHeader, &'a Signature)>,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Vec<Result<CarrierIndex, Reason>> {
        let (headers, entries): (Vec<_>, Vec<_>) = submissions
            .map(|(header, signature)| {
                (
                    header,
                    (
                        header.carrier,
                        header.get_digest(&self.committee),
                        *signature,
                    ),
                )
            })
            .unzip();
        (headers.into_iter().zip(verify_signatures(&entries, rng)))
            .map(|(header, is_valid)| self.find_signer(header, || is_valid))
            .collect()
    }

    fn find_signer(
        &self,
        header: &SubmissionHeader,
        verify_signature: impl FnOnce() -> bool,
    ) -> Result<CarrierIndex, Reason> {
        let carrier = self
            .find_carrier(&header.carrier)
            .ok_or(Reason::UnknownCarrier)?;
        if header.round == self.id() && verify_signature() {
            Ok(carrier)
        } else {
            Err(Reason::BadSignature)
        }
    }
}
