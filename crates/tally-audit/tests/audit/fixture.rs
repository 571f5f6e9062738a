//! Builds archives directly from the cryptography and the protocol types, with access to every secret.

use std::num::NonZeroU8;
use std::sync::Arc;

use curve25519_dalek::Scalar;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use tally_audit::{AuditError, Finding, Report, audit_archive};
use tally_crypto::PointBatch;
use tally_crypto::bid::award::prove_declaration;
use tally_crypto::bid::{BidSecret, Decoder, LaneTotal, encrypt_bid};
use tally_crypto::threshold::{
    Dealing, EncodedTotal, KeyShare, PublicKeySet, TransportSecret, create_dealing,
    create_decryption_shares, decrypt_totals, open_dealings,
};
use tally_protocol::archive::{ArchivedSubmission, Entry, MAGIC};
use tally_protocol::*;

use crate::reference::Dealer;

pub const ROUND: RoundId = RoundId(7);
pub const CLOSE_TIME: Timestamp = Timestamp(1_800_000_000_000);
pub const EXTENDED_CLOSE_TIME: Timestamp = Timestamp(1_800_000_600_000);
/// Node 4 deals a wrong share to node 2, so nodes 1 to 3 are the dealers and the quorum.
pub const QUORUM: [u8; 3] = [1, 2, 3];
pub const SHARD_COUNT: NonZeroU8 = NonZeroU8::new(3).expect("3 is not 0");
const EXCHANGE: u8 = 100;

/// A carrier index, a lane index and the lowest step with a yes.
pub type PlainBid = (u8, u32, Option<u16>);

/// Lane 0 clears at step 5, lane 1 is uncleared, lane 2 is withheld and lane 3 has no bids.
pub const BIDS: [PlainBid; 10] = [
    (0, 0, Some(2)),
    (0, 1, Some(15)),
    (0, 2, Some(3)),
    (1, 0, Some(5)),
    (1, 1, None),
    (2, 0, Some(5)),
    (2, 1, None),
    (3, 0, Some(9)),
    (3, 2, Some(0)),
    (4, 0, None),
];

fn derive_key(index: u8) -> SigningKey {
    SigningKey::from_seed(&[index; 32])
}

pub fn get_carrier_key(carrier: u8) -> SigningKey {
    derive_key(200 + carrier)
}

pub fn create_committee() -> Committee {
    let create_member = |node: u8| Member {
        name: format!("Node {node}"),
        public_key: derive_key(node).public_key(),
        peer_address: format!("127.0.0.1:700{node}"),
        api_url: format!("http://127.0.0.1:800{node}"),
        api_certificate: None,
        succession_key: None,
    };
    let file = CommitteeFile {
        version: CommitteeFile::VERSION,
        threshold: QUORUM.len(),
        first_round: RoundId(1),
        exchange_key: derive_key(EXCHANGE).public_key(),
        members: (1..=4).map(create_member).collect(),
    };
    Committee::new(file).expect("the committee is valid")
}

fn create_manifest(lane_count: usize, format: Format) -> Manifest {
    let create_lane = |index| Lane {
        id: format!("L{index}"),
        origin: "Zürich".to_owned(),
        destination: format!("Depot {index}"),
        min_price: Price(1_000_000_000),
        price_step: Price(12_500_000),
        demand: 2,
        ..Lane::default()
    };
    let create_carrier = |index| Carrier {
        id: format!("C{index}"),
        public_key: get_carrier_key(index).public_key(),
    };
    Manifest {
        format,
        title: "Week 7".to_owned(),
        close_time: CLOSE_TIME,
        grace_ms: Manifest::DEFAULT_GRACE_MS,
        claim_period_ms: 60_000,
        min_bids: 3,
        step_count: 16,
        steps_per_element: 3,
        award_key: derive_award_secret(&create_committee(), &derive_key(EXCHANGE), ROUND)
            .get_public_keys(),
        lanes: (0..lane_count).map(create_lane).collect(),
        carriers: (0..6).map(create_carrier).collect(),
        ..Manifest::default()
    }
}

