"""examples/market_maker.py quotes with a trade key, reacts to a fill, and cancels its orders on exit."""

import re
import signal
import sys
from pathlib import Path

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
