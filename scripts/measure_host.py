"""One machine's part of a measurement. Every machine runs the same command with its own --index.

Machines are named PREFIX0, PREFIX1 and so on: first the validator machines, in equal runs for us-east,
us-west, europe and asia, and then one client machine per region. `jonquil` and `jonquil-chaos` must be on
PATH. The nodes open their RPC to the network.

  measure_host.py COMMON prepare NETWORK [--per-machine K] [-- TESTNET_OPTION...]
  measure_host.py COMMON run NETWORK NAME --seconds S [--event 'TIME ACTION NODES']... [-- LOAD_OPTION...]

`run` loads a new chain, and writes NAME.*.json.xz to --output-directory for summarize_run.py.
"""

import argparse
import json
import lzma
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path
from typing import Any

from barrier import join_barrier, serve_barrier
from latency_limit import REGIONS
from thread_times import sample_threads

BASE_PORT, MONITORING_PORT = 7000, 7500
STAGES = ["firstShard", "reconstructed", "prevoted", "executed", "prevoteQuorum", "precommitted", "committed"]


class Host:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.directory = Path(arguments.data_directory) / arguments.network
        self.is_client = arguments.index >= arguments.machines
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.is_coordinator = arguments.index == arguments.machines

    def wait_at_barrier(self, delay_s: float = 0, set_clock: bool = False) -> float:
        if self.is_coordinator:
            options = (self.arguments.machines + len(REGIONS), delay_s)
            threading.Thread(target=serve_barrier, args=options, daemon=True).start()
        host = f"{self.arguments.prefix}{self.arguments.machines}"
        return join_barrier(host, set_clock and not self.is_coordinator)

    def prepare_network(self, testnet_options: list[str]) -> None:
        arguments, site_size = self.arguments, self.arguments.machines // len(REGIONS)
        sites = [int(site) for site in arguments.site_order.split(",")]
        machines = [
            site * site_size + i
            for site in sites
            for i in range(site_size)
            for _ in range(arguments.per_machine)
        ]
        shutil.rmtree(self.directory, ignore_errors=True)
        self.directory.mkdir(parents=True)
        own_indexes = [index for index, machine in enumerate(machines) if machine == arguments.index]
        scope = {0: ["--genesis-only"], 1: ["--only", *map(str, own_indexes)]}.get(len(own_indexes), [])
        hosts = [f"{arguments.prefix}{machine}" for machine in machines]
        command = [
            "jonquil",
            "testnet",
            "--hosts",
            ",".join(hosts),
            "--base-port",
            str(BASE_PORT),
            "--rpc-listen",
            "0.0.0.0",
        ]
        command += [
            "--regions",
            ",".join(REGIONS[site] for site in sites),
            "--output-dir",
            str(self.directory / "template"),
        ]
        subprocess.run([*command, *scope, *testnet_options], check=True, stdout=subprocess.DEVNULL)
        endpoints = [
            f"{host}:{BASE_PORT + 1 + 2 * (i % arguments.per_machine)}" for i, host in enumerate(hosts)
        ]
        layout = {
            "own_indexes": own_indexes,
            "endpoints": endpoints,
            "regions": [REGIONS[m // site_size] for m in machines],
        }
        (self.directory / "layout.json").write_text(json.dumps(layout))

    def reset_home(self, index: int, slot: int) -> None:
        home = self.directory / f"home-{index}"
        template = self.directory / "template" / f"validator-{index}"
        shutil.copytree(template, home, ignore=shutil.ignore_patterns("genesis.state"))
        (home / "genesis.state").symlink_to(template / "genesis.state")
        section = f'[monitoring]\nlisten_address = "127.0.0.1:{MONITORING_PORT + slot}"\n'
        config = (home / "config.toml").read_text().replace("[monitoring]\n", section)
        for setting in self.arguments.set:
            key, value = setting.split("=", 1)
            config, count = re.subn(rf"(?m)^{key} = .*$", f"{key} = {value}", config)
            if count != 1:
                raise SystemExit(f"config.toml has {count} keys named {key}")
        (home / "config.toml").write_text(config)

    def start_validator(self, index: int, own_indexes: list[int], validator_count: int) -> None:
        command = ["jonquil", "node"]
        byzantine_indexes = parse_indexes(self.arguments.byzantine, validator_count)
        if index in byzantine_indexes:
            command = [
                "jonquil-chaos",
                "node",
                "--wait-for-signal",
                "--accomplices",
                ",".join(map(str, byzantine_indexes)),
            ]
            command += self.arguments.chaos_options.split()
        cores = sorted(os.sched_getaffinity(0))
        if len(own_indexes) > 1 and len(cores) >= len(own_indexes):
            share, slot = len(cores) // len(own_indexes), own_indexes.index(index)
            command = [
                "taskset",
                "-c",
                ",".join(map(str, cores[slot * share : (slot + 1) * share])),
                *command,
            ]
        with (self.directory / f"node-{index}.log").open("ab") as log:
            home = str(self.directory / f"home-{index}")
            self.processes[index] = subprocess.Popen([*command, "--home", home], stdout=log, stderr=log)

    def sample_usage(self, own_indexes: list[int]) -> dict[str, Any]:
        ticks = [int(field) for field in Path("/proc/stat").read_text().split("\n")[0].split()[1:]]
        devices = [
            line.split() for line in Path("/proc/net/dev").read_text().replace(":", " ").splitlines()[2:]
        ]
        udp_lines = [
            line.split()[1:]
            for line in Path("/proc/net/snmp").read_text().splitlines()
            if line.startswith("Udp:")
        ]
        sample: dict[str, Any] = {
            "time": time.time(),
            "busy_s": (sum(ticks[:3]) + sum(ticks[5:7])) / 100,
            "steal_s": ticks[7] / 100,
            "devices": {row[0]: [int(row[i]) for i in (1, 2, 9, 10)] for row in devices},
            "udp": dict(zip(udp_lines[0], map(int, udp_lines[1]), strict=True)),
            "validators": {},
        }
        for slot, index in enumerate(own_indexes):
            process = Path(f"/proc/{self.processes[index].pid}")
            try:
                threads = sample_threads(self.processes[index].pid)
                with urllib.request.urlopen(
                    f"http://127.0.0.1:{MONITORING_PORT + slot}/metrics", timeout=2
                ) as response:
                    lines = response.read().decode().splitlines()
                status, io = (process / "status").read_text(), (process / "io").read_text()
            except OSError:
                continue
            rows = [
                line.rsplit(" ", 1)
                for line in lines
                if line[:1] not in "#" and "_bucket" not in line and "jq1" not in line
            ]
            sample["validators"][index] = {
                "process_id": self.processes[index].pid,
                "run_ns": threads.run_times,
                "wait_ns": threads.wait_times,
                "peak_rss_kb": int(re.findall(r"VmHWM:\s+(\d+)", status)[0]),
                "write_bytes": int(re.findall(r"\nwrite_bytes: (\d+)", io)[0]),
                "metrics": {
                    name: float(value)
                    for name, value in rows
                    if float(value) and "peer=" not in name and "validator=" not in name
                },
            }
        return sample

    def run_validators(self, layout: dict[str, Any]) -> dict[str, Any]:
        arguments, own_indexes, count = self.arguments, layout["own_indexes"], len(layout["endpoints"])
        ports = {index: BASE_PORT + 1 + 2 * slot for slot, index in enumerate(own_indexes)}
        for slot, index in enumerate(own_indexes):
            self.reset_home(index, slot)
        self.wait_at_barrier(set_clock=arguments.set_clock)
        launch_time = time.time()
        for index in own_indexes:
            self.start_validator(index, own_indexes, count)
        while time.time() < launch_time + arguments.start_timeout:
            if all(
                (call_method(port, "getStatus") or {}).get("phase") == "active" for port in ports.values()
            ):
                break
            time.sleep(0.3)
        result: dict[str, Any] = {
            "start_s": time.time() - launch_time,
            "samples": [],
            "timelines": {},
            "restart_s": {},
        }
        start_time = self.wait_at_barrier()

        def fetch_timelines() -> None:
            for index, port in ports.items():
                for row in call_method(port, "getBlockTimelines") or []:
                    stages = [
                        row.get(f"{stage}At") and (row[f"{stage}At"] - row["proposedAt"]) // 100
                        for stage in STAGES
                    ]
                    offset = round(row["proposedAt"] / 1e3 - start_time * 1e3)
                    header = [offset, row.get("round"), row.get("proposer"), row.get("transactionCount")]
                    result["timelines"].setdefault(index, {})[row["height"]] = header + stages

        def measure_restart(index: int) -> None:
            restart_time = time.time()
            while (call_method(ports[index], "getStatus") or {}).get("phase") != "active":
                time.sleep(0.5)
            result["restart_s"][index] = time.time() - restart_time

        events = [(arguments.sample_from, "sample", ""), (arguments.seconds - 1, "sample", "")]
        events += [
            (second, "timelines", "") for second in [*range(35, arguments.seconds, 35), arguments.seconds + 1]
        ]
        events += [(float(at), action, indexes) for at, action, indexes in map(str.split, arguments.event)]
        for at, action, indexes in sorted(events):
            time.sleep(max(0, start_time + at - time.time()))
            if action == "sample":
                result["samples"].append(self.sample_usage(own_indexes))
            elif action == "timelines":
                fetch_timelines()
            for index in set(own_indexes) & set(parse_indexes(indexes, count)):
                if action == "START":
                    self.start_validator(index, own_indexes, count)
                    threading.Thread(target=measure_restart, args=(index,), daemon=True).start()
                else:
                    self.processes[index].send_signal(signal.Signals[f"SIG{action}"])
        self.wait_at_barrier()
        result["exit_codes"] = {index: process.poll() for index, process in self.processes.items()}
        logs = [(self.directory / f"node-{index}.log").read_text(errors="replace") for index in own_indexes]
        result["warnings"] = [
            line[:240] for log in logs for line in log.splitlines() if re.search("WARN|ERROR|panic", line)
        ][:30]
        return result

    def run_client(self, layout: dict[str, Any], load_options: list[str]) -> dict[str, Any]:
        arguments = self.arguments
        self.wait_at_barrier(set_clock=arguments.set_clock)
        start_time = self.wait_at_barrier(arguments.load_delay)
        region_index = arguments.index - arguments.machines
        genesis, history = (
            ["--genesis", str(self.directory / "template/genesis.json")],
            str(self.directory / "history"),
        )
        command = [
            "jonquil",
            "load",
            *genesis,
            "--endpoints",
            ",".join(layout["endpoints"]),
            "--region",
            REGIONS[region_index],
        ]
        command += ["--start-at", str(int(start_time)), "--duration", f"{arguments.seconds}s"]
        command += ["--report", f"{arguments.output_directory}/{arguments.name}.report.json"]
        command += ["--history", history] * bool(arguments.check)
        result: dict[str, Any] = {"client_samples": []}
        for second in range(0, arguments.seconds, 2):
            threading.Timer(
                start_time + second - time.time(),
                lambda: result["client_samples"].append(self.sample_usage([])),
            ).start()
        result["load"] = run_command([*command, *load_options], arguments.load_delay + arguments.seconds + 60)
        if arguments.check:
            endpoint = layout["endpoints"][
                parse_indexes(arguments.check, len(layout["endpoints"]))[region_index]
            ]
            result["check"] = run_command(
                ["jonquil", "check", *genesis, "--history", history, "--endpoints", endpoint], 100
            )
        self.wait_at_barrier()
        return result

    def run_measurement(self, load_options: list[str]) -> None:
        layout = json.loads((self.directory / "layout.json").read_text())
        try:
            result = self.run_client(layout, load_options) if self.is_client else self.run_validators(layout)
        finally:
            for index, process in self.processes.items():
                process.kill()
                process.wait()
                shutil.rmtree(self.directory / f"home-{index}")
                (self.directory / f"node-{index}.log").unlink()
        processor = Path("/proc/cpuinfo").read_text()
        result |= {
            "regions": layout["regions"],
            "has_ifma": "avx512ifma" in processor,
            "seconds": self.arguments.seconds,
        }
        result |= {"processor": re.findall(r"(?m)^(?:model name|cpu family|model)\s+: (.*)", processor)[:3]}
        path = Path(self.arguments.output_directory) / f"{self.arguments.name}.{self.arguments.index}.json.xz"
        path.write_bytes(lzma.compress(json.dumps(result, separators=(",", ":")).encode(), preset=3))
        time.sleep(0.5 * self.is_coordinator)  # The last replies of the barrier are still being sent.


def parse_indexes(text: str, validator_count: int) -> list[int]:
    """Parses comma-separated indexes and slices, such as `3,10:20,0:99:3`."""
    indexes: list[int] = []
    for part in filter(None, text.split(",")):
        bounds = [int(bound) if bound else None for bound in part.split(":")]
        indexes += [int(part)] if len(bounds) == 1 else range(validator_count)[slice(*bounds)]
    return indexes


def call_method(port: int, method: str) -> Any:
    body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method}).encode()
    request = urllib.request.Request(f"http://127.0.0.1:{port}", body, {"Content-Type": "application/json"})
    try:
        with urllib.request.urlopen(request, timeout=2) as response:
            return json.load(response).get("result")
    except OSError:
        return None