pub fn sign_record(node: u8, body: RecordBody) -> Entry {
    let record = Record { round: ROUND, body };
    Entry::Record(Arc::new(Signed::new(
        &create_committee(),
        NodeId(node),
        &derive_key(node),
        record,
    )))
}

pub fn certify_statement<T: Statement>(statement: T) -> Certificate<T> {
    let digest = statement.get_digest(&create_committee());
    let signatures = QUORUM
        .map(|node| (NodeId(node), derive_key(node).sign(&digest)))
        .to_vec();
    Certificate {
        statement,
        signatures,
    }
}

/// Returns the digest of the proposal of `motion`, and the records that adopt it.
pub fn adopt_motion(motion: Motion) -> (Digest, Vec<Entry>) {
    let (committee, proposal) = (
        create_committee(),
        Proposal {
            round: ROUND,
            motion,
        },
    );
    let digest = proposal.get_digest(&committee);
    let proposal = SignedProposal::new(&committee, &derive_key(EXCHANGE), proposal);
    let mut entries = vec![sign_record(1, RecordBody::Propose(proposal))];
    entries.extend(QUORUM.map(|node| sign_record(node, RecordBody::Approve(digest))));
    (digest, entries)
}

/// Signs `items` and archives those for which `is_accepted` yields `true`.
pub fn sign_items(
    carrier: u8,
    kind: ItemKind,
    items: &[Item],
    is_accepted: impl Iterator<Item = bool>,
) -> Entry {
    let submission = Submission::sign(
        &create_committee(),
        &get_carrier_key(carrier),
        kind,
        ROUND,
        items,
    );
    let submission = submission.expect("the submission is within the limits");
    Entry::Submission(
        ArchivedSubmission::new(&submission, is_accepted).expect("an item is accepted"),
    )
}

pub fn sign_item(carrier: u8, kind: ItemKind, item: Item) -> Entry {
    sign_items(carrier, kind, &[item], [true].into_iter())
}

/// A round's archive by section, and the secrets with which a test can forge more of it.
pub struct Fixture {
    pub round: VerifiedRound,
    pub keys: PublicKeySet,
    pub key_shares: Vec<KeyShare>,
    pub rng: ChaCha20Rng,
    pub encrypted_bids: Vec<(u8, Item, Vec<BidSecret>)>,
    pub certified: Option<CertifiedRound>,
    pub records: Vec<Entry>,
    pub clearing_steps: Option<Vec<Option<u16>>>,
    pub bids: Vec<Entry>,
    pub shares: Vec<Entry>,
    pub result: Option<PublishedResult>,
    pub claims: Vec<Entry>,
    pub checkpoint: Option<Certificate<Checkpoint>>,
}

/// Returns the records of the keys of `secrets`. That of node 1 replaces an earlier one.
fn sign_transport_keys(secrets: &[TransportSecret], rng: &mut ChaCha20Rng) -> Vec<Entry> {
    let replaced_key = TransportSecret::generate(rng).public_key();
    let mut records = vec![sign_record(
        1,
        RecordBody::TransportKey {
            sequence: 0,
            key: replaced_key,
        },
    )];
    records.extend((1..).zip(secrets).map(|(node, secret)| {
        sign_record(
            node,
            RecordBody::TransportKey {
                sequence: 1,
                key: secret.public_key(),
            },
        )
    }));
    records
}

pub fn create_delegation(node: u8, shard_count: NonZeroU8) -> Delegation {
    Delegation::new(
        &create_committee(),
        ROUND,
        NodeId(node),
        &derive_key(node),
        shard_count,
    )
}

/// Appends the delegations of [`QUORUM`] to `records` if there are shards, and returns `shard_keys`.
fn delegate_keys(shard_count: NonZeroU8, records: &mut Vec<Entry>) -> Vec<Vec<PublicKey>> {
    if shard_count.get() == 1 {
        return Vec::new();
    }
    let shard_keys = QUORUM.map(|node| {
        let delegation = create_delegation(node, shard_count);
        records.push(sign_record(node, RecordBody::Delegate(delegation.clone())));
        delegation.0.iter().map(|(key, _)| *key).collect()
    });
    shard_keys.into_iter().chain([Vec::new()]).collect()
}

