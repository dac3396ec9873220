"""The fault schedules. Each runs on its own cluster, under load, while the clients record."""

import shutil
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from change_scenario import run_changes, run_parameter_changes
from clients import Connection
from cluster import Layout
from market_scenario import run_markets
from replacement_scenario import run_replacements
from run import LOAD_RATE, Run


def run_outages(run: Run) -> None:
    """10 validators, so f is 3."""
    cluster = run.cluster
    cluster.start_nodes(cluster.nodes)
    run.start_traffic()
    cluster.kill_nodes([0, 4, 8])
    run.wait_for_progress("3 killed")
    cluster.kill_nodes([1])
    run.hold_stall()
    cluster.start_nodes([0])
    run.wait_for_progress("4 killed, and 1 restarted")
    cluster.start_nodes([1, 4, 8])
    run.wait_for_progress("all restarted")
    for is_inverted in (True, False, False):
        cluster.configure_account_index(is_inverted)
        run.restart_nodes(cluster.nodes)
        run.wait_for_progress("all killed at once")
    cluster.send_signal([2, 5, 9], signal.SIGSTOP)
    run.wait_for_progress("3 paused", excluded=[2, 5, 9])
    cluster.send_signal([6], signal.SIGSTOP)
    run.hold_stall(paused=[2, 5, 6, 9])
    cluster.send_signal([2, 5, 6, 9], signal.SIGCONT)
    run.wait_for_progress("4 resumed")
    run.restart_nodes([0, 1, 2, 3], "--fault=isolation", "--wait-for-signal")
    run.wait_for_progress("before the isolation", chain_seconds=1)
    cluster.send_signal([0, 1, 2], signal.SIGUSR1)
    run.wait_for_progress("3 isolated", excluded=[0, 1, 2], chain_seconds=5)
    cluster.send_signal([3], signal.SIGUSR1)
    run.hold_stall()
    cluster.send_signal([0, 1, 2, 3], signal.SIGUSR2)
    run.wait_for_progress("4 reconnected")
    half = [0, 2, 4, 6, 8]
    run.restart_nodes(half, "--fault=isolation", "--peers=1,3,5,7,9", "--wait-for-signal")
    run.wait_for_progress("before the partition", chain_seconds=1)
    cluster.send_signal(half, signal.SIGUSR1)
    run.hold_stall()
    cluster.send_signal(half, signal.SIGUSR2)
    run.wait_for_progress("two halves reconnected")


def run_disks(run: Run) -> None:
    """7 validators, so f is 2."""
    cluster = run.cluster
    cluster.configure_storage(checkpoint_seconds=6.4)
    cluster.start_nodes(cluster.nodes)
    run.start_traffic()
    cluster.save_disk(0, is_volume_snapshot=True)
    cluster.save_disk(6, is_volume_snapshot=True)
    run.wait_for_progress("disks copied", chain_seconds=8)
    cluster.kill_nodes([0, 3])
    cluster.restore_saved_disk(0)
    cluster.erase_disk(3)
    cluster.start_nodes([0, 3])
    run.wait_for_progress("an old and an empty disk")
    run.expect_counter(0, "rollbacks_detected")
    cluster.kill_nodes([1, 4])
    for pattern in ["votes.log", "blocks/*", "checkpoints/*"]:
        cluster.corrupt_files(1, pattern)
    cluster.start_nodes([1, 4])
    run.wait_for_progress("corrupted logs")
    cluster.exhaust_disk(2)
    cluster.exhaust_disk(5)
    run.wait_for_progress("2 disks full")
    cluster.exhaust_disk(6)
    run.hold_stall()
    cluster.start_nodes([2, 5, 6])
    run.wait_for_progress("3 disks with free space again")
    cluster.kill_nodes(cluster.nodes)
    cluster.restore_saved_disk(6)
    cluster.erase_disk(2)
    shutil.rmtree(cluster.get_data_directory(5) / "index")
    cluster.start_nodes(cluster.nodes)
    run.wait_for_progress("all killed; an old disk, an empty disk and a deleted index")
    cluster.kill_nodes([0, 3])
    cluster.corrupt_files(0, "blocks/*.log")
    cluster.corrupt_first_receipts(3)
    cluster.start_nodes([0, 3])
    run.wait_for_progress("corrupted segments and receipts, with intact checkpoints")
    with ThreadPoolExecutor() as executor:
        list(executor.map(run.wait_for_repair, [0, 1, 3]))


def run_index(run: Run) -> None:
    """The transaction index writes its first file after 200,000 transactions."""
    cluster = run.cluster
    cluster.start_nodes(cluster.nodes)
    run.start_traffic(rate=5000)
    directory = cluster.get_data_directory(1)
    run.wait_until("node 1 has an index run", lambda: any(directory.glob("index/*/manifest")), timeout=300)
    cluster.kill_nodes([1, 2])
    cluster.corrupt_files(1, "index/**/*")
    for pattern in ["votes.log", "blocks/*"]:
        cluster.corrupt_files(2, pattern)
    cluster.start_nodes([1, 2])
    run.wait_for_progress("a corrupted index, and corrupted logs on another node")
    run.wait_for_repair(2)


