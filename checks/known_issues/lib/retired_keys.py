"""Retires the genesis keys of a network, and forges blocks with them."""

import base64
import hashlib
import json
import struct
from collections.abc import Callable

from nacl.signing import SigningKey
from websockets.asyncio.server import ServerConnection

import jonquil

from .network import PROXY_PORT_OFFSET, Json, Network
from .operations import apply_change
from .websocket_proxy import start_websocket_proxy

HEADER_BYTES, RESULT_BYTES, TIME_OFFSET = 126, 96, 46
FORGED_STATE_ROOT = b"\7" * 32
RETIRED_INDEXES = range(1, 4)


def hash_value(domain: bytes, encoding: bytes) -> bytes:
    return hashlib.sha256(struct.pack("<I", len(domain)) + domain + encoding).digest()


def retire_keys(network: Network) -> int:
    """Removes three of four validators. Returns the last height of their epoch, and saves checkpoint.json."""
    names = [it["name"] for it in json.loads((network.homes[0] / "genesis.json").read_text())["validators"]]
    options = [word for index in RETIRED_INDEXES for word in ("--remove", names[index])]
    apply_change(network, "validators", range(4), *options)
    # A client of this process would share the proof with all others.
    checkpoint_path = network.directory / "checkpoint.json"
    network.run_client([0], "validators", "list", "--save-checkpoint", checkpoint_path)
    first_height: int = json.loads(checkpoint_path.read_text())["first_height"]
    network.wait_for_height(0, first_height + 20)
    return first_height - 1


def start_forging_proxy(network: Network, height: int, change_header: Callable[[bytes], bytes]) -> str:
    """Returns a proxy of node 0 whose block `height` has FORGED_STATE_ROOT, certified by the retired keys."""
    chain_id = bytes.fromhex(network.get_status(0)["chainId"])
    certified = base64.b64decode(network.call_with_retry(0, "getBlock", height=height)["certifiedHeader"])
    header = change_header(certified[:HEADER_BYTES])
    result = FORGED_STATE_ROOT + certified[HEADER_BYTES + 32 : HEADER_BYTES + RESULT_BYTES]
    vote = header[:12] + b"\1\1" + hash_value(b"header", header) + hash_value(b"result", result)
    forged, domain = (
        header + result + vote + struct.pack("<I", len(RETIRED_INDEXES)),
        b"jonquil/vote" + chain_id,
    )
    for index in RETIRED_INDEXES:
        key = SigningKey(bytes.fromhex((network.homes[index] / "validator.key").read_text()[:64]))
        forged += struct.pack("<H", index) + key.sign(bytes([len(domain)]) + domain + vote).signature

    async def handle_message(connection: ServerConnection, request: Json, message: Json) -> None:
        if request and request["method"] == "getBlock" and message.get("result", {}).get("height") == height:
            message["result"]["certifiedHeader"] = base64.b64encode(forged).decode()
        await connection.send(json.dumps(message))

    return start_websocket_proxy(
        network.base_port + PROXY_PORT_OFFSET, network.get_rpc_port(0), handle_message
    )


def accepts_forgery(client: jonquil.Client, height: int) -> bool:
    try:
        return client.get_block(height).state_root == FORGED_STATE_ROOT.hex()
    except jonquil.VerificationError as error:
        print(f"height {height}: {error}")
        return False
