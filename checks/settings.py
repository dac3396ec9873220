"""The encoding of the parameter changes of docs/formats.md, as far as the checks use them."""

import struct
from dataclasses import dataclass

from formats import Json, Reader, decode_address, encode_address, encode_string, require_valid
from market_model import STATUSES, MarketRules

ASSET_TAG, MARKET_TAG, FEE_TAG, FEE_ACCOUNT_TAG = range(4)
DEPOSIT_TAG, PRICE_SCALE_TAG, TRADING_FEES_TAG, STATUS_TAG, STEP_FEE_TAG = range(6, 11)


@dataclass(frozen=True)
class Settings:
    block_interval_us: int | None = None
    assets: tuple[tuple[int, str, int, str | None], ...] = ()
    """The number, the symbol, the decimals and the issuer."""
    markets: tuple[tuple[int, int, int], ...] = ()
    """The number, the tick size and the lot size."""
    fee: int | None = None
    fee_account: str | None = None
    deposit: int | None = None
    rules: tuple[tuple[int, dict[str, Json]], ...] = ()
    """A market, and the changed fields of its `MarketRules`. `encode_settings` needs all of them."""
    step_fee: int | None = None


def encode_settings(settings: Settings) -> bytes:
    """Returns what follows the two empty lists of a change."""
    items = b""
    for asset, symbol, decimals, issuer in settings.assets:
        items += struct.pack("<BH", ASSET_TAG, asset) + encode_string(symbol) + bytes([decimals])
        items += b"\1" + decode_address(issuer) if issuer else b"\0"
    items += b"".join(struct.pack("<BHQQ", MARKET_TAG, *market) for market in settings.markets)
    for market, fields in settings.rules:
        rules = MarketRules(**fields)
        items += struct.pack("<BHQ", PRICE_SCALE_TAG, market, rules.price_scale)
        items += struct.pack("<BHiI", TRADING_FEES_TAG, market, rules.maker_fee_ppm, rules.taker_fee_ppm)
        items += struct.pack("<BHB", STATUS_TAG, market, STATUSES.index(rules.status))
    if settings.step_fee is not None:
        items += struct.pack("<BQ", STEP_FEE_TAG, settings.step_fee)
    if settings.fee is not None:
        items += struct.pack("<BQ", FEE_TAG, settings.fee)
    if settings.deposit is not None:
        items += struct.pack("<BQ", DEPOSIT_TAG, settings.deposit)
    if settings.fee_account:
        items += bytes([FEE_ACCOUNT_TAG]) + decode_address(settings.fee_account)
    interval = (
        b"\0" if settings.block_interval_us is None else struct.pack("<BQ", 1, settings.block_interval_us)
    )
    return b"\1" + interval + struct.pack("<I", len(items)) + items


def read_settings(reader: Reader) -> Settings:
    interval = reader.read_fields("<Q")[0] if reader.read_integer("B") else None
    items, assets, markets, rules = Reader(reader.read(reader.read_integer())), [], [], []
    fee = fee_account = deposit = step_fee = None
    while tag := items.read(1):
        if tag[0] == MARKET_TAG:
            markets.append(items.read_fields("<HQQ"))
        elif tag[0] == PRICE_SCALE_TAG:
            market, price_scale = items.read_fields("<HQ")
            rules.append((market, {"price_scale": price_scale}))
        elif tag[0] == TRADING_FEES_TAG:
            market, maker_fee_ppm, taker_fee_ppm = items.read_fields("<HiI")
            rules.append((market, {"maker_fee_ppm": maker_fee_ppm, "taker_fee_ppm": taker_fee_ppm}))
        elif tag[0] == STATUS_TAG:
            market, status = items.read_fields("<HB")
            rules.append((market, {"status": STATUSES[status]}))
        elif tag[0] == STEP_FEE_TAG:
            step_fee = items.read_fields("<Q")[0]
        elif tag[0] == FEE_TAG:
            fee = items.read_fields("<Q")[0]
        elif tag[0] == DEPOSIT_TAG:
            deposit = items.read_fields("<Q")[0]
        elif tag[0] == FEE_ACCOUNT_TAG:
            fee_account = encode_address(items.read(32))
        else:
            require_valid(tag[0] == ASSET_TAG, f"no scenario approves a setting with the tag {tag[0]}")
            asset, symbol = items.read_fields("<H")[0], items.read(items.read_integer()).decode()
            decimals, has_issuer = items.read_fields("<BB")
            assets.append((asset, symbol, decimals, encode_address(items.read(32)) if has_issuer else None))
    return Settings(
        interval, tuple(assets), tuple(markets), fee, fee_account, deposit, tuple(rules), step_fee
    )
