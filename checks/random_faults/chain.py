"""The chain of the archive follower, verified and executed on the reference model."""

import json
import struct
from base64 import b64encode
from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import formats
import links
from block_bodies import read_transactions
from charges import Charges
from exchange_model import REASONS, SIDES, State, sort_levels
from formats import Commit, Json, Reader, encode_address
from links import Position
from market_model import FEES_FLAG
from record import Transaction
from replay import Replay
from session_verdicts import build_entry, find_floor_violations
from transactions import SKIP_PAYLOAD, decode_envelope, decode_payload, list_items
from validator_sets import ChangeProof, verify_change_proof

from .workload import ASSET_COUNT, DEPOSIT, FEE, FEE_ACCOUNTS, STEP_FEE, derive_address, list_allocations

REASON_NAMES = {code: name for name, code in REASONS.items()}
MAX_INTEGER_DIGITS = 20
Violation = tuple[str, Json]
"""Its kind, and the evidence."""


def read_lines(path: Path) -> list[Json]:
    """Omits a last line that a killed process has not finished."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def normalize_value(value: Json) -> Json:
    """Converts decimal strings to integers, and drops the members that are null, 0 or an empty string."""
    if isinstance(value, dict):
        return {
            key: item for key, raw in value.items() if (item := normalize_value(raw)) not in (None, 0, "")
        }
    if isinstance(value, list | tuple):
        return list(map(normalize_value, value))
    return (
        int(value)
        if isinstance(value, str) and value.isdigit() and len(value) <= MAX_INTEGER_DIGITS
        else value
    )


def parse_charges(value: Json) -> Charges:
    return Charges(*(int(value[name]) for name in Charges._fields))


def decode_transaction(data: bytes) -> Transaction:
    signer, nonce, valid_from, expires_at, after, encoding = decode_envelope(data)
    identity = formats.hash_bytes(data).hex(), b64encode(data).decode(), encode_address(signer)
    payload = decode_payload(encoding) if encoding else SKIP_PAYLOAD
    return Transaction(*identity, payload, nonce, valid_from, expires_at, 0, False, False, after)


def read_fill(reader: Reader) -> Json:
    maker, order_id, side, price, quantity = reader.read_fields("<32sQBQQ")
    fees = reader.read_fields("<3Q") if side >= FEES_FLAG else (0, 0, 0)
    fill = {"maker": encode_address(maker), "makerOrderId": order_id, "makerSide": SIDES[side % FEES_FLAG]}
    return (
        fill
        | {"price": price, "quantity": quantity}
        | dict(zip(("takerFee", "makerFee", "makerRebate"), fees, strict=True))
    )


def read_receipt(reader: Reader) -> Json:
    """Returns the JSON form of a receipt of the model, which truncates nothing."""
    match reader.read_integer("B"):
        case links.SUCCESS_TAG:
            fills = [read_fill(reader) for _ in range(reader.read_integer())]
            ids = [reader.read_integer("<Q") for _ in range(reader.read_integer())]
            quantity = reader.read_integer("<Q")
            return {
                "result": "success",
                "fills": fills,
                "selfTradeOrderIds": ids,
                "restingQuantity": quantity,
            }
        case links.FAILURE_TAG:
            return {"result": "failure", "reason": REASON_NAMES[reader.read_integer("B")]}
        case links.CANCELLED_ALL_TAG:
            return {"result": "cancelled_all", "orderCount": reader.read_integer("<Ix")}
        case links.BATCH_TAG:
            return {
                "result": "batch",
                "results": [read_receipt(reader) for _ in range(reader.read_integer())],
            }
        case links.BATCH_ABORTED_TAG:
            item_index, reason = reader.read_fields("<IB")
            return {"result": "batch_aborted", "itemIndex": item_index, "reason": REASON_NAMES[reason]}
    return {"result": "key_granted", "grantId": reader.read_integer("<Q")}


class ChainReplay(Replay):
    """Takes the step fee of a cancel-all from the chain, because the model has none for skipped aliases."""

    def __init__(self, chain: "Chain") -> None:
        self.outcomes = chain.outcomes
        genesis = State(
            fee=FEE, deposit=DEPOSIT, step_fee=STEP_FEE, fee_account=derive_address(FEE_ACCOUNTS[0])
        )
        for address, asset, amount in list_allocations():
            genesis.totals[address, asset], genesis.entries[address, "balance", asset] = amount, (address, 0)
        charged_counts = Counter(
            chain.positions[it.id][0] for it in chain.transactions.values() if not it.is_skip
        )
        changes = {change.height: change.settings for change in chain.changes}
        times = dict(enumerate(chain.times, 1))
        super().__init__(chain.positions, chain.transactions, times, changes, charged_counts, genesis)

    def execute_transaction(self, state: State, transaction: Transaction, position: Position) -> None:
        super().execute_transaction(state, transaction, position)
        if any(item["op"] == "cancel_all" for item in list_items(transaction.payload["operation"])):
            state.pay_fee(max(int(self.outcomes[transaction.id]["fee"]) - state.paid_fee, 0))
            self.charges[transaction.id] = self.charges[transaction.id]._replace(fee=state.paid_fee)


class Chain:
    def __init__(self, directory: Path) -> None:
        self.committees = [
            formats.build_committee(json.loads((directory / "genesis/genesis.json").read_text()))
        ]
        self.changes: list[ChangeProof] = []
        for encoded in json.loads((directory / "changes.json").read_text()):
            self.changes.append(verify_change_proof(self.committees[-1], encoded))
            self.committees.append(self.changes[-1].next_committee)
        self.commits: dict[int, Commit] = {}
        self.ids: dict[Position, str] = {}
        self.transactions: dict[str, Transaction] = {}
        self.outcomes: dict[str, Json] = {}
        """What the archive follower has decoded of each transaction."""
        for block in read_lines(directory / "chain.jsonl"):
            commit = self.commits[block["height"]] = self.verify_header(block)
            items = list(map(decode_transaction, read_transactions(block["contents"])))
            formats.verify_transaction_ids(commit, [item.id for item in items])
            for index, (item, outcome) in enumerate(zip(items, block["outcomes"], strict=True)):
                self.ids[commit.height, index] = item.id
                self.transactions[item.id], self.outcomes[item.id] = item, outcome
        self.positions = {key: position for position, key in self.ids.items()}
        self.height, self.times = len(self.commits), [commit.time for commit in self.commits.values()]
        self.model = ChainReplay(self)
        self.receipts = {
            key: normalize_value(read_receipt(Reader(it))) for key, it in self.model.receipts.items()
        }

    def get_committee(self, height: int) -> formats.Committee:
        return self.committees[bisect_left(self.changes, height, key=lambda change: change.height)]

    def verify_header(self, answer: Json) -> Commit:
        return formats.verify_certified_header(
            self.get_committee(answer["height"]), answer["certifiedHeader"]
        )

    def find_height(self, time: float) -> int:
        """Returns the last height up to `time`, which is in microseconds."""
        return bisect_right(self.times, time)

    def find_block_violations(self) -> Iterator[Violation]:
        parent_id, parent_time = self.committees[0].epoch_id, 0
        for commit in self.commits.values():
            if commit.parent_id != parent_id or commit.time <= parent_time:
                yield "a block has a wrong parent or time", commit.height
            parent_id, parent_time = commit.block_id, commit.time
        nonce_expiries: dict[tuple[str, int], int] = {}
        for position, key in self.ids.items():
            item, time = self.transactions[key], self.times[position[0] - 1]
            if self.positions[key] != position or not item.valid_from <= time < item.expires_at:
                yield "a transaction is repeated or outside its window", key
            if item.after is None:
                if nonce_expiries.get((item.signer, item.nonce), 0) > time:
                    yield "a nonce is repeated", key
                nonce_expiries[item.signer, item.nonce] = item.expires_at
        entries = (
            (self.positions[key][0], build_entry(it))
            for key, it in self.transactions.items()
            if it.after is not None
        )
        for description in find_floor_violations(dict(enumerate(self.times, 1)), entries, 1):
            yield "the session rule is broken", description

    def find_execution_violations(self) -> Iterator[Violation]:
        for key, outcome in self.outcomes.items():
            position, item = self.positions[key], self.transactions[key]
            if normalize_value(outcome["outcome"]) != self.receipts[key]:
                yield "a receipt differs from the model", [position, outcome, self.receipts[key]]
            elif not item.is_skip and parse_charges(outcome) != self.model.charges[key]:
                yield "the charges differ from the model", [position, outcome, self.model.charges[key]]
            payload = (outcome["payload"] or {}) | {"formerIds": outcome.get("formerIds") or None}
            if not item.is_skip and normalize_value(payload) != normalize_value(item.payload):
                yield "a decoded payload differs from its bytes", [position, outcome]

    def get_value(self, topic: str, query: Json, height: int) -> Json:
        state, subject = self.model.get_state(height), query["subject"]
        match topic:
            case "account":
                balances = ([asset, *state.get_balance(subject, asset)] for asset in range(ASSET_COUNT))
                return [row for row in balances if any(row[1:])]
            case "book":
                levels = state.list_levels(subject)
                return [
                    [[key[1], *levels[key]] for key in sort_levels(levels) if key[0] == side]
                    for side in SIDES
                ]
            case "orders":
                orders = (it for it in state.orders.values() if it.owner == subject)
                return sorted(
                    [it.order_id, it.market, it.side, it.price, it.quantity, it.time_in_force]
                    for it in orders
                )
            case "order":
                rows = self.get_value("orders", query, height)
                return next((row for row in rows if row[0] == int(query["orderId"])), None)
            case "allowance":
                return (allowance := state.allowances.get((query["sponsor"], subject))) and list(allowance)
        return state.deadlines.get(subject)

    def resolve_range(self, query: Json, max_height: int) -> range:
        first, last = query.get("fromHeight"), query.get("toHeight")
        if query.get("toTime"):
            first, last = self.find_height(query["fromTime"] - 1) + 1, self.find_height(query["toTime"])
        return range(first, min(last, max_height) + 1)

    def list_history(self, address: str, heights: range) -> list[Json]:
        positions, rows = self.model.entries[address], []
        for position in positions[
            bisect_left(positions, (heights.start, 0)) : bisect_left(positions, (heights.stop, 0))
        ]:
            sender, _, sponsor = self.model.parties[key := self.ids[position]]
            charges = Charges(refund=self.model.sponsored_account_refunds[key] if address == sender else 0)
            rows.append(
                [*position, key, *(self.model.charges[key] if address == (sponsor or sender) else charges)]
            )
        return rows

    def list_block_items(self, topic: str, subject: Json, height: int) -> list[Json]:
        state = self.model.get_block_state(height)
        if topic == "order_history":
            ends = (it for it in state.order_ends if it.owner == subject)
            return sorted([height, it.market, it.order_id, it.reason, it.remaining_quantity] for it in ends)
        if topic == "fees":
            ids = (self.ids[height, index] for index in range(self.commits[height].transaction_count))
            fees = sum(self.model.charges.get(key, Charges()).fee for key in ids)
            account, incomes = (
                self.model.get_state(height - 1).fee_account,
                state.trading_fees + Counter({0: fees}),
            )
            return sorted([account, asset, amount] for asset, amount in incomes.items())
        rows = []
        for trade in sorted(state.trades, key=lambda trade: trade.market):
            if subject == trade.market or subject in trade.parties:
                index, taker_id, maker_id, *amounts = struct.unpack_from("<I32xQ32xQxQQQ", trade.encoding)
                row = [index, trade.parties[0], taker_id, trade.parties[1], maker_id, *amounts]
                rows.append([trade.market, *row] if topic == "account_fills" else row)
        return rows

    def list_items(self, topic: str, subject: Json, heights: range) -> list[Json]:
        """Returns the items of a stream or a history in ascending order."""
        if topic == "history":
            return self.list_history(subject, heights)
        return [item for height in heights for item in self.list_block_items(topic, subject, height)]