def run_liars(run: Run) -> None:
    """10 validators, of which 3 lie."""
    cluster = run.cluster
    liars = cluster.record.liars = [1, 5, 8]
    accomplices = "--accomplices=1,5,8"
    # A quarantine would disconnect the liars at their first behavior, and the others would test nothing.
    cluster.configure_nodes(cluster.nodes, "engine.consensus", quarantine_duration="0s")
    cluster.start_nodes(node for node in cluster.nodes if node not in liars)
    cluster.start_nodes(liars, "--behavior=equivocation", accomplices)
    run.start_traffic()
    run.wait_for_progress("equivocation", chain_seconds=6)

    def read_evidence() -> set[tuple[int, str]]:
        calls = [Connection(cluster, node).call_method("getEvidence") for node in run.get_honest_nodes()]
        return {(call.node, item["votes"]) for call in calls for item in call.result or []}

    evidence = read_evidence()
    run.restart_nodes(run.get_honest_nodes())
    run.wait_for_progress("all honest validators killed")
    is_stored = bool(evidence) and evidence <= read_evidence()
    cluster.record_expectation(f"{len(evidence)} pairs of conflicting votes survive a restart", is_stored)
    for behavior in [
        "split-brain",
        "hidden-commit",
        "wrong-result",
        "replayed-nonce",
        "false-refusal",
        "mixed",
    ]:
        run.restart_nodes(liars, f"--behavior={behavior}", accomplices)
        run.wait_for_progress(behavior, chain_seconds=7)
    run.restart_nodes(liars, "--behavior=forged-sync", accomplices)
    run.wait_for_progress("before the empty disk", chain_seconds=2)
    cluster.kill_nodes([3])
    cluster.erase_disk(3)
    cluster.start_nodes([3])
    run.wait_for_progress("an empty disk among forged-sync")
    run.expect_counter(1, "faults_injected")
    run.restart_nodes(liars, "--behavior=withheld-votes", accomplices)
    run.wait_for_progress("withheld-votes")
    cluster.kill_nodes([0])
    run.hold_stall()
    cluster.start_nodes([0])
    run.wait_for_progress("3 withhold votes, and the killed validator is back")
    cluster.configure_nodes(cluster.nodes, "engine.consensus", quarantine_duration=None)
    run.restart_nodes(run.get_honest_nodes())
    run.restart_nodes(liars, "--behavior=equivocation", accomplices)
    run.wait_for_progress("equivocation, with the quarantine", chain_seconds=6)
    run.expect_counter(0, "quarantined_peers")


