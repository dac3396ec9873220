"""The price scale, the trading fees, the status, the order ends and the allowances of docs/exchange.md."""

import struct
from fractions import Fraction
from math import ceil, floor
from typing import NamedTuple

from formats import Reader, encode_address

STATUSES = ["active", "post_only", "cancel_only", "closed"]
END_REASONS = ["filled", "cancelled", "replaced", "self_trade", "deadline", "market_closed", "dropped"]
FIRST_ORDER_ENDS_TOPIC = 3 * 2**16
FEES_FLAG = 2
"""Added to the side of a fill or a trade that ends with its fees."""


class FillFees(NamedTuple):
    taker_fee: int
    maker_fee: int
    maker_rebate: int

    def encode_suffix(self) -> bytes:
        return struct.pack("<3Q", *self) if any(self) else b""


class MarketRules(NamedTuple):
    price_scale: int = 1
    maker_fee_ppm: int = 0
    taker_fee_ppm: int = 0
    status: str = "active"

    def compute_fees(self, taker_amount: int, maker_amount: int) -> FillFees:
        """The amounts are what each side receives before its fee."""
        maker_rate, taker_rate = Fraction(self.maker_fee_ppm, 10**6), Fraction(self.taker_fee_ppm, 10**6)
        return FillFees(
            ceil(taker_amount * taker_rate),
            max(ceil(maker_amount * maker_rate), 0),
            max(floor(taker_amount * -maker_rate), 0),
        )


class OrderEnd(NamedTuple):
    market: int
    owner: str
    reason: str
    order_id: int
    remaining_quantity: int


class Allowance(NamedTuple):
    limit: int = 0
    fees: int = 0
    deposits: int = 0


def compute_quote_amount(price: int, quantity: int, price_scale: int) -> int:
    amount, remainder = divmod(price * quantity, price_scale)
    assert remainder == 0, f"{price=} times {quantity=} is not a multiple of {price_scale=}"
    return amount


def parse_order_ends(market: int, encoding: bytes) -> list[OrderEnd]:
    reader = Reader(encoding)
    records = [reader.read_fields("<32sQQB") for _ in range(reader.read_integer() if encoding else 0)]
    reader.require_end()
    return [
        OrderEnd(market, encode_address(owner), END_REASONS[reason], order_id, quantity)
        for owner, order_id, quantity, reason in records
    ]
