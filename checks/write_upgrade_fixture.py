"""Writes upgrade_fixture.tar.xz with the binary of the previous release, in about five minutes."""

import argparse
import json
import subprocess
import tarfile
import tempfile
from pathlib import Path

from formats import Json
from upgrade_fixture import (
    ACCOUNT_COUNT,
    ALIASES,
    ANSWERS_FILE_NAME,
    BUNDLE_BLOCK_COUNT,
    FIXTURE_PATH,
    HALT_HEIGHT,
    NODE_NAMES,
    ORDER_IDS,
    STORED_BASE_PORT,
    FixtureNetwork,
    compute_block_digests,
    find_lowest_segment_height,
)
from upgrade_load import MONITORING_PORT_OFFSET
from upgrade_nodes import HOST, require_equal, start_nodes

STATE_QUERIES = [
    *(f"{kind} {account}" for kind in ("account", "orders", "history") for account in (0, 1)),
    *("book 0", "book 1", "parameters"),
]


def create_homes(directory: Path, binary: Path) -> None:
    options = f"--accounts {ACCOUNT_COUNT} --fee 1 --block-interval 200ms --base-port {STORED_BASE_PORT}"
    options += f" --hosts {','.join([HOST] * 4)} --followers {HOST},{HOST} --output-dir {directory}"
    subprocess.run([binary, "testnet", *options.split()], check=True)
    (directory / "archive").mkdir()
    for index, name in enumerate(NODE_NAMES):
        path, port = directory / name / "config.toml", STORED_BASE_PORT + MONITORING_PORT_OFFSET + index
        text = path.read_text().replace("[monitoring]", f'[monitoring]\nlisten_address = "{HOST}:{port}"')
        text = text.replace("segment_bytes = 134217728", "segment_bytes = 32768\ncheckpoint_interval = 32")
        path.write_text(f"{text}\n[engine]\nhalt_height = {HALT_HEIGHT}\n")


def send_transactions(network: FixtureNetwork, order_id: int) -> list[str]:
    """Runs a load, and leaves 3 of the ask `order_id` of account 0. Returns the IDs outside the load."""
    endpoints = ",".join(f"{HOST}:{node.rpc_port}" for node in network.validators)
    load_options = f"--accounts {ACCOUNT_COUNT} --rate 100 --duration 2s --batch-share 0.02 --seed {order_id}"
    network.run_command(f"load --genesis genesis.json --endpoints {endpoints} {load_options}")
    commands = [
        "transfer --account 0 --to 1 --amount 70 --memo rent",
        f"place --account 0 --market 0 --order-id {order_id} --side sell --price 900000 --quantity 5",
        f"reduce --account 0 --market 0 --order-id {order_id} --quantity 3",
    ]
    return [network.run_client(f"tx {command}", network.validators)["id"] for command in commands]


def create_aliases(network: FixtureNetwork) -> list[str]:
    """Returns the IDs of the failed replacements."""
    transaction_ids = []
    for order_id, alias in ALIASES.items():
        order = f"--account 0 --market 0 --order-id {order_id} --quantity 1"
        network.run_client(f"tx place {order} --side sell --price 900000", network.validators)
        replacement = f"tx replace {order} --new-order-id {alias} --price 0"
        transaction_ids.append(network.run_client(replacement, network.validators, exit_code=1)["id"])
    return transaction_ids


def change_fee(network: FixtureNetwork) -> None:
    network.run_client("parameters propose --fee 2 --output change.json", network.validators)
    for name in NODE_NAMES[:3]:
        network.run_command(
            f"parameters sign change.json --key {name}/validator.key --output {name}.approval"
        )
    approvals = " ".join(f"{name}.approval" for name in NODE_NAMES[:3])
    network.run_client(f"parameters submit change.json {approvals}", network.validators)


def write_chain(network: FixtureNetwork) -> Json:
    first, last = network.validators[0], network.validators[-1]
    for node in network.validators[:2]:
        network.enable_archive(node)
    start_nodes(network.validators, network.binary, "ok")
    transaction_ids = send_transactions(network, ORDER_IDS[0])
    change_fee(network)
    for height in [*range(0, HALT_HEIGHT - 100, 100), HALT_HEIGHT - 100]:
        last.wait_for_height(height)
    transaction_ids += send_transactions(network, ORDER_IDS[1]) + create_aliases(network)
    for node in network.validators:
        node.wait_for_readiness("halted")
    lowest_height = find_lowest_segment_height(first)
    require_equal(
        f"the disk has {lowest_height=}, above the first bundle", lowest_height > BUNDLE_BLOCK_COUNT, True
    )
    queries = [*STATE_QUERIES, *(f"transaction {transaction_id}" for transaction_id in transaction_ids)]
    answers = {query: network.run_query(query, last) for query in queries}
    return {"directory": str(network.directory), "blocks": compute_block_digests(last), "queries": answers}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_binary", type=Path)
    binary = parser.parse_args().old_binary.resolve()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name, "net")
        create_homes(directory, binary)
        network = FixtureNetwork(directory, binary)
        try:
            (directory / ANSWERS_FILE_NAME).write_text(json.dumps(write_chain(network)))
        finally:
            network.stop_processes()
        network.shift_ports(STORED_BASE_PORT - network.base_port)
        with tarfile.open(FIXTURE_PATH, "w:xz", preset=9) as archive:
            archive.add(directory, ".", filter=lambda item: None if item.name.endswith("node.log") else item)


if __name__ == "__main__":
    main()
