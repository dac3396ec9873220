"""What a transaction can do. docs/exchange.md has the rules. Amounts are integers below 2**64."""

from dataclasses import dataclass
from typing import Literal

Side = Literal["buy", "sell"]
TimeInForce = Literal["gtc", "ioc", "post_only"]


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


@dataclass(frozen=True, slots=True, kw_only=True)
class Replace:
    """Atomically cancels `order_id`, and places an order with the same side and time in force."""

    market: int
    order_id: int
    new_order_id: int
    price: int
    quantity: int
    post_only: bool = False


@dataclass(frozen=True, slots=True, kw_only=True)
class Cancel:
    market: int
    order_id: int


Operation = Transfer | Place | Replace | Cancel
