"""Edits of `checked.archive`, whose result only a plaintext check proves.

Its share records are the plaintext of its one chunk, from node 4, and the check shares of nodes 1
to 3.
"""

from archive_cases import Case
from sample import Sample, flip_bit
from tally_verifier.borsh import decode, encode
from tally_verifier.crypto.plaintext_check import ReportedElement
from tally_verifier.digests import hash_plaintext
from tally_verifier.messages import CheckShares, Plaintext

CHECK_CASES = []


def expect_verdict(check, expected_text):
    return lambda edit: CHECK_CASES.append(Case(edit, "checked", check, expected_text))


def forge_plaintext(sample, edit):
    """Change the list of elements, and name the new plaintext in every record of the check."""
    report = sample.find_record(Plaintext, 4).statement.body.plaintext
    report = encode(edit(decode(report, list[ReportedElement])), list[ReportedElement])
    sample.forge_record(Plaintext, 4, plaintext=report)
    for node in (1, 2, 3):
        sample.forge_record(CheckShares, node, plaintexts=[hash_plaintext(report)])


@expect_verdict(None, "completed")
def reorder_check_shares(sample):
    sample.archive.shares.append(sample.archive.shares.pop(1))


@expect_verdict("5.7", "check shares of node 1: the lane proof")
def omit_element_of_plaintext(sample):
    forge_plaintext(sample, lambda elements: elements[1:])


@expect_verdict("5.7", "plaintext of node 4 for chunk 0: index")
def repeat_element_of_plaintext(sample):
    forge_plaintext(sample, lambda elements: [elements[0], *elements])


@expect_verdict("5.7", "expected chunk 0")
def name_another_chunk(sample):
    sample.forge_record(Plaintext, 4, chunk=1)


@expect_verdict("5.7", "node 2: they name other plaintexts")
def name_another_plaintext(sample):
    sample.forge_record(CheckShares, 2, plaintexts=[bytes(32)])


@expect_verdict("5.7", "check shares of node 2")
def change_check_share(sample):
    shares = sample.find_record(CheckShares, 2).statement.body.shares
    sample.forge_record(CheckShares, 2, shares=flip_bit(shares, 100))


@expect_verdict("5.7", "node 1: they appear twice")
def repeat_check_shares(sample):
    sample.archive.shares[3] = sample.archive.shares[1]


@expect_verdict("5.7", "then 3 CheckShares records")
def remove_check_shares(sample):
    sample.archive.shares.pop()


@expect_verdict("5.7", "then 3 CheckShares records")
def append_lane_shares(sample):
    sample.archive.shares += Sample("completed").archive.shares


@expect_verdict("5.1", "one has another body")
def remove_plaintext(sample):
    sample.archive.shares.pop(0)


@expect_verdict("5.4", "lane 'L1'")
def certify_another_curve_than_the_plaintext(sample):
    sample.forge_lane_result(1, supply=[0] * 16)


@expect_verdict("5.5", "plaintext check: its shares give another seed")
def certify_another_seed_than_the_check(sample):
    sample.forge_summary(seed=bytes(32))
