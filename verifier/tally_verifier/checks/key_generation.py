"""Transport keys, dealings, complaints and the round's keys (archive.md 3.4 to 3.7)."""

from dataclasses import dataclass

from ..committee import Committee
from ..crypto import dkg
from ..crypto.ed25519 import is_valid_key, is_valid_signature
from ..digests import derive_dkg_context, hash_possession
from ..errors import InvalidArchiveError, attribute_errors, require
from ..messages import Complaint, Confirm, Dealing, Delegate, SignedRecord, TransportKey
from ..round import VerifiedRound, build_layout, get_shard_count
from .proposals import Terms
from .records import select_records

# A delegation with a key for every possible shard can precede the manifest.
_UNIVERSAL_KEY_COUNT = 16


@dataclass(frozen=True)
class KeyGeneration:
    transport_keys: list[bytes | None]
    shard_keys: dict[int, list[bytes]]
    parameters: dkg.Parameters
    dealings: dict[int, dkg.Dealing]
    disqualified_dealers: set[int]


def check_key_generation(
    committee: Committee, round_id: int, terms: Terms, records: list[SignedRecord]
) -> KeyGeneration | None:
    """archive.md 3.4 to 3.6. Returns `None` if there is no manifest."""
    transport_keys = _check_transport_keys(len(committee.node_keys), records)
    shard_keys = _check_delegations(committee, round_id, terms, records)
    parameters = None
    if terms.manifest is not None:
        context = derive_dkg_context(committee.id, round_id, terms.manifest, transport_keys)
        element_count = build_layout(terms.manifest).element_count
        parameters = dkg.Parameters(context, committee.threshold, element_count, transport_keys)

    dealings: dict[int, dkg.Dealing] = {}
    disqualified_dealers: set[int] = set()
    for index, record in enumerate(records):
        node = record.signer
        match record.statement.body:
            case Dealing(data):
                subject = f"dealing of node {node}"
                if parameters is None or index < terms.open_record_index:
                    raise InvalidArchiveError("3.5", subject, "no Open proposal precedes it")
                with attribute_errors("3.5", subject):
                    require(node not in dealings, "it is the node's second dealing")
                    dealings[node] = dkg.verify_dealing(parameters, node, data)
            case Complaint(dealer, proof):
                subject = f"complaint of node {node} against node {dealer}"
                if parameters is None or dealer not in dealings:
                    raise InvalidArchiveError("3.6", subject, "no such dealing precedes it")
                with attribute_errors("3.6", subject):
                    dkg.verify_complaint(parameters, dealings[dealer], node, proof)
                disqualified_dealers.add(dealer)
    if parameters is None:
        return None
    return KeyGeneration(transport_keys, shard_keys, parameters, dealings, disqualified_dealers)


def _check_transport_keys(node_count: int, records: list[SignedRecord]) -> list[bytes | None]:
    first_dealing_index = next((i for i, _, _ in select_records(records, Dealing)), len(records))
    keys: list[bytes | None] = [None] * node_count
    sequences: dict[int, int] = {}
    for index, node, body in select_records(records, TransportKey):
        with attribute_errors("3.4", f"transport key of node {node}"):
            require(index < first_dealing_index, "it follows a dealing")
            require(body.sequence >= sequences.get(node, 0), f"sequence falls to {body.sequence}")
        keys[node - 1], sequences[node] = body.key, body.sequence
    return keys


def _check_delegations(
    committee: Committee, round_id: int, terms: Terms, records: list[SignedRecord]
) -> dict[int, list[bytes]]:
    """archive.md 3.11."""
    shard_keys: dict[int, list[bytes]] = {}
    for index, node, body in select_records(records, Delegate):
        subject = f"delegation of node {node}"
        key_count = len(body.keys)
        is_universal = key_count == _UNIVERSAL_KEY_COUNT
        if not is_universal and (terms.manifest is None or index < terms.open_record_index):
            raise InvalidArchiveError("3.11", subject, "no Open proposal precedes it")
        with attribute_errors("3.11", subject):
            shard_count = 1 if terms.manifest is None else get_shard_count(terms.manifest)
            require(node not in shard_keys, "it is the node's second delegation")
            require(
                is_universal or key_count == shard_count > 1,
                f"it has {key_count} keys, and shard_count is {shard_count}",
            )
            for shard, each in enumerate(body.keys):
                digest = hash_possession(committee.id, round_id, node, shard)
                require(
                    is_valid_key(each.key) and is_valid_signature(each.key, digest, each.proof),
                    f"the key or proof of shard {shard} is invalid",
                )
        # In a round with one shard, a node signs with its identity key.
        shard_keys[node] = [each.key for each in body.keys[:shard_count] if shard_count > 1]
    return shard_keys


def check_round_keys(
    round_: VerifiedRound,
    terms: Terms,
    generation: KeyGeneration | None,
    records: list[SignedRecord],
) -> dkg.KeySet:
    """archive.md 3.7."""
    if generation is None or terms.manifest != round_.manifest:
        raise InvalidArchiveError("3.7", "round keys", "no Open proposal has their manifest")
    keys, threshold = round_.keys, round_.committee.threshold
    with attribute_errors("3.7", "round keys"):
        require(
            keys.transport_keys == generation.transport_keys,
            "transport_keys differs from the records",
        )
        for node, shard_keys in enumerate(round_.shard_keys, 1):
            require(
                shard_keys == generation.shard_keys.get(node, []),
                f"the shard keys of node {node} differ from the records",
            )
        dealers = _list_nodes(keys.dealers)
        require(len(dealers) >= threshold, f"only nodes {dealers} are dealers")
        for node in dealers:
            require(node in generation.dealings, f"node {node} has no dealing")
            require(node not in generation.disqualified_dealers, f"node {node} is disqualified")

        key_set = dkg.KeySet(generation.parameters, [generation.dealings[node] for node in dealers])
        require(
            key_set.digest == keys.key_set and key_set.encryption_keys == round_.bid_keys.points,
            f"they are not the sum of the dealings of nodes {dealers}",
        )
        confirmers = _list_nodes(keys.confirmations)
        require(len(confirmers) >= threshold, f"only nodes {confirmers} are in confirmations")
        confirmations = {(node, body.dealers) for _, node, body in select_records(records, Confirm)}
        for node in confirmers:
            require((node, keys.dealers) in confirmations, f"node {node} did not confirm dealers")
    return key_set


def _list_nodes(node_set: int) -> list[int]:
    return [bit + 1 for bit in range(node_set.bit_length()) if node_set >> bit & 1]
