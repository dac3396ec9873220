"""The checks of market rules, order status and allowances (docs/exchange.md). Each yields its violations."""

from base64 import b64decode
from collections import Counter
from collections.abc import Iterator
from itertools import groupby

from exchange_model import encode_failure
from exchange_verdicts import MIN_CASE_COUNT, list_answers
from history import History, describe_call
from links import SUCCESS_TAG
from market_model import END_REASONS, STATUSES, Allowance, FillFees, MarketRules, OrderEnd, parse_order_ends
from record import Call


def has_market_rules(history: History) -> bool:
    return any(change.settings.rules for change in history.changes)


def check_market_rules(history: History) -> Iterator[str]:
    """Each market has the rules of the committed changes. `check_balances` compares their effects."""
    for call, state in list_answers(history, "getParameters"):
        for item in call.result["value"]["markets"]:
            actual = MarketRules(
                int(item["priceScale"]), item["makerFeePpm"], item["takerFeePpm"], item["status"]
            )
            if actual != (expected := state.get_rules(item["market"])):
                yield f"{describe_call(call)}: market {item['market']} has {actual}, expected {expected}"


def check_orders(history: History) -> Iterator[str]:
    """`getOrder` returns an order exactly while it is open."""
    for call, state in list_answers(history, "getOrder"):
        order = state.orders.get((call.parameters["address"], int(call.parameters["orderId"])))
        expected = order and [order.market, order.side, str(order.price), str(order.quantity)]
        item = call.result["value"]["order"]
        if (actual := item and [item[name] for name in ("market", "side", "price", "quantity")]) != expected:
            yield f"{describe_call(call)} {call.parameters}: {actual}, expected {expected}"


def check_allowances(history: History) -> Iterator[str]:
    """Each allowance has the limit, the fees and the deposits of the model."""
    for call, state in list_answers(history, "getAllowance"):
        item = call.result["value"]["allowance"]
        actual = item and Allowance(*(int(item[name]) for name in Allowance._fields))
        if actual != (
            expected := state.allowances.get((call.parameters["sponsor"], call.parameters["address"]))
        ):
            yield f"{describe_call(call)} {call.parameters}: {actual}, expected {expected}"


def list_order_ends(history: History) -> Iterator[tuple[Call, int, list[OrderEnd]]]:
    """Yields the market and the proven ends of each notification."""
    for call in history.record.calls:
        if call.parameters.get("orderEnds") and call.result and "events" in call.result:
            for item in call.result["events"]["markets"]:
                encoding = b64decode(item["orderEnds"]["ends"]["events"])
                yield call, item["market"], parse_order_ends(item["market"], encoding)


def group_ends(ends: list[OrderEnd]) -> list[list[OrderEnd]]:
    """The model leaves open the order of consecutive ends with the same owner and reason."""
    return [sorted(group) for _, group in groupby(ends, lambda end: (end.owner, end.reason))]


def check_order_ends(history: History) -> Iterator[str]:
    """Each block states the order ends of the model. `check_streams` finds an omitted block."""
    for call, market, actual in list_order_ends(history):
        height = call.result["events"]["height"]
        expected = [end for end in history.replay.get_block_state(height).order_ends if end.market == market]
        if group_ends(actual) != group_ends(expected):
            yield f"{describe_call(call)}: height {height} has {actual}, expected {expected}"


def check_market_coverage(history: History) -> Iterator[str]:
    """A record without the cases that the other checks are for must not pass."""
    cases, states = Counter[str](), history.replay.states
    for index, name in enumerate(FillFees._fields):
        cases[f"trades with a {name}"] = sum(it.fees[index] > 0 for state in states for it in state.trades)
    cases["scaled trades"] = sum(
        state.get_rules(it.market).price_scale > 1 for state in states for it in state.trades
    )
    for transaction_id, receipt in history.replay.receipts.items():
        for reason in [
            "not_filled",
            "insufficient_deposit",
            *(f"market_{status}" for status in STATUSES[1:]),
        ]:
            cases[f"failures with {reason}"] += receipt == encode_failure(reason)
        operation = history.transactions[transaction_id].payload["operation"]
        cases["sponsored transactions"] += history.replay.parties[transaction_id][2] is not None
        cases["filled fok orders"] += operation.get("timeInForce") == "fok" and receipt[0] == SUCCESS_TAG
    cases["reads of an open order"] = sum(
        bool(call.result["value"]["order"]) for call, _ in list_answers(history, "getOrder")
    )
    yield from (f"only {count} {name}" for name, count in cases.items() if count < MIN_CASE_COUNT)
    reasons = {end.reason for _, _, ends in list_order_ends(history) for end in ends}
    # Only a new order ID, which the latest rules refuse, ends an order as replaced.
    yield from (f"no order ended as {it}" for it in END_REASONS if it not in {*reasons, "replaced"})


MARKET_CHECKS = [check_market_rules, check_orders, check_allowances, check_order_ends, check_market_coverage]
"""For the records with `has_market_rules`."""
