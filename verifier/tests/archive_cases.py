"""Edits of the sample archives, each with the verdict that archive.md requires.

Most edits are signed again with the secret keys, so that a signature does not mask a deeper check.
In `completed.archive`, carriers C0 to C4 have one submission each. Item 0 is refused, and item 1 is
the bid on lane L0. The claims are those of C2, C0, C3 and C1 on L0.
"""

from collections.abc import Callable
from dataclasses import dataclass, replace

from provers import POINT_OF_ORDER_2, create_dealing, sign_message
from sample import (
    COMMITTEE,
    FIRST_CARRIER_SEED,
    ROUND_ID,
    Sample,
    certify_statement,
    flip_bit,
    set_fields,
    sign_record,
)
from tally_verifier.checks.events import hash_events
from tally_verifier.checks.key_generation import check_key_generation
from tally_verifier.checks.proposals import check_proposals
from tally_verifier.crypto.ristretto import GENERATOR
from tally_verifier.messages import (
    Approve,
    Cancel,
    Cancelled,
    Checkpoint,
    Cleared,
    Complaint,
    Confirm,
    DatedSeal,
    Dealing,
    Decline,
    Extend,
    Hold,
    HoldsShare,
    ItemKind,
    NoKeyShare,
    Open,
    Seal,
    Shares,
    Timeout,
    TransportKey,
    Withdrawn,
)


@dataclass
class Case:
    """`expected_text` is a pattern for the error if `check` is set, and otherwise the state."""

    edit: Callable[[Sample], None]
    sample_name: str
    check: str | None
    expected_text: str

    def build_archive(self):
        sample = Sample(self.sample_name)
        original = sample.encode()
        self.edit(sample)
        assert sample.encode() != original
        return sample.encode()


CASES = []


def expect_failure(check, pattern, sample_name="completed"):
    return lambda edit: CASES.append(Case(edit, sample_name, check, pattern))


def expect_state(state, sample_name="completed"):
    return expect_failure(None, state, sample_name)


# Structure and certificates


@expect_failure("2.1", "RESULT is missing")
def remove_result(sample):
    sample.archive.result = None


@expect_failure("2.1", "BIDS follows")
def move_bid_after_result(sample):
    sample.archive.claims.append(sample.archive.bids.pop())


@expect_failure("2.1", "cancelled round has")
def cancel_round_with_result(sample):
    sample.adopt_motion(Cancel("late"))


@expect_failure("2.2", "2 signatures, expected 3")
def remove_round_signature(sample):
    sample.archive.round.keys.signatures.pop()


@expect_failure("2.2", "manifest is not certified")
def change_manifest(sample):
    set_fields(sample.archive.round.manifest.lanes[0], min_price=1)


@expect_failure("2.4", "Seal record of node 4.*signature")
def change_record_signer(sample):
    set_fields(sample.find_record(DatedSeal, 3), signer=4)


@expect_failure("2.4", "node 0 is not in the committee")
def set_unknown_record_signer(sample):
    set_fields(sample.find_record(DatedSeal, 3), signer=0)


@expect_failure("2.4", "round is 8")
def add_record_of_another_round(sample):
    sample.archive.setup.append(sign_record(4, Confirm(7), round_id=8))


# Proposals and the close


@expect_failure("3.1", "Seal record of node 1.*twice")
def repeat_record(sample):
    sample.archive.setup.append(sample.find_record(DatedSeal, 1))


@expect_failure("3.1", "Decline record of node 4")
def add_decline(sample):
    sample.archive.setup.append(sign_record(4, Decline(bytes(32), "no")))


@expect_failure("3.1", "seals claims")
def add_claim_seal(sample):
    sample.archive.setup.append(sign_record(4, DatedSeal(ItemKind.CLAIM, 1, 1)))


@expect_failure("3.2", "signature of the exchange")
def propose_without_exchange(sample):
    sample.adopt_motion(Extend(1), seed_byte=1)


@expect_failure("3.2", "second Open")
def add_second_manifest(sample):
    sample.adopt_motion(Open(replace(sample.round.manifest, title="Other")))


@expect_failure("3.2", "second Cancel", "cancelled")
def add_second_cancellation(sample):
    sample.adopt_motion(Cancel("again"))


@expect_failure("3.3", "only nodes .1, 2. approved")
def remove_approval(sample):
    sample.archive.setup.remove(sample.find_record(Approve, 3))


