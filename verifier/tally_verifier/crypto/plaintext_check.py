"""Reported plaintexts, and the total that checks them (decryption.md 5)."""

from dataclasses import dataclass
from typing import Annotated

from ..borsh import U16, U64, U128, decode
from ..errors import require
from .bids import Ciphertext
from .decryption import Total
from .ristretto import GENERATOR, IDENTITY, Point, decode_point, sum_products
from .transcript import Transcript


@dataclass(frozen=True)
class SolvedElement:
    value: U64


@dataclass(frozen=True)
class HardElement:
    point: Annotated[bytes, 32]


@dataclass(frozen=True)
class SolvedWideElement:
    value: U128


@dataclass(frozen=True)
class ReportedElement:
    index: U16
    element: SolvedElement | HardElement | SolvedWideElement


@dataclass(frozen=True)
class FoldedChunk:
    """`lanes[l][j]` is the reported M_{l,j}, and `ciphertext` is F_c."""

    lanes: list[list[Point]]
    digest: bytes
    ciphertext: Ciphertext


def fold_chunk(
    element_count: int, chunk_context: bytes, totals: list[Total], report: bytes
) -> FoldedChunk:
    """decryption.md 5.2, for an encoded `report`."""
    points = _parse_report(report, len(totals) * element_count)
    lanes = [points[i : i + element_count] for i in range(0, len(points), element_count)]
    ciphertexts = [total.ciphertext for total in totals]
    transcript = Transcript("tally v3 reported plaintext", chunk_context)
    transcript.append(*(total.encode_bound_part() for total in totals), report)
    coefficients = transcript.derive_coefficients("lane coefficients", len(totals))
    differences = [
        Ciphertext(each.ephemeral, [c - m for c, m in zip(each.elements, lane, strict=True)])
        for each, lane in zip(ciphertexts, lanes, strict=True)
    ]
    folded = _fold_ciphertexts(element_count, coefficients, differences)
    return FoldedChunk(lanes, transcript.derive_bytes("digest"), folded)


def build_check(element_count: int, chunks: list[FoldedChunk]) -> tuple[bytes, Ciphertext]:
    """The `chunk_context` of decryption.md 5.3, and F."""
    transcript = Transcript("tally v3 plaintext check", *(chunk.digest for chunk in chunks))
    coefficients = transcript.derive_coefficients("chunk coefficients", len(chunks))
    folded = _fold_ciphertexts(element_count, coefficients, [each.ciphertext for each in chunks])
    return transcript.derive_bytes("context"), folded


def _parse_report(report: bytes, point_count: int) -> list[Point]:
    points, next_index = [IDENTITY] * point_count, 0
    for entry in decode(report, list[ReportedElement]):
        require(
            next_index <= entry.index < point_count,
            f"index {entry.index} is not in {next_index}..{point_count - 1}",
        )
        next_index = entry.index + 1
        if isinstance(entry.element, HardElement):
            points[entry.index] = decode_point(entry.element.point)
            continue
        value = entry.element.value
        is_wide = isinstance(entry.element, SolvedWideElement)
        require(is_wide == (value >= 2**64), f"the wide element {value} is below 2^64")
        points[entry.index] = value * GENERATOR
    return points


def _fold_ciphertexts(
    element_count: int, coefficients: list[int], ciphertexts: list[Ciphertext]
) -> Ciphertext:
    return Ciphertext(
        sum_products(coefficients, (each.ephemeral for each in ciphertexts)),
        [
            sum_products(coefficients, (each.elements[index] for each in ciphertexts))
            for index in range(element_count)
        ],
    )
