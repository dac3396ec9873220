"""Real listings through the package and the command line: display units, trading fees and status."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import replace
from decimal import Decimal
from itertools import islice
from pathlib import Path
from typing import Any

import pytest

import jonquil
from jonquil import MarketChange, Signer, SigningKey
from localnet import BINARY, TIMEOUT_SECONDS, Localnet, wait_until


class Exchange:
    """A chain whose asset 0 is USDC. Each test lists its own asset."""

    def __init__(self, stack: ExitStack, directory: Path) -> None:
        self.directory, self.localnet = directory, Localnet(stack, directory / "net")
        self.client = stack.enter_context(self.localnet.create_client())
        self.issuer = self.create_signer()
        usdc = jonquil.Asset(0, "USDC", 6, self.issuer.address, None)
        self.change_parameters(assets=[usdc])
        self.mint_amount(self.issuer, "USDC", 1000)
        self.change_parameters(fee="0.001 USDC", deposit="0.1 USDC")

    def create_signer(self) -> Signer:
        key = SigningKey.generate_random()
        key.write_file(self.directory / key.address)
        return Signer(key, self.client.chain_id)

    def change_parameters(self, **settings: Any) -> str:
        change, approvals = self.directory / "change.json", [self.directory / f"{it}" for it in range(3)]
        self.client.propose_parameter_change(change, **settings)
        description = self.client.describe_change(change)
        for home, approval in zip(self.localnet.homes, approvals, strict=False):
            SigningKey.read_file(f"{home}/validator.key").sign_change(change, approval)
        self.client.submit_change(change, approvals)
        self.units = self.client.get_units()
        return description

    def list_asset(self, symbol: str, decimals: int = 8, **fields: Any) -> str:
        asset = jonquil.Asset(
            len(self.client.get_parameters().assets), symbol, decimals, self.issuer.address, None
        )
        fields = {"tick": "0.10 USDC", "lot": f"0.00001 {symbol}"} | fields
        return self.change_parameters(assets=[asset], markets=[MarketChange(symbol, **fields)])

    def submit_operation(self, signer: Signer, operation: jonquil.Operation) -> jonquil.Confirmation:
        return self.client.submit_transaction(signer.sign_operation(operation))

    def mint_amount(self, recipient: Signer, symbol: str, whole_units: int) -> None:
        asset, amount = self.units.find_asset(symbol), self.units.encode_amount(symbol, Decimal(whole_units))
        mint = jonquil.Mint(to=recipient.address, asset=asset, amount=amount)
        assert self.submit_operation(self.issuer, mint).failure_reason is None

    def create_trader(self, symbol: str, whole_units: int = 1) -> Signer:
        trader = self.create_signer()
        self.mint_amount(trader, "USDC", 100_000)
        self.mint_amount(trader, symbol, whole_units)
        return trader

    def place_order(
        self, signer: Signer, side: jonquil.Side, quantity: str, price: str, **fields: Any
    ) -> Any:
        fields = {"market": quantity.split()[1], "order_id": 1, **fields}
        place = self.units.build_place(side=side, price=price, quantity=quantity, **fields)
        return self.submit_operation(signer, place).receipt

    def run_command(self, *arguments: str, exit_code: int = 0) -> str:
        """Return the output with single spaces."""
        options = (
            f"--genesis={self.localnet.genesis}",
            f"--endpoints={self.localnet.endpoints[0]}",
            "--state-dir=.",
        )
        result = subprocess.run(
            [BINARY, *arguments, *options],
            cwd=self.directory,
            timeout=TIMEOUT_SECONDS,
            capture_output=True,
            text=True,
        )
        assert result.returncode == exit_code, result.stderr
        return " ".join((result.stderr if exit_code else result.stdout).split())


@pytest.fixture(scope="module")
def exchange(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Exchange]:
    with ExitStack() as stack:
        yield Exchange(stack, tmp_path_factory.mktemp("markets"))


def test_fill_at_a_real_price_states_its_fees(exchange: Exchange) -> None:
    assert "tick 100000 (0.1 USDC)" in exchange.list_asset("BTC", maker_fee_ppm=-100, taker_fee_ppm=500)
    maker, taker, units = exchange.create_trader("BTC"), exchange.create_trader("BTC"), exchange.units
    market = units.find_market("btc")
    assert exchange.client.get_parameters().market_rules[-1] == jonquil.MarketRules(
        market, 10**8, -100, 500, "active"
    )
    exchange.place_order(maker, "buy", "0.5 BTC", "65000.10 USDC")
    [fill] = exchange.place_order(taker, "sell", "0.29 BTC", "65000 USDC").fills
    assert units.decode_price(market, fill.price) == Decimal("65000.1")
    assert units.decode_quantity(market, fill.quantity) == Decimal("0.29")
    # The taker receives 18,850.029 USDC.
    assert (fill.taker_fee, fill.maker_fee, fill.maker_rebate) == (9_425_015, 0, 1_885_002)
    free = exchange.client.get_account(taker.address).get_balance().free
    assert units.decode_amount("USDC", free) == Decimal("118840.602985")


def test_cheap_asset_trades_below_the_smallest_quote_unit(exchange: Exchange) -> None:
    exchange.list_asset("PEPE", 4, tick="0.000000001 USDC", lot="1000 PEPE")
    maker, taker = exchange.create_trader("PEPE", 10**12), exchange.create_trader("PEPE")
    exchange.place_order(maker, "sell", "1000000000000 PEPE", "0.000010001 USDC")
    exchange.place_order(taker, "buy", "3000 PEPE", "0.000010001 USDC")
    assert "0 99999.968997 USDC 0 USDC" in exchange.run_command("query", "account", taker.address)
    assert "ask 0.000010001 USDC 999999997000 PEPE 1" in exchange.run_command("query", "book", "PEPE")


def test_status_restricts_orders_and_closing_releases_holds(exchange: Exchange) -> None:
    exchange.list_asset("SOL", status="post_only")
    trader, terms = exchange.create_trader("SOL"), ("1 SOL", "150 USDC")
    assert exchange.place_order(trader, "buy", *terms).reason == "market_post_only"
    assert exchange.place_order(trader, "buy", *terms, time_in_force="post_only").resting_quantity == 10**8
    exchange.change_parameters(markets=[MarketChange("SOL", status="cancel_only")])
    assert exchange.place_order(trader, "buy", *terms, order_id=2).reason == "market_cancel_only"
    with pytest.raises(jonquil.RpcError, match="has open orders"):
        exchange.change_parameters(markets=[MarketChange("SOL", tick="1 USDC")])
    exchange.change_parameters(markets=[MarketChange("SOL", status="closed")])
    assert exchange.place_order(trader, "buy", *terms, order_id=2).reason == "market_closed"
    wait_until(lambda: exchange.client.get_account(trader.address).get_balance().held == 0)


@pytest.mark.parametrize(
    ("value", "error_type"),
    [
        (1.5, TypeError),
        (15, TypeError),
        ("15", ValueError),
        ("1.5", ValueError),
        ("1.5 BTC", ValueError),
        (Decimal("1.0000001"), ValueError),
        (Decimal("-1"), ValueError),
        (Decimal("NaN"), ValueError),
        (Decimal("1e999999999"), ValueError),
    ],
)
def test_bad_amount_is_named(exchange: Exchange, value: Any, error_type: type[Exception]) -> None:
    with pytest.raises(error_type) as error:
        exchange.units.encode_amount("USDC", value)
    assert str(value) in str(error.value)


def test_command_line_takes_display_units_and_refuses_mixed_ones(exchange: Exchange) -> None:
    exchange.list_asset("XMR")
    trader, run_command = exchange.create_trader("XMR"), exchange.run_command
    key, market = f"--key={trader.address}", exchange.units.find_market("XMR")
    place, transfer = ("tx", "place", key, "--order-id=1", "--side=sell"), ("tx", "transfer", key, "--to=1")
    for arguments, expected in [
        ((*place, "--market=XMR", "--price=200", "--quantity=1"), "the integer 200"),
        ((*place, f"--market={market}", "--price=200", "--quantity=1 XMR"), "the integer 200"),
        ((*place, "--market=XMR", "--price=1 XMR", "--quantity=200 USDC"), 'of USDC, found "1 XMR"'),
        ((*place, "--market=XMR", "--price=200.05 USDC", "--quantity=1 XMR"), "multiple of 0.1 USDC"),
        ((*transfer, "--asset=USDC", "--amount=1 XMR"), 'of USDC, found "1 XMR"'),
        (("tx", "burn", key, "--amount=5"), "--asset is required"),
    ]:
        assert expected in run_command(*arguments, exit_code=1)
    assert len(exchange.client.get_account_history(trader.address).entries) == 2

    assert "amount: 0.00000005 XMR" in run_command(*transfer, "--asset=XMR", "--amount=5")
    assert "amount: 0.29 XMR" in run_command(*transfer, "--amount=0.29 xmr")
    assert "quantity: 0.5 XMR" in run_command(
        *place, "--market=XMR", "--price=200 USDC", "--quantity=0.5 XMR"
    )
    item = {"op": "replace", "market": "XMR", "orderId": "1", "price": "200.1 USDC", "quantity": "0.4 XMR"}
    (exchange.directory / "batch.json").write_text(json.dumps([item]))
    run_command("tx", "batch", "batch.json", key)
    [level] = json.loads(run_command("query", "book", "XMR", "--json"))["asks"]
    assert (level["price"], level["quantity"]) == ("200100000", "40000000")
    assert "ask 200.1 USDC quantity 0.4 XMR" in run_command("watch", "book", "XMR", "--count=1")


def test_unusable_listing_writes_no_change(exchange: Exchange) -> None:
    arguments = "parameters", "propose", "--asset=symbol=ETH,decimals=18", "--output=eth.json"
    error = exchange.run_command(*arguments, "--market=asset=ETH,tick=1,lot=1", exit_code=1)
    assert "1000000000000 USDC per ETH" in error
    assert "at most 10 decimals" in exchange.run_command(*arguments, exit_code=1)
    assert not (exchange.directory / "eth.json").exists()
    with pytest.raises(ValueError, match="at most 10 decimals"):
        exchange.list_asset("ETH", 18)


def test_owner_learns_why_each_order_ended(exchange: Exchange) -> None:
    exchange.list_asset("DOT")
    client, maker, taker = exchange.client, exchange.create_trader("DOT", 9), exchange.create_trader("DOT")
    height = client.highest_height
    for order_id in 1, 2, 3:
        exchange.place_order(maker, "sell", "1 DOT", f"{order_id} USDC", order_id=order_id)
    assert exchange.place_order(taker, "buy", "1.5 DOT", "1 USDC", time_in_force="fok").reason == "not_filled"
    assert client.get_order(maker.address, 1).order == client.get_open_orders(maker.address).orders[0]
    assert "sell 1 USDC 1 DOT gtc" in exchange.run_command("query", "order", maker.address, "1")
    assert len(exchange.place_order(taker, "buy", "1 DOT", "1 USDC", time_in_force="fok").fills) == 1
    assert client.get_order(maker.address, 1).order is None
    assert "order 1 is not open" in exchange.run_command("query", "order", maker.address, "1")
    exchange.place_order(maker, "buy", "1 DOT", "2 USDC", order_id=4, time_in_force="ioc")
    exchange.submit_operation(maker, jonquil.ScheduleCancel.from_timeout(0.2))
    with client.subscribe_order_ends(maker.address, from_height=height) as stream:
        ends = [
            (end.order_id, end.reason) for end in islice((it for update in stream for it in update.items), 4)
        ]
    assert ends == [(1, "filled"), (2, "self_trade"), (4, "dropped"), (3, "deadline")]
    output = exchange.run_command(
        "watch", "order-ends", maker.address, f"--from-height={height}", "--count=3"
    )
    assert "order 3 deadline unfilled 1 DOT" in output
    first = client.get_order_history(maker.address, limit=1)
    second = client.get_order_history(maker.address, cursor=first.next_cursor)
    assert [(end.order_id, end.reason) for end in first.entries + second.entries] == ends[::-1]
    output = exchange.run_command("query", "order-history", maker.address)
    assert output.endswith("order 1 filled unfilled 0 DOT end of the history")


def test_largest_batch_executes_and_a_sweep_pays_for_its_steps(exchange: Exchange) -> None:
    exchange.list_asset("ADA")
    exchange.change_parameters(step_fee="0.0001 USDC")
    assert exchange.client.get_parameters().step_fee == 100
    maker, taker = exchange.create_trader("ADA", 221), exchange.create_trader("ADA")
    place = exchange.units.build_place(
        market="ADA", order_id=0, side="sell", price="1 USDC", quantity="1 ADA"
    )
    items = [replace(place, order_id=order_id) for order_id in range(222)]
    with pytest.raises(ValueError, match="221"):
        maker.sign_operation(jonquil.Batch(items))
    exchange.submit_operation(maker, jonquil.Batch(items[1:]))
    assert len(exchange.place_order(taker, "buy", "221 ADA", "1 USDC").fills) == 221
    assert exchange.client.get_account_history(taker.address).entries[0].fee == 1000 + (221 - 16) * 100


def test_sponsor_pays_within_its_limit_until_it_revokes(exchange: Exchange) -> None:
    exchange.list_asset("LTC")
    client, sponsor, key = exchange.client, exchange.create_trader("LTC"), SigningKey.generate_random()
    user = Signer(key, client.chain_id, sponsor=sponsor.address)
    exchange.mint_amount(user, "LTC", 2)
    assert client.get_allowance(user.address, sponsor.address).allowance is None
    exchange.submit_operation(sponsor, jonquil.GrantAllowance(account=user.address, limit=10**6))
    assert exchange.place_order(user, "sell", "1 LTC", "90 USDC").resting_quantity == 10**8
    assert exchange.place_order(user, "sell", "1 LTC", "90 USDC", order_id=2).reason == "insufficient_deposit"
    assert client.get_allowance(user.address, sponsor.address).allowance == jonquil.Allowance(
        10**6, 2000, 800_000, 198_000
    )

    cancel = user.sign_operation(jonquil.CancelAll(), nonce=1)
    assert cancel.sponsor == sponsor.address
    client.submit_transaction(cancel)
    entries = [client.get_account_history(it.address).entries[0] for it in (sponsor, user)]
    assert [(it.transaction, it.fee, it.refund) for it in entries] == [
        (cancel, 1000, 800_000),
        (cancel, 0, 0),
    ]

    exchange.run_command("tx", "revoke-allowance", f"--key={sponsor.address}", f"--to={user.address}")
    assert "no allowance" in exchange.run_command(
        "query", "allowance", user.address, f"--sponsor={sponsor.address}"
    )
    assert "0 99999.995 USDC 0 USDC" in exchange.run_command("query", "account", sponsor.address)
    with pytest.raises(jonquil.TransactionRefusedError):
        exchange.place_order(user, "sell", "1 LTC", "90 USDC")


def test_closed_market_keeps_its_price_scale(exchange: Exchange) -> None:
    assets = [jonquil.Asset(2, "OLD", 8, None, None)]
    markets = [MarketChange("OLD", tick="1 USDC", lot="1 OLD", status="active")]
    exchange.change_parameters(markets=[MarketChange(2, status="closed")])
    with pytest.raises(ValueError, match="price scale 1, which cannot change to 100000000"):
        exchange.change_parameters(assets=assets, markets=markets)
