"""Decryption shares, their combination and the public seed (decryption.md)."""

import math
import struct
from dataclasses import dataclass

from ..errors import InvalidProofError
from .bids import Ciphertext
from .dkg import KeySet
from .dleq import is_valid_dleq
from .ristretto import ORDER, FieldReader, Point, derive_point, sum_products
from .transcript import Transcript


@dataclass(frozen=True)
class Total:
    """`are_elements_bound` holds in a round before version 5."""

    bid_count: int
    ciphertext: Ciphertext
    are_elements_bound: bool = False

    def encode_bound_part(self) -> bytes:
        """decryption.md 1.1."""
        ciphertext = self.ciphertext
        return ciphertext.encode() if self.are_elements_bound else ciphertext.ephemeral.encoding


@dataclass(frozen=True)
class ShareSet:
    """A valid share set. `lane_shares[l][j]` is S_{l,j}."""

    node: int
    lane_shares: list[list[Point]]
    seed_share: Point


def derive_seed_base(dkg_context: bytes) -> Point:
    return derive_point(Transcript("tally v1 seed base", dkg_context).derive_bytes("point", 64))


def verify_share_set(
    key_set: KeySet, chunk_context: bytes, totals: list[Total], node: int, data: bytes
) -> ShareSet:
    """decryption.md 2.5, for a `node` in 1..n."""
    element_count = key_set.parameters.element_count
    reader = FieldReader(data, len(totals) * element_count + 7)
    lane_shares = [reader.read_points(element_count) for _ in totals]
    seed_share = reader.read_point()

    transcript = Transcript(
        "tally v1 decryption shares", key_set.digest, chunk_context, struct.pack("<Q", len(totals))
    )
    for total in totals:
        transcript.append(struct.pack("<I", total.bid_count), total.encode_bound_part())
    transcript.append(bytes([node]), data[:-192])
    lane_coefficients = transcript.derive_coefficients("lane coefficients", len(totals))
    key_coefficients = transcript.derive_coefficients("key coefficients", element_count)

    *lane_keys, seed_key, _mask_key = key_set.compute_verification_keys(node)
    key = sum_products(key_coefficients, lane_keys)
    base = sum_products(lane_coefficients, (total.ciphertext.ephemeral for total in totals))
    product = sum_products(
        lane_coefficients, (sum_products(key_coefficients, shares) for shares in lane_shares)
    )
    if not is_valid_dleq(transcript, key, base, product, reader):
        raise InvalidProofError("the lane proof does not hold")
    seed_base = derive_seed_base(key_set.parameters.context)
    if not is_valid_dleq(transcript, seed_key, seed_base, seed_share, reader):
        raise InvalidProofError("the seed proof does not hold")
    return ShareSet(node, lane_shares, seed_share)


def compute_lagrange_coefficients(nodes: list[int], point: int = 0) -> list[int]:
    """keys.md 1.5, for distinct `nodes`."""
    return [
        math.prod((point - k) * pow(node - k, -1, ORDER) for k in nodes if k != node) % ORDER
        for node in nodes
    ]


def decrypt_totals(totals: list[Total], share_sets: list[ShareSet]) -> list[list[Point]]:
    """The plaintext elements of each total (decryption.md 3.2)."""
    weights = compute_lagrange_coefficients([shares.node for shares in share_sets])
    return [
        [
            element - sum_products(weights, (each.lane_shares[lane][index] for each in share_sets))
            for index, element in enumerate(total.ciphertext.elements)
        ]
        for lane, total in enumerate(totals)
    ]


def derive_seed(dkg_context: bytes, share_sets: list[ShareSet]) -> bytes:
    """decryption.md 4.1."""
    weights = compute_lagrange_coefficients([shares.node for shares in share_sets])
    point = sum_products(weights, (shares.seed_share for shares in share_sets))
    return Transcript("tally v1 public seed", dkg_context, point.encoding).derive_bytes("seed")
