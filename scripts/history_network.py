"""A test network on loopback, for `benchmark-history`."""

import json
import os
import re
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

WAIT_TIMEOUT_S = 600


def wait_until(predicate: Callable[[], object], description: str) -> float:
    """Returns the elapsed seconds."""
    started_at = time.monotonic()
    while not predicate():
        if time.monotonic() - started_at > WAIT_TIMEOUT_S:
            raise SystemExit(f"timed out after {WAIT_TIMEOUT_S} s waiting for {description}")
        time.sleep(0.02)
    return time.monotonic() - started_at


def list_file_sizes(directory: Path) -> dict[Path, int]:
    sizes = {}
    for parent, _, names in os.walk(directory):
        for path in (Path(parent, name) for name in names):
            try:
                sizes[path] = path.stat().st_size
            except FileNotFoundError:
                continue  # The node has deleted it.
    return sizes


class Node:
    process: subprocess.Popen[bytes]

    def __init__(self, network: "Network", home: str, endpoint: str) -> None:
        self.network, self.home, self.endpoint = network, Path(home), endpoint

    def set_config(self, section: str, key: str, value: object) -> None:
        """Replaces the line of `key`, which must be unique in the file."""
        path = self.home / "config.toml"
        text = re.sub(rf"(?m)^{key} = .*\n", "", path.read_text())
        path.write_text(text.replace(f"[{section}]\n", f"[{section}]\n{key} = {json.dumps(value)}\n"))

    def start_process(self, binary: str | None = None) -> None:
        self.process = self.network.start_command(
            self.home / "log", "node", f"--home={self.home}", binary=binary
        )

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def call_method(self, method: str, **parameters: object) -> dict[str, Any]:
        return dict(self.fetch_result(method, **parameters))

    def fetch_result(self, method: str, **parameters: object) -> Any:
        """Returns the result, which is empty if the call fails."""
        if self.process.poll() is not None:
            raise SystemExit(f"{self.home.name} has exited:\n{(self.home / 'log').read_text()}")
        body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}).encode()
        request = urllib.request.Request(
            f"http://{self.endpoint}", body, {"Content-Type": "application/json"}
        )
        try:
            with urllib.request.urlopen(request, timeout=WAIT_TIMEOUT_S) as response:
                return json.load(response).get("result", {})
        except OSError:
            return {}

    def get_height(self) -> int:
        return int(self.call_method("getStatus").get("height", 0))

    def wait_until_active(self) -> float:
        return wait_until(
            lambda: self.call_method("getStatus").get("phase") == "active",
            f"phase active of {self.home.name}",
        )

    def read_process_value(self, file_name: str, key: str) -> int:
        text = Path(f"/proc/{self.process.pid}/{file_name}").read_text()
        return int(re.findall(rf"(?m)^{key}:\s+(\d+)", text)[0])

    def read_cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def read_written_bytes(self) -> Counter[str]:
        """Returns the bytes by thread name. Only "all" includes the threads that have ended."""
        byte_counts = Counter(all=self.read_process_value("io", "write_bytes"))
        for task in Path(f"/proc/{self.process.pid}/task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):
                name = (task / "comm").read_text().strip()
                byte_counts[name] += self.read_process_value(f"task/{task.name}/io", "write_bytes")
        return byte_counts

    def print_log_lines(self, pattern: str) -> None:
        print(*re.findall(f"(?m)^.*(?:{pattern}).*", (self.home / "log").read_text()), sep="\n")


class Network:
    """Its processes and its temporary directory end with `stack`."""

    nodes: list[Node]

    def __init__(self, stack: ExitStack, binary: str, base_port: int, account_count: int) -> None:
        self.stack, self.binary, self.base_port, self.account_count = stack, binary, base_port, account_count
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.environment = os.environ | {
            "JONQUIL_GENESIS": str(self.directory / "genesis.json"),
            "JONQUIL_STATE_DIR": str(self.directory / "client"),
        }

    def create_nodes(
        self, validator_count: int, follower_count: int = 0, *testnet_options: str
    ) -> list[Node]:
        """Clients use the first validator."""
        options = ["--hosts=127.0.0.1"] * validator_count + ["--followers=127.0.0.1"] * follower_count
        options += [f"--base-port={self.base_port}", f"--accounts={self.account_count}", "--fee=1"]
        output = self.run_command("testnet", f"--output-dir={self.directory}", *options, *testnet_options)
        endpoints = output["endpoints"] + output.get("followerEndpoints", [])
        self.environment["JONQUIL_ENDPOINTS"] = endpoints[0]
        self.nodes = [Node(self, *pair) for pair in zip(output["homes"], endpoints, strict=True)]
        return self.nodes

    def run_command(self, *arguments: str) -> dict[str, Any]:
        command = [self.binary, *arguments, "--json"]
        result = subprocess.run(command, env=self.environment, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            raise SystemExit(f"{' '.join(command)} exited with {result.returncode}:\n{result.stderr}")
        return dict(json.loads(result.stdout))

    def start_command(
        self, log_path: Path, *arguments: str, binary: str | None = None
    ) -> subprocess.Popen[bytes]:
        with log_path.open("w") as log:
            process = subprocess.Popen(
                [binary or self.binary, *arguments], env=self.environment, stdout=log, stderr=log
            )
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return process

    def start_load(self, *options: str) -> subprocess.Popen[bytes]:
        report_option = f"--report={self.directory / 'report.json'}"
        return self.start_command(self.directory / "load.log", "load", report_option, *options)

    def start_workload(self, rate: int, seconds: int, *options: str) -> subprocess.Popen[bytes]:
        return self.start_load(
            f"--accounts={self.account_count}", f"--rate={rate}", f"--duration={seconds}s", *options
        )

    def wait_for_report(self, load: subprocess.Popen[bytes]) -> dict[str, Any]:
        if load.wait() != 0:
            raise SystemExit((self.directory / "load.log").read_text())
        report = dict(json.loads((self.directory / "report.json").read_text()))
        print(
            *(f"{key} {report[key]}" for key in ("offered", "confirmed", "refused", "unresolved")), sep=", "
        )
        return report

    def read_block_interval_ms(self) -> int:
        return int(
            json.loads((self.directory / "genesis.json").read_text())["block_interval"].removesuffix("ms")
        )

    def send_payment(self) -> dict[str, Any]:
        return self.run_command(
            "tx", "transfer", f"--account={self.account_count - 1}", "--to=1", "--amount=1"
        )
