"""Prints where the time of a run of measure_host.py went. Usage: summarize_run.py DIRECTORY NAME [--verbose]

DIRECTORY holds the machines' output, at any depth. `jonquil` must be on PATH. Times are in ms.
"""

import json
import lzma
import re
import subprocess
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import pairwise
from pathlib import Path
from statistics import correlation, mean, median
from typing import Any

from latency_limit import REGIONS, compute_latency_limits

STAGES = ["announced", "reconstructed", "prevoted", "executed", "prevote quorum", "precommitted", "committed"]
HEADER_LENGTH = 4


def get_percentile(values: Iterable[float], percent: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, int((len(ordered) * percent + 99) // 100) - 1)]


def format_spread(values: list[float], digits: int = 2) -> str:
    return "/".join(f"{get_percentile(values, percent):.{digits}f}" for percent in (50, 90, 100))


def print_requests(directory: Path, name: str) -> None:
    paths, merged_path = list(directory.rglob(f"{name}.report.json")), directory / f"{name}.merged.json"
    command = ["jonquil", "load", "--merge", *map(str, paths), "--report", str(merged_path)]
    process = subprocess.run(command, capture_output=True, text=True)
    if not merged_path.exists():
        print(f"no merged report of {len(paths)} files: {process.stderr[-300:]}")
        return
    report = json.loads(merged_path.read_text())
    keys = ["offered", "confirmed", "refused", "expired", "unresolved", "confirmed_per_s", "failed_rounds"]
    keys += ["worst_window_p99_ms", "worst_window", "causes", "races", "violations"]
    print(f"{len(paths)} reports:", *(f"{key} {report.get(key)};" for key in keys))
    keys = [
        "confirm_latency",
        "accepted_latency",
        "cancel_latency",
        "read_latency",
        "send_lag",
        "commit_gap",
        "propose_to_commit",
    ]
    # A run that confirms almost nothing has no trace.
    stages = report["stage_trace"]["stages"] if report["stage_trace"] else []
    figures = {key: report[f"{key}_ms"] for key in keys} | {it["stage"]: it["duration_ms"] for it in stages}
    print("p50/p99/max:", *(f"{key} {it['p50']}/{it['p99']}/{it['max']};" for key, it in figures.items()))
    print("per second:", json.dumps(report["per_second"][0]) if "--verbose" in sys.argv else "")
    for second, row in enumerate(report["per_second"]):
        latency = row.get("accepted_latency_ms") or row["confirm_latency_ms"]
        print(f"{second}:{latency['p99'] and round(latency['p99'])}", end="")
        print(f"(-{row['offered'] - row['confirmed']})" if row["offered"] > row["confirmed"] else "", end=" ")
    print()


def print_usage(machines: list[dict[str, Any]]) -> dict[str, dict[str, float]]:
    """Prints the rates between each machine's two samples, and returns some of them by validator."""
    rates: dict[str, list[float]] = defaultdict(list)
    by_validator: dict[str, dict[str, float]] = {}
    counters: Counter[str] = Counter()
    for machine in machines:
        first, last = machine["samples"]
        elapsed = last["time"] - first["time"]
        for key in ("busy_s", "steal_s"):
            rates[f"machine {key[:-2]} cores"].append((last[key] - first[key]) / elapsed)
        rates["machine UDP receive errors/s"].append(
            (last["udp"]["RcvbufErrors"] - first["udp"]["RcvbufErrors"]) / elapsed
        )
        # A tunnel's traffic passes several devices. The innermost one has the most packets.
        device, values = max(
            last["devices"].items(), key=lambda item: item[1][3] - first["devices"][item[0]][3]
        )
        for column, label, scale in (
            (0, "in Mbit/s", 8e-6),
            (2, "out Mbit/s", 8e-6),
            (3, "out packets/s", 1),
        ):
            rates[f"machine {label}"].append(
                (values[column] - first["devices"][device][column]) * scale / elapsed
            )
        for index, end in last["validators"].items():
            begin = first["validators"].get(index)
            if not begin or begin["process_id"] != end["process_id"]:
                continue
            usage: dict[str, float] = defaultdict(float)
            for kind in ("run", "wait"):
                for thread, nanoseconds in end[f"{kind}_ns"].items():
                    share = (nanoseconds - begin[f"{kind}_ns"].get(thread, 0)) / 1e9 / elapsed
                    usage[f"{kind} {re.sub(r'-?[0-9]+$', '', thread)}"] += share
                    usage[f"{kind} total"] += share
            usage["peak RSS GB"] = end["peak_rss_kb"] / 1e6
            usage["disk MB/s"] = (end["write_bytes"] - begin["write_bytes"]) / 1e6 / elapsed
            for metric, value in end["metrics"].items():
                rate = (value - begin["metrics"].get(metric, 0)) / elapsed
                if "fsync_seconds_sum" in metric:
                    usage["fsync " + metric.split('"')[1]] = rate
                elif "_total" in metric:
                    counters[metric.removeprefix("jonquil_")] += rate
            for key, value in usage.items():
                rates[key].append(value)
            by_validator[index] = usage | {"steal": rates["machine steal cores"][-1]}
    print("per validator, median/90%/highest:", end="")
    print(
        *(
            f" {key} {format_spread(values)};"
            for key, values in sorted(rates.items())
            if median(values) >= 0.005 or "errors" in key
        ),
        sep="",
    )
    if "--verbose" in sys.argv:
        print(
            "counters per validator and second:",
            *(f"{key} {value / len(by_validator):.4g};" for key, value in sorted(counters.items()) if value),
        )
    return by_validator


def print_blocks(machines: list[dict[str, Any]], usages: dict[str, dict[str, float]]) -> None:
    regions, seconds = machines[0]["regions"], machines[0]["seconds"]
    blocks: dict[int, dict[str, list[Any]]] = defaultdict(dict)
    for machine in machines:
        for index, timelines in machine["timelines"].items():
            for height, row in timelines.items():
                if 5000 <= row[0] <= (seconds - 1) * 1000 and row[-1]:
                    blocks[int(height)][index] = row
    if not blocks:
        return
    headers = [next(iter(block.values())) for _, block in sorted(blocks.items())]
    print(
        f"{len(blocks)} blocks; failed rounds at (second, count):",
        [(row[0] / 1000, row[1]) for row in headers if row[1]][:40],
    )
    print("transactions per block:", format_spread([row[3] or 0 for row in headers], 0))
    print(
        "stage, when 50%/90%/all validators had finished; median of the blocks, and [p99 of the blocks]:",
        end="",
    )
    for column, stage in enumerate(STAGES, HEADER_LENGTH):
        rows = [
            values
            for block in blocks.values()
            if (values := [row[column] / 10 for row in block.values() if row[column]])
        ]
        if rows:
            cells = [[get_percentile(row, percent) for row in rows] for percent in (50, 90, 100)]
            print(
                f" {stage}",
                "/".join(f"{median(it):.0f}" for it in cells),
                "[" + "/".join(f"{get_percentile(it, 99):.0f}" for it in cells),
                end="];",
            )
    steps, delays, last_regions = defaultdict(list), defaultdict(list), Counter[str]()
    for block in blocks.values():
        ordered = sorted(block.items(), key=lambda item: item[1][-1])
        last_regions[regions[int(ordered[-1][0])]] += 1
        first_commits: dict[str, float] = {}
        for rank, (index, row) in enumerate(ordered):
            delays[index].append((row[-1] - first_commits.setdefault(regions[int(index)], row[-1])) / 10)
            times = [
                (stage, time)
                for stage, time in zip(STAGES, row[HEADER_LENGTH:], strict=True)
                if stage != "executed"
            ]
            if rank < len(ordered) * 0.9 and all(time for _, time in times):
                for (_, start), (stage, end) in zip([("", 0), *times], times, strict=False):
                    steps[stage].append((end - start) / 10)
    print(
        "\nmean step of the first 90%:", *(f"{stage} {mean(values):.1f};" for stage, values in steps.items())
    )
    indexes = [index for index in delays if index in usages]
    mean_delays = [mean(delays[index]) for index in indexes]
    print(
        "last commit by region:",
        dict(last_regions),
        "; mean delay behind the region's first:",
        format_spread(mean_delays, 1),
        end="; ",
    )
    for key in ("steal", "wait total", "run total"):
        values = [usages[index][key] for index in indexes]
        if len(set(values)) > 1 and len(set(mean_delays)) > 1:
            print(f"correlation with {key} {correlation(mean_delays, values):.2f}", end="; ")
    print()


def main() -> None:
    directory, name = Path(sys.argv[1]), sys.argv[2]
    results = [
        json.loads(lzma.decompress(path.read_bytes())) for path in directory.rglob(f"{name}.*.json.xz")
    ]
    machines = [result for result in results if "samples" in result]
    print(
        f"== {name}: {len(machines)} validator machines,",
        dict(Counter(f"{it['processor']} IFMA {it['has_ifma']}" for it in machines)),
    )
    for result in results:
        if "load" in result and not result["load"].startswith("exit code 0"):
            print("load:", result["load"][-500:])
        if len(samples := result.get("client_samples", [])) > 1:
            pairs = [(first, last, last["time"] - first["time"]) for first, last in pairwise(samples)]
            print("client, median/90%/highest:", end="")
            for key in ("busy_s", "steal_s"):
                print(
                    f" {key[:-2]} cores",
                    format_spread([(last[key] - first[key]) / elapsed for first, last, elapsed in pairs]),
                    end=";",
                )
            received_rates = [
                max(it[0] - first["devices"][name][0] for name, it in last["devices"].items())
                * 8e-6
                / elapsed
                for first, last, elapsed in pairs
            ]
            print(" in Mbit/s", format_spread(received_rates, 0))
        if "check" in result:
            print("check:", result["check"][-400:].replace("\n", " | "))
    print_requests(directory, name)
    if not machines:
        return
    limits = compute_latency_limits([REGIONS.index(region) for region in machines[0]["regions"]])
    print(f"limit of the latency, p50/p99: {get_percentile(limits, 50):.0f}/{get_percentile(limits, 99):.0f}")
    restart_times = [seconds for machine in machines for seconds in machine["restart_s"].values()]
    print("seconds until active:", format_spread([it["start_s"] for it in machines], 1), end="; ")
    print(
        f"after {len(restart_times)} restarts:",
        format_spread(restart_times, 1) if restart_times else "",
        end="; ",
    )
    print(
        "exit codes:", dict(Counter(code for machine in machines for code in machine["exit_codes"].values()))
    )
    print_blocks(machines, print_usage(machines))
    warnings = Counter(
        re.sub(r"jq1\w+|\d+", "N", line)[:170] for machine in machines for line in machine["warnings"]
    )
    for line, count in warnings.most_common(5):
        print(f"{count} times: {line}")


if __name__ == "__main__":
    main()
