"""Judges the order, the skips and the refusals of the submissions, after the last event."""

from bisect import bisect_left
from collections import defaultdict

from exchange_model import State, is_removal, matches_order
from formats import Json
from record import Transaction

from .judge import Judge
from .workload import BASE_INDEXES, FUNDED, derive_address

LIBRARIES = "python", "typescript"
MAX_MARGIN_MICROSECONDS = 4_100_000
"""After an expiry, a library may pass a transaction that has 4 s left."""


def get_account(item: Transaction) -> str:
    return str(item.payload.get("delegation", {}).get("account", item.signer))


def check_executed_transactions(judge: Judge) -> None:
    chain, last_sequences = judge.chain, dict[str, int]()
    recorded_signers = {item.signer for _, item in judge.signed.values()}
    for key, item in chain.transactions.items():
        position, outcomes = chain.positions[key], judge.outcomes.get(key, [])
        judge.counts["skips"] += item.is_skip
        if key not in judge.signed:
            if item.signer in recorded_signers and not item.is_skip:
                judge.report_violation("a library has signed an operation of its own", position, item.payload)
        elif (event := judge.signed[key][0])["isOrdered"]:
            if event["sequence"] < last_sequences.get(item.signer, 0):
                judge.report_violation(
                    "a transaction has executed after one that was signed later", event, position
                )
            last_sequences[item.signer] = event["sequence"]
        if judge.trusts_claims and [it["status"] for it in outcomes] == ["refused"]:
            judge.report_violation(
                "a refused transaction has executed without a resubmission", outcomes, position
            )
        is_unpaid = chain.receipts[key].get("reason") == "insufficient_fee"
        if is_unpaid and not judge.byzantine_nodes and not is_removal(item.payload["operation"]):
            judge.report_violation(
                "an honest proposer has included an unpaid transaction", position, item.payload
            )


def check_missing_outcomes(judge: Judge) -> None:
    for key, (event, _) in judge.signed.items():
        if event["isOrdered"] and key not in judge.outcomes:
            judge.report_violation("a submission has no outcome", event)


def check_passed_cancels(judge: Judge) -> None:
    """No library passes a promptly submitted removal of a funded account, except near its expiry."""
    funded_addresses = {
        derive_address(BASE_INDEXES[name] + offset) for name in LIBRARIES for offset in FUNDED
    }
    chain, sessions = judge.chain, defaultdict(list)
    for _, item in judge.signed.values():
        if item.signer in funded_addresses:
            sessions[item.signer, item.nonce].append(item)
    for items in sessions.values():
        successor_time = None
        for item in sorted(items, key=lambda item: -item.valid_from):
            outcomes = judge.outcomes.get(item.id, [{}])
            if item.id in chain.positions:
                successor_time = chain.commits[chain.positions[item.id][0]].time
            elif successor_time and is_removal(item.payload["operation"]):
                is_expired = (outcomes[0].get("mode"), outcomes[0].get("status")) == ("first", "expired")
                if is_expired and item.expires_at - successor_time > MAX_MARGIN_MICROSECONDS:
                    judge.report_violation("a library has passed a valid cancel", outcomes[0], item.payload)


def can_pay_fee(item: Transaction, pending: list[Transaction], states: list[State]) -> bool:
    """Whether the payer of `item` covers its fee in each of `states`, beside all of `pending`."""
    account, operation, sponsor = get_account(item), item.payload["operation"], item.payload.get("sponsor")
    fees = max(state.fee for state in states) * (len(pending) + 1)
    amounts = sum(it.payload["operation"].get("amount", 0) for it in pending)
    allowances = (state.allowances.get((sponsor, account)) for state in states)
    if operation.get("to") != sponsor and all(
        it and it.limit - it.fees - it.deposits >= fees for it in allowances
    ):
        return True
    return all(state.get_balance(account, 0)[0] >= fees + amounts for state in states)


def is_prepaid(item: Transaction, states: list[State]) -> bool:
    """Whether `item` cancels an order that is open and unsponsored in each of `states`."""
    account, operation = get_account(item), item.payload["operation"]
    return operation["op"] in ("cancel", "cancel_all") and all(
        any(
            it.owner == it.deposit_payer == account and matches_order(operation, it.market, it.order_id)
            for it in state.orders.values()
        )
        for state in states
    )


def check_fee_refusals(judge: Judge, refusals: list[tuple[str, Json]]) -> None:
    """A refusal is wrong if the payer covered the fee throughout the call, beside all that may be pending."""
    chain, floors = judge.chain, defaultdict(list)
    signings: dict[str, list[tuple[float, int, Transaction]]] = defaultdict(list)
    for key, item in chain.transactions.items():
        if item.after is not None:
            floors[item.signer, item.nonce].append((item.valid_from, chain.positions[key][0]))
    for event, item in judge.signed.values():
        floor = floors[item.signer, item.nonce] if item.after is not None else []
        ends = [
            *floor[bisect_left(floor, (item.valid_from, 0)) :][:1],
            (0, chain.find_height(item.expires_at - 1) + 1),
        ]
        end_height = chain.positions[item.id][0] if item.id in chain.positions else min(it for _, it in ends)
        signings[get_account(item)] += [] if item.is_skip else [(event["end"], end_height, item)]
    for key, event in refusals:
        if key not in judge.signed or (item := judge.signed[key][1]).is_skip:
            continue
        first_height = judge.confirmed.get_height(event["start"])
        last_height = max(judge.confirmed.get_height(event["end"]), chain.find_height(event["end"] * 1e6)) + 1
        states = [chain.model.get_state(height) for height in range(first_height, last_height + 1)]
        if any(state.find_delegation_error(item.signer, item.payload) for state in states):
            continue
        pending = [
            other
            for signed_at, end_height, other in signings[get_account(item)]
            if signed_at < event["end"] and end_height > first_height and other.id != key
        ]
        judge.counts["judged fee refusals"] += 1
        if can_pay_fee(item, pending, states) or (not pending and is_prepaid(item, states)):
            judge.report_violation(
                "a transaction that can execute is refused for its fee", event, item.payload
            )
