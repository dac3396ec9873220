"""The node processes of check_upgrade.py, and the steps of an upgrade at a halt height."""

import json
import subprocess
import time
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass
from http.client import HTTPConnection
from pathlib import Path

from formats import Json

HOST = "127.0.0.1"
TIMEOUT_SECONDS = 120
HALT_DISTANCE = 600
"""The blocks in which every node restarts once to set `halt_height`."""


def require_equal(description: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise SystemExit(f"FAILED: {description}: expected {expected!r:.2000}, found {actual!r:.2000}")
    print(f"ok: {description}", flush=True)


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise SystemExit(f"FAILED: {description}, within {TIMEOUT_SECONDS} s")
        time.sleep(0.05)


@dataclass
class Node:
    home: Path
    peer_port: int
    feed_port: int
    rpc_port: int
    monitoring_port: int
    process: subprocess.Popen[bytes] | None = None

    def start_process(self, binary: Path) -> None:
        with (self.home / "node.log").open("ab") as log:
            self.process = subprocess.Popen([binary, "node", "--home", self.home], stdout=log, stderr=log)

    def stop_process(self) -> None:
        if self.process:
            self.process.terminate()
            self.process.wait(TIMEOUT_SECONDS)

    def edit_config(self, edit: Callable[[str], str]) -> None:
        path = self.home / "config.toml"
        path.write_text(edit(path.read_text()))

    def call_method(self, method: str, **parameters: Json) -> Json:
        request = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters})
        with closing(HTTPConnection(HOST, self.rpc_port, TIMEOUT_SECONDS)) as connection:
            connection.request("POST", "/", request, {"Content-Type": "application/json"})
            response = json.load(connection.getresponse())
        if "error" in response:
            raise SystemExit(f"FAILED: {method} {parameters} on {self.home.name}: {response['error']}")
        return response["result"]

    def wait_for_height(self, height: int) -> None:
        wait_until(
            f"{self.home.name} has {height=}", lambda: self.call_method("getStatus")["height"] >= height
        )

    def fetch_readiness(self) -> str:
        with closing(HTTPConnection(HOST, self.monitoring_port, TIMEOUT_SECONDS)) as connection:
            try:
                connection.request("GET", "/readyz")
                return connection.getresponse().read().decode()
            except ConnectionError as error:
                return str(error)

    def wait_for_readiness(self, expected: str) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not (readiness := self.fetch_readiness()).startswith(expected):
            if time.monotonic() > deadline or (self.process and self.process.poll() is not None):
                log = (self.home / "node.log").read_text()[-2000:]
                raise SystemExit(f"FAILED: {self.home.name} is {readiness!r}, expected {expected}\n{log}")
            time.sleep(0.05)


def fetch_blocks(node: Node, last_height: int) -> list[Json]:
    return [
        node.call_method("getBlock", height=height, detail="full") for height in range(1, last_height + 1)
    ]


def fetch_contents(node: Node, last_height: int) -> list[str]:
    """Returns the encoding of each block with its receipts and events."""
    return [block["contents"] for block in fetch_blocks(node, last_height)]


def start_nodes(nodes: list[Node], binary: Path, expected_readiness: str) -> None:
    for node in nodes:
        node.stop_process()
        node.start_process(binary)
    for node in nodes:
        node.wait_for_readiness(expected_readiness)


def halt_nodes(nodes: list[Node], binary: Path) -> int:
    """Restarts `nodes` in turn with a halt height, waits until they reach it, and returns it."""
    halt_height = int(nodes[-1].call_method("getStatus")["height"]) + HALT_DISTANCE
    for node in nodes:
        node.edit_config(lambda text: text + f"\n[engine]\nhalt_height = {halt_height}\n")
        start_nodes([node], binary, "ok")
    for node in nodes:
        node.wait_for_readiness("halted")
    return halt_height


def resume_nodes(nodes: list[Node], binary: Path, halt_height: int) -> None:
    for node in nodes:
        node.edit_config(lambda text: text.replace(f"halt_height = {halt_height}\n", ""))
    start_nodes(nodes, binary, "ok")
