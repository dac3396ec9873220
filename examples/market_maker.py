"""Quote both sides of one market, and reprice after every block.

The process holds only a trade key, which cannot move funds. Each reprice is one batch that cancels the
account's orders in the market and places new ones, so it does not depend on the outcome of the batch before
it, and several can be in flight. Ctrl-C or SIGTERM cancels the orders. Each batch also renews a deadline, at
which the chain cancels all orders of the account if the process is killed or cut off. An account has only
one deadline, so the process stops if another one renews it: give each process its own account.

    python examples/market_maker.py --key trade.key --account jq1... --price 1000
"""

import argparse
import asyncio
import math
import os
import signal
import sys
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import jonquil

MAX_PENDING_BATCHES = 8
# A batch that is delayed for longer can no longer replace newer quotes with stale ones.
BATCH_LIFETIME_SECONDS = 2
CANCEL_TIMEOUT_SECONDS = 5
EXIT_RETRY_SECONDS = 30
# These three grow in proportion to a block interval above this.
MAX_UNSCALED_INTERVAL_US = 1_000_000
POLL_INTERVAL_SECONDS = 0.5
# Order IDs are unique per account, so each market has its own range.
ORDER_IDS_PER_MARKET = 100


@dataclass
class QuoteBatch:
    quotes: list[jonquil.Place]
    latest_time_us: int
    """It executes at this block time at the latest."""
    has_cancelled_all: bool = False
    """It is confirmed at `latest_time_us`, and has removed the quotes of all earlier blocks."""