@expect_failure("3.3", "approval of node 4")
def approve_unknown_proposal(sample):
    sample.archive.setup.append(sign_record(4, Approve(bytes(32))))


@expect_failure("3.8", "only nodes .1, 3. sealed")
def remove_seal(sample):
    sample.archive.setup.remove(sample.find_record(DatedSeal, 2))


@expect_failure("3.8", "only nodes .1, 3. sealed")
def date_seal_before_close(sample):
    deadline = sample.find_record(DatedSeal, 2).statement.body.deadline
    sample.archive.setup.remove(sample.find_record(DatedSeal, 2))
    sample.archive.setup.append(sign_record(2, DatedSeal(ItemKind.BID, deadline, deadline - 1)))


@expect_failure("3.8", "only nodes .1, 3. sealed")
def use_undated_seal(sample):
    record = sample.find_record(DatedSeal, 2)
    sample.archive.setup.remove(record)
    sample.archive.setup.append(sign_record(2, Seal(ItemKind.BID, record.statement.body.deadline)))


@expect_state("completed")
def add_hold(sample):
    sample.archive.setup.append(sign_record(1, Hold(1)))


@expect_failure("3.8", "only nodes .. sealed")
def extend_past_seals(sample):
    sample.adopt_motion(Extend(1_900_000_000_000))


@expect_failure("3.8", "sealed a cancelled round", "cancelled")
def seal_cancelled_round(sample):
    seal = Sample("completed").find_record(DatedSeal, 1).statement.body
    sample.archive.setup += [sign_record(node, seal) for node in (1, 2, 3)]


@expect_failure("3.9", "only nodes .4. hold no key share", "voided")
def remove_no_key_share_record(sample):
    sample.archive.setup.remove(sample.find_record(NoKeyShare, 3))


@expect_failure("3.9", "nodes .1, 2, 3. hold key shares in a plain Void", "voided")
def add_third_holder_to_plain_void(sample):
    sample.archive.setup.append(sign_record(3, HoldsShare()))


@expect_failure("3.9", "only nodes .1, 2. hold key shares", "voided-late")
def remove_third_holder_from_late_void(sample):
    sample.archive.setup.remove(sample.find_record(HoldsShare, 3))


@expect_failure("7.1", "other defaulters", "voided-late")
def add_uncertified_defaulter(sample):
    sample.archive.setup.append(sign_record(4, HoldsShare()))


@expect_failure("3.1", "mixes attempts .0, 1.", "voided")
def add_confirmation_of_another_attempt(sample):
    sample.archive.setup.append(sign_record(4, Confirm(7)))


# Key generation


@expect_failure("3.4", "node 4.*follows a dealing")
def add_late_transport_key(sample):
    sample.archive.setup.append(sign_record(4, TransportKey(2, GENERATOR.encoding)))


@expect_failure("3.4", "node 1.*sequence")
def decrease_transport_key_sequence(sample):
    sample.forge_record(TransportKey, 1, sequence=2)


@expect_failure("2.4", "Dealing record of node 2")
def change_unsigned_dealing(sample):
    body = sample.find_record(Dealing, 2).statement.body
    set_fields(body, dealing=flip_bit(body.dealing, -96))


@expect_failure("3.5", "dealing of node 2.*proof of knowledge")
def change_dealing(sample):
    dealing = sample.find_record(Dealing, 2).statement.body.dealing
    sample.forge_record(Dealing, 2, dealing=flip_bit(dealing, -96))


@expect_failure("3.7", "not the sum of the dealings")
def substitute_valid_dealing(sample):
    terms = check_proposals(COMMITTEE, ROUND_ID, sample.archive.setup)
    generation = check_key_generation(COMMITTEE, ROUND_ID, terms, sample.archive.setup)
    sample.forge_record(Dealing, 2, dealing=create_dealing(generation.parameters, 2))


@expect_failure("3.5", "node 1.*no Open proposal")
def move_dealing_before_manifest(sample):
    dealing = sample.find_record(Dealing, 1)
    sample.archive.setup.remove(dealing)
    sample.archive.setup.insert(5, dealing)


@expect_failure("3.6", "complaint of node 2 against node 1")
def redirect_complaint(sample):
    sample.forge_record(Complaint, 2, dealer=1)


@expect_failure("3.7", "node 3 has no dealing")
def remove_dealing(sample):
    sample.archive.setup.remove(sample.find_record(Dealing, 3))


@expect_failure("3.7", "node 4 is disqualified")
def include_disqualified_dealer(sample):
    sample.forge_round_keys(dealers=0b1111)


