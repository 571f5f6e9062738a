"""Edits of the archives of a round with 3 shards, for which node 4 delegated no keys."""

from archive_cases import Case
from provers import expand_seed, sign_message
from public_cases import read_lane, write_lane
from sample import COMMITTEE, ROUND_ID, sign_record
from tally_verifier.digests import hash_possession
from tally_verifier.messages import Delegate, DelegatedKey

SHARD_CASES = []


def expect_verdict(check, expected_text, sample_name="sharded"):
    return lambda edit: SHARD_CASES.append(Case(edit, sample_name, check, expected_text))


def get_delegated_keys(sample, node):
    return sample.find_record(Delegate, node).statement.body.keys


@expect_verdict("4.5", "bid .* it is listed in shard")
def move_bid_to_another_shard(sample):
    sample.archive.bids.append(sample.archive.bids.pop(0))


@expect_verdict("4.5", "claim .* it is listed in shard")
def move_claim_to_another_shard(sample):
    sample.archive.claims.append(sample.archive.claims.pop(0))


@expect_verdict("5.3", "the archive has")
def remove_bids_of_one_carrier(sample):
    sample.archive.bids.pop()


@expect_verdict("3.7", "the shard keys of node 2 differ")
def remove_delegation(sample):
    sample.archive.setup.remove(sample.find_record(Delegate, 2))


@expect_verdict("3.7", "the shard keys of node 3 differ")
def certify_identity_despite_delegation(sample):
    sample.forge_round_keys(shard_keys=[*sample.round.shard_keys[:2], [], []])


@expect_verdict("2.2", "shard_keys does not fit")
def certify_too_few_shard_keys(sample):
    sample.forge_round_keys(shard_keys=[keys[:2] for keys in sample.round.shard_keys])


@expect_verdict("3.11", "node 4.*proof of shard 0 is invalid")
def delegate_keys_of_another_node(sample):
    sample.archive.setup.append(sign_record(4, Delegate(get_delegated_keys(sample, 1))))


@expect_verdict("3.11", "it has 2 keys")
def delegate_too_few_keys(sample):
    sample.forge_record(Delegate, 1, keys=get_delegated_keys(sample, 1)[:2])


@expect_verdict("3.11", "no Open proposal precedes it")
def delegate_before_manifest(sample):
    record = sample.find_record(Delegate, 1)
    sample.archive.setup.remove(record)
    sample.archive.setup.insert(0, record)


@expect_verdict("3.11", "it has 0 keys, and shard_count is 1", "completed")
def delegate_without_shards(sample):
    sample.archive.setup.append(sign_record(4, Delegate([])))


@expect_verdict(None, "completed", "completed")
def delegate_every_shard_before_a_round_with_one(sample):
    def create_key(shard):
        seed_byte, digest = 50 + shard, hash_possession(COMMITTEE.id, ROUND_ID, 4, shard)
        return DelegatedKey(expand_seed(seed_byte)[2], sign_message(seed_byte, digest))

    sample.archive.setup.insert(0, sign_record(4, Delegate(list(map(create_key, range(16))))))


@expect_verdict("5.3", "the result counts other bids", "sharded-public")
def replace_ciphertext_of_withheld_lane_with_shards(sample):
    write_lane(sample, 2, [read_lane(sample, 2)[0], read_lane(sample, 0)[0]])


@expect_verdict("5.3", "'L2': the archive has 1 bids", "sharded-public")
def remove_ciphertext_with_shards(sample):
    write_lane(sample, 2, read_lane(sample, 2)[1:])
