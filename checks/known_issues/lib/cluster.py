"""A network for checks of archives and retention: it records payments, and looks up their receipts.

`Cluster.emulate_downtime` needs `cc`.
"""

import base64
import collections
import contextlib
import http.client
import json
import random
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NoReturn

from .faults import compile_clock_offset
from .network import (
    JONQUIL,
    CheckError,
    CheckResult,
    Json,
    Network,
    RpcError,
    Signer,
    compute_transaction_id,
    poll_until,
    run_network_check,
    wait_until,
)
from .object_server import ObjectServer
from .operations import get_readiness, read_monitoring_path, set_run_timeout, stop_nodes

# Above the 120 s of blocks that retention keeps for each checkpoint.
DOWNTIME_SECONDS = 130
START_TIME = time.monotonic()
REQUEST_ERRORS = (OSError, CheckError, http.client.HTTPException, ValueError, KeyError)


def log_event(*values: object) -> None:
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


@dataclass(frozen=True)
class Payment:
    transaction: str
    height: int

    @property
    def id(self) -> str:
        return compute_transaction_id(self.transaction)

    @property
    def valid_from(self) -> int:
        return int(struct.unpack_from("<Q", base64.b64decode(self.transaction), 41)[0])


class Cluster(Network):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.clock_offset_seconds = 0
        # The libraries in LD_PRELOAD of each node that starts, by name.
        self.library_paths: dict[str, Path] = {}
        self.signer: Signer | None = None
        self.payments: list[Payment] = []
        self.is_stopping, self.threads = threading.Event(), list[threading.Thread]()
        self.exit_stack = contextlib.ExitStack()

    def start_node(self, index: int, command: Sequence[str] = (JONQUIL, "node")) -> None:
        libraries = ":".join(map(str, self.library_paths.values()))
        super().start_node(index, ["env", f"LD_PRELOAD={libraries}", *command])

    def release_resources(self) -> None:
        super().release_resources()
        self.exit_stack.close()
        self.stop_tasks()

    def start_object_server(self) -> ObjectServer:
        server = ObjectServer(self.directory / "s3")
        self.exit_stack.enter_context(server.process)
        self.exit_stack.callback(server.process.kill)
        server.create_bucket()
        return server

    def emulate_downtime(self) -> None:
        """Restarts the running nodes with all clocks advanced by DOWNTIME_SECONDS."""
        indexes = list(self.processes)
        stop_nodes(self, indexes)
        self.clock_offset_seconds += DOWNTIME_SECONDS
        self.library_paths["clock"] = compile_clock_offset(self.directory, self.clock_offset_seconds)
        self.start_nodes(indexes)

    def read_metric(self, index: int, name: str) -> float:
        lines = read_monitoring_path(self, index, "/metrics")[1].splitlines()
        return next(float(line.split()[1]) for line in lines if line.split(" ")[0] == f"jonquil_{name}")

    def confirm_payment(self, index: int, memo_bytes: int = 0) -> Payment:
        self.signer = self.signer or self.create_signer(0)
        transaction = self.signer.sign_transfer(
            lead_seconds=self.clock_offset_seconds - 1, memo_bytes=memo_bytes
        )
        return Payment(transaction, int(self.confirm_transaction(index, transaction)["height"]))

    def look_up_payment(self, index: int, payment: Payment) -> str:
        """Returns the status of `getTransaction` with `validFrom`, or the name of its error."""
        try:
            return str(
                self.call_method(index, "getTransaction", id=payment.id, validFrom=payment.valid_from)[
                    "status"
                ]
            )
        except RpcError as error:
            return error.name

    def list_segments(self, index: int) -> list[range]:
        """Returns the heights of each sealed segment of node `index`."""
        names = (path.stem.split("-") for path in (self.homes[index] / "data/blocks").rglob("*.index"))
        return sorted((range(int(first), int(last) + 1) for _, first, last in names), key=lambda it: it.start)

    def has_local_block(self, index: int, height: int) -> bool:
        return any(height in heights for heights in self.list_segments(index))

    def wait_for_deletion(self, index: int, height: int, timeout_seconds: float = 60) -> None:
        def is_deleted() -> bool:
            segments = self.list_segments(index)
            return bool(segments) and segments[-1].stop > height and not self.has_local_block(index, height)

        wait_until(is_deleted, f"deletion of height {height} on node {index}", timeout_seconds)

    def configure_archive(
        self, indexes: Iterable[int], archives: Sequence[object], retained_blocks: int | None
    ) -> None:
        indexes = list(indexes)
        self.set_config("storage.archives", [str(archive) for archive in archives], indexes)
        if retained_blocks is not None:
            self.set_config("storage.retained_blocks", retained_blocks, indexes)

    def use_small_segments(self, segment_bytes: int = 32 << 10, checkpoint_interval: int = 64) -> None:
        self.set_config("storage.segment_bytes", segment_bytes)
        self.set_config("storage.checkpoint_interval", checkpoint_interval)

    def verify_archive(self, archive: object) -> tuple[int, Json]:
        """Returns the exit code and the JSON output of `jonquil archive verify`."""
        command = [
            JONQUIL,
            "archive",
            "verify",
            str(archive),
            "--genesis",
            str(self.homes[0] / "genesis.json"),
            "--json",
        ]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)
        output = (
            json.loads(result.stdout)
            if result.stdout.strip()
            else {"verifiedHeights": [], "faults": [result.stderr]}
        )
        return result.returncode, output

    def list_warnings(self, index: int, text: str = "") -> list[str]:
        lines = (self.homes[index] / "node.log").read_text().splitlines()
        return [line for line in lines if "WARN" in line and text in line]

    def create_directory(self, name: str) -> Path:
        (self.directory / name).mkdir()
        return self.directory / name

    def repeat_task(self, task: Callable[[], object], interval_seconds: float) -> None:
        def run_task() -> None:
            while not self.is_stopping.wait(interval_seconds):
                with contextlib.suppress(*REQUEST_ERRORS, IndexError):
                    task()

        self.threads.append(threading.Thread(target=run_task, daemon=True))
        self.threads[-1].start()

    def stop_tasks(self) -> None:
        self.is_stopping.set()
        for thread in self.threads:
            thread.join(60)
        self.threads, self.is_stopping = [], threading.Event()

    def start_payments(self, interval_seconds: float = 0.1, memo_bytes: int = 0) -> None:
        self.signer = self.signer or self.create_signer(0)
        signer = self.signer

        def send_payment() -> None:
            index = random.choice(list(self.processes))
            transaction = signer.sign_transfer(
                lead_seconds=self.clock_offset_seconds - 1, memo_bytes=memo_bytes
            )
            if self.send_transactions(index, [transaction]) in (["pending"], ["confirmed"]):
                poll_until(lambda: self.get_confirmation(index, transaction) is not None, 2)
                if confirmation := self.get_confirmation(index, transaction):
                    self.payments.append(Payment(transaction, int(confirmation["height"])))

        self.repeat_task(send_payment, interval_seconds)

    def is_ready(self, index: int) -> bool:
        return get_readiness(self, index)[0] == 200

    def wait_until_ready(self, indexes: Iterable[int] | None = None, timeout_seconds: float = 120) -> None:
        indexes = list(self.processes if indexes is None else indexes)

        def are_nodes_ready() -> bool:
            for index in indexes:
                self.require_running(index)
            return all(map(self.is_ready, indexes))

        if not poll_until(are_nodes_ready, timeout_seconds):
            responses = {index: get_readiness(self, index) for index in indexes}
            raise CheckError(f"{timeout_seconds} s timeout: /readyz: {responses}")

    def count_answers(self, index: int, payments: Iterable[Payment] | None = None) -> dict[str, int]:
        return dict(
            collections.Counter(
                self.look_up_payment(index, it)
                for it in list(self.payments if payments is None else payments)
            )
        )

    def describe_node(self, index: int) -> str:
        names = (
            "height",
            "earliest_height",
            "backfill_missing_blocks",
            "backfill_pending",
            "archive_pending_blocks",
        )
        try:
            values = " ".join(f"{name}={self.read_metric(index, name):.0f}" for name in names)
        except (OSError, StopIteration, http.client.HTTPException):
            values = "no metrics"
        return f"node {index}: {get_readiness(self, index)} {values}"


def run_cluster_check(
    figure_name: str, check: Callable[[Cluster], CheckResult], timeout_seconds: int = 850
) -> NoReturn:
    set_run_timeout(timeout_seconds)
    run_network_check(Cluster, figure_name, check)
