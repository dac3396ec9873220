"""Checks the checks: each mutation falsifies a record in one way, which the named check must report."""

import struct
from base64 import b64decode
from collections.abc import Iterator
from dataclasses import replace

import verdicts
from exchange_mutations import generate_exchange_mutations
from exchange_verdicts import check_validator_sets
from forgery import (
    Mutation,
    append_call,
    change_payload,
    encode_base64,
    forge_block,
    forge_change_proof,
    sign_vote,
)
from formats import HEADER_BYTES
from history import History
from link_mutations import generate_link_mutations
from market_mutations import generate_market_mutations
from market_verdicts import has_market_rules
from record import Call, Expectation, Record, Stall
from session_mutations import generate_session_mutations

SIGNATURES_OFFSET = HEADER_BYTES + 96 + 78


def generate_mutations(history: History) -> Iterator[Mutation]:
    record = history.record

    def add_call(call: Call, **result_members: object) -> Record:
        return append_call(record, replace(call, result=call.result | result_members))

    # A transfer to its own signer changes no balance, whatever its amount.
    transfers = (item for item in record.transactions if item.signer in record.accounts and not item.is_skip)
    payment_ids = {item.id for item in transfers if item.signer != item.payload["operation"]["to"]}
    answers = (item for item in history.confirmations if "confirmation" in item.call.result)
    payments = (item for item in answers if item.id in payment_ids and item.receipt[0] == 0)
    confirmed = next(item for item in payments if item.call.node not in record.liars)
    call, batch, height = confirmed.call, confirmed.call.result["confirmation"], confirmed.position[0]
    node = call.node
    certified = b64decode(batch["certifiedHeader"])
    subject, signatures = certified[:SIGNATURES_OFFSET], certified[SIGNATURES_OFFSET + 4 :]
    count = 2 * len(history.get_committee(height).public_keys) // 3
    for name, data in [
        ("an altered signature", certified[:-9] + bytes([certified[-9] ^ 1]) + certified[-8:]),
        ("one signer too few", subject + struct.pack("<I", count) + signatures[: 66 * count]),
        ("a repeated signer", subject + struct.pack("<I", count + 1) + signatures[:66] * (count + 1)),
    ]:
        altered = batch | {"certifiedHeader": encode_base64(data)}
        yield name, verdicts.check_proofs, add_call(call, confirmation=altered)
    altered = batch | {"transactions": [batch["transactions"][0] | {"receipt": encode_base64(b"\1\7\0\0")}]}
    yield "an altered receipt", verdicts.check_proofs, add_call(call, confirmation=altered)
    yield "a confirmation with another height", verdicts.check_proofs, add_call(call, height=height + 1)
    early_read, late_read = history.balances[0][0], history.balances[-1][0]
    old_proof = {"proof": early_read.result["proof"], "value": early_read.result["value"]}
    yield "an old state proof", verdicts.check_proofs, add_call(late_read, **old_proof)

    replaced_block = add_call(forge_block(history, height, ["00" * 32]))
    yield "a certified fork", verdicts.check_agreement, replaced_block
    yield "a lost transaction", verdicts.check_durability, replaced_block
    repeated = add_call(forge_block(history, height + 1, [confirmed.id]))
    yield "a repeated transaction", verdicts.check_uniqueness, repeated
    operation = history.transactions[confirmed.id].payload["operation"]
    overpaid = change_payload(record, confirmed.id, operation=operation | {"amount": operation["amount"] + 1})
    yield "an amount that differs by 1", verdicts.check_balances, overpaid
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

    committee = history.committees[0]
    signer = next(index for index in range(len(committee.public_keys)) if index not in record.liars)
    votes = [struct.pack("<QIBB", 1, 0, 0, 1) + bytes([byte] * 32) for byte in (1, 2)]
    signed_votes = b"".join(vote + sign_vote(history, committee, vote, signer) for vote in votes)
    evidence = Call(0, "getEvidence", {}, 0, 0, [{"height": 1, "votes": encode_base64(signed_votes)}], None)
    yield "an honest equivocation", verdicts.check_evidence, append_call(record, evidence)
    status = next(
        item for item in record.calls if item.method == "getStatus" and item.node == node and item.result
    )
    quarantined = add_call(status, counters={"quarantined_peers": len(record.liars) + 1})
    yield "an honest peer in quarantine", verdicts.check_quarantines, quarantined
    final_status = replace(status, sent_at=record.healed_at + 1)
    pruned = replace(final_status, method="getBlock", result=None, error="HistoryPruned")
    pruned = replace(pruned, parameters={"height": status.result["earliestHeight"]})
    unreadable = replace(record, calls=[*record.calls, final_status, pruned, final_status])
    yield "an unreadable earliestHeight", verdicts.check_earliest_heights, unreadable
    false_outcome = add_call(replace(call, method="sendTransactionAndWait"), outcome={"result": "failure"})
    yield "a false outcome", verdicts.check_proofs, false_outcome
    unmet = replace(record, expectations=[Expectation("mutation", False)])
    yield "an unmet expectation", verdicts.check_expectations, unmet
    yield "an empty record", verdicts.check_coverage, replace(record, calls=[])


def generate_change_mutations(history: History) -> Iterator[Mutation]:
    record, check = history.record, check_validator_sets
    height = max(history.blocks)
    last_committee = history.committees[-1]
    yield (
        "a change outside the chain",
        check,
        append_call(record, forge_change_proof(history, last_committee, height)),
    )
    if not history.changes:
        return
    yield "a change without approvals", check, replace(record, approved_changes=record.approved_changes[1:])
    reads = (call for call in record.calls[::-1] if call.method == "getValidatorChanges" and call.result)
    final_read = next(reads)
    truncated = replace(final_read, result=final_read.result | {"proofs": final_read.result["proofs"][:-1]})
    yield "a lost change proof", check, append_call(record, truncated)
    retired_block = forge_block(history, history.changes[0].height + 1, ["00" * 32], history.committees[0])
    yield "a certificate of a retired set", verdicts.check_proofs, append_call(record, retired_block)


def run_mutations(history: History) -> dict[str, bool]:
    """Returns, by mutation, whether its check reported a violation. `history` has passed every check."""
    mutations = [
        *generate_mutations(history),
        *generate_change_mutations(history),
        *generate_link_mutations(history),
        *generate_session_mutations(history),
    ]
    if history.record.traders:
        mutations += generate_exchange_mutations(history)
    if has_market_rules(history):
        mutations += generate_market_mutations(history)
    return {name: any(check(history.apply_mutation(mutated))) for name, check, mutated in mutations}
