"""Reads the transactions in the `contents` of `getBlock`, and keeps their positions in client sessions."""

import struct
from base64 import b64decode, b64encode
from collections.abc import Iterable
from typing import NamedTuple

from formats import HEADER_BYTES, Reader, hash_bytes, read_rules_version, require_valid
from transactions import decode_envelope
from validator_sets import read_change

SESSION_ENTRY_LAYOUT = "<32sQQQQ?"


class SessionEntry(NamedTuple):
    """A version 2 transaction without its payload and signature."""

    signer: bytes
    session_id: int
    valid_from: int
    expires_at: int
    after: int
    is_skip: bool


def read_transactions(contents: str) -> list[bytes]:
    reader = Reader(b64decode(contents)[HEADER_BYTES:])
    read_rules_version(reader)
    if reader.read_integer("B"):
        read_change(reader)
        reader.read(struct.calcsize("<H64s") * reader.read_integer())
    return [reader.read(reader.read_integer("<H")) for _ in range(reader.read_integer())]


def list_session_entries(contents: str, transaction_ids: list[str]) -> list[SessionEntry]:
    transactions = read_transactions(contents)
    actual_ids = [hash_bytes(transaction).hex() for transaction in transactions]
    require_valid(actual_ids == transaction_ids, "the contents do not match the transaction IDs")
    return [
        SessionEntry(item.signer, item.nonce, item.valid_from, item.expires_at, item.after, not item.payload)
        for item in map(decode_envelope, transactions)
        if item.after is not None
    ]


def encode_session_entries(entries: Iterable[SessionEntry]) -> str:
    return b64encode(b"".join(struct.pack(SESSION_ENTRY_LAYOUT, *entry) for entry in entries)).decode()


def decode_session_entries(encoded: str) -> list[SessionEntry]:
    return list(map(SessionEntry._make, struct.iter_unpack(SESSION_ENTRY_LAYOUT, b64decode(encoded))))
