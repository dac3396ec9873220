"""What operators do to a running cluster: changes of the validators and the parameters, and an upgrade."""

import random
import shutil
import signal
import time

from lib.network import CheckError, poll_until, run_command
from lib.operations import apply_change, get_readiness

from .cluster import FULL_HISTORY_VALIDATOR, REGIONS, Cluster
from .workload import FEE_ACCOUNTS, derive_address

HALT_DISTANCE = 350


def submit_change(cluster: Cluster, kind: str, *options: object) -> bool:
    """Returns whether the change has committed. During a fault it may time out."""
    cluster.record_event(f"change_{kind}", options=list(map(str, options)))
    try:
        apply_change(cluster, kind, random.sample(cluster.members, len(cluster.members)), *options)
    except CheckError as error:
        cluster.record_event("change_failed", error=str(error))
        return False
    return True


def change_members(cluster: Cluster, added: list[int], removed: list[int]) -> None:
    options = [f"--add={cluster.homes[index] / 'validator.json'}" for index in added]
    if submit_change(cluster, "validators", *options, *(f"--remove=v{index}" for index in removed)):
        cluster.members = [index for index in cluster.members if index not in removed] + added
        cluster.record_event("members", members=cluster.members)


def list_spare_validators(cluster: Cluster) -> list[int]:
    return [index for index in range(cluster.validator_count) if index not in cluster.members]


def draw_honest_member(cluster: Cluster) -> int:
    return random.choice([index for index in cluster.members if index not in cluster.byzantine_nodes])


def replace_validator(cluster: Cluster) -> None:
    change_members(cluster, list_spare_validators(cluster), [draw_honest_member(cluster)])


def resize_set(cluster: Cluster) -> None:
    spare = list_spare_validators(cluster)
    change_members(cluster, spare, [] if spare else [draw_honest_member(cluster)])


def rotate_key(cluster: Cluster) -> None:
    """Gives the spare validator a new key, with or without its old data directory, and adds it."""
    for index in list_spare_validators(cluster):
        home, new_home = cluster.homes[index], cluster.directory / "rotated"
        keeps_data = index == FULL_HISTORY_VALIDATOR or random.random() < 0.5
        cluster.record_event("rotate_key", node=index, keeps_data=keeps_data)
        cluster.stop_processes([index])
        run_command("init", "--home", new_home, *cluster.list_record_options(index, random.choice(REGIONS)))
        if not keeps_data:
            shutil.rmtree(home / "data")
        for name in ["validator.key", "validator.json"] + ["data"] * (not keeps_data):
            (new_home / name).replace(home / name)
        shutil.rmtree(new_home)
        cluster.start_processes([index])
    replace_validator(cluster)


def move_validator(cluster: Cluster) -> None:
    """Changes the region of a running validator, which keeps its key and gets another index."""
    index, path = random.choice(cluster.members), cluster.directory / "record.json"
    options = cluster.list_record_options(index, random.choice(REGIONS))
    path.write_text(run_command("keys", "record", cluster.homes[index] / "validator.key", *options))
    submit_change(cluster, "validators", "--remove", f"v{index}", "--add", path)


def change_parameters(cluster: Cluster) -> None:
    fees = f"maker_fee_ppm={random.choice([-1000, 0, 20000])},taker_fee_ppm={random.choice([1000, 50000])}"
    status = random.choices(["active", "post_only", "cancel_only"], [5, 1, 1])[0]
    options = [
        f"--fee={random.choice([0, 1, 3, 10, 50])}",
        f"--block-interval={random.choice([25, 40, 40, 200])}ms",
        f"--deposit={random.choice([0, 5, 20])}",
        f"--fee-account={derive_address(random.choice([*FEE_ACCOUNTS, 20]))}",
        f"--market=asset={random.randint(1, 2)},{fees},status={status}",
    ]
    submit_change(cluster, "parameters", *random.sample(options, random.randint(1, 3)))


def upgrade_chain(cluster: Cluster) -> None:
    """Follows "Upgrade" in docs/operations.md, with the same binary."""
    height, nodes = cluster.get_height(cluster.archive) + HALT_DISTANCE, list(range(len(cluster.homes)))
    cluster.record_event("upgrade_chain", height=height)
    for index in nodes:
        cluster.set_config("engine.halt_height", height, [index])
        cluster.restart_processes([index], signal.SIGTERM)
        if index in cluster.members:
            poll_until(lambda: get_readiness(cluster, index)[0] == 200, 2)  # noqa: B023
    poll_until(lambda: cluster.get_height(cluster.archive) >= height, 80)
    time.sleep(random.uniform(0, 6))
    for index in random.sample(nodes, len(nodes)):
        cluster.set_config("engine.halt_height", None, [index])
        cluster.restart_processes([index], random.choice([signal.SIGTERM, signal.SIGKILL]))
        time.sleep(random.expovariate(2))
