"""Judges what the Python and TypeScript packages and the command line have returned."""

import csv
import io
import json
from itertools import pairwise

from formats import Json

from .chain import normalize_value, parse_charges
from .judge import Judge

FIRST_SUBMISSION_MODES = "first", "delayed", "scheduled"
UNAVAILABILITY_ERRORS = (
    "NodeBehind",
    "HistoryPruned",
    "NoResponse",
    "Unreachable",
    "ChainStalled",
    "RateLimited",
)
RECOVERY_SECONDS, MAX_BLOCK_GAP_SECONDS = 2, 1
ROUTINE_EVENTS = ("start",)
"""The entries of `Judge.faults` that a cluster without faults has too."""


def convert_entry(entry: Json) -> Json:
    return [int(entry["height"]), int(entry["index"]), entry["id"], *parse_charges(entry)]


def check_outcome(judge: Judge, event: Json) -> None:
    status, key = event["status"], event["id"]
    judge.counts[f"{event['client'].partition('-')[0]} {event['mode']} {status}"] += 1
    judge.outcomes[key].append(event)
    if status == "confirmed":
        judge.check_confirmation(event, key, event["height"], event["index"], event["receipt"])
        judge.shown[event["client"]].add_height(event["end"], event["height"])
    elif status == "expired" and key in judge.chain.positions:
        judge.report_violation("an expired transaction has executed", event, judge.chain.positions[key])
    elif status == "refused" and event["mode"] not in FIRST_SUBMISSION_MODES:
        judge.report_violation("a resubmission is refused", event)


def check_update(judge: Judge, event: Json) -> None:
    judge.check_update(event, event["height"], event["value"])
    judge.shown[event["client"]].add_height(event["end"], event["height"])


def check_read_error(judge: Judge, event: Json) -> None:
    name = event["error"].partition(":")[0]
    judge.counts[f"{event['client'].partition('-')[0]} {event['kind']} {name}"] += 1
    has_damage = any(it["name"] == "damage" and it["time"] < event["end"] for it in judge.faults)
    if judge.trusts_claims and not name.startswith(UNAVAILABILITY_ERRORS + ("InternalError",) * has_damage):
        judge.report_violation("a read has failed with an unexpected error", event)


def is_healthy(judge: Judge, start: float, end: float) -> bool:
    """Whether no fault or gap between blocks occurred from `RECOVERY_SECONDS` before `start` to `end`."""
    start -= RECOVERY_SECONDS
    faults = [it for it in judge.faults if it["time"] <= end and it["name"] not in ROUTINE_EVENTS]
    if faults and (faults[-1]["name"] != "recovered" or faults[-1]["time"] > start):
        return False
    times = [start, *(time / 1e6 for time in judge.chain.times if start < time / 1e6 < end), end]
    return all(later - earlier < MAX_BLOCK_GAP_SECONDS for earlier, later in pairwise(times))


def check_signing_refusal(judge: Judge, event: Json) -> None:
    if not judge.falsifies_answers and is_healthy(judge, event["start"], event["end"]):
        judge.report_violation("a signing is refused on a healthy chain", event)


def check_details(judge: Judge, event: Json) -> None:
    key, value, chain = event["id"], event["value"], judge.chain
    if not isinstance(value, str):
        outcome = chain.outcomes.get(key)
        expected = outcome and [
            *chain.positions[key],
            outcome["payer"],
            *parse_charges(outcome),
            chain.receipts[key],
        ]
        judge.require_equal(
            "the details of a transaction differ", [*value[:-1], normalize_value(value[-1])], expected, event
        )
    elif key in chain.positions and judge.trusts_claims:
        judge.report_violation("a committed transaction is not confirmed", event, chain.positions[key])


def check_history(judge: Judge, event: Json) -> None:
    positions = [item[:2] for item in event["value"]]
    judge.require_equal("a history is not newest first", positions, sorted(positions, reverse=True), event)
    # TypeScript records the end of the range as its height.
    if event["client"].startswith("python") and event["height"] < event["minHeight"]:
        judge.report_violation("a history is below a height that its client was shown", event)
    expected = judge.chain.list_items(
        event["topic"], event["subject"], judge.chain.resolve_range(event, event["height"])
    )
    judge.require_equal(f"a {event['topic']} differs", sorted(event["value"]), expected, event)


def check_read(judge: Judge, event: Json) -> None:
    if "error" in event:
        check_read_error(judge, event)
    elif event["topic"] == "details":
        check_details(judge, event)
    elif "history" in event["topic"]:
        check_history(judge, event)
    elif event["topic"] == "height_at_time":
        height = judge.chain.find_height(event["time"])
        if not min(height, event["minHeight"]) <= event["value"] <= height:
            judge.report_violation("the height at a time is wrong", event, height)
    else:
        shown = judge.shown[event["client"]]
        judge.check_state(event, event["topic"], event, event["height"], event["value"])
        if event["height"] < max(event["minHeight"], shown.get_height(event["start"])):
            judge.report_violation("a read is below a height that its client was shown", event)
        shown.add_height(event["end"], event["height"])


def check_transaction_output(judge: Judge, event: Json, output: Json) -> None:
    if output["status"] == "confirmed":
        judge.check_confirmation(event, output["id"], output["height"], output["index"], output["receipt"])
        receipts = [output["receipt"], *output["receipt"].get("results", [])]
        has_failed = any(it["result"] in ("failure", "batch_aborted") for it in receipts)
        judge.require_equal("an exit code is wrong", event["exitCode"] != 0, has_failed, event)
    elif (
        output["id"] in judge.chain.positions
        and output["status"] in ["expired"] + ["refused"] * judge.trusts_claims
    ):
        judge.report_violation(f"a command reports an executed transaction as {output['status']}", event)


def check_command(judge: Judge, event: Json) -> None:
    query, name, text = event["query"], event["arguments"][0], event["output"]
    judge.counts[f"cli {name} {query.get('topic', 'submission')} exit {event['exitCode']}"] += 1
    if "time cannot be verified" in event["stderr"]:
        check_signing_refusal(judge, event)
    if name == "watch":
        for update in map(json.loads, text.split("\n")[:-1]):
            judge.check_update(query, update["height"], list(map(convert_entry, update["entries"])))
    elif "--csv" in event["arguments"]:
        if event["exitCode"] == 0:
            rows = list(map(convert_entry, csv.DictReader(io.StringIO(text))))
            expected = judge.chain.list_history(
                query["subject"], judge.chain.resolve_range(query, judge.chain.height)
            )
            judge.require_equal("an export differs", rows[::-1], expected, event)
    elif text:
        output, shown = json.loads(text), judge.shown[event["client"]]
        if name == "tx":
            check_transaction_output(judge, event, output)
        else:
            rows = [[it["asset"], int(it["free"]), int(it["held"])] for it in output["balances"]]
            judge.check_state(event, "account", query, output["height"], rows)
            if output["height"] < shown.get_height(event["start"]):
                judge.report_violation("a read is below the height of an earlier command", event)
        shown.add_height(event["end"], output.get("height") or 0)
