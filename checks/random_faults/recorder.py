"""What all recording clients share: the record, the random commands, and their rates."""

import asyncio
import contextlib
import itertools
import json
import random
import time
import traceback
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import ClassVar, NamedTuple

from formats import Json, build_committee

from .workload import (
    ADDRESSES,
    BASE_INDEXES,
    FUNDED,
    FUNDER,
    GRANTEES,
    LOW_BALANCE,
    MAX_ORDER_ID,
    SPONSOR,
    SPONSORED,
    TRADE_KEYS,
    derive_address,
    draw_operation,
    draw_post_dated_operation,
)

READ_TOPICS = ["book", "orders", "allowance", "deadline", "details", "height_at_time"]
READ_TOPICS += ["account", "order", "history", "order_history"] * 2
STREAM_TOPICS = ["trades", "book", "fees", *["history", "order_history"] * 2]
HTTP_TIMEOUT_SECONDS, DRAIN_TIMEOUT_SECONDS = 8, 75


class Rates(NamedTuple):
    """Commands per second. A burst has up to six submissions of one signer, and a schedule is post-dated."""

    bursts: float
    schedules: float
    reads: float
    streams: float


class Recorder(ABC):
    name: ClassVar[str]
    rates: ClassVar[Rates]
    stream_topics: ClassVar[list[str]] = STREAM_TOPICS
    has_time_ranges: ClassVar[bool] = True

    def __init__(self, directory: Path) -> None:
        self.directory, self.genesis_path = directory, directory / "genesis/genesis.json"
        self.setup = json.loads((directory / "setup.json").read_text())
        self.endpoints: list[str] = self.setup["endpoints"]
        self.clock_offset: int = self.setup["clock_offsets"][self.name]
        self.chain_id = build_committee(json.loads(self.genesis_path.read_text())).epoch_id
        self.base, self.end_time = BASE_INDEXES[self.name], self.read_time() + self.setup["seconds"]
        self.output = (directory / f"client-{self.name}.jsonl").open("w", buffering=1)
        self.tasks: set[asyncio.Task[None]] = set()
        self.sequence, self.latest_height = itertools.count(), 1
        self.recent_ids: deque[str] = deque(["00" * 32], maxlen=600)
        self.recent_times: deque[int] = deque(maxlen=20)

    @abstractmethod
    async def execute_command(self, command: Json) -> None: ...

    def read_time(self) -> float:
        """Returns the true time, although the clock of this process may be wrong."""
        return time.time() - self.clock_offset

    def record_event(self, **event: Json) -> None:
        self.output.write(json.dumps({"end": self.read_time(), **event}) + "\n")

    def start_task(self, awaitable: Awaitable[object]) -> None:
        async def run_task() -> None:
            try:
                await awaitable
            except Exception:
                self.record_event(kind="client_error", error=traceback.format_exc()[-700:])

        self.tasks.add(task := asyncio.create_task(run_task()))
        task.add_done_callback(self.tasks.discard)

    async def repeat_call(self, rate: float, function: Callable[[], Awaitable[object]]) -> None:
        while rate and self.read_time() < self.end_time:
            await asyncio.sleep(min(random.expovariate(rate), 3))
            self.start_task(function())

    def draw_node(self) -> int:
        return random.randrange(len(self.endpoints))

    def draw_endpoints(self) -> list[str]:
        return random.sample(self.setup["library_endpoints"], len(self.endpoints))

    async def post_request(self, node: int, request: Json) -> Json:
        """Returns the response, or an empty object without one."""
        body = json.dumps(request)
        head = f"POST / HTTP/1.1\r\nHost: node\r\nConnection: close\r\nContent-Length: {len(body)}\r\n"
        with contextlib.suppress(OSError, TimeoutError, ValueError):
            async with asyncio.timeout(HTTP_TIMEOUT_SECONDS):
                reader, writer = await asyncio.open_connection(*self.endpoints[node].split(":"))
                with contextlib.closing(writer):
                    writer.write(f"{head}Content-Type: application/json\r\n\r\n{body}".encode())
                    return json.loads((await reader.read()).partition(b"\r\n\r\n")[2])
        return {}

    async def call_method(self, node: int, method: str, **parameters: Json) -> Json:
        return await self.post_request(node, build_request(1, method, parameters))

    async def poll_latest_block(self) -> None:
        if block := (await self.call_method(self.draw_node(), "getBlock", detail="transactionIds")).get(
            "result"
        ):
            self.recent_ids.extend(block["transactionIds"])
            self.recent_times.append(block["time"])
            self.latest_height = max(self.latest_height, block["height"])

    def draw_submission(self, offset: int, operation: Json = None) -> Json:
        account = TRADE_KEYS.get(offset, offset)
        delegation = {"account": derive_address(self.base + account), "grantId": 1}
        return {
            "command": "submit",
            "signer": self.base + offset,
            "operation": operation or draw_operation(self.base, offset, self.read_time()),
            "sponsor": derive_address(self.base + SPONSOR) if account in GRANTEES else None,
            "delegation": delegation if offset in TRADE_KEYS else None,
            "lifetime": random.choice([3, 8, 12, 12]) + max(-self.clock_offset - 2, 0),
            "delay": random.uniform(0.02, 0.6) if random.random() < 0.01 else 0,
            "retry": random.choices([None, "resubmit", "resolve"], [95, 4, 1])[0],
        }

    def draw_schedule(self) -> Json:
        """Returns a post-dated session. Its transactions are submitted at once, in random order."""
        offset, now, items = random.choice([*FUNDED, *LOW_BALANCE]), self.read_time(), []
        valid_from = now + random.uniform(-1, 2)
        for _ in range(random.randint(2, 6)):
            valid_from += random.choice([0.001, 0.3, 1, 3])
            window = {"validFrom": int(valid_from * 1e6), "lifetime": random.choice([2, 6, 12])}
            items.append({"operation": draw_post_dated_operation(self.base, offset, now), **window})
        order = random.sample(range(len(items)), len(items))
        return {"command": "schedule", "signer": self.base + offset, "items": items, "order": order}

    def draw_height(self) -> int:
        if random.random() < 0.5:
            return random.randint(1, self.latest_height)
        return max(self.latest_height - int(random.expovariate(1 / 150)), 1)

    def draw_time(self) -> int:
        if self.recent_times and random.random() < 0.3:
            return random.choice(self.recent_times) + random.randint(-1, 1)
        return int(
            (self.read_time() - random.choice([random.uniform(-0.1, 0.1), random.expovariate(0.3)])) * 1e6
        )

    def draw_read(self) -> Json:
        topic = random.choice(READ_TOPICS)
        query: Json = {"subject": random.choice(ADDRESSES)}
        if topic == "book":
            query["subject"] = random.randrange(2)
        elif topic == "allowance":
            base = random.choice([*BASE_INDEXES.values()])
            query["subject"] = derive_address(base + random.choice(SPONSORED))
            query["sponsor"] = derive_address(base + SPONSOR)
        elif topic == "order":
            query["orderId"] = random.randint(1, MAX_ORDER_ID)
        elif topic == "details":
            query["id"] = random.choice(self.recent_ids)
        elif topic == "height_at_time":
            query["time"] = self.draw_time()
        elif "history" in topic and self.has_time_ranges and random.random() < 0.6:
            query["toTime"] = self.draw_time()
            query["fromTime"] = query["toTime"] - int(random.expovariate(0.7) * 1e6)
        elif "history" in topic:
            query["toHeight"] = self.draw_height()
            query["fromHeight"] = max(query["toHeight"] - random.randint(0, 80), 1)
        return {"command": "read", "client": random.randrange(2), "topic": topic, **query}

    def draw_stream(self) -> Json:
        topic = random.choice(self.stream_topics)
        return {
            "command": "stream",
            "client": random.randrange(2),
            "topic": topic,
            "stream": f"{self.name}-{next(self.sequence)}",
            "subject": random.randrange(2)
            if topic in ("trades", "book", "fees")
            else random.choice(ADDRESSES),
            "fromHeight": None if topic == "book" else self.draw_height(),
            "seconds": min(random.uniform(5, 30), max(self.end_time - self.read_time(), 1)),
        }

    async def submit_burst(self) -> None:
        offset = random.choice([*FUNDED, *LOW_BALANCE, *SPONSORED, *TRADE_KEYS, FUNDER, FUNDER])
        for _ in range(1 if offset == FUNDER else random.choice([1, 1, 2, 3, 6])):
            self.start_task(self.execute_command(self.draw_submission(offset)))
            if random.random() < 0.4:
                await asyncio.sleep(random.expovariate(30))

    async def run_commands(self) -> None:
        for key, account in TRADE_KEYS.items():
            grant = {"op": "grant_key", "key": derive_address(self.base + key)}
            self.start_task(self.execute_command(self.draw_submission(account, grant)))
        await asyncio.sleep(1)
        rates, execute = self.rates, self.execute_command
        await asyncio.gather(
            self.repeat_call(2, self.poll_latest_block),
            self.repeat_call(rates.bursts * self.setup["rate"], self.submit_burst),
            self.repeat_call(min(rates.bursts / 10, 1.5), lambda: execute(self.draw_submission(SPONSOR))),
            self.repeat_call(rates.schedules, lambda: execute(self.draw_schedule())),
            self.repeat_call(rates.reads, lambda: execute(self.draw_read())),
            self.repeat_call(rates.streams, lambda: execute(self.draw_stream())),
        )
        if self.tasks:
            await asyncio.wait(self.tasks, timeout=DRAIN_TIMEOUT_SECONDS)


def build_request(request_id: int, method: str, parameters: Json) -> Json:
    return {"jsonrpc": "2.0", "id": request_id, "method": method, "params": parameters}