impl Fixture {
    pub fn get_shard(&self, carrier: u8) -> ShardIndex {
        (self.round).get_carrier_shard(&get_carrier_key(carrier).public_key())
    }

    /// Runs key generation, with one dealer disqualified, and adopts an extension.
    pub fn open_round(lane_count: usize) -> Self {
        Self::open_round_with_format(lane_count, Format::CURRENT)
    }

    pub fn open_round_with_format(lane_count: usize, format: Format) -> Self {
        Self::open_manifest(create_manifest(lane_count, format))
    }

    /// Opens a round with 4 lanes and 3 shards, for which node 4 delegates no keys.
    pub fn open_sharded_round() -> Self {
        Self::open_manifest(Manifest {
            shard_count: SHARD_COUNT,
            ..create_manifest(4, Format::CURRENT)
        })
    }

    /// Opens a round with 4 lanes, whose `max_units` are 3, 1, 4 and 2.
    pub fn open_round_with_units() -> Self {
        let mut manifest = create_manifest(4, Format::CURRENT);
        for (lane, count) in manifest.lanes.iter_mut().zip([3, 1, 4, 2]) {
            lane.max_units = MaxUnits::new(count).expect("the count is within the limit");
        }
        Self::open_manifest(manifest)
    }

    fn open_manifest(manifest: Manifest) -> Self {
        let (committee, mut rng) = (create_committee(), ChaCha20Rng::seed_from_u64(1));
        let manifest = Arc::new(manifest);
        let secrets = [(); 4].map(|()| TransportSecret::generate(&mut rng));
        let transport_keys: Vec<_> = secrets
            .iter()
            .map(|secret| Some(secret.public_key()))
            .collect();
        let mut records = sign_transport_keys(&secrets, &mut rng);
        records.extend(adopt_motion(Motion::Open(manifest.clone())).1);
        let shard_keys = delegate_keys(manifest.shard_count, &mut records);

        let (layout, digest) = (
            manifest.get_layout().expect("the layout is valid"),
            manifest.get_digest(),
        );
        let parameters =
            get_dkg_parameters(&committee, ROUND, digest, layout, transport_keys.clone());
        let mut encoded_dealings = QUORUM
            .map(|node| create_dealing(&parameters, node, &mut rng))
            .to_vec();
        let mut dishonest_dealer = Dealer::new(&parameters, 4, &mut rng);
        dishonest_dealer.share_errors.push((2, 0, Scalar::ONE));
        encoded_dealings.push(dishonest_dealer.encode_dealing(&parameters).bytes);
        let mut dealings = Vec::new();
        for (node, bytes) in (1..).zip(encoded_dealings) {
            dealings.push(Arc::new(
                Dealing::verify(&parameters, node, &bytes).expect("the proof is valid"),
            ));
            records.push(sign_record(node, RecordBody::Dealing(bytes)));
        }
        let complaints = open_dealings(&parameters, &dealings, 2, &secrets[1], &mut rng);
        let proof = complaints
            .expect_err("node 2 has a wrong share")
            .remove(0)
            .proof;
        records.push(sign_record(
            2,
            RecordBody::Complaint {
                dealer: NodeId(4),
                proof,
            },
        ));
        dealings.pop();
        let open_share = |node: u8| {
            let secret = &secrets[usize::from(node - 1)];
            open_dealings(&parameters, &dealings, node, secret, &mut rng)
                .expect("the shares are valid")
        };
        let key_shares = QUORUM.map(open_share).into();
        let dealers = QUORUM.map(NodeId).into_iter().collect();
        records.extend(QUORUM.map(|node| sign_record(node, RecordBody::Confirm(dealers))));
        records.extend(
            QUORUM.map(|node| sign_record(node, RecordBody::Timeout(TimeoutPhase::Confirmations))),
        );
        records.extend(
            adopt_motion(Motion::Extend {
                close_time: EXTENDED_CLOSE_TIME,
            })
            .1,
        );

        let keys = PublicKeySet::combine(&parameters, &dealings).expect("there are enough dealers");
        let round_keys = certify_statement(RoundKeys {
            shard_keys,
            round: ROUND,
            manifest: digest,
            transport_keys,
            dealers,
            confirmations: dealers,
            key_set: Digest(keys.digest()),
            encryption_keys: keys.encryption_keys(),
        });
        let certified = CertifiedRound {
            manifest,
            keys: round_keys,
        };
        Self {
            round: VerifiedRound::new(&committee, certified.clone())
                .expect("the round is certified"),
            keys,
            key_shares,
            rng,
            encrypted_bids: Vec::new(),
            certified: Some(certified),
            records,
            clearing_steps: None,
            bids: Vec::new(),
            shares: Vec::new(),
            result: None,
            claims: Vec::new(),
            checkpoint: None,
        }
    }

