"""Executes the commands without a library, over HTTP and WebSockets, and adds calls that no library makes."""

import asyncio
import contextlib
import itertools
import json
import random
from base64 import b64encode
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from websockets import WebSocketException
from websockets.asyncio.client import ClientConnection, connect

from block_bodies import read_transactions
from formats import Json, derive_test_key, hash_bytes
from transactions import MAX_MEMO_BYTES, SKIP_PAYLOAD, Envelope, encode_payload, sign_envelope

from .recorder import Rates, Recorder, build_request
from .workload import ADDRESSES, FUNDED, FUNDER, derive_address

SECOND = 10**6
CONNECTION_COUNT = 3
CONNECTION_ERRORS = OSError, TimeoutError, WebSocketException
SEND_METHODS = "sendTransaction", "sendTransactionAndWait"
READ_METHODS = {
    "account": "getAccount",
    "book": "getOrderBook",
    "order": "getOrder",
    "orders": "getOpenOrders",
    "allowance": "getAllowance",
    "deadline": "getCancelDeadline",
    "history": "getAccountHistory",
    "order_history": "getOrderHistory",
}
FIRST_NEW_ACCOUNT = 1000


@dataclass
class Signed:
    encoded: str
    id: str
    envelope: Envelope
    is_refused: bool = False


@dataclass
class Connection:
    socket: ClientConnection
    open_calls: dict[int, asyncio.Future[Json]] = field(default_factory=dict)
    sequence: Iterator[int] = field(default_factory=itertools.count)
    number: int = 0
    node: int = 0


