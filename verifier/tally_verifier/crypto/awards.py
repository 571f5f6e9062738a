"""The award keys, declarations, and proofs of a loss, a win and a shortfall (awards.md 1 to 4)."""

import struct

from ..errors import InvalidProofError, require
from .bids import BidKeys, Ciphertext, fold_elements
from .one_of_many import Statement, derive_generators, verify_proof
from .ristretto import GENERATOR, IDENTITY, FieldReader, Point, encode_points
from .transcript import Transcript

CIPHERTEXT_SIZE = 64
_CHEAPER = 2**32


def decode_award_key(award_key: bytes) -> list[Point]:
    """Return X and Z, or raise `InvalidValueError`."""
    points = FieldReader(award_key, 2).read_points(2)
    require(len({IDENTITY, *points}) == 3, "award_key has the identity or two equal points")
    return points


class AwardKeys:
    """The validated award keys of a round. `rule` is the number of its `AwardRule`."""

    def __init__(self, bid_keys: BidKeys, rule: int, award_key: bytes) -> None:
        self.bid_keys = bid_keys
        self.is_cheapest_first = rule == 1
        self.answer_key, self.notice_key = decode_award_key(award_key)
        self.digest = Transcript(
            "tally v2 award key", bid_keys.digest, bytes([rule]), award_key
        ).derive_bytes("digest")

    def get_plaintext(self, slot: int, clearing_step: int) -> int:
        """awards.md 2.1."""
        if slot < clearing_step and self.is_cheapest_first:
            return _CHEAPER
        return int(slot <= clearing_step)


def verify_declaration(
    keys: AwardKeys, context: bytes, valid_bid: bytes, clearing_step: int, declaration: bytes
) -> Ciphertext:
    """Return the declared ciphertext. Raises `MalformedError` or `InvalidProofError`."""
    layout = keys.bid_keys.layout
    ephemeral, masked_answer = FieldReader(declaration[:CIPHERTEXT_SIZE], 2).read_points(2)
    bid = Ciphertext.decode_prefix(layout, valid_bid)
    element_index, digit = divmod(clearing_step, layout.steps_per_element)
    element = fold_elements(bid.elements, element_index)
    transcript = Transcript(
        "tally v2 declaration",
        keys.digest,
        context,
        struct.pack("<H", clearing_step),
        encode_points([bid.ephemeral, element]),
        masked_answer.encoding,
    )
    (coefficient,) = transcript.derive_scalars("coefficient", 1)
    values = [*layout.slot_weights, *(-weight for weight in layout.slot_weights), 0]
    statement = Statement(
        radices=(len(values),),
        values=[
            value + coefficient * keys.get_plaintext(index, layout.steps_per_element + digit)
            for index, value in enumerate(values)
        ],
        key=fold_elements(keys.bid_keys.points, element_index) + coefficient * keys.answer_key,
        ephemeral=bid.ephemeral,
        element=element + coefficient * masked_answer,
    )
    verify_proof(statement, transcript, declaration[CIPHERTEXT_SIZE:])
    if ephemeral != bid.ephemeral:
        raise InvalidProofError("the declaration's R is not that of the bid")
    return Ciphertext(ephemeral, [masked_answer])


def _verify_sum_proof(
    keys: AwardKeys,
    transcript: Transcript,
    numbers: list[tuple[int, tuple[int, ...]]],
    sums: list[tuple[bytes, int]],
    proof: bytes,
) -> None:
    """awards.md 4.3. `numbers` has each maximum and its `c_i`, and `sums` each constant term."""
    weights = [
        [coefficient << bit for coefficient in coefficients]
        for maximum, coefficients in numbers
        for bit in range(maximum.bit_length())
    ]
    challenge = int.from_bytes(proof[:16], "little")
    reader = FieldReader(proof[16:], 3 + len(weights))
    (bit_commitment,) = reader.read_points(1)
    blinding, secret, *responses = reader.read_scalars(2 + len(weights))
    mask_commitment = blinding * GENERATOR - challenge * bit_commitment
    for index, response in enumerate(responses):
        first, second = derive_generators()[2 * index : 2 * index + 2]
        mask_commitment += response * first + response * (challenge - response) * second
    key_commitment = secret * GENERATOR - challenge * keys.answer_key
    transcript.append(bit_commitment.encoding, mask_commitment.encoding, key_commitment.encoding)
    for index, (ciphertext, constant) in enumerate(sums):
        ephemeral, masked = FieldReader(ciphertext, 2).read_points(2)
        value = challenge * constant
        value += sum(row[index] * each for row, each in zip(weights, responses, strict=True))
        transcript.append((secret * ephemeral + value * GENERATOR - challenge * masked).encoding)
    if transcript.derive_coefficients("challenge", 1) != [challenge]:
        raise InvalidProofError("the challenge does not match the commitments")


def verify_loss(
    keys: AwardKeys, context: bytes, bounds: tuple[int, int], sums: list[bytes], proof: bytes
) -> None:
    """awards.md 4.3. `bounds` are the demand and the supply, and `sums` are `ahead` and `total`."""
    (demand, supply), (ahead, total) = bounds, sums
    numbers: list[tuple[int, tuple[int, ...]]] = [(supply - demand - 1, (1, 0))]
    equations = [(ahead, demand)]
    if keys.is_cheapest_first:
        numbers.append((supply - demand - 1, (0, 1)))
        numbers += [(demand - 1, (-1, _CHEAPER - 1)), (demand - 1, (_CHEAPER, 0))]
        equations.append((total, demand + 1))
    transcript = Transcript("tally v2 loss", keys.digest, context, *_encode_position(bounds, sums))
    _verify_sum_proof(keys, transcript, numbers, equations, proof)


def verify_win(
    keys: AwardKeys, context: bytes, bounds: tuple[int, int], sums: list[bytes], proof: bytes
) -> None:
    """awards.md 4.5. The parameters are those of `verify_loss`."""
    (demand, supply), (ahead, total) = bounds, sums
    numbers: list[tuple[int, tuple[int, ...]]] = [(demand - 1, (-1, 0))]
    equations = [(ahead, demand - 1)]
    if keys.is_cheapest_first:
        numbers += [(demand - 1, (-1, _CHEAPER)), (demand - 1, (_CHEAPER, 0)), (supply, (0, 1))]
        equations.append((total, 0))
    transcript = Transcript("tally v4 win", keys.digest, context, *_encode_position(bounds, sums))
    _verify_sum_proof(keys, transcript, numbers, equations, proof)


def _encode_position(bounds: tuple[int, int], sums: list[bytes]) -> list[bytes]:
    return [*(struct.pack("<I", bound) for bound in bounds), b"".join(sums)]


def verify_shortfall(
    keys: AwardKeys, lane_context: bytes, demand: int, total: bytes, proof: bytes
) -> None:
    """awards.md 4.4. Raises `MalformedError` or `InvalidProofError`."""
    numbers: list[tuple[int, tuple[int, ...]]] = [(demand - 1, (-1,))]
    if keys.is_cheapest_first:
        numbers.append((demand - 1, (_CHEAPER - 1,)))
    items = keys.digest, lane_context, struct.pack("<I", demand), total
    transcript = Transcript("tally v3 shortfall", *items)
    _verify_sum_proof(keys, transcript, numbers, [(total, demand - 1)], proof)
