"""Shares, curves, prices and the result's certificate (archive.md 5)."""

import itertools

from ..crypto.decryption import ShareSet, Total, decrypt_totals, derive_seed, verify_share_set
from ..crypto.dkg import KeySet
from ..crypto.histogram import verify_histogram
from ..crypto.ristretto import Point
from ..digests import derive_chunk_context, hash_closed_set, hash_lane_results
from ..errors import attribute_errors, require
from ..messages import LaneResult, LaneSet, PublishedResult, Shares, SignedRecord
from ..round import VerifiedRound
from .bids import CountedBids
from .records import select_records

CHUNK_SIZE = 128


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
    min_bids, threshold = round_.manifest.min_bids, round_.committee.threshold
    lanes = sorted(lane for lane, total in counted.totals.items() if total.bid_count >= min_bids)
    lanes = [lane for lane in lanes if lane not in withdrawn_lanes]
    chunks = [lanes[i : i + CHUNK_SIZE] for i in range(0, max(len(lanes), 1), CHUNK_SIZE)]
    with attribute_errors("5.1", "share records"):
        actual_count, expected_count = len(share_records), threshold * len(chunks)
        require(actual_count == expected_count, f"found {actual_count}, expected {expected_count}")

    plaintexts: dict[int, list[Point]] = {}
    for chunk, chunk_lanes in enumerate(chunks):
        totals = [counted.totals[lane] for lane in chunk_lanes]
        records = share_records[chunk * threshold : (chunk + 1) * threshold]
        share_sets = _check_share_sets(key_set, closed_set, chunk, totals, records)
        plaintexts.update(zip(chunk_lanes, decrypt_totals(totals, share_sets), strict=True))
        with attribute_errors("5.5", f"chunk {chunk}"):
            seed = derive_seed(key_set.parameters.context, share_sets)
            require(seed == result.certificate.statement.seed, "its shares give another seed")

    for lane, lane_result in enumerate(result.lanes):
        with attribute_errors("5.4", round_.describe_lane(lane)):
            _verify_lane_result(round_, lane, lane_result, plaintexts.get(lane))
    with attribute_errors("5.6", "result"):
        verify_published_result(round_, result)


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
            require(actual == result.bids, "the result counts other bids, or another order")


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
        verify_histogram(round_.layout, histogram, result.bids.bid_count, plaintext)
    demand = round_.manifest.lanes[lane].demand
    expected_step = next((step for step, count in enumerate(supply) if count >= demand), None)
    require(
        result.clearing_step == expected_step,
        f"clearing_step is {result.clearing_step}, expected {expected_step}",
    )
