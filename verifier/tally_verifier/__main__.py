"""The command line. Its exit codes are those of `tally audit`."""

import argparse
import sys
from enum import IntEnum
from pathlib import Path

from .committee import parse_committee
from .errors import InvalidArchiveError, InvalidValueError
from .tables import write_tables
from .verify import verify_archive


class ExitCode(IntEnum):
    VALID = 0
    INVALID_ARCHIVE = 1
    UNUSABLE_INPUT = 2
    NO_CHECKPOINT = 3


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="python -m tally_verifier",
        description="Verify the archive of a round, independently of `tally audit`.",
        epilog="Exit codes: 0 valid, 1 invalid archive, 2 unusable file, 3 no checkpoint.",
    )
    parser.add_argument("archive", type=Path, help="the archive of one round")
    parser.add_argument(
        "--committee", type=Path, required=True, metavar="FILE", help="the trusted committee file"
    )
    parser.add_argument(
        "--output",
        type=Path,
        metavar="DIRECTORY",
        help="write results.csv and curves.csv; for a full archive also bids.csv and, if final, "
        "declarers.csv or winners.csv",
    )
    parser.add_argument(
        "--require-checkpoint",
        action="store_true",
        help="fail if the archive ends before the round does",
    )
    return parser


def main(command_line: list[str] | None = None) -> ExitCode:
    arguments = build_parser().parse_args(command_line)
    try:
        committee = parse_committee(arguments.committee.read_bytes())
        with arguments.archive.open("rb") as stream:
            report = verify_archive(committee, stream)
        if arguments.output and report.tally:
            write_tables(report.tally, report.has_checkpoint, arguments.output)
    except InvalidArchiveError as error:
        print(f"Verification FAILED: {error}", file=sys.stderr)
        return ExitCode.INVALID_ARCHIVE
    except InvalidValueError as error:
        print(f"error: committee file {arguments.committee}: {error}", file=sys.stderr)
        return ExitCode.UNUSABLE_INPUT
    except OSError as error:
        print(f"error: {error}", file=sys.stderr)
        return ExitCode.UNUSABLE_INPUT

    print(f"Verification passed: round {report.round_id} is in the state {report.state}.")
    print(f"  Committee  {committee.get_round_committee(report.round_id).id.hex()}")
    if report.cancellation:
        print(f"  Ending     {report.cancellation.kind}")
        if report.cancellation.kind == "late_void":
            print("  Warning    Decryption could start, so any node may know the result.")
            print(f"  Defaulters {report.cancellation.defaulters}, which may only have lost a disk")
    if tally := report.tally:
        print(f"  Lanes      {len(tally.result.lanes)}")
        if withdrawn_count := sum(lane.is_withdrawn for lane in tally.result.lanes):
            print(f"  Withdrawn  {withdrawn_count}")
        print(f"  Bids       {sum(lane.bids.bid_count for lane in tally.result.lanes)}")
        print(f"  Claims     {tally.certified_claim_count or len(tally.claims)}")
        if not tally.has_lane_shares:
            print(
                "A plaintext check proves the result. "
                "The archive has no decryption shares of single lanes."
            )
        if tally.is_public:
            print(
                "This is the public archive. The audit trusts the committee that a lane's "
                "ciphertexts are valid bids\nof distinct carriers of the roster, and that the "
                "claims are valid."
            )
    if not report.has_certified_events:
        print("No certificate shows that the archive has every outage hold and extension.")
    if arguments.require_checkpoint and not report.has_checkpoint:
        print("error: the archive has no checkpoint", file=sys.stderr)
        return ExitCode.NO_CHECKPOINT
    return ExitCode.VALID


if __name__ == "__main__":
    sys.exit(main())
