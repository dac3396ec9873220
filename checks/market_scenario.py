"""Trading fees, every market status, a price scale and the order status, while nodes crash."""

import random
from functools import partial

from change_scenario import Operators
from clients import Connection, get_address
from cluster import OWN_MARKETS
from formats import Json
from market_model import MarketRules
from run import Run
from settings import Settings
from subscribers import generate_keys
from traders import MAX_ORDER_ID, Traders

LOT_SIZE = PRICE_SCALE = 10


def adapt_operation(generator: random.Random, operation: Json) -> Json:
    """Makes most quantities fit the scaled market, and some orders fill-or-kill."""
    if "items" in operation:
        return operation | {"items": [adapt_operation(generator, item) for item in operation["items"]]}
    if operation.get("market") == OWN_MARKETS[0] and "quantity" in operation and generator.random() < 0.9:
        operation = operation | {"quantity": LOT_SIZE * generator.randint(1, 2)}
    if operation["op"] == "place" and generator.random() < 0.3:
        return operation | {"timeInForce": "fok"}
    return operation


def run_market_trader(clients: Traders, node: int) -> None:
    generator, connection = random.Random(f"market trader {node}"), Connection(clients.network, node)
    while not clients.stop_event.wait(clients.round_interval / 4):
        trader = generator.choice(clients.record.traders[:-1])
        key, payload = clients.draw_payload(generator, trader)
        payload["operation"] = adapt_operation(generator, payload["operation"])
        transaction = clients.build_transaction(key, payload, 30)
        clients.call_node(connection, "sendTransaction", transaction=transaction.encoded)
        parameters = {"address": trader, "minHeight": clients.shown_height}
        clients.call_node(
            connection, "getOrder", orderId=str(generator.randint(1, MAX_ORDER_ID)), **parameters
        )


def run_markets(run: Run) -> None:
    cluster, clients, operators = run.cluster, run.clients, Operators(run)
    cluster.start_nodes(cluster.nodes)
    for trader in cluster.record.traders[:-1]:
        clients.replay_topics.append(("subscribeFills", {"address": trader, "orderEnds": True}))
    run.start_traffic()
    for node in cluster.nodes:
        clients.start_thread(partial(run_market_trader, clients, node))
    first, second = OWN_MARKETS
    [fee_account] = clients.fee_accounts = list(map(get_address, generate_keys(1)))
    with_rebate, with_fee = MarketRules(1, -70_000, 90_000), MarketRules(1, 12_345, 33_333)
    scaled = with_rebate._replace(price_scale=PRICE_SCALE)

    def build_settings(*statuses: str) -> Settings:
        items = zip(OWN_MARKETS, (with_rebate, with_fee), statuses, strict=True)
        return Settings(
            rules=tuple((market, rules._replace(status=status)) for market, rules, status in items)
        )

    steps: list[tuple[Settings, list[int], int]] = [
        (
            Settings(
                fee=1, fee_account=fee_account, deposit=2, rules=((first, with_rebate), (second, with_fee))
            ),
            [1],
            6,
        ),
        (build_settings("post_only", "cancel_only"), [], 2),
        (build_settings("post_only", "post_only"), cluster.nodes, 3),
        (build_settings("closed", "closed"), [], 2),
        (Settings(markets=((first, 1, LOT_SIZE),), rules=((first, scaled), (second, with_fee))), [3], 8),
    ]
    for settings, killed, chain_seconds in steps:
        operators.commit_change([], [], killed, settings)
        run.wait_for_progress("new market rules", chain_seconds=chain_seconds)
    cluster.kill_nodes([2])
    cluster.erase_disk(2)
    cluster.start_nodes([2])
    run.wait_for_progress("an empty disk after the last change", chain_seconds=6)
