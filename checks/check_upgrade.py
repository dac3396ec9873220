"""Upgrades a chain from one binary to another, by the procedure of docs/operations.md.

The old binary sets the chain up, writes it with fees, orders and a validator set change, and as a client
verifies it after the upgrade. A second chain is upgraded after a load. Every node listens on loopback only.
"""

import argparse
import itertools
import json
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path

from formats import Json, build_committee, verify_certified_header, verify_rules_version
from ports import reserve_port_range
from upgrade_load import check_loaded_upgrade
from upgrade_nodes import (
    HOST,
    TIMEOUT_SECONDS,
    Node,
    fetch_blocks,
    fetch_contents,
    halt_nodes,
    require_equal,
    resume_nodes,
    start_nodes,
)
from validator_sets import verify_change_proof

ACCOUNTS = ("alice", "bob", "fees")
LATEST_RULES_VERSION = 7
# Each with the first rules version in which it removes an aliased order.
ALIAS_CANCEL_COMMANDS = {"cancel --order-id": 3, "cancel-all --from-order-id": 4}
FEE = 3


class Chain:
    def __init__(self, old_binary: Path, old_rules_version: int, directory: Path) -> None:
        self.old_binary, self.old_rules_version, self.directory = old_binary, old_rules_version, directory
        self.client_binary = old_binary
        names = [*(f"validator-{index}" for index in range(5)), "follower", "archive"]
        ports = itertools.count(reserve_port_range())
        self.nodes = [
            Node(directory / name, next(ports), next(ports), next(ports), next(ports)) for name in names
        ]
        *self.validators, self.follower, self.archive = self.nodes
        # The set change replaces validator 0 with validator 4.
        self.upgraded_nodes = [*self.validators[1:], self.follower]
        self.addresses: dict[str, str] = {}
        self.transaction_ids: list[str] = []

    def run_command(self, arguments: str, allows_failure: bool = False) -> subprocess.CompletedProcess[str]:
        command = [str(self.client_binary), *arguments.split()]
        result = subprocess.run(
            command, cwd=self.directory, capture_output=True, text=True, timeout=TIMEOUT_SECONDS
        )
        if result.returncode and not allows_failure:
            raise SystemExit(f"FAILED: jonquil {arguments}\n{result.stdout}{result.stderr}")
        return result

    def run_client(self, arguments: str, node: Node, allows_failure: bool = False) -> Json:
        """Each call starts from the genesis, and so verifies the change proofs too."""
        with tempfile.TemporaryDirectory() as state_directory:
            options = f"--genesis genesis/genesis.json --state-dir {state_directory} --json"
            command = f"{arguments} {options} --endpoints {HOST}:{node.rpc_port}"
            return json.loads(self.run_command(command, allows_failure).stdout)

    def send_transaction(self, arguments: str, allows_failure: bool = False) -> Json:
        result = self.run_client(f"tx {arguments}", self.follower, allows_failure)
        self.transaction_ids.append(result["id"])
        return result["receipt"]

    def create_homes(self) -> None:
        upstreams = ",".join(f"{HOST}:{node.feed_port}" for node in self.validators[1:3])
        for node in self.nodes:
            name, peer_address = node.home.name, f"{HOST}:{node.peer_port}"
            role = f"--name {name} --region europe --peer-address {peer_address} --peer-listen {peer_address}"
            role = role if node in self.validators else f"--follower --upstreams {upstreams}"
            self.run_command(
                f"init --home {name} {role} --feed-listen {HOST}:{node.feed_port} "
                f"--rpc-listen {HOST}:{node.rpc_port} --monitoring-listen {HOST}:{node.monitoring_port}"
            )
        self.addresses = {
            name: self.run_command(f"keys generate {name}.key").stdout.strip() for name in ACCOUNTS
        }
        (self.directory / "chain.toml").write_text(
            'chain_name = "upgrade"\nblock_interval = "50ms"\nasset_count = 2\nmarket_count = 1\n'
            f'fee = {FEE}\nfee_account = "{self.addresses["fees"]}"\n'
        )
        rows = [f"{self.addresses[name]},{asset},100000" for name in ACCOUNTS[:2] for asset in (0, 1)]
        (self.directory / "balances.csv").write_text("\n".join(["address,asset,amount", *rows]))
        records = " ".join(f"{node.home.name}/validator.json" for node in self.validators[:4])
        self.run_command(
            f"genesis assemble --parameters chain.toml --allocations balances.csv --records {records}"
        )
        for node in self.nodes:
            self.run_command(f"genesis install --home {node.home.name} --from genesis")
        # These nodes start from a checkpoint of the old binary, and the others replay from the genesis.
        for node in self.validators[2:4]:
            node.edit_config(lambda text: text + "\n[storage]\ncheckpoint_interval = 64\n")
        self.archive.edit_config(lambda text: text.replace("[follower]", "[follower]\narchive = true"))

    def change_validators(self, arguments: str, signers: list[Node]) -> None:
        self.run_client(f"validators propose {arguments} --output change.json", signers[0])
        names = [node.home.name for node in signers]
        for name in names:
            self.run_command(
                f"validators sign change.json --key {name}/validator.key --output {name}.approval"
            )
        approvals = " ".join(f"{name}.approval" for name in names)
        self.run_client(f"validators submit change.json {approvals}", signers[0])

    def send_operations(self, order_id: int) -> None:
        """Uses the order IDs from `order_id` on, and leaves order `order_id` of Alice partly filled."""
        alice, bob = "--key alice.key --market 0", "--key bob.key --market 0"
        self.send_transaction(
            f"transfer --key alice.key --to {self.addresses['bob']} --amount 70 --memo rent"
        )
        self.send_transaction(f"place {alice} --order-id {order_id} --side sell --price 12 --quantity 5")
        self.send_transaction(f"replace {alice} --order-id {order_id} --price 10 --quantity 5")
        self.send_transaction(f"place {bob} --order-id {order_id} --side buy --price 10 --quantity 2")
        self.send_transaction(f"place {bob} --order-id {order_id + 1} --side buy --price 5 --quantity 2")
        self.send_transaction(f"cancel-all {bob}")
        overdraft = f"transfer --key bob.key --to {self.addresses['alice']} --amount 999999999"
        self.send_transaction(overdraft, allows_failure=True)

    def rests_after_early_cancel(self, order_id: int) -> bool:
        """Commits a cancel before the order that was signed earlier. The rules versions differ here."""
        order = f"--key bob.key --market 0 --order-id {order_id}"
        signed = self.run_client(
            f"tx place {order} --side buy --price 1 --quantity 1 --sign-only", self.follower
        )
        self.send_transaction(f"cancel {order}", allows_failure=True)
        self.send_transaction(f"submit {signed['transaction']}", allows_failure=True)
        return self.has_open_order(order_id)

    def create_alias(self, order_id: int) -> None:
        """Places a bid of Bob, whose replacement by `order_id + 1` fails. It needs rules before version 7."""
        order = f"--key bob.key --market 0 --order-id {order_id}"
        self.send_transaction(f"place {order} --side buy --price 1 --quantity 1")
        terms = f"--new-order-id {order_id + 1} --price 1 --quantity 999999999"
        self.send_transaction(f"replace {order} {terms}", allows_failure=True)

    def check_alias_cancels(self, first_order_id: int) -> None:
        """Cancels the aliases of `first_order_id` and of the ID after the next one."""
        for index, (command, first_version) in enumerate(ALIAS_CANCEL_COMMANDS.items()):
            order_id = first_order_id + 2 * index
            self.send_transaction(f"{command} {order_id + 1} --key bob.key --market 0", allows_failure=True)
            require_equal(
                f"`{command}` reaches an alias if it was stored by rules {first_version} or later",
                self.has_open_order(order_id),
                self.old_rules_version < first_version,
            )

    def has_open_order(self, order_id: int) -> bool:
        orders = self.run_client(f"query orders {self.addresses['bob']}", self.follower)["orders"]
        return any(int(item["orderId"]) == order_id for item in orders)

    def query_state(self, node: Node) -> dict[str, Json]:
        """Returns the verified balances, orders, histories and receipts, without the current height."""
        queries = [
            f"{kind} {address}"
            for kind in ("account", "orders", "history")
            for address in self.addresses.values()
        ]
        queries += ["book 0", *(f"transaction {transaction_id}" for transaction_id in self.transaction_ids)]
        answers = {query: self.run_client(f"query {query}", node) for query in queries}
        ignored_members = dict.fromkeys(["height", "time", "outdated"])
        return {query: answer | ignored_members for query, answer in answers.items()}

    def verify_rules_versions(self, blocks: list[Json]) -> list[int | None]:
        committee = build_committee(json.loads((self.directory / "genesis/genesis.json").read_text()))
        proofs, versions = iter(self.archive.call_method("getValidatorChanges", fromEpoch=0)["proofs"]), []
        for block in blocks:
            commit = verify_certified_header(committee, block["certifiedHeader"])
            versions.append(verify_rules_version(commit, block["contents"]))
            if versions[-1] is None:
                committee = verify_change_proof(committee, next(proofs)).next_committee
        return versions


