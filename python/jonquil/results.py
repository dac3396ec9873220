"""What the client returns. Addresses are bech32m text, and hashes are hexadecimal text."""

from dataclasses import KW_ONLY, dataclass, fields
from datetime import UTC, datetime, timedelta
from typing import Generic, Literal, TypeVar

from ._native import Transaction
from .operations import Delegation, Side, TimeInForce

_T = TypeVar("_T")


class _Deliverable:
    """A stream uses the slot to learn that an interrupt has discarded the object before the caller got it."""

    __slots__ = ("_delivery_guard",)


@dataclass(frozen=True, slots=True)
class Verified(_Deliverable):
    """A value that the commit certificate of the block at `height` proves."""

    height: int
    time_us: int
    """The time of that block, in microseconds since the Unix epoch."""

    @property
    def time(self) -> datetime:
        """The time of that block, in UTC."""
        return datetime.fromtimestamp(0, UTC) + timedelta(microseconds=self.time_us)


@dataclass(frozen=True, slots=True)
class Fill:
    """One trade of the signer with a resting order, at the price of the resting order."""

    maker: str
    maker_order_id: int
    maker_side: Side
    price: int
    quantity: int
    taker_fee: int = 0
    """In the asset that the taker receives."""
    maker_fee: int = 0
    """In the asset that the maker receives."""
    maker_rebate: int = 0
    """The part of `taker_fee` that the maker receives."""


@dataclass(frozen=True, slots=True)
class Success:
    """All fields are empty or zero unless the operation placed or reduced an order."""

    fills: tuple[Fill, ...]
    self_trade_order_ids: tuple[int, ...]
    resting_quantity: int


@dataclass(frozen=True, slots=True)
class Failure:
    """The operation changed no order or balance but for the fee. docs/exchange.md lists the reasons."""

    reason: str
    """`reason_CODE` for one that a later release has added."""


@dataclass(frozen=True, slots=True)
class Truncated:
    """The order reached a work limit or a state limit. Its fills stand, and its remainder was dropped."""

    fills: tuple[Fill, ...]
    self_trade_order_ids: tuple[int, ...]


@dataclass(frozen=True, slots=True)
class CancelledAll:
    order_count: int
    next_order_id: int | None
    """Set if a limit of the block stopped the operation: the `from_order_id` that continues it."""


@dataclass(frozen=True, slots=True)
class BatchResults:
    results: tuple[Success | Failure | Truncated | CancelledAll, ...]
    """One for each item. An item may have failed although the transaction has no `failure_reason`."""


@dataclass(frozen=True, slots=True)
class BatchAborted:
    """An item of an all-or-nothing batch failed, so no order or balance changed but for the fee."""

    item_index: int
    reason: str


@dataclass(frozen=True, slots=True)
class KeyGranted:
    grant_id: int


Receipt = Success | Failure | Truncated | CancelledAll | BatchResults | BatchAborted | KeyGranted


@dataclass(frozen=True, slots=True)
class Confirmation(Verified):
    transaction_id: str
    index: int
    """The position of the transaction in its block."""
    receipt: Receipt
    failure_reason: str | None
    """Why the transaction as a whole failed, or `None`. A failure keeps its fee, and still voids orders."""


@dataclass(frozen=True, slots=True, eq=False)
class TransactionDetails(Confirmation):
    """A confirmation with its transaction. It equals the `Confirmation` that the submission has returned."""

    transaction: Transaction
    """It has the `signer`, the `operation` and the `memo`."""
    payer: str
    """The sponsor if it has paid, or else the account for which the signer acts."""
    fee: int | None
    """As in `AccountEntry`, for `payer`."""
    deposit: int | None
    refund: int | None

    def __eq__(self, other: object) -> bool:
        if not isinstance(other, Confirmation):
            return NotImplemented
        return all(getattr(self, field.name) == getattr(other, field.name) for field in fields(Confirmation))

    __hash__ = Confirmation.__hash__


@dataclass(frozen=True, slots=True)
class FormerId:
    """The item at `item_index` also acts on `order_id`, if that was signed before `signed_before_us`."""

    item_index: int
    market: int
    order_id: int
    signed_before_us: int


UnverifiedStatus = Literal["pending", "expired", "unknown"]


@dataclass(frozen=True, slots=True)
class AssetBalance:
    asset: int
    free: int
    held: int
    """Held by open orders, and for asset 0 also as deposits."""


@dataclass(frozen=True, slots=True)
class Account(Verified):
    address: str
    balances: tuple[AssetBalance, ...]

    def get_balance(self, asset: int = 0) -> AssetBalance:
        """Return zero amounts for an asset without a balance."""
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
class OrderLookup(Verified):
    order: OpenOrder | None
    """`None` unless the order is open."""


@dataclass(frozen=True, slots=True)
class OrderEnd:
    height: int
    market: int
    order_id: int
    reason: Literal["filled", "cancelled", "replaced", "self_trade", "deadline", "market_closed", "dropped"]
    remaining_quantity: int


@dataclass(frozen=True, slots=True)
class OrderHistoryPage(Verified):
    entries: tuple[OrderEnd, ...]
    """Newest first."""
    next_cursor: str | None
    """`None` on the last page. An earlier page may be empty."""


@dataclass(frozen=True, slots=True)
class TradeKey:
    key: str
    grant_id: int


@dataclass(frozen=True, slots=True)
class TradeKeys(Verified):
    address: str
    keys: tuple[TradeKey, ...]

    def find_delegation(self, key: str) -> Delegation | None:
        """Return what a `Signer` of `key` needs, if it is one of the keys."""
        return next((Delegation(self.address, item.grant_id) for item in self.keys if item.key == key), None)


