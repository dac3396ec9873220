"""Runs the JavaScript of docs/http-payments.md and examples/payment.mjs, and verifies what it did."""

import json
import os
import re
import shutil
import socket
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import datetime
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from urllib.request import ProxyHandler, Request, build_opener

import pytest

from jonquil import Client
from localnet import BINARY, REPOSITORY, Localnet

WALKTHROUGH = re.findall(r"```js\n(.*?)```", (REPOSITORY / "docs/http-payments.md").read_text(), re.DOTALL)


@dataclass(frozen=True)
class Application:
    directory: Path
    endpoints: list[str]
    payee: str

    def run_script(self, *steps: str) -> list[str]:
        """Runs `steps` after the signing step of the walk-through, and returns the printed lines."""
        (self.directory / "pay.mjs").write_text("\n".join([WALKTHROUGH[0], *steps]))
        environment = os.environ | {"JONQUIL_ENDPOINTS": ",".join(self.endpoints), "PAYEE": self.payee}
        output = subprocess.check_output(["node", "pay.mjs"], cwd=self.directory, env=environment, text=True)
        return output.splitlines()


@pytest.fixture
def application(localnet: Localnet, tmp_path: Path, recipient: str) -> Application:
    shutil.copy(REPOSITORY / "examples/payment.mjs", tmp_path)
    account = f"--account={next(localnet.account_indexes)}"
    subprocess.check_output([BINARY, "keys", "export", account, tmp_path / "payer.key"])
    # The follower is first.
    return Application(tmp_path, localnet.endpoints[::-1], recipient)


@contextmanager
def drop_responses(endpoint: str, responses: list[bytes]) -> Iterator[str]:
    """Yields the URL of a proxy that appends each response to `responses` instead of returning it."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            request = Request(f"http://{endpoint}", body, {"Content-Type": "application/json"})
            with build_opener(ProxyHandler({})).open(request) as response:
                responses.append(response.read())

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_walkthrough_pays_and_prints_the_verified_history(
    application: Application, localnet: Localnet, client: Client
) -> None:
    status, line, height = application.run_script(*WALKTHROUGH[1:], "console.log(`${result.height}`);")
    assert status == "confirmed success"
    client.raise_highest_height(int(height))
    (entry,) = client.get_account_history(application.payee).entries
    time_text, description = line.split(" ", 1)
    assert (description, entry.transaction.memo) == ("1500 invoice 42 success", b"invoice 42")
    assert (entry.confirmation.time, entry.confirmation.height) == (
        datetime.fromisoformat(time_text),
        int(height),
    )
    command = [BINARY, "query", "history", application.payee, f"--genesis={localnet.genesis}"]
    command += [f"--endpoints={application.endpoints[0]}", f"--state-dir={application.directory}"]
    assert subprocess.check_output(command, text=True).startswith(f"{height}  {time_text}  ")
    assert json.loads(subprocess.check_output([*command, "--json"]))["entries"][0]["timeText"] == time_text


def test_retries_after_a_refused_connection_and_a_lost_response_pay_once(
    application: Application, client: Client
) -> None:
    responses: list[bytes] = []
    with socket.socket() as closed, drop_responses(application.endpoints[1], responses) as proxy_url:
        closed.bind(("127.0.0.1", 0))
        faulty_urls = [f"http://127.0.0.1:{closed.getsockname()[1]}", proxy_url]
        (line,) = application.run_script(
            f"console.log(JSON.stringify(await settlePayment([...{faulty_urls}, ...urls], transaction)));"
        )
    result = json.loads(line)
    assert (result["id"], result["status"]) == (json.loads(responses[0])["result"]["id"], "confirmed")
    client.raise_highest_height(result["height"])
    assert len(client.get_account_history(application.payee).entries) == 1


def test_expiry_failure_and_invalid_input_pay_nothing(application: Application, client: Client) -> None:
    lines = application.run_script("""
        const to = process.env.PAYEE;
        const mistyped = to.slice(0, 9) + (to[9] === "q" ? "p" : "q") + to.slice(10);
        const cases = [
          { lifetimeMs: -4999 }, { amount: 2n ** 63n }, { chainId: "00" }, { to: mistyped }, { amount: -1 },
        ];
        for (const fields of cases) {
          try {
            const result = await settlePayment(urls, signPayment({ key, chainId, to, amount: 1, ...fields }));
            console.log(result.outcome?.reason ?? result.status);
          } catch (error) {
            console.log(error.data?.name ?? error.message.split(' "')[0]);
          }
        }
    """)
    assert lines == [
        "expired",
        "insufficient_balance",
        "InvalidTransaction",
        "invalid address",
        "-1 is not a u64",
    ]
    assert client.get_account_history(application.payee).entries == ()
