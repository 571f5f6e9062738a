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
from ..round import VerifiedRound, split_units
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
) -> dict[Claim, list[Ciphertext]]:
    """Return the declared ciphertext of each unit of each claim."""
    keys = AwardKeys(round_.bid_keys, manifest.award_rule, manifest.award_key)
    answers = {}
    for item, bids, clearing_step in list_claimed_bids(round_, counted, result, archive.claims):
        units = split_units(bids, round_.layout.bid_size)
        with attribute_errors("6.3", item.description):
            size, remainder = divmod(len(item.data), len(units))
            require(size > 0 and remainder == 0, f"its length does not fit {len(units)} units")
            answers[Claim(item.lane, item.carrier)] = [
                verify_declaration(keys, item.context, bid, clearing_step, declaration)
                for bid, declaration in zip(units, split_units(item.data, size), strict=True)
            ]
    return answers


def rank_answers(
    manifest: DeclaredManifest, seed: bytes, answers: dict[Claim, list[Ciphertext]]
) -> list[tuple[Claim, Ciphertext]]:
    """awards.md 6.2: the answers, by lane and then by rank."""
    ranked = []
    use_counts: Counter[tuple[int, bytes]] = Counter()
    for claim in sorted(answers):
        for answer in sorted(answers[claim], key=Ciphertext.encode):
            point = answer.ephemeral.encoding
            lane, use_count = encode(claim.lane, U32), encode(use_counts[claim.lane, point], U32)
            use_counts[claim.lane, point] += 1
            if isinstance(manifest, ManifestV2):
                key = compute_award_rank(seed, claim)
            else:
                key = compute_hash("tally v3 award draw", seed, lane, point, use_count)
            ranked.append(((claim.lane, key), (claim, answer)))
    return [entry for _, entry in sorted(ranked, key=operator.itemgetter(0))]


def summarize_declarations(
    manifest: DeclaredManifest,
    counted: CountedBids,
    result: PublishedResult,
    answers: dict[Claim, list[Ciphertext]],
) -> DeclarationSummary:
    """awards.md 6.2 to 6.4."""
    bidders: dict[int, list[Claim]] = defaultdict(list)
    for lane, carrier in sorted(counted.bids):
        if result.lanes[lane].clearing_step is not None:
            bidders[lane].append(Claim(lane, carrier))
    ranked: dict[int, list[tuple[Claim, Ciphertext]]] = defaultdict(list)
    for claim, ciphertext in rank_answers(manifest, result.certificate.statement.seed, answers):
        ranked[claim.lane].append((claim, ciphertext))
    lane_digests, totals = [], []
    standings: dict[int, list[bytes]] = defaultdict(list)
    for lane in range(len(manifest.lanes)):
        declarers = ranked[lane]
        ciphertexts = [Ciphertext(IDENTITY, [IDENTITY]), *(each for _, each in declarers)]
        sums = [each.encode() for each in itertools.accumulate(ciphertexts)]
        count = encode(len({claim for claim, _ in declarers}), U32)
        totals.append(count + sums[-1])
        step = result.lanes[lane].clearing_step
        supply = encode(0 if step is None else result.lanes[lane].supply[step], U32)
        entries = []
        for rank, (declarer, ciphertext) in enumerate(declarers):
            answer = ciphertext.encode()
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
