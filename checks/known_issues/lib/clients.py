"""Clients and signers of the `jonquil` package."""

import jonquil

from .network import Network
from .operations import list_endpoints


def open_client(network: Network) -> jonquil.Client:
    """Returns a client of all nodes."""
    endpoints = list_endpoints(network, range(len(network.homes)))
    return jonquil.Client(network.homes[0] / "genesis.json", endpoints)


def create_test_signer(client: jonquil.Client, account_index: int) -> jonquil.Signer:
    return jonquil.Signer(jonquil.SigningKey.derive_test_account(account_index), client.chain_id)


def build_bid(order_id: int) -> jonquil.Place:
    return jonquil.Place(market=0, order_id=order_id, side="buy", price=1, quantity=1)


def list_open_order_ids(client: jonquil.Client, signer: jonquil.Signer) -> list[int]:
    return [order.order_id for order in client.get_open_orders(signer.address).orders]
