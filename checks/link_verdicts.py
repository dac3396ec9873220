"""The checks of account links and account history (docs/formats.md). Each yields its violations."""

from collections import Counter, defaultdict
from collections.abc import Iterator

import links
from exchange_verdicts import MIN_CASE_COUNT, check_streams, group_streams, list_positions
from formats import InvalidAnswerError
from history import History, describe_call
from links import Position, parse_cursor
from record import Call, get_notification_height


def list_pages(history: History) -> Iterator[Call]:
    return (call for call in history.record.calls if call.method == "getAccountHistory" and call.result)


def check_links(history: History) -> Iterator[str]:
    """Each certified link and head is that of the model. `check_streams` compares the links of fills."""
    for item in history.confirmations:
        if history.own_positions.get(item.id) == item.position:
            # The load may use the funding account too, so its history is not modelled.
            start = int(history.transactions[item.id].is_funding)
            actual, expected = item.links[start:], history.replay.build_links(item.id, item.position)[start:]
            if actual != expected or (start and item.links[0] is None):
                yield f"{describe_call(item.call)}: {item.position} has {item.links}, expected {expected}"
    for call, height, heads in history.heads:
        expected_heads = history.replay.get_heads(call.parameters["address"], height)
        if height in history.blocks and heads != expected_heads:
            yield f"{describe_call(call)}: {heads} at height {height}, expected {expected_heads}"


def verify_notification(history: History, call: Call, next_height: int) -> None:
    address = call.parameters["address"]
    if "idle" in call.result:
        heads = history.verify_heads(address, call.result["idle"])
        head = heads.history if call.method == "subscribeAccount" else heads.fills
        links.verify_idle(next_height, call.result["idle"]["height"], head)
    elif call.method == "subscribeAccount":
        links.verify_stream_entries(next_height, links.list_history_entries(address, call.result["account"]))
    else:
        links.verify_stream_entries(next_height, links.list_fill_entries(address, call.result["events"]))


def verify_page(history: History, call: Call) -> None:
    address, cursor = call.parameters["address"], call.parameters.get("cursor")
    newest = parse_cursor(cursor) if cursor else history.verify_heads(address, call.result["heads"]).history
    links.verify_page(address, newest, call.result)


def check_omissions(history: History) -> Iterator[str]:
    """Each page and each stream of an account passes the rules of a client, which has no model."""
    notifications: list[tuple[Call, int | None]] = [(call, None) for call in list_pages(history)]
    for calls in group_streams(history).values():
        if "address" in calls[0].parameters:
            heights = (get_notification_height(call.result) + 1 for call in calls)
            notifications += zip(calls, [calls[0].parameters["fromHeight"], *heights], strict=False)
    for call, next_height in notifications:
        try:
            if next_height is None:
                verify_page(history, call)
            else:
                verify_notification(history, call, next_height)
        except (InvalidAnswerError, LookupError) as error:
            yield f"{describe_call(call)} {call.parameters}: {error!r}"


def get_newest_position(history: History, call: Call) -> Position:
    """Returns the entry of the model with which the page of `call` must start."""
    if "cursor" in call.parameters:
        return parse_cursor(call.parameters["cursor"])
    height = call.result["heads"]["height"] if call.result else call.parameters["minHeight"]
    return history.replay.get_heads(call.parameters["address"], height).history


def check_history(history: History) -> Iterator[str]:
    """A page has the entries of the model. After the last fault, a node refuses only what it lacks."""
    record = history.record
    for call in list_pages(history):
        newest = get_newest_position(history, call)
        remaining = [item for item in history.replay.entries[call.parameters["address"]] if item <= newest]
        actual = [position for batch in call.result["batches"] for position in list_positions(batch)[::-1]]
        count = max(1, min(len(actual), call.parameters["limit"]))
        expected, following = remaining[::-1][:count], remaining[::-1][count : count + 1]
        if actual != expected or [parse_cursor(call.result["nextCursor"])] != (following or [links.NO_ENTRY]):
            difference = sorted(set(actual) ^ set(expected))[:5] or call.result["nextCursor"]
            yield f"{describe_call(call)} {call.parameters}: the page is wrong at {difference}"
    stored_heights: dict[int, int] = defaultdict(int)
    for call in record.calls:
        if call.method == "getStatus" and call.result:
            stored_heights[call.node] = call.result["earliestHeight"]
    for call in record.calls:
        if call.method == "getAccountHistory" and call.error and call.sent_at > record.healed_at:
            stored_height = max(stored_heights[call.node], record.get_restored_height(call.node) + 1)
            is_pruned = 0 < get_newest_position(history, call)[0] < stored_height
            if call.error != "HistoryPruned" or not is_pruned:
                yield f"{describe_call(call)} {call.parameters}: {call.error} after the last fault"


def check_link_coverage(history: History) -> Iterator[str]:
    """A record without the cases that the other checks are for must not pass."""
    record, cases = history.record, Counter[str]()

    def count_case(name: str, call: Call, is_match: bool) -> None:
        has_index = call.node in record.index_nodes
        cases[f"{name} {'with' if has_index else 'without'} the index"] += is_match

    for call in list_pages(history):
        count_case("pages of several blocks", call, len(call.result["batches"]) > 1)
    for stream, calls in group_streams(history).items():
        if stream.startswith("replay") and "address" in calls[0].parameters:
            count_case(f"replays of {calls[0].method}", calls[0], "idle" not in calls[0].result)
            count_case("idle proofs", calls[-1], "idle" in calls[-1].result)
    if not cases:
        yield "no pages and no replays"
    yield from (f"only {count} {name}" for name, count in cases.items() if count < MIN_CASE_COUNT)


LINK_CHECKS = [check_links, check_omissions, check_history, check_streams, check_link_coverage]
