"""Lists every test as a job, with the cores that it needs. `.ci/run` builds the programs first."""

import json
import os
import subprocess
import sys
from collections.abc import Iterator
from fnmatch import fnmatchcase
from pathlib import Path

from job_queue import Job

ROOT = Path(__file__).resolve().parent.parent
JONQUIL, CHAOS = (str(ROOT / "target/debug" / name) for name in ("jonquil", "jonquil-chaos"))
CARGO_TEST = ("cargo", "test", "--workspace", "--locked")

RUST_CORE_COUNTS = {
    "chaos/links *": 4,
    "chaos/prediction *fivefold_overload*": 4,
    "chaos/scenarios *": 4,
    "cli/*": 3,
    "indexer/postgres *": 4,
    "node/cluster *": 3,
    "workload/*": 3,
    **dict.fromkeys(("api/*", "dial/*", "follower/*", "network/*", "node/*", "rpc/*"), 2),
    # These split their work by the number of cores.
    **dict.fromkeys(("state/*", "workers/*"), 2),
}
"""By suite and test; the first match counts. Other tests run on virtual time or none, on one core."""
DISK_SUITES = ("archive/*", "cli/data_directory", "node/home", "storage/*")
"""They test the behaviour of a file system."""
IGNORED_SUITES = ("*/postgres", *(() if os.environ.get("SKIP_LINK_TESTS") else ("chaos/links",)))
"""Their tests have `#[ignore]` only because they need what `.ci/run` installs."""
SLOW_SUITES = ("black-box", "chaos/*", "engine/sync", "exchange/reference_model", "gossip/gossip")
"""They start first, so that the run does not end with one long job."""


def matches_any(suite: str, patterns: tuple[str, ...]) -> bool:
    return any(fnmatchcase(suite, pattern) for pattern in patterns)


def list_test_names(executable: str, *options: str) -> list[str]:
    output = subprocess.check_output([executable, "--list", "--format=terse", *options], text=True)
    return [line.removesuffix(": test") for line in output.splitlines()]


def list_rust_jobs() -> Iterator[Job]:
    """Yields the tests of `cargo test --workspace`, each as its own process."""
    output = subprocess.check_output([*CARGO_TEST, "--no-run", "--quiet", "--message-format=json"], cwd=ROOT)
    for message in map(json.loads, output.splitlines()):
        if not (message.get("executable") and message["profile"]["test"]):
            continue
        executable, directory = message["executable"], Path(message["manifest_path"]).parent
        target = message["target"]
        suite = f"{directory.name}/{target['name'] if target['kind'] == ['test'] else 'unit'}"
        omitted_names = [] if matches_any(suite, IGNORED_SUITES) else list_test_names(executable, "--ignored")
        for name in list_test_names(executable):
            if name not in omitted_names:
                command = [executable, "--exact", name, "--include-ignored"]
                counts = (
                    count for key, count in RUST_CORE_COUNTS.items() if fnmatchcase(f"{suite} {name}", key)
                )
                core_count = next(counts, 1)
                yield Job(
                    suite, name, command, core_count, directory, needs_disk=matches_any(suite, DISK_SUITES)
                )
    yield Job("rust/documentation", "all", [*CARGO_TEST, "--offline", "--doc"], 2, ROOT)


def list_python_jobs() -> Iterator[Job]:
    environment = {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    for path in sorted(ROOT.glob("python/tests/test_*.py")):
        command = [sys.executable, "-m", "pytest", "-p", "no:cacheprovider", str(path)]
        yield Job("python", path.name, command, 4, ROOT, environment)


def list_typescript_jobs() -> Iterator[Job]:
    directory, environment = ROOT / "typescript", {"JONQUIL_BINARY": JONQUIL}
    for path in sorted(directory.glob("test/nodes/*.test.js")):
        command = ["node_modules/.bin/vitest", "run", str(path)]
        is_package_test = path.name == "package.test.js"
        yield Job("typescript", path.name, command, 4, directory, environment, needs_registry=is_package_test)


def list_script_jobs() -> Iterator[Job]:
    runner = [sys.executable, "checks/run_known_issues.py"]
    for name in subprocess.check_output([*runner, "--ci", "--list"], cwd=ROOT, text=True).split():
        yield Job("scripts", name, [*runner, name], 3, ROOT, {"JONQUIL_BINARY": JONQUIL})
    yield Job("upgrade", "fixture", [sys.executable, "checks/check_upgrade_fixture.py", JONQUIL], 4, ROOT)


def list_black_box_jobs() -> Iterator[Job]:
    """A judge needs one core, and half of the time."""
    runner = [sys.executable, "checks/run_checks.py"]
    for line in subprocess.check_output([*runner, "--list"], cwd=ROOT, text=True).splitlines():
        name, node_count = line.split()
        judge_command = ["sh", "-c", '"$@" --record "$TMPDIR"/*/*/record.json.gz', "sh", *runner]
        judge = Job("black-box/verdicts", name, judge_command, 1, ROOT)
        command = [*runner, JONQUIL, CHAOS, "--scenario", name, "--record-only"]
        yield Job("black-box", name, command, 6 if int(node_count) > 5 else 5, ROOT, successor=judge)


def list_jobs() -> list[Job]:
    """Wide jobs precede narrow ones, which then fill the remaining cores."""
    jobs = [
        *list_black_box_jobs(),
        *list_typescript_jobs(),
        *list_python_jobs(),
        *list_script_jobs(),
        *list_rust_jobs(),
    ]
    return sorted(jobs, key=lambda job: (not matches_any(job.suite, SLOW_SUITES), -job.core_count))
