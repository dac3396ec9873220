"""examples/market_maker.py quotes with a trade key, reacts to a fill, and cancels its orders on exit."""

import argparse
import asyncio
import re
import runpy
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack
from pathlib import Path
from unittest import mock

import pytest

import jonquil
from jonquil import Client, Place, Signer, SigningKey
from localnet import ENDPOINT_INDEXES, REPOSITORY, TIMEOUT_SECONDS, Localnet, start_process, wait_until


@pytest.mark.parametrize("node_index", ENDPOINT_INDEXES)
def test_market_maker_reprices(
    localnet: Localnet, client: Client, signer: Signer, tmp_path: Path, node_index: int
) -> None:
    owner, trade_key = Signer(localnet.allocate_trader(client), client.chain_id), SigningKey.generate_random()
    trade_key.write_file(tmp_path / "trade.key")
    granted = client.submit_transaction(owner.sign_operation(jonquil.GrantKey(trade_key.address)))
    with localnet.create_client(node_index) as node:
        wait_until(lambda: node.get_block().height >= granted.height)

    def list_prices() -> list[int]:
        return sorted(order.price for order in client.get_open_orders(owner.address).orders)

    with start_process(
        *(sys.executable, REPOSITORY / "examples/market_maker.py", "--genesis", localnet.genesis),
        *("--endpoints", localnet.endpoints[node_index], "--key", tmp_path / "trade.key"),
        *("--account", owner.address, "--price", 1000, "--levels", 2),
    ) as process:
        wait_until(lambda: list_prices() == [997, 998, 1002, 1003])
        take = Place(market=0, order_id=1, side="buy", price=1002, quantity=10, time_in_force="ioc")
        client.submit_transaction(signer.sign_operation(take))
        wait_until(lambda: list_prices() == [998, 999, 1003, 1004])
        wait_until(lambda: len(client.get_account_history(owner.address).entries) > 15)
        process.send_signal(signal.SIGINT)
        output = process.communicate(timeout=TIMEOUT_SECONDS)[0]
    assert process.returncode == 0
    assert output.count("fill ") == output.count("fill sell 10 at 1002, position -10\n") == 1
    client.raise_highest_height(int(output.split()[-1]))
    assert list_prices() == []
    # A loaded machine may skip heights, but each is handled once, up to the batches in flight at the exit.
    heights = [int(height) for height in re.findall(r"height (\d+)(?:,|:)", output)]
    assert len(set(heights)) == len(heights) >= max(max(heights) - min(heights) + 1 - 8, 5)


def test_orders_of_a_killed_market_maker_are_cancelled(
    localnet: Localnet, client: Client, tmp_path: Path
) -> None:
    owner, trade_key = Signer(localnet.allocate_trader(client), client.chain_id), SigningKey.generate_random()
    trade_key.write_file(tmp_path / "trade.key")
    client.submit_transaction(owner.sign_operation(jonquil.GrantKey(trade_key.address)))
    with localnet.create_client(0) as node:
        wait_until(lambda: node.get_trade_keys(owner.address).keys)
    with start_process(
        *(sys.executable, REPOSITORY / "examples/market_maker.py", "--genesis", localnet.genesis),
        *("--endpoints", localnet.endpoints[0], "--key", tmp_path / "trade.key"),
        *("--account", owner.address, "--price", 1000),
    ) as process:
        wait_until(lambda: client.get_open_orders(owner.address).orders)
        process.kill()
    wait_until(lambda: not client.get_open_orders(owner.address).orders)


def start_market_maker(
    localnet: Localnet, owner: Signer, key_path: Path, *options: object
) -> AbstractContextManager["subprocess.Popen[str]"]:
    """Grant a new trade key through the first endpoint, and quote with it."""
    trade_key = SigningKey.generate_random()
    trade_key.write_file(key_path)
    with localnet.create_client(0) as node:
        node.submit_transaction(owner.sign_operation(jonquil.GrantKey(trade_key.address)))
        node.get_trade_keys(owner.address)
    return start_process(
        *(sys.executable, REPOSITORY / "examples/market_maker.py", "--genesis", localnet.genesis),
        *("--endpoints", localnet.endpoints[0], "--key", key_path, "--account", owner.address, *options),
    )


def test_second_process_does_not_renew_the_deadline_of_the_account(
    localnet: Localnet, client: Client, tmp_path: Path
) -> None:
    owner = Signer(localnet.allocate_trader(client), client.chain_id)
    with start_market_maker(localnet, owner, tmp_path / "first.key", "--price", 1000) as first:
        wait_until(lambda: client.get_open_orders(owner.address).orders)
        with start_market_maker(localnet, owner, tmp_path / "second.key", "--price", 1000) as second:
            wait_until(lambda: 1 in (first.poll(), second.poll()))
    wait_until(lambda: not client.get_open_orders(owner.address).orders)


