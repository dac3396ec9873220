"""Threads, event loops, signals, `fork` and interpreter exit."""

import asyncio
import gc
import os
import signal
import socket
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

import jonquil
from jonquil import AsyncClient, Client, Signer, Transfer
from localnet import TIMEOUT_SECONDS, Localnet, start_process, wait_until

# Longer than any test waits, so that only the event under test can end a call.
UNLIMITED_SECONDS = 3600.0


@pytest.fixture
def silent_server() -> Iterator[socket.socket]:
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(TIMEOUT_SECONDS)
        yield server


def get_endpoint(server: socket.socket) -> str:
    return f"127.0.0.1:{server.getsockname()[1]}"


def test_threads_share_a_client(client: Client, signer: Signer, recipient: str) -> None:
    def pay_amount(amount: int) -> str | None:
        transaction = signer.sign_operation(Transfer(to=recipient, amount=amount))
        return client.submit_transaction(transaction).failure_reason

    with ThreadPoolExecutor(16) as pool:
        assert set(pool.map(pay_amount, range(1, 33))) == {None}
    assert client.get_account(recipient).get_balance().free == sum(range(1, 33))


def test_blocked_call_releases_the_gil_and_ends_on_close(
    localnet: Localnet, silent_server: socket.socket
) -> None:
    client = Client(localnet.genesis, get_endpoint(silent_server), connect_timeout=UNLIMITED_SECONDS)
    with ThreadPoolExecutor(1) as pool:
        call = pool.submit(client.get_status)
        with silent_server.accept()[0]:
            client.close()
            assert isinstance(call.exception(TIMEOUT_SECONDS), jonquil.ClientClosedError)
    with pytest.raises(jonquil.ClientClosedError):
        client.get_status()


def test_event_loops_share_a_client(localnet: Localnet, signer: Signer, recipient: str) -> None:
    client = AsyncClient(localnet.genesis, localnet.endpoints)

    async def pay_concurrently() -> None:
        transactions = [signer.sign_operation(Transfer(to=recipient, amount=1)) for _ in range(100)]
        confirmations = await asyncio.gather(*map(client.submit_transaction, transactions))
        assert [item.transaction_id for item in confirmations] == [item.id for item in transactions]

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(asyncio.run, [pay_concurrently() for _ in range(3)]))
    assert asyncio.run(client.get_account(recipient)).get_balance().free == 300
    client.close()


def test_cancellation_ends_the_task(localnet: Localnet, silent_server: socket.socket) -> None:
    client = AsyncClient(localnet.genesis, get_endpoint(silent_server), connect_timeout=UNLIMITED_SECONDS)

    async def cancel_call() -> socket.socket:
        task = asyncio.create_task(client.get_status())
        connection, _ = await asyncio.to_thread(silent_server.accept)
        task.cancel()
        await asyncio.wait([task])
        assert task.cancelled()
        return connection

    with asyncio.run(cancel_call()) as connection:
        connection.settimeout(TIMEOUT_SECONDS)
        wait_until(lambda: connection.recv(4096) == b"")


def test_clients_and_loops_leave_no_descriptor(localnet: Localnet) -> None:
    def count_descriptors() -> int:
        gc.collect()
        return len(os.listdir("/dev/fd"))

    initial_count = count_descriptors()
    for _ in range(10):
        assert asyncio.run(AsyncClient(localnet.genesis, localnet.endpoints).get_block()).height > 0
    wait_until(lambda: count_descriptors() <= initial_count)


@pytest.mark.parametrize(
    "call", ["Client(*a, **k).get_status()", "asyncio.run(AsyncClient(*a, **k).get_status())"]
)
def test_sigint_interrupts_a_call(localnet: Localnet, silent_server: socket.socket, call: str) -> None:
    script = f"""
import asyncio, signal, sys
from jonquil import AsyncClient, Client
signal.signal(signal.SIGINT, signal.default_int_handler)
a, k = sys.argv[1:], dict(connect_timeout={UNLIMITED_SECONDS})
try:
    {call}
except KeyboardInterrupt:
    print("interrupted")
"""
    with (
        start_process(sys.executable, "-c", script, localnet.genesis, get_endpoint(silent_server)) as process,
        silent_server.accept()[0],
    ):
        process.send_signal(signal.SIGINT)
        assert process.communicate(timeout=TIMEOUT_SECONDS)[0] == "interrupted\n"


