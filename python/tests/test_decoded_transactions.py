"""What a transaction did and cost, through the package, plain HTTP and the command line."""

import csv
import io
import json
import subprocess
from base64 import b64decode, b64encode
from collections.abc import Iterator
from contextlib import ExitStack
from datetime import timedelta
from typing import Any
from urllib.request import Request, urlopen

import pytest

import jonquil
from localnet import BINARY, REPOSITORY, TIMEOUT_SECONDS
from test_markets import Exchange


@pytest.fixture(scope="module")
def exchange(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Exchange]:
    with ExitStack() as stack:
        exchange = Exchange(stack, tmp_path_factory.mktemp("decoded"))
        exchange.list_asset("BTC")
        yield exchange


def run_command(exchange: Exchange, *arguments: str, exit_code: int = 0, input_text: str = "") -> str:
    environment = {
        "JONQUIL_GENESIS": exchange.localnet.genesis,
        "JONQUIL_ENDPOINTS": exchange.localnet.endpoints[0],
        "JONQUIL_STATE_DIR": ".",
    }
    (exchange.directory / f"{exchange.client.chain_id}.height").write_text(
        str(exchange.client.highest_height)
    )
    result = subprocess.run(
        [BINARY, *arguments],
        cwd=exchange.directory,
        env=environment,
        input=input_text,
        timeout=TIMEOUT_SECONDS,
        capture_output=True,
        text=True,
    )
    assert result.returncode == exit_code, result.stderr
    return result.stdout


def call_method(exchange: Exchange, method: str, **parameters: object) -> Any:
    body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}).encode()
    request = Request(f"http://{exchange.localnet.endpoints[0]}", body, {"Content-Type": "application/json"})
    with urlopen(request, timeout=TIMEOUT_SECONDS) as response:
        return json.load(response)["result"]


def test_every_interface_shows_what_a_transaction_paid(exchange: Exchange) -> None:
    payer, payee, client = exchange.create_trader("BTC"), exchange.issuer.address, exchange.client
    transfer = jonquil.Transfer(to=payee, amount=2_500_000)
    transaction = payer.sign_operation(transfer, memo=b"invoice 7")
    confirmation = client.submit_transaction(transaction)
    details = client.get_transaction(transaction.id)
    assert isinstance(details, jonquil.TransactionDetails)
    assert (details.transaction.operation, details.transaction.memo) == (transfer, b"invoice 7")
    assert (details.transaction.signer, details.payer, details.fee) == (payer.address, payer.address, 1000)
    assert len({details, confirmation, client.get_transaction(transaction)}) == 1
    [in_block] = client.get_block_transactions(details.height)
    assert (in_block, in_block.transaction.operation, in_block.fee) == (details, transfer, 1000)

    operation = {"op": "transfer", "to": payee, "asset": 0, "amount": "2500000"}
    expected = {
        "signer": payer.address,
        "payer": payer.address,
        "fee": "1000",
        "memoText": "invoice 7",
        "payload": {"operation": operation, "memo": b"invoice 7".hex()},
    }
    value = call_method(exchange, "getTransaction", id=transaction.id, minHeight=details.height)["value"]
    assert value["time"] == details.time_us
    for decoded in (
        value,
        call_method(exchange, "getBlock", height=details.height, detail="full")["outcomes"][0],
        json.loads(run_command(exchange, "query", "transaction", transaction.id, "--json")),
        json.loads(run_command(exchange, "query", "block", f"{details.height}", "--full", "--json"))[
            "transactions"
        ][0],
    ):
        assert {name: decoded[name] for name in expected} == expected
    text = " ".join(run_command(exchange, "query", "transaction", transaction.id).split())
    assert f'transfer 2.5 USDC from {payer.address} to {payee} memo "invoice 7"' in text
    assert "fee 0.001 USDC" in text


