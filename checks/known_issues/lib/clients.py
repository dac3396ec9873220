"""Clients and signers of the `jonquil` packages for Python and TypeScript."""

import json
import subprocess
from collections.abc import Iterable
from pathlib import Path

import jonquil

from .network import Json, Network
from .operations import IS_CONTROL, list_endpoints


def open_client(network: Network) -> jonquil.Client:
    """Returns a client of all nodes."""
    endpoints = list_endpoints(network, range(len(network.homes)))
    return jonquil.Client(network.homes[0] / "genesis.json", endpoints)


def create_test_signer(client: jonquil.Client | jonquil.AsyncClient, account_index: int) -> jonquil.Signer:
    return jonquil.Signer(jonquil.SigningKey.derive_test_account(account_index), client.chain_id)


def build_bid(order_id: int) -> jonquil.Place:
    return jonquil.Place(market=0, order_id=order_id, side="buy", price=1, quantity=1)


def list_open_order_ids(client: jonquil.Client, signer: jonquil.Signer) -> list[int]:
    return [order.order_id for order in client.get_open_orders(signer.address).orders]


def build_cancel(order_id: int) -> jonquil.Cancel:
    return jonquil.Cancel(market=0, order_id=order_id)


def run_node_program(
    network: Network, endpoints: Iterable[str], source: str, timeout_seconds: float = 70
) -> Json:
    """Runs the JavaScript `source` with `jonquil`, `client` and `isControl`. Parses its last line as JSON."""
    genesis = (network.homes[0] / "genesis.json").read_text()
    prologue = f"""
        import * as jonquil from {json.dumps(Path("typescript/dist/index.js").resolve().as_uri())};
        const endpoints = {json.dumps(list(endpoints))}, isControl = {json.dumps(IS_CONTROL)};
        const client = new jonquil.Client({{ genesis: {genesis}, endpoints }});
    """
    path = network.directory / "program.mjs"
    path.write_text(f"{prologue}{source}\nprocess.exit(0);\n")
    child = subprocess.run(
        ["node", path], timeout=timeout_seconds, stdout=subprocess.PIPE, text=True, check=True
    )
    return json.loads(child.stdout.splitlines()[-1])