@dataclass(frozen=True, slots=True)
class Allowance:
    limit: int
    fees: int
    """Paid since the grant."""
    deposits: int
    """Paid and not yet refunded."""
    available: int


@dataclass(frozen=True, slots=True)
class AllowanceLookup(Verified):
    allowance: Allowance | None


@dataclass(frozen=True, slots=True)
class CancelDeadline(Verified):
    address: str
    deadline_us: int | None
    """It has passed if it is at most `time_us`. `None` if there was none, or it was cleared."""


@dataclass(frozen=True, slots=True)
class Asset:
    asset: int
    symbol: str
    """Empty for an asset of the genesis that no change has defined."""
    decimals: int
    issuer: str | None
    supply: int | None
    """The sum of all balances. `None` before the first block of rules version 2."""


@dataclass(frozen=True, slots=True)
class Market:
    """Trades asset `market + 1` against asset 0."""

    market: int
    tick_size: int
    lot_size: int


MarketStatus = Literal["active", "post_only", "cancel_only", "closed"]


@dataclass(frozen=True, slots=True)
class MarketRules:
    market: int
    price_scale: int
    """A fill moves `price * quantity // price_scale` of asset 0, without a remainder."""
    maker_fee_ppm: int
    """A negative value is a rebate."""
    taker_fee_ppm: int
    status: MarketStatus


@dataclass(frozen=True, slots=True)
class MarketChange:
    """Lists or changes the market of `asset`, a symbol or a number. `None` keeps a field."""

    asset: str | int
    _: KW_ONLY
    tick: str | int | None = None
    """A text such as `"0.10 USDC"`, or the chain's integer."""
    lot: str | int | None = None
    price_scale: int | None = None
    maker_fee_ppm: int | None = None
    taker_fee_ppm: int | None = None
    status: MarketStatus | None = None


@dataclass(frozen=True, slots=True)
class Parameters(Verified):
    assets: tuple[Asset, ...]
    """Indexed by asset."""
    markets: tuple[Market, ...]
    """In ascending order. An asset may have no market."""
    fee: int
    fee_account: str
    max_state_entries: int
    max_account_orders: int
    block_interval_us: int
    deposit: int
    """Held in asset 0 for each new state entry."""
    step_fee: int
    market_rules: tuple[MarketRules, ...]
    """One for each of `markets`."""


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
    phase: Literal["recovering", "syncing", "stalled", "active", "halted"]
    height: int
    earliest_height: int
    pending_transaction_count: int
    halt_height: int | None
    """The last height that the node will commit before an upgrade."""


@dataclass(frozen=True, slots=True)
class ValidatorActivity:
    name: str
    public_key: str
    state: Literal["voting", "reachable", "halted", "down", "absent"]
    """docs/validators.md defines the states."""
    vote_count: int
    last_vote_height: int | None
    proposal_count: int
    is_suspended: bool
    """Whether the proposer election skips it."""
    suspended_until: int | None
    """The last height of a suspension for a failed round."""


@dataclass(frozen=True, slots=True)
class ActivityReport:
    """What one node has seen of the validators in its last `block_count` blocks. None of it is verified."""

    epoch: int
    block_count: int
    certificate_count: int
    failures_to_stall: int | None
    """How many more validators must fail to stall the chain. A follower cannot tell."""
    validators: tuple[ValidatorActivity, ...]


@dataclass(frozen=True, slots=True)
class AccountEntry:
    """A committed transaction that the account sent or sponsored, or a successful transfer or mint to it.

    A sponsored transfer moves the funds of `transaction.signer`, and is listed also if it has failed.
    """

    confirmation: Confirmation
    transaction: Transaction
    """It has the `operation` and the `memo`."""
    fee: int | None
    """What the account has paid in asset 0. All amounts are `None` for a sender before rules version 5."""
    deposit: int | None
    """What has moved from its free to its held balance, for new state entries."""
    refund: int | None
    """What has moved back, for deleted entries."""


@dataclass(frozen=True, slots=True)
class FeeIncome:
    """The sum of the fees in one asset that one block has paid to `account`."""

    account: str
    asset: int
    amount: int


@dataclass(frozen=True, slots=True)
class HistoryPage(Verified):
    """Consecutive entries, newest first. Without a cursor, the first is the newest at `height`."""

    entries: tuple[AccountEntry, ...]
    next_cursor: str | None
    """`None` on the last page. An earlier page may have fewer entries than the limit."""


@dataclass(frozen=True, slots=True)
class Update(Verified, Generic[_T]):
    """What one block adds to a stream; `items` may be empty. `from_height=height + 1` resumes after it."""

    items: tuple[_T, ...]


@dataclass(frozen=True, slots=True)
class Trade:
    transaction_index: int
    """The position of the taker's transaction in the block."""
    taker: str
    taker_order_id: int
    maker: str
    maker_order_id: int
    maker_side: Side
    price: int
    quantity: int
    maker_remaining_quantity: int
    taker_fee: int = 0
    maker_fee: int = 0
    maker_rebate: int = 0
    """The fees are those of the `Fill`."""


@dataclass(frozen=True, slots=True)
class AccountFill:
    market: int
    trade: Trade


@dataclass(frozen=True, slots=True)
class LevelChange:
    """A price level after the block. A `quantity` of 0 removes the level."""

    side: Side
    price: int
    quantity: int
    order_count: int


@dataclass(frozen=True, slots=True)
class BookUpdate(OrderBook):
    changes: tuple[LevelChange, ...] | None
    """Since the previous update, at any depth. `None` for a snapshot."""
