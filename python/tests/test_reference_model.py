"""The reference model of `checks` agrees with the chain's rules where no execution vector covers them."""

from collections import Counter

from exchange_model import State, encode_failure
from formats import Json, derive_test_key, encode_address
from record import Transaction
from replay import Replay


def derive_account(index: int) -> str:
    return encode_address(bytes(derive_test_key("account", index).verify_key))


TRADER, SPONSOR = derive_account(1), derive_account(2)


def build_place(order_id: int, time_in_force: str) -> Json:
    terms = {"side": "buy", "price": 1, "quantity": 1, "timeInForce": time_in_force}
    return {"op": "place", "market": 0, "orderId": order_id} | terms


def build_replay(items: list[tuple[str, int, Json]], deposit: int) -> Replay:
    """The fee is 0. An item is a signer, a `valid_from` and a payload, and its index is its ID."""
    transactions = {
        str(index): Transaction(str(index), str(index), signer, payload, 0, valid_from, 100, 0, False, False)
        for index, (signer, valid_from, payload) in enumerate(items)
    }
    totals = Counter({(TRADER, 0): 1000, (SPONSOR, 0): 1000})
    genesis = State(totals, fee=0, deposit=deposit, fee_account=SPONSOR)
    genesis.entries = {(owner, "balance", 0): (owner, 0) for owner in (TRADER, SPONSOR)}
    positions = {key: (1, index) for index, key in enumerate(transactions)}
    return Replay(positions, transactions, {1: 50}, {}, {1: len(items)}, genesis)


def test_new_order_id_and_overtaken_operations_fail() -> None:
    replacement = {"op": "replace", "market": 0, "orderId": 3, "price": 1, "quantity": 2, "postOnly": False}
    items: list[tuple[int, Json]] = [
        (10, build_place(3, "gtc")),
        (5, replacement | {"newOrderId": 3}),
        (30, replacement | {"newOrderId": 5}),
        (20, replacement | {"newOrderId": 3}),
        (50, {"op": "schedule_cancel", "deadline": None}),
        (40, {"op": "schedule_cancel", "deadline": 1000}),
    ]
    replay = build_replay(
        [(TRADER, valid_from, {"operation": operation}) for valid_from, operation in items], deposit=0
    )
    assert replay.receipts["1"] == replay.receipts["5"] == encode_failure("order_voided")
    assert replay.receipts["2"] == encode_failure("order_id_changed")
    assert [(it.order_id, it.quantity) for it in replay.get_state(1).orders.values()] == [(3, 2)]


def test_allowance_below_its_deposits_covers_a_fee_of_zero_but_no_deposit() -> None:
    grant = {"op": "grant_allowance", "account": TRADER}
    transfer = {"op": "transfer", "asset": 0, "amount": 1, "to": derive_account(3)}
    items = [
        (SPONSOR, grant | {"limit": 500}),
        (TRADER, build_place(1, "gtc")),
        (SPONSOR, grant | {"limit": 1}),
        (TRADER, build_place(2, "gtc")),
        (TRADER, transfer),
        (TRADER, build_place(3, "ioc")),
    ]
    replay = build_replay(
        [(signer, 10, {"operation": operation, "sponsor": SPONSOR}) for signer, operation in items], deposit=5
    )
    assert replay.receipts["3"] == replay.receipts["4"] == encode_failure("insufficient_deposit")
    assert replay.receipts["5"][0] == 0
    assert list(replay.get_state(1).orders) == [(TRADER, 1)]


def test_unpaid_cancel_voids_no_order_that_was_signed_before_it() -> None:
    trader, sender = (encode_address(bytes(derive_test_key("account", it).verify_key)) for it in (1, 2))
    order = {"orderId": 1, "market": 0}
    terms = {"side": "buy", "price": 1, "quantity": 1, "timeInForce": "gtc"}
    items: dict[str, tuple[str, int, Json]] = {
        "cancel": (trader, 2, {"op": "cancel"} | order),
        "transfer": (sender, 1, {"op": "transfer", "to": trader, "asset": 0, "amount": 100}),
        "place": (trader, 1, {"op": "place"} | order | terms),
    }
    transactions = {
        key: Transaction(key, key, signer, {"operation": operation}, 0, valid_from, 100, 0, False, False)
        for key, (signer, valid_from, operation) in items.items()
    }
    genesis = State(Counter({(sender, 0): 1000}), fee=1, fee_account=sender)
    genesis.entries = {(sender, "balance", 0): (sender, 0)}
    positions = {key: (1, index) for index, key in enumerate(items)}
    replay = Replay(positions, transactions, {1: 10}, {}, {1: len(items)}, genesis)
    assert replay.receipts["cancel"] == encode_failure("insufficient_fee")
    assert len(replay.get_state(1).orders) == 1
