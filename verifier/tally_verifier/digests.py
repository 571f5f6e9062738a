"""The hashes and contexts of protocol.md."""

import struct

from blake3 import blake3

from .borsh import U8, U32, U64, encode
from .messages import (
    Claim,
    Clearing,
    Digest,
    Item,
    ItemKind,
    LaneResult,
    LaneSet,
    Manifest,
    ManifestV1,
    PointBytes,
    Terms,
    TermsV3,
    TermsV5,
)


def compute_hash(domain: str, *encodings: bytes) -> bytes:
    """`H` of protocol.md 2.1."""
    return blake3(b"".join(encodings), derive_key_context=domain).digest()


def compute_merkle_root(level: list[bytes]) -> bytes:
    """The root of the tree of protocol.md 8.4, or zeros without leaves."""
    while len(level) > 1:
        pairs = (level[index : index + 2] for index in range(0, len(level), 2))
        level = [
            compute_hash("tally v1 merkle node", *pair) if pair[1:] else pair[0] for pair in pairs
        ]
    return level[0] if level else bytes(32)


def hash_manifest(manifest: Manifest) -> bytes:
    if isinstance(manifest, ManifestV1):
        return compute_hash("tally v1 manifest", encode(manifest))
    leaves = [compute_hash("tally v2 roster entry", encode(each)) for each in manifest.carriers]
    omitted_roster = b"\1" + encode(len(leaves), U32) + compute_merkle_root(leaves)
    schema = next(each for each in (TermsV5, TermsV3, Terms) if isinstance(manifest, each))
    terms = encode(manifest, schema)
    return compute_hash("tally v2 manifest", manifest.PREFIX, terms, omitted_roster)


def hash_plaintext(plaintext: bytes) -> bytes:
    return compute_hash("tally v5 chunk plaintext", encode(plaintext))


def derive_dkg_context(
    committee_id: bytes, round_id: int, manifest: Manifest, transport_keys: list[bytes | None]
) -> bytes:
    return compute_hash(
        "tally v1 dkg context",
        committee_id,
        encode(round_id, U64),
        hash_manifest(manifest),
        encode(transport_keys, list[PointBytes | None]),
    )


def compute_item_id(kind: ItemKind, round_id: int, carrier_key: bytes, item: Item) -> bytes:
    return compute_hash(
        "tally v1 item", encode(kind), encode(round_id, U64), carrier_key, encode(item)
    )


def derive_item_context(
    kind: ItemKind, round_digest: bytes, carrier_key: bytes, lane: int
) -> bytes:
    domain = "tally v1 bid context" if kind is ItemKind.BID else "tally v1 claim context"
    return compute_hash(domain, round_digest, carrier_key, encode(lane, U32))


def derive_unit_context(bid_context: bytes, unit: int) -> bytes:
    if unit == 0:
        return bid_context
    return compute_hash("tally v5 unit context", bid_context, encode(unit, U8))


def hash_possession(committee_id: bytes, round_id: int, node: int, shard: int) -> bytes:
    numbers = encode(round_id, U64), encode(node, U8), encode(shard, U8)
    return compute_hash("tally v5 key possession", committee_id, *numbers)


def hash_bid_ids(shards: list[list[bytes]]) -> bytes:
    """protocol.md 9.1. `shards` has one lane's ids in each shard of the round."""
    digests = [compute_hash("tally v1 lane set", *bid_ids) for bid_ids in shards]
    if len(digests) == 1:
        return digests[0]
    return compute_hash("tally v5 lane ids", encode(digests, list[Digest]))


def hash_ciphertext(ciphertext: bytes) -> bytes:
    return compute_hash("tally v3 ciphertext", encode(ciphertext))


def _hash_multiset(lanes: list[list[bytes]]) -> bytes:
    """protocol.md 9.1. `lanes` has the digests of each lane's ciphertexts."""
    words = struct.Struct("<1024I")
    sums = [0] * 1024
    for lane, digests in enumerate(lanes):
        for digest in digests:
            message = encode(lane, U32) + digest
            hasher = blake3(message, derive_key_context="tally v5 ciphertext expansion")
            expansion = words.unpack(hasher.digest(words.size))
            sums = [(left + right) % 2**32 for left, right in zip(sums, expansion, strict=True)]
    return compute_hash("tally v5 ciphertexts", words.pack(*sums))


def build_lane_sets(
    manifest: Manifest, id_digests: list[bytes], lanes: list[list[bytes]]
) -> list[LaneSet]:
    """protocol.md 9.1. `lanes` has each lane's ciphertexts, in any order."""
    hashed = [sorted(map(hash_ciphertext, ciphertexts)) for ciphertexts in lanes]
    if isinstance(manifest, TermsV5) and manifest.shard_count > 1:
        multiset = _hash_multiset(hashed)
        digests = [compute_hash("tally v5 lane set", ids, multiset) for ids in id_digests]
    elif isinstance(manifest, TermsV3):
        digests = [
            compute_hash("tally v3 lane set", ids, encode(each, list[Digest]))
            for ids, each in zip(id_digests, hashed, strict=True)
        ]
    else:
        digests = id_digests
    return [LaneSet(len(each), digest) for each, digest in zip(lanes, digests, strict=True)]


def hash_closed_set(round_digest: bytes, lanes: list[LaneSet], withdrawn: list[int]) -> bytes:
    """`withdrawn` is in ascending order."""
    digest = compute_hash("tally v1 closed set", round_digest, encode(lanes, list[LaneSet]))
    if not withdrawn:
        return digest
    return compute_hash("tally v3 withdrawn lanes", digest, encode(withdrawn, list[U32]))


def derive_chunk_context(closed_set: bytes, chunk: int) -> bytes:
    return compute_hash("tally v1 share context", closed_set, encode(chunk, U32))


def hash_lane_results(manifest: Manifest, lanes: list[LaneResult]) -> bytes:
    if isinstance(manifest, ManifestV1):
        return compute_hash("tally v1 lane results", encode(lanes, list[LaneResult]))
    curves = compute_merkle_root(
        [compute_hash("tally v2 lane result", encode(lane)) for lane in lanes]
    )
    lane_count, summaries = encode(len(lanes), U32), [_encode_lane_summary(each) for each in lanes]
    if not isinstance(manifest, TermsV5):
        return compute_hash("tally v2 lane results", lane_count, *summaries, curves)
    groups = (summaries[index : index + 8] for index in range(0, len(lanes), 8))
    leaves = [
        compute_hash("tally v5 lane summaries", encode(len(group), U32), *group) for group in groups
    ]
    return compute_hash("tally v5 lane results", lane_count, compute_merkle_root(leaves), curves)


def _encode_lane_summary(lane: LaneResult) -> bytes:
    """`LaneSummary` of protocol.md 9.3."""
    step, supply = lane.clearing_step, dict(enumerate(lane.supply))
    return (
        encode(lane.bids.bid_count, U32)
        + encode(lane.clearing, Clearing)
        + encode(supply.get(len(supply) - 1 if step is None else step), U32 | None)
        + encode(supply.get(step - 1, 0) if step else 0, U32)
    )


def hash_claims(claims: list[Claim]) -> bytes:
    return compute_hash("tally v1 claims", encode(sorted(claims), list[Claim]))


def compute_award_rank(seed: bytes, claim: Claim) -> bytes:
    return compute_hash("tally v1 award draw", seed, encode(claim))
