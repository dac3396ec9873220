"""Falsifies a record with each violation of the rule of client sessions."""

from collections.abc import Iterator
from dataclasses import replace

import verdicts
from block_bodies import SessionEntry, encode_session_entries
from forgery import Mutation, append_call, forge_block
from history import History
from record import Record, Transaction
from session_verdicts import (
    build_entry,
    check_session_coverage,
    check_session_floors,
    check_signing_order,
    list_session_transactions,
)
from transactions import MAX_WINDOW_MICROSECONDS, SKIP_PAYLOAD


def generate_session_mutations(history: History) -> Iterator[Mutation]:
    record, height = history.record, max(history.blocks)
    block_time = history.blocks[height][0].time
    template = next(item for _, item in list_session_transactions(history) if not item.is_skip)
    template = replace(template, nonce=template.nonce ^ 1, expires_at=block_time + 1)
    first = replace(template, id="01" * 32, valid_from=block_time - 2, after=0, signed_at=1)
    second = replace(template, id="02" * 32, valid_from=block_time - 1, after=first.valid_from, signed_at=2)
    skip = replace(first, id="03" * 32, payload=SKIP_PAYLOAD, signed_at=3)

    def certify_transactions(transactions: list[Transaction]) -> Record:
        block = forge_block(history, height, [item.id for item in transactions])
        return append_call(replace(record, transactions=[*record.transactions, *transactions]), block)

    def replace_load(entries: list[SessionEntry]) -> Record:
        empty_bodies = [(earlier, "") for earlier in range(record.first_height, height)]
        return replace(record, session_entries=[*empty_bodies, (height, encode_session_entries(entries))])

    # Without this control, a check that rejects every forged block would report all mutations.
    oldest_successor = replace(second, after=block_time - MAX_WINDOW_MICROSECONDS)
    for transactions in [first, second], [skip, second], [oldest_successor]:
        valid_history = history.apply_mutation(certify_transactions(transactions))
        violations = [*check_session_floors(valid_history), *check_signing_order(valid_history)]
        assert not violations, f"a valid session is reported: {violations}"

    overtaken = [replace(second, after=0), first]
    for name, transactions in {
        "a successor without its predecessor": [second],
        "a successor whose predecessor may still be valid": [
            replace(second, after=block_time - MAX_WINDOW_MICROSECONDS + 1)
        ],
        "a superseded transaction": overtaken,
        "a transaction after its skip": [skip, first],
        "a skip of an executed transaction": [first, skip],
        "an expired transaction of a session": [replace(first, expires_at=block_time)],
    }.items():
        yield name, check_session_floors, certify_transactions(transactions)
        yield f"{name}, in the load", check_session_floors, replace_load(list(map(build_entry, transactions)))
    yield "a session out of signing order", check_signing_order, certify_transactions(overtaken)
    yield "a repeated transaction of a session", verdicts.check_uniqueness, certify_transactions([first] * 2)
    independent = [replace(item, after=None) for item in record.transactions]
    yield "a record without sessions", check_session_coverage, replace(record, transactions=independent)
