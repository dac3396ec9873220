"""One cluster with its recording clients, and the steps that all fault schedules share."""

import multiprocessing
import subprocess
import time
from collections.abc import Callable
from multiprocessing.connection import Connection as PipeEnd

from clients import Connection
from cluster import Cluster
from formats import Json
from record import Network, Record, Stall
from traders import Traders

LOAD_RATE = 2000
RECOVERY_TIMEOUT = 45.0
STALL_SECONDS = 6.0


class Run:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.clients = cluster, Traders(cluster)
        self.clients.start_threads()

    def get_honest_nodes(self) -> list[int]:
        excluded = self.cluster.retired_nodes.union(self.cluster.record.liars)
        return [node for node in self.cluster.processes if node not in excluded]

    def get_status(self, node: int) -> Json:
        call = self.clients.statuses.get(node)
        return (call and call.result) or {}

    def wait_until(
        self, description: str, condition: Callable[[], bool], timeout: float = RECOVERY_TIMEOUT
    ) -> None:
        started_at = time.monotonic()
        while not condition():
            if time.monotonic() > started_at + timeout:
                raise TimeoutError(f"{description}, within {timeout} s")
            time.sleep(0.1)
        self.cluster.record_expectation(f"{description}, after {time.monotonic() - started_at:.1f} s", True)

    def wait_for_progress(
        self, step: str, excluded: list[int] | None = None, chain_seconds: float = 3, block_count: int = 0
    ) -> None:
        """Waits until each running honest node outside `excluded` commits the blocks of `chain_seconds`.

        A validator must also have voted at the last of those heights. `chain_seconds` counts at the interval
        of the genesis, so pass `block_count` after a change of it.
        """
        nodes = [node for node in self.get_honest_nodes() if node not in (excluded or [])]
        height = self.clients.shown_height + (block_count or self.cluster.record.count_blocks(chain_seconds))

        def has_progressed(node: int) -> bool:
            status = self.get_status(node)
            member = "height" if node in self.cluster.followers else "lastVoteHeight"
            return bool(status.get("phase") == "active" and min(status["height"], status[member]) >= height)

        self.wait_until(f"{step}: all are at height {height}", lambda: all(map(has_progressed, nodes)))

    def start_traffic(self, rate: int = LOAD_RATE, nodes: list[int] | None = None) -> None:
        self.wait_for_progress("start", chain_seconds=0.6)
        self.clients.fund_accounts([0])
        self.cluster.start_load(rate, nodes)
        self.wait_for_progress("load")

    def hold_stall(self, paused: list[int] | None = None) -> None:
        started_at = time.monotonic()
        time.sleep(STALL_SECONDS)
        nodes = [
            node
            for node in self.cluster.processes
            if node not in [*self.cluster.record.liars, *(paused or [])]
        ]
        self.cluster.record.stalls.append(Stall(started_at, time.monotonic(), nodes))

    def restart_nodes(self, nodes: list[int], *chaos_options: str) -> None:
        self.cluster.kill_nodes(nodes)
        self.cluster.start_nodes(nodes, *chaos_options)

    def expect_counter(self, node: int, counter: str) -> None:
        value = self.get_status(node).get("counters", {}).get(counter, 0)
        self.cluster.record_expectation(f"node {node} has a positive {counter}: {value}", value > 0)

    def expect_restore(self, node: int) -> None:
        """A snapshot is a checkpoint, so its height is a multiple of `checkpoint_interval`."""
        self.expect_counter(node, "restored_snapshots")
        height = self.clients.shown_height
        self.cluster.record.restores.append((node, height - height % self.cluster.checkpoint_interval))

    def wait_for_repair(self, node: int) -> None:
        """Reads every block of `node` in full until none fails. The bodies are too large for the record."""
        connection = Connection(Network(self.cluster.endpoints, Record(genesis=None)), node)
        heights = list(range(1, self.clients.shown_height + 1))

        def has_all_blocks() -> bool:
            while heights and connection.call_method("getBlock", height=heights[-1], detail="full").result:
                heights.pop()
                connection.record.calls.clear()
            return not heights

        self.wait_until(f"node {node} serves all {len(heights)} blocks", has_all_blocks)

    def run_schedule(self, schedule: Callable[["Run"], None]) -> None:
        """A timeout or a failed command ends the schedule, and is recorded as a violation."""
        try:
            schedule(self)
            self.cluster.stop_load()
            self.wait_for_progress("end", chain_seconds=1)
        except (TimeoutError, subprocess.SubprocessError) as error:
            self.cluster.record_expectation(str(error), False)

    def send_final_reads(self, node: int, pipe: PipeEnd) -> None:
        """Runs in a child process, and sends what the final reads of `node` add to the record."""
        record = self.cluster.record
        call_count, expectation_count = len(record.calls), len(record.expectations)
        self.clients.read_final_state(node, self.clients.shown_height)
        pipe.send(
            (record.calls[call_count:], record.expectations[expectation_count:], self.clients.shown_height)
        )

    def read_final_state(self) -> None:
        """Reads each node in its own process, because one interpreter is slower than the nodes' replays."""
        record, context, pipes = self.cluster.record, multiprocessing.get_context("fork"), []
        self.clients.stop_threads()
        self.clients.archive_shown_blocks()
        record.healed_at = time.monotonic()
        for node in self.get_honest_nodes():
            receiver, sender = context.Pipe(duplex=False)
            with sender:
                context.Process(target=self.send_final_reads, args=(node, sender), daemon=True).start()
            pipes.append(receiver)
        for calls, expectations, height in [pipe.recv() for pipe in pipes]:
            record.calls += calls
            record.expectations += expectations
            self.clients.observe_height(height)
        self.clients.archive_shown_blocks()
