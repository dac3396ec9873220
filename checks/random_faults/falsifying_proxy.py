"""WebSocket proxies between the libraries and the nodes, which falsify a share of the messages."""

import asyncio
import contextlib
import json
import logging
import random
from base64 import b64decode, b64encode
from collections import defaultdict, deque
from copy import deepcopy
from functools import partial
from pathlib import Path

from websockets import WebSocketException
from websockets.asyncio.client import ClientConnection, connect
from websockets.asyncio.server import ServerConnection, serve

from formats import Json

from .workload import ADDRESSES, MAX_ORDER_ID

SOCKET_OPTIONS: Json = {"max_size": None, "compression": None, "ping_interval": None}
MAX_REMEMBERED_CHARACTERS = 20_000


def list_members(value: Json) -> list[tuple[Json, Json]]:
    """Returns the container and the key of each nested value."""
    keys = value if isinstance(value, dict) else range(len(value)) if isinstance(value, list) else []
    return [member for key in keys for member in ((value, key), *list_members(value[key]))]


def falsify_value(value: Json) -> Json:
    if isinstance(value, list) and value:
        index = random.randrange(len(value))
        without_item, with_copy = value[:index] + value[index + 1 :], value[: index + 1] + value[index:]
        return random.choice([without_item, with_copy, [], value[::-1], value[:-1], value[1:]])
    if isinstance(value, int):
        return random.choice(
            [value + 1, value - 1, value + 2**16, value + 2**32, 0, 2**32 - 1, 2**64 - 1, str(value), [value]]
        )
    with contextlib.suppress(ValueError, TypeError):
        data = bytearray(b64decode(value))
        data[random.randrange(len(data))] ^= 1 << random.randrange(8)
        return random.choice([b64encode(data).decode(), "", "AAAAAA=="])
    return None


class FalsifyingProxy:
    def __init__(self, directory: Path) -> None:
        self.setup = json.loads((directory / "setup.json").read_text())
        self.rate: float = self.setup["falsification_rate"]
        self.earlier_values: dict[str, deque[Json]] = defaultdict(lambda: deque(maxlen=40))

    def exchange_value(self, name: str, value: Json) -> Json:
        """Remembers `value`, and returns any value that has had `name`."""
        if len(str(value)) < MAX_REMEMBERED_CHARACTERS:
            self.earlier_values[name].append(deepcopy(value))
        return deepcopy(random.choice(self.earlier_values[name] or [value]))

    def falsify_result(self, message: Json, method: str) -> None:
        if random.random() < 0.2:
            message["result"] = self.exchange_value(method, message["result"])
            return
        for _ in range(random.choice([1, 1, 2])):
            members = [(message, "result"), *list_members(message["result"])]
            lists = [
                (parent, key) for parent, key in members if isinstance(parent[key], list) and parent[key]
            ]
            parent, key = random.choice(lists if lists and random.random() < 0.4 else members)
            earlier, falsified = self.exchange_value(str(key), parent[key]), falsify_value(parent[key])
            parent[key] = random.choices([earlier, None, falsified], [35, 20, 45])[0]

    def falsify_parameters(self, parameters: Json) -> None:
        for name in random.sample(list(parameters), min(len(parameters), random.randint(1, 2))):
            match name, parameters[name]:
                case "address" | "sponsor", _:
                    parameters[name] = random.choice(ADDRESSES)
                case "market", int(market):
                    parameters[name] = 1 - market
                case "orderId", _:
                    parameters[name] = str(random.randint(1, MAX_ORDER_ID))
                case "cursor" | "id", value:
                    parameters[name] = self.exchange_value(f"parameter {name}", value)
                case "time" | "validFrom", int(time):
                    parameters[name] = max(time + random.choice([-(10**6), -40_000, 40_000, 10**6]), 0)
                case "heights", heights:
                    parameters[name] = heights[1:]
                case _, bool(flag):
                    parameters[name] = not flag
                case _, int(value):
                    parameters[name] = max(
                        random.choice([value + random.choice([-7, -1, 1, 7]), value // 2, 1]), 1
                    )

    async def forward_requests(
        self, client: ServerConnection, server: ClientConnection, methods: dict[Json, str]
    ) -> None:
        with contextlib.suppress(WebSocketException):
            async for text in client:
                request = json.loads(text)
                method = methods[request.get("id")] = request["method"]
                rate = self.rate * (3 if method.startswith("subscribe") else method != "sendTransactions")
                if isinstance(request.get("params"), dict) and random.random() < rate:
                    self.falsify_parameters(request["params"])
                    text = json.dumps(request)
                await server.send(text)
        await server.close()

    async def forward_answers(
        self, client: ServerConnection, server: ClientConnection, methods: dict[Json, str]
    ) -> None:
        with contextlib.suppress(WebSocketException):
            async for text in server:
                message, copy_count = json.loads(text), 1
                method = methods.pop(message.get("id"), None) or message.get("method", "")
                holder, rate = (
                    message.get("params", message),
                    self.rate / (1 if method.startswith("get") else 10),
                )
                if isinstance(holder.get("result"), dict | list) and random.random() < rate:
                    if "params" in message and random.random() < 0.1:
                        copy_count = random.choice([0, 2])
                    else:
                        self.falsify_result(holder, method)
                        text = json.dumps(message)
                for _ in range(copy_count):
                    await client.send(text)
        await client.close()

    async def handle_connection(self, endpoint: str, client: ServerConnection) -> None:
        assert client.request
        url, methods = f"ws://{endpoint}{client.request.path}", dict[Json, str]()
        with contextlib.suppress(OSError, TimeoutError, WebSocketException):
            async with connect(url, proxy=None, open_timeout=2, **SOCKET_OPTIONS) as server:
                await asyncio.gather(
                    self.forward_requests(client, server, methods),
                    self.forward_answers(client, server, methods),
                )

    async def serve_connections(self) -> None:
        # A client that leaves during its handshake is no error.
        logging.getLogger("websockets").setLevel(logging.CRITICAL)
        for endpoint, address in zip(self.setup["endpoints"], self.setup["library_endpoints"], strict=True):
            host, port = address.split(":")
            await serve(partial(self.handle_connection, endpoint), host, int(port), **SOCKET_OPTIONS)
        await asyncio.Future()
