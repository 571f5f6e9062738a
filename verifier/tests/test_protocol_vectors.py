"""protocol.json. Types that are not in archives, such as receipts, are defined here."""

from dataclasses import dataclass, replace

import pytest

from provers import sign_message
from tally_verifier import digests, messages
from tally_verifier.borsh import U8, U32, U64, decode, encode
from tally_verifier.checks.result import verify_published_result
from tally_verifier.committee import parse_committee
from tally_verifier.crypto.ed25519 import is_valid_key, is_valid_signature
from tally_verifier.errors import InvalidValueError
from tally_verifier.messages import Digest, ItemKind
from tally_verifier.report import Tally
from tally_verifier.round import VerifiedRound, verify_manifest
from tally_verifier.tables import format_price
from vectors import VECTOR_DIRECTORY, load_vectors


@dataclass
class Outcome:
    id: Digest
    carrier: U32
    lane: U32
    refusal: U8 | None


@dataclass
class OutcomeRoot:
    DOMAIN = "tally v1 outcome root"
    round: U64
    kind: ItemKind
    height: U64
    leaf_count: U32
    root: Digest


@dataclass
class Receipt:
    outcome: Outcome
    index: U32
    path: list[Digest]
    certificate: messages.Certificate[OutcomeRoot]


@dataclass
class IdAndReason:
    id: Digest
    reason: U8


@dataclass
class RefusedItems:
    kind: ItemKind
    items: list[IdAndReason]


@dataclass
class Refusal:
    DOMAIN = "tally v1 refusal"
    round: U64
    scope: IdAndReason | RefusedItems


@dataclass
class Submission:
    version: U8
    kind: ItemKind
    round: U64
    carrier: messages.PublicKey
    items: list[messages.Item]
    signature: messages.Signature


VECTORS = load_vectors("protocol")
STATEMENT_TYPES = {"OutcomeRoot": OutcomeRoot, "Refusal": Refusal, **vars(messages)}
COMMITTEE = parse_committee(VECTORS["committee"]["toml"].encode())


def decode_vector(vector, schema):
    value = decode(bytes.fromhex(vector["encoding"]), schema)
    assert encode(value, schema).hex() == vector["encoding"]
    return value


ROUND = VerifiedRound(COMMITTEE, decode_vector(VECTORS["round"], messages.CertifiedRound))
RESULT = decode_vector(VECTORS["result"], messages.PublishedResult)


def test_committee():
    assert COMMITTEE.id.hex() == VECTORS["committee"]["id"]


@pytest.mark.parametrize("case", VECTORS["signatures"], ids=lambda case: case["name"])
def test_signature(case):
    key, message, signature = (
        bytes.fromhex(case[name]) for name in ("key", "message", "signature")
    )
    assert is_valid_signature(key, message, signature) == case["is_valid"]
    assert is_valid_key(key) == case["is_valid_key"]


@pytest.mark.parametrize("case", VECTORS["statements"], ids=lambda case: case["name"])
def test_statement(case):
    type_name, *variant_names = case["name"].split()
    statement = decode_vector(case, STATEMENT_TYPES[type_name])
    if variant_names and type_name != "Refusal":
        assert [type(list(vars(statement).values())[-1]).__name__] == variant_names
    digest = COMMITTEE.hash_statement(statement)
    assert digest.hex() == case["digest"]
    COMMITTEE.verify_signature(statement, 1, bytes.fromhex(case["signature_of_node_1"]))
    assert sign_message(1, digest).hex() == case["signature_of_node_1"]


def test_manifest():
    manifest = decode_vector(VECTORS["manifest"], messages.Manifest)
    verify_manifest(manifest)
    assert digests.hash_manifest(manifest).hex() == VECTORS["manifest"]["digest"]
    expected = VECTORS["manifest"]["value"]
    assert manifest.bidder_list.name.lower() == expected["bidder_list"]
    other_names = {"format", "award_rule", "award_key", "lanes", "bidder_list", "carriers"}
    for name in expected.keys() - other_names:
        assert getattr(manifest, name) == expected[name]
    assert manifest.lanes[0].origin == expected["lanes"][0]["origin"]
    assert format_price(manifest.lanes[0], 0) == expected["lanes"][0]["min_price"]


