"""The account links of docs/formats.md, implemented without any code of the product.

The rules here need no model of the chain: they are what lets a client detect an omitted entry.
"""

import struct
from base64 import b64decode
from functools import cache
from itertools import pairwise
from typing import NamedTuple

from formats import InvalidAnswerError, Json, Reader, decode_address, require_valid, verify_balance_record
from market_model import FEES_FLAG
from transactions import DELEGATION_TAG, decode_envelope, decode_payload, split_sponsor

Position = tuple[int, int]
"""The height, and the index in the block. For fills, the index is the market."""
NO_ENTRY: Position = (0, 0)
LINK_LAYOUT = "<QIB"
HEADS_LAYOUT = "<IQIQ"
FILL_SIDE_LAYOUT, TRADE_SIDE_LAYOUT = "<40xB16x", "<84xB24x"
FEES_BYTES, LEVEL_CHANGE_BYTES = 24, 29
SUCCESS_TAG, FAILURE_TAG, TRUNCATED_TAG, CANCELLED_ALL_TAG, BATCH_TAG, BATCH_ABORTED_TAG, KEY_GRANTED_TAG = (
    range(7)
)
FIXED_RESULT_BYTES = {FAILURE_TAG: 1, BATCH_ABORTED_TAG: 5, KEY_GRANTED_TAG: 8}
UNAUTHORIZED_KEY = 11


class Link(NamedTuple):
    previous: Position
    is_last: bool


class Entry(NamedTuple):
    position: Position
    link: Link


class Receipt(NamedTuple):
    result: bytes
    sender_link: Link | None
    recipient_link: Link | None
    sponsor_link: Link | None


class Heads(NamedTuple):
    history: Position
    fills: Position


def encode_link(link: Link) -> bytes:
    return struct.pack(LINK_LAYOUT, *link.previous, link.is_last)


def read_link(reader: Reader) -> Link:
    height, index, is_last = reader.read_fields(LINK_LAYOUT)
    return Link((height, index), bool(is_last))


def skip_list(reader: Reader, item_bytes: int) -> None:
    reader.read_fields(f"{reader.read_integer() * item_bytes}x")


def skip_fills(reader: Reader, side_layout: str) -> None:
    for _ in range(reader.read_integer()):
        if reader.read_integer(side_layout) >= FEES_FLAG:
            reader.read_fields(f"{FEES_BYTES}x")


def skip_result(reader: Reader) -> None:
    tag = reader.read_integer("B")
    if tag in (SUCCESS_TAG, TRUNCATED_TAG):
        skip_fills(reader, FILL_SIDE_LAYOUT)
        skip_list(reader, 8)
        reader.read_fields("8x" if tag == SUCCESS_TAG else "")
    elif tag == CANCELLED_ALL_TAG:
        reader.read_fields(f"{8 * reader.read_integer('4xB')}x")
    elif tag == BATCH_TAG:
        for _ in range(reader.read_integer()):
            skip_result(reader)
    else:
        require_valid(tag in FIXED_RESULT_BYTES, f"result {tag} is unknown")
        reader.read_fields(f"{FIXED_RESULT_BYTES[tag]}x")


@cache
def parse_receipt(encoded: str) -> Receipt:
    reader = Reader(b64decode(encoded))
    skip_result(reader)
    result = reader.getvalue()[: reader.tell()]
    sender_link, recipient_link = (read_link(reader) if reader.read_integer("B") else None for _ in range(2))
    sponsor_link = read_link(reader) if reader.tell() < len(reader.getvalue()) else None
    reader.require_end()
    return Receipt(result, sender_link, recipient_link, sponsor_link)


def parse_cursor(cursor: str | None) -> Position:
    height, index = (cursor or "0:0").split(":")
    return int(height), int(index)


def verify_heads(state_root: bytes, address: str, proof: str) -> Heads:
    """`proof` is that of `getAccount`, of the `heads` of a page, or of an `idle` notification."""
    _, _, encoding = verify_balance_record(state_root, decode_address(address), proof, asset=0)
    fields = struct.unpack(HEADS_LAYOUT, encoding.ljust(struct.calcsize(HEADS_LAYOUT), b"\0"))
    return Heads((fields[1], fields[0]), (fields[3], fields[2]))