@expect_failure("3.7", "only nodes .1, 2. are dealers")
def use_too_few_dealers(sample):
    sample.forge_round_keys(dealers=0b11)


@expect_failure("3.7", "not the sum of the dealings")
def substitute_encryption_key(sample):
    sample.forge_round_keys(
        encryption_keys=[GENERATOR.encoding, *sample.round.keys.encryption_keys[1:]]
    )


@expect_failure("3.7", "node 2 did not confirm")
def change_confirmation(sample):
    sample.forge_record(Confirm, 2, dealers=0b1111)


# Bids


@expect_failure("4.1", "carrier 'C1' on lane 'L0'.*signed id")
def change_bid(sample):
    item = sample.archive.bids[1].items[1]
    set_fields(item, data=flip_bit(item.data, 40))


@expect_failure("4.1", "carrier 'C4' on lane 'L3'.*signed id")
def move_bid_to_another_lane(sample):
    set_fields(sample.archive.bids[4].items[1], lane=3)


@expect_failure("4.1", "carrier 'C1'.*signature")
def change_submission_signature(sample):
    set_fields(sample.archive.bids[1], signature=sample.archive.bids[0].signature)


@expect_failure("4.1", "not on the roster")
def use_unknown_carrier(sample):
    set_fields(sample.archive.bids[1].header, carrier=COMMITTEE.exchange_key)


@expect_failure("4.1", "lane index 4")
def add_bid_on_unknown_lane(sample):
    sample.add_item(ItemKind.BID, 5, 4, sample.create_bid(5, 4, slot=1))


@expect_failure("4.1", "no accepted item")
def keep_submission_without_items(sample):
    sample.archive.bids[4].items[1] = None


@expect_failure("4.2", "carrier 'C5' on lane 'L0'.*ephemeral equation")
def add_bid_with_invalid_proof(sample):
    sample.add_item(ItemKind.BID, 5, 0, flip_bit(sample.create_bid(5, 0, slot=1), -32))


@expect_failure("4.2", "carrier 'C5' on lane 'L0'.*equation")
def add_copy_of_another_bid(sample):
    sample.add_item(ItemKind.BID, 5, 0, sample.archive.bids[0].items[1].data)


@expect_failure("4.3", "carrier 'C0' on lane 'L0'.*second bid")
def add_second_bid(sample):
    sample.add_item(ItemKind.BID, 0, 0, sample.create_bid(0, 0, slot=16))


@expect_failure("5.3", "lane 'L1'.*has 4 bids, and the result 3")
def add_valid_bid(sample):
    sample.add_item(ItemKind.BID, 5, 1, sample.create_bid(5, 1, slot=7))


@expect_failure("5.3", "lane 'L1'.*has 2 bids, and the result 3")
def remove_bid(sample):
    sample.archive.bids[1].items[2] = None


@expect_failure("5.3", "lane 'L0'.*other bids")
def replace_bid_with_valid_bid(sample):
    sample.archive.bids.pop()
    sample.add_item(ItemKind.BID, 4, 0, sample.create_bid(4, 0, slot=0))


@expect_failure("5.3", "lane 'L0'.*another order")
def reorder_bids(sample):
    sample.archive.bids.reverse()


# Shares and the result


@expect_failure("5.1", "found 2, expected 3")
def remove_share_record(sample):
    sample.archive.shares.pop()


@expect_failure("5.1", "node 1.*twice")
def repeat_share_record(sample):
    sample.archive.shares[2] = sample.archive.shares[0]


@expect_failure("5.1", "node 2 for chunk 1")
def change_chunk_index(sample):
    sample.forge_record(Shares, 2, chunk=1)


@expect_failure("2.4", "Shares record of node 2")
def change_unsigned_share(sample):
    body = sample.find_record(Shares, 2).statement.body
    set_fields(body, shares=GENERATOR.encoding + body.shares[32:])


@expect_failure("5.2", "node 2 for chunk 0.*lane proof")
def change_share(sample):
    shares = sample.find_record(Shares, 2).statement.body.shares
    sample.forge_record(Shares, 2, shares=GENERATOR.encoding + shares[32:])


@expect_failure("5.2", "node 3 for chunk 0.*seed proof")
def change_seed_proof(sample):
    shares = sample.find_record(Shares, 3).statement.body.shares
    sample.forge_record(Shares, 3, shares=flip_bit(shares, -32))


