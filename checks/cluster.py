"""Validator and load processes on loopback, and the faults of processes and disks."""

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

from record import Network, Record

ACCOUNT_COUNT = 30_000
BLOCK_INTERVAL_MS = 200
FRAME_HEADER_BYTES = 12
RECEIPTS_KIND = 1


@dataclass(frozen=True)
class Binaries:
    jonquil: Path
    chaos: Path


class Cluster(Network):
    def __init__(self, binaries: Binaries, directory: Path, validator_count: int, base_port: int) -> None:
        self.binaries, self.directory = binaries, directory
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.load_process: subprocess.Popen[bytes] | None = None
        options = [
            f"--hosts={','.join(['127.0.0.1'] * validator_count)}",
            f"--accounts={ACCOUNT_COUNT}",
            f"--base-port={base_port}",
            f"--block-interval={BLOCK_INTERVAL_MS}ms",
            f"--output-dir={directory}",
            "--emulate-latency",
        ]
        subprocess.run([binaries.jonquil, "testnet", *options], check=True, stdout=subprocess.DEVNULL)
        endpoints = [("127.0.0.1", base_port + 2 * node + 1) for node in range(validator_count)]
        super().__init__(endpoints, Record(json.loads((directory / "genesis.json").read_text())))

    def get_home(self, node: int) -> Path:
        return self.directory / f"validator-{node}"

    def get_data_directory(self, node: int) -> Path:
        return self.get_home(node) / "data"

    def get_log_path(self, node: int) -> Path:
        return self.directory / f"validator-{node}.log"

    def configure_storage(self, **settings: int) -> None:
        for node in self.nodes:
            path = self.get_home(node) / "config.toml"
            text = path.read_text()
            for key, value in settings.items():
                text = re.sub(rf"(?m)^{key} = .*\n", "", text)
                text = text.replace("[storage]\n", f"[storage]\n{key} = {value}\n")
            path.write_text(text)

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

    def start_load(self, rate: int) -> None:
        self.stop_load()
        command = [
            str(self.binaries.jonquil),
            "load",
            f"--genesis={self.directory / 'genesis.json'}",
            f"--endpoints={','.join(f'{host}:{port}' for host, port in self.endpoints)}",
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

    def save_disk(self, node: int) -> None:
        self.send_signal([node], signal.SIGSTOP)
        time.sleep(0.1)
        shutil.copytree(self.get_data_directory(node), self.get_home(node) / "saved-data")
        self.send_signal([node], signal.SIGCONT)

    def erase_disk(self, node: int) -> None:
        shutil.rmtree(self.get_data_directory(node))

    def restore_saved_disk(self, node: int) -> None:
        self.erase_disk(node)
        (self.get_home(node) / "saved-data").rename(self.get_data_directory(node))

    def corrupt_files(self, node: int, pattern: str) -> None:
        """Inverts the middle byte of each file that matches `pattern`, without its trailing zeros."""
        paths = [path for path in self.get_data_directory(node).glob(pattern) if path.is_file()]
        self.record_expectation(f"node {node} has files to corrupt at {pattern}", bool(paths))
        for path in paths:
            content = bytearray(path.read_bytes())
            if content:
                content[len(content.rstrip(b"\0")) // 2] ^= 0xFF
                path.write_bytes(content)

    def corrupt_first_receipts(self, node: int) -> None:
        """Damages the first receipts frame (docs/storage.md), which a start does not read."""
        path = min((self.get_data_directory(node) / "blocks").glob("*.log"))
        content, offset = bytearray(path.read_bytes()), FRAME_HEADER_BYTES
        while content[offset + FRAME_HEADER_BYTES] != RECEIPTS_KIND:
            offset += FRAME_HEADER_BYTES + int.from_bytes(content[offset : offset + 4], "little")
        content[offset + FRAME_HEADER_BYTES + 1] ^= 0xFF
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
