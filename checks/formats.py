"""The byte formats of docs/formats.md, implemented without any code of the product.

Each `verify_*` function returns only what a certificate proves, and raises `InvalidAnswerError` otherwise.
"""

import hashlib
import io
import re
import struct
from base64 import b64decode
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache
from typing import Any

import bech32
from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

Json = Any
BECH32M_CONSTANT = 0x2BC830A3
MICROSECONDS_BY_UNIT = {"s": 1_000_000, "ms": 1000, "us": 1}
FRAGMENT_LENGTH = 64
REGION_ROUTE_TAG = 3
RULES_VERSION_TAG = 2
RULES_VERSION_INDEX = 0xFFFF
HEADER_LAYOUT = "<QIH32sQII32s32s"
HEADER_BYTES = struct.calcsize(HEADER_LAYOUT)


class InvalidAnswerError(Exception):
    """An answer is malformed, or its certificate or proof does not verify."""


@dataclass(frozen=True)
class Committee:
    epoch_id: bytes
    """In epoch 0, the chain ID."""
    public_keys: tuple[bytes, ...]
    epoch: int = 0
    names: tuple[str, ...] = ()
    governance_keys: tuple[bytes | None, ...] = ()


@dataclass(frozen=True)
class Commit:
    """The certified content of one height."""

    height: int
    block_id: bytes
    parent_id: bytes
    time: int
    transaction_count: int
    fragments_hash: bytes
    state_root: bytes
    receipts_root: bytes
    events_root: bytes


def require_valid(condition: bool, reason: str) -> None:
    if not condition:
        raise InvalidAnswerError(reason)


class Reader(io.BytesIO):
    def read_fields(self, layout: str) -> tuple[Any, ...]:
        data = self.read(struct.calcsize(layout))
        require_valid(len(data) == struct.calcsize(layout), "the encoding is truncated")
        return struct.unpack(layout, data)

    def read_integer(self, layout: str = "<I") -> int:
        return int(self.read_fields(layout)[0])

    def read_hashes(self) -> list[bytes]:
        return [self.read_fields("32s")[0] for _ in range(self.read_integer())]

    def read_siblings(self) -> Iterator[bytes]:
        """Reads the list of hashes that ends every proof."""
        siblings = self.read_hashes()
        self.require_end()
        return iter(siblings)

    def require_end(self) -> None:
        require_valid(self.read() == b"", "bytes follow the encoding")


