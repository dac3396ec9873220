"""The checks of docs/exchange.md, docs/streams.md and docs/validators.md. Each yields its violations."""

from base64 import b64decode
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from itertools import pairwise

import exchange_model as model
from charges import Charges
from cluster import GENESIS_BALANCE, OWN_MARKETS
from formats import Json, parse_block_interval
from history import History, describe_call
from links import BATCH_ABORTED_TAG, BATCH_TAG, Position
from record import Call, Transaction, get_notification_height
from transactions import ORDER_OPERATIONS

MIN_CASE_COUNT = 5
MAX_DEPENDENT_COUNT = 16
"""The consecutive skips and unpaid removals that one fee covers."""
MAX_FINAL_STREAM_LAG = 10.0
"""Seconds by which a stream that fails over may be behind when the clients stop."""


def compare_receipts(history: History, is_selected: Callable[[Transaction], bool]) -> Iterator[str]:
    for item in history.confirmations:
        transaction, expected = history.transactions.get(item.id), history.replay.receipts.get(item.id, b"")
        if transaction and is_selected(transaction) and item.receipt != expected:
            difference = f"receipt {item.receipt.hex()}, expected {expected.hex()}"
            yield f"{describe_call(item.call)}: {transaction.payload} at {item.position} has {difference}"


def list_answers(history: History, method: str) -> Iterator[tuple[Call, model.State]]:
    for call in history.record.calls:
        if call.method == method and call.result and call.result["height"] in history.blocks:
            yield call, history.replay.get_state(call.result["height"])


def check_batches(history: History) -> Iterator[str]:
    """The receipts of batches, and the open orders that they leave, are those of the model."""
    yield from compare_receipts(history, lambda item: item.payload["operation"]["op"] == "batch")
    for call, state in list_answers(history, "getOpenOrders"):
        orders = [order for order in state.orders.values() if order.owner == call.parameters["address"]]
        expected = sorted(
            (item.order_id, item.market, item.side, item.price, item.quantity) for item in orders
        )
        actual = [
            (int(item["orderId"]), item["market"], item["side"], int(item["price"]), int(item["quantity"]))
            for item in call.result["value"]["orders"]
        ]
        if actual != expected:
            yield f"{describe_call(call)}: open orders {actual}, expected {expected}"


def is_forbidden_delegation(transaction: Transaction) -> bool:
    operation = transaction.payload["operation"]
    names = {item["op"] for item in operation.get("items", [operation])}
    return "delegation" in transaction.payload and not names <= ORDER_OPERATIONS


def check_trade_keys(history: History) -> Iterator[str]:
    """A key trades only under its current grant, and never transfers, grants or revokes."""
    yield from compare_receipts(
        history, lambda item: "delegation" in item.payload or "key" in item.payload["operation"]
    )
    for call, state in list_answers(history, "getTradeKeys"):
        address = call.parameters["address"]
        expected = {key: grant_id for (account, key), grant_id in state.grants.items() if account == address}
        actual = {item["key"]: int(item["grantId"]) for item in call.result["value"]["keys"]}
        if actual != expected:
            yield f"{describe_call(call)}: trade keys {actual}, expected {expected}"


def check_deadlines(history: History) -> Iterator[str]:
    """Each deadline is that of the model. `check_balances` and `check_batches` compare its effects."""
    for call, state in list_answers(history, "getCancelDeadline"):
        actual, expected = call.result["value"]["deadline"], state.deadlines.get(call.parameters["address"])
        if actual != expected:
            yield f"{describe_call(call)}: deadline {actual}, expected {expected}"


def check_parameters(history: History) -> Iterator[str]:
    """The parameters are those of the committed changes, and each supply follows the mints and burns."""
    for call, state in list_answers(history, "getParameters"):
        value, height = call.result["value"], call.result["height"]
        assets = {
            item["asset"]: (item["symbol"], item["decimals"], item["issuer"]) for item in value["assets"]
        }
        markets = {item["market"]: (int(item["tickSize"]), int(item["lotSize"])) for item in value["markets"]}
        supplies = [int(value["assets"][market + 1]["supply"]) for market in OWN_MARKETS]
        intervals = [item.settings.block_interval_us for item in history.changes if item.height <= height]
        expected = (
            dict.fromkeys(range(OWN_MARKETS[-1] + 2), ("", 0, None)) | state.assets,
            dict.fromkeys(range(OWN_MARKETS[-1] + 1), (1, 1)) | state.markets,
            [GENESIS_BALANCE + state.minted[market + 1] for market in OWN_MARKETS],
            [parse_block_interval(history.record.genesis), *filter(None, intervals)][-1],
            (state.fee, state.fee_account or value["feeAccount"], state.deposit),
        )
        fee = int(value["fee"]), value["feeAccount"], int(value["deposit"])
        if (actual := (assets, markets, supplies, value["blockIntervalUs"], fee)) != expected:
            yield f"{describe_call(call)}: parameters {actual}, expected {expected}"


