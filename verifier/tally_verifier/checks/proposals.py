"""Proposals, approvals and the close (archive.md 3.2, 3.3 and 3.8)."""

from dataclasses import dataclass, field

from ..committee import Committee
from ..crypto.ed25519 import is_valid_signature
from ..errors import attribute_errors, require
from ..messages import (
    Approve,
    Cancel,
    DatedSeal,
    Extend,
    LateVoid,
    Manifest,
    ManifestV1,
    Open,
    Propose,
    Seal,
    SignedRecord,
    Void,
    WithdrawLanes,
)
from ..round import verify_manifest
from .records import select_records


@dataclass
class Terms:
    """The effect of the adopted proposals."""

    manifest: Manifest | None = None
    open_record_index: int = 0
    close_time: int = 0
    withdrawn_lanes: set[int] = field(default_factory=set)
    cancellation: bytes | None = None
    cancellation_motion: Cancel | Void | LateVoid | None = None


def check_proposals(committee: Committee, round_id: int, records: list[SignedRecord]) -> Terms:
    terms = Terms()
    approvers: dict[bytes, set[int]] = {}
    for index, _, body in select_records(records, Propose):
        digest = committee.hash_statement(body.proposal)
        with attribute_errors("3.2", f"proposal {digest.hex()}"):
            actual_id = body.proposal.round
            require(actual_id == round_id, f"round is {actual_id}, expected {round_id}")
            require(
                is_valid_signature(committee.exchange_key, digest, body.signature),
                "the signature of the exchange is invalid",
            )
            require(digest not in approvers, "it appears twice")
            match body.proposal.motion:
                case Open(manifest):
                    require(terms.manifest is None, "it is a second Open")
                    verify_manifest(manifest)
                    terms.manifest, terms.open_record_index = manifest, index
                    terms.close_time = max(terms.close_time, manifest.close_time)
                case Extend(close_time):
                    terms.close_time = max(terms.close_time, close_time)
                case WithdrawLanes(lanes):
                    lane_count = len(terms.manifest.lanes) if terms.manifest else 0
                    require(
                        bool(lanes) and lanes == sorted(set(lanes)) and lanes[-1] < lane_count,
                        "it does not withdraw lanes of an earlier Open in ascending order",
                    )
                    terms.withdrawn_lanes.update(lanes)
                case Cancel() | Void() | LateVoid() as motion:
                    require(terms.cancellation is None, "it is a second Cancel or Void")
                    terms.cancellation, terms.cancellation_motion = digest, motion
        approvers[digest] = set()

    for _, node, approval in select_records(records, Approve):
        with attribute_errors("3.3", f"approval of node {node}"):
            require(approval.proposal in approvers, f"{approval.proposal.hex()} is not proposed")
        approvers[approval.proposal].add(node)
    for digest, nodes in approvers.items():
        with attribute_errors("3.3", f"proposal {digest.hex()}"):
            require(len(nodes) >= committee.threshold, f"only nodes {sorted(nodes)} approved it")
    return terms


def check_close(committee: Committee, terms: Terms, records: list[SignedRecord]) -> None:
    if terms.manifest is None:
        return
    seals = [
        (node, seal.deadline)
        for _, node, seal in select_records(records, DatedSeal)
        if seal.time >= seal.deadline
    ]
    if isinstance(terms.manifest, ManifestV1):
        seals += [(node, seal.deadline) for _, node, seal in select_records(records, Seal)]
    nodes = sorted({node for node, deadline in seals if deadline == terms.close_time})
    with attribute_errors("3.8", f"close time {terms.close_time}"):
        if not isinstance(terms.cancellation_motion, Cancel):
            require(len(nodes) >= committee.threshold, f"only nodes {nodes} sealed it")
        else:
            require(len(nodes) < committee.threshold, f"nodes {nodes} sealed a cancelled round")
