"""Checks the checks: each mutation falsifies a record in one way, which the named check must report."""

import struct
from base64 import b64decode, b64encode
from collections.abc import Iterator
from dataclasses import replace

import verdicts
from formats import HEADER_LAYOUT, build_signed_bytes, derive_test_key, hash_bytes, hash_value
from history import History
from record import Call, Expectation, Record, Stall

HEADER_BYTES = struct.calcsize(HEADER_LAYOUT)
SIGNATURES_OFFSET = HEADER_BYTES + 96 + 78


def encode_base64(data: bytes) -> str:
    return b64encode(data).decode()


def sign_vote(history: History, vote: bytes, signer: int) -> bytes:
    signed_bytes = build_signed_bytes(b"jonquil/vote", history.committee.chain_id, vote)
    return struct.pack("<H", signer) + derive_test_key("validator", signer).sign(signed_bytes).signature


def forge_block(history: History, height: int, ids: list[str]) -> Call:
    """Returns a `getBlock` answer with at most 64 `ids`, certified with the keys of all validators."""
    commit = history.blocks[height][0]
    fragments_hash = hash_value("fragments", b"\1\0\0\0" + hash_bytes(bytes.fromhex("".join(ids))))
    fields = height, 0, 0, commit.parent_id, commit.time, len(ids), 0, fragments_hash, bytes(32)
    header, result = struct.pack(HEADER_LAYOUT, *fields), commit.state_root + commit.receipts_root
    result += commit.events_root
    block_id, signer_count = hash_value("header", header), len(history.committee.public_keys)
    vote = struct.pack("<QIBB", height, 0, 1, 1) + block_id + hash_value("result", result)
    signatures = b"".join(sign_vote(history, vote, signer) for signer in range(signer_count))
    answer = {
        "height": height,
        "blockId": block_id.hex(),
        "stateRoot": commit.state_root.hex(),
        "transactionIds": ids,
        "certifiedHeader": encode_base64(
            header + result + vote + struct.pack("<I", signer_count) + signatures
        ),
    }
    now = history.record.healed_at + 1
    return Call(0, "getBlock", {"height": height, "detail": "transactionIds"}, now, now, answer, None)


def generate_mutations(history: History) -> Iterator[tuple[str, verdicts.Check, Record]]:
    record = history.record

    def add_call(call: Call, **result_members: object) -> Record:
        changed = replace(call, result=call.result | result_members) if result_members else call
        return replace(record, calls=[*record.calls, changed])

    # A transfer to its own sender changes no balance, whatever its amount.
    payment_ids = {item.id for item in record.transfers if item.sender != item.recipient}
    payments = (item for item in history.confirmations if item.id in payment_ids and item.receipt[0] == 0)
    confirmed = next(item for item in payments if item.call.node not in record.liars)
    call, batch, height = confirmed.call, confirmed.call.result["confirmation"], confirmed.position[0]
    node = call.node
    certified = b64decode(batch["certifiedHeader"])
    subject, signatures = certified[:SIGNATURES_OFFSET], certified[SIGNATURES_OFFSET + 4 :]
    count = 2 * len(history.committee.public_keys) // 3
    for name, data in [
        ("an altered signature", certified[:-9] + bytes([certified[-9] ^ 1]) + certified[-8:]),
        ("one signer too few", subject + struct.pack("<I", count) + signatures[: 66 * count]),
        ("a repeated signer", subject + struct.pack("<I", count + 1) + signatures[:66] * (count + 1)),
    ]:
        altered = batch | {"certifiedHeader": encode_base64(data)}
        yield name, verdicts.check_proofs, add_call(call, confirmation=altered)
    altered = batch | {"transactions": [batch["transactions"][0] | {"receipt": encode_base64(b"\1\7")}]}
    yield "an altered receipt", verdicts.check_proofs, add_call(call, confirmation=altered)
    early_read, late_read = history.balances[0][0], history.balances[-1][0]
    old_proof = {"proof": early_read.result["proof"], "value": early_read.result["value"]}
    yield "an old state proof", verdicts.check_proofs, add_call(late_read, **old_proof)

    replaced_block = add_call(forge_block(history, height, ["00" * 32]))
    yield "a certified fork", verdicts.check_agreement, replaced_block
    yield "a lost transaction", verdicts.check_durability, replaced_block
    repeated = add_call(forge_block(history, height + 1, [confirmed.id]))
    yield "a repeated transaction", verdicts.check_uniqueness, repeated
    transfers = [replace(item, amount=item.amount + (item.id == confirmed.id)) for item in record.transfers]
    yield "an amount that differs by 1", verdicts.check_balances, replace(record, transfers=transfers)
    yield "a confirmed transaction as expired", verdicts.check_statuses, add_call(call, status="expired")

    stale_read = replace(
        early_read, parameters=early_read.parameters | {"minHeight": late_read.result["height"]}
    )
    yield "a read below minHeight", verdicts.check_reads, add_call(stale_read)
    old_read = replace(early_read, node=node, sent_at=record.healed_at + 2)
    restarted = replace(add_call(old_read), starts=[(node, record.healed_at + 1, record.healed_at + 1)])
    yield "an old state after a restart", verdicts.check_restarts, restarted
    stall = Stall(call.sent_at, call.sent_at + 6, [node])
    yield "service without a quorum", verdicts.check_stalls, replace(record, stalls=[stall])

    votes = [struct.pack("<QIBB", 1, 0, 0, 1) + bytes([byte] * 32) for byte in (1, 2)]
    evidence = [{"votes": encode_base64(b"".join(vote + sign_vote(history, vote, node) for vote in votes))}]
    yield (
        "an honest equivocation",
        verdicts.check_evidence,
        add_call(Call(0, "getEvidence", {}, 0, 0, evidence, None)),
    )
    unmet = replace(record, expectations=[Expectation("mutation", False)])
    yield "an unmet expectation", verdicts.check_expectations, unmet
    yield "an empty record", verdicts.check_coverage, replace(record, calls=[])


def run_mutations(history: History) -> dict[str, bool]:
    """Returns, by mutation, whether its check reported a violation. `history` has passed every check."""
    return {
        name: any(check(history.apply_mutation(mutated)))
        for name, check, mutated in generate_mutations(history)
    }
