"""Checks the promises of docs/guarantees.md on a running test network (seed 0) that it does not control.

Start the load and the faults separately. Keep the other nodes running for 45 s after the duration.

Example: python checks/check_network.py --genesis net/genesis.json --endpoints a:7001,b:7001,c:7001,d:7001
    --faulty 3 --duration 120
"""

import argparse
import json
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import pairwise
from pathlib import Path

from clients import Connection
from record import Call, Network, Record
from run_checks import judge_record
from subscribers import Subscribers

ROUNDS_PER_SECOND = 25
"""Of all clients together. A round is seven calls."""
FINAL_SAMPLE_SIZE = 12
ARCHIVE_TIMEOUT = 2.0
START_TIMEOUT = 30.0
CATCH_UP_TIMEOUT = 10.0
MAX_COMMIT_GAP = 30.0
FUNDING_NODE_COUNT = 2


def parse_indexes(text: str) -> list[int]:
    return [int(item) for item in text.split(",") if item]


def parse_endpoints(text: str) -> list[tuple[str, int]]:
    return [(host, int(port)) for host, _, port in (item.rpartition(":") for item in text.split(","))]


def wait_for_status(
    network: Network, node: int, condition: Callable[[Call], bool], timeout: float
) -> Call | None:
    connection, deadline = Connection(network, node), time.monotonic() + timeout
    while time.monotonic() < deadline:
        if (call := connection.call_method("getStatus")).result and condition(call):
            return call
        time.sleep(0.2)
    return None


def infer_starts(network: Network) -> None:
    """A node whose `startedAt` differs in two answers started between them."""
    previous_calls: dict[int, Call] = {}
    for call in network.record.calls:
        if call.method == "getStatus" and call.result:
            previous = previous_calls.get(call.node, call)
            if previous.result["startedAt"] != call.result["startedAt"]:
                network.record.starts.append((call.node, previous.sent_at, call.received_at))
            previous_calls[call.node] = call


def expect_progress(network: Network, correct_nodes: list[int], ended_at: float) -> None:
    record = network.record
    blocks = [call.result for call in record.calls if call.method == "getBlock" and call.result]
    block_times = sorted({block["time"] / 1e6 for block in blocks})
    gap = max((end - start for start, end in pairwise([*block_times, ended_at])), default=float("inf"))
    description = f"the longest time between blocks is {gap:.1f} s, of at most {MAX_COMMIT_GAP} s"
    network.record_expectation(description, gap <= MAX_COMMIT_GAP)
    restarted_nodes = {node for node, _, _ in record.starts}
    description = f"only faulty nodes restart; restarts were seen on {sorted(restarted_nodes)}"
    network.record_expectation(description, restarted_nodes.isdisjoint(correct_nodes))


def record_network(network: Network, correct_nodes: list[int], ends_at: float) -> None:
    """`ends_at` is in Unix seconds."""
    status = wait_for_status(
        network, correct_nodes[0], lambda call: call.result["phase"] == "active", START_TIMEOUT
    )
    if status is None:
        network.record_expectation(f"node {correct_nodes[0]} is active within {START_TIMEOUT} s", False)
        return
    network.record.first_height = max(status.result["height"], 1)
    clients = Subscribers(network, max(0.2, len(network.nodes) / ROUNDS_PER_SECOND), ARCHIVE_TIMEOUT)
    clients.start_threads()
    try:
        clients.fund_accounts(correct_nodes[:FUNDING_NODE_COUNT])
        time.sleep(max(0, ends_at - time.time()))
    finally:
        clients.stop_threads()
    clients.archive_shown_blocks()
    height, network.record.healed_at = clients.shown_height, time.monotonic()
    wait_for_height = partial(
        wait_for_status, condition=lambda call: call.result["height"] >= height, timeout=CATCH_UP_TIMEOUT
    )

    def read_final_state(node: int) -> None:
        if wait_for_height(network, node):
            clients.read_final_state(node, height, FINAL_SAMPLE_SIZE)
        else:
            network.record_expectation(f"node {node} reaches height {height} in {CATCH_UP_TIMEOUT} s", False)

    with ThreadPoolExecutor(len(correct_nodes)) as executor:
        list(executor.map(read_final_state, correct_nodes))
    clients.archive_shown_blocks()
    infer_starts(network)
    expect_progress(network, correct_nodes, ends_at)


def list_omissions(record: Record) -> list[str]:
    return [
        "the bodies, receipts and balances of the load; only the IDs of its transactions are read",
        f"at the end, more than {FINAL_SAMPLE_SIZE} blocks and transactions per node, and any faulty node",
        f"the statuses and restarts of the {len(record.liars)} liars, and blocks below {record.first_height}",
        "refusals during a stall, all streams but `subscribeAccount`, batches, trade keys and set changes",
    ]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--genesis", type=Path, required=True, help="needs 10,000 or more accounts")
    parser.add_argument(
        "--endpoints", type=parse_endpoints, required=True, help="HOST:PORT,... in the order of the genesis"
    )
    parser.add_argument("--faulty", type=parse_indexes, default=[], help="INDEX,... of nodes with any fault")
    parser.add_argument("--liars", type=parse_indexes, help="those of --faulty that may lie; default: all")
    parser.add_argument("--start-at", type=float, default=time.time(), help="Unix seconds; default: now")
    parser.add_argument("--duration", type=float, required=True, help="seconds")
    parser.add_argument("--output", type=Path, help="write the record here, for run_checks.py --record")
    arguments = parser.parse_args()
    liars = arguments.faulty if arguments.liars is None else arguments.liars
    network = Network(arguments.endpoints, Record(json.loads(arguments.genesis.read_bytes()), liars))
    if not set(liars) <= set(arguments.faulty) < set(network.nodes):
        parser.error(
            "--liars must be a subset of --faulty, and --faulty a proper subset of the endpoint indexes"
        )
    time.sleep(max(0, arguments.start_at - time.time()))
    correct_nodes = [node for node in network.nodes if node not in arguments.faulty]
    record_network(network, correct_nodes, arguments.start_at + arguments.duration)
    network.record.omissions = list_omissions(network.record)
    if arguments.output:
        network.record.write_file(arguments.output)
    has_passed = not judge_record("network", network.record)
    print("PASSED" if has_passed else "FAILED", flush=True)
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
