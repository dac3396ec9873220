"""A test network that commit 8ed013ae has stopped at a halt height, and the answers that it gave.

Validators 0 and 1 share a directory archive, and have deleted their oldest blocks. Validators 2 and 3 keep
every block. The two followers have never run.
"""

import json
import re
import subprocess
import tempfile
from pathlib import Path

from formats import Json, hash_bytes
from ports import reserve_port_range
from upgrade_load import MONITORING_PORT_OFFSET
from upgrade_nodes import HOST, TIMEOUT_SECONDS, Node, fetch_contents

FIXTURE_PATH = Path(__file__).with_name("upgrade_fixture.tar.xz")
ANSWERS_FILE_NAME = "answers.json"
STORED_BASE_PORT = 9400
ACCOUNT_COUNT = 200
BUNDLE_BLOCK_COUNT = 256
LAST_BUNDLE_END = 5 * BUNDLE_BLOCK_COUNT
HALT_HEIGHT = LAST_BUNDLE_END - 8
"""The last bundle gets blocks of both releases."""
ORDER_IDS = (1 << 60, 2 << 60)
"""Open asks of account 0, from the first and from the last bundle."""
ALIASES = {3 << 60: 4 << 60, 5 << 60: 6 << 60}
"""Further open asks of account 0, each with the new ID of a failed replacement."""
NODE_NAMES = [*(f"validator-{index}" for index in range(4)), "follower-0", "follower-1"]


class FixtureNetwork:
    """Moves the configurations in `directory` from STORED_BASE_PORT to free ports."""

    def __init__(self, directory: Path, binary: Path) -> None:
        self.directory, self.binary, self.base_port = directory, binary, reserve_port_range()
        self.nodes = []
        for index, name in enumerate(NODE_NAMES):
            port, monitoring_port = (
                self.base_port + 2 * index,
                self.base_port + MONITORING_PORT_OFFSET + index,
            )
            self.nodes.append(Node(directory / name, port, port, port + 1, monitoring_port))
        self.validators, self.followers = self.nodes[:4], self.nodes[4:]
        self.shift_ports(self.base_port - STORED_BASE_PORT)

    def shift_ports(self, offset: int) -> None:
        def shift_port(match: re.Match[str]) -> str:
            return f"{HOST}:{int(match[1]) + offset}"

        for node in self.nodes:
            node.edit_config(lambda text: re.sub(rf"{re.escape(HOST)}:(\d+)", shift_port, text))

    def enable_archive(self, node: Node) -> None:
        settings = f'[storage]\nretained_blocks = 16\narchives = ["{self.directory / "archive"}"]\n'
        node.edit_config(lambda text: text.replace("[storage]\n", settings))

    def stop_processes(self) -> None:
        for node in self.nodes:
            node.stop_process()

    def run_command(self, arguments: str, exit_code: int = 0) -> Json:
        command = [str(self.binary), *arguments.split(), "--json"]
        result = subprocess.run(
            command, cwd=self.directory, capture_output=True, text=True, timeout=TIMEOUT_SECONDS
        )
        if result.returncode != exit_code:
            raise SystemExit(f"FAILED: jonquil {arguments}\n{result.stdout}{result.stderr}")
        return json.loads(result.stdout)

    def run_client(self, arguments: str, nodes: list[Node], exit_code: int = 0) -> Json:
        """Each call starts from the genesis, and so verifies the change proof too."""
        endpoints = ",".join(f"{HOST}:{node.rpc_port}" for node in nodes)
        with tempfile.TemporaryDirectory() as directory:
            options = f"--genesis genesis.json --endpoints {endpoints} --state-dir {directory}"
            return self.run_command(f"{arguments} {options}", exit_code)

    def run_query(self, query: str, node: Node) -> Json:
        """Returns the verified answer, without the block at which the state was read."""
        answer = self.run_client(f"query {query}", [node])
        # A node ends a page of a history after 200 ms.
        while cursor := answer.get("nextCursor"):
            page = self.run_client(f"query {query} --cursor {cursor}", [node])
            answer = page | {"entries": answer["entries"] + page["entries"]}
        ignored_names = ["outdated"] if query.startswith("transaction") else ["outdated", "height", "time"]
        return {name: value for name, value in answer.items() if name not in ignored_names}


def compute_block_digests(node: Node) -> list[str]:
    """Covers each block up to HALT_HEIGHT, with its receipts and events."""
    return [hash_bytes(contents.encode()).hex()[:16] for contents in fetch_contents(node, HALT_HEIGHT)]


def find_lowest_segment_height(node: Node) -> int:
    """Returns the first height of the sealed segments (docs/storage.md), or 0 without any."""
    paths = (node.home / "data/blocks").glob("*-*-*.index")
    return min((int(path.name.split("-")[1]) for path in paths), default=0)