def run_retention(run: Run) -> None:
    """7 validators. A node keeps 120 s of blocks, so the early heavy load is deleted near the end."""
    cluster = run.cluster
    cluster.configure_storage(checkpoint_seconds=3.2, segment_bytes=1 << 20, retained_blocks=10)
    cluster.record.has_retention = True
    cluster.start_nodes(cluster.nodes)
    run.start_traffic(2 * LOAD_RATE)
    cluster.save_disk(2)
    # Node 6 accepts this transfer and never sees the block that includes it.
    run.clients.submit_transfer([0, 6])
    cluster.send_signal([6], signal.SIGSTOP)
    last_height = run.clients.shown_height
    run.wait_for_progress("heavy load", excluded=[6], chain_seconds=8)
    cluster.start_load(LOAD_RATE // 2)
    sizes = [0]

    def has_freed_disk() -> bool:
        sizes.append(cluster.measure_block_log_bytes(0))
        earliest_heights = [run.get_status(node).get("earliestHeight", 0) for node in range(6)]
        return sizes[-1] < max(sizes) - (2 << 20) and min(earliest_heights) > last_height + 5

    run.wait_until("retention deletes blocks and frees 2 MiB under load", has_freed_disk, timeout=150)
    error = Connection(cluster, 0).call_method("getBlock", height=1).error
    description = f"the block log shrank from {max(sizes)} to {sizes[-1]} bytes, and height 1 gets {error}"
    cluster.record_expectation(description, error == "HistoryPruned")
    cluster.kill_nodes([3])
    cluster.erase_disk(3)
    cluster.start_nodes([3])
    cluster.send_signal([6], signal.SIGCONT)
    run.wait_for_progress("an empty disk and a long pause among pruned peers", chain_seconds=2)
    cluster.kill_nodes([2])
    cluster.restore_saved_disk(2)
    cluster.start_nodes([2])
    run.wait_for_progress("an old disk among pruned peers", chain_seconds=2)
    for node in [2, 3, 6]:
        run.expect_restore(node)
    cluster.kill_nodes([0, 1])
    run.wait_for_progress("the quorum needs all restored validators")
    # Node 6 keeps running, so the final reads test what it remembers from before its pause.
    run.restart_nodes([2, 3, 4, 5])
    cluster.start_nodes([0, 1])
    run.wait_for_progress("6 restarted from pruned disks", chain_seconds=2)


def run_followers(run: Run) -> None:
    """4 validators. The load goes through 3 followers, of which the last follows only the other two."""
    cluster = run.cluster
    validators, followers = [0, 1, 2, 3], cluster.followers
    feeds = [f"{host}:{rpc_port - 1}" for host, rpc_port in cluster.endpoints[4:6]]
    cluster.configure_nodes([6], "follower", upstreams=feeds)
    cluster.configure_storage(checkpoint_seconds=6.4)
    cluster.configure_nodes([5], "engine.sync", snapshot_threshold=2 * cluster.checkpoint_interval)
    cluster.start_nodes(cluster.nodes)
    run.start_traffic(nodes=followers)
    cluster.save_disk(4)
    for node in [0, 2, 4]:
        cluster.kill_nodes([node])
        run.wait_for_progress(f"upstream {node} killed")
        cluster.start_nodes([node])
        run.wait_for_progress(f"upstream {node} restarted")
    for node in [0, 5]:
        cluster.send_signal([node], signal.SIGSTOP)
        run.wait_for_progress(f"upstream {node} paused", excluded=[node], chain_seconds=6)
        cluster.send_signal([node], signal.SIGCONT)
    run.restart_nodes(followers)
    run.wait_for_progress("all followers killed")
    cluster.kill_nodes([4, 5])
    cluster.restore_saved_disk(4)
    cluster.erase_disk(5)
    cluster.start_nodes([4, 5])
    run.wait_for_progress("followers with an old and an empty disk")
    run.expect_restore(5)
    cluster.kill_nodes([1, 3])
    run.hold_stall()
    cluster.kill_nodes([0, 2])
    run.hold_stall()
    cluster.start_nodes(validators)
    run.wait_for_progress("all validators killed")
    run.restart_nodes(cluster.nodes)
    run.wait_for_progress("all nodes killed")
    run_upgrade(run)


def run_upgrade(run: Run) -> None:
    cluster, halt_height = run.cluster, run.clients.shown_height + run.cluster.record.count_blocks(8)
    cluster.configure_nodes(cluster.nodes, "engine", halt_height=halt_height)
    run.restart_nodes(cluster.nodes)
    run.wait_until(
        f"all reach the halt height {halt_height}",
        lambda: all(run.get_status(node).get("height", 0) >= halt_height for node in cluster.nodes),
    )
    run.hold_stall()
    height = run.clients.shown_height
    cluster.record_expectation(f"the halted chain is at height {height}", height == halt_height)
    cluster.configure_nodes(cluster.nodes, "engine", halt_height=None)
    for node in cluster.nodes:
        run.restart_nodes([node])
        time.sleep(0.5)
    run.wait_for_progress("the halt height removed")


def run_recovery(run: Run) -> None:
    """7 validators, of which more than f lose their disks. The runbook's offline commands repair them."""
    cluster, lost_nodes = run.cluster, [1, 3, 5, 6]
    cluster.configure_storage(checkpoint_seconds=6.4)
    cluster.start_nodes(cluster.nodes)
    run.start_traffic()
    for has_stall in (True, False, False):
        cluster.kill_nodes(cluster.nodes)
        for node in lost_nodes:
            cluster.erase_disk(node)
        if has_stall:
            cluster.start_nodes(cluster.nodes)
            run.hold_stall()
            cluster.kill_nodes(cluster.nodes)
        cluster.rebuild_vote_logs(lost_nodes)
        cluster.start_nodes(cluster.nodes)
        run.wait_for_progress("4 vote logs rebuilt", chain_seconds=6)
    cluster.kill_nodes([2])
    cluster.corrupt_first_receipts(2)
    block_directory = cluster.get_data_directory(2) / "blocks"
    earlier_indexes = set(block_directory.glob("9*.index"))
    cluster.start_nodes([2])
    run.wait_until(
        "node 2 seals a backfilled segment", lambda: set(block_directory.glob("9*.index")) > earlier_indexes
    )
    run.wait_for_progress("a damaged block fetched again")


SCENARIOS: dict[str, tuple[Layout, Callable[[Run], None]]] = {
    "outages": (Layout(10), run_outages),
    "disks": (Layout(7), run_disks),
    "index": (Layout(4), run_index),
    "liars": (Layout(10), run_liars),
    "retention": (Layout(7), run_retention),
    "followers": (Layout(4, follower_count=3), run_followers),
    "changes": (Layout(4, joining_count=4), run_changes),
    "recovery": (Layout(7), run_recovery),
    "replacements": (Layout(4), run_replacements),
    "parameters": (Layout(4, follower_count=1), run_parameter_changes),
    "markets": (Layout(4, follower_count=1), run_markets),
}
