"""The fault schedule in which more than f validators lose their disks: in turn, and then at once."""

from contextlib import closing
from http.client import HTTPConnection, HTTPException

from run import Run


def is_ready(address: tuple[str, int]) -> bool:
    with closing(HTTPConnection(*address, timeout=2)) as connection:
        try:
            connection.request("GET", "/readyz")
            return connection.getresponse().status == 200
        except (OSError, HTTPException):
            return False


def run_replacements(run: Run) -> None:
    """4 validators. The record excuses no pruned height, so each must finally serve the whole history."""
    cluster = run.cluster
    addresses = [(host, rpc_port + 2 * len(cluster.nodes)) for host, rpc_port in cluster.endpoints]
    for node, (host, port) in enumerate(addresses):
        cluster.configure_nodes([node], "monitoring", listen_address=f"{host}:{port}")
    cluster.configure_storage(checkpoint_seconds=3.2)
    cluster.configure_nodes(cluster.nodes, "engine.sync", snapshot_threshold=2 * cluster.checkpoint_interval)
    cluster.start_nodes(cluster.nodes)
    run.start_traffic()
    run.wait_for_progress("before the first empty disk", chain_seconds=8)
    for node in cluster.nodes:
        cluster.kill_nodes([node])
        cluster.erase_disk(node)
        cluster.start_nodes([node])
        run.wait_until(f"disk {node} replaced: all are ready", lambda: all(map(is_ready, addresses)))
    run.wait_for_progress("every disk replaced")
    for node in cluster.nodes:
        run.expect_counter(node, "restored_snapshots")
    restore_file_copies(run)


def restore_file_copies(run: Run) -> None:
    """Nodes 0, 1 and 3 are a quorum that lacks the newest blocks. It must stall instead of forking."""
    cluster, restored_nodes = run.cluster, [0, 1]
    for node in restored_nodes:
        cluster.save_disk(node)
    cluster.kill_nodes([3])
    run.wait_for_progress("2 disks copied, and 1 validator killed")
    cluster.kill_nodes([0, 1, 2])
    for node in restored_nodes:
        cluster.restore_saved_disk(node)
    cluster.start_nodes([0, 1, 3])
    run.hold_stall()
    cluster.kill_nodes([0, 1, 3])
    cluster.rebuild_vote_logs(restored_nodes)
    cluster.start_nodes(cluster.nodes)
    run.wait_for_progress("2 vote logs rebuilt", chain_seconds=10)
