"""Derives the results in vectors/execution.json from its inputs, with the reference model."""

from base64 import b64decode
from collections import Counter
from collections.abc import Iterator

from charges import Charges, parse_charges
from exchange_model import State
from formats import Json, Reader, derive_test_key, encode_address
from links import parse_receipt
from market_model import parse_order_ends
from record import Transaction
from replay import Replay
from settings import read_settings
from transactions import decode_envelope

ACCOUNT_COUNT, GENESIS_BALANCE = 20, 1_000_000


def convert_integers(value: Json) -> Json:
    """The model has integers where JSON has decimal strings."""
    if isinstance(value, dict):
        return {name: convert_integers(item) for name, item in value.items()}
    if isinstance(value, list):
        return list(map(convert_integers, value))
    return int(value) if isinstance(value, str) and value.isdigit() else value


def build_transaction(item: Json) -> Transaction:
    """Its encoding serves as its ID."""
    encoded, payload = item["transaction"], convert_integers(item["payload"])
    signer, nonce, valid_from, expires_at, *_ = decode_envelope(b64decode(encoded))
    return Transaction(
        encoded, encoded, encode_address(signer), payload, nonce, valid_from, expires_at, 0, False, False
    )


def replay_blocks(blocks: list[Json]) -> Replay:
    addresses = [
        encode_address(bytes(derive_test_key("account", it).verify_key)) for it in range(ACCOUNT_COUNT)
    ]
    totals = Counter({(address, asset): GENESIS_BALANCE for address in addresses for asset in (0, 1)})
    genesis = State(totals, fee=1, fee_account=addresses[0])
    genesis.entries = {(address, "balance", asset): (address, 0) for address, asset in totals}
    items = [(item, (it["height"], index)) for it in blocks for index, item in enumerate(it["transactions"])]
    return Replay(
        {item["transaction"]: position for item, position in items},
        {item["transaction"]: build_transaction(item) for item, _ in items},
        {it["height"]: it["time"] for it in blocks},
        {
            it["height"]: read_settings(Reader(bytes.fromhex(it["parameters"])[1:]))
            for it in blocks
            if it["parameters"]
        },
        {it["height"]: len(it["transactions"]) for it in blocks},
        genesis,
    )


def list_comparisons(blocks: list[Json]) -> Iterator[tuple[str, Json, Json]]:
    """Yields a name, the value of the model, and that of the file."""
    replay = replay_blocks(blocks)
    for block in blocks:
        name, height, state = block["name"], block["height"], replay.get_state(block["height"])
        for index, item in enumerate(block["transactions"]):
            key = item["transaction"]
            receipt = replay.receipts[key], *replay.build_links(key, (height, index))
            yield f"{name}, receipt {index}", receipt, parse_receipt(item["receipt"])
            yield (
                f"{name}, charges {index}",
                replay.charges[key],
                parse_charges(b64decode(block["charges"]), index),
            )
            yield (
                f"{name}, refund of the sponsored account {index}",
                Charges(refund=replay.sponsored_account_refunds[key]),
                parse_charges(b64decode(block["charges"]), index, is_payer=False),
            )
        yield f"{name}, events", replay.build_events(height, 0), b64decode(block["events"])
        yield f"{name}, order ends", state.order_ends, parse_order_ends(0, b64decode(block["orderEnds"]))
        for account in block["accounts"]:
            balances = {item["asset"]: (int(item["free"]), int(item["held"])) for item in account["balances"]}
            for asset in 0, 1:
                yield (
                    f"{name}, {account}",
                    state.get_balance(account["address"], asset),
                    balances.get(asset, (0, 0)),
                )
