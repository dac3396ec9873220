"""The methods and the exceptions of the client, on a running cluster."""

import inspect
import json
import os
import pickle
import re
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from unittest import mock

import pytest
from websockets import ConnectionClosed
from websockets.sync.server import ServerConnection, serve

import jonquil
from jonquil import Batch, Cancel, CancelAll, Client, Place, PriceLevel, Replace, Signer, Transfer
from lib.faults import compile_clock_offset
from localnet import REPOSITORY, Localnet, wait_until
from test_concurrency import run_script


def test_transfer_is_confirmed_and_read_back(client: Client, signer: Signer, recipient: str) -> None:
    transaction = signer.sign_operation(Transfer(to=recipient, amount=7), memo="rent")
    assert client.get_transaction(transaction.id) == "unknown"
    confirmation = client.submit_transaction(transaction)
    assert (confirmation.transaction_id, confirmation.failure_reason) == (transaction.id, None)
    assert client.highest_height >= confirmation.height
    account = client.get_account(recipient)
    assert account.balances == (jonquil.AssetBalance(0, 7, 0),)
    assert account.get_balance(1).free == 0
    assert client.get_transaction(transaction.id) == confirmation
    assert pickle.loads(pickle.dumps(confirmation)) == confirmation

    block = client.get_block(confirmation.height, include_transaction_ids=True)
    assert block.transaction_ids is not None
    assert (block.transaction_ids[confirmation.index], block.time_us) == (
        transaction.id,
        confirmation.time_us,
    )
    assert client.get_block(block.height - 1).block_id == block.parent_id
    assert client.get_status().chain_id == client.chain_id


def test_saved_bytes_execute_once(localnet: Localnet, signer: Signer, recipient: str) -> None:
    data = signer.sign_operation(Transfer(to=recipient, amount=7)).to_bytes()
    confirmations = set()
    for index in range(3):
        with localnet.create_client(index) as client:
            confirmations.add(client.submit_transaction(jonquil.Transaction.from_bytes(data)))
            assert client.get_account(recipient).get_balance().free == 7
    assert len(confirmations) == 1


def test_orders_rest_fill_and_fail(localnet: Localnet, client: Client, signer: Signer) -> None:
    maker = Signer(localnet.allocate_trader(client), client.chain_id)

    def execute_operation(signer: Signer, operation: jonquil.Operation) -> jonquil.Receipt:
        return client.submit_transaction(signer.sign_operation(operation)).receipt

    execute_operation(maker, Place(market=0, order_id=2, side="sell", price=12, quantity=5))
    execute_operation(maker, Replace(market=0, order_id=2, price=10, quantity=5))
    take = Place(market=0, order_id=1, side="buy", price=11, quantity=3, time_in_force="ioc")
    fill = jonquil.Fill(maker.address, 2, "sell", 10, 3)
    assert execute_operation(signer, take) == jonquil.Success((fill,), (), 0)
    assert client.get_order_book(0, depth=1).asks == (PriceLevel(10, 2, 1),)
    assert client.get_open_orders(maker.address).orders == (jonquil.OpenOrder(2, 0, "sell", 10, 2, "gtc"),)
    assert client.get_open_orders(maker.address, after_order_id=2).orders == ()
    assert execute_operation(maker, Cancel(market=0, order_id=2)) == jonquil.Success((), (), 0)
    assert execute_operation(maker, Cancel(market=0, order_id=2)) == jonquil.Failure("order_not_found")


