"""Recording clients of the exchange: orders, batches, trade keys, account history and streams."""

import json
import random
import time
from contextlib import suppress
from functools import partial

from nacl.signing import SigningKey
from websockets.exceptions import WebSocketException
from websockets.sync.client import connect

from clients import Clients, Connection, get_address, parse_response
from cluster import OWN_MARKETS
from formats import Json
from record import Call, Network, build_transfer_operation, get_notification_height
from transactions import ENUMERATIONS

TRADER_COUNT = 3
KEYS_PER_TRADER = 2
QUOTE_BALANCE, BASE_BALANCE = 3000, 100
"""Small enough that some orders fail for lack of funds."""
MAX_ORDER_ID = 12
MAX_HISTORY_PAGE_COUNT = 4
STREAM_TIMEOUT = 3.0
"""Longer than the 2 s after which a silent stream reports its height."""
MAX_SUBSCRIPTION_SECONDS = 6.0
REPLAY_TIMEOUT = 30.0


def draw_order_operation(generator: random.Random) -> Json:
    market, order_id = generator.choice(OWN_MARKETS), generator.randint(1, MAX_ORDER_ID)
    order = {"market": market, "orderId": order_id}
    terms = {"price": generator.randint(17, 23), "quantity": generator.randint(1, 25)}
    match generator.choices(["place", "replace", "cancel", "cancel_all"], [14, 3, 2, 1])[0]:
        case "place":
            options = {name: generator.choice(ENUMERATIONS[name]) for name in ("side", "timeInForce")}
            return {"op": "place"} | order | terms | options
        case "replace":
            new_order_id, is_post_only = generator.randint(1, MAX_ORDER_ID), generator.random() < 0.3
            return {"op": "replace", "newOrderId": new_order_id, "postOnly": is_post_only} | order | terms
        case "cancel":
            return {"op": "cancel"} | order
    return {"op": "cancel_all", "market": generator.choice([None, market]), "fromOrderId": order_id}


def build_batch(generator: random.Random, items: list[Json]) -> Json:
    return {"op": "batch", "mode": generator.choice(ENUMERATIONS["mode"]), "items": items}