    /// A round that ends at its result. `bids` are in ascending order of carrier.
    pub fn publish_result(lane_count: usize, bids: &[PlainBid]) -> Self {
        Self::publish_result_without(lane_count, bids, &[])
    }

    /// Does [`Self::publish_result`] after a withdrawal of the lanes `withdrawn`, if there are any.
    pub fn publish_result_without(
        lane_count: usize,
        bids: &[PlainBid],
        withdrawn: &[LaneIndex],
    ) -> Self {
        Self::close_round(Self::open_round(lane_count), bids, withdrawn)
    }

    /// Takes the open round `fixture` to its result.
    pub fn close_round(mut fixture: Self, bids: &[PlainBid], withdrawn: &[LaneIndex]) -> Self {
        let lane_count = fixture.round.manifest().lanes.len();
        if !withdrawn.is_empty() {
            fixture.withdraw_lanes(withdrawn);
        }
        let mut builder = ClosedSetBuilder::new(lane_count);
        let mut submissions = Vec::from_iter(bids.chunk_by(|left, right| left.0 == right.0));
        submissions.sort_by_key(|bids| fixture.get_shard(bids[0].0));
        for carrier_bids in submissions {
            let carrier = carrier_bids[0].0;
            builder.select_shard(fixture.get_shard(carrier));
            // Each submission starts with a refused item, whose bytes the archive omits.
            let mut items = vec![Item {
                lane: LaneIndex(0),
                bytes: vec![0; 8].into(),
            }];
            for &bid in carrier_bids {
                let (item, secret) = fixture.encrypt_bid(bid);
                let key = get_carrier_key(carrier).public_key();
                builder.add_bid(
                    item.lane,
                    &ItemId::new(ItemKind::Bid, ROUND, &key, item.lane, &item.bytes),
                );
                let ciphertext = fixture.round.hash_ciphertexts([&item.bytes[..]])[0];
                builder.add_ciphertext(item.lane, ciphertext);
                items.push(item.clone());
                fixture.encrypted_bids.push((carrier, item, secret));
            }
            fixture.bids.push(sign_items(
                carrier,
                ItemKind::Bid,
                &items,
                (0..).map(|index| index > 0),
            ));
        }
        let seal = RecordBody::DatedSeal {
            kind: ItemKind::Bid,
            deadline: EXTENDED_CLOSE_TIME,
            time: Timestamp(EXTENDED_CLOSE_TIME.0 + 4_000),
        };
        fixture
            .records
            .extend(QUORUM.map(|node| sign_record(node, seal.clone())));
        let (set, withdrawn) = (
            builder.build(&fixture.round),
            withdrawn.iter().copied().collect(),
        );
        fixture.decrypt_set(&set.with_withdrawn_lanes(&fixture.round, withdrawn));
        fixture
    }

    pub fn withdraw_lanes(&mut self, lanes: &[LaneIndex]) {
        let (lanes, reason) = (lanes.to_vec(), "Wrong grid".to_owned());
        (self.records).extend(adopt_motion(Motion::WithdrawLanes { lanes, reason }).1);
    }

    /// The round of [`BIDS`], with the declarations of carriers 0 to 3 on lane 0 and a checkpoint.
    pub fn complete_round() -> Self {
        Self::finish_round(Self::open_round(4))
    }

