"""Runs the built-in workload on local validators with emulated regions, and shows where the time goes.

  python scripts/profile_latency.py --validators 16 --rate 20000

Times are in ms. Other options go to `jonquil load`. Linux only. See journal/latency-profile.md.
"""

import argparse
import re
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Iterable
from contextlib import ExitStack
from itertools import pairwise
from statistics import correlation, mean, median
from typing import Any

from history_network import Network, Node
from thread_times import sample_threads

WARM_UP_S = 5
# Seconds that the driver gets to connect and to prepare its accounts.
START_DELAY_S = 10
REGIONS = ["us-east", "us-west", "europe", "asia"]
ROUND_TRIPS_MS = [[3, 64, 92, 148], [64, 3, 142, 98], [92, 142, 3, 226], [148, 98, 226, 3]]
CLIENT_PERCENTAGES = [40, 15, 25, 20]
STAGES = ["firstShard", "reconstructed", "prevoted", "prevoteQuorum", "precommitted", "committed"]
THREAD_GROUPS = {"net-": "network", "verify-": "signatures", "engine": "engine", "rpc": "rpc"}

Timeline = dict[str, Any]


def get_percentile(values: Iterable[float], percent: int) -> float:
    ordered = sorted(values)
    return ordered[(len(ordered) * percent + 99) // 100 - 1]


def compute_latency_limits(regions: list[int]) -> list[float]:
    """Returns a latency for each client and proposer, with only the delays of direct links."""
    quorum = len(regions) * 2 // 3 + 1

    def compute_quorum_times(send_times: list[float]) -> list[float]:
        return [
            sorted(send_times[sender] + row[sender] / 2 for sender in regions)[quorum - 1]
            for row in ROUND_TRIPS_MS
        ]

    latencies = []
    for proposer in regions:
        round_trips = ROUND_TRIPS_MS[proposer]
        commit_times = compute_quorum_times(compute_quorum_times([it / 2 for it in round_trips]))
        for client, percentage in enumerate(CLIENT_PERCENTAGES):
            latencies += [round_trips[client] / 2 + commit_times[client]] * percentage
    return latencies


def sample_usage(node: Node, metrics_port: int) -> dict[str, float]:
    """Returns the seconds that `node` has spent on each activity, and the time as "elapsed"."""
    with urllib.request.urlopen(f"http://127.0.0.1:{metrics_port}/metrics") as response:
        metrics = response.read().decode()
    threads = sample_threads(node.process.pid)
    usage: dict[str, float] = defaultdict(float, elapsed=threads.time_s)
    for name, nanoseconds in threads.run_times.items():
        group = next((group for prefix, group in THREAD_GROUPS.items() if name.startswith(prefix)), "other")
        usage[group] += nanoseconds / 1e9
    usage["run queue"] = threads.wait_times.total() / 1e9
    for file, seconds in re.findall(r'fsync_seconds_sum\{file="(votes|blocks)"\} (\S+)', metrics):
        usage[f"fsync {file}"] = float(seconds)
    return usage


def get_stage_time(timeline: Timeline, stage: str) -> float:
    return float(timeline[f"{stage}At"] - timeline["proposedAt"]) / 1e3


def print_requests(report: dict[str, Any], regions: list[int]) -> None:
    print(*(f"{key} {report[key]:.0f};" for key in ("expired", "failed_rounds", "confirmed_per_s")))
    figures = {key: report[f"{key}_ms"] for key in ("accepted_latency", "send_lag", "commit_gap")}
    figures |= {row["stage"]: row["duration_ms"] for row in report["stage_trace"]["stages"][1:5]}
    limits = compute_latency_limits(regions)
    figures["limit"] = {"p50": get_percentile(limits, 50), "p99": get_percentile(limits, 99)}
    print("p50/p99:", *(f"{name} {it['p50']}/{it['p99']};" for name, it in figures.items()))


def print_stages(blocks: list[dict[int, Timeline]]) -> None:
    print(f"50%/90%/last validator, median of {len(blocks)} blocks:", end="")
    for stage in STAGES:
        rows = [[get_stage_time(it, stage) for it in block.values() if it[f"{stage}At"]] for block in blocks]
        cells = (median(get_percentile(row, percent) for row in rows if row) for percent in (50, 90, 100))
        print(f" {stage}", "/".join(f"{cell:.0f}" for cell in cells), end=";")
    intervals = defaultdict(list)
    for block in blocks:
        ordered = sorted(block.values(), key=lambda it: it["committedAt"])
        for timeline in ordered[: len(ordered) * 9 // 10]:
            if all(timeline[f"{stage}At"] for stage in STAGES):
                for start, end in pairwise(["proposed", *STAGES]):
                    intervals[end].append(get_stage_time(timeline, end) - get_stage_time(timeline, start))
    print("\nmean step of the first 90%:", *(f"{name} {mean(it):.1f};" for name, it in intervals.items()))


def print_last_validators(
    blocks: list[dict[int, Timeline]], regions: list[int], usages: list[dict[str, float]]
) -> None:
    last_regions = Counter[str]()
    delays = defaultdict(list)
    for block in blocks:
        last_regions[REGIONS[regions[max(block, key=lambda index: block[index]["committedAt"])]]] += 1
        for index, timeline in block.items():
            first_time = min(
                it["committedAt"] for peer, it in block.items() if regions[peer] == regions[index]
            )
            delays[index].append((timeline["committedAt"] - first_time) / 1e3)
    print(
        "last commit:", *(f"{name} {count / len(blocks):.0%};" for name, count in last_regions.most_common())
    )
    if len(regions) > len(REGIONS):
        mean_delays = [mean(values) for values in delays.values()]
        coefficient = correlation(mean_delays, [usages[index]["run queue"] for index in delays])
        print(
            f"mean delay behind the region's first commit: median {median(mean_delays):.1f},",
            f"worst {max(mean_delays):.1f}; correlation with the run queue {coefficient:.2f}",
        )


def profile_network(stack: ExitStack, arguments: argparse.Namespace, load_options: list[str]) -> None:
    network = Network(stack, arguments.binary, arguments.base_port, arguments.accounts)
    nodes = network.create_nodes(arguments.validators, 0, "--emulate-latency")
    ports = [arguments.base_port + 4 * len(nodes) + index for index in range(len(nodes))]
    for node, port in zip(nodes, ports, strict=True):
        config_path = node.home / "config.toml"
        section = f'[monitoring]\nlisten_address = "127.0.0.1:{port}"\n'
        config_path.write_text(config_path.read_text().replace("[monitoring]\n", section))
        node.start_process()
    for node in nodes:
        node.wait_until_active()
    regions = [REGIONS.index(node.call_method("getStatus")["region"]) for node in nodes]

    start_s = int(time.time()) + START_DELAY_S
    endpoints = ",".join(node.endpoint for node in nodes)
    options = [f"--endpoints={endpoints}", f"--start-at={start_s}", f"--warm-up={WARM_UP_S}s", *load_options]
    load = network.start_workload(arguments.rate, arguments.seconds, *options)
    period_s, samples = (start_s + WARM_UP_S, start_s + arguments.seconds - 1), []
    for sample_time_s in period_s:
        time.sleep(max(0, sample_time_s - time.time()))
        samples.append([sample_usage(node, port) for node, port in zip(nodes, ports, strict=True)])
    blocks: dict[int, dict[int, Timeline]] = defaultdict(dict)
    for index, node in enumerate(nodes):
        for timeline in node.fetch_result("getBlockTimelines"):
            if period_s[0] <= timeline["proposedAt"] / 1e6 <= period_s[1]:
                blocks[timeline["height"]][index] = timeline
    usages = [
        {key: (last[key] - first[key]) / (last["elapsed"] - first["elapsed"]) for key in last}
        for first, last in zip(*samples, strict=True)
    ]

    print(f"{len(nodes)} validators, {arguments.rate} tx/s", *load_options)
    print_requests(network.wait_for_report(load), regions)
    keys = [*THREAD_GROUPS.values(), "other", "run queue", "fsync votes", "fsync blocks"]
    print("thread seconds per second:", *(f"{key} {mean(it[key] for it in usages):.3f};" for key in keys))
    complete_blocks = [block for block in blocks.values() if len(block) == len(nodes)]
    if not complete_blocks:
        raise SystemExit("no block of the measured period has a timeline on every validator")
    print_stages(complete_blocks)
    print_last_validators(complete_blocks, regions, usages)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("--binary", default="target/release/jonquil")
    parser.add_argument("--validators", type=int, default=16)
    parser.add_argument("--rate", type=int, default=20_000)
    parser.add_argument("--accounts", type=int, default=100_000)
    parser.add_argument("--seconds", type=int, default=30, help="duration of the load")
    parser.add_argument("--base-port", type=int, default=26600)
    with ExitStack() as stack:
        profile_network(stack, *parser.parse_known_args())


if __name__ == "__main__":
    main()
