"""Version 2 transactions through the package and the command line, on a validator and on a follower."""

import json
import os
import subprocess
import time
from base64 import b64decode
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest

import jonquil
import vectors
from jonquil import Cancel, Client, Confirmation, Place, Replace, Signer, Transaction, Transfer
from lib.faults import CLOCK_SOURCE, compile_clock_offset, compile_library
from localnet import BINARY, ENDPOINT_INDEXES, Localnet
from test_concurrency import run_script
from transactions import decode_envelope

BID = Place(market=5, order_id=1, side="buy", price=1, quantity=1)
BID_ARGUMENTS = "--market 5 --order-id 1 --price 1 --quantity 1"


def list_positions(results: Any) -> list[tuple[int, int]]:
    assert all(isinstance(item, Confirmation) and item.failure_reason is None for item in results), results
    return [(item.height, item.index) for item in results]


class CommandLine:
    """Runs `jonquil tx` with a new account and state directory."""

    def __init__(self, localnet: Localnet, directory: Path, endpoint_index: int = 0) -> None:
        self.key, self.key_path = localnet.allocate_key(), directory / "sender.key"
        self.key.write_file(self.key_path)
        self.environment = os.environ | {
            "JONQUIL_GENESIS": localnet.genesis,
            "JONQUIL_ENDPOINTS": localnet.endpoints[endpoint_index],
            "JONQUIL_STATE_DIR": str(directory),
        }

    def run_transaction(self, arguments: str, **environment: str) -> Any:
        command = [BINARY, "tx", *arguments.split(), f"--key={self.key_path}", "--json"]
        return json.loads(subprocess.check_output(command, env=self.environment | environment))

    def sign_transaction(self, arguments: str, **environment: str) -> Transaction:
        encoded = self.run_transaction(f"{arguments} --sign-only", **environment)["transaction"]
        return Transaction.from_bytes(b64decode(encoded))


@pytest.mark.parametrize("endpoint_index", ENDPOINT_INDEXES)
def test_default_session_executes_in_signing_order(
    localnet: Localnet, signer: Signer, recipient: str, endpoint_index: int
) -> None:
    replacements = [Replace(market=5, order_id=1, price=1, quantity=quantity) for quantity in range(2, 30)]
    operations: list[jonquil.Operation] = [BID, *replacements, Transfer(to=recipient, amount=7)]
    with localnet.create_client(endpoint_index) as client:
        transactions = [signer.sign_operation(operation) for operation in operations]
        assert {item.session_id for item in transactions} == {transactions[0].session_id} != {None}
        positions = list_positions(client.submit_transactions(transactions))
        assert positions == sorted(positions)
        assert [item.quantity for item in client.get_open_orders(signer.address).orders] == [29]
        cancel = signer.sign_operation(Cancel(market=5, order_id=1))
        assert client.submit_transaction(cancel).failure_reason is None
        assert client.get_open_orders(signer.address).orders == ()
        entries = client.get_account_history(signer.address).entries
        assert [entry.transaction for entry in reversed(entries)] == [*transactions, cancel]


@pytest.mark.parametrize("endpoint_index", ENDPOINT_INDEXES)
def test_withheld_payment_is_skipped_and_never_executes(
    localnet: Localnet, signer: Signer, recipient: str, endpoint_index: int
) -> None:
    with localnet.create_client(endpoint_index) as client:
        first, withheld, last = (
            signer.sign_operation(Transfer(to=recipient, amount=amount), lifetime=110)
            for amount in (1, 10, 100)
        )
        assert last.after_us == withheld.valid_from_us
        list_positions(client.submit_transactions([first, last]))
        with pytest.raises(jonquil.TransactionExpiredError):
            client.submit_transaction(withheld)
        assert client.get_block().time_us < withheld.expires_at_us
        # The floor has passed this one too, but it has executed.
        assert client.resubmit_transaction(Transaction.from_bytes(first.to_bytes())).failure_reason is None
        assert client.get_account(recipient).get_balance().free == 101
        assert len(client.get_account_history(signer.address).entries) == 2


