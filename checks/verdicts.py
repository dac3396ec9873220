"""One check per promise. Each is a pure function of the record, and yields its violations."""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from itertools import accumulate

from exchange_model import SUCCESS_RECEIPT, encode_failure
from exchange_verdicts import EXCHANGE_CHECKS, check_validator_sets, compare_receipts
from formats import Commit
from history import History, describe_call
from link_verdicts import LINK_CHECKS
from market_verdicts import MARKET_CHECKS, has_market_rules
from session_verdicts import SESSION_CHECKS
from transactions import MAX_WINDOW_MICROSECONDS

REFUSAL_DELAY = 3.0
"""Seconds from the loss of the quorum until every node must refuse submissions (docs/scenarios.md)."""
SIGNAL_DELAY = 0.5
MIN_SAMPLE_COUNT = 100
STATE_READS = (
    "getAccount",
    "getTransaction",
    "getOpenOrders",
    "getTradeKeys",
    "getCancelDeadline",
    "getParameters",
    "getAccountHistory",
)


def check_proofs(history: History) -> Iterator[str]:
    yield from history.invalid_answers


def check_agreement(history: History) -> Iterator[str]:
    chain: dict[int, Commit] = {}
    for call, commit in history.commits:
        if chain.setdefault(commit.height, commit) != commit:
            yield f"{describe_call(call)}: a second block or result at height {commit.height}"
    parent_ids = {0: history.committees[0].epoch_id} | {
        height: commit.block_id for height, commit in chain.items()
    }
    for height, commit in chain.items():
        if parent_ids.get(height - 1, commit.parent_id) != commit.parent_id:
            yield f"height {height} does not extend height {height - 1}"


def has_restored_without_first_block(history: History, node: int) -> bool:
    """A restore also fetches the blocks of the longest validity window before its snapshot."""
    first, restored = (history.blocks.get(it) for it in (1, history.record.get_restored_height(node)))
    return bool(first and restored and first[0].time + MAX_WINDOW_MICROSECONDS < restored[0].time)


def check_durability(history: History) -> Iterator[str]:
    """The chain that is served after the last fault contains each confirmed transaction."""
    healed_at = history.record.healed_at
    final_height = max(
        (commit.height for call, commit in history.commits if call.sent_at > healed_at), default=0
    )
    for confirmation in history.confirmations:
        position = history.own_positions.get(confirmation.id)
        if position != confirmation.position or confirmation.position[0] > final_height:
            yield f"{confirmation.id} was confirmed at {confirmation.position}, and is at {position}"
    for call in history.record.calls:
        # `check_history` judges the refusals of pages.
        is_read = "minHeight" in call.parameters and call.method != "getAccountHistory"
        is_final_read = is_read and call.sent_at > healed_at
        # The search for a transaction that no block has needs every block.
        lacks_blocks = call.method == "getTransaction" and has_restored_without_first_block(
            history, call.node
        )
        default_height = 1 if lacks_blocks else final_height
        position = history.own_positions.get(call.parameters.get("id"), (default_height, 0))
        height = call.parameters.get("height", position[0])
        if (
            is_final_read
            and call.error
            and not history.record.is_excused_error(call.node, call.error, height)
        ):
            yield f"{describe_call(call)} {call.parameters}: {call.error} after the last fault"


def check_uniqueness(history: History) -> Iterator[str]:
    counts = Counter(transaction_id for _, ids in history.blocks.values() for transaction_id in ids)
    yield from (f"{key} is in the chain {count} times" for key, count in counts.items() if count > 1)
    nonce_expiries: dict[tuple[str, int], int] = {}
    for transaction_id, (height, _) in history.own_positions.items():
        transaction, block_time = history.transactions[transaction_id], history.blocks[height][0].time
        if transaction.is_forged or not transaction.valid_from <= block_time < transaction.expires_at:
            yield f"{transaction_id} at height {height} is forged or outside its validity window"
        if transaction.after is not None:
            continue
        if block_time < nonce_expiries.get((transaction.signer, transaction.nonce), 0):
            yield f"{transaction_id} at height {height} reuses a nonce that has not expired"
        nonce_expiries[transaction.signer, transaction.nonce] = transaction.expires_at


