"""The committee file, and the signatures of its nodes (protocol.md 4)."""

import re
import tomllib
from collections.abc import Mapping
from dataclasses import dataclass
from functools import cached_property
from typing import Any

from .borsh import U8, U64, encode
from .crypto.ed25519 import is_valid_key, is_valid_signature
from .digests import compute_hash
from .errors import InvalidValueError, require
from .messages import Certificate, PublicKey, Statement

_FILE_FIELDS = {
    "version": int,
    "threshold": int,
    "first_round": int,
    "exchange_key": str,
    "node": list,
    "succession": str,
    "predecessor": list,
    "placements": str,
}
_NODE_FIELDS = {
    "name": str,
    "public_key": str,
    "peer_address": str,
    "api_url": str,
    "api_certificate": str,
    "succession_key": dict,
}
_OPTIONAL_FIELDS = {"api_certificate", "succession_key", "succession", "predecessor", "placements"}


@dataclass(frozen=True)
class Committee:
    threshold: int
    first_round: int
    exchange_key: bytes
    node_keys: list[bytes]
    predecessor: "Committee | None" = None

    def get_round_committee(self, round_id: int) -> "Committee":
        """Return the committee of the chain that runs `round_id`, or the earliest one (4.6)."""
        if round_id < self.first_round and self.predecessor:
            return self.predecessor.get_round_committee(round_id)
        return self

    @cached_property
    def id(self) -> bytes:
        return compute_hash(
            "tally v1 committee",
            encode(self.threshold, U8),
            encode(self.first_round, U64),
            self.exchange_key,
            encode(self.node_keys, list[PublicKey]),
        )

    def hash_statement(self, statement: Statement) -> bytes:
        prefix = getattr(statement, "PREFIX", b"")
        return compute_hash(statement.DOMAIN, self.id, prefix, encode(statement))

    def verify_signature(self, statement: Statement, signer: int, signature: bytes) -> None:
        require(1 <= signer <= len(self.node_keys), f"node {signer} is not in the committee")
        key = self.node_keys[signer - 1]
        require(
            is_valid_signature(key, self.hash_statement(statement), signature),
            f"the signature of node {signer} is invalid",
        )

    def verify_certificate(self, certificate: Certificate[Statement]) -> None:
        signers = [each.signer for each in certificate.signatures]
        require(
            len(signers) == self.threshold,
            f"the certificate has {len(signers)} signatures, expected {self.threshold}",
        )
        require(signers == sorted(set(signers)), f"signers {signers} are not strictly ascending")
        for each in certificate.signatures:
            self.verify_signature(certificate.statement, each.signer, each.signature)


def parse_committee(data: bytes) -> Committee:
    """Parse and validate a committee file, or raise `InvalidValueError`."""
    try:
        table = tomllib.loads(data.decode("utf-8-sig"))
    except ValueError as error:
        raise InvalidValueError(f"invalid TOML: {error}") from error
    _check_fields(table, _FILE_FIELDS)
    earlier_tables = table.pop("predecessor", [])
    require(len(earlier_tables) <= 255, f"{len(earlier_tables)} predecessors exceed 255")
    chain = None
    for earlier_table in reversed(earlier_tables):
        chain = _parse_table(earlier_table, chain)
    return _parse_table(table, chain)


def _parse_table(table: Any, predecessor: Committee | None) -> Committee:
    _check_fields(table, _FILE_FIELDS)
    require("predecessor" not in table, "a predecessor table has predecessor tables")
    for node in table["node"]:
        _check_fields(node, _NODE_FIELDS)
    require(table["version"] in (1, 3), f"version is {table['version']}, expected 1 or 3")
    threshold, first_round, node_count = (
        table["threshold"],
        table["first_round"],
        len(table["node"]),
    )
    require(0 <= first_round < 2**64, f"first_round {first_round} is not a u64")
    require(
        predecessor is None or predecessor.first_round < first_round,
        f"first_round {first_round} is not after the predecessor's",
    )
    require(2 <= node_count <= 64, f"the node count {node_count} is not in 2..64")
    require(
        threshold <= node_count < 2 * threshold,
        f"threshold {threshold} is not a majority of {node_count} nodes",
    )
    exchange_key = _parse_key(table["exchange_key"])
    node_keys = [_parse_key(node["public_key"]) for node in table["node"]]
    require(len({exchange_key, *node_keys}) == node_count + 1, "two keys are equal")
    return Committee(threshold, first_round, exchange_key, node_keys, predecessor)


def _check_fields(table: Any, field_types: Mapping[str, type]) -> None:
    require(isinstance(table, dict), f"{table!r} is not a table")
    missing_names = field_types.keys() - table.keys() - _OPTIONAL_FIELDS
    require(not missing_names, f"missing keys {sorted(missing_names)}")
    for name, value in table.items():
        require(name in field_types, f"unknown key {name!r}")
        require(type(value) is field_types[name], f"{name} is not a {field_types[name].__name__}")


def _parse_key(text: str) -> bytes:
    require(bool(re.fullmatch("[0-9a-fA-F]{64}", text)), f"{text!r} is not 64 hexadecimal digits")
    key = bytes.fromhex(text)
    require(is_valid_key(key), f"{text} is not a valid public key")
    return key
