"""Upgrades a test network with a fee whose load runs up to the halt height, and compares all of its data."""

import subprocess
from base64 import b64encode
from contextlib import ExitStack
from pathlib import Path

from block_bodies import read_transactions
from formats import Json, derive_test_key, encode_address
from ports import reserve_port_range
from upgrade_nodes import (
    HOST,
    TIMEOUT_SECONDS,
    Node,
    fetch_contents,
    halt_nodes,
    require_equal,
    resume_nodes,
    start_nodes,
)

VALIDATOR_COUNT = 4
ACCOUNT_COUNT = 2000
LOAD_RATE = 2000
MONITORING_PORT_OFFSET = 20
RESENT_TRANSACTION_COUNT = 200
OLD_PACKAGE_SCRIPT = Path(__file__).with_name("upgrade_old_package.py")


def run_program(description: str, *command: object) -> str:
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    if result.returncode:
        raise SystemExit(f"FAILED: {description}\n{result.stdout}{result.stderr}")
    print(f"ok: {description}", flush=True)
    return result.stdout


def create_nodes(directory: Path, binary: Path) -> list[Node]:
    base_port, nodes = reserve_port_range(), []
    options = (
        f"--followers {HOST} --accounts {ACCOUNT_COUNT} --fee 1 --block-interval 50ms --base-port {base_port}"
    )
    options += f" --hosts {','.join([HOST] * VALIDATOR_COUNT)}"
    run_program(
        "the old binary creates a test network",
        binary,
        "testnet",
        *options.split(),
        "--output-dir",
        directory,
    )
    for index, home in enumerate([*sorted(directory.glob("validator-*")), directory / "follower-0"]):
        port, monitoring_port = base_port + 2 * index, base_port + MONITORING_PORT_OFFSET + index
        nodes.append(Node(home, port, port, port + 1, monitoring_port))
        table = f'[monitoring]\nlisten_address = "{HOST}:{monitoring_port}"'
        path = home / "config.toml"
        path.write_text(path.read_text().replace("[monitoring]", table))
    return nodes


def fetch_accounts(node: Node) -> dict[str, Json]:
    """Returns the balances and the open orders of every account, by address."""
    keys = (derive_test_key("account", index).verify_key for index in range(ACCOUNT_COUNT))
    addresses = [encode_address(bytes(key)) for key in keys]
    addresses.append(node.call_method("getParameters")["value"]["feeAccount"])
    return {
        address: (
            node.call_method("getAccount", address=address)["value"]["balances"],
            node.call_method("getOpenOrders", address=address, all=True)["value"]["orders"],
        )
        for address in addresses
    }


def check_loaded_upgrade(
    directory: Path, old_binary: Path, new_binary: Path, old_python: Path | None
) -> None:
    nodes, genesis = create_nodes(directory, old_binary), directory / "genesis.json"
    endpoints = [f"{HOST}:{node.rpc_port}" for node in nodes]
    network_options = [f"--genesis={genesis}", f"--endpoints={','.join(endpoints)}"]
    load_arguments = ["load", *network_options, f"--accounts={ACCOUNT_COUNT}", f"--rate={LOAD_RATE}"]
    with ExitStack() as stack:
        for node in nodes:
            stack.callback(node.stop_process)
        start_nodes(nodes, old_binary, "ok")
        load = subprocess.Popen(
            [old_binary, *load_arguments, "--batch-share=0.01", "--duration=3m"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        stack.callback(stack.enter_context(load).kill)
        halt_height = halt_nodes(nodes, old_binary)
        require_equal("the old load runs up to the halt height", load.poll(), None)
        load.kill()
        accounts, contents = fetch_accounts(nodes[0]), fetch_contents(nodes[0], halt_height)
        transactions = [transaction for block in contents for transaction in read_transactions(block)]
        order_count = sum(len(orders) for _, orders in accounts.values())
        description = f"the chain is loaded: {len(transactions)} transactions and {order_count} open orders"
        require_equal(description, len(transactions) > 10 * LOAD_RATE and order_count > 0, True)

        resume_nodes(nodes, new_binary, halt_height)
        resent = [b64encode(transaction).decode() for transaction in transactions[-RESENT_TRANSACTION_COUNT:]]
        for node in nodes:
            name = node.home.name
            require_equal(
                f"{name} keeps every block and receipt", fetch_contents(node, halt_height), contents
            )
            results = node.call_method("sendTransactions", transactions=resent)
            statuses = {item["result"]["status"] if "result" in item else str(item) for item in results}
            require_equal(f"{name} confirms a resend of the last old transactions", statuses, {"confirmed"})
            require_equal(f"{name} keeps every balance and order", fetch_accounts(node), accounts)
        if old_python:
            for endpoint in endpoints[-2:]:
                description = f"the old Python package works on {endpoint}"
                print(run_program(description, old_python, OLD_PACKAGE_SCRIPT, genesis, endpoint), end="")
        history_option = f"--history={directory / 'client.history'}"
        run_program("the new load runs", new_binary, *load_arguments, "--duration=5s", history_option)
        run_program("its history matches the chain", new_binary, "check", *network_options, history_option)
