"""Every client, and a follower, through HAProxy with the configuration in deploy/."""

import json
import os
import re
import socket
import ssl
import subprocess
import tomllib
from collections.abc import Iterator
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any

import pytest

import jonquil
from jonquil import Client, Signer, Transfer
from localnet import BINARY, REPOSITORY, Localnet, start_process, wait_until
from ports import reserve_port_range

AUTHORIZATION = "Bearer secret"


@dataclass
class Proxy:
    rpc_port: int
    feed_port: int
    follower_port: int
    ca_file: Path
    genesis: str

    def create_client(self, url: str = "https://localhost:{}/rpc", **overrides: Any) -> Client:
        options: Any = {
            "ca_file": self.ca_file,
            "authorization": AUTHORIZATION,
            "connect_timeout": 30,
        } | overrides
        return Client(self.genesis, url.format(self.rpc_port), request_timeout=30, **options)


def create_certificate(path: Path, *options: str) -> None:
    command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
    command += ["-subj", f"/CN={path.stem}", "-out", str(path), "-keyout", f"{path}.key", *options]
    subprocess.run(command, check=True)


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@pytest.fixture(scope="module")
def localnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Localnet]:
    """The load generator would change the accounts of the shared network."""
    with ExitStack() as stack:
        yield Localnet(stack, tmp_path_factory.mktemp("tls") / "net", "--followers", "1")


@pytest.fixture(scope="module")
def proxy(localnet: Localnet, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Proxy]:
    directory, port = tmp_path_factory.mktemp("proxy"), reserve_port_range()
    proxy = Proxy(port, port + 1, port + 2, directory / "authority.pem", localnet.genesis)
    create_certificate(proxy.ca_file)
    create_certificate(
        directory / "server.pem",
        *("-CA", str(proxy.ca_file), "-CAkey", f"{proxy.ca_file}.key"),
        *("-addext", "subjectAltName=DNS:localhost", "-addext", "basicConstraints=CA:FALSE"),
    )
    (directory / "authorizations").write_text(f"{AUTHORIZATION}\n")
    follower_config = tomllib.loads(Path(localnet.homes[-1], "config.toml").read_text())
    variables = {
        "CERTIFICATE_FILE": directory / "server.pem",
        "AUTHORIZATIONS_FILE": directory / "authorizations",
        "RPC_LISTEN_ADDRESS": f"127.0.0.1:{proxy.rpc_port}",
        "RPC_ADDRESS": localnet.endpoints[-1],
        "FEED_LISTEN_ADDRESS": f"127.0.0.1:{proxy.feed_port}",
        "FEED_ADDRESS": follower_config["follower"]["upstreams"][0],
        "FOLLOWER_NETWORK": "127.0.0.1",
    }
    assignments = (f"{name}={value}" for name, value in variables.items())
    with start_process("env", *assignments, "/usr/sbin/haproxy", "-f", REPOSITORY / "deploy/haproxy.cfg"):
        wait_until(lambda: is_listening(proxy.feed_port))
        yield proxy


@pytest.mark.parametrize("scheme", ["https", "wss"])
def test_package_pays_and_streams(proxy: Proxy, signer: Signer, recipient: str, scheme: str) -> None:
    with proxy.create_client(scheme + "://localhost:{}/rpc") as client:
        payment = signer.sign_operation(Transfer(to=recipient, amount=7), lifetime=100)
        height = client.submit_transaction(payment).height
        assert client.get_account(recipient).get_balance().free == 7
        assert client.subscribe_blocks(from_height=height).receive_update().height == height


def test_errors_name_the_certificate_or_the_status(proxy: Proxy) -> None:
    cases: list[tuple[dict[str, Any], str]] = [
        ({"ca_file": None}, "UnknownIssuer"),
        ({"url": "https://127.0.0.1:{}/rpc"}, "not valid for name"),
        ({"authorization": None}, "401"),
        ({"authorization": "Bearer other"}, "401"),
        ({"url": "https://localhost:{}"}, "404"),
    ]
    for overrides, message in cases:
        with proxy.create_client(**overrides) as client, pytest.raises(jonquil.JonquilError, match=message):
            client.get_status()


