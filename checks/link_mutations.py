"""The mutations for the checks of link_verdicts.py. An omission must fail the model and a client's rules."""

from collections.abc import Iterator
from dataclasses import replace

import link_verdicts as checks
import verdicts
from exchange_verdicts import check_streams, group_streams, list_stream_items
from forgery import Mutation, append_call, change_payload
from formats import Json
from history import History
from record import Call, Record, get_notification_height

OMITTED_INDEXES = {"first": 0, "middle": 1, "last": -1}


def omit_item(items: list[Json], index: int) -> list[Json]:
    return [item for other, item in enumerate(items) if other != index % len(items)]


def omit_transaction(batch: Json, index: int) -> Json:
    """The receipt proof is then wrong, but only `check_proofs` reads it, and a faulty node can rebuild it."""
    confirmation = batch["confirmations"]
    confirmation = confirmation | {"transactions": omit_item(confirmation["transactions"], index)}
    return batch | {"confirmations": confirmation, "transactions": omit_item(batch["transactions"], index)}


def generate_false_pages(history: History) -> Iterator[tuple[str, Call]]:
    pages = list(checks.list_pages(history))

    def change_page(call: Call, **members: Json) -> Call:
        return replace(call, result=call.result | members)

    for kind, has_cursor in [("a first page", False), ("a later page", True)]:
        candidates = (call for call in pages if ("cursor" in call.parameters) == has_cursor)
        call = next(
            call for call in candidates if len(call.result["batches"]) > 2 and call.result["nextCursor"]
        )
        batches = call.result["batches"]
        for name, index in OMITTED_INDEXES.items():
            yield f"{kind} without its {name} block", change_page(call, batches=omit_item(batches, index))
        yield f"{kind} with a repeated block", change_page(call, batches=[batches[0], *batches])
        yield f"{kind} in ascending order", change_page(call, batches=batches[::-1])
        yield f"{kind} as the last", change_page(call, nextCursor=None)
        yield f"{kind} with a cursor that skips entries", change_page(call, nextCursor="1:0")
        yield f"{kind} without entries", change_page(call, batches=[], nextCursor=None)
        unused_address = {"address": history.record.accounts[-1]}
        yield f"{kind} of another account", replace(call, parameters=call.parameters | unused_address)
    call = next(c for c in pages if c.result["batches"] and len(c.result["batches"][0]["transactions"]) > 2)
    newest, *older = call.result["batches"]
    for name, index in OMITTED_INDEXES.items():
        batches = [omit_transaction(newest, index), *older]
        yield f"a page without the {name} entry of a block", change_page(call, batches=batches)


def generate_false_streams(history: History, method: str) -> Iterator[tuple[str, Record]]:
    streams = [
        calls
        for calls in group_streams(history).values()
        if calls[0].method == method and "address" in calls[0].parameters
    ]

    def append_stream(calls: list[Call], parameters: Json) -> Record:
        stream = [replace(call, parameters=parameters, stream="mutation") for call in calls]
        return replace(history.record, calls=[*history.record.calls, *stream])

    calls = next(calls for calls in streams if sum(map(bool, map(list_stream_items, calls[:-1]))) > 2)
    entries, parameters = [call for call in calls[:-1] if list_stream_items(call)], calls[0].parameters
    for name, index in OMITTED_INDEXES.items():
        remaining = [call for call in calls if call is not entries[index]]
        yield f"{method} without its {name} block", append_stream(remaining, parameters)
    yield f"{method} with a repeated block", append_stream([entries[0]] * 2, parameters)

    calls = next(calls for calls in streams if "idle" in calls[-1].result and list_stream_items(calls[0]))
    yield f"{method} with an idle proof for its entries", append_stream(calls[-1:], calls[0].parameters)
    yield f"{method} with a repeated idle proof", append_stream([*calls, calls[-1]], calls[0].parameters)

    call = max((call for calls in streams for call in calls), key=lambda call: len(list_stream_items(call)))
    parameters = call.parameters | {"fromHeight": get_notification_height(call.result)}
    for name, index in OMITTED_INDEXES.items():
        if "account" in call.result:
            result = {"account": omit_transaction(call.result["account"], index)}
        else:
            events = call.result["events"]
            result = {"events": events | {"markets": omit_item(events["markets"], index)}}
        incomplete = append_stream([replace(call, result=result)], parameters)
        yield f"{method} without the {name} entry of a block", incomplete


def generate_link_mutations(history: History) -> Iterator[Mutation]:
    record = history.record
    for name, call in generate_false_pages(history):
        yield f"{name}, for a client", checks.check_omissions, append_call(record, call)
        yield f"{name}, for the model", checks.check_history, append_call(record, call)
    for method in ["subscribeAccount", "subscribeFills"] if record.traders else ["subscribeAccount"]:
        for name, mutated in generate_false_streams(history, method):
            yield f"{name}, for a client", checks.check_omissions, mutated
            yield f"{name}, for the model", check_streams, mutated

    payment = next(item for item in history.confirmations if item.links[1] and item.links[1].previous[0])
    operation = history.transactions[payment.id].payload["operation"]
    recipient = next(address for address in record.accounts if address != operation["to"])
    redirected = change_payload(record, payment.id, operation=operation | {"to": recipient})
    yield "a payment in the history of another account", checks.check_links, redirected
    first_pages = [call for call in checks.list_pages(history) if "heads" in call.result]
    old_page, page = first_pages[0], first_pages[-1]
    old_heads = page.result["heads"] | {"proof": old_page.result["heads"]["proof"]}
    outdated = replace(page, result=page.result | {"heads": old_heads})
    yield "heads with the proof of another height", verdicts.check_proofs, append_call(record, outdated)
    refusal = replace(page, parameters=page.parameters | {"cursor": f"{max(history.blocks)}:0"}, result=None)
    refusal = replace(refusal, error="HistoryPruned", sent_at=record.healed_at + 1)
    yield "a stored page as pruned", checks.check_history, append_call(record, refusal)
    stale_page = replace(old_page, parameters=old_page.parameters | {"minHeight": page.result["height"]})
    yield "a first page below minHeight", verdicts.check_reads, append_call(record, stale_page)
    without_replays = [call for call in record.calls if not call.stream or "idle" not in (call.result or {})]
    yield "no idle proofs", checks.check_link_coverage, replace(record, calls=without_replays)