def test_unpaid_replacement_neither_executes_late_nor_loses_a_successor(
    tmp_path: Path, recipient: str
) -> None:
    operations: list[jonquil.Operation] = [
        Place(market=5, order_id=2, side="buy", price=1, quantity=979),
        Replace(market=5, order_id=1, price=1, quantity=1),
        Cancel(market=5, order_id=2),
        Cancel(market=5, order_id=1),
        Transfer(to=recipient, amount=200),
    ]
    with ExitStack() as stack:
        localnet = Localnet(stack, tmp_path / "net", "--fee=10", "--deposit=0", "--followers=1")
        bank = Signer(localnet.allocate_key(), localnet.chain_id)
        for endpoint_index in ENDPOINT_INDEXES:
            client = stack.enter_context(localnet.create_client(endpoint_index))
            trader = Signer(jonquil.SigningKey.generate_random(), localnet.chain_id)
            client.submit_transaction(bank.sign_operation(Transfer(to=trader.address, amount=1000)))
            client.submit_transaction(trader.sign_operation(BID))
            bid, replacement, *successors = client.submit_transactions(
                list(map(trader.sign_operation, operations))
            )
            assert isinstance(replacement, jonquil.TransactionExpiredError | jonquil.TransactionRefusedError)
            positions = list_positions([bid, *successors])
            assert positions == sorted(positions)
            assert client.get_account(trader.address).get_balance() == jonquil.AssetBalance(0, 750, 0)


def test_stored_payments_of_an_ended_process_execute_once(
    localnet: Localnet, client: Client, recipient: str
) -> None:
    script = f"""
signer = Signer(SigningKey.derive_test_account({next(localnet.account_indexes)}), client.chain_id)
payments = [signer.sign_operation(Transfer(to="{recipient}", amount=10**index)) for index in range(4)]
client.submit_transactions(payments[:2])
for payment in payments:
    print(payment.to_bytes().hex())
"""
    payments = [Transaction.from_bytes(bytes.fromhex(line)) for line in run_script(localnet, script)]
    positions = list_positions(client.submit_transactions(payments))
    assert positions == sorted(positions)
    assert client.get_account(recipient).get_balance().free == 1111


def test_post_dated_session_keeps_its_order_and_delays_no_other(
    client: Client, signer: Signer, recipient: str
) -> None:
    session, transfer = signer.open_session(), Transfer(to=recipient, amount=1)
    start_us = time.time_ns() // 1000 + 2_000_000
    schedule = [session.sign_operation(transfer, valid_from_us=start_us + index) for index in range(3)]
    with pytest.raises(ValueError, match=f"valid_from {start_us + 2} must exceed"):
        session.sign_operation(transfer, valid_from_us=start_us + 2)
    current = signer.sign_operation(transfer)
    assert current.after_us is None and current.session_id not in (None, session.session_id)
    results = client.submit_transactions([*schedule, current])
    positions = list_positions(results)[:3]
    assert positions == sorted(positions)
    assert client.get_block(positions[0][0]).time_us >= start_us


def test_nonce_or_window_of_the_caller_makes_a_transaction_independent(
    client: Client, signer: Signer
) -> None:
    transactions = [signer.sign_operation(BID, nonce=7), signer.sign_operation(BID, valid_from_us=100)]
    assert [(item.to_bytes()[0], item.session_id, item.after_us) for item in transactions] == [
        (1, None, None)
    ] * 2


def test_nonce_of_a_stored_session_transaction_signs_no_retry(signer: Signer) -> None:
    session = signer.open_session()
    stored = [session.sign_operation(BID, valid_from_us=100 + index).to_bytes() for index in range(100)]
    nonces = {Transaction.from_bytes(data).nonce for data in stored}
    assert len(nonces) == 100
    for nonce in nonces:
        with pytest.raises(ValueError, match="explicit nonce"):
            signer.sign_operation(BID, nonce=nonce)


