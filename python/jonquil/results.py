"""What the client returns. Addresses are bech32m text, and hashes are hexadecimal text."""

from dataclasses import dataclass
from typing import Literal

from .operations import Side, TimeInForce


@dataclass(frozen=True, slots=True)
class Verified:
    """A value that the commit certificate of the block at `height` proves."""

    height: int
    time_us: int
    """The time of that block, in microseconds since the Unix epoch."""


@dataclass(frozen=True, slots=True)
class Fill:
    """One trade of the signer with a resting order, at the price of the resting order."""

    maker: str
    maker_order_id: int
    maker_side: Side
    price: int
    quantity: int


@dataclass(frozen=True, slots=True)
class Success:
    """All fields are empty or zero unless the operation placed an order."""

    fills: tuple[Fill, ...]
    self_trade_order_ids: tuple[int, ...]
    resting_quantity: int


@dataclass(frozen=True, slots=True)
class Failure:
    """The operation changed nothing. docs/exchange.md lists the reasons."""

    reason: str


Receipt = Success | Failure


@dataclass(frozen=True, slots=True)
class Confirmation(Verified):
    transaction_id: str
    index: int
    """The position of the transaction in its block."""
    receipt: Receipt
    failure_reason: str | None
    """Why the transaction as a whole changed nothing but the fee; `None` if it succeeded."""


UnverifiedStatus = Literal["pending", "expired", "unknown"]


@dataclass(frozen=True, slots=True)
class AssetBalance:
    asset: int
    free: int
    held: int
    """Held by open orders."""


@dataclass(frozen=True, slots=True)
class Account(Verified):
    address: str
    balances: tuple[AssetBalance, ...]

    def get_balance(self, asset: int = 0) -> AssetBalance:
        """Return zero amounts for an asset that the account never held."""
        return next((item for item in self.balances if item.asset == asset), AssetBalance(asset, 0, 0))


@dataclass(frozen=True, slots=True)
class PriceLevel:
    price: int
    quantity: int
    order_count: int


@dataclass(frozen=True, slots=True)
class OrderBook(Verified):
    """Each side starts at its best price."""

    market: int
    bids: tuple[PriceLevel, ...]
    asks: tuple[PriceLevel, ...]
    has_more_bids: bool
    has_more_asks: bool


@dataclass(frozen=True, slots=True)
class OpenOrder:
    order_id: int
    market: int
    side: Side
    price: int
    quantity: int
    """The unfilled quantity."""
    time_in_force: TimeInForce


@dataclass(frozen=True, slots=True)
class OpenOrders(Verified):
    orders: tuple[OpenOrder, ...]
    has_more: bool


@dataclass(frozen=True, slots=True)
class Block(Verified):
    block_id: str
    parent_id: str
    state_root: str
    transaction_count: int
    transaction_ids: tuple[str, ...] | None
    """`None` unless they were requested."""


@dataclass(frozen=True, slots=True)
class NodeStatus:
    """What a node says about itself. None of it is verified."""

    chain_id: str
    region: str
    phase: Literal["recovering", "syncing", "stalled", "active"]
    height: int
    earliest_height: int
    pending_transaction_count: int