    /// Does [`Self::complete_round`] from the open round `fixture`.
    pub fn finish_round(fixture: Self) -> Self {
        let mut fixture = Self::close_round(fixture, &BIDS, &[]);
        fixture.declare_answers();
        fixture
    }

    /// Adds the declarations of carriers 0 to 3 on lane 0 of [`BIDS`], and the checkpoint.
    pub fn declare_answers(&mut self) {
        let mut answers = Vec::new();
        let mut carriers = [2, 0, 3, 1];
        carriers.sort_by_key(|carrier| self.get_shard(*carrier));
        for carrier in carriers {
            let item = self.create_claim(carrier, 0, 5);
            let declared = self.round.list_answers(&item.bytes);
            answers.extend(declared.map(|each| (item.lane, CarrierIndex(carrier.into()), each)));
            self.claims.push(sign_item(carrier, ItemKind::Claim, item));
        }
        let result = self.get_result().clone();
        self.clearing_steps = Some(result.lanes.iter().map(|lane| lane.clearing_step).collect());
        let bids = BIDS.map(|(carrier, lane, _)| (LaneIndex(lane), CarrierIndex(carrier.into())));
        let bid_ids = self.encrypted_bids.iter().map(|(carrier, item, _)| {
            let key = get_carrier_key(*carrier).public_key();
            ItemId::new(ItemKind::Bid, ROUND, &key, item.lane, &item.bytes)
        });
        let blinding = tally_protocol::derive_blinding(&self.round, bid_ids);
        let conclusion = Conclusion::Declared {
            result: result.certificate.statement,
            declarations: Ranking::new(
                &self.round,
                &Declarations::new(&result, blinding, bids, answers),
            )
            .summarize(),
        };
        self.checkpoint = Some(certify_statement(Checkpoint {
            round: ROUND,
            conclusion,
        }));
    }

    /// Adopts a cancellation and certifies it.
    pub fn cancel_round(&mut self) {
        let reason = "Wrong lanes".to_owned();
        self.end_round(Motion::Cancel { reason }, None);
    }

    /// Returns a closed round that nodes 3 and 4 cannot decrypt, whose keys took a second attempt.
    pub fn void_round() -> Self {
        let reason = "Lost shares".to_owned();
        let mut fixture = Self::lose_key_shares(&[1, 2]);
        fixture.end_round(Motion::Void { reason }, None);
        fixture
    }

    /// Returns the same round, except that node 3 first stated that it holds a key share.
    pub fn void_round_late() -> Self {
        let reason = "Lost shares".to_owned();
        let mut fixture = Self::lose_key_shares(&[1, 2, 3]);
        fixture.end_round(Motion::LateVoid { reason }, Some(NodeId(3).into()));
        fixture
    }

    fn lose_key_shares(holders: &[u8]) -> Self {
        let mut fixture = Self::open_round(4);
        let retry = |entry: &Entry| match entry {
            Entry::Record(record) if record.statement.body.is_dkg_step() => sign_record(
                record.signer.0,
                record.statement.body.clone().with_attempt(1),
            ),
            _ => entry.clone(),
        };
        fixture.records = Self::publish_result(4, &BIDS)
            .records
            .iter()
            .map(retry)
            .collect();
        let statements = (holders.iter().map(|node| (*node, RecordBody::HoldsShare)))
            .chain([3, 4].map(|node| (node, RecordBody::NoKeyShare)));
        (fixture.records).extend(statements.map(|(node, body)| sign_record(node, body)));
        fixture
    }

    fn end_round(&mut self, motion: Motion, defaulters: Option<NodeSet>) {
        let (digest, records) = adopt_motion(motion);
        self.records.extend(records);
        let events = self.collect_events();
        let has_manifest = events.proposals.len() > 1;
        let events = events
            .get_digest(self.round.manifest().format)
            .filter(|_| has_manifest);
        let conclusion = Conclusion::from_cancellation(digest, defaulters, events);
        self.checkpoint = Some(certify_statement(Checkpoint {
            round: ROUND,
            conclusion,
        }));
    }

