"""The wire types of protocol.md and archive.md 1.2. Field and union order define the encoding."""

from dataclasses import dataclass
from enum import IntEnum
from typing import Annotated, ClassVar, Generic, Protocol, TypeVar

from .borsh import U8, U16, U32, U64

Digest = Annotated[bytes, 32]
PublicKey = Annotated[bytes, 32]
PointBytes = Annotated[bytes, 32]
Signature = Annotated[bytes, 64]


class Statement(Protocol):
    """A type that is signed under its own domain (protocol.md 4.4)."""

    DOMAIN: ClassVar[str]


StatementT = TypeVar("StatementT", bound=Statement, covariant=True)


class ItemKind(IntEnum):
    BID = 0
    CLAIM = 1


class Phase(IntEnum):
    TRANSPORT_KEYS = 0
    DEALINGS = 1
    CONFIRMATIONS = 2


@dataclass(frozen=True)
class NodeSignature:
    signer: U8
    signature: Signature


@dataclass(frozen=True)
class Certificate(Generic[StatementT]):
    statement: StatementT
    signatures: list[NodeSignature]


# Manifests and proposals (protocol.md 5)


@dataclass(frozen=True)
class LaneV1:
    id: str
    origin: str
    destination: str
    min_price: U64
    price_step: U64
    demand: U32


@dataclass(frozen=True)
class LaneV2(LaneV1):
    currency: str
    details: list[str]


@dataclass(frozen=True)
class LaneV5(LaneV2):
    max_units: U8


@dataclass(frozen=True)
class Carrier:
    id: str
    public_key: PublicKey


@dataclass(frozen=True)
class ManifestV1:
    title: str
    close_time: U64
    grace_ms: U32
    claim_period_ms: U64
    min_bids: U32
    step_count: U16
    steps_per_element: U8
    lanes: list[LaneV1]
    carriers: list[Carrier]


class AwardRule(IntEnum):
    DRAW = 0
    CHEAPEST_FIRST = 1


class RosterForm(IntEnum):
    """An archive never has the variant `Omitted`."""

    COMPLETE = 0


@dataclass(frozen=True)
class Terms:
    """The fields with which a manifest starts from version 2 on."""

    title: str
    close_time: U64
    grace_ms: U32
    outage_hold_ms: U64
    claim_period_ms: U64
    min_bids: U32
    step_count: U16
    steps_per_element: U8
    award_rule: AwardRule
    award_key: Annotated[bytes, 64]
    detail_names: list[str]
    lanes: list[LaneV2]


@dataclass(frozen=True)
class ManifestV2(Terms):
    PREFIX: ClassVar[bytes] = b"TLM\x02"
    roster_form: RosterForm
    carriers: list[Carrier]


class BidderList(IntEnum):
    PRIVATE = 0
    PUBLIC = 1


@dataclass(frozen=True)
class TermsV3(Terms):
    bidder_list: BidderList


@dataclass(frozen=True)
class ManifestV3(TermsV3):
    PREFIX: ClassVar[bytes] = b"TLM\x03"
    roster_form: RosterForm
    carriers: list[Carrier]


@dataclass(frozen=True)
class ManifestV4(ManifestV3):
    PREFIX: ClassVar[bytes] = b"TLM\x04"


@dataclass(frozen=True)
class TermsV5(TermsV3):
    lanes: list[LaneV5]  # type: ignore[assignment]  # The field keeps its position.
    shard_count: U8


@dataclass(frozen=True)
class ManifestV5(TermsV5):
    PREFIX: ClassVar[bytes] = b"TLM\x05"
    roster_form: RosterForm
    carriers: list[Carrier]


Lane = LaneV5 | LaneV2 | LaneV1
DeclaredManifest = ManifestV5 | ManifestV4 | ManifestV3 | ManifestV2
Manifest = DeclaredManifest | ManifestV1


@dataclass(frozen=True)
class Open:
    manifest: Manifest


@dataclass(frozen=True)
class Extend:
    close_time: U64


@dataclass(frozen=True)
class Cancel:
    reason: str


@dataclass(frozen=True)
class LateVoid:
    reason: str


@dataclass(frozen=True)
class Release:
    close_time: U64


