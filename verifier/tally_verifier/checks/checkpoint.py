"""The checkpoint (archive.md 7.1)."""

from ..borsh import encode
from ..committee import Committee
from ..errors import InvalidValueError, attribute_errors, require
from ..messages import (
    Cancelled,
    CancelledWithEvents,
    Certificate,
    Checkpoint,
    Completed,
    Declared,
    DeclaredTotals,
    ResultSummary,
    VoidedLate,
)
from .declarations import hash_declared_totals


def check_checkpoint(
    committee: Committee, certificate: Certificate[Checkpoint], expected: Checkpoint
) -> None:
    actual = certificate.statement
    with attribute_errors("7.1", "checkpoint"):
        committee.verify_certificate(certificate)
        require(
            actual.round == expected.round, f"round is {actual.round}, expected {expected.round}"
        )
        match actual.conclusion, expected.conclusion:
            case (
                Completed(result) | Declared(result),
                Completed(expected_result) | Declared(expected_result),
            ):
                require(result == expected_result, "it is for another result")
                require(actual == expected, "it is for other claims than the archive's")
            case Cancelled(proposal), Cancelled(expected_proposal):
                require(proposal == expected_proposal, "it is for another Cancel proposal")
            case VoidedLate(), VoidedLate():
                require(actual == expected, "it is for another proposal or other defaulters")
            case CancelledWithEvents() as certified, CancelledWithEvents() as archived:
                require(
                    certified.proposal == archived.proposal, "it is for another Cancel proposal"
                )
                require(certified.defaulters == archived.defaulters, "it is for other defaulters")
                require(certified == archived, "it is for other proposals or outage holds")
            case _:
                require(False, f"the conclusion is not {type(expected.conclusion).__name__}")


def check_public_checkpoint(
    committee: Committee,
    certificate: Certificate[Checkpoint],
    result: ResultSummary,
    totals: DeclaredTotals | None,
) -> int:
    """archive.md 10.5. Return the number of declarations."""
    actual = certificate.statement.conclusion
    with attribute_errors("10.5", "checkpoint"):
        if not isinstance(actual, Declared) or totals is None:
            raise InvalidValueError("it needs the conclusion Declared, and the declared totals")
        is_certified = actual.declarations.totals == hash_declared_totals(encode(totals))
        require(is_certified, "it is for other declared totals than the archive's")
    expected = Checkpoint(result.round, Declared(result, actual.declarations))
    check_checkpoint(committee, certificate, expected)
    return sum(total.declarer_count for total in totals.totals)
