"""The command line reads a history to the end of its range, although its first endpoint lags."""

import json
import os
import subprocess
from pathlib import Path
from urllib.request import Request, urlopen

import pytest
from websockets.asyncio.server import ServerConnection

import jonquil
from lib.faults import compile_clock_offset
from lib.network import Json
from lib.websocket_proxy import start_websocket_proxy
from localnet import BINARY, TIMEOUT_SECONDS, Localnet
from ports import reserve_port_range


def start_lagging_endpoint(endpoint: str, address: str) -> str:
    """Return an endpoint that keeps the current latest block and history of `address`."""
    results = {}
    for method, parameters in (("getBlock", {}), ("getAccountHistory", {"address": address})):
        body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}).encode()
        request = Request(f"http://{endpoint}", body, {"Content-Type": "application/json"})
        with urlopen(request, timeout=TIMEOUT_SECONDS) as response:
            results[method] = json.load(response)["result"]

    async def handle_message(client: ServerConnection, request: Json, message: Json) -> None:
        if request is None:
            return
        result = results.get(request["method"])
        parameters = request["params"] if result else {}
        if result and not parameters.get("height") and parameters.get("minHeight", 0) <= result["height"]:
            message["result"] = result
        await client.send(json.dumps(message))

    return start_websocket_proxy(reserve_port_range(), int(endpoint.rpartition(":")[2]), handle_message)


@pytest.mark.parametrize("options", [[], ["--csv"]])
def test_history_reaches_to_height(localnet: Localnet, tmp_path: Path, options: list[str]) -> None:
    key, payee = localnet.allocate_key(), localnet.allocate_key().address
    endpoints = [start_lagging_endpoint(localnet.endpoints[0], payee), localnet.endpoints[1]]
    transfer = jonquil.Transfer(to=payee, asset=0, amount=987654)
    with localnet.create_client() as client:
        transaction = jonquil.Signer(key, localnet.chain_id).sign_operation(transfer)
        height = client.submit_transaction(transaction).height
    with localnet.create_client(1) as client:
        client.get_block(height)
    command = [BINARY, "query", "history", payee, f"--to-height={height}", *options]
    command += [f"--genesis={localnet.genesis}", f"--endpoints={','.join(endpoints)}", "--state-dir=."]
    environment = os.environ | {"LD_PRELOAD": str(compile_clock_offset(tmp_path, offset_seconds=-60))}
    output = subprocess.check_output(command, cwd=tmp_path, env=environment, timeout=TIMEOUT_SECONDS)
    assert b"987654" in output


def test_history_names_its_last_block_if_its_range_ends_later(localnet: Localnet, tmp_path: Path) -> None:
    command = [BINARY, "query", "history", "1", f"--to-height={2**40}", "--state-dir=."]
    command += [f"--genesis={localnet.genesis}", f"--endpoints={localnet.endpoints[0]}"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, timeout=TIMEOUT_SECONDS, check=True)
    assert b"The history ends at block" in result.stderr