class MarketMaker:
    def __init__(
        self,
        client: jonquil.AsyncClient,
        signer: jonquil.Signer,
        options: argparse.Namespace,
        parameters: jonquil.Parameters,
    ) -> None:
        self.client, self.signer, self.options = client, signer, options
        self.apply_parameters(parameters)
        self.position = 0
        self.pending_batches: set[asyncio.Task[None]] = set()
        # The batches whose quotes may have fills that `position` lacks.
        self.exposed_batches: list[QuoteBatch] = []
        self.last_expiry_us = 0
        # It tells the batches of this process from those of another with the same key.
        self.memo = os.urandom(8)

    def apply_parameters(self, parameters: jonquil.Parameters) -> None:
        market = next((item for item in parameters.markets if item.market == self.options.market), None)
        if market is None:
            raise ValueError(f"market {self.options.market} does not exist")
        if self.options.quantity % market.lot_size:
            raise ValueError(f"--quantity must be a multiple of the lot size {market.lot_size}")
        self.tick_size = market.tick_size
        self.time_scale = max(1, parameters.block_interval_us / MAX_UNSCALED_INTERVAL_US)

    def compute_exposure(self, side: jonquil.Side) -> int:
        """Return the position on `side` if every quote of that side that may still fill does."""
        quotes = (quote for batch in self.exposed_batches for quote in batch.quotes)
        position = self.position if side == "buy" else -self.position
        return position + sum(quote.quantity for quote in quotes if quote.side == side)

    def build_quotes(self, book: jonquil.OrderBook) -> list[jonquil.Place]:
        """Quote around a price that moves one tick against each `quantity` of position. Never cross."""
        options, tick_size = self.options, self.tick_size
        # These prices are in ticks. An order in the book may predate the tick size.
        fair_price = options.price / tick_size - round(self.position / options.quantity)
        bid_limits = [(level.price - 1) // tick_size for level in book.asks]
        ask_limits = [level.price // tick_size + 1 for level in book.bids]
        best_bid = min([math.floor(fair_price) - options.half_spread, *bid_limits])
        best_ask = max([math.ceil(fair_price) + options.half_spread, *ask_limits])
        long_exposure, short_exposure = self.compute_exposure("buy"), self.compute_exposure("sell")
        prices: list[tuple[jonquil.Side, int]] = []
        for level in range(options.levels):
            quantity = (level + 1) * options.quantity
            if long_exposure + quantity <= options.max_position and best_bid > level:
                prices.append(("buy", best_bid - level))
            if short_exposure + quantity <= options.max_position:
                prices.append(("sell", best_ask + level))
        return [
            jonquil.Place(
                market=options.market,
                order_id=options.market * ORDER_IDS_PER_MARKET + index,
                side=side,
                price=price * tick_size,
                quantity=options.quantity,
                time_in_force="post_only",
            )
            for index, (side, price) in enumerate(prices)
        ]

    async def track_position(self, stream: jonquil.AsyncStream[jonquil.Update[jonquil.Trade]]) -> None:
        """A market's stream has an update for every block, which shows when a batch has no more fills."""
        async for update in stream:
            for trade in update.items:
                if trade.maker == self.options.account:
                    self.position += trade.quantity if trade.maker_side == "buy" else -trade.quantity
                    print(
                        f"fill {trade.maker_side} {trade.quantity} at {trade.price}, position {self.position}"
                    )
            times_us = (batch.latest_time_us for batch in self.exposed_batches if batch.has_cancelled_all)
            cleared_us = max((time_us for time_us in times_us if time_us <= update.time_us), default=0)
            self.exposed_batches = [
                batch for batch in self.exposed_batches if batch.latest_time_us >= cleared_us
            ]

    async def track_parameters(self) -> None:
        while True:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            with suppress(jonquil.JonquilError):
                self.apply_parameters(await self.client.get_parameters())

    async def detect_other_process(self, from_height: int) -> None:
        """Its renewals would keep the orders of a killed process open."""
        async for update in await self.client.subscribe_confirmations(
            self.options.account, from_height=from_height
        ):
            for entry in update.items:
                if entry.confirmation.failure_reason is not None or entry.transaction.memo == self.memo:
                    continue
                # The stream also has the transactions of the accounts that this one sponsors.
                delegation = entry.transaction.delegation
                if (delegation.account if delegation else entry.transaction.signer) != self.options.account:
                    continue
                operation = entry.transaction.operation
                items = operation.items if isinstance(operation, jonquil.Batch) else [operation]
                if any(isinstance(item, jonquil.ScheduleCancel) for item in items):
                    raise ValueError(f"another process sets the cancel deadline of {self.options.account}")

    async def wait_for_deadline(self, deadline: jonquil.CancelDeadline) -> None:
        """An earlier process may still run, or may have left orders in another market."""
        time_us = deadline.time_us
        if time_us < (deadline.deadline_us or 0):
            print(f"waiting for the cancel deadline {deadline.deadline_us} of the account", file=sys.stderr)
        while time_us < (deadline.deadline_us or 0):
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            time_us = (await self.client.get_block()).time_us

    async def submit_batch(
        self, transaction: jonquil.Transaction, batch: QuoteBatch, book_height: int
    ) -> None:
        try:
            confirmation = await self.client.submit_transaction(transaction)
        except jonquil.SubmissionError as error:
            print(f"no quote after height {book_height}: {error}")
            return
        if not isinstance(confirmation.receipt, jonquil.BatchResults):
            raise ValueError(f"the batch failed: {confirmation.failure_reason}")
        cancel = confirmation.receipt.results[1]
        batch.latest_time_us = confirmation.time_us
        batch.has_cancelled_all = isinstance(cancel, jonquil.CancelledAll) and cancel.next_order_id is None
        failures = [item.reason for item in confirmation.receipt.results if isinstance(item, jonquil.Failure)]
        print(f"quoted after height {book_height}, confirmed at {confirmation.height}", *failures)

    async def quote_market(self) -> None:
        deadline = await self.client.get_cancel_deadline(self.options.account)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.detect_other_process(deadline.height + 1))
            tasks.create_task(self.track_parameters())
            await self.wait_for_deadline(deadline)
            tasks.create_task(
                self.track_position(await self.client.subscribe_market_fills(self.options.market))
            )
            async for book in await self.client.subscribe_book(self.options.market, depth=1):
                if len(self.pending_batches) >= MAX_PENDING_BATCHES:
                    print(f"skipped height {book.height}: {MAX_PENDING_BATCHES} batches are unconfirmed")
                    continue
                try:
                    await self.client.fetch_time_us()
                except jonquil.UnverifiedClockError as error:
                    print(f"skipped height {book.height}: {error}")
                    continue
                renewal = jonquil.ScheduleCancel.from_timeout(
                    CANCEL_TIMEOUT_SECONDS * self.time_scale, self.signer
                )
                quotes = self.build_quotes(book)
                transaction = self.signer.sign_operation(
                    jonquil.Batch([renewal, jonquil.CancelAll(market=book.market), *quotes]),
                    memo=self.memo,
                    lifetime=BATCH_LIFETIME_SECONDS * self.time_scale,
                )
                self.last_expiry_us = max(self.last_expiry_us, transaction.expires_at_us)
                self.exposed_batches.append(batch := QuoteBatch(quotes, transaction.expires_at_us))
                task = tasks.create_task(self.submit_batch(transaction, batch, book.height))
                self.pending_batches.add(task)
                task.add_done_callback(self.pending_batches.discard)

    async def submit_cancel(self, operation: jonquil.CancelAll) -> jonquil.Confirmation:
        """Retry after a refusal. A cancel that executes twice costs only a fee."""
        deadline = time.monotonic() + EXIT_RETRY_SECONDS * self.time_scale
        while True:
            try:
                return await self.client.submit_transaction(self.signer.sign_operation(operation))
            except (jonquil.SubmissionError, jonquil.UnverifiedClockError) as error:
                if time.monotonic() >= deadline:
                    raise
                print(f"repeating the cancel: {error}", file=sys.stderr)
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def cancel_orders(self) -> None:
        """Cancel until a block follows the expiry of every batch that may be in flight."""
        from_order_id, started_at_us = 0, 0
        while from_order_id or started_at_us < self.last_expiry_us:
            operation = jonquil.CancelAll(market=self.options.market, from_order_id=from_order_id)
            confirmation = await self.submit_cancel(operation)
            if not isinstance(confirmation.receipt, jonquil.CancelledAll):
                raise ValueError(f"the orders are still open: {confirmation.failure_reason}")
            if from_order_id == 0:
                started_at_us = confirmation.time_us
            from_order_id = confirmation.receipt.next_order_id or 0


async def run_market_maker(options: argparse.Namespace) -> int:
    key = jonquil.SigningKey.read_file(options.key)
    async with jonquil.AsyncClient(options.genesis, options.endpoints) as client:
        delegation = (await client.get_trade_keys(options.account)).find_delegation(key.address)
        if delegation is None:
            raise ValueError(f"{key.address} is not a trade key of {options.account}")
        signer = jonquil.Signer(key, client.chain_id, delegation=delegation)
        maker = MarketMaker(client, signer, options, await client.get_parameters())
        quoting = asyncio.create_task(maker.quote_market())
        loop = asyncio.get_running_loop()
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            loop.add_signal_handler(signal_number, quoting.cancel)
        await asyncio.wait([quoting])
        # A second Ctrl-C exits at once.
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            loop.remove_signal_handler(signal_number)
        failure = None if quoting.cancelled() else quoting.exception()
        if failure is not None:
            cause = failure.exceptions[0] if isinstance(failure, ExceptionGroup) else failure
            print(f"stopped quoting: {cause!r}", file=sys.stderr)
        await maker.cancel_orders()
        print(f"no order of this process is open at height {client.highest_height}")
        return 0 if failure is None else 1


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    genesis = os.environ.get("JONQUIL_GENESIS")
    parser.add_argument("--genesis", type=Path, default=genesis, required=genesis is None)
    parser.add_argument("--endpoints", default=os.environ.get("JONQUIL_ENDPOINTS", "127.0.0.1:14001"))
    parser.add_argument("--key", type=Path, required=True, help="file of a trade key of the account")
    parser.add_argument(
        "--account", type=str.lower, required=True, help="address of the account that holds the funds"
    )
    parser.add_argument("--market", type=int, default=0)
    parser.add_argument("--price", type=int, required=True, help="fair price at a position of 0")
    parser.add_argument("--half-spread", type=int, default=2, help="ticks between it and the best quotes")
    parser.add_argument("--levels", type=int, default=3, help="orders on each side, at most 49")
    parser.add_argument("--quantity", type=int, default=10, help="of each order")
    parser.add_argument(
        "--max-position",
        type=int,
        default=1000,
        help="long or short, counting all quotes that may still fill",
    )
    options = parser.parse_args()
    if min(options.price, options.half_spread, options.levels, options.quantity) < 1:
        parser.error("--price, --half-spread, --levels and --quantity must be at least 1")
    return options


if __name__ == "__main__":
    try:
        sys.exit(asyncio.run(run_market_maker(parse_arguments())))
    except (OSError, ValueError, jonquil.JonquilError) as error:
        sys.exit(f"error: {error}")