def test_no_request_without_a_token_reaches_the_node(proxy: Proxy) -> None:
    handshake = {
        "Connection": "Upgrade",
        "Upgrade": "websocket",
        "Sec-WebSocket-Version": "13",
        "Sec-WebSocket-Key": "A" * 22 + "==",
    }
    preflight = {"Origin": "https://shop.example", "Access-Control-Request-Method": "POST"}
    cases = [
        ("OPTIONS", handshake, 401),
        ("GET", handshake | preflight, 401),
        ("POST", preflight, 401),
        ("OPTIONS", handshake | preflight, 204),
        ("OPTIONS", preflight, 204),
    ]
    context = ssl.create_default_context(cafile=proxy.ca_file)
    for method, headers, expected_status in cases:
        with closing(HTTPSConnection("localhost", proxy.rpc_port, context=context)) as connection:
            connection.request(method, "/rpc", headers=headers)
            response = connection.getresponse()
            assert response.status == expected_status, (method, headers)
            if expected_status == 204:
                assert response.getheader("Access-Control-Allow-Origin") == "*"
                assert response.getheader("Access-Control-Allow-Headers") == "*, authorization"


def test_node_limits_the_calls_of_each_client(proxy: Proxy) -> None:
    """One request has all calls, so that only the node can count them."""
    calls = json.dumps([{"jsonrpc": "2.0", "id": 1, "method": "getLinks"}] * 256)
    headers = {
        "Authorization": AUTHORIZATION,
        "Content-Type": "application/json",
        "X-Forwarded-For": "127.0.0.1",
    }
    context = ssl.create_default_context(cafile=proxy.ca_file)

    def is_limited(client_address: str) -> bool:
        connection = HTTPSConnection(
            "localhost", proxy.rpc_port, source_address=(client_address, 0), context=context
        )
        with closing(connection):
            connection.request("POST", "/rpc", calls, headers)
            return b"client_requests_per_second" in connection.getresponse().read()

    wait_until(lambda: is_limited("127.0.0.2"))
    assert not is_limited("127.0.0.3")


def test_invalid_options_are_named(proxy: Proxy) -> None:
    cases: list[tuple[dict[str, Any], str]] = [
        ({"ca_file": "missing.pem"}, "ca_file: missing.pem"),
        ({"ca_file": proxy.genesis}, "at least one PEM certificate"),
        ({"authorization": "Bearer a\r\nHost: b"}, "invalid authorization"),
        ({"url": "https://user:secret@localhost:{}/rpc"}, "use the authorization option"),
    ]
    for overrides, message in cases:
        with pytest.raises(ValueError, match=message):
            proxy.create_client(**overrides)


def test_command_line_and_load_generator(proxy: Proxy, recipient: str, tmp_path: Path) -> None:
    environment = os.environ | {
        "JONQUIL_GENESIS": proxy.genesis,
        "JONQUIL_ENDPOINTS": f"https://localhost:{proxy.rpc_port}/rpc",
        "JONQUIL_CA_FILE": str(proxy.ca_file),
        "JONQUIL_AUTHORIZATION": AUTHORIZATION,
        "JONQUIL_STATE_DIR": str(tmp_path),
    }

    def run_command(arguments: str) -> Any:
        return json.loads(subprocess.check_output([BINARY, *arguments.split(), "--json"], env=environment))

    jonquil.SigningKey.derive_test_account(1).write_file(tmp_path / "key")
    assert (
        run_command(f"tx transfer --key {tmp_path}/key --to {recipient} --amount 1")["status"] == "confirmed"
    )
    for option in ("", "--presign"):
        report = run_command(f"load --accounts 200 --rate 50 --duration 1s {option}")
        assert report["confirmed"] > 0


def test_follower_follows_and_forwards(proxy: Proxy, signer: Signer, recipient: str, tmp_path: Path) -> None:
    home, endpoint = tmp_path / "home", f"127.0.0.1:{proxy.follower_port}"
    options = ["--home", str(home), "--follower", "--upstreams", f"tls://localhost:{proxy.feed_port}"]
    options += ["--rpc-listen", endpoint, "--monitoring-listen", f"127.0.0.1:{proxy.follower_port + 1}"]
    subprocess.run([BINARY, "init", *options], check=True)
    for path in Path(proxy.genesis).parent.glob("genesis.*"):
        (home / path.name).write_bytes(path.read_bytes())
    (home / "authority.pem").write_bytes(proxy.ca_file.read_bytes())
    config_path = home / "config.toml"
    config_path.write_text(
        re.sub("(?m)^(?=upstreams)", 'ca_file = "authority.pem"\n', config_path.read_text())
    )

    def is_active() -> bool:
        with suppress(jonquil.JonquilError):
            return client.get_status().phase == "active"
        return False

    with start_process(BINARY, "node", "--home", home), Client(proxy.genesis, endpoint) as client:
        wait_until(is_active)
        payment = signer.sign_operation(Transfer(to=recipient, amount=1), lifetime=100)
        assert client.submit_transaction(payment).failure_reason is None
