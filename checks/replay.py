"""Executes the own transactions in block order on the reference model."""

from bisect import bisect_right
from collections import defaultdict
from itertools import groupby

from exchange_model import SUCCESS_RECEIPT, State, Trade, encode_events, encode_failure
from record import Transaction

Position = tuple[int, int]
"""The height, and the index in the block."""


class Replay:
    def __init__(self, positions: dict[str, Position], transactions: dict[str, Transaction]) -> None:
        """`positions` is in execution order."""
        self.receipts: dict[str, bytes] = {}
        self.entries: dict[str, list[Position]] = defaultdict(list)
        """The account history, oldest first, by address."""
        self.heights, self.states = [0], [State()]
        for height, items in groupby(positions.items(), key=lambda item: item[1][0]):
            state = self.states[-1].copy_state()
            state.trades.clear()
            for transaction_id, position in items:
                self.execute_transaction(state, transactions[transaction_id], position)
            self.heights.append(height)
            self.states.append(state)

    def execute_transaction(self, state: State, transaction: Transaction, position: Position) -> None:
        operation, delegation = transaction.payload["operation"], transaction.payload.get("delegation")
        if transaction.is_funding:
            state.totals[transaction.signer, operation["asset"]] += operation["amount"]
        state.transaction_index = position[1]
        receipt = self.receipts[transaction.id] = state.execute_payload(
            transaction.signer, transaction.payload
        )
        addresses = {transaction.signer}
        if delegation and receipt != encode_failure("unauthorized_key"):
            addresses.add(delegation["account"])
        if operation["op"] == "transfer" and receipt == SUCCESS_RECEIPT:
            addresses.add(operation["to"])
        for address in addresses:
            self.entries[address].append(position)

    def get_state(self, height: int) -> State:
        return self.states[bisect_right(self.heights, height) - 1]

    def list_trades(self, height: int) -> list[Trade]:
        state = self.get_state(height)
        return [] if state is self.get_state(height - 1) else state.trades

    def build_events(self, height: int, market: int) -> bytes:
        before, after = self.get_state(height - 1), self.get_state(height)
        return b"" if before is after else encode_events(before, after, market)
