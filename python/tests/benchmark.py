"""Time each call of the package beside the same call of the Rust client. See docs/python.md."""

import asyncio
import itertools
import json
import random
import statistics
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import jonquil
from jonquil import Batch, Cancel, Place, Signer, SigningKey
from localnet import REPOSITORY, Localnet

LEVEL_COUNT = 1000
Call = Callable[[Any, int], Any]


def prepare_chain(localnet: Localnet, client: jonquil.Client, signers: list[Signer]) -> dict[str, Any]:
    """Fill both sides of a book, and commit 2,000 transfers to one recipient."""
    trader = Signer(localnet.allocate_trader(client), client.chain_id)
    orders = [
        Place(
            market=0, order_id=price, side="buy" if price <= LEVEL_COUNT else "sell", price=price, quantity=1
        )
        for price in range(1, 2 * LEVEL_COUNT + 1)
    ]
    batches = [Batch(orders[start : start + 100]) for start in range(0, len(orders), 100)]
    client.submit_transactions([trader.sign_operation(batch) for batch in batches])
    assert len(client.get_order_book(0, depth=LEVEL_COUNT).asks) == LEVEL_COUNT
    transfer = jonquil.Transfer(to=SigningKey.generate_random().address, amount=1)
    results = client.submit_transactions([signer.sign_operation(transfer) for signer in signers * 20])
    heights = Counter(result.height for result in results if isinstance(result, jonquil.Confirmation))
    return {
        "genesis": localnet.genesis,
        "endpoint": localnet.endpoints[0],
        "trader": trader.address,
        "recipient": transfer.to,
        "transaction_id": results[0].transaction_id,
        "height": heights.most_common(1)[0][0],
    }


def list_cases(
    parameters: dict[str, Any], signers: list[Signer], block_size: int
) -> list[tuple[str, int, Call]]:
    trader, recipient, height = parameters["trader"], parameters["recipient"], parameters["height"]
    cancel = Cancel(market=0, order_id=1)

    def sign_transactions(count: int) -> list[jonquil.Transaction]:
        return [signer.sign_operation(cancel) for signer in itertools.islice(itertools.cycle(signers), count)]

    calls: list[tuple[str, list[int], Call]] = [
        ("sign_operation", [1, 100], lambda _, size: signers[0].sign_operation(Batch([cancel] * size))),
        ("get_status", [1], lambda client, _: client.get_status()),
        ("get_account", [1], lambda client, _: client.get_account(trader)),
        ("get_trade_keys", [0], lambda client, _: client.get_trade_keys(trader)),
        ("get_transaction", [1], lambda client, _: client.get_transaction(parameters["transaction_id"])),
        ("get_order_book", [1, LEVEL_COUNT], lambda client, size: client.get_order_book(0, depth=size)),
        ("get_open_orders", [1, 1000], lambda client, size: client.get_open_orders(trader, limit=size)),
        (
            "get_account_history",
            [1, 100],
            lambda client, size: client.get_account_history(recipient, limit=size),
        ),
        (
            "get_block",
            [0, block_size],
            lambda client, size: client.get_block(height, include_transaction_ids=size > 0),
        ),
        ("subscribe_book", [1, LEVEL_COUNT], lambda client, size: client.subscribe_book(0, depth=size)),
        (
            "subscribe_confirmations",
            [block_size],
            lambda client, _: client.subscribe_confirmations(recipient, from_height=height),
        ),
        (
            "submit_transactions",
            [1, 2000],
            lambda client, size: client.submit_transactions(sign_transactions(size)),
        ),
    ]
    return [(name, size, call) for name, sizes, call in calls for size in sizes]


async def time_call(call: Call, client: Any, size: int) -> float:
    """The time of a subscription includes its first update."""
    started_at = time.perf_counter()
    result = call(client, size)
    while True:
        if asyncio.iscoroutine(result):
            result = await result
        elif isinstance(result, jonquil.Stream | jonquil.AsyncStream):
            result = result.receive_update()
        else:
            del result
            return time.perf_counter() - started_at


async def run_benchmark(stack: ExitStack) -> None:
    localnet = Localnet(stack, Path(stack.enter_context(TemporaryDirectory()), "net"))
    client, async_client = (
        localnet.create_client(0),
        jonquil.AsyncClient(localnet.genesis, localnet.endpoints[0]),
    )
    signers = [Signer(SigningKey.derive_test_account(index), client.chain_id) for index in range(100, 200)]
    parameters = prepare_chain(localnet, client, signers)
    command = [str(REPOSITORY / "target/release/examples/call_latency"), json.dumps(parameters)]
    rust = stack.enter_context(
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    )

    async def time_once(target: object, name: str, size: int, call: Call) -> float:
        # The pause keeps the calls below the rate at which socket writes are coalesced, and starts a
        # submission at a random phase of the block interval.
        pauses = {"sign_operation": 0, "submit_transactions": generator.uniform(0, 0.17)}
        time.sleep(pauses.get(name, 0.005))
        if target is not rust:
            return await time_call(call, target, size)
        assert rust.stdin is not None and rust.stdout is not None
        print(json.dumps([name, size]), file=rust.stdin, flush=True)
        return float(rust.stdout.readline())

    print("| Call | Size | Rust, ms | `Client` | `AsyncClient` |\n|---|---|---|---|---|")
    generator, block_size = random.Random(0), client.get_block(parameters["height"]).transaction_count
    for name, size, call in list_cases(parameters, signers, block_size):
        samples = [
            [await time_once(target, name, size, call) for target in (rust, client, async_client)]
            for _ in range(15 if name == "submit_transactions" else 51)
        ]
        medians = (f"{1000 * statistics.median(column):.3g}" for column in zip(*samples, strict=True))
        print(f"| `{name}` | {size:,} | {' | '.join(medians)} |")


if __name__ == "__main__":
    with ExitStack() as stack:
        asyncio.run(run_benchmark(stack))
