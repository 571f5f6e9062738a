"""Runs every check of archive.md."""

from typing import BinaryIO

from .checks.bids import check_bids
from .checks.checkpoint import check_checkpoint
from .checks.claims import check_claims
from .checks.key_generation import check_key_generation, check_round_keys
from .checks.proposals import check_close, check_proposals, check_voiding
from .checks.records import check_setup_bodies, check_signatures, unwrap_attempt
from .checks.result import check_result
from .checks.structure import group_entries, read_entries
from .committee import Committee
from .digests import hash_claims
from .errors import attribute_errors, require
from .messages import Cancelled, Checkpoint, Completed
from .report import Report, Tally
from .round import VerifiedRound


def verify_archive(committee: Committee, stream: BinaryIO) -> Report:
    """Verify an archive in memory, or raise `InvalidArchiveError` for the first failed check."""
    archive = group_entries(read_entries(stream))
    setup = archive.setup
    with attribute_errors("2.2", "round"):
        round_ = VerifiedRound(committee, archive.round) if archive.round else None
    round_id = round_.id if round_ else setup[0].statement.round
    with attribute_errors("2.3", f"round {round_id}"):
        require(round_id >= committee.first_round, f"first_round is {committee.first_round}")
    check_signatures(committee, round_id, setup + archive.shares)

    setup = unwrap_attempt(setup)
    check_setup_bodies(setup)
    terms = check_proposals(committee, round_id, setup)
    check_voiding(committee, terms, setup, has_keys=round_ is not None)
    generation = check_key_generation(committee, round_id, terms, setup)
    key_set = check_round_keys(round_, terms, generation, setup) if round_ else None
    check_close(committee, terms, setup)

    conclusion: Completed | Cancelled
    if terms.cancellation is not None:
        tally, conclusion = None, Cancelled(terms.cancellation)
    else:
        # `group_entries` requires a Round and a Result entry unless the round is cancelled.
        assert round_ is not None
        assert key_set is not None
        assert archive.result is not None
        counted = check_bids(round_, archive.bids)
        check_result(round_, key_set, counted, archive.shares, archive.result)
        claims = check_claims(round_, counted, archive.result, archive.claims)
        tally = Tally(round_.manifest, list(counted.bids.values()), archive.result, claims)
        conclusion = Completed(archive.result.certificate.statement, hash_claims(claims))
    if archive.checkpoint is not None:
        check_checkpoint(committee, archive.checkpoint, Checkpoint(round_id, conclusion))
    return Report(round_id, archive.checkpoint is not None, tally)
