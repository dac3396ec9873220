"""A reference model of docs/exchange.md for the own accounts, whose markets nobody else uses.

It follows the latest rules, which every block of a checked network has, and so knows no alias.
It has no limit on work or state,
because the own books stay small, and it expects a deposit only together with a fee. It charges a step fee
only for matches, and assumes that the payer can afford it.
"""

import struct
from collections import Counter
from collections.abc import Iterable
from copy import copy
from dataclasses import dataclass, field, replace

from formats import Json, decode_address
from links import (
    BATCH_ABORTED_TAG,
    BATCH_TAG,
    CANCELLED_ALL_TAG,
    FAILURE_TAG,
    KEY_GRANTED_TAG,
    UNAUTHORIZED_KEY,
)
from market_model import FEES_FLAG, Allowance, FillFees, MarketRules, OrderEnd, compute_quote_amount
from settings import Settings
from transactions import ENUMERATIONS, ORDER_OPERATIONS

REASONS = {
    "insufficient_fee": 0,
    "malformed_payload": 1,
    "zero_amount": 5,
    "insufficient_balance": 7,
    "duplicate_order_id": 8,
    "order_not_found": 9,
    "post_only_crosses": 10,
    "unauthorized_key": UNAUTHORIZED_KEY,
    "duplicate_key": 12,
    "key_not_found": 13,
    "too_many_keys": 14,
    "deadline_passed": 16,
    "not_issuer": 17,
    "invalid_price": 18,
    "invalid_quantity": 19,
    "order_voided": 20,
    "forbidden_operation": 24,
    "insufficient_deposit": 25,
    "market_post_only": 27,
    "market_cancel_only": 28,
    "market_closed": 29,
    "not_filled": 30,
    "allowance_not_found": 31,
    "self_allowance": 32,
    "order_id_changed": 33,
}
CLOCK_SKEW_ALLOWANCE_MICROSECONDS = 5_000_000
DEPOSIT_COUNTS = {"order": 8, "balance": 1, "grant counter": 1, "trade key": 2, "deadline": 3, "allowance": 2}
OWN_STEP_COUNT = 16
MAX_TRADE_KEYS = 64
SUCCESS_RECEIPT = bytes(17)
SIDES = ENUMERATIONS["side"]


def is_removal(operation: Json) -> bool:
    names = {item["op"] for item in operation.get("items", [operation])}
    return names <= {"cancel", "cancel_all", "revoke_key", "revoke_allowance"}


def is_renaming(item: Json) -> bool:
    return bool(item["op"] == "replace" and item["newOrderId"] != item["orderId"])


def encode_failure(reason: str) -> bytes:
    return bytes([FAILURE_TAG, REASONS[reason]])


def encode_list(items: list[bytes]) -> bytes:
    return struct.pack("<I", len(items)) + b"".join(items)


class OperationError(Exception):
    """The argument is a key of `REASONS`."""


def require_condition(condition: bool, reason: str) -> None:
    if not condition:
        raise OperationError(reason)


@dataclass(frozen=True)
class Origin:
    """The signer of a transaction, as its account and grant ID, and its `valid_from`."""

    account: str = ""
    grant_id: int | None = None
    valid_from: int = 0

    def is_later_than(self, other: "Origin") -> bool:
        is_same_signer = (self.account, self.grant_id) == (other.account, other.grant_id)
        return is_same_signer and self.valid_from > other.valid_from


def matches_order(item: Json, market: int, order_id: int) -> bool:
    """Returns whether `item` cancels or replaces the order `order_id` in `market`."""
    if item["op"] == "cancel_all":
        return item["market"] in (None, market) and order_id >= item["fromOrderId"]
    return item["op"] in ("cancel", "replace") and (item["market"], item["orderId"]) == (market, order_id)


