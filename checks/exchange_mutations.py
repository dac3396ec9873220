"""The mutations for the checks of exchange_verdicts.py."""

from collections.abc import Callable, Iterator
from dataclasses import replace

import exchange_verdicts as checks
import verdicts
from exchange_model import encode_failure
from forgery import Mutation, append_call, change_payload, encode_base64, substitute_call
from formats import Json
from history import History
from links import BATCH_ABORTED_TAG, FAILURE_TAG
from record import Call, Transaction, build_transfer_operation


def find_transaction(history: History, is_match: Callable[[Json, bytes], bool]) -> Transaction:
    """Returns a confirmed transaction whose payload and receipt match."""
    items = ((history.transactions[item.id], item.receipt) for item in history.confirmations)
    return next(transaction for transaction, receipt in items if is_match(transaction.payload, receipt))


def generate_execution_mutations(history: History) -> Iterator[Mutation]:
    record = history.record
    aborted = find_transaction(history, lambda _, receipt: receipt[0] == BATCH_ABORTED_TAG)
    operation = aborted.payload["operation"] | {"mode": "per_item"}
    yield (
        "an aborted per_item batch",
        checks.check_batches,
        change_payload(record, aborted.id, operation=operation),
    )
    read = next(
        call for call, _ in checks.list_answers(history, "getOpenOrders") if call.result["value"]["orders"]
    )
    value = {"orders": read.result["value"]["orders"] * 2}
    extra_orders = append_call(record, replace(read, result=read.result | {"value": value}))
    yield "orders that were not undone", checks.check_batches, extra_orders

    executed_ids = {item.id for item in history.confirmations if item.receipt[0] != FAILURE_TAG}
    backdated = [
        replace(item, valid_from=0)
        if item.id in executed_ids and item.payload["operation"]["op"] == "place"
        else item
        for item in record.transactions
    ]
    yield (
        "orders that executed after a cancel",
        verdicts.check_balances,
        replace(record, transactions=backdated),
    )

    refusal = encode_failure("unauthorized_key")
    delegated = find_transaction(
        history, lambda payload, receipt: "delegation" in payload and receipt[0] != FAILURE_TAG
    )
    delegation = delegated.payload["delegation"]
    old_grant = change_payload(
        record, delegated.id, delegation=delegation | {"grantId": delegation["grantId"] - 1}
    )
    yield "an order under a revoked grant", checks.check_trade_keys, old_grant
    transfer = change_payload(record, delegated.id, operation=build_transfer_operation(delegated.signer, 1))
    yield "a transfer by a trade key", checks.check_trade_keys, transfer
    refused = find_transaction(history, lambda _, receipt: receipt == refusal)
    yield (
        "a refusal of an account's own key",
        verdicts.check_balances,
        change_payload(record, refused.id, delegation=None),
    )


def clear_deadlines(operation: Json) -> Json:
    if "items" in operation:
        return operation | {"items": [clear_deadlines(item) for item in operation["items"]]}
    return operation | {"deadline": None} if "deadline" in operation else operation


def generate_deadline_mutations(history: History) -> Iterator[Mutation]:
    transactions = [
        replace(item, payload=item.payload | {"operation": clear_deadlines(item.payload["operation"])})
        for item in history.record.transactions
    ]
    record = replace(history.record, transactions=transactions)
    yield "a deadline that was cleared", checks.check_deadlines, record
    yield "orders cancelled without a deadline", verdicts.check_balances, record


def generate_stream_mutations(history: History) -> Iterator[Mutation]:
    record, streams = history.record, checks.group_streams(history)
    for stream, calls in streams.items():
        if stream.startswith("failover") and "address" not in calls[0].parameters:
            call = next(call for call in calls[1:] if checks.list_stream_items(call))
            yield f"a gap in {stream}", checks.check_streams, substitute_call(record, call, [])
            yield (
                f"a duplicate in {stream}",
                checks.check_streams,
                substitute_call(record, call, [call, call]),
            )

    def has_events(call: Call) -> bool:
        return bool(
            call.stream
            and call.result
            and call.result.get("events", {}).get("markets", [{}])[0].get("events")
        )

    call = next(filter(has_events, record.calls))
    events = call.result["events"]
    markets = [item | {"events": encode_base64(bytes(8))} for item in events["markets"]]
    uncommitted = substitute_call(
        record, call, [replace(call, result={"events": events | {"markets": markets}})]
    )
    yield "events without a proof", verdicts.check_proofs, uncommitted
    yield "events that the chain lacks", checks.check_streams, uncommitted


def generate_exchange_mutations(history: History) -> Iterator[Mutation]:
    yield from generate_execution_mutations(history)
    yield from generate_deadline_mutations(history)
    yield from generate_stream_mutations(history)
    read = next(checks.list_answers(history, "getParameters"))[0]
    assets = [item | {"supply": str(int(item["supply"]) + 1)} for item in read.result["value"]["assets"]]
    inflated = replace(read, result=read.result | {"value": read.result["value"] | {"assets": assets}})
    yield "a supply without a mint", checks.check_parameters, append_call(history.record, inflated)
    wrong_fee = replace(read, result=read.result | {"value": read.result["value"] | {"fee": "99"}})
    yield "a fee without a change", checks.check_parameters, append_call(history.record, wrong_fee)
    wrong_deposit = replace(read, result=read.result | {"value": read.result["value"] | {"deposit": "99"}})
    yield "a deposit without a change", checks.check_parameters, append_call(history.record, wrong_deposit)
    if paid_id := next((item[1] for item in history.charges if item[2] and item[2].deposit), None):
        operation = {"op": "cancel", "market": 0, "orderId": 0}
        yield (
            "a deposit without an entry",
            checks.check_charges,
            change_payload(history.record, paid_id, operation=operation),
        )
    without_streams = [call for call in history.record.calls if not call.stream]
    yield "no streams", checks.check_exchange_coverage, replace(history.record, calls=without_streams)