def test_trade_key_sends_batches_until_it_is_revoked(client: Client, signer: Signer) -> None:
    key = jonquil.SigningKey.generate_random()
    granted = client.submit_transaction(signer.sign_operation(jonquil.GrantKey(key.address))).receipt
    delegation = client.get_trade_keys(signer.address).find_delegation(key.address)
    assert delegation is not None and granted == jonquil.KeyGranted(delegation.grant_id)
    trader = Signer(key, client.chain_id, delegation=delegation)
    order, missing = (
        Place(market=1, order_id=1, side="buy", price=5, quantity=2),
        Cancel(market=1, order_id=2),
    )

    aborted = client.submit_transaction(trader.sign_operation(Batch([order, missing], "all_or_nothing")))
    assert (aborted.receipt, aborted.failure_reason) == (
        jonquil.BatchAborted(1, "order_not_found"),
        "order_not_found",
    )
    receipt = client.submit_transaction(trader.sign_operation(Batch([order, missing, CancelAll()]))).receipt
    results = (jonquil.Success((), (), 2), jonquil.Failure("order_not_found"), jonquil.CancelledAll(1, None))
    assert receipt == jonquil.BatchResults(results)
    with pytest.raises(ValueError, match="a trade key can only"):
        trader.sign_operation(Transfer(to=key.address, amount=1))

    client.submit_transaction(signer.sign_operation(jonquil.RevokeKey(key.address)))
    assert client.submit_transaction(trader.sign_operation(order)).failure_reason == "unauthorized_key"


def test_reduced_order_is_cancelled_at_the_deadline(client: Client, signer: Signer) -> None:
    schedule = jonquil.ScheduleCancel.from_timeout(3600)
    order = Place(market=1, order_id=1, side="buy", price=5, quantity=9)
    batch = Batch([schedule, order, jonquil.Reduce(market=1, order_id=1, quantity=4)])
    client.submit_transaction(signer.sign_operation(batch))
    assert client.get_cancel_deadline(signer.address).deadline_us == schedule.deadline_us
    assert client.get_account(signer.address).get_balance().held == 20
    client.submit_transaction(signer.sign_operation(jonquil.ScheduleCancel.from_timeout(0.5)))
    wait_until(lambda: client.get_account(signer.address).get_balance().held == 0)
    client.submit_transaction(signer.sign_operation(jonquil.ScheduleCancel(deadline_us=None)))
    assert client.get_cancel_deadline(signer.address).deadline_us is None


def test_bulk_submission_has_a_result_per_item(client: Client, signer: Signer, recipient: str) -> None:
    transfer = Transfer(to=recipient, amount=1)
    transactions = [signer.sign_operation(transfer) for _ in range(50)]
    foreign = Signer(jonquil.SigningKey.generate_random(), "ab" * 32).sign_operation(transfer)
    refusal, *confirmations = client.submit_transactions([foreign, *transactions])
    assert [item.transaction_id for item in confirmations] == [item.id for item in transactions]
    assert client.get_account(recipient).get_balance().free == 50
    assert client.submit_transactions([]) == ()

    assert isinstance(refusal, jonquil.TransactionRefusedError)
    assert (refusal.transaction_id, refusal.retry) == (foreign.id, "never")
    cause = pickle.loads(pickle.dumps(refusal.__cause__))
    assert isinstance(cause, jonquil.InvalidTransactionError)
    assert (cause.name, cause.code, cause.retry) == ("InvalidTransaction", 1006, "never")


def test_expiry_is_verified(client: Client, signer: Signer, recipient: str) -> None:
    transaction = signer.sign_operation(Transfer(to=recipient, amount=1), lifetime=0.1)
    with pytest.raises(jonquil.TransactionExpiredError) as caught:
        client.resolve_transaction(transaction)
    assert (caught.value.name, caught.value.transaction_id) == ("TransactionExpired", transaction.id)


def test_read_never_goes_below_the_highest_height(localnet: Localnet, recipient: str) -> None:
    with localnet.create_client(0) as client:
        client.raise_highest_height(10**9)
        with pytest.raises(jonquil.NodeBehindError) as caught:
            client.get_account(recipient)
    assert (caught.value.retry, caught.value.endpoint) == ("later", localnet.endpoints[0])


def test_answer_of_another_chain_is_rejected(localnet: Localnet, recipient: str, tmp_path: Path) -> None:
    genesis = tmp_path / "genesis.json"
    genesis.write_text(Path(localnet.genesis).read_text().replace("insecure-testnet", "another-testnet"))
    with Client(genesis, localnet.endpoints[0]) as client, pytest.raises(jonquil.VerificationError):
        client.get_account(recipient)


