"""Recording clients of the exchange: orders, batches, trade keys and the streams of markets."""

import random
import time
from functools import partial

from nacl.signing import SigningKey

from clients import Connection, get_address
from cluster import OWN_MARKETS
from formats import Json
from record import Network, Transaction, build_transfer_operation
from subscribers import BURST_SIZE, MAX_SUBSCRIPTION_SECONDS, Subscribers, generate_keys
from transactions import ENUMERATIONS

TRADER_COUNT = 4
"""The last one trades only in bursts, so that its fills have idle ranges."""
KEYS_PER_TRADER = 2
QUOTE_BALANCE, BASE_BALANCE = 3000, 100
"""Small enough that some orders fail for lack of funds."""
MAX_ORDER_ID = 12
ORDER_OPTIONS = {"side": ["buy", "sell"], "timeInForce": ["gtc", "ioc", "post_only"]}
MAX_CANCEL_TIMEOUT_MICROSECONDS = 2_000_000
OVERTAKING_INTERVAL_SECONDS = 0.3
WITHHELD_COUNT = 2
"""Signed transactions that each trader thread withholds, so that later cancels overtake them."""


def draw_order_operation(generator: random.Random) -> Json:
    market, order_id = generator.choice(OWN_MARKETS), generator.randint(1, MAX_ORDER_ID)
    order = {"market": market, "orderId": order_id}
    terms = {"price": generator.randint(17, 23), "quantity": generator.randint(1, 25)}
    match generator.choices(
        ["place", "replace", "cancel", "cancel_all", "reduce", "schedule_cancel"], [14, 3, 2, 1, 2, 0.3]
    )[0]:
        case "place":
            options = {name: generator.choice(values) for name, values in ORDER_OPTIONS.items()}
            return {"op": "place"} | order | terms | options
        case "replace":
            is_post_only = generator.random() < 0.3
            return {"op": "replace", "newOrderId": order_id, "postOnly": is_post_only} | order | terms
        case "cancel":
            return {"op": "cancel"} | order
        case "reduce":
            return {"op": "reduce", "quantity": generator.randint(0, 12)} | order
        case "schedule_cancel":
            deadline = time.time_ns() // 1000 + generator.randint(0, MAX_CANCEL_TIMEOUT_MICROSECONDS)
            return {"op": "schedule_cancel", "deadline": deadline if generator.random() < 0.8 else None}
    return {"op": "cancel_all", "market": generator.choice([None, market]), "fromOrderId": order_id}


def build_batch(generator: random.Random, items: list[Json]) -> Json:
    return {"op": "batch", "mode": generator.choice(ENUMERATIONS["mode"]), "items": items}


class Traders(Subscribers):
    reads_bodies = True

    def __init__(self, network: Network) -> None:
        super().__init__(network)
        self.trader_keys = {get_address(key): key for key in generate_keys(TRADER_COUNT)}
        self.trade_keys = {address: generate_keys(KEYS_PER_TRADER) for address in self.trader_keys}
        self.record.traders = list(self.trader_keys)
        self.grant_ids: dict[tuple[str, str], list[int]] = {}
        """Each grant ID that was read, also the revoked ones, by account and trade key."""
        self.fee_accounts: list[str] = []
        """A scenario that changes the fee adds its recipients, whose balances are then read."""
        trader, sparse_trader = self.record.traders[0], self.record.traders[-1]
        self.history_addresses += [trader, get_address(self.trade_keys[trader][0])]
        self.replay_topics += [("subscribeFills", {"address": self.dormant_address})]
        self.topics += [
            ("subscribeBlocks", {}),
            ("subscribeAccount", {"address": trader}),
            ("subscribeFills", {"address": trader}),
            ("subscribeFills", {"address": sparse_trader}),
            ("subscribeFills", {"market": OWN_MARKETS[0]}),
            ("subscribeBook", {"market": OWN_MARKETS[1]}),
        ]

    def start_threads(self) -> None:
        super().start_threads()
        for node in self.network.nodes:
            self.start_thread(partial(self.run_trader, node))
        self.start_thread(self.run_snapshot_subscriber)
        self.start_thread(self.run_overtaking_trader)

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
        issuance = {"asset": generator.choice(OWN_MARKETS) + 1, "amount": generator.randint(1, 50)}
        items = [draw_order_operation(generator) for _ in range(generator.randint(1, 5))]
        operations = [
            (10, items[0]),
            (10, build_batch(generator, items)),
            (1, build_batch(generator, [*items, transfer])),
            (1, transfer),
            (1, issuance | {"op": "mint", "to": transfer["to"]}),
            (1, issuance | {"op": "burn"}),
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

    def send_burst(self, node: int) -> None:
        super().send_burst(node)
        for _ in range(BURST_SIZE):
            order = {"op": "place", "market": random.choice(OWN_MARKETS), "orderId": 1, "quantity": 1}
            side, price = random.choice([("buy", 23), ("sell", 17)])
            operation = order | {"side": side, "price": price, "timeInForce": "ioc"}
            self.submit_operation(self.trader_keys[self.record.traders[-1]], operation, 30, [node])

    def run_trader(self, node: int) -> None:
        generator, connection = random.Random(f"trader {node}"), Connection(self.network, node)
        unsent: list[Transaction] = []
        while not self.stop_event.wait(self.round_interval):
            trader = generator.choice(self.record.traders[:-1])
            unsent += [self.build_transaction(*self.draw_payload(generator, trader), 30) for _ in range(2)]
            generator.shuffle(unsent)
            while len(unsent) > WITHHELD_COUNT:
                transaction = unsent.pop()
                self.call_node(connection, "sendTransaction", transaction=transaction.encoded)
            self.read_grants(connection, trader)
            if generator.random() < 0.1:
                self.call_node(connection, "getParameters", minHeight=self.shown_height)
            if self.fee_accounts:
                address = generator.choice(self.fee_accounts)
                self.call_node(connection, "getAccount", address=address, minHeight=self.shown_height)
            method = generator.choice(["getAccount", "getOpenOrders", "getCancelDeadline"])
            self.call_node(connection, method, address=trader, minHeight=self.shown_height)

    def run_overtaking_trader(self) -> None:
        """Sends each order only after its cancel, because the random traders void too few in some runs."""
        key = self.trader_keys[self.record.traders[0]]
        order = {"market": OWN_MARKETS[0], "orderId": MAX_ORDER_ID + 1}
        terms = {"op": "place", "side": "buy", "price": 1, "quantity": 1, "timeInForce": "ioc"}
        while not self.stop_event.wait(OVERTAKING_INTERVAL_SECONDS):
            operations = order | terms, order | {"op": "cancel"}
            transactions = [self.build_transaction(key, {"operation": item}, 30) for item in operations]
            connection = Connection(self.network, random.choice(self.network.nodes))
            for transaction in reversed(transactions):
                self.send_and_wait(connection, transaction)

    def run_snapshot_subscriber(self) -> None:
        while not self.stop_event.wait(0.05):
            node, topic = random.choice(self.network.nodes), self.topics[-1]
            self.receive_stream(node, f"snapshot {time.monotonic()}", topic, MAX_SUBSCRIPTION_SECONDS / 4)