def hash_bytes(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def encode_string(text: str) -> bytes:
    return struct.pack("<I", len(text.encode())) + text.encode()


def hash_value(domain: str, encoding: bytes) -> bytes:
    return hash_bytes(encode_string(domain) + encoding)


@cache
def encode_address(public_key: bytes) -> str:
    data = bech32.convertbits(public_key, 8, 5) or []
    checksum = bech32.bech32_polymod(bech32.bech32_hrp_expand("jq") + data + [0] * 6) ^ BECH32M_CONSTANT
    data += [checksum >> shift & 31 for shift in range(25, -1, -5)]
    return "jq1" + "".join(bech32.CHARSET[digit] for digit in data)


@cache
def decode_address(address: str) -> bytes:
    text = address.lower() if address.isupper() else address
    public_key = bytes(bech32.convertbits([bech32.CHARSET.find(c) for c in text[3:-6]], 5, 8, False) or [])
    require_valid(len(public_key) == 32 and encode_address(public_key) == text, f"{address!r} is no address")
    return public_key


def derive_test_key(role: str, index: int) -> SigningKey:
    """Returns key `index` of `role` on the test network with seed 0."""
    return SigningKey(hash_value("test key", encode_string(role) + struct.pack("<QQ", 0, index)))


def parse_block_interval(genesis: Json) -> int:
    """Returns microseconds."""
    parts = re.findall(r"(\d+)([a-z]+)", genesis["block_interval"])
    return sum(int(count) * MICROSECONDS_BY_UNIT[unit] for count, unit in parts)


def build_committee(genesis: Json) -> Committee:
    validators = genesis["validators"]
    public_keys = tuple(decode_address(validator["public_key"]) for validator in validators)
    encoding = encode_string(genesis["chain_name"]) + parse_block_interval(genesis).to_bytes(16, "little")
    encoding += bytes.fromhex(genesis["state_root"]) + struct.pack("<I", len(validators))
    for validator, public_key in zip(validators, public_keys, strict=True):
        encoding += encode_string(validator["name"]) + public_key + encode_string(validator["region"])
    keys = tuple(
        decode_address(it["governance_key"]) if it.get("governance_key") else None for it in validators
    )
    if any(keys):
        encoding += struct.pack("<I", len(keys)) + b"".join(b"\1" + key if key else b"\0" for key in keys)
    return Committee(
        hash_value("genesis", encoding), public_keys, 0, tuple(it["name"] for it in validators), keys
    )


def build_signed_bytes(tag: bytes, chain_id: bytes, message: bytes) -> bytes:
    return bytes([len(tag) + 32]) + tag + chain_id + message


@cache
def verify_vote(committee: Committee, vote: bytes, signer: int, signature: bytes) -> None:
    require_valid(signer < len(committee.public_keys), f"signer {signer} is not a validator")
    try:
        signed_bytes = build_signed_bytes(b"jonquil/vote", committee.epoch_id, vote)
        VerifyKey(committee.public_keys[signer]).verify(signed_bytes, signature)
    except BadSignatureError as error:
        raise InvalidAnswerError(f"the signature of validator {signer} is invalid") from error


def read_vote(reader: Reader) -> bytes:
    prefix = reader.read_fields("14s")[0]
    kind, has_value = prefix[12:]
    return bytes(prefix + reader.read(32 * (kind + 1) * has_value))


def verify_certificate(committee: Committee, header: bytes, reader: Reader) -> bytes:
    """Reads the vote and the signatures that end `reader`. Returns the result hash that they certify."""
    vote = read_vote(reader)
    require_valid(vote[:8] == header[:8], "the certificate is for another height")
    expected_ballot = b"\1\1" + hash_value("header", header)
    require_valid(vote[12:-32] == expected_ballot, "the certificate does not precommit this block")
    pairs = [reader.read_fields("<H64s") for _ in range(reader.read_integer())]
    reader.require_end()
    signatures = dict(pairs)
    require_valid(sorted(signatures.items()) == pairs, "the signers are not in strictly ascending order")
    has_quorum = 3 * len(signatures) > 2 * len(committee.public_keys)
    require_valid(has_quorum, f"{len(signatures)} distinct signers are not a quorum")
    for signer, signature in signatures.items():
        verify_vote(committee, vote, signer, signature)
    return vote[-32:]


@cache
def verify_certified_header(committee: Committee, encoded: str) -> Commit:
    reader = Reader(b64decode(encoded))
    header, result = reader.read_fields(f"{HEADER_BYTES}s96s")
    result_hash = verify_certificate(committee, header, reader)
    require_valid(result_hash == hash_value("result", result), "the certificate is for another result")
    height, _, _, parent_id, time, count, _, fragments_hash, _ = struct.unpack(HEADER_LAYOUT, header)
    block_id = hash_value("header", header)
    return Commit(height, block_id, parent_id, time, count, fragments_hash, *struct.unpack("32s" * 3, result))


def read_rules_version(reader: Reader) -> int:
    """Reads all fields of a block's metadata that precede its optional change."""
    tag = reader.read_integer("B")
    has_version = tag in (RULES_VERSION_TAG, REGION_ROUTE_TAG)
    version, has_certificate = reader.read_fields("<HB") if has_version else (1, tag)
    if has_certificate:
        read_vote(reader)
        reader.read(struct.calcsize("<H64s") * reader.read_integer())
    entries = [reader.read_fields("<HHBQB") for _ in range(reader.read_integer())]
    if tag == REGION_ROUTE_TAG:
        for _ in ("regions", "candidate"):
            reader.read(2 * reader.read_integer())
        reader.read_integer("<H")
    return int(entries[-1][1]) if entries and entries[-1][0] == RULES_VERSION_INDEX else version


def verify_rules_version(commit: Commit, contents: str) -> int | None:
    """Returns the version of a block's execution rules, or None if the block changes the validators."""
    reader = Reader(b64decode(contents))
    header = reader.read(HEADER_BYTES)
    require_valid(hash_value("header", header) == commit.block_id, "the contents are of another block")
    version = read_rules_version(reader)
    metadata_hash = hash_value("metadata", reader.getvalue()[HEADER_BYTES : reader.tell()])
    if reader.read_integer("B"):
        return None
    require_valid(header[-32:] == metadata_hash, "the metadata does not match the header")
    return version


def verify_evidence(committee: Committee, encoded: str) -> int:
    """Returns the index of the validator that signed both conflicting votes."""
    reader = Reader(b64decode(encoded))
    first, second = [(read_vote(reader), *reader.read_fields("<H64s")) for _ in range(2)]
    verify_vote(committee, *first)
    verify_vote(committee, *second)
    has_same_position = first[0][:13] == second[0][:13] and first[1] == second[1]
    require_valid(has_same_position and first[0] != second[0], "the votes do not conflict")
    return int(first[1])


def verify_transaction_ids(commit: Commit, ids: list[str]) -> None:
    starts = range(0, len(ids), FRAGMENT_LENGTH)
    hashes = [hash_bytes(bytes.fromhex("".join(ids[start : start + FRAGMENT_LENGTH]))) for start in starts]
    actual_hash = hash_value("fragments", struct.pack("<I", len(hashes)) + b"".join(hashes))
    require_valid(actual_hash == commit.fragments_hash, "the transaction IDs do not match the header")


def take_sibling(siblings: Iterator[bytes]) -> bytes:
    sibling = next(siblings, b"")
    require_valid(sibling != b"", "the proof has too few hashes")
    return sibling


def compute_merkle_root(leaves: list[tuple[int, bytes]], leaf_count: int, siblings: Iterator[bytes]) -> bytes:
    """`leaves` are pairs of an index and a leaf's content."""
    hashes = [(index, hash_bytes(b"\0" + leaf)) for index, leaf in leaves]
    return combine_leaf_hashes(hashes, leaf_count, siblings)


def combine_leaf_hashes(leaves: list[tuple[int, bytes]], leaf_count: int, siblings: Iterator[bytes]) -> bytes:
    nodes, width = dict(leaves), leaf_count
    require_valid(0 < len(leaves) == len(nodes) and max(nodes) < width, "the leaf indexes are invalid")
    while width > 1:
        parents = {}
        for parent in sorted({index // 2 for index in nodes}):
            indexes = range(2 * parent, min(2 * parent + 2, width))
            children = [nodes.get(index) or take_sibling(siblings) for index in indexes]
            parents[parent] = hash_bytes(b"\1" + b"".join(children)) if len(children) == 2 else children[0]
        nodes, width = parents, (width + 1) // 2
    require_valid(next(siblings, None) is None, "the proof has too many hashes")
    return hash_bytes(struct.pack("<BQ", 2, leaf_count) + nodes[0])


def verify_receipts(commit: Commit, items: list[Json], proof: str) -> None:
    """Verifies the `transactions` and the `proof` of a confirmation."""
    leaves = [(item["index"], bytes.fromhex(item["id"]) + b64decode(item["receipt"])) for item in items]
    root = compute_merkle_root(leaves, commit.transaction_count, Reader(b64decode(proof)).read_siblings())
    require_valid(root == commit.receipts_root, "the receipt proof does not match the receipts root")


def verify_events(commit: Commit, topic: int, events: bytes, proof: str) -> None:
    reader = Reader(b64decode(proof))
    leaf, index, leaf_count = reader.read_fields("<40sII")
    root = compute_merkle_root([(index, leaf)], leaf_count, reader.read_siblings())
    require_valid(root == commit.events_root, "the event proof does not match the events root")
    first_topic, last_topic, events_hash = struct.unpack("<II32s", leaf)
    is_absent = first_topic < topic <= last_topic and not events
    require_valid(is_absent or (topic, hash_bytes(events)) == (first_topic, events_hash), "the events differ")


def compute_state_top(leaves: dict[int, bytes], slot_count: int, siblings: Iterator[bytes]) -> bytes:
    nodes = {index: hash_bytes(leaf) for index, leaf in leaves.items()}
    level, width = 0, (slot_count + 3) // 4
    while level < 6 or width > 1:
        parents = {}
        for parent in sorted({index // 4 for index in nodes}):
            indexes = range(4 * parent, min(4 * parent + 4, width))
            children = b"".join(nodes.get(index) or take_sibling(siblings) for index in indexes)
            parents[parent] = hash_bytes(children.ljust(128, b"\0"))
        nodes, level, width = parents, level + 1, (width + 3) // 4
    return nodes.get(0, b"")


def verify_state_value(state_root: bytes, expected_key: bytes, reader: Reader) -> bytes | None:
    """Reads one range proof. Returns the value of `expected_key`, or None if that key is absent."""
    slot_count, first_free_slot, slot, leaf_count = reader.read_fields("<4I")
    leaves = {reader.read_integer(): reader.read(reader.read_integer()) for _ in range(leaf_count)}
    top = compute_state_top(leaves, slot_count, iter(reader.read_hashes()))
    root = hash_value("state", struct.pack("<II", slot_count, first_free_slot) + top)
    require_valid(root == state_root, "the range proof does not match the state root")

    def get_record(slot: int) -> tuple[bytes, bytes, int]:
        records = Reader(leaves.get(slot // 4, b""))
        for _ in range(slot % 4 + 1):
            key_length, value_length, next_slot = records.read_fields("<BBI")
            key, value = records.read(key_length), records.read(value_length)
        return key, value, next_slot

    key, value, next_slot = get_record(slot)
    require_valid(key <= expected_key and (key != b"" or slot == 0), "the proof starts after the key")
    while key < expected_key and next_slot != 0:
        key, value, next_slot = get_record(next_slot)
    return value if key == expected_key else None


@cache
def verify_balance_record(
    state_root: bytes, public_key: bytes, proof: str, asset: int
) -> tuple[int, int, bytes]:
    """Returns the free and the held balance of `asset` that a state proof shows, and the encoded heads."""
    reader = Reader(b64decode(proof))
    reader.read_integer()
    value = verify_state_value(state_root, b"\1" + public_key + asset.to_bytes(2, "big"), reader)
    reader.require_end()
    if value is None:
        return 0, 0, b""
    amounts = Reader(value)
    free, held = (int.from_bytes(amounts.read(amounts.read(1)[0]), "little") for _ in range(2))
    return free, held, amounts.read()
