"""What a transaction can do. docs/exchange.md has the rules. Amounts are integers below 2**64."""

import time
from collections.abc import Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Literal

if TYPE_CHECKING:
    from ._native import Signer

Side = Literal["buy", "sell"]
TimeInForce = Literal["gtc", "ioc", "post_only", "fok"]


@dataclass(frozen=True, slots=True, kw_only=True)
class Transfer:
    to: str
    amount: int
    asset: int = 0


@dataclass(frozen=True, slots=True, kw_only=True)
class Place:
    market: int
    order_id: int
    """Chosen by the client, and unique among the open orders of the account."""
    side: Side
    price: int
    quantity: int
    time_in_force: TimeInForce = "gtc"


@dataclass(frozen=True, slots=True, kw_only=True, eq=False)
class Replace:
    """Atomically gives `order_id` a new price and quantity, at the end of its queue."""

    market: int
    order_id: int
    new_order_id: int | None = None
    """Signing refuses another value than `order_id`. Blocks from before rules version 7 can have one."""
    price: int
    quantity: int
    post_only: bool = False

    @property
    def _signed_new_order_id(self) -> int:
        return self.order_id if self.new_order_id is None else self.new_order_id

    def _get_signed_fields(self) -> tuple[int, ...]:
        return (
            self.market,
            self.order_id,
            self._signed_new_order_id,
            self.price,
            self.quantity,
            self.post_only,
        )

    def __eq__(self, other: object) -> bool:
        """A decoded replacement always has a `new_order_id`, and equals the one that was signed."""
        return isinstance(other, Replace) and self._get_signed_fields() == other._get_signed_fields()

    def __hash__(self) -> int:
        return hash(self._get_signed_fields())


@dataclass(frozen=True, slots=True, kw_only=True)
class Cancel:
    market: int
    order_id: int


@dataclass(frozen=True, slots=True, kw_only=True)
class CancelAll:
    """Cancels the orders in `market`, or in all markets, whose ID or alias is at least `from_order_id`."""

    market: int | None = None
    from_order_id: int = 0


@dataclass(frozen=True, slots=True, kw_only=True)
class Reduce:
    """Lowers the unfilled quantity of an order to at most `quantity`. The order keeps its queue position."""

    market: int
    order_id: int
    quantity: int


@dataclass(frozen=True, slots=True, kw_only=True)
class ScheduleCancel:
    """Cancels all orders of the account at a block time. It replaces the previous deadline."""

    deadline_us: int | None
    """Microseconds since the Unix epoch. `None` clears the deadline."""

    @classmethod
    def from_timeout(cls, seconds: float, signer: "Signer | None" = None) -> "ScheduleCancel":
        """Set the deadline `seconds` after `signer.get_time_us()`, or else after the system clock."""
        now_us = signer.get_time_us() if signer else time.time_ns() // 1000
        return cls(deadline_us=now_us + round(seconds * 10**6))


BatchItem = Place | Replace | Cancel | CancelAll | Reduce | ScheduleCancel


@dataclass(frozen=True, slots=True)
class Batch:
    """Executes 1 to 221 `items` in order, with no other transaction between them."""

    items: Sequence[BatchItem]
    mode: Literal["per_item", "all_or_nothing"] = "per_item"
    """Whether a failed item is skipped, or undoes the whole batch."""


@dataclass(frozen=True, slots=True)
class GrantKey:
    """Lets the key with the address `key` trade for the account. It can never transfer."""

    key: str


@dataclass(frozen=True, slots=True)
class RevokeKey:
    """The orders that `key` has placed stay open."""

    key: str


@dataclass(frozen=True, slots=True, kw_only=True)
class Mint:
    """Creates `amount` in the balance of `to`. Only the issuer of `asset` can sign it."""

    to: str
    asset: int
    amount: int


@dataclass(frozen=True, slots=True, kw_only=True)
class Burn:
    """Destroys `amount` of the signer's free balance. Only the issuer of `asset` can sign it."""

    asset: int
    amount: int


@dataclass(frozen=True, slots=True, kw_only=True)
class GrantAllowance:
    """Lets `account` spend up to `limit` of the signer's asset 0 on fees and deposits."""

    account: str
    limit: int


@dataclass(frozen=True, slots=True)
class RevokeAllowance:
    """The outstanding deposits still return to the signer."""

    account: str


Operation = (
    Transfer | BatchItem | Batch | GrantKey | RevokeKey | Mint | Burn | GrantAllowance | RevokeAllowance
)


@dataclass(frozen=True, slots=True)
class Delegation:
    """States that the signer is a trade key of `account`."""

    account: str
    grant_id: int