def check_balances(history: History) -> Iterator[str]:
    """Each receipt and each proven balance is that of the model, which replays the own transactions."""
    yield from compare_receipts(history, lambda _: True)
    for call, height, balances in history.balances:
        state, address = history.replay.get_state(height), call.parameters["address"]
        for asset in {asset for owner, asset in state.totals if owner == address}.union(balances):
            actual, expected = balances.get(asset, (0, 0)), state.get_balance(address, asset)
            if height in history.blocks and actual != expected:
                yield f"{describe_call(call)}: {actual} of asset {asset} at {height}, expected {expected}"


def check_statuses(history: History) -> Iterator[str]:
    """An honest node does not deny a transaction at a height that it has passed, stored or not."""
    statuses = defaultdict(list)
    for call in history.record.calls:
        if call.method == "getStatus" and call.result:
            statuses[call.node].append(call)
    for call in history.record.calls:
        position = history.own_positions.get(history.get_transaction_id(call) or "")
        if position is None or call.node in history.record.liars:
            continue
        height, answer = position[0], call.error or call.result["status"]
        index = bisect_left(statuses[call.node], call.sent_at, key=lambda status: status.sent_at)
        has_passed = height <= (call.result or statuses[call.node][max(index - 1, 0)].result)["height"]
        denials = {"expired": True} | dict.fromkeys(("pending", "unknown", "InvalidTransaction"), has_passed)
        if denials.get(answer):
            yield f"{describe_call(call)}: {answer} for a transaction at height {height}"


def check_reads(history: History) -> Iterator[str]:
    """A confirmation is final, and its `height` is that of its block, which `check_proofs` verifies."""
    for call in history.record.calls:
        is_state_read = call.method in STATE_READS and call.result and "confirmation" not in call.result
        if is_state_read and call.result["height"] < call.parameters.get("minHeight", 0):
            yield f"{describe_call(call)}: height {call.result['height']} is below {call.parameters}"


def check_earliest_heights(history: History) -> Iterator[str]:
    """A node serves each block from its `earliestHeight` on, unless its next status has raised it."""
    earliest_heights: dict[int, int] = {}
    refused_heights: dict[int, int] = {}
    for call in history.record.calls:
        if call.sent_at < history.record.healed_at or call.node in history.record.liars:
            continue
        if call.method == "getStatus" and call.result:
            earliest_height = earliest_heights[call.node] = call.result["earliestHeight"]
            if (height := refused_heights.pop(call.node, 0)) >= earliest_height:
                yield f"{describe_call(call)}: earliestHeight is {earliest_height}, but {height} is pruned"
        elif call.method == "getBlock" and call.error == "HistoryPruned":
            height = call.parameters["height"]
            if height >= earliest_heights.get(call.node, height + 1):
                refused_heights[call.node] = max(height, refused_heights.get(call.node, 0))


def build_height_lookup(history: History) -> Callable[[float], int]:
    """Returns a function from a time to the highest certified height that was shown until then."""
    shown = sorted((call.received_at, commit.height) for call, commit in history.commits)
    highest = [0, *accumulate((height for _, height in shown), max)]
    return lambda time: highest[bisect_right(shown, time, key=lambda item: item[0])]


def check_restarts(history: History) -> Iterator[str]:
    """A restarted node catches up before it answers, also without `minHeight`.

    The newest height may be committed on only one node, so the handshake guarantees only its parent.
    """
    get_shown_height = build_height_lookup(history)
    for call, height, _ in history.balances:
        start_times = (
            earliest
            for node, earliest, latest in history.record.starts
            if node == call.node and latest <= call.sent_at
        )
        shown_height = get_shown_height(max(start_times, default=0))
        if height + 1 < shown_height and call.node not in history.record.liars:
            yield f"{describe_call(call)}: height {height}, but {shown_height} was shown before its start"


