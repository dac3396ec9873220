"""Validator and load processes on loopback, and the faults of processes and disks."""

import itertools
import json
import re
import resource
import shutil
import signal
import subprocess
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from clients import FUNDING_ACCOUNT_INDEX
from formats import Json
from record import Network, Record

ACCOUNT_COUNT = 30_000
GENESIS_BALANCE = 10**12
OWN_MARKETS = (32, 33)
"""The load uses the markets below these."""
LOAD_SELLER_COUNT = 3256
"""The load's market makers and traders are the first accounts."""
FRAME_HEADER_BYTES = 12
# In a segment's frame, the byte 3 and the segment's tag precede the kind.
KIND_OFFSET = FRAME_HEADER_BYTES + 9
RECEIPTS_KIND = 1


@dataclass(frozen=True)
class Binaries:
    jonquil: Path
    chaos: Path


def write_genesis_trace(path: Path) -> None:
    """Adds OWN_MARKETS to those of the load. An account of a trace holds each asset that it transfers."""
    market_count = OWN_MARKETS[-1] + 1
    header = {"version": 1, "account_count": ACCOUNT_COUNT, "initial_balance": GENESIS_BALANCE}
    lines = [header | {"asset_count": market_count + 1, "market_count": market_count}]
    holdings = [(FUNDING_ACCOUNT_INDEX, market + 1) for market in OWN_MARKETS]
    holdings += itertools.product(range(LOAD_SELLER_COUNT), range(1, OWN_MARKETS[0] + 1))
    transfer: Json = {"at_us": 0, "region": 0, "endpoint": 0, "op": "transfer", "to": 0, "amount": 1}
    lines += [transfer | {"account": account, "asset": asset} for account, asset in holdings]
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))


@dataclass(frozen=True)
class Layout:
    """The nodes are the validators of the genesis, then the followers or the validators that join."""

    validator_count: int
    follower_count: int = 0
    joining_count: int = 0