def check_fees(history: History) -> Iterator[str]:
    """Honest proposers include an unpaid transaction only as a removal before a paying successor.

    `check_balances` compares the amounts.
    """
    if history.record.liars:
        return
    # By height, session and `after`: the dependents from the successor up to the paying transaction.
    dependent_counts: dict[tuple[int, str, int, int | None], int] = {}
    for transaction_id, position in reversed(history.own_positions.items()):
        item, count = history.transactions[transaction_id], 0
        session = position[0], item.signer, item.nonce
        is_unpaid = history.replay.receipts[transaction_id] == model.encode_failure("insufficient_fee")
        if is_unpaid or item.is_skip:
            count = dependent_counts.get((*session, item.valid_from), MAX_DEPENDENT_COUNT) + 1
        if is_unpaid and (count > MAX_DEPENDENT_COUNT or not model.is_removal(item.payload["operation"])):
            yield f"{transaction_id} at {position} cannot pay its fee"
        dependent_counts[*session, item.after] = count


def check_charges(history: History) -> Iterator[str]:
    """Each history entry has the fee, the deposit and the refund of the model."""
    for call, transaction_id, actual in history.charges:
        if transaction_id in history.replay.charges:
            sender, _, sponsor = history.replay.parties[transaction_id]
            expected = {
                sender: Charges(refund=history.replay.sponsored_account_refunds[transaction_id]),
                sponsor or sender: history.replay.charges[transaction_id],
            }.get(call.parameters["address"], Charges())
            if actual != expected:
                yield f"{describe_call(call)}: {transaction_id} has {actual}, expected {expected}"


def list_positions(batch: Json) -> list[Position]:
    confirmation = batch["confirmations"]
    return [(confirmation["height"], item["index"]) for item in confirmation["transactions"]]


def list_stream_items(call: Call) -> list[tuple[int, Json]]:
    """Returns the heights and the contents that a notification delivers."""
    height = get_notification_height(call.result)
    if "account" in call.result:
        return list(list_positions(call.result["account"]))
    if "events" in call.result:
        return [
            (height, (item["market"], b64decode(item["events"]))) for item in call.result["events"]["markets"]
        ]
    return [(height, None)] if call.method == "subscribeBlocks" else []


def list_expected_items(history: History, call: Call, heights: range) -> list[tuple[int, Json]]:
    replay, address = history.replay, call.parameters.get("address")
    if call.method == "subscribeBlocks":
        return [(height, None) for height in heights]
    if call.method == "subscribeAccount":
        return [position for position in replay.entries[address] if position[0] in heights]

    def list_markets(height: int) -> list[int]:
        markets = {
            market for market, trader in replay.get_block_state(height).list_traders() if trader == address
        }
        return sorted(markets) if address else [call.parameters["market"]]

    return [
        (height, (market, replay.build_events(height, market)))
        for height in heights
        for market in list_markets(height)
    ]


def compare_snapshot(history: History, call: Call) -> Iterator[str]:
    snapshot = call.result["snapshot"]
    levels = history.replay.get_state(snapshot["height"]).list_levels(call.parameters["market"])
    expected = [(*key, *levels[key]) for key in model.sort_levels(levels)]
    actual = [
        (side, int(level["price"]), int(level["quantity"]), level["orderCount"])
        for side, name in [("buy", "bids"), ("sell", "asks")]
        for level in snapshot["value"][name]
    ]
    if actual != expected:
        yield f"{describe_call(call)}: book {actual}, expected {expected}"


def group_streams(history: History) -> dict[str, list[Call]]:
    streams = defaultdict(list)
    for call in history.record.calls:
        if call.stream and call.result:
            streams[call.stream].append(call)
    return streams