def check_stalls(history: History) -> Iterator[str]:
    for stall in history.record.stalls:
        for item in history.confirmations:
            signed_at = history.transactions[item.id].signed_at
            if stall.started_at + SIGNAL_DELAY < signed_at and item.call.received_at < stall.ended_at:
                yield f"{describe_call(item.call)}: confirmed without a quorum"
        get_shown_height, refusal_time = build_height_lookup(history), stall.started_at + REFUSAL_DELAY
        if get_shown_height(stall.ended_at) > get_shown_height(refusal_time):
            yield f"the chain grew during the stall at {stall.started_at:.3f}"
        refusing_nodes = set()
        for call in history.record.calls:
            if (
                call.method == "sendTransaction"
                and refusal_time < call.sent_at < call.received_at < stall.ended_at
            ):
                is_new = history.transactions[history.get_transaction_id(call) or ""].signed_at > refusal_time
                if call.error == "ChainStalled":
                    refusing_nodes.add(call.node)
                elif call.error is None and is_new and call.node in stall.nodes:
                    yield f"{describe_call(call)}: accepted in the stall at {stall.started_at:.3f}"
        for node in set(stall.nodes) - refusing_nodes:
            yield f"node {node} never answered ChainStalled in the stall at {stall.started_at:.3f}"


def check_evidence(history: History) -> Iterator[str]:
    for node in set(map(history.list_validator_keys().index, history.equivocators)) - set(
        history.record.liars
    ):
        yield f"honest validator {node} signed conflicting votes"


def check_quarantines(history: History) -> Iterator[str]:
    """An honest node disconnects no more peers than there are liars. Its status does not name them."""
    for call in history.record.calls:
        if call.method == "getStatus" and call.result and call.node not in history.record.liars:
            count = call.result["counters"].get("quarantined_peers", 0)
            if count > len(history.record.liars):
                yield f"{describe_call(call)}: {count} quarantined peers"


def check_expectations(history: History) -> Iterator[str]:
    yield from (f"not met: {item.description}" for item in history.record.expectations if not item.is_met)


def check_coverage(history: History) -> Iterator[str]:
    """A record with too little in it must not pass."""
    top_height = history.get_height_at_healing()
    if missing_heights := set(range(history.record.first_height, top_height + 1)) - set(history.blocks):
        yield f"no node served {len(missing_heights)} blocks from height {min(missing_heights)}"
    counts = Counter(confirmation.receipt for confirmation in history.confirmations)
    sample_counts = (
        counts[SUCCESS_RECEIPT],
        counts[encode_failure("insufficient_balance")],
        len(history.balances),
    )
    if min(sample_counts) < MIN_SAMPLE_COUNT:
        yield f"too few successful transfers, failed transfers or reads: {sample_counts}"
    if sum(len(ids) for _, ids in history.blocks.values()) < 10 * len(history.own_positions):
        yield "the background load is missing from the chain"


Check = Callable[[History], Iterator[str]]
CHECKS: list[Check] = [
    check_proofs,
    check_agreement,
    check_durability,
    check_uniqueness,
    check_balances,
    check_statuses,
    check_reads,
    check_earliest_heights,
    check_restarts,
    check_stalls,
    check_evidence,
    check_quarantines,
    check_validator_sets,
    check_expectations,
    check_coverage,
    *LINK_CHECKS,
    *SESSION_CHECKS,
]


def list_checks(history: History) -> list[Check]:
    if has_market_rules(history):
        return [*CHECKS, *EXCHANGE_CHECKS, *MARKET_CHECKS]
    return [*CHECKS, *EXCHANGE_CHECKS] if history.record.traders else CHECKS