    fn collect_events(&self) -> RoundEvents {
        let mut events = RoundEvents::default();
        let bodies = self.records.iter().map(get_record_body);
        for body in bodies.clone() {
            let signer_count = bodies.clone().filter(|other| *other == body).count();
            match body {
                RecordBody::Approve(digest) => events.proposals.insert(*digest),
                RecordBody::Hold { close_time } if signer_count > 1 => {
                    events.held_closes.insert(*close_time)
                }
                _ => continue,
            };
        }
        events
    }

    /// Holds both closes. The extension ends the first hold, and a release the second.
    pub fn hold_closes(mut self) -> Self {
        for close_time in [CLOSE_TIME, EXTENDED_CLOSE_TIME] {
            (self.records)
                .extend([1, 2].map(|node| sign_record(node, RecordBody::Hold { close_time })));
        }
        let close_time = EXTENDED_CLOSE_TIME;
        self.records
            .extend(adopt_motion(Motion::Release { close_time }).1);
        self
    }

    /// On a lane with units, carrier `c` offers up to `c + 1`: two at `step`, and any further 3 steps above.
    pub fn encrypt_bid(&mut self, (carrier, lane, step): PlainBid) -> (Item, Vec<BidSecret>) {
        let (lane, key) = (LaneIndex(lane), get_carrier_key(carrier));
        let encrypt_unit = |(context, unit): (_, u16)| {
            let step = (step.filter(|_| unit <= carrier.into())).map(|step| step + unit / 2 * 3);
            let root = key.derive_root_secret();
            encrypt_bid(
                self.round.encryption_key(),
                &root,
                &context,
                step,
                &mut self.rng,
            )
            .expect("the step is on the grid")
        };
        let contexts = self.round.list_bid_contexts(&key.public_key(), lane);
        let (bids, secrets): (Vec<_>, _) = contexts.zip(0..).map(encrypt_unit).unzip();
        let bytes = bids.concat().into();
        (Item { lane, bytes }, secrets)
    }

    /// Declares the answer of the carrier's latest bid on `lane` at `step`.
    pub fn create_claim(&mut self, carrier: u8, lane: u32, step: u16) -> Item {
        let lane = LaneIndex(lane);
        let bid = self
            .encrypted_bids
            .iter()
            .rfind(|bid| bid.0 == carrier && bid.1.lane == lane);
        let (_, _, secrets) = bid.expect("the carrier has a bid on the lane");
        let context = self
            .round
            .get_claim_context(&get_carrier_key(carrier).public_key(), lane);
        let declarations = secrets.iter().map(|secret| {
            prove_declaration(
                self.round.award_key(),
                &context,
                secret,
                step,
                &mut self.rng,
            )
            .expect("the step is on the grid")
        });
        let bytes = Vec::from_iter(declarations).concat().into();
        Item { lane, bytes }
    }

    /// Returns the totals of `lanes`, and their elements.
    pub fn add_lane_bids(&self, lanes: &[LaneIndex]) -> (Vec<EncodedTotal>, PointBatch) {
        let mut elements = self.keys.get_backend().create_identities(0);
        let add_bids = |lane: &LaneIndex| {
            let (mut total, mut bid_count) = (LaneTotal::new(self.round.layout()), 0);
            for (_, item, secrets) in self.encrypted_bids.iter().filter(|bid| bid.1.lane == *lane) {
                total
                    .add_encoded(&item.bytes)
                    .expect("the bid is well-formed");
                bid_count += secrets.len() as u32;
            }
            elements.append(&total.get_elements());
            let mut ciphertext = total.to_bytes();
            if self.round.manifest().format >= Format::V5 {
                ciphertext.truncate(32);
            }
            EncodedTotal {
                ciphertext,
                bid_count,
            }
        };
        (lanes.iter().map(add_bids).collect(), elements)
    }

