"""awards.json, recomputed from awards.md: derived secrets, declarations, openings and notices."""

import struct

import pytest

from tally_verifier.crypto.awards import AwardKeys, verify_declaration
from tally_verifier.crypto.bids import BidKeys
from tally_verifier.crypto.layout import Layout
from tally_verifier.crypto.one_of_many import derive_generators
from tally_verifier.crypto.ristretto import GENERATOR, FieldReader, decode_point, encode_points
from tally_verifier.crypto.transcript import Transcript
from tally_verifier.errors import InvalidProofError
from vectors import load_vectors, parse_scalar

VECTORS = load_vectors("awards")
PLAINTEXTS = [0, 1, 2**32]
DECISIONS = ["above_price", "awarded", "outranked"]
pytestmark = pytest.mark.parametrize("lane", VECTORS["lanes"])


def build_keys(lane):
    layout = Layout(lane["step_count"], lane["steps_per_element"], lane["carrier_count"])
    bid_keys = BidKeys(layout, [bytes.fromhex(key) for key in lane["public_keys"]])
    return AwardKeys(bid_keys, lane["award_rule"], bytes.fromhex(lane["award_key"]))


def parse_fields(vector, *names):
    return [bytes.fromhex(vector[name]) for name in names]


def derive_root(seed):
    return Transcript("tally v2 root secret", bytes.fromhex(seed)).derive_bytes("secret")


def assert_equality_proof(transcript, pairs, proof):
    challenge = int.from_bytes(proof[:16], "little")
    response = FieldReader(proof[16:], 1).read_scalar()
    transcript.append(*((response * base - challenge * image).encoding for base, image in pairs))
    assert transcript.derive_coefficients("challenge", 1) == [challenge]


def assert_loss_proof(keys, lane, context, sums, proof):
    """awards.md 4.3."""
    demand, supply = lane["demand"], lane["supply"]
    excess_width, cheaper_width = (supply - demand - 1).bit_length(), (demand - 1).bit_length()
    terms = [(excess_width, 1, 0)]
    if keys.is_cheapest_first:
        terms += [(excess_width, 0, 1), (cheaper_width, -1, 2**32 - 1), (cheaper_width, 2**32, 0)]
    weights = [(left << bit, right << bit) for width, left, right in terms for bit in range(width)]
    challenge = int.from_bytes(proof[:16], "little")
    reader = FieldReader(proof[16:], 3 + len(weights))
    (bit_commitment,) = reader.read_points(1)
    blinding, secret, *responses = reader.read_scalars(2 + len(weights))
    mask_commitment = blinding * GENERATOR - challenge * bit_commitment
    for index, response in enumerate(responses):
        first, second = derive_generators()[2 * index : 2 * index + 2]
        mask_commitment += response * first + response * (challenge - response) * second
    commitments = [
        bit_commitment,
        mask_commitment,
        secret * GENERATOR - challenge * keys.answer_key,
    ]
    for index in range(1 + keys.is_cheapest_first):
        ephemeral, masked = FieldReader(sums[index], 2).read_points(2)
        value = sum(pair[index] * each for pair, each in zip(weights, responses, strict=True))
        value += challenge * (demand + index)
        commitments.append(secret * ephemeral + value * GENERATOR - challenge * masked)
    bounds = struct.pack("<I", demand), struct.pack("<I", supply)
    transcript = Transcript("tally v2 loss", keys.digest, context, *bounds, b"".join(sums))
    transcript.append(*(point.encoding for point in commitments))
    assert transcript.derive_coefficients("challenge", 1) == [challenge]


def test_secrets_follow_from_the_seeds(lane):
    keys = build_keys(lane)
    items = derive_root(VECTORS["exchange_seed"]), bytes.fromhex(VECTORS["round_context"])
    for label, public_key in (("answer", keys.answer_key), ("notice", keys.notice_key)):
        (secret,) = Transcript("tally v2 award secret", *items).derive_scalars(label, 1)
        assert secret * GENERATOR == public_key
    for each in lane["declarers"]:
        transcript = Transcript("tally v2 bid randomness", derive_root(each["seed"]))
        transcript.append(keys.bid_keys.digest, bytes.fromhex(each["context"]))
        transcript.append(struct.pack("<H", each["step"]))
        assert transcript.derive_scalars("randomness", 1) == [parse_scalar(each["randomness"])]


def test_declarations_hold_their_answers_at_the_clearing_step_only(lane):
    keys, step = build_keys(lane), lane["clearing_step"]
    for each in lane["declarers"]:
        context, bid, declaration = parse_fields(each, "context", "ciphertext", "declaration")
        (masked,) = verify_declaration(keys, context, bid, step, declaration).elements
        plaintext = keys.get_plaintext(each["step"], step)
        assert plaintext == PLAINTEXTS[each["answer"]]
        assert masked == parse_scalar(each["randomness"]) * keys.answer_key + plaintext * GENERATOR
        with pytest.raises(InvalidProofError):
            verify_declaration(keys, context, bid, step + 1, declaration)


def test_total_opens_to_the_counts(lane):
    total, opening = parse_fields(lane, "total", "opening")
    answers = [each["answer"] for each in lane["declarers"]]
    context = bytes.fromhex(VECTORS["lane_context"])
    keys, counts = build_keys(lane), opening[:8]
    assert struct.unpack("<II", counts) == (answers.count(1), answers.count(2))
    ephemeral, masked = FieldReader(total, 2).read_points(2)
    mask = masked - int.from_bytes(counts, "little") * GENERATOR
    transcript = Transcript("tally v2 opening", keys.digest, context, total, counts)
    assert_equality_proof(
        transcript, [(GENERATOR, keys.answer_key), (ephemeral, mask)], opening[8:]
    )


def test_disclosures_open_the_notices(lane):
    keys, total = build_keys(lane), bytes.fromhex(lane["total"])
    for each in lane["declarers"]:
        context, declaration, ahead, sealed, disclosure = parse_fields(
            each, "context", "declaration", "ahead", "notice", "disclosure"
        )
        ephemeral, masked = FieldReader(declaration[:64], 2).read_points(2)
        answer, shared_secret = encode_points([ephemeral, masked]), disclosure[1:33]
        pairs = [
            (GENERATOR, ephemeral),
            (keys.answer_key, masked - PLAINTEXTS[disclosure[0]] * GENERATOR),
            (keys.notice_key, decode_point(shared_secret)),
        ]
        items = keys.digest, context
        transcript = Transcript("tally v2 disclosure", *items, answer, disclosure[:33])
        assert_equality_proof(transcript, pairs, disclosure[33:])

        transcript = Transcript("tally v2 notice", *items, answer + ahead + total, shared_secret)
        keystream = transcript.derive_bytes("keystream", len(sealed))
        tag, *body = (left ^ right for left, right in zip(sealed, keystream, strict=True))
        assert DECISIONS[tag] == each["decision"]
        if each["decision"] == "outranked":
            assert_loss_proof(keys, lane, context, [ahead, total], bytes(body))
        else:
            assert not any(body)
