"""`cargo test --workspace`, with several test binaries at a time. The argument is their number."""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

CARGO_TEST = ["cargo", "test", "--workspace", "--locked"]
SLOW_TARGETS = ("behaviors", "scenarios")
"""These start first, because they determine the total time."""


class Suite(NamedTuple):
    name: str
    command: list[str]
    directory: Path


def build_suites() -> list[Suite]:
    output = subprocess.check_output([*CARGO_TEST, "--no-run", "--message-format=json-render-diagnostics"])
    suites = [
        Suite(message["target"]["name"], [message["executable"]], Path(message["manifest_path"]).parent)
        for message in map(json.loads, output.splitlines())
        if message.get("executable") and message["profile"]["test"]
    ]
    suites.sort(key=lambda suite: (suite.name not in SLOW_TARGETS, suite))
    return [*suites, Suite("documentation", [*CARGO_TEST, "--doc"], Path.cwd())]


def run_suite(suite: Suite) -> bool:
    result = subprocess.run(
        suite.command, cwd=suite.directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    print(f"{suite.directory.name}: {suite.name}\n{result.stdout.decode(errors='replace')}", flush=True)
    return result.returncode == 0


if __name__ == "__main__":
    suites = build_suites()
    with ThreadPoolExecutor(int(sys.argv[1])) as executor:
        results = zip(suites, executor.map(run_suite, suites), strict=True)
        failures = [
            f"{suite.directory.name}: {suite.name}" for suite, has_passed in results if not has_passed
        ]
    if failures:
        sys.exit(f"FAILED: {failures}")
