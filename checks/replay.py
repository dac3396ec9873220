"""Executes the own transactions in block order on the reference model."""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from dataclasses import replace
from itertools import groupby

from charges import Charges
from exchange_model import SUCCESS_RECEIPT, Origin, State, encode_events, encode_failure, encode_list
from formats import Json, decode_address
from links import NO_ENTRY, Heads, Link, Position, encode_link
from record import Transaction
from settings import Settings
from transactions import ORDER_OPERATIONS, list_items


def build_link(positions: list[Position], position: Position) -> Link:
    """`positions` is one list of an account, oldest first, and contains `position`."""
    index = bisect_left(positions, position)
    is_last = index + 1 == len(positions) or positions[index + 1][0] > position[0]
    return Link(positions[index - 1] if index else NO_ENTRY, is_last)


def find_head(positions: list[Position], height: int) -> Position:
    index = bisect_left(positions, (height + 1, 0))
    return positions[index - 1] if index else NO_ENTRY


def list_former_cancels(state: State, operation: Json) -> list[tuple[Origin, Json]]:
    """A cancel or a cancel-all also voids its former IDs, each up to its `signedBefore`."""
    return [
        (
            replace(state.origin, valid_from=min(former["signedBefore"], state.origin.valid_from)),
            {"op": "cancel", "market": former["market"], "orderId": former["orderId"]},
        )
        for former in state.former_ids
        if list_items(operation)[former["itemIndex"]]["op"] in ("cancel", "cancel_all")
    ]


class Replay:
    def __init__(
        self,
        positions: dict[str, Position],
        transactions: dict[str, Transaction],
        times: dict[int, int],
        changes: dict[int, Settings],
        charged_counts: dict[int, int],
        genesis: State | None = None,
    ) -> None:
        """`positions` is in execution order. The block `times` and the `changes` are by ascending height.

        `charged_counts` has the number of transactions other than skips at each height.
        """
        self.receipts: dict[str, bytes] = {}
        """The results, without their links."""
        self.charges: dict[str, Charges] = {}
        self.sponsored_account_refunds: Counter[str] = Counter()
        """What the sender has paid, by transaction ID."""
        self.parties: dict[str, tuple[str | None, ...]] = {}
        """The sender, the recipient and the sponsor, by transaction ID."""
        self.entries: dict[str, list[Position]] = defaultdict(list)
        """The account history, oldest first, by address."""
        self.fills: dict[str, list[Position]] = defaultdict(list)
        """Each height and market with a trade or an order end of an account, oldest first, by address."""
        self.past_items: dict[str, list[tuple[Origin, Json]]] = defaultdict(list)
        """The order operations of the authorized, well-formed and paid transactions, by signer."""
        self.heights, self.states = [0], [genesis or State()]
        self.expired_order_count = 0
        blocks = {
            height: list(items) for height, items in groupby(positions.items(), lambda item: item[1][0])
        }
        for height, time in times.items():
            if (
                height not in blocks
                and changes.keys().isdisjoint((height - 1, height))
                and not self.states[-1].fee
                and not self.states[-1].list_expiring_accounts(time)
            ):
                continue
            state = self.states[-1].copy_state()
            state.begin_block(time)
            self.expired_order_count += sum(end.reason == "deadline" for end in state.order_ends)
            for transaction_id, position in blocks.get(height, []):
                self.execute_transaction(state, transactions[transaction_id], position)
            # The accounts of the background load can always pay the fee.
            own_count = sum(not transactions[key].is_skip for key, _ in blocks.get(height, []))
            background_count = charged_counts[height] - own_count
            state.totals[state.fee_account, 0] += state.fee * background_count
            state.end_block(changes.get(height, Settings()))
            for market, address in sorted(state.list_traders()):
                self.fills[address].append((height, market))
            self.heights.append(height)
            self.states.append(state)

    def execute_transaction(self, state: State, transaction: Transaction, position: Position) -> None:
        if transaction.is_skip:
            self.receipts[transaction.id], self.parties[transaction.id] = SUCCESS_RECEIPT, (None,) * 3
            return
        operation, delegation = transaction.payload["operation"], transaction.payload.get("delegation")
        if transaction.is_funding:
            state.totals[transaction.signer, operation["asset"]] += operation["amount"]
            state.totals[transaction.signer, 0] += state.fee + 2 * state.deposit
        state.transaction_index, state.has_scheduled = position[1], False
        account = delegation["account"] if delegation else transaction.signer
        state.origin = Origin(account, delegation and delegation["grantId"], transaction.valid_from)
        past_items = self.past_items[transaction.signer]
        state.later_items = [item for origin, item in past_items if origin.is_later_than(state.origin)]
        payers = account, transaction.signer, transaction.payload.get("sponsor", account)
        old_deposits = {payer: state.sum_deposits(payer) for payer in set(payers)}
        receipt = self.receipts[transaction.id] = state.execute_payload(
            transaction.signer, transaction.payload
        )
        deposit_change = state.sum_deposits(state.payer) - old_deposits[state.payer]
        self.charges[transaction.id] = Charges(
            state.paid_fee, max(deposit_change, 0), max(-deposit_change, 0)
        )
        sender, recipient = transaction.signer, None
        if receipt not in map(
            encode_failure, ("unauthorized_key", "forbidden_operation", "malformed_payload")
        ):
            sender = account
            items = operation.get("items", [operation])
            items = [item for item in items if item["op"] != "schedule_cancel" or state.has_scheduled]
            if receipt not in map(encode_failure, ("insufficient_fee", "order_id_changed")):
                past_items += [(state.origin, item) for item in items if item["op"] in ORDER_OPERATIONS]
                past_items += list_former_cancels(state, operation)
        sponsor = state.payer if state.payer == transaction.payload.get("sponsor") != account else None
        if sponsor:
            self.sponsored_account_refunds[transaction.id] = old_deposits[account] - state.sum_deposits(
                account
            )
        if "to" in operation and receipt == SUCCESS_RECEIPT and operation["to"] not in (sender, sponsor):
            recipient = operation["to"]
        self.parties[transaction.id] = sender, recipient, sponsor
        for address in filter(None, (sender, recipient, sponsor)):
            self.entries[address].append(position)

    def get_state(self, height: int) -> State:
        return self.states[bisect_right(self.heights, height) - 1]

    def get_heads(self, address: str, height: int) -> Heads:
        return Heads(find_head(self.entries[address], height), find_head(self.fills[address], height))

    def get_block_state(self, height: int) -> State:
        """Returns a state with the trades and the order ends of `height`."""
        state = self.get_state(height)
        return self.states[0] if state is self.get_state(height - 1) else state

    def build_links(self, transaction_id: str, position: Position) -> list[Link | None]:
        """Returns the links of the sender, the recipient and the sponsor."""
        addresses = self.parties[transaction_id]
        return [build_link(self.entries[item], position) if item else None for item in addresses]

    def build_events(self, height: int, market: int) -> bytes:
        before, after = self.get_state(height - 1), self.get_state(height)
        events = b"" if before is after else encode_events(before, after, market)
        traders = [
            decode_address(address) + encode_link(build_link(self.fills[address], (height, market)))
            for traded_market, address in self.get_block_state(height).list_traders()
            if traded_market == market
        ]
        return events and events + encode_list(traders)
