"""Quote both sides of one market, and reprice after every block.

The process holds only a trade key, which cannot move funds. Each reprice is one batch that cancels the
account's orders in the market and places new ones, so it does not depend on the outcome of the batch before
it, and several can be in flight. Ctrl-C or SIGTERM cancels the orders. Each batch also renews a deadline, at
which the chain cancels all orders of the account if the process is killed or cut off.

    python examples/market_maker.py --key trade.key --account jq1... --price 1000
"""

import argparse
import asyncio
import os
import signal
import sys
import time
from pathlib import Path

import jonquil

MAX_PENDING_BATCHES = 8
# A batch that is delayed for longer can no longer replace newer quotes with stale ones.
BATCH_LIFETIME_SECONDS = 2
CANCEL_TIMEOUT_SECONDS = 5
# Order IDs are unique per account, so each market has its own range.
ORDER_IDS_PER_MARKET = 100


class MarketMaker:
    def __init__(
        self, client: jonquil.AsyncClient, signer: jonquil.Signer, options: argparse.Namespace
    ) -> None:
        self.client, self.signer, self.options = client, signer, options
        self.position = 0
        self.pending_batches: set[asyncio.Task[None]] = set()

    def build_quotes(self, book: jonquil.OrderBook) -> list[jonquil.Place]:
        """Quote around a price that moves one tick against each `quantity` of position. Never cross."""
        options = self.options
        fair_price = options.price - round(self.position / options.quantity)
        best_bid = min([fair_price - options.half_spread, *(level.price - 1 for level in book.asks)])
        best_ask = max([fair_price + options.half_spread, *(level.price + 1 for level in book.bids)])
        prices: list[tuple[jonquil.Side, int]] = []
        for level in range(options.levels):
            exposure = (level + 1) * options.quantity
            if self.position + exposure <= options.max_position and best_bid > level:
                prices.append(("buy", best_bid - level))
            if self.position - exposure >= -options.max_position:
                prices.append(("sell", best_ask + level))
        return [
            jonquil.Place(
                market=options.market,
                order_id=options.market * ORDER_IDS_PER_MARKET + index,
                side=side,
                price=price,
                quantity=options.quantity,
                time_in_force="post_only",
            )
            for index, (side, price) in enumerate(prices)
        ]

    async def track_position(self, stream: jonquil.AsyncStream[jonquil.Update[jonquil.AccountFill]]) -> None:
        async for update in stream:
            for fill in update.items:
                trade = fill.trade
                if fill.market == self.options.market and trade.maker == self.options.account:
                    self.position += trade.quantity if trade.maker_side == "buy" else -trade.quantity
                    print(
                        f"fill {trade.maker_side} {trade.quantity} at {trade.price}, position {self.position}"
                    )

    async def submit_batch(self, transaction: jonquil.Transaction, book_height: int) -> None:
        try:
            confirmation = await self.client.submit_transaction(transaction)
        except jonquil.SubmissionError as error:
            print(f"no quote after height {book_height}: {error}")
            return
        if not isinstance(confirmation.receipt, jonquil.BatchResults):
            raise ValueError(f"the batch failed: {confirmation.failure_reason}")
        failures = [item.reason for item in confirmation.receipt.results if isinstance(item, jonquil.Failure)]
        print(f"quoted after height {book_height}, confirmed at {confirmation.height}", *failures)

    async def quote_market(self) -> None:
        fills = await self.client.subscribe_account_fills(self.options.account)
        books = await self.client.subscribe_book(self.options.market, depth=1)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.track_position(fills))
            async for book in books:
                if len(self.pending_batches) >= MAX_PENDING_BATCHES:
                    print(f"skipped height {book.height}: {MAX_PENDING_BATCHES} batches are unconfirmed")
                    continue
                renewal = jonquil.ScheduleCancel.from_timeout(CANCEL_TIMEOUT_SECONDS)
                batch = jonquil.Batch(
                    [renewal, jonquil.CancelAll(market=book.market), *self.build_quotes(book)]
                )
                transaction = self.signer.sign_operation(batch, lifetime=BATCH_LIFETIME_SECONDS)
                task = tasks.create_task(self.submit_batch(transaction, book.height))
                self.pending_batches.add(task)
                task.add_done_callback(self.pending_batches.discard)

    async def cancel_orders(self) -> None:
        """Cancel until a block follows the expiry of every batch that may be in flight."""
        last_expiry_us = time.time_ns() // 1000 + BATCH_LIFETIME_SECONDS * 10**6
        from_order_id, started_at_us = 0, 0
        while from_order_id or started_at_us < last_expiry_us:
            operation = jonquil.CancelAll(market=self.options.market, from_order_id=from_order_id)
            confirmation = await self.client.submit_transaction(self.signer.sign_operation(operation))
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
        maker = MarketMaker(client, jonquil.Signer(key, client.chain_id, delegation=delegation), options)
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
        print(f"no order is open at height {client.highest_height}")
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
    parser.add_argument("--max-position", type=int, default=1000, help="long or short")
    options = parser.parse_args()
    if min(options.price, options.half_spread, options.levels, options.quantity) < 1:
        parser.error("--price, --half-spread, --levels and --quantity must be at least 1")
    return options


if __name__ == "__main__":
    try:
        sys.exit(asyncio.run(run_market_maker(parse_arguments())))
    except (OSError, ValueError, jonquil.JonquilError) as error:
        sys.exit(f"error: {error}")