@expect_failure("5.4", "lane 'L0'.*steps 0 to 2")
def change_curve(sample):
    supply = sample.archive.result.lanes[0].supply
    sample.forge_lane_result(0, supply=[0, 1, *supply[2:]])


@expect_failure("5.4", "lane 'L0'.*steps 15 to 15")
def count_no_as_yes_at_last_step(sample):
    supply = sample.archive.result.lanes[0].supply
    sample.forge_lane_result(0, supply=[*supply[:-1], supply[-1] + 1])


@expect_failure("5.4", "lane 'L0'.*exceeds bid_count")
def exceed_bid_count_with_equal_packing(sample):
    # The packing base is 7, so 7 bids at step 1 pack like the one bid at step 2.
    supply = sample.archive.result.lanes[0].supply
    sample.forge_lane_result(
        0, supply=[0, 7, *(count + 6 for count in supply[2:])], clearing=Cleared(1)
    )


@expect_failure("5.4", "lane 'L2'.*16 steps, expected 0")
def publish_curve_of_thin_lane(sample):
    sample.forge_lane_result(2, supply=[0] * 16)


@expect_failure("5.4", "lane 'L1'.*0 steps, expected 16")
def withhold_curve(sample):
    sample.forge_lane_result(1, supply=[])


@expect_failure("5.3", "lane 'L0'.*whether it is withdrawn")
def withdraw_lane_without_a_proposal(sample):
    sample.forge_lane_result(0, supply=[], clearing=Withdrawn())


@expect_failure("5.3", "lane 'L0'.*whether it is withdrawn", "withdrawn")
def clear_withdrawn_lane(sample):
    set_fields(sample.archive.result.lanes[0], clearing=Cleared(1))


@expect_failure("5.4", "lane 'L0'.*clearing_step is 6, expected 5")
def change_price(sample):
    sample.forge_lane_result(0, clearing=Cleared(6))


@expect_failure("5.4", "lane 'L1'.*clearing_step is 15, expected None")
def clear_uncleared_lane(sample):
    sample.forge_lane_result(1, clearing=Cleared(15))


@expect_failure("5.5", "another seed")
def change_seed(sample):
    sample.forge_summary(seed=bytes(32))


@expect_failure("5.6", "2 signatures, expected 3")
def remove_result_signature(sample):
    sample.archive.result.certificate.signatures.pop()


@expect_failure("5.6", "not strictly ascending")
def repeat_result_signature(sample):
    signatures = sample.archive.result.certificate.signatures
    signatures[1] = signatures[0]


@expect_failure("5.6", "other lanes")
def certify_other_lanes(sample):
    sample.forge_summary(lanes=bytes(32))


@expect_failure("5.6", "another closed set")
def certify_other_closed_set(sample):
    sample.forge_summary(closed_set=bytes(32))


# Claims and the checkpoint


@expect_failure("6.1", "carrier 'C0' on lane 'L1'")
def claim_uncleared_lane(sample):
    sample.add_item(ItemKind.CLAIM, 0, 1, bytes(448))


@expect_failure("6.2", "carrier 'C5' on lane 'L0'")
def declare_without_bid(sample):
    sample.add_item(ItemKind.CLAIM, 5, 0, sample.archive.claims[0].items[0].data)


@expect_failure("6.3", "carrier 'C4' on lane 'L0'.*equation")
def declare_with_copied_proof(sample):
    answer_and_proof = sample.archive.claims[0].items[0].data[32:]
    ephemeral = sample.archive.bids[4].items[1].data[:32]
    sample.add_item(ItemKind.CLAIM, 4, 0, ephemeral + answer_and_proof)


@expect_failure("6.3", "carrier 'C1' on lane 'L0'.*not that of the bid")
def declare_with_another_ephemeral_point(sample):
    declaration = sample.archive.claims.pop().items[0].data
    sample.add_item(ItemKind.CLAIM, 1, 0, GENERATOR.encoding + declaration[32:])


@expect_failure("6.5", "missing")
def remove_clearing_steps(sample):
    sample.archive.clearing_steps = None


@expect_failure("6.5", "not those of the result")
def clear_another_lane_in_clearing_steps(sample):
    sample.archive.clearing_steps.steps[1] = 3


@expect_failure("6.4", "carrier 'C2'.*second claim")
def repeat_claim(sample):
    sample.archive.claims.append(sample.archive.claims[0])


@expect_failure("7.1", "other claims")
def remove_claim(sample):
    sample.archive.claims.pop()


