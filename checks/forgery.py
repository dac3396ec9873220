"""Falsifies a record, also with certificates: all validator keys of a test network are known."""

import struct
from base64 import b64encode
from dataclasses import replace

from formats import HEADER_LAYOUT, Committee, Json, build_signed_bytes, hash_bytes, hash_value
from history import History
from record import Call, Record
from validator_sets import encode_change, find_validator_key
from verdicts import Check

Mutation = tuple[str, Check, Record]
"""A name, the check that must report it, and the falsified record."""


def encode_base64(data: bytes) -> str:
    return b64encode(data).decode()


def append_call(record: Record, call: Call) -> Record:
    return replace(record, calls=[*record.calls, call])


def substitute_call(record: Record, old_call: Call, new_calls: list[Call]) -> Record:
    index = next(index for index, call in enumerate(record.calls) if call is old_call)
    return replace(record, calls=[*record.calls[:index], *new_calls, *record.calls[index + 1 :]])


def change_payload(record: Record, transaction_id: str, **members: Json) -> Record:
    """The answers then describe a node that executed another payload than the recorded one."""
    transactions = [
        replace(item, payload=item.payload | members) if item.id == transaction_id else item
        for item in record.transactions
    ]
    return replace(record, transactions=transactions)


def sign_vote(history: History, committee: Committee, vote: bytes, signer: int) -> bytes:
    key = find_validator_key(history.record, committee.public_keys[signer])
    signed_bytes = build_signed_bytes(b"jonquil/vote", committee.epoch_id, vote)
    return struct.pack("<H", signer) + key.sign(signed_bytes).signature


def forge_certificate(history: History, committee: Committee, header: bytes, result: bytes) -> bytes:
    vote = header[:12] + b"\1\1" + hash_value("header", header) + hash_value("result", result)
    signatures = [sign_vote(history, committee, vote, signer) for signer in range(len(committee.public_keys))]
    return vote + struct.pack("<I", len(signatures)) + b"".join(signatures)


def build_final_call(history: History, method: str, parameters: Json, result: Json) -> Call:
    now = history.record.healed_at + 1
    return Call(0, method, parameters, now, now, result, None)


def forge_block(history: History, height: int, ids: list[str], committee: Committee | None = None) -> Call:
    """Returns a `getBlock` answer with at most 64 `ids`, certified by `committee` or the set of `height`."""
    commit = history.blocks[height][0]
    fragments_hash = hash_value("fragments", b"\1\0\0\0" + hash_bytes(bytes.fromhex("".join(ids))))
    fields = height, 0, 0, commit.parent_id, commit.time, len(ids), 0, fragments_hash, bytes(32)
    header = struct.pack(HEADER_LAYOUT, *fields)
    result = commit.state_root + commit.receipts_root + commit.events_root
    certificate = forge_certificate(history, committee or history.get_committee(height), header, result)
    answer = {
        "height": height,
        "blockId": hash_value("header", header).hex(),
        "stateRoot": commit.state_root.hex(),
        "transactionIds": ids,
        "certifiedHeader": encode_base64(header + result + certificate),
    }
    return build_final_call(history, "getBlock", {"height": height, "detail": "transactionIds"}, answer)


def forge_change_proof(history: History, committee: Committee, height: int) -> Call:
    """Returns a `getValidatorChanges` answer in which `committee` removes its first validator."""
    content = encode_change(committee, [committee.public_keys[0]], []) + bytes(32)
    fields = height, 0, 0, bytes(32), 0, 0, 0, bytes(32), hash_value("change metadata", content)
    header = struct.pack(HEADER_LAYOUT, *fields)
    proof = encode_base64(content + header + forge_certificate(history, committee, header, bytes(96)))
    return build_final_call(
        history, "getValidatorChanges", {"fromEpoch": committee.epoch}, {"proofs": [proof]}
    )
