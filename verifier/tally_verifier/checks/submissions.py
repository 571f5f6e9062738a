"""The signed envelope of bids and claims (archive.md 4.1)."""

from collections.abc import Iterator
from dataclasses import dataclass

from ..crypto.ed25519 import is_valid_signature
from ..digests import compute_item_id, derive_item_context
from ..errors import attribute_errors, require
from ..messages import ArchivedSubmission
from ..round import VerifiedRound


@dataclass(frozen=True)
class AcceptedItem:
    """An item that a carrier on the roster signed. Its proof is not checked yet."""

    id: bytes
    carrier: int
    shard: int
    lane: int
    data: bytes
    context: bytes
    description: str


def check_submissions(
    round_: VerifiedRound, submissions: list[ArchivedSubmission]
) -> Iterator[AcceptedItem]:
    listed_shard = 0
    for submission in submissions:
        for item in _check_submission(round_, submission):
            with attribute_errors("4.5", item.description):
                require(
                    item.shard >= listed_shard,
                    f"it is listed in shard {listed_shard}, its carrier in shard {item.shard}",
                )
            listed_shard = item.shard
            yield item


def _check_submission(
    round_: VerifiedRound, submission: ArchivedSubmission
) -> Iterator[AcceptedItem]:
    header, items = submission.header, submission.items
    kind = header.kind.name.lower()
    with attribute_errors("4.1", f"{kind} submission of key {header.carrier.hex()}"):
        require(header.carrier in round_.carrier_indices, "the key is not on the roster")
    carrier = round_.carrier_indices[header.carrier]
    shard = round_.get_shard(carrier)
    owner = f"carrier {round_.manifest.carriers[carrier].id!r}"

    with attribute_errors("4.1", f"{kind} submission of {owner}"):
        id_count = len(header.item_ids)
        require(len(items) == id_count, f"it has {len(items)} items and {id_count} ids")
        require(id_count <= 256, f"the item count {id_count} exceeds 256")
        require(any(items), "it has no accepted item")
        require(header.round == round_.id, f"round is {header.round}, expected {round_.id}")
        digest = round_.committee.hash_statement(header)
        require(
            is_valid_signature(header.carrier, digest, submission.signature),
            "the signature is invalid",
        )

    for item_id, item in zip(header.item_ids, items, strict=True):
        if item is None:
            continue
        description = f"{kind} {item_id.hex()} of {owner}"
        with attribute_errors("4.1", description):
            require(item.lane < len(round_.manifest.lanes), f"lane index {item.lane} is unknown")
        description += f" on {round_.describe_lane(item.lane)}"
        with attribute_errors("4.1", description):
            actual_id = compute_item_id(header.kind, round_.id, header.carrier, item)
            require(actual_id == item_id, "its content does not have the signed id")
        context = derive_item_context(header.kind, round_.digest, header.carrier, item.lane)
        yield AcceptedItem(item_id, carrier, shard, item.lane, item.data, context, description)