def test_checkpoint_is_the_root_of_trust(localnet: Localnet, client: Client, tmp_path: Path) -> None:
    path, checkpoint = tmp_path / "checkpoint.json", json.loads(client.fetch_checkpoint())

    def read_block(**changes: object) -> jonquil.Block:
        path.write_text("\ufeff" + json.dumps(checkpoint | changes), encoding="utf-8")
        with Client(localnet.genesis, localnet.endpoints[0], trusted_checkpoint=path) as restarted:
            return restarted.get_block()

    assert read_block().height > 0
    with pytest.raises(jonquil.VerificationError):
        read_block(epoch_id="ab" * 32)
    with pytest.raises(ValueError, match="another chain"):
        read_block(chain_id="ab" * 32)
    with pytest.raises(ValueError, match="epoc_id"):
        read_block(epoc_id=1)


def test_unreachable_endpoint_is_skipped(localnet: Localnet, recipient: str) -> None:
    with socket.socket() as reserved:
        reserved.bind(("127.0.0.1", 0))
        endpoint = f"127.0.0.1:{reserved.getsockname()[1]}"
        with Client(localnet.genesis, endpoint) as client, pytest.raises(jonquil.UnreachableError):
            client.get_status()
        with Client(localnet.genesis, f"{endpoint},{localnet.endpoints[0]}") as client:
            wait_until(lambda: client.get_account(recipient).height > 0)


def test_invalid_arguments_name_the_cause(localnet: Localnet, client: Client) -> None:
    with pytest.raises(TypeError, match="request_timeot"):
        Client(localnet.genesis, localnet.endpoints, request_timeot=1)  # type: ignore[call-arg]
    with pytest.raises(ValueError, match="request_timeout"):
        Client(localnet.genesis, localnet.endpoints, request_timeout=float("nan"))
    with pytest.raises(ValueError, match="at least one endpoint"):
        Client(localnet.genesis, [])
    with pytest.raises(ValueError, match=r"missing\.json"):
        Client("missing.json", localnet.endpoints)
    with pytest.raises(ValueError, match="address: invalid address"):
        client.get_account("jq1")
    with pytest.raises(ValueError, match="height must be at least 1"):
        client.get_block(0)
    with pytest.raises(ValueError, match="limit must be at least 1"):
        client.get_account_history(jonquil.SigningKey.derive_test_account(0).address, limit=0)


def test_every_rpc_error_has_a_class() -> None:
    source = (REPOSITORY / "crates/api/src/error.rs").read_text()
    names = set(re.findall(r"Self::(\w+) => -?\d+,$", source, re.MULTILINE))
    assert {error_class.name for error_class in jonquil.RpcError.__subclasses__()} == names


def test_both_clients_have_every_native_method() -> None:
    def list_methods(owner: type) -> set[str]:
        return {name for name in dir(owner) if not name.startswith("_")}

    methods = list_methods(jonquil.AsyncClient)
    assert methods == list_methods(Client)
    assert list_methods(jonquil._native.NativeClient) - methods == {"get_chain_id", "get_highest_height"}
    assert inspect.iscoroutinefunction(jonquil.AsyncClient.get_account)


def test_only_the_first_submission_is_refused(localnet: Localnet, signer: Signer, recipient: str) -> None:
    transfer, now_us = Transfer(to=recipient, amount=1), time.time_ns() // 1000
    stored = signer.sign_operation(transfer, valid_from_us=now_us, lifetime=120)
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        with Client(localnet.genesis, f"127.0.0.1:{closed_port.getsockname()[1]}") as client:
            first, second = (signer.sign_operation(transfer, lifetime=100) for _ in range(2))
            with pytest.raises(jonquil.TransactionRefusedError):
                client.submit_transaction(first)
            for transaction in (first, stored):
                with pytest.raises(jonquil.OutcomeUnknownError):
                    client.submit_transaction(transaction)
            with pytest.raises(jonquil.OutcomeUnknownError):
                client.resubmit_transaction(second)


