"""Injects one fault at a time, and heals it. At most `f` validators are Byzantine or have lost data."""

import random
import signal
import time
from collections.abc import Callable, Iterable

from . import disk_faults, procedures
from .cluster import FULL_HISTORY_VALIDATOR, Cluster

FAULT_WEIGHTS = {
    **dict.fromkeys(["flap_clients"], 4.0),
    **dict.fromkeys(
        ["kill", "pause", "isolate", "damage_stopped", "change_parameters", "change_behavior"], 3
    ),
    **dict.fromkeys(["terminate", "one_way", "packet_loss", "flap_links", "erase_disk", "damage_running"], 2),
    **dict.fromkeys(["step_clock", "replace_validator", "resize_set"], 2),
    **dict.fromkeys(["long_outage", "stall", "rotate_key", "restore_backup"], 1.5),
    **dict.fromkeys(["block_udp", "delete_index", "crash_loop", "move_validator", "upgrade_chain"], 1),
    "kill_all": 0.7,
}
BEHAVIORS = [
    *("reordered-session", "false-refusal", "dropped-submissions", "mixed", "omitted-cancels", "nonce-rival"),
    *("equivocation", "hidden-commit", "early-certificate", "selective-gossip", "private-gossip"),
    *("split-proposal", "forged-sync", "extreme-time", "late-rival", "orphan-proposal", "hidden-parent"),
]
DATA_LOSS_FAULTS = "erase_disk", "damage_stopped", "damage_running", "restore_backup"
QUORUM_LOSS_FAULTS = "stall", "kill_all"
STOPPED_NODE_FAULTS = {
    "erase_disk": disk_faults.erase_disk,
    "delete_index": disk_faults.delete_index,
    "damage_stopped": disk_faults.damage_files,
    "restore_backup": disk_faults.restore_backup,
}


def format_hosts(cluster: Cluster, nodes: Iterable[int]) -> str:
    return "{ " + ",".join(map(cluster.get_host, nodes)) + " }"


def flap_links(cluster: Cluster, affects_clients: bool) -> None:
    cluster.record_event("flap_clients" if affects_clients else "flap_links")
    end_time = time.monotonic() + random.uniform(4, 10)
    while time.monotonic() < end_time:
        node_count = random.randint(1, cluster.archive if affects_clients else 2)
        hosts = format_hosts(cluster, random.sample(range(cluster.archive), node_count))
        action = random.choice(["drop", "drop", "meta l4proto tcp reject with tcp reset"])
        rules = {"input": f"ip saddr {hosts} {action}", "output": f"ip daddr {hosts} {action}"}
        hooks = random.choice([["input"], ["output"], list(rules)])
        if affects_clients:
            cluster.set_packet_rules(**{hook: [rules[hook]] for hook in hooks})
        else:
            cluster.set_packet_rules(forward=[rules[hook] for hook in hooks])
        time.sleep(random.expovariate(1))
        cluster.set_packet_rules()
        time.sleep(random.expovariate(3))


def change_behavior(cluster: Cluster) -> None:
    cluster.behavior = random.choice(cluster.options.behaviors)
    cluster.record_event("change_behavior", behavior=cluster.behavior)
    cluster.restart_processes(cluster.byzantine_nodes)


CLUSTER_FAULTS: dict[str, Callable[[Cluster], None]] = {
    "flap_links": lambda cluster: flap_links(cluster, affects_clients=False),
    "flap_clients": lambda cluster: flap_links(cluster, affects_clients=True),
    "change_behavior": change_behavior,
    "change_parameters": procedures.change_parameters,
    "replace_validator": procedures.replace_validator,
    "resize_set": procedures.resize_set,
    "rotate_key": procedures.rotate_key,
    "move_validator": procedures.move_validator,
    "upgrade_chain": procedures.upgrade_chain,
}


