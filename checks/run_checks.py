"""Checks the promises of docs/guarantees.md on real validator processes, through JSON-RPC only. Linux only.

Example: python checks/run_checks.py target/release/jonquil target/release/jonquil-chaos
"""

import argparse
import gc
import shutil
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from cluster import Binaries, Cluster
from history import History
from mutations import run_mutations
from ports import reserve_port_range
from record import Record, read_record
from run import Run
from scenarios import SCENARIOS
from verdicts import list_checks

MAX_PRINTED_VIOLATIONS = 5
RECORD_FILE_NAME = "record.json.gz"


def record_scenario(name: str, binaries: Binaries, directory: Path, block_interval: str) -> Record:
    layout, schedule = SCENARIOS[name]
    cluster = Cluster(binaries, directory, layout, reserve_port_range(), block_interval)
    run = Run(cluster)
    try:
        run.run_schedule(schedule)
        run.read_final_state()
    finally:
        cluster.stop_processes()
        run.clients.stop_threads()
    cluster.record.write_file(directory / RECORD_FILE_NAME)
    return cluster.record


def judge_record(name: str, record: Record) -> bool:
    """Prints the verdicts, and returns whether all checks passed and all mutations were reported."""
    history = History(record)
    transaction_count = sum(len(ids) for _, ids in history.blocks.values())
    lines = [
        f"{name}: {len(record.calls)} calls, {len(history.blocks)} blocks, {transaction_count} transactions, "
        f"{len(history.confirmations)} confirmations, {len(history.balances)} balance reads, "
        f"{len(record.stalls)} stalls",
        *(f"    {item.description}" for item in record.expectations if item.is_met),
        *(f"  not checked: {omission}" for omission in record.omissions),
    ]
    has_passed = True
    for check in list_checks(history):
        violations = list(check(history))
        has_passed &= not violations
        lines.append(
            f"  {check.__name__}: {f'FAILED, {len(violations)} violations' if violations else 'passed'}"
        )
        lines += [f"    {violation}" for violation in violations[:MAX_PRINTED_VIOLATIONS]]
    if has_passed:
        results = run_mutations(history)
        has_passed = all(results.values())
        lines.append(f"  mutations: {sum(results.values())} of {len(results)} reported")
        lines += [
            f"    FAILED to report {mutation}" for mutation, is_found in results.items() if not is_found
        ]
    print("\n".join(lines), flush=True)
    return has_passed


def run_scenario(name: str, binaries: Binaries, output_directory: Path, block_interval: str) -> bool:
    # A full collection traverses the whole record, and pauses every client beyond its connect timeout.
    gc.set_threshold(*gc.get_threshold()[:2], 10**9)
    directory = output_directory / name
    has_passed = judge_record(name, record_scenario(name, binaries, directory, block_interval))
    if has_passed:
        for home in directory.glob("*-*/"):
            shutil.rmtree(home)
    return has_passed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("jonquil", type=Path, nargs="?", help="path of the jonquil binary")
    parser.add_argument("chaos", type=Path, nargs="?", help="path of the jonquil-chaos binary")
    parser.add_argument("--scenario", choices=SCENARIOS, action="append", help="default: all")
    parser.add_argument("--jobs", type=int, default=len(SCENARIOS), help="scenarios that run at a time")
    parser.add_argument("--block-interval", default="80ms", help="default: %(default)s")
    parser.add_argument("--record", type=Path, help=f"start no process; judge this {RECORD_FILE_NAME} again")
    arguments = parser.parse_args()
    if arguments.record:
        return 0 if judge_record(str(arguments.record), read_record(arguments.record)) else 1
    if not all(path and path.is_file() for path in (arguments.jonquil, arguments.chaos)):
        parser.error("expected the paths of the jonquil and jonquil-chaos binaries")
    binaries = Binaries(arguments.jonquil.resolve(), arguments.chaos.resolve())
    output_directory = Path(tempfile.mkdtemp(prefix="jonquil-checks-"))
    with ProcessPoolExecutor(arguments.jobs) as executor:
        futures = [
            executor.submit(run_scenario, name, binaries, output_directory, arguments.block_interval)
            for name in dict.fromkeys(arguments.scenario or SCENARIOS)
        ]
        results = [future.result() for future in as_completed(futures)]
    print(f"{'PASSED' if all(results) else 'FAILED'}; the records and logs are in {output_directory}")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
