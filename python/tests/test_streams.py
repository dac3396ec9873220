"""Streams and account history."""

import _thread
import asyncio
import itertools
import operator
import pickle
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import TypeVar

import pytest

import jonquil
from jonquil import AsyncClient, Client, LevelChange, Place, Signer, Stream, Transfer, Update
from localnet import TIMEOUT_SECONDS, Localnet, wait_until

T = TypeVar("T")


def receive_items(stream: Stream[Update[T]], item_count: int) -> list[T]:
    with stream:
        return list(itertools.islice((item for update in stream for item in update.items), item_count))


def test_trade_appears_in_each_stream(localnet: Localnet, client: Client, signer: Signer) -> None:
    maker = Signer(localnet.allocate_trader(client), client.chain_id)
    book, fills = client.subscribe_book(0), client.subscribe_account_fills(maker.address)
    assert book.receive_update().changes is None
    sell = Place(market=0, order_id=1, side="sell", price=10, quantity=5)
    placed = client.submit_transaction(maker.sign_operation(sell))
    buy = Place(market=0, order_id=2, side="buy", price=10, quantity=5)
    taken = client.submit_transaction(signer.sign_operation(buy))

    trade = jonquil.Trade(taken.index, signer.address, 2, maker.address, 1, "sell", 10, 5, 0)
    assert receive_items(fills, 1) == [jonquil.AccountFill(0, trade)]
    assert receive_items(client.subscribe_market_fills(0, from_height=placed.height), 1) == [trade]
    changes = [LevelChange("sell", 10, 5, 1), LevelChange("sell", 10, 0, 0)]
    assert receive_items(client.subscribe_book_changes(0, from_height=placed.height), 2) == changes
    update = next(update for update in book if update.height == placed.height)
    assert (update.asks, update.changes) == ((jonquil.PriceLevel(10, 5, 1),), (changes[0],))


def test_history_and_its_stream_have_the_memos(localnet: Localnet, signer: Signer, recipient: str) -> None:
    with localnet.create_client() as client:
        stream = client.subscribe_confirmations(recipient)
        transfer, memos = Transfer(to=recipient, amount=1), [b"invoice %d" % index for index in range(5)]
        client.submit_transactions([signer.sign_operation(transfer, memo=memo) for memo in memos])
        entries = receive_items(stream, 5)
        assert sorted(entry.transaction.memo for entry in entries) == memos
        first = client.get_account_history(recipient, limit=3)
        second = client.get_account_history(recipient, cursor=first.next_cursor)
        oldest, newest = entries[0].confirmation, entries[-1].confirmation
        client.submit_transactions([signer.sign_operation(transfer)])
        receive_items(stream, 1)
        assert client.get_height_at_time(newest.time) == newest.height
        assert client.get_height_at_time(newest.time_us - 1) == newest.height - 1
        page = client.get_account_history(recipient, from_time=oldest.time, to_time=newest.time)
        assert list(page.entries) == entries[::-1]
        assert len(client.get_account_history(recipient, from_height=newest.height + 1).entries) == 1
    assert [*first.entries, *second.entries] == entries[::-1]
    assert (len(first.entries), second.next_cursor) == (3, None)


def test_timeouts_and_a_killed_node_lose_no_block(localnet: Localnet) -> None:
    with localnet.create_client(3, 0) as client:
        stream = client.subscribe_blocks(from_height=(start := client.get_block().height))
        heights, timeout_count = [stream.receive_update().height], 0
        with localnet.kill_node(3):
            end = client.get_block().height + 8
            while heights[-1] < end:
                try:
                    heights.append(stream.receive_update(timeout=0.0002).height)
                except TimeoutError:
                    timeout_count += 1
    assert heights == list(range(start, end + 1))
    assert timeout_count > 0


