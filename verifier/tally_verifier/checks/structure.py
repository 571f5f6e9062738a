"""The framing and the order of entries (archive.md 1 and 2.1)."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from enum import IntEnum
from typing import BinaryIO

from ..borsh import U32, decode
from ..errors import InvalidArchiveError, attribute_errors, require
from ..messages import (
    ArchivedSubmission,
    Cancel,
    Certificate,
    CertifiedRound,
    Checkpoint,
    CheckShares,
    Ciphertexts,
    ClearingSteps,
    DeclaredTotals,
    Entry,
    IdDigests,
    ItemKind,
    LateVoid,
    Plaintext,
    Proposal,
    Propose,
    PublishedResult,
    Record,
    Shares,
    SignedRecord,
    Void,
)

MAGIC = b"TALLYAR\x05"
OLDER_MAGICS = (b"TALLYAR\x01", b"TALLYAR\x02", b"TALLYAR\x03", b"TALLYAR\x04")
MAX_FRAME_SIZE = 64 * 2**20


class _Section(IntEnum):
    ROUND = 0
    SETUP = 1
    CLEARING_STEPS = 2
    BIDS = 3
    ID_DIGESTS = 4
    CIPHERTEXTS = 5
    SHARES = 6
    RESULT = 7
    CLAIMS = 8
    DECLARED_TOTALS = 9
    CHECKPOINT = 10


_SINGLE_ENTRY_SECTIONS = {
    _Section.ROUND,
    _Section.CLEARING_STEPS,
    _Section.ID_DIGESTS,
    _Section.RESULT,
    _Section.DECLARED_TOTALS,
    _Section.CHECKPOINT,
}
_FULL_SECTIONS = {_Section.CLEARING_STEPS, _Section.BIDS, _Section.CLAIMS}
_PUBLIC_SECTIONS = {_Section.ID_DIGESTS, _Section.CIPHERTEXTS, _Section.DECLARED_TOTALS}
_CANCELLED_SECTIONS = {_Section.ROUND, _Section.SETUP, _Section.CHECKPOINT}


@dataclass
class Archive:
    """The entries of an archive, by section."""

    round: CertifiedRound | None = None
    setup: list[SignedRecord] = field(default_factory=list)
    clearing_steps: ClearingSteps | None = None
    bids: list[ArchivedSubmission] = field(default_factory=list)
    id_digests: IdDigests | None = None
    ciphertexts: list[Ciphertexts] = field(default_factory=list)
    shares: list[SignedRecord] = field(default_factory=list)
    result: PublishedResult | None = None
    claims: list[ArchivedSubmission] = field(default_factory=list)
    declared_totals: DeclaredTotals | None = None
    checkpoint: Certificate[Checkpoint] | None = None


def read_entries(stream: BinaryIO) -> Iterator[Entry]:
    with attribute_errors("1.1", "header"):
        header = stream.read(len(MAGIC))
        require(header in (MAGIC, *OLDER_MAGICS), f"found {header!r}, expected {MAGIC!r}")
    offset = len(MAGIC)
    while prefix := stream.read(4):
        with attribute_errors("1.2", f"frame at offset {offset}"):
            length = decode(prefix, U32)
            require(length <= MAX_FRAME_SIZE, f"length {length} exceeds {MAX_FRAME_SIZE}")
            frame = stream.read(length)
            require(
                len(frame) == length, f"truncated: {len(frame)} bytes remain, expected {length}"
            )
            entry = decode(frame, Entry)
        yield entry
        offset += 4 + length


def group_entries(entries: Iterable[Entry]) -> Archive:
    """Check the table of archive.md 2.1, except the number of share records."""
    archive = Archive()
    sections: set[_Section] = set()
    for index, entry in enumerate(entries):
        section = _add_entry(archive, entry)
        previous = max(sections, default=section)
        with attribute_errors("2.1", f"entry {index}"):
            require(section >= previous, f"{section.name} follows {previous.name}")
            require(section not in sections & _SINGLE_ENTRY_SECTIONS, f"a second {section.name}")
        sections.add(section)

    required = {_Section.ROUND, _Section.SETUP, _Section.SHARES, _Section.RESULT}
    if any(map(_proposes_cancellation, archive.setup)):
        if unexpected := sections - _CANCELLED_SECTIONS:
            cause = f"a cancelled round has the section {min(unexpected).name}"
            raise InvalidArchiveError("2.1", "archive", cause)
    elif missing := required - sections:
        raise InvalidArchiveError("2.1", "archive", f"the section {min(missing).name} is missing")
    kind, excluded = (
        ("public", _FULL_SECTIONS) if archive.id_digests else ("full", _PUBLIC_SECTIONS)
    )
    if unexpected := sections & excluded:
        cause = f"a {kind} archive has the section {min(unexpected).name}"
        raise InvalidArchiveError("2.1", "archive", cause)
    return archive


def _add_entry(archive: Archive, entry: Entry) -> _Section:
    match entry:
        case CertifiedRound():
            archive.round = entry
            return _Section.ROUND
        case SignedRecord(Record(body=Shares() | Plaintext() | CheckShares())):
            archive.shares.append(entry)
            return _Section.SHARES
        case SignedRecord():
            archive.setup.append(entry)
            return _Section.SETUP
        case ClearingSteps():
            archive.clearing_steps = entry
            return _Section.CLEARING_STEPS
        case ArchivedSubmission() if entry.header.kind is ItemKind.BID:
            archive.bids.append(entry)
            return _Section.BIDS
        case ArchivedSubmission():
            archive.claims.append(entry)
            return _Section.CLAIMS
        case IdDigests():
            archive.id_digests = entry
            return _Section.ID_DIGESTS
        case Ciphertexts():
            archive.ciphertexts.append(entry)
            return _Section.CIPHERTEXTS
        case DeclaredTotals():
            archive.declared_totals = entry
            return _Section.DECLARED_TOTALS
        case PublishedResult():
            archive.result = entry
            return _Section.RESULT
        case Certificate():
            archive.checkpoint = entry
            return _Section.CHECKPOINT


def _proposes_cancellation(record: SignedRecord) -> bool:
    match record.statement.body:
        case Propose(Proposal(motion=Cancel() | Void() | LateVoid())):
            return True
    return False