@expect_failure("7.1", "2 signatures, expected 3")
def remove_checkpoint_signature(sample):
    sample.archive.checkpoint.signatures.pop()


@expect_failure("7.1", "another result")
def certify_another_result(sample):
    sample.forge_checkpoint(
        result=replace(sample.archive.result.certificate.statement, seed=bytes(32))
    )


@expect_failure("7.1", "not Declared")
def use_checkpoint_of_cancellation(sample):
    sample.archive.checkpoint = Sample("cancelled").archive.checkpoint


@expect_failure("7.1", "another Cancel", "cancelled")
def certify_another_cancellation(sample):
    sample.forge_checkpoint(proposal=bytes(32))


# Deleted proposals and holds


@expect_failure("3.10", "outage holds", "held")
def remove_holds(sample):
    sample.remove_records(Hold)


@expect_failure("3.10", "outage holds", "held")
def remove_one_report_of_a_hold(sample):
    sample.archive.setup.remove(sample.find_record(Hold, 1))


@expect_failure("3.10", "other proposals", "held")
def remove_release(sample):
    # The proposal and its three approvals precede the three seals.
    del sample.archive.setup[-7:-3]


@expect_failure("3.10", "other proposals")
def add_unadopted_extension(sample):
    sample.adopt_motion(Extend(1))


@expect_failure("7.1", "other proposals", "cancelled")
def remove_extension_of_cancelled_round(sample):
    del sample.archive.setup[-8:-4]


@expect_failure("7.1", "not Cancelled", "cancelled")
def remove_manifest_of_cancelled_round(sample):
    sample.archive.round = None
    del sample.archive.setup[:-4]


# Edits that leave the archive valid


@expect_state("result_published")
def remove_checkpoint_and_claim(sample):
    sample.archive.checkpoint = None
    sample.archive.claims.pop()


@expect_state("cancellation_approved", "cancelled")
def remove_cancellation_checkpoint(sample):
    sample.archive.checkpoint = None


@expect_state("cancelled", "cancelled")
def cancel_before_round_keys(sample):
    sample.archive.round = None


@expect_state("cancelled", "cancelled")
def cancel_before_manifest(sample):
    sample.archive.round = None
    del sample.archive.setup[:-4]
    conclusion = Cancelled(sample.archive.checkpoint.statement.conclusion.proposal)
    sample.archive.checkpoint = certify_statement(Checkpoint(ROUND_ID, conclusion))


@expect_state("result_published", "held")
def add_reports_that_decide_no_hold(sample):
    sample.archive.setup += [
        sign_record(3, Hold(time)) for time in (1, sample.round.manifest.close_time)
    ]


@expect_state("cancellation_approved", "cancelled")
def cancel_with_long_reason(sample):
    sample.archive.checkpoint = None
    del sample.archive.setup[-4:]
    sample.adopt_motion(Cancel("line\n" * 100))


@expect_state("completed")
def remove_timeouts(sample):
    sample.remove_records(Timeout)


@expect_state("completed")
def remove_complaint_against_unused_dealer(sample):
    sample.remove_records(Complaint)


@expect_state("completed")
def reorder_shares_and_claims(sample):
    sample.archive.shares.reverse()
    sample.archive.claims.reverse()


@expect_state("completed")
def move_approval_seal_and_confirmation_to_start(sample):
    for body_type in (Approve, DatedSeal, Confirm):
        record = sample.find_record(body_type, 2)
        sample.archive.setup.remove(record)
        sample.archive.setup.insert(0, record)


@expect_state("completed")
def add_ignored_seal_and_confirmation(sample):
    sample.archive.setup += [sign_record(1, Seal(ItemKind.BID, 1)), sign_record(1, Confirm(0b1111))]


@expect_state("completed")
def extend_to_earlier_time(sample):
    sample.adopt_motion(Extend(1))
    terms = check_proposals(COMMITTEE, ROUND_ID, sample.archive.setup)
    sample.forge_summary(events=hash_events(COMMITTEE, terms, sample.archive.setup))


@expect_state("completed")
def repeat_transport_key_sequence(sample):
    sample.forge_record(TransportKey, 1, sequence=1)


@expect_state("completed")
def sign_submission_with_torsion(sample):
    # Only the cofactored equation of ZIP 215 holds for this signature.
    submission = sample.archive.bids[0]
    digest = COMMITTEE.hash_statement(submission.header)
    set_fields(submission, signature=sign_message(FIRST_CARRIER_SEED, digest, POINT_OF_ORDER_2))