def test_cancellations_lose_no_block(localnet: Localnet) -> None:
    async def receive_heights() -> list[int]:
        heights: list[int] = []
        async with AsyncClient(localnet.genesis, localnet.endpoints) as client:
            stream = await client.subscribe_blocks(from_height=1)
            while len(heights) < 12:
                with suppress(TimeoutError):
                    async with asyncio.timeout(0.0001):
                        async for block in stream:
                            heights.append(block.height)
        return heights

    heights = asyncio.run(receive_heights())
    assert heights == list(range(1, len(heights) + 1))


def test_async_with_closes_a_stream(localnet: Localnet) -> None:
    async def check_streams() -> None:
        async with AsyncClient(localnet.genesis, localnet.endpoints) as client:
            async with (
                client.subscribe_blocks(from_height=1) as first,
                await client.subscribe_blocks(from_height=1) as second,
                await asyncio.create_task(client.subscribe_blocks(from_height=1)) as third,
            ):
                streams = first, second, third
                assert [(await anext(stream)).height for stream in streams] == [1, 1, 1]
            for stream in streams:
                with pytest.raises(jonquil.ClientClosedError):
                    await stream.receive_update()

    asyncio.run(check_streams())


def test_close_ends_an_iteration_in_another_thread(client: Client) -> None:
    stream = client.subscribe_blocks()
    with ThreadPoolExecutor(1) as pool:
        iteration = pool.submit(list, stream)
        client.subscribe_blocks().receive_update()
        stream.close()
        iteration.result(TIMEOUT_SECONDS)
    with pytest.raises(jonquil.ClientClosedError):
        stream.receive_update()


def test_interrupt_at_any_point_loses_no_block(client: Client) -> None:
    remaining_count = 0

    def interrupt_call(_frame: object, event: str, _argument: object) -> None:
        """A signal handler runs when a Python function begins, and when a C function has returned."""
        nonlocal remaining_count
        remaining_count -= event in ("call", "c_return")
        if remaining_count == 0:
            raise KeyboardInterrupt

    stream, heights = client.subscribe_blocks(from_height=1), []
    for event_count in range(1, 25):
        remaining_count, block = event_count, None
        try:
            sys.setprofile(interrupt_call)
            block = stream.receive_update()
            remaining_count = -1
        except KeyboardInterrupt:
            block = stream.receive_update()
        finally:
            sys.setprofile(None)
        heights.append(block.height)
    assert heights == list(range(1, 25))


def test_polls_without_waiting_receive_the_blocks_between_them(client: Client) -> None:
    stream = client.subscribe_blocks()

    def poll_blocks() -> int:
        time.sleep(1)
        block_count = 0
        with suppress(TimeoutError):
            while stream.receive_update(timeout=0):
                block_count += 1
        return block_count

    wait_until(lambda: poll_blocks() >= 5)


def test_interrupt_after_the_builtin_next_loses_no_block(client: Client) -> None:
    # A shell's background job starts with SIGINT ignored.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    stream, heights = client.subscribe_blocks(from_height=1), []
    for _ in range(20):
        # The selector raises the signal after the stream has returned, and runs no Python code.
        blocks = itertools.compress(stream, map(operator.not_, iter(_thread.interrupt_main, 0)))
        with pytest.raises(KeyboardInterrupt):
            next(blocks)
        heights.append(next(stream).height)
    assert heights == list(range(1, 21))


def test_update_that_the_caller_drops_is_not_repeated(client: Client) -> None:
    def reject_update(_update: object) -> None:
        raise KeyboardInterrupt

    stream = client.subscribe_blocks(from_height=1)
    next(stream)
    with suppress(KeyboardInterrupt):
        reject_update(next(stream))
    with suppress(KeyboardInterrupt):
        _ = [next(stream), reject_update(None)]  # type: ignore[func-returns-value]
    with suppress(KeyboardInterrupt):
        next(map(reject_update, stream))
    block = next(stream)
    assert block.height == 5
    assert pickle.loads(pickle.dumps(block)) == block
