"""Validators, a spare one, two followers and an archive follower, each in a network namespace."""

import json
import os
import random
import signal
import struct
import subprocess
import time
from argparse import Namespace
from collections.abc import Iterable, Sequence
from pathlib import Path

from formats import Json
from lib.faults import compile_library
from lib.network import JONQUIL, JONQUIL_CHAOS, Network, poll_until, run_command
from lib.operations import get_readiness

from .workload import ASSET_COUNT, DEPOSIT, FEE, FEE_ACCOUNTS, STEP_FEE, derive_address, list_allocations

PORTS = {"peer": 11000, "rpc": 11001, "monitoring": 11002, "feed": 11003}
REGIONS = ["us-east", "us-west", "europe"]
FULL_HISTORY_VALIDATOR = 1
READINESS_TIMEOUT_SECONDS = 45


class Cluster(Network):
    """The archive follower gets no fault, and supplies the reference chain."""

    def __init__(self, options: Namespace) -> None:
        super().__init__(options.directory)
        self.options, self.validator_count = options, options.validators + 1
        self.followers = [self.validator_count, self.validator_count + 1]
        self.archive = self.validator_count + 2
        self.homes = [self.directory / f"node-{index}" for index in range(self.archive + 1)]
        self.members = list(range(options.validators))
        self.byzantine_nodes: list[int] = options.byzantine_nodes
        self.behavior: str = random.choice(options.behaviors)
        self.namespace_holders: list[subprocess.Popen[bytes]] = []
        self.log = (self.directory / "faults.jsonl").open("w", buffering=1)
        source = Path(__file__).with_name("clock.c").read_text()
        self.clock_library = compile_library(self.directory / "clock.so", source)

    def get_host(self, index: int) -> str:
        return f"10.77.{index}.2"

    def get_rpc_port(self, index: int) -> int:
        return PORTS["rpc"]

    def get_monitoring_port(self, index: int) -> int:
        return PORTS["monitoring"]

    def get_address(self, kind: str, index: int) -> str:
        return f"{self.get_host(index)}:{PORTS[kind]}"

    def record_event(self, name: str, **fields: Json) -> None:
        self.log.write(json.dumps({"name": name, "time": time.time(), **fields}) + "\n")
        print(time.strftime("%T"), name, fields, flush=True)

    def create_namespaces(self) -> None:
        """This process must have a network namespace of its own, which becomes the router."""
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        for index in range(len(self.homes)):
            command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
            holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            assert holder.stdout and holder.stdout.readline()
            self.namespace_holders.append(holder)
            router, prefix = f"10.77.{index}.1", " ".join(self.build_namespace_prefix(index))
            for line in (
                f"ip link add v{index} type veth peer name eth0 netns {holder.pid}",
                f"ip address add {router}/24 dev v{index}",
                f"ip link set v{index} up",
                f"{prefix} ip link set lo up",
                f"{prefix} ip address add {self.get_host(index)}/24 dev eth0",
                f"{prefix} ip link set eth0 up",
                f"{prefix} ip route add default via {router}",
            ):
                subprocess.run(line.split(), check=True)

    def build_namespace_prefix(self, index: int) -> list[str]:
        return ["nsenter", "--target", str(self.namespace_holders[index].pid), "--net"]

    def set_packet_rules(self, **rules: Sequence[str]) -> None:
        """Replaces all rules. The hook `forward` is between nodes; `input` and `output` are for clients."""
        chains = [
            "\n".join([f"chain {hook}_chain {{ type filter hook {hook} priority 0;", *items, "}"])
            for hook, items in rules.items()
        ]
        script = "\n".join(["flush ruleset", "table ip faults {", *chains, "}\n"])
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def set_clock_offset(self, name: int | str, seconds: float) -> dict[str, str]:
        """Steps the clock of the node or client `name`, and returns the environment for its processes."""
        path = self.directory / f"clock-{name}"
        path.touch()
        with path.open("r+b") as file:
            file.write(struct.pack("<q", int(seconds * 1e6)))
        return self.build_environment(name)

    def build_environment(self, name: int | str) -> dict[str, str]:
        path = self.directory / f"clock-{name}"
        return os.environ | {"LD_PRELOAD": str(self.clock_library), "CLOCK_OFFSET_FILE": str(path)}

    def list_record_options(self, index: int, region: str) -> list[str]:
        return ["--name", f"v{index}", "--region", region, "--peer-address", self.get_address("peer", index)]

    def create_homes(self) -> None:
        (parameters := self.directory / "chain.toml").write_text(
            f'chain_name = "record"\nasset_count = {ASSET_COUNT}\nmarket_count = {ASSET_COUNT - 1}\n'
            f"fee = {FEE}\ndeposit = {DEPOSIT}\nstep_fee = {STEP_FEE}\n"
            f'fee_account = "{derive_address(FEE_ACCOUNTS[0])}"\n'
        )
        rows = [("address", "asset", "amount"), *list_allocations()]
        (balances := self.directory / "balances.csv").write_text(
            "\n".join(",".join(map(str, it)) for it in rows)
        )
        validators, (inner, outer) = list(range(self.validator_count)), self.followers
        upstreams = {inner: [0, 3, validators[-1]], outer: [inner, 2, 1], self.archive: validators[::-1]}
        for index, home in enumerate(self.homes):
            role = self.list_record_options(index, REGIONS[index % len(REGIONS)])
            if index in upstreams:
                role = [
                    "--follower",
                    "--upstreams",
                    ",".join(self.get_address("feed", it) for it in upstreams[index]),
                ]
            listeners = [
                f"--{kind}-listen={self.get_address(kind, index)}" for kind in ("rpc", "monitoring", "feed")
            ]
            run_command("init", "--home", home, *role, *listeners)
            self.set_clock_offset(index, 0)
        run_command(
            *("genesis", "assemble", "--parameters", parameters, "--allocations", balances),
            *("--output-dir", self.directory / "genesis", "--records"),
            *(self.homes[index] / "validator.json" for index in self.members),
        )
        for home in self.homes:
            run_command("genesis", "install", "--home", home, "--from", self.directory / "genesis")
        self.configure_nodes()

    def configure_nodes(self) -> None:
        options, faulty_nodes = self.options, range(self.archive)
        self.set_config("threads", {"verification": 1, "rpc": 1})
        self.set_config("rpc.account_index", True, range(1, self.validator_count, 2))
        self.set_config("network.emulate_latency", options.emulate_latency, range(self.validator_count))
        self.set_config("follower.archive", True, [self.archive])
        self.set_config("rpc.limits.exempt_addresses", [f"10.77.{self.archive}.1"], [self.archive])
        self.set_config("storage", {"checkpoint_interval": 64, "segment_bytes": 1 << 20}, faulty_nodes)
        self.set_config("engine.sync.snapshot_threshold", options.snapshot_threshold, faulty_nodes)
        pruning_nodes = set(faulty_nodes) - {FULL_HISTORY_VALIDATOR, self.followers[0]}
        self.set_config("storage.retained_blocks", options.retained_blocks or None, pruning_nodes)

    def start_processes(self, indexes: Iterable[int]) -> None:
        for index in indexes:
            command = [JONQUIL, "node"]
            if index in self.byzantine_nodes:
                command = [
                    JONQUIL_CHAOS,
                    "node",
                    "--behavior",
                    self.behavior,
                    "--seed",
                    str(self.options.seed),
                ]
            command = [*self.build_namespace_prefix(index), *command, "--home", str(self.homes[index])]
            self.record_event("start", node=index)
            with (self.homes[index] / "node.log").open("ab") as log:
                environment = self.build_environment(index)
                self.processes[index] = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    def send_signal(self, indexes: Iterable[int], signal_number: int) -> None:
        for index in indexes:
            self.processes[index].send_signal(signal_number)

    def stop_processes(self, indexes: Sequence[int], signal_number: int = signal.SIGKILL) -> None:
        self.restart_exited_nodes()
        self.send_signal(indexes, signal_number)
        for index in indexes:
            self.processes.pop(index).wait(60)

    def restart_processes(self, indexes: Sequence[int], signal_number: int = signal.SIGKILL) -> None:
        self.stop_processes(indexes, signal_number)
        self.start_processes(indexes)

    def restart_exited_nodes(self) -> None:
        for index, process in list(self.processes.items()):
            if process.poll() is not None:
                last_lines = (self.homes[index] / "node.log").read_text().splitlines()[-3:]
                self.record_event("unexpected_exit", node=index, exit_code=process.returncode, log=last_lines)
                self.start_processes([index])

    def wait_until_ready(self) -> None:
        """Records a timeout, which is a violation."""
        causes = {index: "" for index in self.members + self.followers if index not in self.byzantine_nodes}

        def are_nodes_ready() -> bool:
            self.restart_exited_nodes()
            for index in list(causes):
                status, causes[index] = get_readiness(self, index)
                if status == 200:
                    del causes[index]
            return not causes

        if not poll_until(are_nodes_ready, READINESS_TIMEOUT_SECONDS):
            self.record_event("not_ready", causes=causes)

    def save_chain(self) -> None:
        with (self.directory / "chain.jsonl").open("w") as output:
            for height in range(1, self.get_height(self.archive) + 1):
                block = self.call_with_retry(self.archive, "getBlock", height=height, detail="full")
                output.write(json.dumps(block) + "\n")
        proofs: list[str] = []
        while page := self.call_method(self.archive, "getValidatorChanges", fromEpoch=len(proofs))["proofs"]:
            proofs += page
        (self.directory / "changes.json").write_text(json.dumps(proofs))