@dataclass(frozen=True)
class Void:
    reason: str


@dataclass(frozen=True)
class WithdrawLanes:
    lanes: list[U32]
    reason: str


@dataclass(frozen=True)
class Proposal:
    DOMAIN: ClassVar[str] = "tally v1 proposal"
    round: U64
    motion: Open | Extend | Cancel | LateVoid | Release | Void | WithdrawLanes


# Round keys (protocol.md 7)


@dataclass(frozen=True)
class RoundKeysV1:
    DOMAIN: ClassVar[str] = "tally v1 round keys"
    round: U64
    manifest: Digest
    transport_keys: list[PointBytes | None]
    dealers: U64
    confirmations: U64
    key_set: Digest
    encryption_keys: list[PointBytes]


@dataclass(frozen=True)
class ShardedRoundKeys(RoundKeysV1):
    PREFIX: ClassVar[bytes] = b"\xff" * 8
    shard_keys: list[list[PublicKey]]


RoundKeys = ShardedRoundKeys | RoundKeysV1


@dataclass(frozen=True)
class CertifiedRound:
    manifest: Manifest
    keys: Certificate[RoundKeys]


# Submissions (protocol.md 8)


@dataclass(frozen=True)
class Item:
    lane: U32
    data: bytes


@dataclass(frozen=True)
class SubmissionHeader:
    DOMAIN: ClassVar[str] = "tally v1 submission"
    kind: ItemKind
    round: U64
    carrier: PublicKey
    item_ids: list[Digest]


@dataclass(frozen=True)
class ArchivedSubmission:
    header: SubmissionHeader
    signature: Signature
    items: list[Item | None]


# Results and checkpoints (protocol.md 9 and 10)


@dataclass(frozen=True)
class LaneSet:
    bid_count: U32
    digest: Digest


@dataclass(frozen=True)
class NotCleared:
    pass


@dataclass(frozen=True)
class Cleared:
    step: U16


@dataclass(frozen=True)
class Withdrawn:
    pass


Clearing = NotCleared | Cleared | Withdrawn


@dataclass(frozen=True)
class LaneResult:
    bids: LaneSet
    supply: list[U32]
    clearing: Clearing

    @property
    def clearing_step(self) -> int | None:
        return self.clearing.step if isinstance(self.clearing, Cleared) else None

    @property
    def is_withdrawn(self) -> bool:
        return isinstance(self.clearing, Withdrawn)


@dataclass(frozen=True)
class ResultSummaryV1:
    DOMAIN: ClassVar[str] = "tally v1 result"
    round: U64
    closed_set: Digest
    lanes: Digest
    seed: Digest


@dataclass(frozen=True)
class ResultSummaryV4(ResultSummaryV1):
    PREFIX: ClassVar[bytes] = b"\xff" * 8
    events: Digest


ResultSummary = ResultSummaryV4 | ResultSummaryV1


@dataclass(frozen=True)
class PublishedResult:
    lanes: list[LaneResult]
    certificate: Certificate[ResultSummary]


@dataclass(frozen=True, order=True)
class Claim:
    lane: U32
    carrier: U32


@dataclass(frozen=True)
class Completed:
    result: ResultSummary
    claims: Digest


@dataclass(frozen=True)
class Cancelled:
    proposal: Digest


@dataclass(frozen=True)
class DeclarationSummary:
    list: Digest
    totals: Digest
    standings: Digest


@dataclass(frozen=True)
class Declared:
    result: ResultSummary
    declarations: DeclarationSummary


@dataclass(frozen=True)
class VoidedLate:
    proposal: Digest
    defaulters: U64


@dataclass(frozen=True)
class CancelledWithEvents:
    proposal: Digest
    defaulters: U64 | None
    events: Digest


Conclusion = Completed | Cancelled | Declared | VoidedLate | CancelledWithEvents


@dataclass(frozen=True)
class ClearingSteps:
    steps: list[U16 | None]


@dataclass(frozen=True)
class IdDigests:
    digests: list[Digest]


@dataclass(frozen=True)
class Ciphertexts:
    lane: U32
    data: bytes


@dataclass(frozen=True)
class DeclaredTotal:
    declarer_count: U32
    sum: Annotated[bytes, 64]