class RpcRecorder(Recorder):
    """Each signer sends its session on one WebSocket at a time."""

    name, rates = "raw", Rates(25, 0, 90, 0.5)

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.last_transactions: dict[int, Signed] = {}
        """Of the session of each signer."""
        self.recent: deque[Signed] = deque(maxlen=12_000)
        self.connections: dict[int, Connection] = {}

    async def run_commands(self) -> None:
        self.start_task(self.repeat_call(25, self.resend_committed_transaction))
        self.start_task(self.repeat_call(12, self.read_stored_block))
        self.start_task(self.repeat_call(3, self.send_large_block))
        self.start_task(self.repeat_call(2, self.spend_new_funds))
        for slot in range(CONNECTION_COUNT):
            self.start_task(self.maintain_connection(slot))
        await asyncio.sleep(0.3)
        await super().run_commands()

    async def execute_command(self, command: Json) -> None:
        await getattr(self, f"run_{command['command']}")(command)

    def record_call(self, node: int, request: Json, start: float, response: Json, **fields: Json) -> None:
        fields |= {name: request[name] for name in ("method", "params")}
        fields |= {name: response[name] for name in ("result", "error") if name in response}
        self.record_event(kind="call", client=self.name, node=node, start=start, **fields)

    async def call_any_node(self, method: str, **parameters: Json) -> Json:
        node, request, start = self.draw_node(), build_request(1, method, parameters), self.read_time()
        self.record_call(node, request, start, response := await self.post_request(node, request))
        return response

    async def receive_messages(self, slot: int) -> None:
        node, query = self.draw_node(), random.choice(["", "splitConfirmations=true", "earlyReceipts=true"])
        async with connect(
            f"ws://{self.endpoints[node]}/?{query}",
            max_size=None,
            open_timeout=2,
            close_timeout=0.1,
            proxy=None,
        ) as socket:
            await socket.send(json.dumps(build_request(-1, "subscribeConfirmations", {})))
            if "result" not in json.loads(await socket.recv()):
                return
            connection = self.connections[slot] = Connection(socket, number=next(self.sequence), node=node)
            async for text in socket:
                if "id" in (message := json.loads(text)):
                    connection.open_calls.pop(message["id"]).set_result(message)
                else:
                    fields = {"connection": connection.number, "result": message["params"].get("result")}
                    self.record_event(kind="notification", client=self.name, node=node, query=query, **fields)

    async def maintain_connection(self, slot: int) -> None:
        while (remaining_seconds := self.end_time - self.read_time()) > 0:
            with contextlib.suppress(*CONNECTION_ERRORS):
                await asyncio.wait_for(
                    self.receive_messages(slot), min(random.uniform(5, 25), remaining_seconds + 3)
                )
            if connection := self.connections.pop(slot, None):
                for future in connection.open_calls.values():
                    future.set_result({})
            await asyncio.sleep(0.05)

    async def send_transactions(self, connection: Connection, items: list[Signed]) -> bool:
        """Returns whether the node has accepted the last of `items`."""
        sequence, start = next(connection.sequence), self.read_time()
        parameters = {"transactions": [item.encoded for item in items], "sequence": sequence}
        request = build_request(sequence, "sendTransactions", parameters)
        future = connection.open_calls[sequence] = asyncio.Future()
        with contextlib.suppress(WebSocketException):
            await connection.socket.send(json.dumps(request))
        self.record_call(
            connection.node, request, start, response := await future, connection=connection.number
        )
        return "result" in response.get("result", [{}])[-1]

    def sign_payload(
        self, signer: int, payload: Json, nonce: int, window: range, after: int | None = None
    ) -> Signed:
        key = derive_test_key("account", signer)
        envelope = Envelope(
            bytes(key.verify_key), nonce, window.start, window.stop, after, encode_payload(payload)
        )
        data = sign_envelope(key, self.chain_id, envelope)
        item = Signed(b64encode(data).decode(), hash_bytes(data).hex(), envelope)
        self.record_event(kind="signed", client=self.name, id=item.id, bytes=item.encoded, isOrdered=False)
        self.recent.extend([] if payload == SKIP_PAYLOAD or "memo" in payload else [item])
        return item

    def build_window(self, lifetime_seconds: float) -> range:
        now = int(self.read_time() * SECOND)
        return range(now - SECOND, now + int(lifetime_seconds * SECOND))

    async def run_submit(self, command: Json) -> None:
        signer, payload = (
            command["signer"],
            {name: command[name] for name in ("operation", "sponsor", "delegation")},
        )
        # A long window lets a resend reach a node that has rebuilt its replay set since the commit.
        lifetime = random.choice([command["lifetime"], 118])
        if random.random() < 0.25:
            nonce = random.choice([random.getrandbits(60), int(self.read_time())])
            item = self.sign_payload(
                signer, payload, nonce, self.build_window(random.choice([0.1, lifetime]))
            )
            await self.call_any_node(random.choice(SEND_METHODS), transaction=item.encoded)
            return
        window, previous = self.build_window(lifetime), self.last_transactions.get(signer)
        session_id = previous.envelope.nonce if previous else random.getrandbits(60)
        previous = previous if previous and previous.envelope.expires_at > window.start + SECOND else None
        after = previous.envelope.valid_from if previous else 0
        item = self.last_transactions[signer] = self.sign_payload(signer, payload, session_id, window, after)
        for _ in range(3):
            items = [item]
            if previous and (previous.is_refused or random.random() < 0.03):
                skip_window = range(after, window.stop)
                items.insert(
                    0,
                    self.sign_payload(signer, SKIP_PAYLOAD, session_id, skip_window, previous.envelope.after),
                )
            connection = self.connections.get(signer % CONNECTION_COUNT)
            if connection and await self.send_transactions(connection, items):
                return
            item.is_refused = True
            await asyncio.sleep(0.15)
        if (last := self.last_transactions.get(signer)) and last.envelope.nonce == session_id:
            del self.last_transactions[signer]

    def draw_lookup(self, item: Signed, timeout_ms: int) -> tuple[str, Json]:
        match method := random.choice(["getTransaction", "getTransaction", *SEND_METHODS]):
            case "getTransaction":
                return method, {"id": item.id} | random.choice([{}, {"validFrom": item.envelope.valid_from}])
            case "sendTransactionAndWait":
                return method, {"transaction": item.encoded, "timeoutMs": timeout_ms}
        return method, {"transaction": item.encoded}

    async def send_lookup_batch(self) -> None:
        items, node, start = random.choices(list(self.recent)[-300:], k=8), self.draw_node(), self.read_time()
        requests = [build_request(index, *self.draw_lookup(item, 1000)) for index, item in enumerate(items)]
        if isinstance(responses := await self.post_request(node, requests), list):
            for response in responses:
                self.record_call(node, requests[response["id"]], start, response)

    async def run_read(self, command: Json) -> None:
        topic = command["topic"]
        if topic == "details":
            if self.recent and random.random() < 0.3:
                await self.send_lookup_batch()
        elif topic == "height_at_time":
            heights = [random.randint(1, self.latest_height) for _ in range(5)]
            await self.call_any_node("getBlockProof", heights=heights, minHeight=0)
        elif self.recent and topic != "order" and random.random() < 0.7:
            age = int(random.expovariate(random.choice([0.2, 0.02, 0.002, 0.0004])))
            method, parameters = self.draw_lookup(self.recent[max(len(self.recent) - 1 - age, 0)], 3000)
            await self.call_any_node(method, **parameters)
        else:
            parameters = {
                key: it for key, it in command.items() if key not in ("command", "client", "topic", "subject")
            }
            parameters |= (
                {"market": command["subject"], "depth": 100}
                if topic == "book"
                else {"address": command["subject"]}
            )
            parameters |= {"orderId": str(command["orderId"])} if topic == "order" else {}
            parameters |= {"limit": random.choice([2, 10])} if "history" in topic else {}
            parameters |= random.choice([{}, {"minHeight": self.latest_height}])
            await self.call_any_node(READ_METHODS[topic], **parameters)

    async def run_stream(self, command: Json) -> None:
        if "history" not in command["topic"]:
            return
        node, parameters = (
            self.draw_node(),
            {"address": command["subject"], "fromHeight": command["fromHeight"]},
        )
        request = build_request(1, "subscribeAccount", parameters)
        if command["topic"] == "order_history":
            request = build_request(1, "subscribeFills", parameters | {"orderEnds": True})
        with contextlib.suppress(*CONNECTION_ERRORS):
            connection = connect(
                f"ws://{self.endpoints[node]}/", max_size=None, close_timeout=0.1, proxy=None
            )
            async with asyncio.timeout(command["seconds"]), connection as socket:
                await socket.send(json.dumps(request))
                async for text in socket:
                    if "params" in (message := json.loads(text)):
                        event = command | {
                            "client": self.name,
                            "node": node,
                            "result": message["params"]["result"],
                        }
                        self.record_event(kind="raw_update", **event)

    async def resend_committed_transaction(self) -> None:
        """Resends a transaction of any client, preferably a skip or an unpaid removal."""
        height = random.choice([{}, {"height": max(self.latest_height - int(random.expovariate(0.005)), 1)}])
        block = (await self.call_method(self.draw_node(), "getBlock", detail="full", **height)).get("result")
        if block and block["outcomes"]:
            items = list(zip(read_transactions(block["contents"]), block["outcomes"], strict=True))
            data, _ = random.choice([item for item in items if item[1]["fee"] == "0"] or items)
            self.record_event(kind="shown", height=block["height"])
            await self.call_any_node(random.choice(SEND_METHODS), transaction=b64encode(data).decode())

    async def send_large_block(self) -> None:
        """Nodes read a stored block above 32 KiB through its outline."""
        operation = {"op": "transfer", "to": random.choice(ADDRESSES), "asset": 0, "amount": 1}
        payload, window = {"operation": operation, "memo": "61" * MAX_MEMO_BYTES}, self.build_window(8)
        items = [
            self.sign_payload(self.base + FUNDER, payload, random.getrandbits(60), window) for _ in range(9)
        ]
        await self.call_method(
            self.draw_node(), "sendTransactions", transactions=[it.encoded for it in items]
        )

    async def send_unordered(self, signer: int, **payload: Json) -> Json:
        item = self.sign_payload(signer, payload, random.getrandbits(60), self.build_window(8))
        return await self.call_any_node("sendTransactionAndWait", transaction=item.encoded, timeoutMs=4000)

    async def spend_new_funds(self) -> None:
        """Funds a new key by a payment, an allowance or a grant, and then uses that through any node."""
        signer, owner = FIRST_NEW_ACCOUNT + next(self.sequence), self.base + FUNDED[-1]
        address, owner_address = derive_address(signer), derive_address(owner)
        fundings: list[Json] = [
            {"op": "transfer", "to": address, "asset": 0, "amount": 60},
            {"op": "grant_allowance", "account": address, "limit": 60},
            {"op": "grant_key", "key": address},
        ]
        funding = random.choice(fundings)
        outcome = (await self.send_unordered(owner, operation=funding)).get("result", {}).get("outcome", {})
        if outcome.get("result") not in ("success", "key_granted"):
            return
        response = await self.send_unordered(
            signer,
            operation={"op": "cancel", "market": 0, "orderId": 77},
            sponsor="limit" in funding and owner_address,
            delegation="key" in funding and {"account": owner_address, "grantId": outcome["grantId"]},
        )
        self.record_event(kind="funded_spend", funding=funding, error=response.get("error"))
        if funding["op"] != "transfer":
            await self.send_unordered(
                owner, operation=funding | {"op": funding["op"].replace("grant", "revoke")}
            )

    async def read_stored_block(self) -> None:
        node = self.draw_node()
        before = (await self.call_method(node, "getStatus")).get("result")
        if before and 0 < before["height"] >= before["earliestHeight"]:
            bounds = before["earliestHeight"], before["height"]
            height = random.choice([*bounds, random.randint(*bounds)])
            response = await self.call_method(node, "getBlock", height=height, detail="full")
            after = (await self.call_method(node, "getStatus")).get("result")
            is_in_range = all(
                it and it["phase"] != "recovering" and it["earliestHeight"] <= height <= it["height"]
                for it in (before, after)
            )
            answer = {"error": response.get("error"), "blockId": response.get("result", {}).get("blockId")}
            self.record_event(kind="stored_block", node=node, height=height, isInRange=is_in_range, **answer)
        await self.call_any_node(
            "getHeightAtTime", time=int((self.read_time() - random.expovariate(0.1)) * SECOND)
        )
