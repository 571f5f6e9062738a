"""Runs every check of archive.md."""

from typing import BinaryIO

from .checks.bids import check_bids, check_ciphertexts
from .checks.checkpoint import check_checkpoint, check_public_checkpoint
from .checks.claims import check_public_claims
from .checks.declarations import (
    check_clearing_steps,
    check_declarations,
    rank_answers,
    summarize_declarations,
)
from .checks.events import check_events, hash_events
from .checks.key_generation import check_key_generation, check_round_keys
from .checks.proposals import check_close, check_proposals
from .checks.records import check_setup_bodies, check_signatures, unwrap_attempt
from .checks.result import check_result, has_lane_shares
from .checks.structure import Archive, group_entries, read_entries
from .checks.voiding import check_cancellation
from .committee import Committee
from .crypto.dkg import KeySet
from .digests import hash_claims
from .errors import attribute_errors, require
from .messages import Checkpoint, Completed, Conclusion, Declared, ManifestV1
from .report import Report, Tally
from .round import VerifiedRound


def verify_archive(committee: Committee, stream: BinaryIO) -> Report:
    """Verify an archive in memory, or raise `InvalidArchiveError` for the first failed check."""
    archive = group_entries(read_entries(stream))
    setup = archive.setup
    round_id = (archive.round.keys if archive.round else setup[0]).statement.round
    committee = committee.get_round_committee(round_id)
    with attribute_errors("2.2", "round"):
        round_ = VerifiedRound(committee, archive.round) if archive.round else None
    with attribute_errors("2.3", f"round {round_id}"):
        require(round_id >= committee.first_round, f"first_round is {committee.first_round}")
    check_signatures(committee, round_id, setup + archive.shares)

    setup = unwrap_attempt(setup)
    check_setup_bodies(setup)
    terms = check_proposals(committee, round_id, setup)
    cancellation = check_cancellation(committee, terms, setup, has_keys=round_ is not None)
    generation = check_key_generation(committee, round_id, terms, setup)
    key_set = check_round_keys(round_, terms, generation, setup) if round_ else None
    check_close(committee, terms, setup)
    events = hash_events(committee, terms, setup)

    conclusion: Conclusion
    if cancellation is not None:
        tally, conclusion = None, cancellation.get_conclusion(events)
    else:
        # `group_entries` requires a Round and a Result entry unless the round is cancelled.
        assert round_ is not None
        assert key_set is not None
        assert archive.result is not None
        if archive.id_digests is not None:
            return _verify_public_sections(round_, key_set, terms.withdrawn_lanes, events, archive)
        counted = check_bids(round_, archive.bids)
        check_result(
            round_, key_set, counted, terms.withdrawn_lanes, archive.shares, archive.result
        )
        manifest, result = round_.manifest, archive.result
        check_events(result.certificate.statement, events)
        check_clearing_steps(round_, archive, result)
        if isinstance(manifest, ManifestV1):
            claims = check_public_claims(round_, counted, result, archive.claims)
            conclusion = Completed(result.certificate.statement, hash_claims(claims))
        else:
            answers = check_declarations(round_, manifest, counted, archive, result)
            summary = summarize_declarations(manifest, counted, result, answers)
            ranked = rank_answers(manifest, result.certificate.statement.seed, answers)
            claims = list(dict.fromkeys(claim for claim, _ in ranked))
            conclusion = Declared(result.certificate.statement, summary)
        bids = list(counted.bids.values())
        tally = Tally(manifest, bids, result, claims, has_lane_shares(archive.shares))
    if archive.checkpoint is not None:
        check_checkpoint(committee, archive.checkpoint, Checkpoint(round_id, conclusion))
    return Report(round_id, archive.checkpoint is not None, tally, cancellation, events)


def _verify_public_sections(
    round_: VerifiedRound,
    key_set: KeySet,
    withdrawn_lanes: set[int],
    events: bytes | None,
    archive: Archive,
) -> Report:
    """archive.md 10."""
    assert archive.id_digests is not None
    assert archive.result is not None
    counted = check_ciphertexts(round_, archive.id_digests, archive.ciphertexts)
    check_result(round_, key_set, counted, withdrawn_lanes, archive.shares, archive.result)
    claim_count, summary = 0, archive.result.certificate.statement
    check_events(summary, events)
    if archive.checkpoint is not None:
        claim_count = check_public_checkpoint(
            round_.committee, archive.checkpoint, summary, archive.declared_totals
        )
    tally = Tally(
        round_.manifest, [], archive.result, [], has_lane_shares(archive.shares), claim_count
    )
    return Report(round_.id, archive.checkpoint is not None, tally, None, events)