def check_streams(history: History) -> Iterator[str]:
    """Across nodes, a stream delivers the data of the chain, with no gap, duplicate or addition."""
    for stream, calls in group_streams(history).items():
        heights = [get_notification_height(call.result) for call in calls]
        for call, (previous, height) in zip(calls[1:], pairwise(heights), strict=True):
            if height <= previous:
                yield f"{describe_call(call)}: {stream} has height {height} after {previous}"
        if "snapshot" in calls[0].result:
            yield from compare_snapshot(history, calls[0])
        covered_heights = range(calls[0].parameters.get("fromHeight", heights[0] + 1), heights[-1] + 1)
        expected = list_expected_items(history, calls[0], covered_heights)
        actual = [item for call in calls for item in list_stream_items(call)]
        if actual != expected:
            wrong_heights = sorted({height for height, _ in set(actual) ^ set(expected)})
            yield f"{stream} ({calls[0].method}) differs from the chain at heights {wrong_heights[:5]}"


def check_validator_sets(history: History) -> Iterator[str]:
    """Each epoch ends once, in the committed chain, with a change that a quorum of its set approved.

    `check_proofs` rejects a certificate of any other set than that of its height.
    """
    for call, proof in history.change_proofs:
        epoch = proof.next_committee.epoch - 1
        if proof != history.changes[epoch]:
            yield f"{describe_call(call)}: a second change of epoch {epoch}"
        if proof.change.hex() not in history.record.approved_changes:
            yield f"{describe_call(call)}: the change of epoch {epoch} was not approved by a quorum"
        if proof.height not in history.blocks or history.blocks[proof.height][0].block_id != proof.block_id:
            yield f"{describe_call(call)}: the change at height {proof.height} is not in the chain"
    for call in history.record.calls:
        is_final_read = call.method == "getValidatorChanges" and call.sent_at > history.record.healed_at
        if is_final_read and call.result and len(call.result["proofs"]) != len(history.changes):
            yield f"{describe_call(call)}: {len(call.result['proofs'])} of {len(history.changes)} proofs"


def check_exchange_coverage(history: History) -> Iterator[str]:
    """A record without the cases that the other checks are for must not pass."""
    cases: Counter[str] = Counter()
    for transaction_id, receipt in {item.id: item.receipt for item in history.confirmations}.items():
        is_unauthorized = receipt == model.encode_failure("unauthorized_key")
        is_delegated = "delegation" in history.transactions[transaction_id].payload
        cases["refused trade keys"] += is_unauthorized
        cases["accepted trade keys"] += is_delegated and not is_unauthorized
        cases["executed batches"] += receipt[0] == BATCH_TAG
        cases["batches undone"] += receipt[0] == BATCH_ABORTED_TAG and receipt[1] > 0
        is_order = history.transactions[transaction_id].payload["operation"]["op"] == "place"
        cases["voided orders"] += is_order and receipt == model.encode_failure("order_voided")
    cases["forbidden delegations"] = sum(map(is_forbidden_delegation, history.record.transactions))
    cases["orders cancelled at a deadline"] = history.replay.expired_order_count
    if history.replay.states[-1].assets:
        cases["supply changes"] = sum(
            old.minted != new.minted for old, new in pairwise(history.replay.states)
        )
    for fee, account in {(state.fee, state.fee_account) for state in history.replay.states if state.fee}:
        cases[f"reads of the fee account at fee {fee}"] = sum(
            call.parameters["address"] == account and state.fee == fee
            for call, state in list_answers(history, "getAccount")
        )
    if history.replay.states[-1].deposit:
        for index, name in enumerate(Charges._fields):
            cases[f"entries with a {name}"] = sum(
                bool(item and item[index]) for _, _, item in history.charges
            )
    cases["trades"] = sum(len(state.trades) for state in history.replay.states)
    streams = group_streams(history)
    cases["book snapshots"] = sum("snapshot" in calls[0].result for calls in streams.values())
    cases["streams that failed over and kept up"] = sum(
        len({call.node for call in calls}) > 1
        and get_notification_height(calls[-1].result) + history.record.count_blocks(MAX_FINAL_STREAM_LAG)
        >= history.get_height_at_healing()
        for calls in streams.values()
    )
    yield from (f"only {count} {name}" for name, count in cases.items() if count < MIN_CASE_COUNT)


EXCHANGE_CHECKS = [
    check_batches,
    check_trade_keys,
    check_deadlines,
    check_parameters,
    check_fees,
    check_charges,
    check_exchange_coverage,
]
"""For the records that have traders."""
