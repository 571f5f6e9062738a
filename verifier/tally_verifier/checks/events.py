"""The completeness of the proposals and outage holds (archive.md 3.10)."""

from collections import Counter

from ..borsh import U64, encode
from ..committee import Committee
from ..digests import compute_hash
from ..errors import attribute_errors, require
from ..messages import (
    Digest,
    Hold,
    ManifestV4,
    ManifestV5,
    Propose,
    ResultSummary,
    ResultSummaryV4,
    SignedRecord,
)
from .proposals import Terms
from .records import select_records


def hash_events(committee: Committee, terms: Terms, records: list[SignedRecord]) -> bytes | None:
    """protocol.md 9.6. Return `None` unless the round has a manifest of version 4."""
    if not isinstance(terms.manifest, ManifestV4 | ManifestV5):
        return None
    node_count, threshold = len(committee.node_keys), committee.threshold
    weak_quorum = min(2 * threshold - node_count, node_count - threshold + 1)
    proposals = [
        committee.hash_statement(body.proposal) for _, _, body in select_records(records, Propose)
    ]
    hold_counts = Counter(hold.close_time for _, _, hold in select_records(records, Hold))
    held_closes = [time for time, count in hold_counts.items() if count >= weak_quorum]
    return compute_hash(
        "tally v4 round events",
        encode(sorted(proposals), list[Digest]),
        encode(sorted(held_closes), list[U64]),
    )


def check_events(summary: ResultSummary, expected: bytes | None) -> None:
    actual = summary.events if isinstance(summary, ResultSummaryV4) else None
    with attribute_errors("3.10", "result"):
        require(
            actual == expected, "it certifies other proposals or outage holds than the archive has"
        )