class Traders(Clients):
    def __init__(self, network: Network) -> None:
        super().__init__(network)
        self.trader_keys = {get_address(key): key for key in generate_keys(TRADER_COUNT)}
        self.trade_keys = {address: generate_keys(KEYS_PER_TRADER) for address in self.trader_keys}
        self.record.traders = list(self.trader_keys)
        self.grant_ids: dict[tuple[str, str], list[int]] = {}
        """Each grant ID that was read, also the revoked ones, by account and trade key."""
        trader, market = self.record.traders[0], OWN_MARKETS[0]
        self.topics: list[tuple[str, Json]] = [
            ("subscribeBlocks", {}),
            ("subscribeAccount", {"address": trader}),
            ("subscribeFills", {"address": trader}),
            ("subscribeFills", {"market": market}),
            ("subscribeBook", {"market": OWN_MARKETS[1]}),
        ]
        self.stream_heights: dict[str, int] = {}
        """The last height that each stream has reported."""

    def start_threads(self) -> None:
        super().start_threads()
        for node in self.network.nodes:
            self.start_thread(partial(self.run_trader, node))
        for index in range(len(self.topics)):
            self.start_thread(partial(self.run_subscriber, index))
        self.start_thread(self.run_snapshot_subscriber)

    def list_fundings(self) -> list[Json]:
        amounts = {0: QUOTE_BALANCE} | {market + 1: BASE_BALANCE for market in OWN_MARKETS}
        transfers = [
            build_transfer_operation(trader, amount, asset)
            for trader in self.trader_keys
            for asset, amount in amounts.items()
        ]
        return super().list_fundings() + transfers

    def draw_payload(self, generator: random.Random, trader: str) -> tuple[SigningKey, Json]:
        """Trade keys also use revoked grants, and try to transfer, grant and revoke."""
        trade_key = generator.choice(self.trade_keys[trader])
        key_address = get_address(trade_key)
        transfer = build_transfer_operation(generator.choice(self.record.traders), generator.randint(1, 50))
        items = [draw_order_operation(generator) for _ in range(generator.randint(1, 5))]
        operations = [
            (10, items[0]),
            (10, build_batch(generator, items)),
            (1, build_batch(generator, [*items, transfer])),
            (1, transfer),
            (2, {"op": "grant_key", "key": key_address}),
            (1, {"op": "revoke_key", "key": key_address}),
        ]
        operation = generator.choices(operations, [weight for weight, _ in operations])[0][1]
        if generator.random() < 0.5:
            return self.trader_keys[trader], {"operation": operation}
        grant_ids = self.grant_ids.get((trader, key_address), [1])
        grant_id = grant_ids[-1] if generator.random() < 0.8 else generator.choice(grant_ids)
        return trade_key, {"operation": operation, "delegation": {"account": trader, "grantId": grant_id}}

    def read_grants(self, connection: Connection, trader: str) -> None:
        call = self.call_node(connection, "getTradeKeys", address=trader, minHeight=self.shown_height)
        for item in call.result["value"]["keys"] if call.result else []:
            grant_ids = self.grant_ids.setdefault((trader, item["key"]), [int(item["grantId"])])
            if int(item["grantId"]) > grant_ids[-1]:
                grant_ids.append(int(item["grantId"]))

    def read_history(self, connections: list[Connection], trader: str, limit: int, page_count: int) -> None:
        """Reads each page from a random one of `connections`, because a cursor is valid on every node."""
        cursor: Json = {}
        for _ in range(page_count):
            parameters = {"address": trader, "limit": limit, "proofOnly": True} | cursor
            call = self.call_node(random.choice(connections), "getAccountHistory", **parameters)
            if not call.result or call.result["nextCursor"] is None:
                return
            cursor = {"cursor": call.result["nextCursor"]}

    def run_trader(self, node: int) -> None:
        generator, connection = random.Random(f"trader {node}"), Connection(self.network, node)
        history_connections = [Connection(self.network, item) for item in self.record.history_nodes]
        while not self.stop_event.wait(self.round_interval):
            trader = generator.choice(self.record.traders)
            for _ in range(2):
                transaction = self.build_transaction(*self.draw_payload(generator, trader), seconds=30)
                self.call_node(connection, "sendTransaction", transaction=transaction.encoded)
            self.read_grants(connection, trader)
            method = generator.choice(["getAccount", "getOpenOrders"])
            self.call_node(connection, method, address=trader, minHeight=self.shown_height)
            if generator.random() < 0.1:
                limit = generator.randint(1, 20)
                self.read_history(history_connections, trader, limit, MAX_HISTORY_PAGE_COUNT)

    def receive_stream(
        self, node: int, stream: str, topic: tuple[str, Json], seconds: float, last_height: int | None = None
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
        """Follows one topic from height 1, and fails over after each error and every few seconds."""
        stream, generator = f"failover {index}", random.Random(index)
        self.stream_heights[stream] = 0
        while not self.stop_event.wait(0.05):
            seconds = generator.uniform(0, MAX_SUBSCRIPTION_SECONDS)
            self.receive_stream(generator.choice(self.network.nodes), stream, self.topics[index], seconds)

    def run_snapshot_subscriber(self) -> None:
        while not self.stop_event.wait(0.05):
            node, topic = random.choice(self.network.nodes), self.topics[-1]
            self.receive_stream(node, f"snapshot {time.monotonic()}", topic, MAX_SUBSCRIPTION_SECONDS / 4)

    def replay_stream(self, node: int, index: int, first_height: int, final_height: int) -> str | None:
        stream = f"replay {index} on node {node} from height {first_height}"
        self.stream_heights[stream] = first_height - 1
        error = self.receive_stream(node, stream, self.topics[index], REPLAY_TIMEOUT, final_height)
        return error or (None if self.stream_heights[stream] >= final_height else "Timeout")

    def read_final_state(self, node: int, final_height: int, sample_size: int | None = None) -> None:
        """Also replays every topic from height 1, and reads the whole history of one trader."""
        super().read_final_state(node, final_height, sample_size)
        connection = Connection(self.network, node, timeout=10)
        for index in range(len(self.topics)):
            error = self.replay_stream(node, index, 1, final_height)
            status = connection.call_method("getStatus").result or {"earliestHeight": 1}
            first_height = max(status["earliestHeight"], self.record.get_restored_height(node) + 1)
            if error == "HistoryPruned" and first_height > 1:
                error = self.replay_stream(node, index, first_height, final_height)
            if error and not self.record.is_excused_error(node, error, first_height):
                self.network.record_expectation(f"node {node} replays {self.topics[index]}: {error}", False)
        if node in self.record.history_nodes:
            self.read_history([connection], self.record.traders[node % TRADER_COUNT], 1000, 1000)


def generate_keys(count: int) -> list[SigningKey]:
    return [SigningKey.generate() for _ in range(count)]
