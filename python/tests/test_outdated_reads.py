"""Every method that reads the latest state reports an outdated one."""

import json
import os
import warnings
from pathlib import Path
from unittest import mock

import pytest

from jonquil import Client, OutdatedStateWarning
from lib.faults import compile_clock_offset
from localnet import TIMEOUT_SECONDS, Localnet, wait_until
from test_concurrency import run_script

# The arguments of each method.
LATEST_READS = {
    "get_account": "address",
    "get_account_history": "address",
    "get_allowance": "address, address",
    "get_block": "",
    "get_cancel_deadline": "address",
    "get_height_at_time": "2**62",
    "get_open_orders": "address",
    "get_order": "address, 1",
    "get_order_book": "0",
    "get_order_history": "address",
    "get_parameters": "",
    "get_trade_keys": "address",
    "get_units": "",
    "propose_parameter_change": "path, max_account_orders=7",
    "describe_change": "path",
    "propose_validator_change": "path, remove=['validator-0']",
}
# They return a proven commit, a node's unverified claim, or the signing time.
OTHER_METHODS = {
    "fetch_time_us",
    "submit_transaction",
    "submit_transactions",
    "resubmit_transaction",
    "resolve_transaction",
    "submit_change",
    "get_block_transactions",
    "get_status",
    "get_transaction",
    "get_validator_activity",
}


def test_every_method_is_listed() -> None:
    names = {name for name in vars(Client) if not name.startswith(("_", "subscribe_"))}
    assert names == {*LATEST_READS, *OTHER_METHODS, "fetch_checkpoint"}


def test_every_latest_read_warns_only_if_it_is_outdated(localnet: Localnet, tmp_path: Path) -> None:
    script = f"""
import json, warnings
address, path = SigningKey.derive_test_account(0).address, {str(tmp_path / "change.json")!r}
outcomes = {{}}
for name, arguments in {LATEST_READS!r}.items():
    with warnings.catch_warnings(record=True, action="always") as records:
        eval(f"client.{{name}}({{arguments}})")
    outcomes[name] = [record.category.__name__ for record in records]
try:
    outcomes["fetch_checkpoint"] = "epoch" in json.loads(client.fetch_checkpoint())
except JonquilError as error:
    outcomes["fetch_checkpoint"] = error.name
print(json.dumps(outcomes))
"""
    outcomes = json.loads(run_script(localnet, script)[0])
    assert outcomes == {name: [] for name in LATEST_READS} | {"fetch_checkpoint": True}
    with mock.patch.dict(os.environ, LD_PRELOAD=str(compile_clock_offset(tmp_path, offset_seconds=60))):
        outcomes = json.loads(run_script(localnet, script)[0])
    expected = {name: ["OutdatedStateWarning"] for name in LATEST_READS}
    assert outcomes == expected | {"fetch_checkpoint": "OutdatedCheckpoint"}


def test_update_that_becomes_outdated_in_the_queue_warns(localnet: Localnet) -> None:
    client = Client(localnet.genesis, localnet.endpoints[:1], max_block_age=1)
    with client, warnings.catch_warnings():
        warnings.simplefilter("ignore", OutdatedStateWarning)
        with client.subscribe_blocks() as stream:
            queued_height = stream.receive_update(TIMEOUT_SECONDS).height + 1
            wait_until(lambda: client.get_block().height >= queued_height)
            wait_until(lambda: client.is_outdated(client.get_block(queued_height)))
            with pytest.warns(OutdatedStateWarning):
                assert stream.receive_update(TIMEOUT_SECONDS).height == queued_height
