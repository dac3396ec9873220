"""Executes the commands with two clients of the Python package."""

import asyncio
import dataclasses
import random
import re
import warnings
from base64 import b64encode
from collections.abc import Callable, Iterable
from pathlib import Path

import jonquil
from formats import Json

from .recorder import STREAM_TOPICS, Rates, Recorder

STATUSES = {
    jonquil.TransactionExpiredError: "expired",
    jonquil.TransactionRefusedError: "refused",
    jonquil.OutcomeUnknownError: "unknown",
}
ORDER_ID_IN_USE = "an earlier replacement of order_id"
RANGE_NAMES = "fromHeight", "toHeight", "fromTime", "toTime"


def convert_to_snake_case(name: str) -> str:
    return re.sub("[A-Z]", lambda match: f"_{match[0].lower()}", name).lstrip("_")


def build_operation(operation: Json) -> Json:
    fields = {convert_to_snake_case(name): value for name, value in operation.items() if name != "op"}
    if "items" in fields:
        fields["items"] = list(map(build_operation, fields["items"]))
    if "deadline" in fields:
        fields = {"deadline_us": fields["deadline"]}
    return getattr(jonquil, operation["op"].title().replace("_", ""))(**fields)


def convert_receipt(value: Json) -> Json:
    """Returns the JSON form of docs/exchange.md."""
    if isinstance(value, tuple):
        return list(map(convert_receipt, value))
    if not dataclasses.is_dataclass(value):
        return value
    fields = {
        re.sub("_(.)", lambda match: match[1].upper(), field.name): convert_receipt(
            getattr(value, field.name)
        )
        for field in dataclasses.fields(value)
    }
    name = convert_to_snake_case(type(value).__name__).replace("batch_results", "batch")
    return fields if name == "fill" else {"result": name, **fields}


def format_error(error: Exception) -> str:
    return f"{getattr(error.__cause__ or error, 'name', type(error).__name__)}: {error}"


def convert_row(item: Json) -> Json:
    return item and list(dataclasses.astuple(item))


def convert_entry(entry: Json) -> Json:
    position = entry.confirmation.height, entry.confirmation.index
    return [*position, entry.confirmation.transaction_id, entry.fee, entry.deposit, entry.refund]


def convert_order_end(end: Json) -> Json:
    return [end.height, end.market, end.order_id, end.reason, end.remaining_quantity]


def convert_trade(trade: Json) -> Json:
    orders = trade.taker, trade.taker_order_id, trade.maker, trade.maker_order_id
    return [trade.transaction_index, *orders, trade.price, trade.quantity, trade.maker_remaining_quantity]


def convert_book(book: Json) -> Json:
    return [[[it.price, it.quantity, it.order_count] for it in side] for side in (book.bids, book.asks)]


STREAMS: dict[str, tuple[str, Callable[[Json], Json]]] = {
    "history": ("subscribe_confirmations", convert_entry),
    "order_history": ("subscribe_order_ends", convert_order_end),
    "trades": ("subscribe_market_fills", convert_trade),
    "account_fills": ("subscribe_account_fills", lambda fill: [fill.market, *convert_trade(fill.trade)]),
    "fees": ("subscribe_fees", convert_row),
}
"""The method, and the conversion of an item, by topic."""


async def read_history(client: jonquil.AsyncClient, query: Json) -> tuple[int, list[Json]]:
    """Returns the height of the first page, and all entries."""
    read_page = client.get_account_history if query["topic"] == "history" else client.get_order_history
    bounds = {convert_to_snake_case(name): query.get(name) for name in RANGE_NAMES}
    pages: list[Json] = []
    while not pages or pages[-1].next_cursor:
        cursor, limit = pages[-1].next_cursor if pages else None, random.choice([3, 20, 100])
        pages.append(await read_page(query["subject"], cursor=cursor, limit=limit, **bounds))
    return pages[0].height, [STREAMS[query["topic"]][1](entry) for page in pages for entry in page.entries]


async def read_value(client: jonquil.AsyncClient, query: Json) -> tuple[int | None, Json]:
    """Returns the height of the answer, and its value in the form of `Chain.get_value`."""
    subject = query["subject"]
    match query["topic"]:
        case "history" | "order_history":
            return await read_history(client, query)
        case "height_at_time":
            return None, await client.get_height_at_time(query["time"])
        case "details":
            if isinstance(details := await client.get_transaction(query["id"]), str):
                return None, details
            charges = details.payer, details.fee, details.deposit, details.refund
            return None, [details.height, details.index, *charges, convert_receipt(details.receipt)]
        case "account":
            account = await client.get_account(subject)
            return account.height, [[it.asset, it.free, it.held] for it in account.balances]
        case "book":
            return (book := await client.get_order_book(subject, depth=100)).height, convert_book(book)
        case "order":
            return (order := await client.get_order(subject, query["orderId"])).height, convert_row(
                order.order
            )
        case "orders":
            return (orders := await client.get_open_orders(subject)).height, [
                *map(convert_row, orders.orders)
            ]
        case "allowance":
            lookup = await client.get_allowance(subject, query["sponsor"])
            return lookup.height, lookup.allowance and convert_row(lookup.allowance)[:3]
    return (deadline := await client.get_cancel_deadline(subject)).height, deadline.deadline_us


