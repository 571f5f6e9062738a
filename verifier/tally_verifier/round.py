"""Valid manifests and certified rounds (protocol.md 5.2 and 7.3)."""

import re

from .committee import Committee
from .crypto.awards import decode_award_key
from .crypto.bids import BidKeys
from .crypto.ed25519 import is_valid_key
from .crypto.layout import Layout
from .digests import compute_hash, hash_manifest
from .errors import require
from .messages import (
    CertifiedRound,
    Lane,
    LaneV5,
    Manifest,
    ManifestV1,
    ManifestV5,
    ShardedRoundKeys,
)

_CONTROL_CHARACTER = re.compile("[\x00-\x1f\x7f-\x9f]")


def build_layout(manifest: Manifest) -> Layout:
    capacity = len(manifest.carriers) * max(map(get_max_units, manifest.lanes), default=1)
    return Layout(manifest.step_count, manifest.steps_per_element, capacity)


def get_max_units(lane: Lane) -> int:
    return lane.max_units if isinstance(lane, LaneV5) else 1


def split_units(data: bytes, size: int) -> list[bytes]:
    """Split an item into the bids, ciphertexts or declarations of its units (protocol.md 8.7)."""
    return [data[start : start + size] for start in range(0, len(data), size)]


def get_shard_count(manifest: Manifest) -> int:
    return manifest.shard_count if isinstance(manifest, ManifestV5) else 1


def verify_manifest(manifest: Manifest) -> None:
    lanes, carriers = manifest.lanes, manifest.carriers
    require(1 <= len(lanes) <= 50_000, f"the lane count {len(lanes)} is not in 1..50000")
    require(1 <= len(carriers) <= 500_000, f"the carrier count {len(carriers)} is not in 1..500000")
    build_layout(manifest)
    require(manifest.min_bids >= 3, f"min_bids {manifest.min_bids} is below 3")
    require(manifest.grace_ms > 0, "grace_ms is 0")
    shard_count = get_shard_count(manifest)
    require(1 <= shard_count <= 16, f"shard_count {shard_count} is not in 1..16")
    if not isinstance(manifest, ManifestV1):
        decode_award_key(manifest.award_key)

    lane_ids, carrier_ids = [lane.id for lane in lanes], [carrier.id for carrier in carriers]
    locations = [text for lane in lanes for text in (lane.origin, lane.destination)]
    for text in (manifest.title, *lane_ids, *locations, *carrier_ids, *_list_details(manifest)):
        require(len(text.encode()) <= 200, f"the string {text[:40]!r} exceeds 200 bytes")
        require(not _CONTROL_CHARACTER.search(text), f"{text!r} has a control character")
    for name, ids in (("lane", lane_ids), ("carrier", carrier_ids)):
        require(all(ids) and len(set(ids)) == len(ids), f"a {name} id is empty or repeated")

    for lane in lanes:
        require(lane.price_step > 0, f"price_step of lane {lane.id!r} is 0")
        require(lane.demand > 0, f"demand of lane {lane.id!r} is 0")
        require(1 <= get_max_units(lane) <= 16, f"max_units of lane {lane.id!r} is not in 1..16")
        price_limit = lane.min_price + manifest.step_count * lane.price_step
        require(price_limit < 2**64 - 1, f"the prices of lane {lane.id!r} overflow")
    for carrier in carriers:
        require(is_valid_key(carrier.public_key), f"the key of carrier {carrier.id!r} is invalid")
    require(len({each.public_key for each in carriers}) == len(carriers), "carriers share a key")


def _list_details(manifest: Manifest) -> list[str]:
    """Check the shape of the lanes' details, and return their strings."""
    if isinstance(manifest, ManifestV1):
        return []
    names = manifest.detail_names
    require(len(names) <= 32, f"the detail count {len(names)} exceeds 32")
    require(all(names) and len(set(names)) == len(names), "a detail name is empty or repeated")
    for lane in manifest.lanes:
        require(len(lane.details) == len(names), f"lane {lane.id!r} has another detail count")
    return [*names, *(text for lane in manifest.lanes for text in (lane.currency, *lane.details))]


class VerifiedRound:
    """A valid `CertifiedRound`. The constructor raises `InvalidValueError` for any other."""

    def __init__(self, committee: Committee, certified: CertifiedRound) -> None:
        committee.verify_certificate(certified.keys)
        self.committee = committee
        self.manifest = certified.manifest
        self.keys = certified.keys.statement
        require(self.keys.manifest == hash_manifest(self.manifest), "the manifest is not certified")
        self.id = self.keys.round
        self.digest = committee.hash_statement(self.keys)
        self.layout = build_layout(self.manifest)
        self.bid_keys = BidKeys(self.layout, self.keys.encryption_keys)
        self.carrier_indices = {
            carrier.public_key: index for index, carrier in enumerate(self.manifest.carriers)
        }
        self.shard_count = get_shard_count(self.manifest)
        self.shard_keys = self._get_shard_keys()

    def _get_shard_keys(self) -> list[list[bytes]]:
        """Return each node's delegated keys, after checking their shape (protocol.md 7.4)."""
        node_count, shard_count = len(self.committee.node_keys), self.shard_count
        cause = f"shard_keys does not fit {node_count} nodes and a shard_count of {shard_count}"
        if not isinstance(self.keys, ShardedRoundKeys):
            require(shard_count == 1, cause)
            return [[]] * node_count
        shard_keys = self.keys.shard_keys
        require(shard_count > 1 and len(shard_keys) == node_count, cause)
        require(all(len(keys) in (0, shard_count) for keys in shard_keys), cause)
        return shard_keys

    def get_shard(self, carrier: int) -> int:
        """protocol.md 7.4."""
        digest = compute_hash("tally v5 shard", self.manifest.carriers[carrier].public_key)
        return int.from_bytes(digest[:8], "little") % self.shard_count

    def get_max_units(self, lane: int) -> int:
        return get_max_units(self.manifest.lanes[lane])

    def describe_lane(self, lane: int) -> str:
        return f"lane {self.manifest.lanes[lane].id!r}"
