"""The mutations for the checks of market_verdicts.py."""

from collections.abc import Iterator
from copy import deepcopy
from dataclasses import replace

import market_verdicts as checks
import verdicts
from exchange_verdicts import list_answers
from forgery import Mutation, append_call
from history import History


def generate_market_mutations(history: History) -> Iterator[Mutation]:
    record = history.record
    call = deepcopy(next(list_answers(history, "getParameters"))[0])
    call.result["value"]["markets"][-1]["takerFeePpm"] += 1
    yield "a trading fee without a change", checks.check_market_rules, append_call(record, call)
    call = deepcopy(next(it for it, _ in list_answers(history, "getOrder") if it.result["value"]["order"]))
    call.result["value"]["order"] = None
    yield "an open order denied", checks.check_orders, append_call(record, call)
    call = deepcopy(
        next(it for it, _ in list_answers(history, "getAllowance") if it.result["value"]["allowance"])
    )
    call.result["value"]["allowance"]["fees"] += "1"
    yield "fees that no sponsor has paid", checks.check_allowances, append_call(record, call)
    call = deepcopy(next(it for it, _, ends in checks.list_order_ends(history) if ends))
    for item in call.result["events"]["markets"]:
        item["orderEnds"]["ends"]["events"] = ""
    yield "order ends omitted", checks.check_order_ends, append_call(record, call)
    yield "order ends without a proof", verdicts.check_proofs, append_call(record, call)
    without_streams = [call for call in record.calls if not call.stream]
    yield "no order ends", checks.check_market_coverage, replace(record, calls=without_streams)