def run_command(command: list[str], timeout_s: float) -> str:
    try:
        process = subprocess.run(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=timeout_s
        )
    except subprocess.TimeoutExpired:
        return f"timeout after {timeout_s} s"
    return f"exit code {process.returncode}\n{process.stdout[-3000:]}"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--index", type=int, required=True)
    parser.add_argument("--machines", type=int, required=True, help="validator machines; a multiple of 4")
    parser.add_argument("--prefix", required=True)
    parser.add_argument("--data-directory", required=True)
    parser.add_argument("--output-directory", required=True)
    parser.add_argument(
        "--set-clock", action="store_true", help="set this machine's clock to that of the first client"
    )
    commands = parser.add_subparsers(dest="command", required=True)
    prepare, run = commands.add_parser("prepare"), commands.add_parser("run")
    prepare.add_argument("network")
    prepare.add_argument(
        "--per-machine", type=int, default=1, help="validators on each machine, on separate cores"
    )
    prepare.add_argument("--site-order", default="0,1,2,3", help="order of the regions in the genesis")
    run.add_argument("network")
    run.add_argument("name")
    run.add_argument("--seconds", type=int, required=True)
    run.add_argument("--sample-from", type=int, default=5, help="second at which the profile begins")
    run.add_argument("--start-timeout", type=int, default=90)
    run.add_argument(
        "--load-delay", type=int, default=6, help="seconds in which the driver connects and presigns"
    )
    run.add_argument(
        "--event", action="append", default=[], help="ACTION is STOP, CONT, KILL, TERM, USR1, USR2 or START"
    )
    run.add_argument("--set", action="append", default=[], metavar="KEY=TOML_VALUE")
    run.add_argument(
        "--byzantine", default="", help="validators that run jonquil-chaos, enabled by a USR1 event"
    )
    run.add_argument("--chaos-options", default="")
    run.add_argument(
        "--check", default="", help="four validators, against which the clients check their histories"
    )
    separator = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    arguments, options = parser.parse_args(sys.argv[1:separator]), sys.argv[separator + 1 :]
    host = Host(arguments)
    host.prepare_network(options) if arguments.command == "prepare" else host.run_measurement(options)


if __name__ == "__main__":
    main()