def test_forked_process_continues_no_session_of_its_parent(
    localnet: Localnet, client: Client, recipient: str
) -> None:
    script = f"""
signer = Signer(SigningKey.derive_test_account({next(localnet.account_indexes)}), client.chain_id)
session, transfer = signer.open_session(), Transfer(to="{recipient}", amount=1)
inherited = signer.sign_operation(transfer, lifetime=100)
for _ in range(2):
    if os.fork():
        os.wait()
        continue
    try:
        session.sign_operation(transfer)
    except ValueError as error:
        print("fork" in str(error), signer.sign_operation(transfer).session_id)
    client = Client(*sys.argv[1:])
    payment = signer.sign_operation(transfer)
    client.submit_transaction(payment)
    print(payment.session_id, flush=True)
    os._exit(0)
client.submit_transaction(inherited)
print(inherited.session_id)
"""
    first_result, first_id, second_result, second_id, parent_id = run_script(localnet, script)
    assert first_result == second_result == "True None"
    assert len(set(map(int, [first_id, second_id, parent_id]))) == 3
    client.submit_transaction(
        Signer(localnet.allocate_key(), client.chain_id).sign_operation(jonquil.CancelAll())
    )
    assert client.get_account(recipient).get_balance().free == 3


def test_package_decodes_the_session_vectors() -> None:
    for case in vectors.read_vectors("signing.json")["sessionSigning"]:
        transaction = Transaction.from_bytes(b64decode(case["transaction"]))
        actual = transaction.id, transaction.session_id, transaction.after_us
        assert actual == (case["id"], int(case["sessionId"]), case["after"])


@pytest.mark.parametrize("endpoint_index", ENDPOINT_INDEXES)
def test_each_command_has_its_own_session(
    localnet: Localnet, client: Client, recipient: str, tmp_path: Path, endpoint_index: int
) -> None:
    command_line = CommandLine(localnet, tmp_path, endpoint_index)
    stored = command_line.sign_transaction(f"transfer --to {recipient} --amount 1")
    for arguments in (
        f"transfer --to {recipient} --amount 10",
        f"place {BID_ARGUMENTS} --side buy",
        f"replace {BID_ARGUMENTS}",
        "cancel --market 5 --order-id 1",
    ):
        assert command_line.run_transaction(arguments)["status"] == "confirmed"
    assert client.submit_transaction(stored).failure_reason is None
    assert client.get_account(recipient).get_balance().free == 11
    entries = client.get_account_history(command_line.key.address).entries
    envelopes = [decode_envelope(entry.transaction.to_bytes()) for entry in entries]
    assert [item.after for item in envelopes] == [None, 0, 0, 0, 0]
    assert len({item.nonce for item in envelopes}) == 5


def test_command_with_a_fast_clock_is_ordered_before_a_later_cancel_or_refused_if_offline(
    localnet: Localnet, client: Client, tmp_path: Path
) -> None:
    command_line = CommandLine(localnet, tmp_path)
    library_path = str(compile_clock_offset(tmp_path, offset_seconds=60))
    placement = command_line.run_transaction(f"place {BID_ARGUMENTS} --side buy", LD_PRELOAD=library_path)
    cancel = command_line.run_transaction("cancel-all")
    order = command_line.sign_transaction(f"place {BID_ARGUMENTS} --side buy", LD_PRELOAD=library_path)
    with pytest.raises(jonquil.SubmissionError, match="cannot be post-dated"):
        client.submit_transaction(order)
    entries = client.get_account_history(command_line.key.address).entries
    valid_from_times = {entry.transaction.id: entry.transaction.valid_from_us for entry in entries}
    assert valid_from_times[placement["id"]] < valid_from_times[cancel["id"]] < order.valid_from_us
    assert cancel["receipt"]["orderCount"] == 1


@pytest.mark.parametrize("offset_seconds", [0, 4, 12])
def test_cancel_voids_an_offline_order_that_is_submitted_after_it(
    localnet: Localnet, client: Client, tmp_path: Path, offset_seconds: int
) -> None:
    command_line = CommandLine(localnet, tmp_path)
    library_path = str(compile_clock_offset(tmp_path, offset_seconds))
    order = command_line.sign_transaction(f"place {BID_ARGUMENTS} --side buy", LD_PRELOAD=library_path)
    command_line.run_transaction("cancel-all", LD_PRELOAD=library_path)
    assert client.submit_transaction(order).failure_reason == "order_voided"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the stored valid_from post-dates the cancel")
