"""Shares, curves, prices and the result's certificate (archive.md 5)."""

import itertools
import math

from ..crypto.bids import Ciphertext
from ..crypto.decryption import ShareSet, Total, decrypt_totals, derive_seed, verify_share_set
from ..crypto.dkg import KeySet
from ..crypto.histogram import verify_histogram
from ..crypto.plaintext_check import build_check, fold_chunk
from ..crypto.ristretto import IDENTITY, Point
from ..digests import derive_chunk_context, hash_closed_set, hash_lane_results, hash_plaintext
from ..errors import attribute_errors, require
from ..messages import (
    CheckShares,
    LaneResult,
    LaneSet,
    ManifestV5,
    Plaintext,
    PublishedResult,
    Shares,
    SignedRecord,
)
from ..round import VerifiedRound
from .bids import CountedBids
from .records import select_records

MAX_CHUNK_SIZE = 128


def check_result(
    round_: VerifiedRound,
    key_set: KeySet,
    counted: CountedBids,
    withdrawn_lanes: set[int],
    share_records: list[SignedRecord],
    result: PublishedResult,
) -> None:
    # A missing or added bid also invalidates the shares. Comparing the sets first names its lane.
    _check_lane_sets(round_, counted.lane_sets, result.lanes)
    for lane, lane_result in enumerate(result.lanes):
        with attribute_errors("5.3", round_.describe_lane(lane)):
            require(
                lane_result.is_withdrawn == (lane in withdrawn_lanes),
                "the result and the proposals differ on whether it is withdrawn",
            )
    closed_set = hash_closed_set(round_.digest, counted.lane_sets, sorted(withdrawn_lanes))
    min_bids = round_.manifest.min_bids
    lanes = [lane for lane, each in enumerate(counted.lane_sets) if each.bid_count >= min_bids]
    lanes = [lane for lane in lanes if lane not in withdrawn_lanes]
    totals = [counted.totals[lane] for lane in lanes]
    size = MAX_CHUNK_SIZE
    if isinstance(round_.manifest, ManifestV5):
        size = compute_chunk_size(len(lanes), len(round_.committee.node_keys))
    chunks = [totals[i : i + size] for i in range(0, max(len(lanes), 1), size)]
    decrypt = _decrypt_chunks if has_lane_shares(share_records) else _verify_plaintext_check
    seed = result.certificate.statement.seed
    elements = decrypt(round_, key_set, closed_set, chunks, share_records, seed)
    plaintexts = dict(zip(lanes, elements, strict=True))

    for lane, lane_result in enumerate(result.lanes):
        with attribute_errors("5.4", round_.describe_lane(lane)):
            _verify_lane_result(round_, lane, lane_result, plaintexts.get(lane))
    with attribute_errors("5.6", "result"):
        verify_published_result(round_, result)


def compute_chunk_size(lane_count: int, node_count: int) -> int:
    """protocol.md 9.2, from version 5 on."""
    chunk_count = node_count * math.ceil(lane_count / (MAX_CHUNK_SIZE * node_count))
    return math.ceil(lane_count / chunk_count) if chunk_count > node_count else MAX_CHUNK_SIZE


def has_lane_shares(share_records: list[SignedRecord]) -> bool:
    return not isinstance(share_records[0].statement.body, Plaintext)


def verify_published_result(round_: VerifiedRound, result: PublishedResult) -> None:
    """protocol.md 9.4."""
    round_.committee.verify_certificate(result.certificate)
    summary = result.certificate.statement
    require(summary.round == round_.id, f"round is {summary.round}, expected {round_.id}")
    withdrawn = [index for index, lane in enumerate(result.lanes) if lane.is_withdrawn]
    closed_set = hash_closed_set(round_.digest, [lane.bids for lane in result.lanes], withdrawn)
    require(summary.closed_set == closed_set, "the certificate is for another closed set")
    require(
        summary.lanes == hash_lane_results(round_.manifest, result.lanes),
        "the certificate is for other lanes",
    )


def _check_lane_sets(round_: VerifiedRound, sets: list[LaneSet], results: list[LaneResult]) -> None:
    with attribute_errors("5.3", "result"):
        require(len(results) == len(sets), f"it has {len(results)} lanes, expected {len(sets)}")
    for lane, (actual, result) in enumerate(zip(sets, results, strict=True)):
        with attribute_errors("5.3", round_.describe_lane(lane)):
            require(
                actual.bid_count == result.bids.bid_count,
                f"the archive has {actual.bid_count} bids, and the result {result.bids.bid_count}",
            )
    # With shards, any other ciphertext changes every lane's digest, but only its own lane's count.
    for lane, (actual, result) in enumerate(zip(sets, results, strict=True)):
        with attribute_errors("5.3", round_.describe_lane(lane)):
            require(actual == result.bids, "the result counts other bids, or another order")