    fn decrypt_set(&mut self, set: &ClosedSet) {
        let decoder = Decoder::new(self.round.layout());
        let (mut histograms, mut seed) = (Vec::new(), Digest([0; 32]));
        for (chunk, lanes) in (0..).zip(&set.chunks) {
            let (totals, elements) = self.add_lane_bids(lanes);
            let context = set.get_share_context(chunk);
            let create_shares = |share| {
                create_decryption_shares(&self.keys, share, &context, &totals, &mut self.rng)
            };
            let share_sets: Vec<_> = self.key_shares.iter().map(create_shares).collect();
            let inputs: Vec<_> = (1..).zip(share_sets.iter().map(Vec::as_slice)).collect();
            let decryption =
                decrypt_totals(&self.keys, &decoder, &context, &totals, &elements, &inputs)
                    .expect("the shares are valid");
            histograms.extend(decryption.get_histograms().expect("no element is hard"));
            seed = Digest(decryption.seed);
            let sign_shares =
                |(node, shares)| sign_record(node, RecordBody::Shares { chunk, shares });
            self.shares.extend((1..).zip(share_sets).map(sign_shares));
        }
        let lanes = set.clear_lanes(self.round.manifest(), histograms);
        let certificate =
            certify_statement(set.summarize(ROUND, &lanes, seed, &self.collect_events()));
        self.result = Some(PublishedResult { lanes, certificate });
    }

    pub fn get_result(&mut self) -> &mut PublishedResult {
        self.result.as_mut().expect("the round has a result")
    }

    /// Makes the quorum certify the lane results as they are now, as dishonest nodes would.
    pub fn recertify_result(&mut self) {
        let result = self.get_result();
        let lanes = encoding::hash("tally v1 lane results", &result.lanes);
        result.certificate = certify_statement(ResultSummary {
            lanes,
            ..result.certificate.statement
        });
    }

    /// Makes the quorum certify changed keys, as dishonest nodes would.
    pub fn recertify_keys(&mut self, change: impl FnOnce(&mut RoundKeys)) {
        let certified = self.certified.as_mut().expect("the round has keys");
        change(&mut certified.keys.statement);
        certified.keys = certify_statement(certified.keys.statement.clone());
    }

    /// Returns the index of the last record of `node` that satisfies `predicate`.
    pub fn find_record(&self, node: u8, predicate: impl Fn(&RecordBody) -> bool) -> usize {
        let is_match = |entry: &Entry| matches!(entry, Entry::Record(record) if record.signer.0 == node && predicate(&record.statement.body));
        self.records
            .iter()
            .rposition(is_match)
            .expect("the record exists")
    }

    pub fn encode_archive(&self) -> Vec<u8> {
        let entries = (self.certified.clone().map(Entry::Round).into_iter())
            .chain(self.records.clone())
            .chain(self.clearing_steps.clone().map(Entry::ClearingSteps))
            .chain([&self.bids[..], &self.shares].concat())
            .chain(
                self.result
                    .clone()
                    .map(|result| Entry::Result(result.into())),
            )
            .chain(self.claims.clone())
            .chain(self.checkpoint.clone().map(Entry::Checkpoint));
        MAGIC
            .into_iter()
            .chain(entries.flat_map(|entry| entry.to_frame()))
            .collect()
    }

    pub fn run_audit(&self) -> Result<Report, Finding> {
        audit_bytes(&create_committee(), &self.encode_archive())
    }

    /// Asserts that the audit fails with a message that contains each of `expected_parts`.
    #[track_caller]
    pub fn assert_finding(&self, expected_parts: &[&str]) {
        let message = self
            .run_audit()
            .expect_err("the audit must fail")
            .to_string();
        for part in expected_parts {
            assert!(
                message.contains(part),
                "{message:?} does not contain {part:?}"
            );
        }
    }
}

pub fn get_record_body(entry: &Entry) -> &RecordBody {
    match entry {
        Entry::Record(record) => &record.statement.body,
        _ => panic!("the entry is not a record"),
    }
}

pub fn audit_bytes(committee: &Committee, archive: &[u8]) -> Result<Report, Finding> {
    audit_archive(committee, archive, 2).map_err(|error| match error {
        AuditError::Invalid(finding) => finding,
        AuditError::Io(error) => panic!("reading a slice failed: {error}"),
    })
}
