"""Checks the promises of docs/guarantees.md on real validator processes, through JSON-RPC only. Linux only.

Example: python checks/run_checks.py target/release/jonquil target/release/jonquil-chaos
"""

import argparse
import gc
import os
import shutil
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from cluster import Binaries, Cluster
from history import History
from mutations import run_mutations
from ports import reserve_port_range
from record import Record, read_record
from run import Run
from scenarios import SCENARIOS
from verdicts import list_checks

CORES_PER_JUDGE = 3
"""A judge uses one core. This bounds their memory."""
MAX_PRINTED_VIOLATIONS = 5
RECORD_FILE_NAME = "record.json.gz"


def record_scenario(binaries: Binaries, directory: Path, block_interval: str | None) -> Path:
    """Runs the scenario that has the name of `directory`, and returns the path of its record."""
    layout, schedule = SCENARIOS[directory.name]
    cluster = Cluster(binaries, directory, layout, reserve_port_range(), block_interval)
    run = Run(cluster)
    try:
        run.run_schedule(schedule)
        run.read_final_state()
    finally:
        cluster.stop_processes()
        run.clients.stop_threads()
    cluster.record.write_file(directory / RECORD_FILE_NAME)
    return directory / RECORD_FILE_NAME


def judge_record(name: str, record: Record) -> list[str]:
    """Prints the verdicts. Returns the first violation of each check, or the unreported mutations."""
    history = History(record)
    transaction_count = sum(len(ids) for _, ids in history.blocks.values())
    lines = [
        f"{name}: {len(record.calls)} calls, {len(history.blocks)} blocks, {transaction_count} transactions, "
        f"{len(history.confirmations)} confirmations, {len(history.balances)} balance reads, "
        f"{len(record.stalls)} stalls",
        *(f"    {item.description}" for item in record.expectations if item.is_met),
        *(f"  not checked: {omission}" for omission in record.omissions),
    ]
    failures: list[str] = []
    for check in list_checks(history):
        violations = list(check(history))
        failures += [f"{name}: {check.__name__}: {violation}" for violation in violations[:1]]
        lines.append(
            f"  {check.__name__}: {f'FAILED, {len(violations)} violations' if violations else 'passed'}"
        )
        lines += [f"    {violation}" for violation in violations[:MAX_PRINTED_VIOLATIONS]]
    if not failures:
        results = run_mutations(history)
        failures = [f"{name}: FAILED to report {item}" for item, is_found in results.items() if not is_found]
        lines += [f"  mutations: {sum(results.values())} of {len(results)} reported", *failures]
    print("\n".join(lines), flush=True)
    return failures


def judge_scenario(record_path: Path) -> list[str]:
    """Returns the failures. Without any, it deletes the homes of the nodes."""
    failures = judge_record(record_path.parent.name, read_record(record_path))
    if not failures:
        for home in record_path.parent.glob("*-*/"):
            shutil.rmtree(home)
    return failures


def disable_full_collections() -> None:
    """A full collection traverses the whole record, and pauses every client beyond its connect timeout."""
    gc.set_threshold(*gc.get_threshold()[:2], 10**9)


def create_pool(process_count: int) -> ProcessPoolExecutor:
    return ProcessPoolExecutor(process_count, initializer=disable_full_collections, max_tasks_per_child=1)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("jonquil", type=Path, nargs="?", help="path of the jonquil binary")
    parser.add_argument("chaos", type=Path, nargs="?", help="path of the jonquil-chaos binary")
    parser.add_argument("--scenario", choices=SCENARIOS, action="append", help="default: all")
    parser.add_argument("--jobs", type=int, default=len(SCENARIOS), help="scenarios that run at a time")
    parser.add_argument("--block-interval", help="default: that of `jonquil testnet`")
    parser.add_argument("--record", type=Path, help=f"start no process; judge this {RECORD_FILE_NAME} again")
    parser.add_argument("--record-only", action="store_true", help="leave the verdicts to --record")
    parser.add_argument("--list", action="store_true", help="only print each scenario and its node count")
    arguments = parser.parse_args()
    if arguments.list:
        for name, (layout, _) in SCENARIOS.items():
            print(name, layout.validator_count + layout.joining_count + layout.follower_count)
        return 0
    if arguments.record:
        disable_full_collections()
        return 1 if judge_record(str(arguments.record), read_record(arguments.record)) else 0
    if not all(path and path.is_file() for path in (arguments.jonquil, arguments.chaos)):
        parser.error("expected the paths of the jonquil and jonquil-chaos binaries")
    binaries = Binaries(arguments.jonquil.resolve(), arguments.chaos.resolve())
    output_directory = Path(tempfile.mkdtemp(prefix="jonquil-checks-"))
    with create_pool(arguments.jobs) as recorders:
        recordings = [
            recorders.submit(record_scenario, binaries, output_directory / name, arguments.block_interval)
            for name in dict.fromkeys(arguments.scenario or SCENARIOS)
        ]
    record_paths = [future.result() for future in recordings]
    if arguments.record_only:
        print(*record_paths, sep="\n")
        return 0
    # The scenarios have deadlines, so no judge runs beside them.
    with create_pool(max(len(os.sched_getaffinity(0)) // CORES_PER_JUDGE, 1)) as judges:
        verdicts = judges.map(judge_scenario, record_paths)
        failures = [failure for verdict in verdicts for failure in verdict]
    summary = f"{'FAILED' if failures else 'PASSED'}; the records and logs are in {output_directory}"
    print(*failures, summary, sep="\n")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
