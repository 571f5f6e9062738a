"""What declarations and the public claims of version 1 have in common (archive.md 6)."""

from collections.abc import Iterator

from ..crypto.bids import verify_claim
from ..errors import InvalidArchiveError, attribute_errors, require
from ..messages import ArchivedSubmission, Claim, PublishedResult
from ..round import VerifiedRound
from .bids import CountedBids
from .submissions import AcceptedItem, check_submissions


def list_claimed_bids(
    round_: VerifiedRound,
    counted: CountedBids,
    result: PublishedResult,
    submissions: list[ArchivedSubmission],
) -> Iterator[tuple[AcceptedItem, bytes, int]]:
    """Yield each item with its bid and its clearing step. Its proof is not checked yet."""
    claims: set[Claim] = set()
    for item in check_submissions(round_, submissions):
        clearing_step = result.lanes[item.lane].clearing_step
        if clearing_step is None:
            raise InvalidArchiveError("6.1", item.description, "the lane did not clear")
        bid = counted.bids.get((item.lane, item.carrier))
        if bid is None:
            raise InvalidArchiveError("6.2", item.description, "the carrier has no accepted bid")
        claim = Claim(item.lane, item.carrier)
        with attribute_errors("6.4", item.description):
            require(claim not in claims, "it is the carrier's second claim")
        claims.add(claim)
        yield item, bid.data, clearing_step


def check_public_claims(
    round_: VerifiedRound,
    counted: CountedBids,
    result: PublishedResult,
    submissions: list[ArchivedSubmission],
) -> list[Claim]:
    claims = []
    for item, bid, clearing_step in list_claimed_bids(round_, counted, result, submissions):
        with attribute_errors("6.3", item.description):
            require(item.data.startswith(bid), "it does not start with the carrier's accepted bid")
            verify_claim(round_.bid_keys, item.context, bid, clearing_step, item.data[len(bid) :])
        claims.append(Claim(item.lane, item.carrier))
    return sorted(claims)
