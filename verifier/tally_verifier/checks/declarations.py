"""Declarations (archive.md 6) and their summary (awards.md 6)."""

import functools
import itertools
import operator
from collections import Counter, defaultdict

from ..borsh import U32, encode
from ..crypto.awards import AwardKeys, verify_declaration
from ..crypto.bids import Ciphertext
from ..crypto.ristretto import IDENTITY
from ..digests import compute_award_rank, compute_hash, compute_merkle_root
from ..errors import attribute_errors, require
from ..messages import (
    Claim,
    DeclarationSummary,
    DeclaredManifest,
    ManifestV2,
    PublishedResult,
    Terms,
)
from ..round import VerifiedRound
from .bids import CountedBids
from .claims import list_claimed_bids
from .structure import Archive


def check_clearing_steps(round_: VerifiedRound, archive: Archive, result: PublishedResult) -> None:
    """archive.md 6.5."""
    has_declarations = isinstance(round_.manifest, Terms)
    with attribute_errors("6.5", "clearing steps"):
        if archive.clearing_steps is None:
            require(not (has_declarations and archive.claims), "the entry is missing")
        else:
            require(has_declarations, "a version 1 round has no such entry")
            expected = [lane.clearing_step for lane in result.lanes]
            require(archive.clearing_steps.steps == expected, "they are not those of the result")


def check_declarations(
    round_: VerifiedRound,
    manifest: DeclaredManifest,
    counted: CountedBids,
    archive: Archive,
    result: PublishedResult,
) -> dict[Claim, Ciphertext]:
    """Return the declared ciphertext of each declaration."""
    keys = AwardKeys(round_.bid_keys, manifest.award_rule, manifest.award_key)
    answers = {}
    for item, bid, clearing_step in list_claimed_bids(round_, counted, result, archive.claims):
        with attribute_errors("6.3", item.description):
            answer = verify_declaration(keys, item.context, bid, clearing_step, item.data)
        answers[Claim(item.lane, item.carrier)] = answer
    return answers


def rank_declarers(
    manifest: DeclaredManifest, seed: bytes, answers: dict[Claim, Ciphertext]
) -> list[Claim]:
    """awards.md 6.2: the declarers, by lane and then by rank."""
    ranks = {}
    use_counts: Counter[tuple[int, bytes]] = Counter()
    for claim in sorted(answers):
        if isinstance(manifest, ManifestV2):
            ranks[claim] = compute_award_rank(seed, claim)
            continue
        point = answers[claim].ephemeral.encoding
        lane, use_count = encode(claim.lane, U32), encode(use_counts[claim.lane, point], U32)
        ranks[claim] = compute_hash("tally v3 award draw", seed, lane, point, use_count)
        use_counts[claim.lane, point] += 1
    return sorted(answers, key=lambda claim: (claim.lane, ranks[claim]))


def summarize_declarations(
    manifest: DeclaredManifest,
    counted: CountedBids,
    result: PublishedResult,
    answers: dict[Claim, Ciphertext],
) -> DeclarationSummary:
    """awards.md 6.2 to 6.4."""
    bidders: dict[int, list[Claim]] = defaultdict(list)
    for lane, carrier in sorted(counted.bids):
        if result.lanes[lane].clearing_step is not None:
            bidders[lane].append(Claim(lane, carrier))
    ranked: dict[int, list[Claim]] = defaultdict(list)
    for claim in rank_declarers(manifest, result.certificate.statement.seed, answers):
        ranked[claim.lane].append(claim)
    lane_digests, totals = [], []
    standings: dict[int, list[bytes]] = defaultdict(list)
    for lane in range(len(manifest.lanes)):
        declarers = ranked[lane]
        ciphertexts = [Ciphertext(IDENTITY, [IDENTITY]), *(answers[each] for each in declarers)]
        sums = [each.encode() for each in itertools.accumulate(ciphertexts)]
        count = encode(len(declarers), U32)
        totals.append(count + sums[-1])
        step = result.lanes[lane].clearing_step
        supply = encode(0 if step is None else result.lanes[lane].supply[step], U32)
        entries = []
        for rank, declarer in enumerate(declarers):
            answer = answers[declarer].encode()
            entries.append(encode(declarer.carrier, U32) + answer)
            position = encode(lane, U32) + encode(rank, U32) + count + supply
            standings[declarer.carrier].append(position + answer + sums[rank] + sums[-1])
        non_declarers = [each.carrier for each in bidders[lane] if each not in answers]
        encoding = supply + _encode_list(entries) + encode(non_declarers, list[U32])
        lane_digests.append(compute_hash("tally v2 lane declarations", encoding))
    leaves = [
        compute_hash(
            "tally v2 standing", encode(index, U32), each.public_key, _encode_list(standings[index])
        )
        for index, each in enumerate(manifest.carriers)
    ]
    if isinstance(manifest, ManifestV2):
        list_digest = compute_hash("tally v2 declarations", _encode_list(lane_digests))
    else:
        blinding = _derive_blinding(counted)
        list_digest = compute_hash("tally v3 declarations", blinding, _encode_list(lane_digests))
        leaves = [
            each
            for index, leaf in enumerate(leaves)
            for each in (leaf, compute_hash("tally v3 standing salt", blinding, encode(index, U32)))
        ]
    return DeclarationSummary(
        list_digest, hash_declared_totals(_encode_list(totals)), compute_merkle_root(leaves)
    )


def hash_declared_totals(encoding: bytes) -> bytes:
    return compute_hash("tally v2 declared totals", encoding)


def _derive_blinding(counted: CountedBids) -> bytes:
    ids = (int.from_bytes(bid.id) for bid in counted.bids.values())
    return compute_hash("tally v3 blinding", functools.reduce(operator.xor, ids, 0).to_bytes(32))


def _encode_list(elements: list[bytes]) -> bytes:
    """Return the `list<T>` whose elements have these encodings."""
    return encode(len(elements), U32) + b"".join(elements)
