"""Measures payable cancels behind consecutive cancels that have become unpaid.

Each of 16 makers, with its own client of four healthy nodes, submits in one session a bid that holds its
whole balance, 40 cancels of orders that are no longer open, and the cancel of a resting order. `--control`
has 8 unpaid cancels, and `UNPAID_COUNT` in the environment replaces the 40.
"""

import asyncio
import os
import time

import jonquil
from lib.clients import build_bid, build_cancel, create_test_signer
from lib.network import Network
from lib.operations import IS_CONTROL, list_endpoints

MAKER_COUNT = 16
UNPAID_COUNT = 8 if IS_CONTROL else int(os.environ.get("UNPAID_COUNT", "40"))


async def measure_cancel(network: Network, account_index: int) -> tuple[int, bool]:
    """Returns the latency of the payable cancel in ms, and whether its order is still open."""
    await asyncio.sleep(0.3 * account_index)
    endpoints = list_endpoints(network, range(4))
    async with jonquil.AsyncClient(network.homes[0] / "genesis.json", endpoints) as client:
        maker = create_test_signer(client, account_index)
        await client.submit_transaction(maker.sign_operation(build_bid(1)))
        balance = (await client.get_account(maker.address)).balances[0].free
        bid = jonquil.Place(market=0, order_id=9999, side="buy", price=1, quantity=balance - 1)
        operations: list[jonquil.Operation] = [bid, *map(build_cancel, range(2, 2 + UNPAID_COUNT))]
        task = asyncio.create_task(client.submit_transactions(list(map(maker.sign_operation, operations))))
        start = time.monotonic()
        await client.submit_transactions([maker.sign_operation(build_cancel(1))])
        latency_ms = round(1000 * (time.monotonic() - start))
        task.cancel()
        orders = (await client.get_open_orders(maker.address)).orders
        return latency_ms, any(order.order_id == 1 for order in orders)


async def measure_cancels(network: Network) -> list[tuple[int, bool]]:
    return await asyncio.gather(*(measure_cancel(network, index) for index in range(1, MAKER_COUNT + 1)))


def run_makers(network: Network) -> list[tuple[int, bool]]:
    """Starts the nodes, and returns the result of `measure_cancel` for each maker."""
    network.create_testnet(4, "--fee", "1")
    network.start_nodes()
    results = asyncio.run(measure_cancels(network))
    print(f"latencies in ms: {sorted(latency_ms for latency_ms, _ in results)}")
    return results
