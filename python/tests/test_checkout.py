"""examples/checkout.py charges exactly once, whichever process is killed."""

import socket
import sqlite3
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import AbstractContextManager, closing, contextmanager, suppress
from pathlib import Path
from select import select

import pytest

import jonquil
from checkout import PaymentStore
from localnet import ENDPOINT_INDEXES, REPOSITORY, TIMEOUT_SECONDS, Localnet, start_process, wait_until

AMOUNT = 500
INVOICE = "order-17'; --"


class Checkout:
    def __init__(self, localnet: Localnet, client: jonquil.Client, directory: Path) -> None:
        self.localnet, self.client = localnet, client
        self.key_path, self.database_path = directory / "payer.key", directory / "checkout.sqlite"
        self.payer, self.payee = localnet.allocate_key(), jonquil.SigningKey.generate_random().address
        self.payer.write_file(self.key_path)
        self.initial_balance = self.get_balance(self.payer.address)

    def get_balance(self, address: str) -> int:
        return self.client.get_account(address).get_balance().free

    def start_payment(
        self, *endpoints: str, amount: int = AMOUNT, timeout: float = TIMEOUT_SECONDS
    ) -> AbstractContextManager["subprocess.Popen[str]"]:
        return start_process(
            *(sys.executable, REPOSITORY / "examples/checkout.py", "--genesis", self.localnet.genesis),
            *("--endpoints", ",".join(endpoints), "--key", self.key_path, "--to", self.payee),
            *("--amount", amount, "--invoice", INVOICE, "--database", self.database_path),
            *("--timeout", timeout),
        )

    def store_payment(self, lifetime: float) -> jonquil.Transaction:
        """Leave the database of a process that died before it sent the transaction."""
        transfer = jonquil.Transfer(to=self.payee, amount=AMOUNT)
        signer = jonquil.Signer(self.payer, self.localnet.chain_id)
        transaction = signer.sign_operation(transfer, memo=INVOICE, lifetime=lifetime)
        with closing(sqlite3.connect(self.database_path)) as connection:
            return PaymentStore(connection).store_transaction(INVOICE, transaction, None)

    def assert_charged_once(self, process: "subprocess.Popen[str]") -> str:
        """Return the ID of the transaction that `process` reports."""
        output = process.communicate(timeout=TIMEOUT_SECONDS)[0]
        assert process.returncode == 0
        transaction_id = output.split()[-1]
        wait_until(lambda: isinstance(self.client.get_transaction(transaction_id), jonquil.Confirmation))
        # A duplicate that was sent before the process exited would be in one of the next blocks.
        height = self.client.get_block().height
        wait_until(lambda: self.client.get_block().height >= height + 3)
        assert self.get_balance(self.payee) == AMOUNT
        assert self.get_balance(self.payer.address) == self.initial_balance - AMOUNT
        return transaction_id


@contextmanager
def withhold_acceptance(endpoint: str) -> Iterator[tuple[str, threading.Event]]:
    """Relay one connection to `endpoint`, but nothing from the node's answer "pending" on.

    So the kill that follows the event is always mid-payment, however slowly the test runs.
    """
    host, port = endpoint.rsplit(":", 1)
    is_accepted = threading.Event()

    def relay_connection() -> None:
        with (
            suppress(OSError),
            server.accept()[0] as caller,
            socket.create_connection((host, int(port))) as node,
        ):
            server.close()
            while data := (source := select([caller, node], [], [])[0][0]).recv(65536):
                if source is caller:
                    node.sendall(data)
                elif b'"pending"' in data:
                    is_accepted.set()
                elif not is_accepted.is_set():
                    caller.sendall(data)

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=relay_connection, daemon=True).start()
        yield f"127.0.0.1:{server.getsockname()[1]}", is_accepted


@pytest.fixture
def checkout(localnet: Localnet, client: jonquil.Client, tmp_path: Path) -> Checkout:
    return Checkout(localnet, client, tmp_path)


@pytest.mark.parametrize("node_index", ENDPOINT_INDEXES)
def test_fails_over_when_its_node_is_killed(checkout: Checkout, localnet: Localnet, node_index: int) -> None:
    with (
        withhold_acceptance(localnet.endpoints[node_index]) as (endpoint, is_accepted),
        checkout.start_payment(endpoint, localnet.endpoints[0]) as process,
    ):
        assert is_accepted.wait(TIMEOUT_SECONDS)
        with localnet.kill_node(node_index):
            checkout.assert_charged_once(process)


@pytest.mark.parametrize("node_index", ENDPOINT_INDEXES)
def test_resumes_when_both_are_killed_after_the_commit(
    checkout: Checkout, localnet: Localnet, node_index: int
) -> None:
    with (
        withhold_acceptance(localnet.endpoints[node_index]) as (endpoint, _),
        checkout.start_payment(endpoint) as process,
    ):
        wait_until(lambda: checkout.get_balance(checkout.payee))
        with localnet.kill_node(node_index):
            process.kill()
            assert process.communicate()[0] == ""
    with checkout.start_payment(localnet.endpoints[node_index]) as process:
        checkout.assert_charged_once(process)


def test_signs_again_only_if_the_stored_transaction_expired(checkout: Checkout, localnet: Localnet) -> None:
    stored = checkout.store_payment(lifetime=0)
    with checkout.start_payment(localnet.endpoints[0]) as first:
        with checkout.start_payment(localnet.endpoints[1]) as second:
            transaction_id = checkout.assert_charged_once(second)
        assert checkout.assert_charged_once(first) == transaction_id != stored.id


def test_stops_at_its_timeout_and_resumes_later(checkout: Checkout, localnet: Localnet) -> None:
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        with checkout.start_payment(f"127.0.0.1:{closed_port.getsockname()[1]}", timeout=0.1) as process:
            assert process.wait(TIMEOUT_SECONDS) == 1
    with checkout.start_payment(localnet.endpoints[0]) as process:
        checkout.assert_charged_once(process)


def test_finds_a_payment_after_its_validity_window(checkout: Checkout, localnet: Localnet) -> None:
    stored = checkout.store_payment(lifetime=3)
    checkout.client.submit_transaction(stored)
    wait_until(lambda: checkout.client.get_block().time_us > stored.expires_at_us)
    with checkout.start_payment(localnet.endpoints[1]) as process:
        assert checkout.assert_charged_once(process) == stored.id
    with checkout.start_payment(localnet.endpoints[1], amount=AMOUNT + 1) as process:
        assert process.wait(TIMEOUT_SECONDS) == 1
    assert checkout.get_balance(checkout.payee) == AMOUNT
