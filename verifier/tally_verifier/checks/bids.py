"""Bids and lane totals (archive.md 4.2 to 4.4), and those of a public archive (archive.md 10)."""

import functools
import itertools
import operator
from dataclasses import dataclass

from ..crypto.bids import Ciphertext, verify_bid
from ..crypto.decryption import Total
from ..digests import build_lane_sets, derive_unit_context, hash_bid_ids, hash_ciphertext
from ..errors import attribute_errors, require
from ..messages import ArchivedSubmission, Ciphertexts, IdDigests, LaneSet, ManifestV5, TermsV3
from ..round import VerifiedRound, split_units
from .submissions import AcceptedItem, check_submissions


@dataclass(frozen=True)
class CountedBids:
    """`bids` is keyed by lane and carrier index, and is empty for a public archive.

    `totals` omits lanes without bids.
    """

    bids: dict[tuple[int, int], AcceptedItem]
    lane_sets: list[LaneSet]
    totals: dict[int, Total]


def check_bids(round_: VerifiedRound, submissions: list[ArchivedSubmission]) -> CountedBids:
    bids: dict[tuple[int, int], AcceptedItem] = {}
    lanes: list[list[AcceptedItem]] = [[] for _ in round_.manifest.lanes]
    bid_size, size = round_.layout.bid_size, round_.layout.ciphertext_size
    for bid in check_submissions(round_, submissions):
        with attribute_errors("4.2", bid.description):
            length, expected = len(bid.data), round_.get_max_units(bid.lane) * bid_size
            require(length == expected, f"the length is {length} bytes, expected {expected}")
            for unit, data in enumerate(split_units(bid.data, bid_size)):
                verify_bid(round_.bid_keys, derive_unit_context(bid.context, unit), data)
        with attribute_errors("4.3", bid.description):
            require((bid.lane, bid.carrier) not in bids, "it is the carrier's second bid")
        bids[bid.lane, bid.carrier] = bid
        lanes[bid.lane].append(bid)
    shards = range(round_.shard_count)
    id_digests = [
        hash_bid_ids([[bid.id for bid in lane if bid.shard == shard] for shard in shards])
        for lane in lanes
    ]
    ciphertexts = [
        [b"".join(each[:size] for each in split_units(bid.data, bid_size)) for bid in lane]
        for lane in lanes
    ]
    return CountedBids(bids, *_add_lanes(round_, id_digests, ciphertexts))


def check_ciphertexts(
    round_: VerifiedRound, id_digests: IdDigests, entries: list[Ciphertexts]
) -> CountedBids:
    lane_count = len(round_.manifest.lanes)
    with attribute_errors("10.1", "id digests"):
        require(isinstance(round_.manifest, TermsV3), "the round has no public archive")
        count = len(id_digests.digests)
        require(count == lane_count, f"there are {count}, expected {lane_count}")
    lanes: list[list[bytes]] = [[] for _ in range(lane_count)]
    sort_keys = []
    for entry in entries:
        length = len(entry.data)
        with attribute_errors("10.2", f"ciphertexts of the lane with index {entry.lane}"):
            require(entry.lane < lane_count, "the round has no such lane")
            size = round_.get_max_units(entry.lane) * round_.layout.ciphertext_size
            require(length > 0 and length % size == 0, f"{length} bytes, expected {size} each")
        ciphertexts = split_units(entry.data, size)
        lanes[entry.lane] += ciphertexts
        sort_keys += [(entry.lane, hash_ciphertext(each)) for each in ciphertexts]
    for previous, current in itertools.pairwise(sort_keys):
        with attribute_errors("10.3", round_.describe_lane(current[0])):
            require(previous <= current, "its ciphertexts are not in ascending order")
    return CountedBids({}, *_add_lanes(round_, id_digests.digests, lanes))


def _add_lanes(
    round_: VerifiedRound, id_digests: list[bytes], lanes: list[list[bytes]]
) -> tuple[list[LaneSet], dict[int, Total]]:
    """Return the closed set and the totals of the ciphertexts in `lanes`."""
    totals = {}
    for lane, ciphertexts in enumerate(lanes):
        with attribute_errors("10.2", round_.describe_lane(lane)):
            units = split_units(b"".join(ciphertexts), round_.layout.ciphertext_size)
            summands = [Ciphertext.decode_prefix(round_.layout, each) for each in units]
        if summands:
            totals[lane] = Total(
                len(summands),
                functools.reduce(operator.add, summands),
                are_elements_bound=not isinstance(round_.manifest, ManifestV5),
            )
    return build_lane_sets(round_.manifest, id_digests, lanes), totals