def has_valid_delegation(payload: bytes) -> bool:
    try:
        decode_payload(payload)
    except InvalidAnswerError:
        return False
    return split_sponsor(payload)[1][0] == DELEGATION_TAG


@cache
def find_sender(transaction: str, receipt: Receipt) -> bytes:
    """Returns the key of the account that the transaction has acted for."""
    signer, *_, payload = decode_envelope(b64decode(transaction))
    is_delegated = has_valid_delegation(payload) and receipt.result != bytes([FAILURE_TAG, UNAUTHORIZED_KEY])
    return split_sponsor(payload)[1][1:33] if is_delegated else signer


def find_payer(transaction: str, receipt: Receipt) -> bytes:
    sponsor, _ = split_sponsor(decode_envelope(b64decode(transaction)).payload)
    return sponsor if receipt.sponsor_link else find_sender(transaction, receipt)


@cache
def find_history_link(address: str, transaction: str, receipt: Receipt) -> Link | None:
    """Returns the link of `receipt` that belongs to the history of `address`."""
    # Only a transfer or a mint has a link of the recipient, whose key follows the operation's index.
    sponsor, rest = split_sponsor(decode_envelope(b64decode(transaction)).payload)
    links = zip((find_sender(transaction, receipt), rest[1:33], sponsor), receipt[1:], strict=True)
    return next((link for key, link in links if link and key == decode_address(address)), None)


def list_history_entries(address: str, batch: Json) -> list[Entry]:
    entries, confirmation = [], batch["confirmations"]
    for item, transaction in zip(confirmation["transactions"], batch["transactions"], strict=True):
        link = find_history_link(address, transaction, parse_receipt(item["receipt"]))
        if link is None:
            raise InvalidAnswerError(f"transaction {item['id']} is not in the history of {address}")
        entries.append(Entry((confirmation["height"], item["index"]), link))
    return entries


def list_fill_entries(address: str, events: Json) -> list[Entry]:
    entries = []
    for item in events["markets"]:
        reader = Reader(b64decode(item["events"]))
        skip_fills(reader, TRADE_SIDE_LAYOUT)
        skip_list(reader, LEVEL_CHANGE_BYTES)
        links = {reader.read(32): read_link(reader) for _ in range(reader.read_integer())}
        reader.require_end()
        require_valid(decode_address(address) in links, f"{address} has no fill in market {item['market']}")
        entries.append(Entry((events["height"], item["market"]), links[decode_address(address)]))
    return entries


def verify_chain(entries: list[Entry]) -> None:
    """`entries` are oldest first."""
    for older, newer in pairwise(entries):
        reason = f"entry {newer.position} links to {newer.link.previous}, not to {older.position}"
        require_valid(newer.link.previous == older.position, reason)


def verify_page(address: str, newest: Position, page: Json) -> list[Entry]:
    """`newest` is the cursor of the request, or else the proven head. Returns the entries, oldest first."""
    entries = [entry for batch in page["batches"][::-1] for entry in list_history_entries(address, batch)]
    verify_chain(entries)
    first, following = (entries[-1].position, entries[0].link.previous) if entries else (NO_ENTRY, NO_ENTRY)
    require_valid(first == newest, f"the newest entry is {first}, expected {newest}")
    reason = f"nextCursor is {page['nextCursor']}, but the oldest entry links to {following}"
    require_valid(parse_cursor(page["nextCursor"]) == following, reason)
    return entries


def verify_stream_entries(next_height: int, entries: list[Entry]) -> None:
    require_valid(bool(entries), "the notification has no entry")
    verify_chain(entries)
    (height, _), link = entries[0]
    reason = f"height {height} links to {link.previous}, and the next height is {next_height}"
    require_valid(link.previous[0] < next_height <= height, reason)
    require_valid(entries[-1].link.is_last, f"entry {entries[-1].position} is not the last of its block")


def verify_idle(next_height: int, height: int, head: Position) -> None:
    reason = f"idle at height {height} with the head {head}, and the next height is {next_height}"
    require_valid(head[0] < next_height <= height, reason)