class PythonRecorder(Recorder):
    name, rates, stream_topics = "python", Rates(35, 2, 15, 0.6), [*STREAM_TOPICS, "account_fills"]

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        warnings.simplefilter("ignore", jonquil.OutdatedStateWarning)
        self.clients = [jonquil.AsyncClient(self.genesis_path, self.draw_endpoints()) for _ in range(2)]

    async def execute_command(self, command: Json) -> None:
        try:
            await getattr(self, f"run_{command['command']}")(command)
        except ValueError as error:
            if ORDER_ID_IN_USE not in str(error):
                raise
            self.record_event(kind="order_id_in_use", client=self.name)

    def create_signer(self, command: Json) -> jonquil.Signer:
        key, grant = jonquil.SigningKey.derive_test_account(command["signer"]), command.get("delegation")
        delegation = grant and jonquil.Delegation(grant["account"], grant["grantId"])
        return jonquil.Signer(key, self.chain_id.hex(), delegation=delegation, sponsor=command.get("sponsor"))

    def record_signings(self, transactions: Iterable[jonquil.Transaction], is_ordered: bool) -> None:
        for item in transactions:
            fields = {"id": item.id, "bytes": b64encode(item.to_bytes()).decode(), "isOrdered": is_ordered}
            self.record_event(kind="signed", client=self.name, sequence=next(self.sequence), **fields)

    async def submit_transaction(self, index: int, transaction: jonquil.Transaction, mode: str) -> str:
        """Returns the status."""
        client = self.clients[index]
        event: Json = {
            "client": f"python-{index}",
            "id": transaction.id,
            "mode": mode,
            "start": self.read_time(),
        }
        try:
            result = await (client.resolve_transaction if mode == "resolve" else client.submit_transaction)(
                transaction
            )
            event |= {"status": "confirmed", "height": result.height, "index": result.index}
            event["receipt"] = convert_receipt(result.receipt)
        except jonquil.SubmissionError as error:
            event |= {"status": STATUSES[type(error)], "error": format_error(error)}
        self.record_event(kind="outcome", **event)
        return str(event["status"])

    async def run_submit(self, command: Json) -> None:
        # Every third signer alternates between the clients of the process.
        index = random.randrange(2) if command["signer"] % 3 == 0 else command["signer"] % 2
        operation, start = build_operation(command["operation"]), self.read_time()
        try:
            await self.clients[index].fetch_time_us()
            transaction = self.create_signer(command).sign_operation(operation, lifetime=command["lifetime"])
        except jonquil.UnverifiedClockError as error:
            return self.record_event(kind="signing_refused", start=start, error=format_error(error))
        self.record_signings([transaction], is_ordered=True)
        if command["delay"]:
            await asyncio.sleep(command["delay"])
        status = await self.submit_transaction(index, transaction, "delayed" if command["delay"] else "first")
        if command["retry"] == "resolve":
            await self.submit_transaction(1 - index, transaction, "resolve")
        elif command["retry"] and status != "expired":
            await self.submit_transaction(index, transaction, "resubmit")

    async def run_schedule(self, command: Json) -> None:
        session, client_index = self.create_signer(command).open_session(), command["signer"] % 2
        signed = [
            session.sign_operation(
                build_operation(it["operation"]), valid_from_us=it["validFrom"], lifetime=it["lifetime"]
            )
            for it in command["items"]
        ]
        self.record_signings(signed, is_ordered=False)
        await asyncio.gather(
            *(self.submit_transaction(client_index, signed[it], "scheduled") for it in command["order"])
        )

    async def run_read(self, command: Json) -> None:
        client = self.clients[command["client"]]
        event = command | {"client": f"python-{command['client']}", "minHeight": client.highest_height}
        event["start"] = self.read_time()
        try:
            event["height"], event["value"] = await read_value(client, command)
        except jonquil.JonquilError as error:
            event["error"] = format_error(error)
        self.record_event(kind="read", **event)

    async def run_stream(self, command: Json) -> None:
        client, topic = self.clients[command["client"]], command["topic"]
        event = command | {"client": f"python-{command['client']}"}
        if topic == "book":
            stream: Json = client.subscribe_book(command["subject"], depth=100)
        else:
            arguments = [] if topic == "fees" else [command["subject"]]
            stream = getattr(client, STREAMS[topic][0])(*arguments, from_height=command["fromHeight"])
        try:
            async with asyncio.timeout(command["seconds"]), stream as updates:
                async for update in updates:
                    value = (
                        convert_book(update) if topic == "book" else [*map(STREAMS[topic][1], update.items)]
                    )
                    self.record_event(kind="update", **event, height=update.height, value=value)
        except jonquil.JonquilError as error:
            self.record_event(kind="stream_error", **event, error=format_error(error))
        except TimeoutError:
            pass
