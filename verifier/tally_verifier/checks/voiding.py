"""The end of a round without a result (archive.md 3.9)."""

from dataclasses import dataclass

from ..committee import Committee
from ..errors import attribute_errors, require
from ..messages import (
    Cancel,
    Cancelled,
    CancelledWithEvents,
    Conclusion,
    HoldsShare,
    NoKeyShare,
    SignedRecord,
    Void,
    VoidedLate,
)
from .proposals import Terms
from .records import select_records


@dataclass(frozen=True)
class Cancellation:
    """`kind` is `cancel`, `void` or `late_void`."""

    kind: str
    defaulters: list[int]
    conclusion: Cancelled | VoidedLate

    def get_conclusion(self, events: bytes | None) -> Conclusion:
        """Return `conclusion`, or its form with `events` in a round that certifies them."""
        if events is None:
            return self.conclusion
        defaulters = self.conclusion.defaulters if isinstance(self.conclusion, VoidedLate) else None
        return CancelledWithEvents(self.conclusion.proposal, defaulters, events)


def check_cancellation(
    committee: Committee, terms: Terms, records: list[SignedRecord], *, has_keys: bool
) -> Cancellation | None:
    holders, shareless = (
        sorted({node for _, node, _ in select_records(records, body)})
        for body in (HoldsShare, NoKeyShare)
    )
    digest, motion, threshold = terms.cancellation, terms.cancellation_motion, committee.threshold
    with attribute_errors("3.9", "voiding"):
        if digest is None or isinstance(motion, Cancel):
            for name, nodes in (("NoKeyShare", shareless), ("HoldsShare", holders)):
                require(not nodes, f"nodes {nodes} have a {name} record, but there is no Void")
            return None if digest is None else Cancellation("cancel", [], Cancelled(digest))
        require(has_keys, "the round has no certified keys")
        other_count = len(committee.node_keys) - len(shareless)
        require(other_count < threshold, f"only nodes {shareless} hold no key share")
        if isinstance(motion, Void):
            require(len(holders) < threshold, f"nodes {holders} hold key shares in a plain Void")
            return Cancellation("void", [], Cancelled(digest))
        if not holders:
            # Version 2 has no `HoldsShare`.
            return Cancellation("late_void", [], Cancelled(digest))
        require(len(holders) >= threshold, f"only nodes {holders} hold key shares in a LateVoid")
    defaulters = [node for node in holders if node in shareless]
    node_set = sum(1 << (node - 1) for node in defaulters)
    return Cancellation("late_void", defaulters, VoidedLate(digest, node_set))