@dataclass(frozen=True)
class DeclaredTotals:
    totals: list[DeclaredTotal]


@dataclass(frozen=True)
class Checkpoint:
    DOMAIN: ClassVar[str] = "tally v1 checkpoint"
    round: U64
    conclusion: Conclusion


# Records (protocol.md 6)


@dataclass(frozen=True)
class TransportKey:
    sequence: U32
    key: PointBytes


@dataclass(frozen=True)
class Propose:
    proposal: Proposal
    signature: Signature


@dataclass(frozen=True)
class Approve:
    proposal: Digest


@dataclass(frozen=True)
class Decline:
    proposal: Digest
    reason: str


@dataclass(frozen=True)
class Timeout:
    phase: Phase


@dataclass(frozen=True)
class Dealing:
    dealing: bytes


@dataclass(frozen=True)
class Complaint:
    dealer: U8
    proof: bytes


@dataclass(frozen=True)
class Confirm:
    dealers: U64


@dataclass(frozen=True)
class EndorseKeys:
    signature: Signature


@dataclass(frozen=True)
class Seal:
    kind: ItemKind
    deadline: U64


@dataclass(frozen=True)
class Shares:
    chunk: U32
    shares: bytes


@dataclass(frozen=True)
class EndorseResult:
    summary: ResultSummary
    signature: Signature
    time: U64


@dataclass(frozen=True)
class EndorseCheckpoint:
    checkpoint: Checkpoint
    signature: Signature


@dataclass(frozen=True)
class Retry:
    attempt: U32
    # The tags are those of `RecordBody`. Check 3.1 refuses the three that are no steps.
    step: TransportKey | Propose | Approve | Decline | Timeout | Dealing | Complaint | Confirm


@dataclass(frozen=True)
class RestartKeyGeneration:
    attempt: U32


@dataclass(frozen=True)
class NoKeyShare:
    pass


@dataclass(frozen=True)
class Decrypted:
    pass


@dataclass(frozen=True)
class DatedSeal:
    kind: ItemKind
    deadline: U64
    time: U64


@dataclass(frozen=True)
class Hold:
    close_time: U64


@dataclass(frozen=True)
class HoldsShare:
    pass


@dataclass(frozen=True)
class ApproveSuccessor:
    """No archive has this record, so its candidate is not decoded."""


@dataclass(frozen=True)
class SignSuccessor:
    signature: Signature


@dataclass(frozen=True)
class HoldExpired:
    close_time: U64


@dataclass(frozen=True)
class Plaintext:
    chunk: U32
    plaintext: bytes


@dataclass(frozen=True)
class CheckShares:
    plaintexts: list[Digest]
    shares: bytes


@dataclass(frozen=True)
class Directive:
    """No archive has this record, so its content is not decoded."""


@dataclass(frozen=True)
class Decision:
    """No archive has this record, so its content is not decoded."""


@dataclass(frozen=True)
class DelegatedKey:
    key: PublicKey
    proof: Signature


@dataclass(frozen=True)
class Delegate:
    keys: list[DelegatedKey]


RecordBody = (
    TransportKey
    | Propose
    | Approve
    | Decline
    | Timeout
    | Dealing
    | Complaint
    | Confirm
    | EndorseKeys
    | Seal
    | Shares
    | EndorseResult
    | EndorseCheckpoint
    | Retry
    | RestartKeyGeneration
    | NoKeyShare
    | Decrypted
    | DatedSeal
    | Hold
    | HoldsShare
    | ApproveSuccessor
    | SignSuccessor
    | HoldExpired
    | Plaintext
    | CheckShares
    | Directive
    | Decision
    | Delegate
)


@dataclass(frozen=True)
class Record:
    DOMAIN: ClassVar[str] = "tally v1 record"
    round: U64
    body: RecordBody


@dataclass(frozen=True)
class SignedRecord:
    statement: Record
    signer: U8
    signature: Signature


Entry = (
    CertifiedRound
    | SignedRecord
    | ArchivedSubmission
    | PublishedResult
    | Certificate[Checkpoint]
    | ClearingSteps
    | IdDigests
    | Ciphertexts
    | DeclaredTotals
)
