"""Symbols and exact decimal amounts. The arithmetic is that of the Rust client."""

from decimal import Decimal
from typing import Literal

from ._native import NativeUnits
from .operations import Place, Side, TimeInForce, Transfer

_MAX_EXPONENT = 100


class Units:
    """Converts between display units and the integers of operations and results. See `Client.get_units`.

    An asset or a market is a symbol or a number. A value in display units is a `Decimal`, or a text with its
    symbol such as `"1.5 BTC"`. Nothing is rounded: a value that does not fit raises `ValueError`.
    """

    def __init__(self, native: NativeUnits) -> None:
        self._native = native

    def find_asset(self, asset: str | int) -> int:
        return self._native.find_asset(asset)

    def find_market(self, market: str | int) -> int:
        """The symbol of a market is that of its traded asset."""
        return self._native.find_market(market)

    def _encode_value(
        self, kind: Literal["amount", "price", "quantity"], name: str | int, value: Decimal | str
    ) -> int:
        if isinstance(value, str):
            return self._native.parse_value(kind, name, value, has_symbol=True)
        if not isinstance(value, Decimal):
            raise TypeError(f"{kind}: expected a Decimal or a text such as '1.5 BTC', found {value!r}")
        if not value.is_finite() or value < 0 or abs(value.adjusted()) > _MAX_EXPONENT:
            raise ValueError(f"{kind}: {value} is out of range")
        return self._native.parse_value(kind, name, f"{value:f}", has_symbol=False)

    def encode_amount(self, asset: str | int, amount: Decimal | str) -> int:
        return self._encode_value("amount", asset, amount)

    def encode_price(self, market: str | int, price: Decimal | str) -> int:
        """`price` is per whole unit of the traded asset, and a multiple of the tick."""
        return self._encode_value("price", market, price)

    def encode_quantity(self, market: str | int, quantity: Decimal | str) -> int:
        """`quantity` is a multiple of the lot."""
        return self._encode_value("quantity", market, quantity)

    def decode_amount(self, asset: str | int, amount: int) -> Decimal:
        return Decimal(self._native.format_value("amount", asset, amount))

    def decode_price(self, market: str | int, price: int) -> Decimal:
        return Decimal(self._native.format_value("price", market, price))

    def decode_quantity(self, market: str | int, quantity: int) -> Decimal:
        return Decimal(self._native.format_value("quantity", market, quantity))

    def build_transfer(self, *, to: str, asset: str | int, amount: Decimal | str) -> Transfer:
        return Transfer(to=to, asset=self.find_asset(asset), amount=self.encode_amount(asset, amount))

    def build_place(
        self,
        *,
        market: str | int,
        order_id: int,
        side: Side,
        price: Decimal | str,
        quantity: Decimal | str,
        time_in_force: TimeInForce = "gtc",
    ) -> Place:
        return Place(
            market=self.find_market(market),
            order_id=order_id,
            side=side,
            price=self.encode_price(market, price),
            quantity=self.encode_quantity(market, quantity),
            time_in_force=time_in_force,
        )
