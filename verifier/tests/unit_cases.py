"""Edits of the archives of a round whose lanes have the `max_units` 3, 1, 4 and 2."""

from archive_cases import Case
from sample import set_fields
from tally_verifier.messages import ItemKind
from tally_verifier.round import split_units

UNIT_CASES = []


def expect_verdict(check, expected_text, sample_name="units"):
    return lambda edit: UNIT_CASES.append(Case(edit, sample_name, check, expected_text))


def replace_units(sample, kind, units):
    """Replace the last submission by its item on lane L0, with the parts at the indices `units`."""
    submission = (sample.archive.bids if kind is ItemKind.BID else sample.archive.claims).pop()
    data = next(item.data for item in submission.items if item and item.lane == 0)
    parts = split_units(data, len(data) // 3)
    carrier = sample.round.carrier_indices[submission.header.carrier]
    sample.add_item(kind, carrier, 0, b"".join(parts[unit] for unit in units))


@expect_verdict("4.2", "the length is")
def omit_bid_of_a_unit(sample):
    replace_units(sample, ItemKind.BID, [0, 1])


@expect_verdict("4.2", "'C4'")
def repeat_bid_of_a_unit(sample):
    replace_units(sample, ItemKind.BID, [0, 1, 1])


@expect_verdict("6.3", "'C1'")
def omit_declaration_of_a_unit(sample):
    replace_units(sample, ItemKind.CLAIM, [0, 1])


@expect_verdict("6.3", "'C1'")
def declare_one_unit_for_another(sample):
    replace_units(sample, ItemKind.CLAIM, [0, 1, 1])


@expect_verdict(None, "completed")
def sign_same_units_again(sample):
    sample.archive.claims.reverse()
    replace_units(sample, ItemKind.CLAIM, [0, 1, 2])


@expect_verdict("10.2", "bytes, expected", "units-public")
def omit_ciphertext_of_a_unit(sample):
    entry = sample.archive.ciphertexts[0]
    set_fields(entry, data=entry.data[: -sample.round.layout.ciphertext_size])