@dataclass(frozen=True)
class Order:
    owner: str
    order_id: int
    market: int
    side: str
    price: int
    quantity: int
    time_in_force: str
    origin: Origin = Origin()
    deposit: int = 0
    deposit_payer: str = ""
    price_scale: int = 1

    def get_hold(self) -> tuple[int, int]:
        """Returns the asset and the amount."""
        if self.side == "buy":
            return 0, compute_quote_amount(self.price, self.quantity, self.price_scale)
        return self.market + 1, self.quantity

    def get_rank(self) -> int:
        """Ascends from the best price."""
        return -self.price if self.side == "buy" else self.price


@dataclass(frozen=True)
class Trade:
    market: int
    parties: tuple[str, str]
    encoding: bytes
    fees: FillFees


@dataclass
class State:
    totals: Counter[tuple[str, int]] = field(default_factory=Counter)
    """Free plus held, by address and asset."""
    orders: dict[tuple[str, int], Order] = field(default_factory=dict)
    """By owner and order ID, oldest first."""
    grants: dict[tuple[str, str], int] = field(default_factory=dict)
    """The grant ID, by account and trade key."""
    grant_counts: Counter[str] = field(default_factory=Counter)
    deadlines: dict[str, int] = field(default_factory=dict)
    pending_deadlines: set[str] = field(default_factory=set)
    """The accounts whose deadline the start of no block has applied."""
    assets: dict[int, tuple[str, int, str | None]] = field(default_factory=dict)
    """The symbol, the decimals and the issuer of each asset that a change has defined."""
    markets: dict[int, tuple[int, int]] = field(default_factory=dict)
    """The tick size and the lot size of each market that a change has set."""
    rules: dict[int, MarketRules] = field(default_factory=dict)
    trading_fees: Counter[int] = field(default_factory=Counter)
    """What the fee account receives at the end of the current block, by asset."""
    minted: Counter[int] = field(default_factory=Counter)
    """The mints less the burns, by asset."""
    fee: int = 0
    fee_account: str = ""
    """Empty until a change sets it. The test genesis has no fee."""
    deposit: int = 0
    step_fee: int = 0
    free_step_count: int = 0
    """What remains of the own steps of the current transaction."""
    entries: dict[tuple[str, str, int | str], tuple[str, int]] = field(default_factory=dict)
    """The payer and the deposit of each entry but the orders, by owner, kind, and asset or trade key."""
    allowances: dict[tuple[str, str], Allowance] = field(default_factory=dict)
    """By sponsor and account."""
    refundable_entries: set[tuple[str, str, int | str]] = field(default_factory=set)
    """Those of `entries` whose refund restores an allowance."""
    payer: str = ""
    """Of the fees and deposits of the current transaction."""
    paid_fee: int = 0
    """Of the current transaction."""
    time: int = 0
    trades: list[Trade] = field(default_factory=list)
    """Of the current block."""
    order_ends: list[OrderEnd] = field(default_factory=list)
    """Of the current block."""
    transaction_index: int = 0
    origin: Origin = field(default_factory=Origin)
    """The origin of the current transaction."""
    later_items: list[Json] = field(default_factory=list)
    """The items that the current signer signed after the current transaction, and that executed before it."""
    next_items: list[Json] = field(default_factory=list)
    """The items that follow the current one in its batch."""
    former_ids: list[Json] = field(default_factory=list)
    """Of the current transaction."""
    item_index: int = 0
    has_scheduled: bool = False
    """Whether the current transaction has set or cleared a deadline."""

    def copy_state(self) -> "State":
        return State(**{name: copy(value) for name, value in vars(self).items()})

    def list_expiring_accounts(self, time: int) -> set[str]:
        return {account for account in self.pending_deadlines if self.deadlines[account] <= time}

    def begin_block(self, time: int) -> None:
        accounts = self.list_expiring_accounts(time)
        self.time, self.trades, self.order_ends, self.trading_fees = time, [], [], Counter()
        for account in sorted(
            accounts, key=lambda account: (self.deadlines[account], decode_address(account))
        ):
            self.end_orders([order for order in self.orders.values() if order.owner == account], "deadline")
        closed = [order for order in self.orders.values() if self.get_rules(order.market).status == "closed"]
        closed.sort(key=lambda order: (order.market, order.side, order.get_rank()))
        self.end_orders(closed, "market_closed")
        self.pending_deadlines -= accounts
        self.delete_unused_balances()

    def end_block(self, settings: Settings) -> None:
        for asset, amount in (+self.trading_fees).items():
            self.totals[self.fee_account, asset] += amount
        self.apply_settings(settings)

    def get_rules(self, market: int) -> MarketRules:
        return self.rules.get(market, MarketRules())

    def end_orders(self, orders: list[Order], reason: str) -> None:
        for order in orders:
            if self.orders.pop((order.owner, order.order_id), None):
                self.record_spending(order.deposit_payer, order.owner, deposit=-order.deposit)
            self.order_ends.append(
                OrderEnd(order.market, order.owner, reason, order.order_id, order.quantity)
            )

    def list_traders(self) -> list[tuple[int, str]]:
        """Returns each market and address with a trade or an order end in the current block, once."""
        parties = [(trade.market, address) for trade in self.trades for address in trade.parties]
        return list(dict.fromkeys(parties + [(end.market, end.owner) for end in self.order_ends]))

    def sum_deposits(self, address: str) -> int:
        orders = sum(order.deposit for order in self.orders.values() if order.deposit_payer == address)
        return orders + sum(amount for payer, amount in self.entries.values() if payer == address)

    def get_budget(self, payer: str) -> int:
        """Returns what `payer` can spend on fees and deposits for the account of the current transaction."""
        free, allowance = self.get_balance(payer, 0)[0], self.allowances.get((payer, self.origin.account))
        return min(free, max(allowance.limit - allowance.fees - allowance.deposits, 0)) if allowance else free

    def record_spending(self, payer: str, account: str, fee: int = 0, deposit: int = 0) -> None:
        """A negative `deposit` is a refund."""
        if old := self.allowances.get((payer, account)):
            self.allowances[payer, account] = Allowance(
                old.limit, old.fees + fee, max(old.deposits + deposit, 0)
            )

    def create_entry(self, owner: str, kind: str, name: int | str = 0) -> None:
        """Does nothing if the entry exists."""
        if (owner, kind, name) not in self.entries:
            deposit = self.deposit * DEPOSIT_COUNTS[kind]
            require_condition(self.get_budget(self.payer) >= deposit, "insufficient_deposit")
            self.entries[owner, kind, name] = self.payer, deposit
            if owner != self.origin.account or (kind, name) in (("balance", 0), ("grant counter", 0)):
                self.record_spending(self.payer, self.origin.account, fee=deposit)
            else:
                self.record_spending(self.payer, owner, deposit=deposit)
                self.refundable_entries.add((owner, kind, name))

    def delete_entry(self, owner: str, kind: str, name: int | str = 0) -> None:
        payer, deposit = self.entries.pop((owner, kind, name), (owner, 0))
        if (owner, kind, name) in self.refundable_entries:
            self.refundable_entries.remove((owner, kind, name))
            self.record_spending(payer, owner, deposit=-deposit)

    def delete_unused_balances(self) -> None:
        bids = (order for order in self.orders.values() if order.side == "buy" and order.deposit)
        used = {(order.owner, order.market + 1) for order in bids}
        for (owner, kind, asset), (_, amount) in list(self.entries.items()):
            is_deletable = amount and kind == "balance" and asset != 0
            if is_deletable and (owner, asset) not in used and not self.totals[owner, int(asset)]:
                self.delete_entry(owner, kind, asset)

    def apply_settings(self, settings: Settings) -> None:
        self.assets |= {item[0]: item[1:] for item in settings.assets}
        self.markets |= {item[0]: item[1:] for item in settings.markets}
        for market, fields in settings.rules:
            self.rules[market] = self.get_rules(market)._replace(**fields)
        self.fee = self.fee if settings.fee is None else settings.fee
        self.deposit = self.deposit if settings.deposit is None else settings.deposit
        self.step_fee = self.step_fee if settings.step_fee is None else settings.step_fee
        self.fee_account = settings.fee_account or self.fee_account

    def check_sizes(self, market: int, price: int, quantity: int) -> None:
        tick_size, lot_size = self.markets.get(market, (1, 1))
        require_condition(price % tick_size == 0, "invalid_price")
        require_condition(quantity % lot_size == 0, "invalid_quantity")

    def issue_amount(self, signer: str, account: str, asset: int, amount: int) -> None:
        require_condition(asset in self.assets and self.assets[asset][2] == signer, "not_issuer")
        for received_asset in (0, asset) if amount > 0 else ():
            self.create_entry(account, "balance", received_asset)
        self.totals[account, asset] += amount
        self.minted[asset] += amount
        require_condition(self.get_balance(account, asset)[0] >= 0, "insufficient_balance")

    def schedule_cancel(self, account: str, deadline: int | None) -> None:
        require_condition(all(item["op"] != "schedule_cancel" for item in self.later_items), "order_voided")
        if account in self.list_expiring_accounts(self.time):
            require_condition(all(owner != account for owner, _ in self.orders), "deadline_passed")
        self.has_scheduled = True
        self.deadlines.pop(account, None)
        self.pending_deadlines.discard(account)
        if deadline is None:
            self.delete_entry(account, "deadline")
        else:
            self.create_entry(account, "deadline")
            self.deadlines[account] = deadline
            self.pending_deadlines.add(account)

    def reduce_order(self, owner: str, operation: Json) -> bytes:
        order = self.find_order(owner, operation)
        require_condition(operation["quantity"] > 0, "zero_amount")
        self.check_sizes(order.market, 0, operation["quantity"])
        quantity = min(order.quantity, operation["quantity"])
        self.orders[owner, order.order_id] = replace(order, quantity=quantity)
        return SUCCESS_RECEIPT[:-8] + struct.pack("<Q", quantity)

    def get_balance(self, address: str, asset: int) -> tuple[int, int]:
        """Returns the free and the held amount."""
        holds = (order.get_hold() for order in self.orders.values() if order.owner == address)
        held = sum(amount for held_asset, amount in holds if held_asset == asset)
        held += self.sum_deposits(address) if asset == 0 else 0
        return self.totals[address, asset] - held, held

    def list_levels(self, market: int) -> dict[tuple[str, int], tuple[int, int]]:
        """Returns the quantity and the order count, by side and price."""
        levels: dict[tuple[str, int], tuple[int, int]] = {}
        for order in self.orders.values():
            if order.market == market:
                quantity, count = levels.get((order.side, order.price), (0, 0))
                levels[order.side, order.price] = quantity + order.quantity, count + 1
        return levels

    def move_funds(self, sender: str, recipient: str, asset: int, amount: int) -> None:
        self.totals[sender, asset] -= amount
        self.totals[recipient, asset] += amount

    def is_voided(self, order: Order) -> bool:
        return any(matches_order(item, order.market, order.order_id) for item in self.later_items)

    def find_order(self, owner: str, operation: Json) -> Order:
        key = owner, int(operation["orderId"])
        is_open = key in self.orders and self.orders[key].market == operation["market"]
        require_condition(is_open, "order_not_found")
        return self.orders[key]

    def remove_order(self, owner: str, operation: Json) -> Order:
        order = self.orders.pop((owner, self.find_order(owner, operation).order_id))
        self.record_spending(order.deposit_payer, owner, deposit=-order.deposit)
        return order

    def omit_replaced_orders(self, orders: list[Order]) -> list[Order]:
        """Leaves out the orders that a later item of the batch replaces."""
        replaced = {(it["market"], it["orderId"]) for it in self.next_items if it["op"] == "replace"}
        return [order for order in orders if (order.market, order.order_id) not in replaced]

    def list_former_ids(self) -> list[Json]:
        """Returns those of the current item."""
        return [former for former in self.former_ids if former["itemIndex"] == self.item_index]

    def find_former_orders(self, owner: str, former: Json) -> list[Order]:
        order = self.find_named_order(owner, former["market"], former["orderId"])
        return [order] if order and order.origin.valid_from < former["signedBefore"] else []

    def cancel_former_orders(self, owner: str) -> int:
        """Returns their number."""
        order_count = len(self.orders)
        for former in self.list_former_ids():
            self.end_orders(self.omit_replaced_orders(self.find_former_orders(owner, former)), "cancelled")
        return order_count - len(self.orders)

    def end_former_ids(self, owner: str) -> None:
        for former in self.list_former_ids():
            for order in self.find_former_orders(owner, former):
                valid_from = max(order.origin.valid_from, min(former["signedBefore"], self.origin.valid_from))
                origin = replace(order.origin, valid_from=valid_from)
                self.orders[owner, order.order_id] = replace(order, origin=origin)

    def find_named_order(self, owner: str, market: int, order_id: int) -> Order | None:
        order = self.orders.get((owner, order_id))
        return order if order and order.market == market else None

    def cancel_order(self, owner: str, operation: Json) -> None:
        former_count = self.cancel_former_orders(owner)
        named = self.find_named_order(owner, operation["market"], operation["orderId"])
        orders = [named] if named else []
        require_condition(bool(orders or former_count), "order_not_found")
        self.end_orders(orders, "cancelled")

    def fill_order(self, taker: Order, maker: Order, quantity: int) -> bytes:
        """Returns the encoding of the fill."""
        amounts = [
            (maker.market + 1, quantity),
            (0, compute_quote_amount(maker.price, quantity, maker.price_scale)),
        ]
        (taker_asset, taker_amount), (maker_asset, maker_amount) = (
            amounts if taker.side == "buy" else amounts[::-1]
        )
        fees = self.get_rules(maker.market).compute_fees(taker_amount, maker_amount)
        self.move_funds(maker.owner, taker.owner, taker_asset, taker_amount)
        self.move_funds(taker.owner, maker.owner, maker_asset, maker_amount)
        buyer = (taker if taker.side == "buy" else maker).owner
        self.entries.setdefault((buyer, "balance", maker.market + 1), (buyer, 0))
        payers = (taker.owner, taker_asset), (maker.owner, maker_asset), (maker.owner, taker_asset)
        for (payer, asset), fee in zip(
            payers, (fees.taker_fee, fees.maker_fee, -fees.maker_rebate), strict=True
        ):
            self.totals[payer, asset] -= fee
            self.trading_fees[asset] += fee
        maker = self.orders[maker.owner, maker.order_id] = replace(maker, quantity=maker.quantity - quantity)
        if maker.quantity == 0:
            self.end_orders([maker], "filled")
        side = SIDES.index(maker.side) + FEES_FLAG * any(fees)
        fill = struct.pack(
            "<32sQBQQ", decode_address(maker.owner), maker.order_id, side, maker.price, quantity
        )
        prefix = struct.pack("<I32sQ", self.transaction_index, decode_address(taker.owner), taker.order_id)
        encoding = prefix + fill + struct.pack("<Q", maker.quantity) + fees.encode_suffix()
        self.trades.append(Trade(maker.market, (taker.owner, maker.owner), encoding, fees))
        return fill + fees.encode_suffix()

    def place_order(self, order: Order, is_post_only: bool) -> bytes:
        require_condition(not self.is_voided(order), "order_voided")
        rules = self.get_rules(order.market)
        order, can_rest = (
            replace(order, price_scale=rules.price_scale),
            order.time_in_force not in ("ioc", "fok"),
        )
        is_admitted = rules.status == "active" or (rules.status == "post_only" and is_post_only)
        require_condition(is_admitted, f"market_{rules.status}")
        expiring_accounts = self.list_expiring_accounts(self.time)
        signed_at = self.origin.valid_from + CLOCK_SKEW_ALLOWANCE_MICROSECONDS
        is_late = signed_at < self.deadlines.get(order.owner, 0) <= self.time
        require_condition(not is_late and order.owner not in expiring_accounts, "deadline_passed")
        require_condition(order.price > 0 and order.quantity > 0, "zero_amount")
        self.check_sizes(order.market, order.price, order.quantity)
        require_condition((order.owner, order.order_id) not in self.orders, "duplicate_order_id")
        asset, hold = order.get_hold()
        require_condition(self.get_balance(order.owner, asset)[0] >= hold, "insufficient_balance")
        # Without a deposit, only the fill of a bid creates its balance.
        if order.side == "buy" and self.deposit:
            self.create_entry(order.owner, "balance", order.market + 1)
        deposit = self.deposit * DEPOSIT_COUNTS["order"] if can_rest else 0
        free = self.get_budget(self.payer) - (hold if asset == 0 and self.payer == order.owner else 0)
        require_condition(free >= deposit, "insufficient_deposit")
        makers = [
            maker
            for maker in self.orders.values()
            if maker.market == order.market and maker.side != order.side
            if maker.get_rank() + order.get_rank() <= 0
        ]
        require_condition(not (is_post_only and makers), "post_only_crosses")
        fills, self_trade_ids, remaining = [], [], order.quantity
        for maker in sorted(makers, key=Order.get_rank):
            if remaining == 0:
                break
            self.charge_step()
            if maker.owner == order.owner:
                self.end_orders([maker], "self_trade")
                self_trade_ids.append(struct.pack("<Q", maker.order_id))
            elif maker.owner in expiring_accounts:
                self.end_orders([maker], "deadline")
            else:
                quantity = min(remaining, maker.quantity)
                fills.append(self.fill_order(order, maker, quantity))
                remaining -= quantity
        require_condition(order.time_in_force != "fok" or remaining == 0, "not_filled")
        resting = remaining if can_rest else 0
        if resting:
            self.orders[order.owner, order.order_id] = replace(
                order,
                quantity=resting,
                origin=self.origin,
                deposit=deposit,
                deposit_payer=self.payer,
            )
            self.record_spending(self.payer, order.owner, deposit=deposit)
        else:
            self.end_orders([replace(order, quantity=remaining)], "dropped" if remaining else "filled")
        return b"\0" + encode_list(fills) + encode_list(self_trade_ids) + struct.pack("<Q", resting)

    def replace_order(self, owner: str, operation: Json) -> bytes:
        terms = {name: operation[name] for name in ("price", "quantity")}
        old = self.remove_order(owner, operation)
        require_condition(not old.origin.is_later_than(self.origin), "order_voided")
        order = replace(old, **terms)
        return self.place_order(order, operation["postOnly"] or order.time_in_force == "post_only")

    def cancel_orders(self, owner: str, operation: Json) -> bytes:
        former_count = self.cancel_former_orders(owner)
        orders = [
            order
            for order in self.orders.values()
            if order.owner == owner
            if matches_order(operation, order.market, order.order_id)
        ]
        self.end_orders(orders, "cancelled")
        return struct.pack("<BIB", CANCELLED_ALL_TAG, former_count + len(orders), 0)

    def execute_batch(self, account: str, mode: str, items: list[Json]) -> bytes:
        require_condition(all(item["op"] in ORDER_OPERATIONS for item in items), "malformed_payload")
        before, receipts = self.copy_state(), []
        for index, item in enumerate(items):
            self.item_index, self.next_items = index, items[index + 1 :]
            receipts.append(receipt := self.execute_operation(account, item))
            if mode == "all_or_nothing" and receipt[0] == FAILURE_TAG:
                vars(self).update(vars(before))
                return struct.pack("<BIB", BATCH_ABORTED_TAG, index, receipt[1])
        return bytes([BATCH_TAG]) + encode_list(receipts)

    def apply_operation(self, account: str, operation: Json) -> bytes:
        match operation:
            case {"op": "transfer", "to": recipient, "asset": asset, "amount": amount}:
                require_condition(self.get_balance(account, asset)[0] >= amount, "insufficient_balance")
                self.move_funds(account, recipient, asset, amount)
                for received_asset in (0, asset):
                    self.create_entry(recipient, "balance", received_asset)
            case {"op": "place", "timeInForce": time_in_force}:
                fields = [operation[name] for name in ("orderId", "market", "side", "price", "quantity")]
                return self.place_order(Order(account, *fields, time_in_force), time_in_force == "post_only")  # type: ignore[call-arg]
            case {"op": "mint", "to": recipient, "asset": asset, "amount": amount}:
                self.issue_amount(account, recipient, asset, amount)
            case {"op": "burn", "asset": asset, "amount": amount}:
                self.issue_amount(account, account, asset, -amount)
            case {"op": "replace"}:
                return self.replace_order(account, operation)
            case {"op": "cancel"}:
                self.cancel_order(account, operation)
            case {"op": "cancel_all"}:
                return self.cancel_orders(account, operation)
            case {"op": "schedule_cancel", "deadline": deadline}:
                self.schedule_cancel(account, deadline)
            case {"op": "reduce"}:
                return self.reduce_order(account, operation)
            case {"op": "batch", "mode": mode, "items": items}:
                return self.execute_batch(account, mode, items)
            case {"op": "grant_key", "key": key}:
                require_condition((account, key) not in self.grants, "duplicate_key")
                key_count = sum(owner == account for owner, _ in self.grants)
                require_condition(key_count < MAX_TRADE_KEYS, "too_many_keys")
                self.create_entry(account, "grant counter")
                self.create_entry(account, "trade key", key)
                self.grant_counts[account] += 1
                self.grants[account, key] = self.grant_counts[account]
                return struct.pack("<BQ", KEY_GRANTED_TAG, self.grants[account, key])
            case {"op": "revoke_key", "key": key}:
                require_condition(self.grants.pop((account, key), None) is not None, "key_not_found")
                self.delete_entry(account, "trade key", key)
            case {"op": "grant_allowance", "account": grantee, "limit": limit}:
                require_condition(limit > 0, "zero_amount")
                require_condition(grantee != account, "self_allowance")
                self.create_entry(grantee, "balance")
                self.create_entry(account, "allowance", grantee)
                deposits = self.allowances.get((account, grantee), Allowance()).deposits
                self.allowances[account, grantee] = Allowance(limit, 0, deposits)
            case {"op": "revoke_allowance", "account": grantee}:
                require_condition(
                    self.allowances.pop((account, grantee), None) is not None, "allowance_not_found"
                )
                self.delete_entry(account, "allowance", grantee)
        return SUCCESS_RECEIPT

    def execute_operation(self, account: str, operation: Json) -> bytes:
        """Returns the receipt. An operation that fails changes nothing."""
        before = self.copy_state()
        try:
            receipt = self.apply_operation(account, operation)
            if operation["op"] in ("place", "replace"):
                self.end_former_ids(account)
        except OperationError as error:
            vars(self).update(vars(before))
            receipt = encode_failure(error.args[0])
        return receipt

    def pay_fee(self, fee: int) -> None:
        if fee:
            self.paid_fee += fee
            self.entries.setdefault((self.fee_account, "balance", 0), (self.payer, 0))
            self.move_funds(self.payer, self.fee_account, 0, fee)
            self.record_spending(self.payer, self.origin.account, fee=fee)

    def charge_fee(self) -> bool:
        """Returns whether the payer covered the fee. Otherwise nothing is charged."""
        is_payable = self.get_budget(self.payer) >= self.fee
        self.pay_fee(self.fee if is_payable else 0)
        return is_payable

    def compute_min_sponsor_budget(self, operation: Json) -> int:
        """With a lower budget of its sponsor, the account of the current transaction pays for itself."""
        if all(item["op"] != "cancel_all" for item in operation.get("items", [operation])):
            return self.fee
        order_count = sum(order.owner == self.origin.account for order in self.orders.values())
        max_fee = self.fee + self.step_fee * (order_count - OWN_STEP_COUNT)
        return max(self.fee, min(max_fee, self.get_balance(self.origin.account, 0)[0]))

    def charge_step(self) -> None:
        self.free_step_count -= 1
        self.pay_fee(self.step_fee if self.free_step_count < 0 else 0)

    def execute_removal(self, account: str, operation: Json) -> bytes:
        """Returns the receipt of an operation whose fee exceeds the free balance of `account`."""
        if is_removal(operation):
            before, receipt = self.copy_state(), self.execute_operation(account, operation)
            self.delete_unused_balances()
            removed = [order for key, order in before.orders.items() if key not in self.orders]
            is_revoked = len(self.grants) + len(self.allowances) < len(before.grants) + len(before.allowances)
            is_complete = operation == {"op": "cancel_all", "market": None, "fromOrderId": 0}
            is_prepaid = is_complete or any(it.deposit == 0 or it.deposit_payer == account for it in removed)
            if (removed or is_revoked) and (self.charge_fee() or is_revoked or is_prepaid):
                return receipt
            vars(self).update(vars(before))
        return encode_failure("insufficient_fee")

    def find_delegation_error(self, signer: str, payload: Json) -> str | None:
        if (delegation := payload.get("delegation")) is None:
            return None
        if payload["operation"]["op"] not in {*ORDER_OPERATIONS, "batch"}:
            return "forbidden_operation"
        is_granted = self.grants.get((delegation["account"], signer)) == delegation["grantId"]
        return None if is_granted else "unauthorized_key"

    def execute_payload(self, signer: str, payload: Json) -> bytes:
        self.free_step_count = OWN_STEP_COUNT + len(payload["operation"].get("items", []))
        self.payer, self.paid_fee = signer, 0
        self.former_ids, self.item_index = payload.get("formerIds", []), 0
        if reason := self.find_delegation_error(signer, payload):
            return encode_failure(reason if self.charge_fee() else "insufficient_fee")
        sponsor = payload.get("sponsor", "")
        is_sponsored = (
            payload["operation"].get("to") != sponsor
            and (sponsor, self.origin.account) in self.allowances
            and self.get_budget(sponsor) >= self.compute_min_sponsor_budget(payload["operation"])
        )
        self.payer = sponsor if is_sponsored else self.origin.account
        if self.charge_fee():
            if any(map(is_renaming, payload["operation"].get("items", [payload["operation"]]))):
                return encode_failure("order_id_changed")
            receipt = self.execute_operation(self.origin.account, payload["operation"])
            self.delete_unused_balances()
            return receipt
        return self.execute_removal(self.origin.account, payload["operation"])


def encode_events(before: State, after: State, market: int) -> bytes:
    """Returns the trades and the level changes, without the list of traders."""
    old_levels, new_levels = before.list_levels(market), after.list_levels(market)
    keys = [key for key in old_levels | new_levels if old_levels.get(key) != new_levels.get(key)]
    changes = []
    for side, price in sort_levels(keys):
        quantity, count = new_levels.get((side, price), (0, 0))
        changes.append(struct.pack("<BQQQI", SIDES.index(side), price, quantity, 0, count))
    trades = [trade.encoding for trade in after.trades if trade.market == market]
    has_events = trades or changes or any(end.market == market for end in after.order_ends)
    return encode_list(trades) + encode_list(changes) if has_events else b""


def sort_levels(keys: Iterable[tuple[str, int]]) -> list[tuple[str, int]]:
    """Bids, then asks, each from the best price."""
    return sorted(keys, key=lambda key: (key[0], -key[1] if key[0] == "buy" else key[1]))