@pytest.mark.parametrize(
    ("fields", "pattern"),
    [
        ({"min_bids": 2}, "min_bids 2"),
        ({"grace_ms": 0}, "grace_ms"),
        ({"step_count": 257}, "step_count 257"),
        ({"steps_per_element": 0}, "steps_per_element 0"),
        ({"title": "\x85"}, "control character"),
        ({"title": "ü" * 101}, "exceeds 200 bytes"),
        ({"lanes": []}, "lane count 0"),
        ({"lanes": ROUND.manifest.lanes * 2}, "lane id"),
        ({"lanes": [replace(ROUND.manifest.lanes[0], price_step=2**62)]}, "overflow"),
        ({"carriers": [messages.Carrier("C", bytes(32))]}, "key of carrier 'C'"),
    ],
)
def test_invalid_manifest(fields, pattern):
    with pytest.raises(InvalidValueError, match=pattern):
        verify_manifest(replace(ROUND.manifest, **fields))


def test_round():
    expected = VECTORS["round"]
    assert ROUND.digest.hex() == expected["digest"]
    context = digests.derive_dkg_context(
        COMMITTEE.id, ROUND.id, ROUND.manifest, ROUND.keys.transport_keys
    )
    assert context.hex() == expected["dkg_context"]
    key = ROUND.manifest.carriers[0].public_key
    for kind in ItemKind:
        context = digests.derive_item_context(kind, ROUND.digest, key, 2)
        assert context.hex() == expected[f"{kind.name.lower()}_context_of_carrier_0_lane_2"]


def test_submission():
    submission = decode_vector(VECTORS["submission"], Submission)
    fields = (submission.kind, submission.round, submission.carrier)
    ids = [digests.compute_item_id(*fields, item) for item in submission.items]
    assert [each.hex() for each in ids] == VECTORS["submission"]["item_ids"]
    header = messages.SubmissionHeader(*fields, ids)
    assert is_valid_signature(
        submission.carrier, COMMITTEE.hash_statement(header), submission.signature
    )
    submission_id = digests.compute_hash(
        "tally v1 submission id", encode(header), submission.signature
    )
    assert submission_id.hex() == VECTORS["submission"]["id"]


@pytest.mark.parametrize("case", VECTORS["receipts"])
def test_receipt(case):
    receipt = decode_vector(case, Receipt)
    COMMITTEE.verify_certificate(receipt.certificate)
    node = digests.compute_hash("tally v1 outcome", encode(receipt.outcome))
    assert node.hex() == case["leaf"]
    index, width = receipt.index, receipt.certificate.statement.leaf_count
    while width > 1:
        if index % 2:
            node = digests.compute_hash("tally v1 merkle node", receipt.path.pop(0), node)
        elif index + 1 < width:
            node = digests.compute_hash("tally v1 merkle node", node, receipt.path.pop(0))
        index, width = index // 2, (width + 1) // 2
    assert (node, receipt.path) == (receipt.certificate.statement.root, [])


def test_reasons_are_numbered_as_in_the_specification():
    specification = (VECTOR_DIRECTORY.parent / "protocol.md").read_text()
    for reason in VECTORS["reasons"]:
        assert f" {decode_vector(reason, U8)} {reason['code']}" in specification


def test_result():
    verify_published_result(ROUND, RESULT)
    lanes = [
        [bytes([16 * lane + index]) * 32 for index in range(bid_count)]
        for lane, bid_count in enumerate([4, 3, 2, 0])
    ]
    lane_sets = digests.build_lane_sets(
        ROUND.manifest, [digests.hash_bid_ids([ids]) for ids in lanes], lanes
    )
    closed_set = digests.hash_closed_set(ROUND.digest, lane_sets, [])
    assert closed_set.hex() == VECTORS["result"]["closed_set"]
    context = digests.derive_chunk_context(closed_set, 0)
    assert context.hex() == VECTORS["result"]["share_context_of_chunk_0"]


def test_awards():
    claims = decode(bytes.fromhex(VECTORS["awards"]["claims"]), list[messages.Claim])
    winners = Tally(ROUND.manifest, [], RESULT, claims, has_lane_shares=True).draw_winners()
    assert sorted(claim.carrier for claim in winners) == VECTORS["awards"]["winners"]
    assert [claim.carrier for claim in claims if claim not in winners] == VECTORS["awards"][
        "unsuccessful"
    ]