class Cluster(Network):
    def __init__(
        self, binaries: Binaries, directory: Path, layout: Layout, base_port: int, block_interval: str | None
    ) -> None:
        self.binaries, self.directory = binaries, directory
        self.checkpoint_interval = 0
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.load_process: subprocess.Popen[bytes] | None = None
        self.validator_count = layout.validator_count
        node_count = layout.validator_count + layout.follower_count + layout.joining_count
        self.followers = list(range(layout.validator_count, layout.validator_count + layout.follower_count))
        self.retired_nodes: set[int] = set()
        directory.mkdir()
        write_genesis_trace(directory / "trace.jsonl")
        self.run_command(
            "testnet",
            *["--hosts=127.0.0.1"] * layout.validator_count,
            *["--followers=127.0.0.1"] * layout.follower_count,
            f"--trace={directory / 'trace.jsonl'}",
            f"--base-port={base_port}",
            *([f"--block-interval={block_interval}"] if block_interval else []),
            f"--output-dir={directory}",
            "--emulate-latency",
        )
        endpoints = [("127.0.0.1", base_port + 2 * node + 1) for node in range(node_count)]
        super().__init__(endpoints, Record(json.loads((directory / "genesis.json").read_text())))
        for node in range(node_count - layout.joining_count, node_count):
            self.create_joining_home(node)
        self.record.index_nodes = sorted({*self.nodes[::2], *self.followers})
        self.configure_account_index(is_inverted=False)

    def configure_account_index(self, is_inverted: bool) -> None:
        """Turns the index on for `record.index_nodes` and off for the others, or the reverse."""
        for node in self.nodes:
            self.configure_nodes(
                [node], "rpc", account_index=(node in self.record.index_nodes) != is_inverted
            )

    def run_command(self, *arguments: str) -> bytes:
        """Returns the standard output of `jonquil`."""
        return subprocess.check_output([self.binaries.jonquil, *arguments])

    def create_joining_home(self, node: int) -> None:
        home, (host, rpc_port) = self.get_home(node), self.endpoints[node]
        peer_address = f"{host}:{rpc_port - 1}"
        self.run_command(
            "init",
            f"--home={home}",
            f"--name={home.name}",
            "--region=europe",
            f"--peer-address={peer_address}",
            f"--peer-listen={peer_address}",
            f"--rpc-listen={host}:{rpc_port}",
        )
        self.run_command("genesis", "install", f"--home={home}", f"--from={self.directory}")
        self.configure_nodes([node], "monitoring", listen_address=None)
        lines = (home / "validator.key").read_text().splitlines()
        (secret,) = [line for line in lines if line and not line.startswith("#")]
        self.record.added_secrets[self.read_validator_record(node)["public_key"]] = secret

    def read_validator_record(self, node: int) -> Json:
        return json.loads((self.get_home(node) / "validator.json").read_text())

    def get_home(self, node: int) -> Path:
        name = f"follower-{node - self.validator_count}" if node in self.followers else f"validator-{node}"
        return self.directory / name

    def get_data_directory(self, node: int) -> Path:
        return self.get_home(node) / "data"

    def get_log_path(self, node: int) -> Path:
        return self.get_home(node).with_suffix(".log")

    def configure_nodes(self, nodes: list[int], table: str, **settings: Json) -> None:
        """Sets keys of `table` in config.toml. A value of `None` removes its key."""
        for node in nodes:
            path = self.get_home(node) / "config.toml"
            before, _, rest = path.read_text().partition(f"[{table}]\n")
            body, bracket, after = rest.partition("\n[")
            for key, value in settings.items():
                body = re.sub(rf"(?m)^{key} = (\[[^]]*\]|.*)\n?", "", body)
                body = body if value is None else f"{key} = {json.dumps(value)}\n{body}"
            path.write_text(f"{before}[{table}]\n{body}{bracket}{after}")

    def configure_storage(self, checkpoint_seconds: float, **settings: int) -> None:
        self.checkpoint_interval = self.record.count_blocks(checkpoint_seconds)
        self.configure_nodes(self.nodes, "storage", checkpoint_interval=self.checkpoint_interval, **settings)

    def start_nodes(self, nodes: Iterable[int], *chaos_options: str) -> None:
        program = self.binaries.chaos if chaos_options else self.binaries.jonquil
        for node in nodes:
            self.record.starts.append((node, time.monotonic(), time.monotonic()))
            command = [str(program), "node", f"--home={self.get_home(node)}", *chaos_options]
            with self.get_log_path(node).open("ab") as log:
                # The child inherits the ignored SIGXFSZ, so a write past the file size limit returns EFBIG.
                self.processes[node] = subprocess.Popen(
                    command, stdout=log, stderr=log, restore_signals=False
                )

    def send_signal(self, nodes: Iterable[int], number: signal.Signals) -> None:
        for node in nodes:
            self.processes[node].send_signal(number)

    def kill_nodes(self, nodes: list[int]) -> None:
        self.send_signal(nodes, signal.SIGKILL)
        for node in nodes:
            exit_code = self.processes.pop(node).wait()
            if exit_code != -signal.SIGKILL and node not in self.record.liars:
                self.record_expectation(f"node {node} runs until it is killed; exit code {exit_code}", False)

    def start_load(self, rate: int, nodes: list[int] | None = None) -> None:
        """Sends through `nodes`, by default all that run."""
        self.stop_load()
        endpoints = [self.endpoints[node] for node in nodes or sorted(self.processes)]
        command = [
            str(self.binaries.jonquil),
            "load",
            f"--genesis={self.directory / 'genesis.json'}",
            f"--endpoints={','.join(f'{host}:{port}' for host, port in endpoints)}",
            f"--accounts={ACCOUNT_COUNT}",
            f"--rate={rate}",
            "--duration=6m",
        ]
        with (self.directory / "load.log").open("ab") as log:
            self.load_process = subprocess.Popen(command, stdout=log, stderr=log)

    def stop_load(self) -> None:
        if self.load_process is not None:
            self.record_expectation("the load runs until it is stopped", self.load_process.poll() is None)
            self.load_process.kill()
            self.load_process.wait()
            self.load_process = None

    def stop_processes(self) -> None:
        self.stop_load()
        self.kill_nodes(list(self.processes))

    def save_disk(self, node: int, is_volume_snapshot: bool = False) -> None:
        """A volume snapshot keeps the identity of the vote marker, so only peers can reveal its restore."""

        def copy_file(source: str, destination: str) -> None:
            if is_volume_snapshot and Path(source).parent.name == "votes.marker":
                Path(destination).hardlink_to(source)
            else:
                shutil.copy2(source, destination)

        self.send_signal([node], signal.SIGSTOP)
        time.sleep(0.1)
        saved_directory = self.get_home(node) / "saved-data"
        shutil.copytree(self.get_data_directory(node), saved_directory, copy_function=copy_file)
        self.send_signal([node], signal.SIGCONT)

    def erase_disk(self, node: int) -> None:
        shutil.rmtree(self.get_data_directory(node))

    def restore_saved_disk(self, node: int) -> None:
        self.erase_disk(node)
        (self.get_home(node) / "saved-data").rename(self.get_data_directory(node))

    def rebuild_vote_logs(self, lost_nodes: list[int]) -> None:
        """Uses the exports of all other nodes. No node may run."""
        requests = {node: self.directory / f"{node}.request" for node in lost_nodes}
        for node, path in requests.items():
            path.write_bytes(self.run_command("recover", "request-votes", f"--home={self.get_home(node)}"))
        exports = {node: self.directory / f"{node}.votes" for node in self.nodes if node not in lost_nodes}
        for node, path in exports.items():
            options = [f"--home={self.get_home(node)}", "--requests", *map(str, requests.values())]
            path.write_bytes(self.run_command("recover", "export-votes", *options))
        for node in lost_nodes:
            home_option = f"--home={self.get_home(node)}"
            self.run_command("recover", "vote-log", home_option, "--from", *map(str, exports.values()))

    def corrupt_files(self, node: int, pattern: str) -> None:
        """Inverts the middle byte of each file that matches `pattern`, without its padding."""
        paths = [path for path in self.get_data_directory(node).glob(pattern) if path.is_file()]
        self.record_expectation(f"node {node} has files to corrupt at {pattern}", bool(paths))
        for path in paths:
            content = bytearray(path.read_bytes())
            if content:
                content[len(content.rstrip(b"\0\xa5")) // 2] ^= 0xFF
                path.write_bytes(content)

    def corrupt_first_receipts(self, node: int) -> None:
        """Damages the first receipts frame (docs/storage.md), which a start does not read."""
        path = min((self.get_data_directory(node) / "blocks").glob("*.log"))
        content, offset = bytearray(path.read_bytes()), FRAME_HEADER_BYTES
        while content[offset + KIND_OFFSET] != RECEIPTS_KIND:
            offset += FRAME_HEADER_BYTES + int.from_bytes(content[offset : offset + 4], "little")
        content[offset + KIND_OFFSET + 1] ^= 0xFF
        path.write_bytes(content)

    def exhaust_disk(self, node: int) -> None:
        """Limits the file size so that a block log write is torn, and waits for the node to stop."""
        segment = max((self.get_data_directory(node) / "blocks").glob("*.log"))
        size_limit = max(segment.stat().st_size, 2 * self.get_log_path(node).stat().st_size) + 200_000
        process = self.processes[node]
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (size_limit, size_limit))
        exit_code = process.wait(timeout=30)
        del self.processes[node]
        names_cause = "File too large" in self.get_log_path(node).read_text()
        description = f"node {node} stops at a failed write and names the cause; exit code {exit_code}"
        self.record_expectation(description, exit_code > 0 and names_cause)

    def measure_block_log_bytes(self, node: int) -> int:
        """Includes the segments that are deleted but still open, since they occupy the disk."""
        descriptors = Path(f"/proc/{self.processes[node].pid}/fd")
        sizes = {}
        for path in [*(self.get_data_directory(node) / "blocks").iterdir(), *descriptors.iterdir()]:
            try:
                if "/data/blocks/" in str(path.resolve()):
                    sizes[path.stat().st_ino] = path.stat().st_size
            except FileNotFoundError:
                continue
        return sum(sizes.values())