def draw_nodes(cluster: Cluster, name: str) -> list[int]:
    size = len(cluster.members)
    if name in QUORUM_LOSS_FAULTS:
        nodes = random.sample(cluster.members, size if name == "kill_all" else size - 2 * size // 3)
    else:
        candidates = set(cluster.members) - set(cluster.byzantine_nodes)
        max_count = max((size - 1) // 3 - len(cluster.byzantine_nodes), 0)
        if name in DATA_LOSS_FAULTS:
            max_count = min(max_count, 1)
            candidates -= {FULL_HISTORY_VALIDATOR} if cluster.options.retained_blocks else set()
        nodes = random.sample(sorted(candidates), random.randint(min(max_count, 1), max_count))
    return nodes + [index for index in cluster.followers if random.random() < 0.4] or cluster.followers[:1]


def start_node_fault(cluster: Cluster, name: str, nodes: list[int]) -> None:
    hosts = format_hosts(cluster, nodes)
    match name:
        case "isolate":
            cluster.set_packet_rules(forward=[f"ip saddr {hosts} drop", f"ip daddr {hosts} drop"])
        case "one_way":
            protocol = random.choice(["", "", "meta l4proto udp", "meta l4proto tcp"])
            cluster.set_packet_rules(
                forward=[f"ip {random.choice(['saddr', 'daddr'])} {hosts} {protocol} drop"]
            )
        case "packet_loss":
            rules = [f"numgen random mod 100 < {random.choice([2, 5, 15])} drop"]
            cluster.set_packet_rules(forward=rules, input=rules)
        case "block_udp":
            cluster.set_packet_rules(forward=["meta l4proto udp drop"])
        case "pause":
            cluster.send_signal(nodes, signal.SIGSTOP)
        case "step_clock":
            for index in nodes:
                seconds = random.choice([-1, 1]) * random.choice([0.7, 2, 5, 40, 200, 4000])
                cluster.set_clock_offset(index, seconds)
                cluster.record_event("clock_offset", node=index, seconds=seconds)
            cluster.restart_processes(nodes if random.random() < 0.4 else [])
        case "damage_running":
            for index in nodes:
                disk_faults.damage_files(cluster, index)
        case _:
            cluster.stop_processes(nodes, signal.SIGTERM if name == "terminate" else signal.SIGKILL)
            for index in nodes if name in STOPPED_NODE_FAULTS else []:
                STOPPED_NODE_FAULTS[name](cluster, index)
            for _ in range(random.randint(2, 5) if name == "crash_loop" else 0):
                cluster.start_processes(nodes)
                time.sleep(random.uniform(0.15, 1.2))
                cluster.stop_processes(nodes)


def inject_fault(cluster: Cluster, name: str) -> None:
    if name in CLUSTER_FAULTS:
        return CLUSTER_FAULTS[name](cluster)
    nodes, seconds = draw_nodes(cluster, name), 0.3 + random.expovariate(0.4) + 3 * (name == "step_clock")
    outage_seconds = {"long_outage": random.uniform(10, 20), "stall": random.uniform(1.5, 9)}
    mechanism = random.choice(["kill", "pause", "isolate"]) if name in outage_seconds else name
    seconds = outage_seconds.get(name, seconds)
    cluster.record_event(name, nodes=nodes, mechanism=mechanism, seconds=round(seconds, 2))
    start_node_fault(cluster, mechanism, nodes)
    end_time = time.monotonic() + seconds
    if name not in QUORUM_LOSS_FAULTS and seconds > 2 and random.random() < 0.4:
        random.choice([procedures.change_parameters, procedures.move_validator])(cluster)
    time.sleep(max(end_time - time.monotonic(), 0))
    cluster.set_packet_rules()
    cluster.send_signal(cluster.processes, signal.SIGCONT)
    for index in nodes:
        cluster.set_clock_offset(index, 0)
    cluster.start_processes([index for index in nodes if index not in cluster.processes])