def test_key_file_is_refused_as_any_other_file(localnet: Localnet, tmp_path: Path) -> None:
    key, key_path, change_path = (
        jonquil.SigningKey.from_bytes(b"\x12" * 32),
        tmp_path / "a.key",
        tmp_path / "change.json",
    )
    key.write_file(key_path)
    with localnet.create_client() as client:
        client.propose_parameter_change(change_path, max_account_orders=1000)
        calls: list[Callable[[], object]] = [
            lambda: key.sign_change(change_path, key_path),
            lambda: client.propose_parameter_change(key_path, max_account_orders=1000),
            lambda: key.sign_change(key_path, tmp_path / "a.approval"),
            lambda: jonquil.describe_change(key_path),
            lambda: client.submit_change(change_path, [key_path]),
            lambda: jonquil.Client(key_path, localnet.endpoints),
            lambda: jonquil.Client(localnet.genesis, localnet.endpoints, trusted_checkpoint=key_path),
        ]
        for call in calls:
            with pytest.raises((ValueError, OSError), match="holds a secret key"):
                call()
    assert jonquil.SigningKey.read_file(key_path).address == key.address


def test_outdated_read_succeeds_with_a_warning(localnet: Localnet, client: Client, tmp_path: Path) -> None:
    assert not client.is_outdated(replace(client.get_block(), time_us=time.time_ns() // 1000))
    script = """
import asyncio, warnings
address = SigningKey.derive_test_account(0).address
async def read_account():
    async with AsyncClient(*sys.argv[1:]) as client:
        await client.get_account(address)
with warnings.catch_warnings(record=True, action="always") as records:
    print(client.is_outdated(client.get_block(1)), len(records))
    client.get_block(), client.get_account_history(address), asyncio.run(read_account())
    print(*(f"{record.category.__name__}@{record.filename}" for record in records))
"""
    with mock.patch.dict(os.environ, LD_PRELOAD=str(compile_clock_offset(tmp_path, offset_seconds=60))):
        lines = run_script(localnet, script)
    assert lines == ["True 0", " ".join(["OutdatedStateWarning@<string>"] * 3)]


def test_outdated_stream_warns_unless_it_replays_history(localnet: Localnet, tmp_path: Path) -> None:
    script = """
import warnings
def count_warnings(subscribe, *arguments, **options):
    with warnings.catch_warnings(record=True, action="always") as records:
        subscribe(*arguments, **options).receive_update()
    return len(records)
print(count_warnings(client.subscribe_book, 0), count_warnings(client.subscribe_blocks))
print(count_warnings(client.subscribe_blocks, from_height=1))
with warnings.catch_warnings(action="ignore"):
    stream = client.subscribe_book(0)
with warnings.catch_warnings(action="error"):
    try:
        stream.receive_update()
    except UserWarning:
        print(client.is_outdated(stream.receive_update()))
"""
    with mock.patch.dict(os.environ, LD_PRELOAD=str(compile_clock_offset(tmp_path, offset_seconds=60))):
        assert run_script(localnet, script) == ["2 2", "0", "True"]


def test_error_of_a_later_release_keeps_its_code_and_retry_hint(localnet: Localnet) -> None:
    error = {"code": 1099, "message": "text", "data": {"name": "FutureKind", "retry": "never"}}

    def refuse_requests(connection: ServerConnection) -> None:
        with suppress(ConnectionClosed):
            for text in connection:
                request = json.loads(text)
                answer = {"error": error} if request["method"] == "getStatus" else {"result": 1}
                connection.send(json.dumps({"jsonrpc": "2.0", "id": request["id"], **answer}))

    with serve(refuse_requests, "127.0.0.1", 0) as server:
        threading.Thread(target=server.serve_forever).start()
        endpoint = f"127.0.0.1:{server.socket.getsockname()[1]}"
        with (
            Client(localnet.genesis, endpoint) as client,
            pytest.raises(jonquil.RpcError, match="FutureKind") as raised,
        ):
            client.get_status()
    assert (raised.value.name, raised.value.code, raised.value.retry) == ("Unknown", 1099, "never")
