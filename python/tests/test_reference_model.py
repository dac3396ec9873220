"""The reference model of `checks` agrees with the chain's rules where no execution vector covers them."""

from collections import Counter

from exchange_model import State, encode_failure
from formats import Json, derive_test_key, encode_address
from record import Transaction
from replay import Replay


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