def test_position_stays_within_its_limit_when_every_quote_is_taken(
    localnet: Localnet, client: Client, signer: Signer, tmp_path: Path
) -> None:
    owner = Signer(localnet.allocate_trader(client), client.chain_id)
    initial_amount = client.get_account(owner.address).get_balance(1).free
    take = Place(market=0, order_id=1, side="buy", price=2000, quantity=1000, time_in_force="ioc")

    def get_sold_amount() -> int:
        balance = client.get_account(owner.address).get_balance(1)
        return initial_amount - balance.free - balance.held

    def take_quotes() -> bool:
        # One order for each of the next blocks, because a confirmation takes several.
        with ThreadPoolExecutor(50) as executor:
            for _ in range(50):
                executor.submit(client.submit_transaction, signer.sign_operation(take))
                time.sleep(0.02)
        return get_sold_amount() >= 30

    with start_market_maker(localnet, owner, tmp_path / "trade.key", "--price", 1000, "--max-position", 30):
        wait_until(take_quotes)
    assert get_sold_amount() == 30


def test_quotes_follow_the_tick_size_and_the_block_interval(tmp_path: Path) -> None:
    with ExitStack() as stack:
        localnet = Localnet(stack, tmp_path / "net", "--block-interval", "100ms")
        client, change = stack.enter_context(localnet.create_client()), tmp_path / "change.json"
        market = jonquil.Market(0, tick_size=5, lot_size=10)
        client.propose_parameter_change(change, markets=[market], block_interval=2.5)
        approvals = [Path(home, "change.approval") for home in localnet.homes[:3]]
        for path in approvals:
            SigningKey.read_file(path.with_name("validator.key")).sign_change(change, path)
        client.submit_change(change, approvals)
        owner = Signer(SigningKey.derive_test_account(0), client.chain_id)

        def list_prices() -> list[int]:
            return sorted(order.price for order in client.get_open_orders(owner.address).orders)

        with start_market_maker(
            localnet, owner, tmp_path / "trade.key", "--price", 1001, "--levels", 2
        ) as process:
            wait_until(lambda: list_prices() == [985, 990, 1015, 1020])
            process.kill()


def test_final_cancel_is_repeated_after_a_refusal(client: Client, signer: Signer) -> None:
    confirmation = client.submit_transaction(signer.sign_operation(jonquil.CancelAll(market=0)))
    refusing_client = mock.AsyncMock()
    refusing_client.submit_transaction.side_effect = [jonquil.TransactionRefusedError(), confirmation]
    maker_class = runpy.run_path(str(REPOSITORY / "examples/market_maker.py"))["MarketMaker"]
    options = argparse.Namespace(market=0, quantity=10)
    maker = maker_class(refusing_client, signer, options, client.get_parameters())
    maker.last_expiry_us = confirmation.time_us
    asyncio.run(maker.cancel_orders())
    assert refusing_client.submit_transaction.await_count == 2


def test_deadline_of_a_sponsored_account_does_not_stop_the_sponsor(tmp_path: Path) -> None:
    with ExitStack() as stack:
        localnet = Localnet(stack, tmp_path / "net", "--block-interval", "100ms", "--fee", "1")
        client = stack.enter_context(localnet.create_client())
        owner = Signer(localnet.allocate_trader(client), client.chain_id)
        user = Signer(localnet.allocate_key(), client.chain_id, sponsor=owner.address)
        client.submit_transaction(
            owner.sign_operation(jonquil.GrantAllowance(account=user.address, limit=10**6))
        )
        with start_market_maker(localnet, owner, tmp_path / "trade.key", "--price", 1000) as process:
            wait_until(lambda: client.get_open_orders(owner.address).orders)
            deadline = jonquil.ScheduleCancel(deadline_us=time.time_ns() // 1000 + 60 * 10**6)
            confirmation = client.submit_transaction(user.sign_operation(deadline))
            assert confirmation.failure_reason is None

            def has_later_quotes() -> bool:
                answer = client.get_open_orders(owner.address)
                return answer.height > confirmation.height + 20 and bool(answer.orders)

            wait_until(lambda: process.poll() is not None or has_later_quotes())
            assert process.poll() is None
            page = client.get_account_history(owner.address, to_height=confirmation.height)
            assert user.address in [entry.transaction.signer for entry in page.entries]