def run_script(localnet: Localnet, script: str) -> list[str]:
    """Return the output lines of `script`, which has the variable `client`."""
    prelude = "import os, sys, threading\nfrom jonquil import *\nclient = Client(*sys.argv[1:])\n"
    command = [sys.executable, "-uc", prelude + script, localnet.genesis, localnet.endpoints[0]]
    return subprocess.check_output(command, text=True, timeout=TIMEOUT_SECONDS).splitlines()


def test_interpreter_exits_with_calls_in_progress(localnet: Localnet) -> None:
    script = """
def read_forever():
    while True:
        client.get_block()
for _ in range(8):
    threading.Thread(target=read_forever, daemon=True).start()
print(client.get_block().height > 0)
"""
    assert run_script(localnet, script) == ["True"]


def test_process_signs_independent_transactions_once_its_last_client_is_closed(localnet: Localnet) -> None:
    script = """
signer = Signer(SigningKey.generate_random(), client.chain_id)
for item in client, client, Client(*sys.argv[1:]):
    item.close()
    print(signer.sign_operation(CancelAll()).session_id is None)
"""
    assert run_script(localnet, script) == ["False", "False", "True"]


def test_forked_process_has_its_own_randomness_and_client(localnet: Localnet) -> None:
    script = """
signer = Signer(SigningKey.generate_random(), client.chain_id)
operation = Cancel(market=0, order_id=1)
signer.sign_operation(operation), client.get_status()
if os.fork():
    os.wait()
else:
    try:
        client.get_status()
    except RuntimeError as error:
        print(error)
    client = Client(*sys.argv[1:])
nonce = signer.sign_operation(operation).nonce
print(SigningKey.generate_random().address, nonce, client.get_status().chain_id)
"""
    error, child, parent = run_script(localnet, script)
    assert "fork" in error
    assert [a == b for a, b in zip(child.split(), parent.split(), strict=True)] == [False, False, True]


def test_forked_process_shares_no_cache_with_its_parent(localnet: Localnet) -> None:
    """A thread of the parent may have locked the cache. Only a cached market needs no node."""
    script = """
import socket
client.subscribe_market_fills(0, from_height=1)
closed_port = socket.socket()
closed_port.bind(("127.0.0.1", 0))
is_parent = os.fork() and os.wait()
try:
    Client(sys.argv[1], "%s:%d" % closed_port.getsockname()).subscribe_market_fills(0, from_height=1)
    print("cached")
except UnreachableError:
    print("not cached")
"""
    assert run_script(localnet, script) == ["not cached", "cached"]


def test_forked_process_frees_the_client_of_its_parent_without_its_runtime(localnet: Localnet) -> None:
    """Waking the parent's runtime takes a lock that its threads may have held, and writes to its eventfd."""
    script = """
import time
client.get_status()
for _ in range(20):
    time.sleep(0.02)
    if not os.fork():
        def count_writes():
            return next(line for line in open("/proc/self/io") if line.startswith("syscw"))
        write_count = count_writes()
        del client
        os._exit(count_writes() != write_count)
    print(os.wait()[1])
"""
    assert run_script(localnet, script) == ["0"] * 20


def test_stream_timeout_during_a_handshake_blocks_no_other_call(
    localnet: Localnet, silent_server: socket.socket
) -> None:
    endpoint = get_endpoint(silent_server)
    with ThreadPoolExecutor(1) as pool, Client(localnet.genesis, endpoint, connect_timeout=1) as client:
        stream = client.subscribe_blocks(from_height=1)
        with pytest.raises(TimeoutError):
            stream.receive_update(timeout=0.2)
        assert isinstance(pool.submit(client.get_status).exception(TIMEOUT_SECONDS), jonquil.UnreachableError)
