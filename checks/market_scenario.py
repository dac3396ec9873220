"""Trading fees, every market status, a price scale, the order status and sponsors, while nodes crash."""

import random
from functools import partial
from itertools import product

from nacl.signing import SigningKey

from change_scenario import Operators
from clients import FUNDING_KEY, Connection, get_address
from cluster import OWN_MARKETS
from formats import Json
from market_model import MarketRules
from record import build_transfer_operation
from run import Run
from settings import Settings
from subscribers import generate_keys
from traders import MAX_ORDER_ID, Traders

LOT_SIZE = PRICE_SCALE = 10
SCALED_MARKET = OWN_MARKETS[-1] + 1
SCRIPTED_BALANCE = 100_000
ALLOWANCE_LIMITS = [0, 2, 20, 60, 500]


def adapt_operation(generator: random.Random, operation: Json) -> Json:
    """Makes most quantities fit the lot of the first market, and some orders fill-or-kill."""
    if "items" in operation:
        return operation | {"items": [adapt_operation(generator, item) for item in operation["items"]]}
    if operation.get("market") == OWN_MARKETS[0] and "quantity" in operation and generator.random() < 0.9:
        operation = operation | {"quantity": LOT_SIZE * generator.randint(1, 2)}
    if operation["op"] == "place" and generator.random() < 0.3:
        return operation | {"timeInForce": "fok"}
    return operation


def draw_allowance_operation(generator: random.Random, account: str) -> Json:
    if generator.random() < 0.25:
        return {"op": "revoke_allowance", "account": account}
    return {"op": "grant_allowance", "account": account, "limit": generator.choice(ALLOWANCE_LIMITS)}


def run_market_trader(clients: Traders, node: int) -> None:
    generator, connection = random.Random(f"market trader {node}"), Connection(clients.network, node)
    while not clients.stop_event.wait(clients.round_interval / 4):
        trader, sponsor, grantee = generator.choices(clients.record.traders[:-1], k=3)
        key, payload = clients.draw_payload(generator, trader)
        payload["operation"] = adapt_operation(generator, payload["operation"])
        if generator.random() < 0.1:
            payload["operation"] = draw_allowance_operation(generator, grantee)
        if generator.random() < 0.6:
            payload["sponsor"] = sponsor
        transaction = clients.build_transaction(key, payload, 30)
        clients.call_node(connection, "sendTransaction", transaction=transaction.encoded)
        parameters = {"address": trader, "minHeight": clients.shown_height}
        clients.call_node(connection, "getAllowance", sponsor=sponsor, **parameters)
        clients.call_node(
            connection, "getOrder", orderId=str(generator.randint(1, MAX_ORDER_ID)), **parameters
        )


def run_scripted_traders(clients: Traders, market: int, maker: SigningKey, taker: SigningKey) -> None:
    """Repeats the cases that the random traders produce too rarely."""

    def build_order(order_id: int, side: str, price: int, time_in_force: str) -> Json:
        terms = {"side": side, "price": price, "quantity": LOT_SIZE, "timeInForce": time_in_force}
        return {"op": "place", "market": market, "orderId": order_id} | terms

    quotes = [
        {"op": "cancel_all", "market": None, "fromOrderId": 0},
        build_order(1, "sell", 24, "post_only"),
        build_order(2, "buy", 15, "post_only"),
        build_order(2, "buy", 16, "post_only") | {"op": "replace", "newOrderId": 2, "postOnly": True},
    ]
    submissions: list[tuple[SigningKey, Json]] = [
        (maker, {"operation": {"op": "batch", "mode": "per_item", "items": quotes}}),
        (maker, {"operation": {"op": "grant_allowance", "account": get_address(taker), "limit": 5}}),
        (taker, {"operation": build_order(1, "buy", 1, "gtc"), "sponsor": get_address(maker)}),
        (taker, {"operation": build_order(2, "buy", 24, "fok")}),
        (taker, {"operation": build_order(2, "sell", 16, "fok"), "sponsor": get_address(maker)}),
    ]
    for key, asset in product((maker, taker), (0, market + 1)):
        operation = build_transfer_operation(get_address(key), SCRIPTED_BALANCE, asset)
        if asset == SCALED_MARKET + 1:
            submissions.append((FUNDING_KEY, {"operation": operation | {"op": "mint"}}))
        else:
            clients.submit_operation(FUNDING_KEY, operation, 30, [0])
    connection = Connection(clients.network, 0)
    while not clients.stop_event.wait(clients.round_interval * 2):
        for key, payload in submissions:
            transaction = clients.build_transaction(key, payload, 30)
            clients.call_node(connection, "sendTransaction", transaction=transaction.encoded)


def run_markets(run: Run) -> None:
    cluster, clients, operators = run.cluster, run.clients, Operators(run)
    cluster.start_nodes(cluster.nodes)
    maker, taker = generate_keys(2)
    for trader in *cluster.record.traders[:-1], get_address(maker):
        clients.replay_topics.append(("subscribeFills", {"address": trader, "orderEnds": True}))
    run.start_traffic()
    for node in cluster.nodes:
        clients.start_thread(partial(run_market_trader, clients, node))
    clients.start_thread(partial(run_scripted_traders, clients, OWN_MARKETS[0], maker, taker))
    first, second = OWN_MARKETS
    [fee_account] = clients.fee_accounts = list(map(get_address, generate_keys(1)))
    with_rebate, with_fee = (
        MarketRules(1, -70_000, 90_000)._asdict(),
        MarketRules(1, 12_345, 33_333)._asdict(),
    )
    scaled = with_rebate | {"price_scale": PRICE_SCALE}

    def build_settings(*statuses: str) -> Settings:
        items = zip(OWN_MARKETS, (with_rebate, with_fee), statuses, strict=True)
        return Settings(rules=tuple((market, rules | {"status": status}) for market, rules, status in items))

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
        (Settings(markets=((first, 1, LOT_SIZE),), rules=((first, with_rebate), (second, with_fee))), [3], 8),
    ]
    listing = Settings(
        assets=((SCALED_MARKET + 1, "SCALED", 0, get_address(FUNDING_KEY)),),
        markets=((SCALED_MARKET, 1, LOT_SIZE),),
        fee_account=fee_account,
        rules=((SCALED_MARKET, scaled),),
    )
    operators.commit_change([], [], [], listing)
    clients.start_thread(partial(run_scripted_traders, clients, SCALED_MARKET, *generate_keys(2)))
    for settings, killed, chain_seconds in steps:
        operators.commit_change([], [], killed, settings)
        run.wait_for_progress("new market rules", chain_seconds=chain_seconds)
    cluster.kill_nodes([2])
    cluster.erase_disk(2)
    cluster.start_nodes([2])
    run.wait_for_progress("an empty disk after the last change", chain_seconds=6)
