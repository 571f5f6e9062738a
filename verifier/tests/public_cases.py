"""What a mirror, which has no secret key, can do to `public.archive`.

It has one `Ciphertexts` entry for each of the lanes L0, L1 and L2, with 5, 3 and 2 bids.
"""

from dataclasses import replace

from archive_cases import Case
from sample import Sample, flip_bit, set_fields
from tally_verifier.crypto.bids import Ciphertext
from tally_verifier.digests import hash_ciphertext
from tally_verifier.messages import Ciphertexts

PUBLIC_CASES = []


def expect_verdict(check, expected_text):
    return lambda edit: PUBLIC_CASES.append(Case(edit, "public", check, expected_text))


def read_lane(sample, lane):
    data, size = sample.archive.ciphertexts[lane].data, sample.round.layout.ciphertext_size
    return [data[start : start + size] for start in range(0, len(data), size)]


def write_lane(sample, lane, ciphertexts):
    data = b"".join(sorted(ciphertexts, key=hash_ciphertext))
    sample.archive.ciphertexts[lane] = Ciphertexts(lane, data)


@expect_verdict("5.3", "'L0': the result counts other bids")
def split_total_into_other_summands(sample):
    first, second, *rest = read_lane(sample, 0)
    left, right = (Ciphertext.decode_prefix(sample.round.layout, each) for each in (first, second))
    write_lane(sample, 0, [(left + right).encode(), bytes(len(first)), *rest])


@expect_verdict("5.3", "'L2': the result counts other bids")
def replace_ciphertext_of_withheld_lane(sample):
    write_lane(sample, 2, [read_lane(sample, 2)[0], read_lane(sample, 0)[0]])


@expect_verdict("5.3", "the archive has 6 bids")
def add_encryption_of_zero(sample):
    write_lane(sample, 0, [*read_lane(sample, 0), bytes(sample.round.layout.ciphertext_size)])


@expect_verdict("5.3", "'L1': the archive has 0 bids")
def remove_lane(sample):
    del sample.archive.ciphertexts[1]


@expect_verdict("5.3", "'L3': the result counts other bids")
def change_id_digest(sample):
    digests = sample.archive.id_digests.digests
    digests[3] = flip_bit(digests[3], 0)


@expect_verdict("10.1", "there are 3, expected 4")
def remove_id_digest(sample):
    sample.archive.id_digests.digests.pop()


@expect_verdict("2.1", "a full archive has the section CIPHERTEXTS")
def remove_id_digests(sample):
    sample.archive.id_digests = None


@expect_verdict("2.1", "a public archive has the section CLAIMS")
def add_claims(sample):
    sample.archive.claims = Sample("completed").archive.claims


@expect_verdict("10.2", "no such lane")
def add_unknown_lane(sample):
    sample.archive.ciphertexts.append(replace(sample.archive.ciphertexts[0], lane=4))


@expect_verdict("10.2", "bytes, expected")
def truncate_ciphertext(sample):
    entry = sample.archive.ciphertexts[0]
    set_fields(entry, data=entry.data[:-32])


@expect_verdict("10.2", "0 bytes, expected")
def add_empty_entry(sample):
    sample.archive.ciphertexts.append(Ciphertexts(3, b""))


@expect_verdict("10.2", "'L2'")
def use_invalid_point(sample):
    first, second = read_lane(sample, 2)
    write_lane(sample, 2, [b"\xff" * 32 + first[32:], second])


@expect_verdict("10.3", "ascending order")
def reverse_ciphertexts(sample):
    set_fields(sample.archive.ciphertexts[0], data=b"".join(reversed(read_lane(sample, 0))))


@expect_verdict("10.3", "ascending order")
def reverse_lanes(sample):
    sample.archive.ciphertexts.reverse()


@expect_verdict("10.5", "other declared totals")
def change_declarer_count(sample):
    set_fields(sample.archive.declared_totals.totals[0], declarer_count=5)


@expect_verdict("10.5", "and the declared totals")
def remove_declared_totals(sample):
    sample.archive.declared_totals = None


@expect_verdict(None, "completed")
def split_lane_into_entries(sample):
    sample.archive.ciphertexts[:1] = [Ciphertexts(0, each) for each in read_lane(sample, 0)]


@expect_verdict(None, "result_published")
def remove_public_checkpoint(sample):
    sample.archive.checkpoint = None
