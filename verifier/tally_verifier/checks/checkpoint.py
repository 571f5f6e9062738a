"""The checkpoint (archive.md 7.1)."""

from ..committee import Committee
from ..errors import attribute_errors, require
from ..messages import Cancelled, Certificate, Checkpoint, Completed, Declared, VoidedLate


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
            case _:
                require(False, f"the conclusion is not {type(expected.conclusion).__name__}")
