"""awards.json, recomputed from awards.md: derived secrets, declarations, openings and notices."""

import struct

import pytest

from tally_verifier.crypto.awards import (
    AwardKeys,
    verify_declaration,
    verify_loss,
    verify_shortfall,
    verify_win,
)
from tally_verifier.crypto.bids import BidKeys
from tally_verifier.crypto.layout import Layout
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


def compute_proof_sizes(keys, demand, supply):
    maxima = [[supply - demand - 1] * 2 + [demand - 1] * 2, [demand - 1] * 3 + [supply]]
    count = 4 if keys.is_cheapest_first else 1
    return [112 + 32 * sum(each.bit_length() for each in row[:count]) for row in maxima]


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


def test_shortfall_proof_is_valid_for_its_statement_only(lane):
    keys, context = build_keys(lane), bytes.fromhex(VECTORS["lane_context"])
    demand, (total, proof) = lane["short_demand"], parse_fields(lane, "total", "shortfall_proof")
    verify_shortfall(keys, context, demand, total, proof)
    partial_sum = bytes.fromhex(lane["declarers"][-1]["ahead"])
    for arguments in [
        (bytes(32), demand, total, proof),
        (context, demand - 1, total, proof),
        (context, demand, partial_sum, proof),
        (context, demand, total, proof[:-32] + proof[-64:-32]),
    ]:
        with pytest.raises(InvalidProofError):
            verify_shortfall(keys, *arguments)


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
        bounds, proof_size = (lane["demand"], lane["supply"]), 0
        loss_size, win_size = compute_proof_sizes(keys, *bounds)
        assert len(body) == max(loss_size, win_size)
        if each["answer"] == 1:
            is_winner = each["decision"] == "awarded"
            verify, proof_size = (verify_win, win_size) if is_winner else (verify_loss, loss_size)
            verify(keys, context, bounds, [ahead, total], bytes(body[:proof_size]))
        assert not any(body[proof_size:])

        transcript = Transcript("tally v2 notice", *items, answer + ahead + total, shared_secret)
        relisted = bytes.fromhex(each["relisted_notice"])
        tag, *body = (left ^ right for left, right in zip(relisted, keystream, strict=True))
        assert tag == 4 + transcript.derive_bytes("tag")[0] % 2
        transcript = Transcript("tally v2 notice", *items, answer + ahead + total, shared_secret)
        assert bytes(body) == transcript.derive_bytes("padding", len(body))
