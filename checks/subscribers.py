"""Recording clients of account history and of streams, which they also replay from old heights."""

import json
import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

from nacl.signing import SigningKey
from websockets.exceptions import WebSocketException
from websockets.sync.client import connect

from clients import FUNDING_KEY, Clients, Connection, get_address, parse_response
from formats import Json
from record import Call, Network, build_transfer_operation, get_notification_height
from session_clients import SessionClient

Topic = tuple[str, Json]
"""A subscription method and its parameters."""

MAX_HISTORY_PAGE_COUNT = 4
STREAM_TIMEOUT = 3.0
"""Longer than the 2 s after which a silent stream reports its height."""
MAX_SUBSCRIPTION_SECONDS = 6.0
REPLAY_TIMEOUT = 30.0
REPLAY_THREAD_COUNT = 4
BURST_SIZE = 4
MAX_BURST_INTERVAL = 8.0


class Subscribers(Clients):
    """A node finds the entries of an account in different ways for different lengths of its idle ranges.

    So beside the accounts with entries in most blocks, one has bursts, one only its funding, and one nothing.
    """

    def __init__(self, network: Network, round_interval: float = 0.2, archive_timeout: float = 0.5) -> None:
        super().__init__(network, round_interval, archive_timeout)
        self.sparse_address, self.dormant_address, unused_address = map(get_address, generate_keys(3))
        self.history_addresses = [self.record.accounts[0], self.sparse_address]
        self.topics: list[Topic] = [("subscribeAccount", {"address": key}) for key in self.history_addresses]
        """Each is followed live, and replayed."""
        self.history_addresses += [self.dormant_address, unused_address]
        self.replay_topics: list[Topic] = [
            ("subscribeAccount", {"address": address}) for address in self.history_addresses[2:]
        ]
        """Each is only replayed."""
        self.stream_heights: dict[str, int] = {}
        """The last height that each stream has reported."""

    def start_threads(self) -> None:
        super().start_threads()
        for index in range(len(self.topics)):
            self.start_thread(partial(self.run_subscriber, index))
        for target in (
            self.run_bursts,
            self.run_history_reader,
            self.run_replayer,
            SessionClient(self).send_pipelines,
        ):
            self.start_thread(target)

    def list_fundings(self) -> list[Json]:
        return [*super().list_fundings(), build_transfer_operation(self.dormant_address, 1)]

    def send_burst(self, node: int) -> None:
        for _ in range(BURST_SIZE):
            self.submit_operation(FUNDING_KEY, build_transfer_operation(self.sparse_address, 1), 30, [node])

    def run_bursts(self) -> None:
        while not self.stop_event.wait(random.uniform(0, MAX_BURST_INTERVAL)):
            self.send_burst(random.choice(self.network.nodes))

    def read_history(self, connections: list[Connection], address: str, limit: int, page_count: int) -> None:
        """Reads each page from a random one of `connections`, because a cursor is valid on every node."""
        start: Json = {"minHeight": self.shown_height}
        for _ in range(page_count):
            parameters = {"address": address, "limit": limit, "proofOnly": random.random() < 0.8} | start
            call = self.call_node(random.choice(connections), "getAccountHistory", **parameters)
            if not call.result or call.result["nextCursor"] is None:
                return
            start = {"cursor": call.result["nextCursor"]}

    def run_history_reader(self) -> None:
        connections = [Connection(self.network, node) for node in self.network.nodes]
        while not self.stop_event.wait(0.2):
            address, limit = random.choice(self.history_addresses), random.randint(1, 20)
            self.read_history(connections, address, limit, MAX_HISTORY_PAGE_COUNT)

    def receive_stream(
        self, node: int, stream: str, topic: Topic, seconds: float, last_height: int | None = None
    ) -> str | None:
        """Resumes `stream` on `node` for `seconds`, or up to `last_height`. Returns the name of its error."""
        method, parameters = topic[0], topic[1] | {"proofOnly": True} if topic[1] else {}
        if stream in self.stream_heights:
            parameters["fromHeight"] = self.stream_heights[stream] + 1
        elif method == "subscribeBook":
            del parameters["proofOnly"]
        (host, port), sent_at = self.network.endpoints[node], time.monotonic()
        # A replay runs on a thread of low priority, which a busy machine may not schedule for seconds.
        timeout = STREAM_TIMEOUT if last_height is None else seconds
        url = f"ws://{host}:{port}"
        options: Json = {"open_timeout": 1, "close_timeout": 0.2, "max_size": None, "proxy": None}
        with suppress(OSError, WebSocketException), connect(url, **options) as socket:
            socket.send(json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}))
            _, error = parse_response(socket.recv(timeout))
            while error is None and time.monotonic() < sent_at + seconds:
                result, error = parse_response(socket.recv(timeout))
                call = Call(node, method, parameters, sent_at, time.monotonic(), result, error, stream)
                self.record.calls.append(call)
                if error is None:
                    self.stream_heights[stream] = height = get_notification_height(result)
                    self.observe_height(height)
                    if last_height is not None and height >= last_height:
                        break
            return error
        return "Unreachable"

    def run_subscriber(self, index: int) -> None:
        """Follows one topic from the first height, and fails over after each error and every few seconds."""
        stream, generator = f"failover {index}", random.Random(index)
        self.stream_heights[stream] = self.record.first_height - 1
        while not self.stop_event.wait(0.05):
            seconds = generator.uniform(0, MAX_SUBSCRIPTION_SECONDS)
            self.receive_stream(generator.choice(self.network.nodes), stream, self.topics[index], seconds)

    def replay_stream(self, node: int, topic: Topic, heights: tuple[int, int], seconds: float) -> str | None:
        """`heights` are the first and the last. Returns the name of the error, if it ends before the last."""
        stream = f"replay {random.getrandbits(48):x} on node {node} from height {heights[0]}"
        self.stream_heights[stream] = heights[0] - 1
        error = self.receive_stream(node, stream, topic, seconds, heights[1])
        return error or (None if self.stream_heights[stream] >= heights[1] else "Timeout")

    def list_account_topics(self) -> list[Topic]:
        return [topic for topic in [*self.topics, *self.replay_topics] if "address" in topic[1]]

    def run_replayer(self) -> None:
        """Replays while the faults last, so only what arrives is judged."""
        while not self.stop_event.wait(0.3):
            last_height = max(self.shown_height, self.record.first_height)
            heights = random.randint(self.record.first_height, last_height), last_height
            node, topic = random.choice(self.network.nodes), random.choice(self.list_account_topics())
            self.replay_stream(node, topic, heights, STREAM_TIMEOUT)

    def expect_replay(self, node: int, topic: Topic, first_height: int, final_height: int) -> None:
        """If `node` lacks `first_height`, it must replay from the first height that it claims to have."""
        error = self.replay_stream(node, topic, (first_height, final_height), REPLAY_TIMEOUT)
        status = Connection(self.network, node, timeout=10).call_method("getStatus").result or {}
        stored_height = max(status.get("earliestHeight", 1), self.record.get_restored_height(node) + 1)
        if error == "HistoryPruned" and stored_height > first_height:
            self.expect_replay(node, topic, stored_height, final_height)
        elif error:
            description = f"node {node} replays {topic} from height {first_height}: {error}"
            self.network.record_expectation(description, False)

    def read_final_state(self, node: int, final_height: int, sample_size: int | None = None) -> None:
        """Also replays the topics and reads the histories; with `sample_size`, a recent part of one each."""
        super().read_final_state(node, final_height, sample_size)
        connection, first_height = Connection(self.network, node, timeout=10), self.record.first_height
        if sample_size:
            first_height = max(first_height, final_height - sample_size)
            self.expect_replay(node, random.choice(self.list_account_topics()), first_height, final_height)
            self.read_history([connection], random.choice(self.history_addresses), sample_size, 2)
        else:
            replay_topic = partial(self.expect_replay, node, final_height=final_height)
            topics = [*self.topics, *self.replay_topics]
            heights = [first_height] * len(topics)
            for topic in self.list_account_topics():
                topics.append(topic)
                heights.append(random.randint(first_height, final_height))
            with ThreadPoolExecutor(REPLAY_THREAD_COUNT) as executor:
                list(executor.map(replay_topic, topics, heights))
            for address in self.history_addresses:
                self.read_history([connection], address, 1000, 1000)
        connection.call_method("getStatus")


def generate_keys(count: int) -> list[SigningKey]:
    return [SigningKey.generate() for _ in range(count)]