def test_cancel_after_an_offline_signing_with_a_fast_clock_is_not_post_dated(
    localnet: Localnet, client: Client, tmp_path: Path
) -> None:
    command_line = CommandLine(localnet, tmp_path)
    library_path = str(compile_clock_offset(tmp_path, offset_seconds=12))
    command_line.sign_transaction("transfer --to 0 --asset 0 --amount 1", LD_PRELOAD=library_path)
    start_time_us = time.time_ns() // 1000
    command_line.run_transaction("cancel-all", LD_PRELOAD=library_path)
    [entry] = client.get_account_history(command_line.key.address).entries
    assert entry.transaction.valid_from_us < start_time_us + 2_000_000


@pytest.mark.parametrize("offset_seconds", [0, 4, 600])
def test_cancel_voids_the_order_of_a_forked_worker_that_is_submitted_after_it(
    localnet: Localnet, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, offset_seconds: int
) -> None:
    monkeypatch.setenv("LD_PRELOAD", str(compile_clock_offset(tmp_path, offset_seconds)))
    script = f"""
import multiprocessing
signer = Signer(SigningKey.derive_test_account({next(localnet.account_indexes)}), client.chain_id)
def sign_bid():
    return signer.sign_operation(Place(market=5, order_id=1, side="buy", price=1, quantity=1)).to_bytes()
with multiprocessing.get_context("fork").Pool(1) as pool:
    bid = Transaction.from_bytes(pool.apply(sign_bid))
client.submit_transaction(signer.sign_operation(Cancel(market=5, order_id=1)))
print(bid.session_id, client.submit_transaction(bid).failure_reason)
"""
    assert run_script(localnet, script) == ["None order_voided"]


@pytest.mark.parametrize("offset_seconds", [12, 600])
def test_signing_order_holds_across_steps_of_the_clock(
    localnet: Localnet, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, offset_seconds: int
) -> None:
    offset = f'({{ char *getenv(const char *); getenv("FAST") ? {offset_seconds} : 0; }})'
    source = CLOCK_SOURCE.replace("OFFSET_SECONDS", offset)
    monkeypatch.setenv("LD_PRELOAD", str(compile_library(tmp_path / "clock_step.so", source)))
    script = f"""
signer = Signer(SigningKey.derive_test_account({next(localnet.account_indexes)}), client.chain_id)
bids = [Place(market=5, order_id=order_id, side="buy", price=1, quantity=1) for order_id in (1, 2)]
client.submit_transaction(signer.sign_operation(bids[0]))
os.environ["FAST"] = "1"
signed = list(map(signer.sign_operation, [CancelAll(), ScheduleCancel.from_timeout(60, signer)]))
del os.environ["FAST"]
signed += map(signer.sign_operation, [bids[1], ScheduleCancel(deadline_us=None)])
print([item.failure_reason for item in client.submit_transactions(signed)])
timeout_us = signed[1].operation.deadline_us - signer.get_time_us()
print(len({{item.session_id for item in signed}}), timeout_us < 63e6)
print([order.order_id for order in client.get_open_orders(signer.address).orders])
print(client.get_cancel_deadline(signer.address).deadline_us)
"""
    assert run_script(localnet, script) == ["[None, None, None, None]", "1 True", "[2]", "None"]


def test_block_with_a_skip_decodes(client: Client, signer: Signer, recipient: str) -> None:
    payments = [signer.sign_operation(Transfer(to=recipient, amount=amount)) for amount in (1, 2)]
    height = client.submit_transaction(payments[1]).height
    transactions = [item.transaction for item in client.get_block_transactions(height)]
    own = [(item.is_skip, item.operation) for item in transactions if item.signer == signer.address]
    assert own == [(True, None), (False, payments[1].operation)]


def test_expiry_of_a_presigned_payment_names_its_missing_predecessor(
    localnet: Localnet, client: Client, recipient: str
) -> None:
    script = f"""
signer = Signer(SigningKey.derive_test_account({next(localnet.account_indexes)}), client.chain_id)
payments = [signer.sign_operation(Transfer(to="{recipient}", amount=1), lifetime=5) for _ in range(2)]
print(payments[1].to_bytes().hex())
"""
    [encoded] = run_script(localnet, script)
    with pytest.raises(jonquil.TransactionExpiredError, match="previous transaction of its session"):
        client.submit_transaction(Transaction.from_bytes(bytes.fromhex(encoded)))
