"""Runs one of the two groups of test binaries that `cargo test --workspace` consists of."""

import argparse
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

CARGO_TEST = ["cargo", "test", "--workspace", "--locked"]
REAL_TIME_CRATES = ("api", "cli", "client", "dial", "follower", "network", "node", "rpc", "workload")
REAL_TIME_TARGETS = ("links", "scenarios")
SLOW_TARGETS = ("behaviors", "sessions")
"""These start first, because they determine the total time."""


class Suite(NamedTuple):
    name: str
    command: list[str]
    directory: Path

    def get_group(self) -> str:
        is_real_time = self.directory.name in REAL_TIME_CRATES or self.name in REAL_TIME_TARGETS
        return "real-time" if is_real_time else "deterministic"


def build_suites() -> list[Suite]:
    output = subprocess.check_output([*CARGO_TEST, "--no-run", "--message-format=json-render-diagnostics"])
    suites = [
        Suite(
            message["target"]["name"],
            [message["executable"], "--quiet"],
            Path(message["manifest_path"]).parent,
        )
        for message in map(json.loads, output.splitlines())
        if message.get("executable") and message["profile"]["test"]
    ]
    suites.sort(key=lambda suite: (suite.name not in SLOW_TARGETS, suite))
    return [*suites, Suite("documentation", [*CARGO_TEST, "--doc"], Path.cwd())]


def run_suite(suite: Suite) -> str:
    """Prints the output of a suite that passes, and returns that of one that fails."""
    result = subprocess.run(
        suite.command, cwd=suite.directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    title, output = f"{suite.directory.name}: {suite.name}", result.stdout.decode(errors="replace")
    print(f"{title}\n{'FAILED' if result.returncode else output}", flush=True)
    return f"FAILED {title}\n{output}" if result.returncode else ""


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("group", choices=["deterministic", "real-time"])
    parser.add_argument("--jobs", type=int, default=1, help="binaries that run at a time")
    parser.add_argument("--test-threads", help="tests of a binary that run at a time; default: one per core")
    arguments = parser.parse_args()
    if arguments.test_threads:
        os.environ["RUST_TEST_THREADS"] = arguments.test_threads
    suites = [suite for suite in build_suites() if suite.get_group() == arguments.group]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        # Failures come last, so that a truncated log has them.
        sys.exit("".join(executor.map(run_suite, suites)) or 0)
