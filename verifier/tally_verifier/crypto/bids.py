"""Round keys, ciphertexts, and the proofs of bids and claims (bids.md 3, 6 and 8)."""

import math
import struct
from dataclasses import dataclass

from ..errors import MalformedError, require
from .layout import Layout
from .one_of_many import Statement, Trace, verify_proof
from .ristretto import (
    IDENTITY,
    FieldReader,
    Point,
    decode_point,
    encode_points,
    sum_points,
    sum_products,
)
from .transcript import Transcript


@dataclass(frozen=True)
class Ciphertext:
    ephemeral: Point
    elements: list[Point]

    @classmethod
    def decode_prefix(cls, layout: Layout, data: bytes) -> "Ciphertext":
        """Decode the ciphertext at the start of `data`, such as a bid."""
        reader = FieldReader(data[: layout.ciphertext_size], layout.element_count + 1)
        return cls(reader.read_point(), reader.read_points(layout.element_count))

    def encode(self) -> bytes:
        return encode_points([self.ephemeral, *self.elements])

    def __add__(self, other: "Ciphertext") -> "Ciphertext":
        pairs = zip(self.elements, other.elements, strict=True)
        return Ciphertext(self.ephemeral + other.ephemeral, [left + right for left, right in pairs])


class BidKeys:
    """The validated public keys of a round (bids.md 3.1)."""

    def __init__(self, layout: Layout, encodings: list[bytes]) -> None:
        key_count = len(encodings)
        require(
            key_count == layout.element_count,
            f"there are {key_count} encryption keys, expected {layout.element_count}",
        )
        require(len(set(encodings)) == key_count, "two encryption keys are equal")
        require(IDENTITY.encoding not in encodings, "an encryption key is the identity")
        self.layout = layout
        self.points = [decode_point(encoding) for encoding in encodings]
        self.digest = Transcript(
            "tally v1 bid key",
            struct.pack("<H", layout.step_count),
            struct.pack("<B", layout.steps_per_element),
            struct.pack("<I", layout.carrier_count),
            b"".join(encodings),
        ).derive_bytes("digest")


def build_bid_statement(
    keys: BidKeys, context: bytes, ciphertext: Ciphertext
) -> tuple[Statement, Transcript]:
    """bids.md 6.1 and 6.2."""
    layout = keys.layout
    transcript = Transcript("tally v1 bid proof", keys.digest, context, ciphertext.encode())
    coefficients = transcript.derive_coefficients("coefficients", layout.element_count)
    values = [factor * weight for factor in coefficients for weight in layout.slot_weights]
    values += [0] * (math.prod(layout.radices) - len(values))
    key = sum_products(coefficients, keys.points)
    element = sum_products(coefficients, ciphertext.elements)
    return Statement(layout.radices, values, key, ciphertext.ephemeral, element), transcript


def verify_bid(keys: BidKeys, context: bytes, bid: bytes) -> Trace:
    """bids.md 6.3. Raises `MalformedError` or `InvalidProofError`."""
    if len(bid) != keys.layout.bid_size:
        raise MalformedError(f"length is {len(bid)}, expected {keys.layout.bid_size}")
    ciphertext = Ciphertext.decode_prefix(keys.layout, bid)
    statement, transcript = build_bid_statement(keys, context, ciphertext)
    return verify_proof(statement, transcript, bid[keys.layout.ciphertext_size :])


def fold_elements(points: list[Point], element_index: int) -> Point:
    """awards.md 3.1: the sum of the points before `element_index`, less the point at it."""
    return sum_points(points[:element_index]) - points[element_index]


def verify_claim(
    keys: BidKeys, context: bytes, valid_bid: bytes, clearing_step: int, proof: bytes
) -> Trace:
    """bids.md 8. Raises `MalformedError` or `InvalidProofError`."""
    layout = keys.layout
    if clearing_step >= layout.step_count:
        raise MalformedError(f"clearing_step {clearing_step} is not below {layout.step_count}")
    ciphertext = Ciphertext.decode_prefix(layout, valid_bid)
    element_index, last_slot = divmod(clearing_step, layout.steps_per_element)
    negated_values = [
        -weight if slot <= last_slot else 1 for slot, weight in enumerate(layout.slot_weights)
    ]
    statement = Statement(
        radices=(2 * layout.steps_per_element,),
        values=layout.slot_weights + negated_values,
        key=fold_elements(keys.points, element_index),
        ephemeral=ciphertext.ephemeral,
        element=fold_elements(ciphertext.elements, element_index),
    )
    transcript = Transcript(
        "tally v1 award claim", keys.digest, context, valid_bid, struct.pack("<H", clearing_step)
    )
    return verify_proof(statement, transcript, proof)
