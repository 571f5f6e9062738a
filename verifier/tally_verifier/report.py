"""What follows from a valid archive."""

import itertools
from dataclasses import dataclass

from .checks.submissions import AcceptedItem
from .checks.voiding import Cancellation
from .digests import compute_award_rank
from .messages import Claim, Manifest, PublishedResult


@dataclass(frozen=True)
class Tally:
    """Declarations are in `claims` by lane, and then by the rank of their first unit.

    A public archive has neither `bids` nor `claims`, and only it has a `certified_claim_count`.
    """

    manifest: Manifest
    bids: list[AcceptedItem]
    result: PublishedResult
    claims: list[Claim]
    has_lane_shares: bool
    certified_claim_count: int | None = None

    @property
    def is_public(self) -> bool:
        return self.certified_claim_count is not None

    def draw_winners(self) -> list[Claim]:
        """protocol.md 12: the winning claims of a version 1 round."""
        seed = self.result.certificate.statement.seed
        ranked = sorted(self.claims, key=lambda each: (each.lane, compute_award_rank(seed, each)))
        return [
            claim
            for lane, claims in itertools.groupby(ranked, key=lambda each: each.lane)
            for claim in itertools.islice(claims, self.manifest.lanes[lane].demand)
        ]


@dataclass(frozen=True)
class Report:
    """`tally` is `None` if the round is cancelled."""

    round_id: int
    has_checkpoint: bool
    tally: Tally | None
    cancellation: Cancellation | None
    events: bytes | None

    @property
    def has_certified_events(self) -> bool:
        """archive.md 3.10."""
        return self.events is not None and self.state != "cancellation_approved"

    @property
    def state(self) -> str:
        """archive.md 7.2."""
        if self.tally is None:
            return "cancelled" if self.has_checkpoint else "cancellation_approved"
        return "completed" if self.has_checkpoint else "result_published"
