"""The encoding of operations and the rules of admission, implemented without any code of the product.

Operations and payloads have the JSON form of docs/exchange.md.
"""

import struct
from typing import NamedTuple

from nacl.bindings import crypto_core_ed25519_add
from nacl.exceptions import BadSignatureError
from nacl.exceptions import RuntimeError as NaclError
from nacl.signing import SigningKey, VerifyKey

from formats import (
    InvalidAnswerError,
    Json,
    Reader,
    build_signed_bytes,
    decode_address,
    encode_address,
    require_valid,
)

TRANSACTION_TAG = b"jonquil/transaction"
ENVELOPE_LAYOUT = "<B32sQQQ"
SPONSOR_TAG, DELEGATION_TAG = 254, 255
MAX_WINDOW_MICROSECONDS = 120_000_000
MAX_MEMO_BYTES = 4096
MAX_FORMER_IDS = 221
FORMER_ID_FIELDS = "itemIndex", "market", "orderId", "signedBefore"
MAX_BATCH_ITEMS = 221
IDENTITY_POINT = bytes([1]) + bytes(31)

ENUMERATIONS: dict[str, list[Json]] = {
    "side": ["buy", "sell"],
    "timeInForce": ["gtc", "ioc", "post_only", "fok"],
    "mode": ["per_item", "all_or_nothing"],
    "postOnly": [False, True],
}
INTEGER_LAYOUTS = {"u16": "<H", "u64": "<Q"}
# In the order of their indexes, each with its fields in encoding order.
OPERATIONS = {
    "transfer": {"to": "key", "asset": "u16", "amount": "u64"},
    "place": {"market": "u16", "orderId": "u64", "side": "enum", "price": "u64", "quantity": "u64"}
    | {"timeInForce": "enum"},
    "replace": {"market": "u16", "orderId": "u64", "newOrderId": "u64", "price": "u64", "quantity": "u64"}
    | {"postOnly": "enum"},
    "cancel": {"market": "u16", "orderId": "u64"},
    "cancel_all": {"market": "optional u16", "fromOrderId": "u64"},
    "batch": {"mode": "enum", "items": "operations"},
    "grant_key": {"key": "key"},
    "revoke_key": {"key": "key"},
    "schedule_cancel": {"deadline": "optional u64"},
    "reduce": {"market": "u16", "orderId": "u64", "quantity": "u64"},
    "mint": {"to": "key", "asset": "u16", "amount": "u64"},
    "burn": {"asset": "u16", "amount": "u64"},
    "grant_allowance": {"account": "key", "limit": "u64"},
    "revoke_allowance": {"account": "key"},
}
ORDER_OPERATIONS = {"place", "replace", "cancel", "cancel_all", "schedule_cancel", "reduce"}
SKIP_PAYLOAD = {"operation": {"op": "skip"}}
"""Stands for the empty payload of a skip."""


class Envelope(NamedTuple):
    """All of a transaction that precedes its signature."""

    signer: bytes
    nonce: int
    """In version 2, the session ID."""
    valid_from: int
    expires_at: int
    after: int | None
    """`None` in version 1, and 0 for a version 2 transaction without a predecessor."""
    payload: bytes


def encode_envelope(envelope: Envelope) -> bytes:
    if envelope.after is None:
        return struct.pack(ENVELOPE_LAYOUT, 1, *envelope[:4]) + envelope.payload
    after_offset = envelope.after and envelope.valid_from - envelope.after
    return struct.pack(ENVELOPE_LAYOUT + "I", 2, *envelope[:4], after_offset) + envelope.payload


def decode_envelope(transaction: bytes) -> Envelope:
    reader, after = Reader(transaction[:-64]), None
    version, signer, nonce, valid_from, expires_at = reader.read_fields(ENVELOPE_LAYOUT)
    require_valid(version in (1, 2), f"version {version} is unknown")
    if version == 2:
        after_offset = reader.read_integer()
        after = after_offset and valid_from - after_offset
        require_valid(after_offset == 0 or after > 0, f"{after_offset=} is not below {valid_from=}")
    return Envelope(signer, nonce, valid_from, expires_at, after, reader.read())


def encode_field(name: str, kind: str, value: Json) -> bytes:
    match kind:
        case "key":
            return decode_address(value)
        case "enum":
            return bytes([ENUMERATIONS[name].index(value)])
        case "optional u16" | "optional u64":
            return b"\0" if value is None else b"\1" + encode_field(name, kind.split()[1], value)
        case "operations":
            return struct.pack("<I", len(value)) + b"".join(map(encode_operation, value))
    return struct.pack(INTEGER_LAYOUTS[kind], int(value))


def encode_operation(operation: Json) -> bytes:
    fields = OPERATIONS[operation["op"]].items()
    encodings = [encode_field(name, kind, operation[name]) for name, kind in fields]
    return bytes([list(OPERATIONS).index(operation["op"])]) + b"".join(encodings)


