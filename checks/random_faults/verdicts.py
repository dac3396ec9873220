"""Judges a whole record, and checks that each falsification of it is reported."""

from base64 import b64decode
from collections.abc import Callable
from copy import deepcopy
from dataclasses import replace
from functools import partial

from formats import Json

from . import library_verdicts, submission_verdicts
from .chain import decode_transaction
from .judge import Judge, Recording
from .rpc_verdicts import MAX_NOTIFICATION_LAG, RpcVerdicts

WARM_UP_SECONDS = 8
Mutation = tuple[Callable[[Json], object], Callable[[Json], object]]
"""The condition of the event, and its falsification."""


def judge_events(recording: Recording) -> tuple[Judge, RpcVerdicts]:
    judge = Judge(recording)
    rpc = RpcVerdicts(judge)

    def record_signing(event: Json) -> None:
        judge.signed[event["id"]] = event, decode_transaction(b64decode(event["bytes"]))

    handlers: dict[str, Callable[[Json], None]] = {
        "signed": record_signing,
        "shown": lambda event: judge.confirmed.add_height(event["end"], event["height"]),
        "client_error": partial(judge.report_violation, "a client has raised an exception"),
        "signing_refused": partial(library_verdicts.check_signing_refusal, judge),
        "call": rpc.check_call,
        "notification": rpc.check_notification,
        "raw_update": rpc.check_update,
        "stored_block": rpc.check_stored_block,
        "funded_spend": rpc.check_funded_spend,
        "outcome": partial(library_verdicts.check_outcome, judge),
        "read": partial(library_verdicts.check_read, judge),
        "update": partial(library_verdicts.check_update, judge),
        "stream_error": partial(library_verdicts.check_read_error, judge),
        "command": partial(library_verdicts.check_command, judge),
    }
    for event in recording.events:
        judge.counts[event["kind"]] += 1
        handlers[event["kind"]](event)
    rpc.check_subscriptions()
    submission_verdicts.check_executed_transactions(judge)
    submission_verdicts.check_missing_outcomes(judge)
    submission_verdicts.check_passed_cancels(judge)
    submission_verdicts.check_fee_refusals(judge, rpc.fee_refusals)
    return judge, rpc


def judge_recording(recording: Recording) -> Judge:
    judge, chain = judge_events(recording)[0], recording.chain
    for kind, evidence in (*chain.find_block_violations(), *chain.find_execution_violations()):
        judge.report_violation(kind, evidence)
    for fault in recording.faults:
        if fault["name"] in ("unexpected_exit", "not_ready"):
            judge.report_violation(f"a node has not recovered: {fault['name']}", fault)
    for name in recording.setup["clock_offsets"]:
        if not any(event.get("client", "").startswith(name) for event in recording.events):
            judge.report_violation("a client has recorded nothing", name)
    return judge


def list_mutations(judge: Judge, rpc: RpcVerdicts) -> dict[str, Mutation]:
    def is_confirmed(event: Json) -> bool:
        return event.get("status") == "confirmed" and len(judge.outcomes[event["id"]]) == 1

    def has_result(event: Json, method: str, member: str) -> bool:
        is_honest = event.get("node") not in judge.byzantine_nodes
        return bool(is_honest and event.get("method") == method and event.get("result", {}).get(member))

    def has_value(event: Json, kind: str, topic: str) -> bool:
        return bool((event["kind"], event.get("topic")) == (kind, topic) and event.get("value"))

    def is_required_notification(event: Json) -> bool:
        if event["kind"] != "notification" or event["query"] or event["node"] in judge.byzantine_nodes:
            return False
        last_height: int = rpc.notified_heights[event["connection"]].heights[-1]
        return bool(event["result"]["height"] + MAX_NOTIFICATION_LAG < last_height)

    return {
        "an executed transaction as expired": (is_confirmed, lambda it: it.update(status="expired")),
        "a confirmation at another height": (is_confirmed, lambda it: it.update(height=it["height"] + 1)),
        "an altered receipt": (is_confirmed, lambda it: it.update(receipt={"result": "failure"})),
        "a lost transaction": (
            lambda it: it.get("status") in ("expired", "refused") and it["id"] not in judge.chain.positions,
            lambda it: it.update(status="confirmed", height=9, index=0, receipt={}),
        ),
        "an executed transaction as unknown": (
            lambda it: has_result(it, "getTransaction", "confirmation"),
            lambda it: it["result"].update(status="unknown"),
        ),
        "an altered balance": (
            lambda it: has_value(it, "read", "account"),
            lambda it: it["value"].append([9, 1, 0]),
        ),
        "a stale read": (
            lambda it: it.get("topic") == "deadline" and it.get("height"),
            lambda it: it.update(height=1, value=None),
        ),
        "an omitted stream entry": (
            lambda it: has_value(it, "update", "history"),
            lambda it: it["value"].pop(),
        ),
        "an omitted order end": (
            lambda it: has_value(it, "read", "order_history"),
            lambda it: it["value"].pop(),
        ),
        "an omitted history batch": (
            lambda it: has_result(it, "getAccountHistory", "batches"),
            lambda it: it["result"]["batches"].pop(),
        ),
        "an omitted confirmation": (
            is_required_notification,
            lambda it: it["result"].update(transactions=[]),
        ),
        "a refused signing on a healthy chain": (
            lambda it: it["kind"] == "shown" and library_verdicts.is_healthy(judge, it["end"], it["end"]),
            lambda it: it.update(kind="signing_refused", start=it["end"]),
        ),
        "a reordered session": (
            lambda it: it.get("isOrdered") and it["id"] in judge.chain.positions,
            lambda it: it.update(sequence=10**9),
        ),
    }


def run_mutations(recording: Recording) -> dict[str, bool]:
    """Returns, by mutation, whether it has added a violation. Each falsifies one event."""
    judge, rpc = judge_events(recording)
    events, baseline_count, results = recording.events, sum(map(len, judge.violations.values())), {}
    for name, (is_target, falsify_event) in list_mutations(judge, rpc).items():
        late_events = (
            item for item in enumerate(events) if item[1]["end"] > events[0]["end"] + WARM_UP_SECONDS
        )
        index, event = next(((index, deepcopy(it)) for index, it in late_events if is_target(it)), (0, None))
        if event:
            falsify_event(event)
        mutated = judge_events(
            replace(recording, events=[*events[:index], event or events[0], *events[index + 1 :]])
        )[0]
        results[name] = sum(map(len, mutated.violations.values())) > baseline_count
    return results
