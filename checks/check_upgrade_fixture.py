"""Upgrades the network and the archive in upgrade_fixture.tar.xz, by the procedure of docs/operations.md.

Unlike check_upgrade.py, it needs no old binary. write_upgrade_fixture.py writes that file.
"""

import argparse
import json
import tarfile
import tempfile
from base64 import b64decode, b64encode
from pathlib import Path

from block_bodies import read_transactions
from check_upgrade import LATEST_RULES_VERSION
from formats import HEADER_BYTES, Json, Reader, read_rules_version
from upgrade_fixture import (
    ALIASES,
    ANSWERS_FILE_NAME,
    BUNDLE_BLOCK_COUNT,
    FIXTURE_PATH,
    HALT_HEIGHT,
    LAST_BUNDLE_END,
    ORDER_IDS,
    FixtureNetwork,
    compute_block_digests,
    find_lowest_segment_height,
)
from upgrade_nodes import Node, fetch_contents, require_equal, resume_nodes, start_nodes, wait_until

OLD_RULES_VERSION = 6


def select_members(actual: Json, expected: Json) -> Json:
    """Returns `actual` without the members of objects that `expected` lacks, which a release may add."""
    if isinstance(actual, dict) and isinstance(expected, dict):
        return {
            name: select_members(item, expected[name]) for name, item in actual.items() if name in expected
        }
    if isinstance(actual, list) and isinstance(expected, list) and len(actual) == len(expected):
        return list(map(select_members, actual, expected))
    return actual


def check_answers(network: FixtureNetwork, node: Node, answers: Json) -> None:
    name = node.home.name
    wait_until(f"{name} has height 1", lambda: node.call_method("getStatus")["earliestHeight"] == 1)
    require_equal(f"{name} has every block and receipt", compute_block_digests(node), answers["blocks"])
    for query, expected in answers["queries"].items():
        actual = select_members(network.run_query(query, node), expected)
        require_equal(f"{name} answers `query {query:.20}` as before", actual, expected)


def check_resends(node: Node) -> None:
    """Sends the last transactions of the old release again, which a validator has on its disk.

    They include replacements with a new ID, which it would refuse as new transactions.
    """
    transactions = [item for block in fetch_contents(node, HALT_HEIGHT) for item in read_transactions(block)]
    results = node.call_method(
        "sendTransactions", transactions=[b64encode(it).decode() for it in transactions[-50:]]
    )
    statuses = {item["result"]["status"] if "result" in item else str(item) for item in results}
    require_equal(f"{node.home.name} confirms a resend of the last old transactions", statuses, {"confirmed"})
    result = node.call_method("sendTransactionAndWait", transaction=b64encode(transactions[-1]).decode())
    require_equal(f"{node.home.name} does so in sendTransactionAndWait", result["status"], "confirmed")


def verify_archive(network: FixtureNetwork) -> int:
    """Returns the last height, or 0 if the first is missing."""
    [(first_height, last_height)] = network.run_command("archive verify archive --genesis genesis.json")[
        "verifiedHeights"
    ]
    return int(last_height) if first_height == 1 else 0


def check_fixture(network: FixtureNetwork, answers: Json) -> None:
    require_equal("the old archive is intact", verify_archive(network), LAST_BUNDLE_END - BUNDLE_BLOCK_COUNT)
    for node in network.validators:
        node.edit_config(lambda text: text.replace(answers["directory"], str(network.directory)))
        network.run_command(f"recover adopt-vote-log --home {node.home.name}")
    resume_nodes(network.validators, network.binary, HALT_HEIGHT)
    importer, replayer = network.followers
    network.enable_archive(importer)
    importer.edit_config(lambda text: text.replace("[engine.sync]", "[engine.sync]\nsnapshot_threshold = 64"))
    replayer.edit_config(lambda text: text.replace("archive = false", "archive = true"))
    resume_nodes(network.followers, network.binary, HALT_HEIGHT)
    counts = [node.call_method("getStatus")["counters"]["restored_snapshots"] for node in network.followers]
    require_equal(
        "one follower restores a snapshot, and one replays", [it > 0 for it in counts], [True, False]
    )
    for node in network.nodes:
        check_answers(network, node, answers)
    for node in network.validators:
        check_resends(node)
    for node in (*network.validators[:2], importer):
        has_first_bundle = 0 < find_lowest_segment_height(node) <= BUNDLE_BLOCK_COUNT
        require_equal(f"{node.home.name} reads the first bundle from the archive", has_first_bundle, False)

    (first_aliased_id, _), (_, second_alias) = ALIASES.items()
    for order_id in (ORDER_IDS[0], first_aliased_id, second_alias):
        cancel = network.run_client(f"tx cancel --account 0 --market 0 --order-id {order_id}", network.nodes)
    last_height = max(cancel["height"], LAST_BUNDLE_END)
    replayer.wait_for_height(last_height)
    order_ids = {int(order["orderId"]) for order in network.run_query("orders 0", replayer)["orders"]}
    require_equal(
        "new cancels remove old orders, also by an alias", order_ids & {*ORDER_IDS, *ALIASES}, {ORDER_IDS[1]}
    )
    blocks = fetch_contents(replayer, last_height)
    versions = [read_rules_version(Reader(b64decode(block)[HEADER_BYTES:])) for block in blocks]
    require_equal(
        "the rules version rises",
        (versions[HALT_HEIGHT - 1], versions[-1]),
        (OLD_RULES_VERSION, LATEST_RULES_VERSION),
    )
    wait_until(
        "the archive has a bundle of both releases", lambda: verify_archive(network) >= LAST_BUNDLE_END
    )
    start_nodes(network.validators[:1], network.binary, "ok")
    digests = compute_block_digests(network.validators[0])
    require_equal("a second start keeps every block and receipt", digests, answers["blocks"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    binary = parser.parse_args().binary.resolve()
    with tempfile.TemporaryDirectory() as name:
        with tarfile.open(FIXTURE_PATH) as archive:
            archive.extractall(name, filter="data")
        network = FixtureNetwork(Path(name), binary)
        try:
            check_fixture(network, json.loads(Path(name, ANSWERS_FILE_NAME).read_text()))
        finally:
            network.stop_processes()
    print("the upgrade passed")


if __name__ == "__main__":
    main()
