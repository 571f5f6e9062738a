"""An editable copy of a sample archive, with the secret keys of every signer."""

import io
from dataclasses import replace

from provers import create_bid, sign_message
from tally_verifier import messages
from tally_verifier.borsh import encode
from tally_verifier.checks.structure import MAGIC, group_entries, read_entries
from tally_verifier.committee import parse_committee
from tally_verifier.digests import compute_item_id, derive_item_context, hash_lane_results
from tally_verifier.messages import ItemKind
from tally_verifier.round import VerifiedRound
from vectors import SAMPLE_DIRECTORY

COMMITTEE_PATH = SAMPLE_DIRECTORY / "committee.toml"
COMMITTEE = parse_committee(COMMITTEE_PATH.read_bytes())
ROUND_ID = 7
EXCHANGE_SEED = 100
FIRST_CARRIER_SEED = 200


def set_fields(value, **fields):
    """Change fields of a frozen dataclass in place."""
    for name, field in fields.items():
        assert hasattr(value, name)
        object.__setattr__(value, name, field)


def flip_bit(data, index):
    changed = bytearray(data)
    changed[index] ^= 1
    return bytes(changed)


def sign_statement(seed_byte, statement):
    return sign_message(seed_byte, COMMITTEE.hash_statement(statement))


def certify_statement(statement):
    signatures = [
        messages.NodeSignature(node, sign_statement(node, statement)) for node in (1, 2, 3)
    ]
    return messages.Certificate(statement, signatures)


def sign_record(node, body, round_id=ROUND_ID):
    record = messages.Record(round_id, body)
    return messages.SignedRecord(record, node, sign_statement(node, record))


class Sample:
    def __init__(self, name):
        data = (SAMPLE_DIRECTORY / f"{name}.archive").read_bytes()
        self.archive = group_entries(read_entries(io.BytesIO(data)))
        self.round = VerifiedRound(COMMITTEE, self.archive.round)

    def encode(self):
        archive = self.archive
        entries = [archive.round, *archive.setup, archive.clearing_steps, *archive.bids]
        entries += [archive.id_digests, *archive.ciphertexts, *archive.shares, archive.result]
        entries += [*archive.claims, archive.declared_totals, archive.checkpoint]
        return MAGIC + b"".join(encode(encode(entry, messages.Entry)) for entry in entries if entry)

    def find_record(self, body_type, node):
        """The first record of `node` with a body of `body_type`."""
        records = self.archive.setup + self.archive.shares
        return next(r for r in records if r.signer == node and type(r.statement.body) is body_type)

    def forge_record(self, body_type, node, **fields):
        record = self.find_record(body_type, node)
        set_fields(record, **vars(sign_record(node, replace(record.statement.body, **fields))))

    def remove_records(self, *body_types):
        setup = self.archive.setup
        setup[:] = [each for each in setup if not isinstance(each.statement.body, body_types)]

    def adopt_motion(self, motion, seed_byte=EXCHANGE_SEED):
        proposal = messages.Proposal(ROUND_ID, motion)
        body = messages.Propose(proposal, sign_statement(seed_byte, proposal))
        approval = messages.Approve(COMMITTEE.hash_statement(proposal))
        self.archive.setup += [sign_record(1, body), *(sign_record(n, approval) for n in (1, 2, 3))]

    def forge_round_keys(self, **fields):
        keys = certify_statement(replace(self.round.keys, **fields))
        self.archive.round = replace(self.archive.round, keys=keys)

    def forge_lane_result(self, lane, **fields):
        """Change a lane, and certify the result and the checkpoint again."""
        set_fields(self.archive.result.lanes[lane], **fields)
        self.forge_summary(lanes=hash_lane_results(self.round.manifest, self.archive.result.lanes))

    def forge_summary(self, **fields):
        summary = replace(self.archive.result.certificate.statement, **fields)
        set_fields(self.archive.result, certificate=certify_statement(summary))
        self.forge_checkpoint(result=summary)

    def forge_checkpoint(self, **fields):
        conclusion = replace(self.archive.checkpoint.statement.conclusion, **fields)
        self.archive.checkpoint = certify_statement(messages.Checkpoint(ROUND_ID, conclusion))

    def create_bid(self, carrier, lane, slot):
        key = self.round.manifest.carriers[carrier].public_key
        context = derive_item_context(ItemKind.BID, self.round.digest, key, lane)
        return create_bid(self.round.bid_keys, context, slot)

    def add_item(self, kind, carrier, lane, data):
        key = self.round.manifest.carriers[carrier].public_key
        item = messages.Item(lane, data)
        header = messages.SubmissionHeader(
            kind, ROUND_ID, key, [compute_item_id(kind, ROUND_ID, key, item)]
        )
        signature = sign_statement(FIRST_CARRIER_SEED + carrier, header)
        submissions = self.archive.bids if kind is ItemKind.BID else self.archive.claims
        submissions.append(messages.ArchivedSubmission(header, signature, [item]))
