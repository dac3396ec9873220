"""Records four kinds of client under random faults, and judges the record against the final chain.

Run it from the root of the project as root. docs/guarantees.md lists what it needs.
"""

import argparse
import json
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

from lib.namespaces import enter_namespaces
from lib.network import HOST
from random_faults.cluster import Cluster
from random_faults.faults import BEHAVIORS, FAULT_WEIGHTS, inject_fault
from random_faults.judge import read_recording
from random_faults.procedures import submit_change
from random_faults.verdicts import judge_recording, run_mutations
from random_faults.workload import BASE_INDEXES

FIRST_PROXY_PORT = 12000
CLIENT_EXIT_TIMEOUT_SECONDS = 120
MAX_REPORTED_EXAMPLES = 30


def write_setup(cluster: Cluster) -> dict[str, int]:
    """Returns the clock offset of each client."""
    options, endpoints = cluster.options, [cluster.get_address("rpc", it) for it in range(cluster.archive)]
    proxies = [f"{HOST}:{FIRST_PROXY_PORT + index}" for index in range(cluster.archive)]
    offsets = {name: 0 if name == "raw" else options.clock_offset for name in options.clients}
    setup = {
        name: vars(options)[name]
        for name in ("seconds", "seed", "rate", "byzantine_nodes", "falsification_rate")
    }
    setup |= {
        "endpoints": endpoints,
        "library_endpoints": proxies if options.falsification_rate else endpoints,
    }
    (cluster.directory / "setup.json").write_text(json.dumps(setup | {"clock_offsets": offsets}))
    return offsets


def start_client(cluster: Cluster, name: str, clock_offset: int) -> subprocess.Popen[bytes]:
    environment = cluster.set_clock_offset(name, clock_offset)
    environment["PYTHONPATH"] = ":".join(sys.path)
    return subprocess.Popen([sys.executable, "-m", "random_faults", cluster.directory, name], env=environment)


def inject_faults(cluster: Cluster) -> None:
    options, start_time = cluster.options, time.monotonic()
    names = [name for name in options.faults if name != "change_behavior" or options.byzantine_nodes]
    time.sleep(4)
    while names and time.monotonic() - start_time < options.seconds - 3:
        [name] = random.choices(names, [FAULT_WEIGHTS[name] for name in names])
        cluster.record_event("inject")
        inject_fault(cluster, name)
        cluster.record_event("heal")
        cluster.wait_until_ready()
        cluster.record_event("recovered")
        time.sleep(random.expovariate(0.8))


def record_run(options: argparse.Namespace) -> None:
    random.seed(options.seed)
    options.directory.mkdir(parents=True)
    cluster, proxies, clients = Cluster(options), [], []
    try:
        cluster.create_namespaces()
        cluster.create_homes()
        clock_offsets = write_setup(cluster)
        proxies += [start_client(cluster, "proxy", 0)] if options.falsification_rate else []
        cluster.start_processes(range(len(cluster.homes)))
        cluster.wait_until_ready()
        if options.fee is not None:
            submit_change(cluster, "parameters", "--fee", options.fee)
        clients += [start_client(cluster, *item) for item in clock_offsets.items()]
        inject_faults(cluster)
        for client in clients:
            if client.wait(options.seconds + CLIENT_EXIT_TIMEOUT_SECONDS):
                cluster.record_event("unexpected_exit", command=str(client.args), exit_code=client.returncode)
        time.sleep(0.5)
        cluster.restart_exited_nodes()
        cluster.save_chain()
    finally:
        for process in (*clients, *proxies, *cluster.processes.values(), *cluster.namespace_holders):
            process.kill()
            process.wait()
        for path in (home / name for home in cluster.homes for name in ("data", "backup")):
            shutil.rmtree(path, ignore_errors=True)


def judge_run(directory: Path, checks_mutations: bool) -> bool:
    """Prints the verdicts, and returns whether the record has passed."""
    recording = read_recording(directory)
    judge, chain = judge_recording(recording), recording.chain
    print(f"{chain.height} blocks, {len(chain.positions)} transactions, {len(chain.changes)} changes")
    print("; ".join(f"{name}: {count}" for name, count in sorted(judge.counts.items())))
    report = {kind: examples[:MAX_REPORTED_EXAMPLES] for kind, examples in judge.violations.items()}
    (directory / "report.json").write_text(json.dumps(report, indent=1, default=str))
    for kind, examples in judge.violations.items():
        print(f"VIOLATION {kind} ({len(examples)}): {json.dumps(examples[0], default=str)[:900]}")
    results = run_mutations(recording) if checks_mutations else {}
    for name, is_reported in results.items():
        print(f"{name}: {'reported' if is_reported else 'NOT REPORTED'}")
    return not judge.violations and all(results.values())


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_option = parser.add_argument
    add_option("directory", type=lambda text: Path(text).resolve(), help="a new directory for the record")
    add_option("--judge-only", action="store_true", help="start no process; judge the directory again")
    add_option("--mutate", action="store_true", help="also falsify the record; use it with a short run")
    add_option("--seconds", type=float, default=120, help="duration of the load")
    add_option(
        "--seed", type=int, default=random.getrandbits(20), help="it fixes the choices, not the timing"
    )
    add_option("--validators", type=int, default=4, help="without the spare one")
    add_option("--rate", type=float, default=1, help="factor of the submissions; 1 is about 250 tx/s")
    add_option("--fee", type=int, help="with 50, the accounts with low balances can seldom pay")
    add_option("--retained-blocks", type=int, default=600, help="of most nodes; 0 keeps all")
    add_option("--snapshot-threshold", type=int, default=200, help="in blocks")
    add_option("--emulate-latency", action="store_true", help="as between three regions")
    add_option("--clock-offset", type=int, default=0, help="seconds by which the libraries' clocks are ahead")
    add_option("--falsification-rate", type=float, default=0, help="share of the libraries' messages")
    add_option("--byzantine-nodes", type=int, nargs="*", default=[], help="their indexes")
    add_option("--behaviors", nargs="+", default=BEHAVIORS, help="of those nodes")
    add_option(
        "--faults",
        nargs="*",
        choices=FAULT_WEIGHTS,
        default=list(FAULT_WEIGHTS),
        metavar="FAULT",
        help="to draw from",
    )
    add_option("--clients", nargs="+", choices=BASE_INDEXES, default=list(BASE_INDEXES), help="that record")
    add_option("--in-namespaces", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.judge_only:
        enter_namespaces()
        record_run(options)
    has_passed = judge_run(options.directory, options.mutate)
    print(f"{'PASSED' if has_passed else 'FAILED'}; the record and report.json are in {options.directory}")
    sys.exit(not has_passed)


if __name__ == "__main__":
    main()
