"""The award keys and the proof of a declaration (awards.md 1 to 3)."""

import struct

from ..errors import InvalidProofError, require
from .bids import BidKeys, Ciphertext, fold_elements
from .one_of_many import Statement, verify_proof
from .ristretto import IDENTITY, FieldReader, Point, encode_points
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