def test_decode_shows_the_signed_fields_and_rejects_an_edit(exchange: Exchange) -> None:
    options = ["--account=1", "--to=2", "--amount=1.5 BTC", "--memo=rent\nsigner other", "--sign-only"]
    encoded = run_command(exchange, "tx", "transfer", *options)
    (exchange.directory / "parameters.json").write_text(
        run_command(exchange, "query", "parameters", "--json")
    )
    text = run_command(exchange, "tx", "decode", "-", "--parameters=parameters.json", input_text=encoded)
    for expected in ("transfer 1.5 BTC from", r'"rent\nsigner other"', " valid on chain"):
        assert expected in text
    edited = b64encode(b64decode(encoded).replace(b"rent", b"gift")).decode()
    value = json.loads(run_command(exchange, "tx", "decode", edited, "--json", exit_code=1))
    assert (value["memoText"], value["signatureValid"]) == ("gift\nsigner other", False)


def test_csv_has_every_page_of_a_time_range_and_no_formula(exchange: Exchange) -> None:
    signer, client = exchange.create_trader("BTC"), exchange.client
    transfer = jonquil.Transfer(to=exchange.issuer.address, amount=1)
    cells = {
        b"=1+1": "'=1+1",
        b" @SUM(A1)": "' @SUM(A1)",
        b"007": "'007",
        b'a,"b"': '\'a,"b"',
        b"Mai 5": "'Mai 5",
        b"a\r\n=1;=2": r"'a\r\n=1\u{3b}=2",
        b"\xff": "'\ufffd",
        b"": "",
    }
    memos = [*cells, *[b""] * 1000]
    place = exchange.units.build_place(
        market="BTC", order_id=1, side="buy", price="10.5 USDC", quantity="0.5 BTC"
    )
    first = exchange.submit_operation(signer, place)
    results = client.submit_transactions([signer.sign_operation(transfer, memo=memo) for memo in memos])
    assert all(isinstance(result, jonquil.Confirmation) for result in results)
    cancel = jonquil.Cancel(market=place.market, order_id=1)
    last = exchange.submit_operation(signer, jonquil.Batch(items=[cancel, place]))
    exchange.submit_operation(signer, transfer)

    bounds = [
        f"--{name}-time={it.time:%Y-%m-%dT%H:%M:%S.%f}Z" for name, it in (("from", first), ("to", last))
    ]
    text = run_command(exchange, "query", "history", signer.address, "--csv", *bounds)
    batch, *transfers, order = csv.DictReader(io.StringIO(text))
    assert [(row["memo_hex"], row["memo_cell"]) for row in transfers[::-1]] == [
        (it.hex(), cells[it]) for it in memos
    ]
    assert {(row["amount"], row["symbol"], row["fee"]) for row in transfers} == {
        ("0.000001", "USDC", "0.001")
    }
    assert (order["operation"], order["price"], order["quantity"]) == ("place", "10.5", "0.5")
    assert batch["description"] == (
        f"batch per_item [cancel order 1 in market {place.market}; "
        f"place order 1 in market {place.market}: buy 0.5 BTC at 10.5 USDC gtc]"
    )


@pytest.mark.parametrize("bound_name", ["time", "height"])
def test_csv_waits_for_the_end_of_its_range(exchange: Exchange, bound_name: str) -> None:
    block = exchange.client.get_block()
    to_time, to_height = block.time + timedelta(seconds=2), block.height + 25
    bound = f"{to_time:%Y-%m-%dT%H:%M:%S.%f}Z" if bound_name == "time" else to_height
    run_command(exchange, "query", "history", exchange.issuer.address, "--csv", f"--to-{bound_name}={bound}")
    end = json.loads(run_command(exchange, "query", "block", "--json"))
    # A slow chain ends the wait for a height by its time.
    assert end["time"] >= block.time_us + 2_000_000 or (bound_name == "height" and end["height"] >= to_height)


def test_command_line_decodes_every_kind_of_block_content() -> None:
    for case in json.loads((REPOSITORY / "vectors/contents.json").read_text())["blocks"][-1]["transactions"]:
        command, expected = [BINARY, "tx", "decode", case["transaction"]], case["expected"]
        text, output = (
            subprocess.run(command + it, capture_output=True, text=True) for it in ([], ["--json"])
        )
        assert text.returncode == (0 if expected["payload"] or expected["isSkip"] else 1), text.stderr
        payload, has_former_id = json.loads(output.stdout)["payload"], case["name"] == "former ID"
        assert ("also names order 8" in text.stdout) == has_former_id
        assert not has_former_id or payload.pop("formerIds")[0]["orderId"] == "8"
        assert payload == expected["payload"]