def write_old_chain(chain: Chain) -> None:
    chain.create_homes()
    start_nodes([*chain.validators[:4], chain.follower], chain.old_binary, "ok")
    chain.send_operations(order_id=10)
    chain.change_validators("--remove validator-0 --add validator-4/validator.json", chain.validators[1:4])
    start_nodes(chain.validators[4:], chain.old_binary, "ok")
    chain.validators[0].stop_process()
    chain.send_operations(order_id=20)
    require_equal(
        "only under rules 1, an order rests after an early cancel",
        chain.rests_after_early_cancel(30),
        chain.old_rules_version == 1,
    )
    for order_id in (32, 34):
        chain.create_alias(order_id)


def continue_chain(chain: Chain, new_binary: Path) -> None:
    receipt = chain.send_transaction(
        "place --key bob.key --market 0 --order-id 40 --side buy --price 10 --quantity 3"
    )
    require_equal(
        "an order fills the old orders", [fill["quantity"] for fill in receipt["fills"]], ["1", "2"]
    )
    chain.check_alias_cancels(first_order_id=32)
    chain.send_transaction("cancel --key alice.key --market 0 --order-id 20")
    chain.send_operations(order_id=50)
    # The old client cannot decode the failure reasons that the new rules have added.
    chain.client_binary = new_binary
    require_equal(
        "under the new rules, an early cancel voids its order", chain.rests_after_early_cancel(60), False
    )
    chain.change_validators("--remove validator-3", chain.validators[1:4])
    balances = chain.run_client(f"query account {chain.addresses['fees']}", chain.follower)["balances"]
    require_equal("each transaction paid its fee", int(balances[0]["free"]), FEE * len(chain.transaction_ids))