def encode_payload(payload: Json) -> bytes:
    if payload == SKIP_PAYLOAD:
        return b""
    prefix, memo = b"", bytes.fromhex(payload.get("memo", ""))
    if sponsor := payload.get("sponsor"):
        prefix = bytes([SPONSOR_TAG]) + decode_address(sponsor)
    if delegation := payload.get("delegation"):
        account = decode_address(delegation["account"])
        prefix += struct.pack("<B32sQ", DELEGATION_TAG, account, int(delegation["grantId"]))
    return prefix + encode_operation(payload["operation"]) + struct.pack("<I", len(memo)) + memo


def sign_envelope(key: SigningKey, chain_id: bytes, envelope: Envelope) -> bytes:
    message = encode_envelope(envelope)
    return message + key.sign(build_signed_bytes(TRANSACTION_TAG, chain_id, message)).signature


def is_small_order(point: bytes) -> bool:
    try:
        for _ in range(3):
            point = crypto_core_ed25519_add(point, point)
    except NaclError:
        return False
    return point == IDENTITY_POINT


def read_field(reader: Reader, name: str, kind: str, allows_small_order: bool) -> Json:
    match kind:
        case "key":
            key = reader.read_fields("32s")[0]
            require_valid(allows_small_order or not is_small_order(key), f"{name} has a small order")
            return encode_address(key)
        case "enum":
            index = reader.read_integer("B")
            require_valid(index < len(ENUMERATIONS[name]), f"{name} is unknown")
            return ENUMERATIONS[name][index]
        case "optional u16" | "optional u64":
            tag = reader.read_integer("B")
            require_valid(tag < 2, f"{name} has the option tag {tag}")
            return reader.read_integer(INTEGER_LAYOUTS[kind.split()[1]]) if tag else None
        case "operations":
            item_count = reader.read_integer()
            require_valid(1 <= item_count <= MAX_BATCH_ITEMS, f"a batch has {item_count} items")
            return [read_operation(reader, ORDER_OPERATIONS) for _ in range(item_count)]
    return reader.read_integer(INTEGER_LAYOUTS[kind])


def read_operation(reader: Reader, allowed_names: set[str]) -> Json:
    index = reader.read_integer("B")
    require_valid(index < len(OPERATIONS), f"operation {index} is unknown")
    operation_name, fields = list(OPERATIONS.items())[index]
    require_valid(operation_name in allowed_names, f"{operation_name} is not allowed here")
    is_revocation = operation_name.startswith("revoke_")
    values = {name: read_field(reader, name, kind, is_revocation) for name, kind in fields.items()}
    return {"op": operation_name, **values}


def list_items(operation: Json) -> list[Json]:
    """Returns the items of a batch, or else the operation itself."""
    return list(operation.get("items", [operation]))


def split_sponsor(payload: bytes) -> tuple[bytes, bytes]:
    """Returns the key of the sponsor, which is empty without one, and the rest of `payload`."""
    return (payload[1:33], payload[33:]) if payload.startswith(bytes([SPONSOR_TAG])) else (b"", payload)


def decode_payload(encoding: bytes) -> Json:
    """Raises `InvalidAnswerError` if a node must refuse the payload. Absent members are omitted."""
    sponsor, rest = split_sponsor(encoding)
    reader, allowed_names = Reader(rest), set(OPERATIONS)
    payload: Json = {"sponsor": encode_address(sponsor)} if len(sponsor) == 32 else {}
    if rest.startswith(bytes([DELEGATION_TAG])):
        _, account, grant_id = reader.read_fields("<B32sQ")
        payload["delegation"] = {"account": encode_address(account), "grantId": grant_id}
        allowed_names = ORDER_OPERATIONS | {"batch"}
    payload["operation"] = read_operation(reader, allowed_names)
    memo = reader.read(memo_length := reader.read_integer())
    require_valid(len(memo) == memo_length <= MAX_MEMO_BYTES, "the memo length is invalid")
    if memo:
        payload["memo"] = memo.hex()
    if count := reader.read(1):
        require_valid(1 <= count[0] <= MAX_FORMER_IDS, f"the payload has {count[0]} former IDs")
        records = [reader.read_fields("<BHQQ") for _ in range(count[0])]
        reader.require_end()
        items = list_items(payload["operation"])
        for item_index, *_ in records:
            name = items[item_index]["op"] if item_index < len(items) else None
            require_valid(name in {"place", "replace", "cancel", "cancel_all"}, f"a former ID is for {name}")
        payload["formerIds"] = [dict(zip(FORMER_ID_FIELDS, record, strict=True)) for record in records]
    return payload


def verify_transaction(chain_id: bytes, transaction: bytes) -> None:
    """Checks what a node checks without its state or its clock."""
    message, signature = transaction[:-64], transaction[-64:]
    signer, _, valid_from, expires_at, after, payload = decode_envelope(transaction)
    require_valid(0 < expires_at - valid_from <= MAX_WINDOW_MICROSECONDS, "the validity window is invalid")
    if payload or after is None:
        decode_payload(payload)
    try:
        VerifyKey(signer).verify(build_signed_bytes(TRANSACTION_TAG, chain_id, message), signature)
    except BadSignatureError as error:
        raise InvalidAnswerError("the signature is invalid") from error
