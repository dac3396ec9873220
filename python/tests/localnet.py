"""A `jonquil localnet` process for the tests and the benchmark."""

import itertools
import json
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import jonquil
from ports import reserve_port_range

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = os.environ.get("JONQUIL_BINARY", str(REPOSITORY / "target/debug/jonquil"))
VALIDATOR_COUNT = 4
# A validator and the first follower.
ENDPOINT_INDEXES = [3, VALIDATOR_COUNT]
TIMEOUT_SECONDS = 60


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"{condition} is still false after {TIMEOUT_SECONDS} s"
        time.sleep(0.02)


@contextmanager
def start_process(*command: object) -> Iterator["subprocess.Popen[str]"]:
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


class Localnet:
    def __init__(self, stack: ExitStack, directory: Path, *options: str) -> None:
        """Start the cluster, which runs until `stack` is closed."""
        self.stack = stack
        command = [BINARY, "localnet", "--json", "--no-latency", "--accounts", "200", *options]
        process = stack.enter_context(
            start_process(*command, "--data-dir", directory, "--base-port", reserve_port_range())
        )
        assert process.stdout is not None
        text = process.stdout.readline()
        assert text, "jonquil localnet exited during its start"
        description = json.loads(text)
        self.genesis: str = description["genesis"]
        self.chain_id: str = description["chainId"]
        self.endpoints: list[str] = description["endpoints"] + description["followerEndpoints"]
        self.homes: list[str] = description["homes"]
        self.process_ids: list[int] = description["processIds"]
        # Account 0 is reserved, because only it holds asset 1.
        self.account_indexes = itertools.count(1)

    def create_client(self, *indexes: int) -> jonquil.Client:
        endpoints = [self.endpoints[index] for index in indexes or range(VALIDATOR_COUNT)]
        return jonquil.Client(self.genesis, endpoints)

    def allocate_key(self) -> jonquil.SigningKey:
        """Return the key of a funded account that no other test uses."""
        return jonquil.SigningKey.derive_test_account(next(self.account_indexes))

    def allocate_trader(self, client: jonquil.Client) -> jonquil.SigningKey:
        """Return the key of a new account that also holds asset 1."""
        key, funder = self.allocate_key(), jonquil.SigningKey.derive_test_account(0)
        transfer = jonquil.Transfer(to=key.address, asset=1, amount=10**7)
        transaction = jonquil.Signer(funder, self.chain_id).sign_operation(transfer)
        assert client.submit_transaction(transaction).failure_reason is None
        return key

    def is_active(self, index: int) -> bool:
        with suppress(jonquil.JonquilError), self.create_client(index) as client:
            return client.get_status().phase == "active"
        return False

    @contextmanager
    def kill_node(self, index: int) -> Iterator[None]:
        """Send SIGKILL on entry, and restart the node on exit."""
        os.kill(self.process_ids[index], signal.SIGKILL)
        try:
            yield
        finally:
            wait_until(lambda: not self.is_active(index))
            process = self.stack.enter_context(start_process(BINARY, "node", "--home", self.homes[index]))
            self.process_ids[index] = process.pid
            wait_until(lambda: self.is_active(index))