def _decrypt_chunks(
    round_: VerifiedRound,
    key_set: KeySet,
    closed_set: bytes,
    chunks: list[list[Total]],
    share_records: list[SignedRecord],
    seed: bytes,
) -> list[list[Point]]:
    threshold = round_.committee.threshold
    with attribute_errors("5.1", "share records"):
        actual_count, expected_count = len(share_records), threshold * len(chunks)
        require(actual_count == expected_count, f"found {actual_count}, expected {expected_count}")
        bodies = (record.statement.body for record in share_records)
        require(all(isinstance(body, Shares) for body in bodies), "one has another body")
    plaintexts = []
    for chunk, totals in enumerate(chunks):
        records = share_records[chunk * threshold : (chunk + 1) * threshold]
        share_sets = _check_share_sets(key_set, closed_set, chunk, totals, records)
        plaintexts += decrypt_totals(totals, share_sets)
        with attribute_errors("5.5", f"chunk {chunk}"):
            actual_seed = derive_seed(key_set.parameters.context, share_sets)
            require(actual_seed == seed, "its shares give another seed")
    return plaintexts


def _check_share_sets(
    key_set: KeySet, closed_set: bytes, chunk: int, totals: list[Total], records: list[SignedRecord]
) -> list[ShareSet]:
    context = derive_chunk_context(closed_set, chunk)
    share_sets: dict[int, ShareSet] = {}
    for _, node, body in select_records(records, Shares):
        subject = f"shares of node {node} for chunk {body.chunk}"
        with attribute_errors("5.1", subject):
            require(body.chunk == chunk, f"expected chunk {chunk}")
            require(node not in share_sets, "they appear twice")
        with attribute_errors("5.2", subject):
            share_sets[node] = verify_share_set(key_set, context, totals, node, body.shares)
    return list(share_sets.values())


def _verify_plaintext_check(
    round_: VerifiedRound,
    key_set: KeySet,
    closed_set: bytes,
    chunks: list[list[Total]],
    records: list[SignedRecord],
    seed: bytes,
) -> list[list[Point]]:
    """archive.md 5.7."""
    element_count, threshold = key_set.parameters.element_count, round_.committee.threshold
    with attribute_errors("5.7", "plaintext check"):
        require(isinstance(round_.manifest, ManifestV5), "it proves no result before version 5")
        require(
            [type(record.statement.body) for record in records]
            == [Plaintext] * len(chunks) + [CheckShares] * threshold,
            f"expected {len(chunks)} Plaintext records, then {threshold} CheckShares records",
        )
    digests, folded_chunks = [], []
    for chunk, node, report in select_records(records, Plaintext):
        with attribute_errors("5.7", f"plaintext of node {node} for chunk {report.chunk}"):
            require(report.chunk == chunk, f"expected chunk {chunk}")
            context, totals = derive_chunk_context(closed_set, chunk), chunks[chunk]
            folded_chunks.append(fold_chunk(element_count, context, totals, report.plaintext))
        digests.append(hash_plaintext(report.plaintext))
    context, folded = build_check(element_count, folded_chunks)
    total = Total(0, Ciphertext(folded.ephemeral, [IDENTITY] * element_count))
    by_node: dict[int, ShareSet] = {}
    for _, node, body in select_records(records, CheckShares):
        with attribute_errors("5.7", f"check shares of node {node}"):
            require(node not in by_node, "they appear twice")
            require(body.plaintexts == digests, "they name other plaintexts")
            by_node[node] = verify_share_set(key_set, context, [total], node, body.shares)
    share_sets = list(by_node.values())
    with attribute_errors("5.7", "plaintext check"):
        (elements,) = decrypt_totals([Total(0, folded)], share_sets)
        require(all(element == IDENTITY for element in elements), "a plaintext is wrong")
    with attribute_errors("5.5", "plaintext check"):
        actual_seed = derive_seed(key_set.parameters.context, share_sets)
        require(actual_seed == seed, "its shares give another seed")
    return [lane for chunk in folded_chunks for lane in chunk.lanes]


def _verify_lane_result(
    round_: VerifiedRound, lane: int, result: LaneResult, plaintext: list[Point] | None
) -> None:
    supply = result.supply
    expected_length = 0 if plaintext is None else round_.layout.step_count
    require(
        len(supply) == expected_length,
        f"supply has {len(supply)} steps, expected {expected_length}",
    )
    if plaintext is not None:
        histogram = [current - previous for previous, current in itertools.pairwise([0, *supply])]
        unit_count = result.bids.bid_count * round_.get_max_units(lane)
        verify_histogram(round_.layout, histogram, unit_count, plaintext)
    demand = round_.manifest.lanes[lane].demand
    expected_step = next((step for step, count in enumerate(supply) if count >= demand), None)
    require(
        result.clearing_step == expected_step,
        f"clearing_step is {result.clearing_step}, expected {expected_step}",
    )
