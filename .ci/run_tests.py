"""Runs the tests of all languages as one queue, and prints the duration of each suite.

Run it with the Python of .venv, after `.ci/run` has built the programs. `taskset` limits its cores.
"""

import argparse
import sys
import time
from collections import defaultdict
from fnmatch import fnmatchcase

from job_queue import Result, run_jobs
from jobs import list_jobs

MIN_PRINTED_SECONDS = 10
MAX_PRINTED_CHARACTERS = 20_000


def print_suites(results: list[Result]) -> None:
    suites = defaultdict(list)
    for result in results:
        suites[result.job.suite].append(result)
    rows = [
        (sum(item.seconds * item.job.core_count for item in items), suite, items)
        for suite, items in suites.items()
    ]
    print(f"\n{'suite':32} {'jobs':>5} {'core-s':>7} {'CPU s':>7} {'longest s':>9}")
    for core_seconds, suite, items in sorted(rows, key=lambda row: -row[0]):
        cpu_seconds, longest = sum(item.cpu_seconds for item in items), max(item.seconds for item in items)
        print(f"{suite:32} {len(items):5} {core_seconds:7.0f} {cpu_seconds:7.0f} {longest:9.0f}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", default=["*"], help="such as 'rpc/*' or 'scripts follower-*'")
    parser.add_argument("--repeat", type=int, default=1, help="runs of each job")
    arguments = parser.parse_args()
    jobs = [
        job
        for job in list_jobs()
        if any(fnmatchcase(f"{job.suite} {job.name}", pattern) for pattern in arguments.patterns)
    ]
    if not jobs:
        parser.error(f"no job matches {arguments.patterns}")
    start_time, results = time.monotonic(), []
    for result in run_jobs(jobs * arguments.repeat):
        results.append(result)
        if result.exit_code or result.seconds >= MIN_PRINTED_SECONDS:
            print(
                f"[{time.monotonic() - start_time:4.0f} s] {'FAILED' if result.exit_code else 'passed'} "
                f"{result.job.suite} {result.job.name}: {result.seconds:.0f} s, "
                f"{result.cpu_seconds / result.seconds:.1f} of {result.job.core_count} cores",
                flush=True,
            )
    print_suites(results)
    # Failures come last, so that a truncated log has them.
    failures = [result for result in results if result.exit_code]
    for result in failures:
        print(f"\nFAILED {result.job.suite} {result.job.name}; its files are in {result.temporary_directory}")
        print(result.output[-MAX_PRINTED_CHARACTERS:])
    print(f"\n{len(results) - len(failures)} passed, {len(failures)} failed")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
