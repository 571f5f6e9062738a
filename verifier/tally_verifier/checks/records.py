"""Checks and selection of records, whatever their bodies (archive.md 2.4 and 3.1)."""

from collections.abc import Iterator
from dataclasses import replace
from typing import TypeVar

from ..borsh import encode
from ..committee import Committee
from ..errors import attribute_errors, require
from ..messages import (
    Approve,
    Complaint,
    Confirm,
    DatedSeal,
    Dealing,
    Delegate,
    Hold,
    HoldsShare,
    ItemKind,
    NoKeyShare,
    Propose,
    Record,
    Retry,
    Seal,
    SignedRecord,
    Timeout,
    TransportKey,
)

BodyT = TypeVar("BodyT")
_DKG_STEPS = (TransportKey, Timeout, Dealing, Complaint, Confirm)
_CLOSE_BODIES = (NoKeyShare, Seal, DatedSeal, Hold, HoldsShare)
_SETUP_BODIES = (*_DKG_STEPS, *_CLOSE_BODIES, Delegate, Propose, Approve)


def select_records(
    records: list[SignedRecord], body_type: type[BodyT]
) -> Iterator[tuple[int, int, BodyT]]:
    """Yield the index, signer and body of each record with a body of `body_type`."""
    for index, record in enumerate(records):
        if isinstance(record.statement.body, body_type):
            yield index, record.signer, record.statement.body


def _describe_record(record: SignedRecord) -> str:
    return f"{type(record.statement.body).__name__} record of node {record.signer}"


def check_signatures(committee: Committee, round_id: int, records: list[SignedRecord]) -> None:
    for record in records:
        with attribute_errors("2.4", _describe_record(record)):
            actual_id = record.statement.round
            require(actual_id == round_id, f"round is {actual_id}, expected {round_id}")
            committee.verify_signature(record.statement, record.signer, record.signature)


def unwrap_attempt(records: list[SignedRecord]) -> list[SignedRecord]:
    """Replace each `Retry` by its step, and require that all steps belong to one attempt."""
    attempts: set[int] = set()
    unwrapped = []
    for record in records:
        body, attempt = record.statement.body, 0
        with attribute_errors("3.1", _describe_record(record)):
            if isinstance(body, Retry):
                attempt, body = body.attempt, body.step
                require(attempt > 0, "attempt is 0")
                require(isinstance(body, _DKG_STEPS), "it holds no step of key generation")
            if isinstance(body, _DKG_STEPS):
                attempts.add(attempt)
                require(len(attempts) == 1, f"the archive mixes attempts {sorted(attempts)}")
        unwrapped.append(replace(record, statement=Record(record.statement.round, body)))
    return unwrapped


def check_setup_bodies(records: list[SignedRecord]) -> None:
    seen: set[tuple[int, bytes]] = set()
    for record in records:
        body = record.statement.body
        identity = (record.signer, encode(record.statement))
        with attribute_errors("3.1", _describe_record(record)):
            require(isinstance(body, _SETUP_BODIES), "this body is not allowed in an archive")
            if isinstance(body, Seal | DatedSeal):
                require(body.kind is ItemKind.BID, "it seals claims")
            require(identity not in seen, "it appears twice")
        seen.add(identity)
