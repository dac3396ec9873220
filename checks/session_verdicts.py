"""The checks of client sessions (docs/formats.md). Each yields its violations."""

from bisect import bisect
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping

from block_bodies import SessionEntry, decode_session_entries
from exchange_verdicts import MIN_CASE_COUNT
from formats import decode_address
from history import History
from record import Transaction
from transactions import MAX_WINDOW_MICROSECONDS


def list_session_transactions(history: History) -> Iterator[tuple[int, Transaction]]:
    """Yields the own version 2 transactions of the chain with their heights, in execution order."""
    for transaction_id, (height, _) in history.own_positions.items():
        if (transaction := history.transactions[transaction_id]).after is not None:
            yield height, transaction


def build_entry(item: Transaction) -> SessionEntry:
    window = item.valid_from, item.expires_at
    return SessionEntry(decode_address(item.signer), item.nonce, *window, item.after or 0, item.is_skip)


def find_floor_violations(
    block_times: Mapping[int, int], entries: Iterable[tuple[int, SessionEntry]], first_height: int
) -> Iterator[str]:
    """`entries` are those of the heights in `block_times`. Any other block may have a predecessor."""
    heights = range(first_height, max(block_times, default=0))
    unread_heights = [height for height in heights if height not in block_times]
    last_entries: dict[tuple[bytes, int], tuple[int, int]] = {}
    unjudged_count = 0
    for height, entry in entries:
        session, block_time = (entry.signer, entry.session_id), block_times[height]
        last_height, last_time = last_entries.get(session, (0, 0))
        floor = max(last_time, block_time - MAX_WINDOW_MICROSECONDS)
        is_in_order = entry.after <= floor
        if not is_in_order and bisect(unread_heights, last_height) < bisect(unread_heights, height):
            is_in_order, unjudged_count = True, unjudged_count + 1
        if not (is_in_order and floor < entry.valid_from <= block_time < entry.expires_at):
            yield f"height {height} has {entry} with {floor=} and {block_time=}"
        last_entries[session] = height, entry.valid_from
    if unjudged_count:
        yield (
            f"the record is incomplete: {len(unread_heights)} unread blocks from height {unread_heights[0]} "
            f"may have the predecessors of {unjudged_count} transactions"
        )


def check_session_floors(history: History) -> Iterator[str]:
    """Each version 2 transaction, also of the load, is in its window with `after <= floor < valid_from`."""
    own_entries = ((height, build_entry(item)) for height, item in list_session_transactions(history))
    times = {height: commit.time for height, (commit, _) in history.blocks.items()}
    yield from find_floor_violations(times, own_entries, history.record.first_height)
    bodies = dict(history.record.session_entries)
    entries = (
        (height, entry) for height in sorted(bodies) for entry in decode_session_entries(bodies[height])
    )
    body_times = {height: times[height] for height in bodies}
    yield from find_floor_violations(body_times, entries, history.record.first_height)


def check_signing_order(history: History) -> Iterator[str]:
    """The operations of a session execute in the order in which the client recorded their signing."""
    previous_transactions: dict[tuple[str, int], Transaction] = {}
    for height, transaction in list_session_transactions(history):
        if not transaction.is_skip:
            session = transaction.signer, transaction.nonce
            previous = previous_transactions.get(session, transaction)
            if transaction.signed_at < previous.signed_at:
                yield f"{transaction.id} at height {height} follows the later signed {previous.id}"
            previous_transactions[session] = transaction


def check_session_coverage(history: History) -> Iterator[str]:
    executed = [item for _, item in list_session_transactions(history)]
    counts = Counter("skips" if item.is_skip else "successors" for item in executed if item.after)
    if min(counts["skips"], counts["successors"]) < MIN_CASE_COUNT:
        yield f"too few skips or successors executed: {dict(counts)}"


SESSION_CHECKS = [check_session_floors, check_signing_order, check_session_coverage]