def replay_chain(chain: Chain, new_binary: Path, halt_height: int) -> None:
    last_height = chain.follower.call_method("getStatus")["height"]
    start_nodes([chain.archive], new_binary, "ok")
    counters = chain.archive.call_method("getStatus")["counters"]
    require_equal("the archive follower restores no snapshot", counters["restored_snapshots"], 0)
    blocks = fetch_blocks(chain.archive, last_height)
    contents = [block["contents"] for block in blocks]
    require_equal("it computes every receipt again", contents, fetch_contents(chain.follower, last_height))
    require_equal(
        "the new client verifies it", chain.query_state(chain.archive), chain.query_state(chain.follower)
    )
    versions = chain.verify_rules_versions(blocks)
    actual = [set(part) - {None} for part in (versions[:halt_height], versions[halt_height:])]
    require_equal(
        "the rules version rises after the halt height",
        actual,
        [{chain.old_rules_version}, {LATEST_RULES_VERSION}],
    )


def check_upgrade(chain: Chain, new_binary: Path) -> None:
    write_old_chain(chain)
    halt_height = halt_nodes(chain.upgraded_nodes, chain.old_binary)
    state, contents = chain.query_state(chain.follower), fetch_contents(chain.follower, halt_height)
    resume_nodes(chain.upgraded_nodes, new_binary, halt_height)
    for node in chain.upgraded_nodes:
        name = node.home.name
        require_equal(f"{name} keeps every block and receipt", fetch_contents(node, halt_height), contents)
        require_equal(f"the old client verifies the same state on {name}", chain.query_state(node), state)
    continue_chain(chain, new_binary)
    replay_chain(chain, new_binary, halt_height)
    chain.client_binary = chain.old_binary
    for node in (chain.follower, chain.validators[1]):
        node.stop_process()
        result = chain.run_command(f"node --home {node.home.name}", allows_failure=True)
        causes = "has format version", "has execution rules version"
        actual = result.returncode, any(cause in result.stderr for cause in causes)
        require_equal(f"the old binary refuses the data of {node.home.name}", actual, (1, True))
        start_nodes([node], new_binary, "ok")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_binary", type=Path, help="a jonquil binary with earlier execution rules")
    parser.add_argument("new_binary", type=Path)
    parser.add_argument("--old-rules-version", type=int, default=6, help="default: %(default)s")
    parser.add_argument(
        "--old-python", type=Path, help="an interpreter with the old release's Python package"
    )
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        chain = Chain(arguments.old_binary.resolve(), arguments.old_rules_version, Path(directory))
        for node in chain.nodes:
            stack.callback(node.stop_process)
        check_upgrade(chain, arguments.new_binary.resolve())
    with tempfile.TemporaryDirectory() as directory:
        binaries = arguments.old_binary.resolve(), arguments.new_binary.resolve()
        check_loaded_upgrade(Path(directory), *binaries, arguments.old_python)
    print("the upgrade passed")


if __name__ == "__main__":
    main()
