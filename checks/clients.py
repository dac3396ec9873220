"""JSON-RPC clients that record every call. They judge nothing: verdicts.py does, from the record."""

import json
import random
import sys
import threading
import time
from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection, HTTPException

from nacl.signing import SigningKey

from formats import (
    Json,
    build_committee,
    decode_address,
    derive_test_key,
    encode_address,
    hash_bytes,
    sign_transfer,
)
from record import Call, Network, Transfer

OWN_ACCOUNT_COUNT = 8
FUNDING_ACCOUNT_INDEX = 9_999
ARCHIVER_THREAD_COUNT = 16
INITIAL_BALANCE = 1000
MAX_AMOUNT = 600
"""Large enough that many transfers fail, so that the balances depend on the order."""
WINDOW_SECONDS = (1.2, 3, 30, 119)


def intern_certificate(answer: Json) -> Json:
    """Equal certified headers share one string, which is 12 KB with 100 validators."""
    if isinstance(answer.get("certifiedHeader"), str):
        answer["certifiedHeader"] = sys.intern(answer["certifiedHeader"])
    return answer


class Connection:
    def __init__(self, network: Network, node: int, timeout: float = 2.0) -> None:
        self.record, self.node = network.record, node
        self.http = HTTPConnection(*network.endpoints[node], timeout=timeout)

    def call_method(self, method: str, **parameters: Json) -> Call:
        body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters})
        sent_at, result, error = time.monotonic(), None, None
        try:
            self.http.request("POST", "/", body.encode(), {"Content-Type": "application/json"})
            response = json.loads(self.http.getresponse().read(), object_hook=intern_certificate)
            result = response.get("result")
            if "error" in response:
                error = response["error"].get("data", {}).get("name", response["error"]["message"])
        except (OSError, HTTPException):
            self.http.close()
            error = "Unreachable"
        call = Call(self.node, method, parameters, sent_at, time.monotonic(), result, error)
        self.record.calls.append(call)
        return call


class Clients:
    """One thread per node. They share the highest height shown, as one client that fails over would."""

    def __init__(self, network: Network, round_interval: float = 0.2, archive_timeout: float = 0.5) -> None:
        self.network, self.record = network, network.record
        self.round_interval, self.archive_timeout = round_interval, archive_timeout
        self.chain_id = build_committee(self.record.genesis).chain_id
        keys = [SigningKey.generate() for _ in range(OWN_ACCOUNT_COUNT)]
        self.keys = {encode_address(bytes(key.verify_key)): key for key in keys}
        self.record.accounts = list(self.keys)
        self.shown_height = 0
        self.archived_heights: set[int] = set()
        self.confirmed_ids: set[str] = set()
        self.statuses: dict[int, Call] = {}
        self.lock, self.stop_event = threading.Lock(), threading.Event()
        self.executor = ThreadPoolExecutor(len(network.nodes) + 1)
        self.futures = [self.executor.submit(self.run_client, node) for node in network.nodes]
        self.futures.append(self.executor.submit(self.run_archiver))

    def stop_threads(self) -> None:
        self.stop_event.set()
        for future in self.futures:
            future.result()

    def build_transfer(
        self,
        key: SigningKey,
        recipient: str,
        amount: int,
        nonce: int,
        seconds: float,
        is_forged: bool = False,
    ) -> Transfer:
        valid_from = time.time_ns() // 1000 - 1_000_000
        window = valid_from, valid_from + int(seconds * 1e6)
        chain_id = bytes(32) if is_forged else self.chain_id
        data = sign_transfer(key, chain_id, nonce, window, decode_address(recipient), amount)
        identity = hash_bytes(data).hex(), b64encode(data).decode(), encode_address(bytes(key.verify_key))
        transfer = Transfer(*identity, recipient, amount, nonce, *window, time.monotonic(), is_forged)
        self.record.transfers.append(transfer)
        return transfer

    def fund_accounts(self, nodes: list[int]) -> None:
        key = derive_test_key("account", FUNDING_ACCOUNT_INDEX)
        for address in self.keys:
            transfer = self.build_transfer(key, address, INITIAL_BALANCE, random.getrandbits(64), 30)
            for node in nodes:
                Connection(self.network, node).call_method("sendTransaction", transaction=transfer.encoded)

    def submit_transfer(self, nodes: list[int]) -> None:
        """Sends one valid transfer to each of `nodes`, in order."""
        address, key = next(iter(self.keys.items()))
        transfer = self.build_transfer(key, address, 1, random.getrandbits(64), 3)
        for node in nodes:
            Connection(self.network, node).call_method("sendTransaction", transaction=transfer.encoded)

    def draw_transfer(self, generator: random.Random) -> Transfer:
        """One in ten reuses the sender and the nonce of a recent transfer, and one in twenty is forged."""
        sender, recipient = generator.choices(self.record.accounts, k=2)
        nonce, recent = generator.getrandbits(64), self.record.transfers[-10:]
        if recent and generator.random() < 0.1 and (rival := generator.choice(recent)).sender in self.keys:
            sender, nonce = rival.sender, rival.nonce
        amount, seconds = generator.randint(1, MAX_AMOUNT), generator.choice(WINDOW_SECONDS)
        return self.build_transfer(
            self.keys[sender], recipient, amount, nonce, seconds, generator.random() < 0.05
        )

    def observe_answer(self, call: Call) -> None:
        certified = call.result and call.result.get("confirmation", call.result)
        if certified and "certifiedHeader" in certified:
            with self.lock:
                self.shown_height = max(self.shown_height, certified["height"])
                if "transactions" in certified:
                    self.confirmed_ids.add(call.result["id"])

    def run_client(self, node: int) -> None:
        connection, generator = Connection(self.network, node), random.Random(node)

        def call_method(method: str, **parameters: Json) -> None:
            if not self.stop_event.is_set():
                self.observe_answer(connection.call_method(method, **parameters))

        delay = generator.uniform(0, self.round_interval)
        while not self.stop_event.wait(delay):
            status = self.statuses[node] = connection.call_method("getStatus")
            # A short delay lets the first calls arrive while a restarted node is still recovering.
            delay = self.round_interval * (0.15 if status.error else 1)
            if status.error:
                continue
            call_method("getAccount", address=generator.choice(self.record.accounts))
            call_method("sendTransaction", transaction=self.draw_transfer(generator).encoded)
            recent, transfers = self.record.transfers[-100:], self.record.transfers
            call_method("getTransaction", id=generator.choice(recent).id, minHeight=self.shown_height)
            call_method(
                "getAccount", address=generator.choice(self.record.accounts), minHeight=self.shown_height
            )
            earlier = generator.choice(generator.choice([recent, transfers]))
            call_method("sendTransaction", transaction=earlier.encoded)
            call_method("getTransaction", id=generator.choice(transfers).id)

    def archive_block(self, height: int) -> None:
        """Fetches the transaction IDs at `height` from any node that answers and has not pruned it."""
        statuses = [call for call in list(self.statuses.values()) if call.result]
        nodes = [call.node for call in statuses if call.result["earliestHeight"] <= height]
        for node in random.sample(nodes, len(nodes)):
            connection = Connection(self.network, node, self.archive_timeout)
            if connection.call_method("getBlock", height=height, detail="transactionIds").result:
                self.archived_heights.add(height)
                return

    def archive_shown_blocks(self) -> None:
        heights = set(range(self.record.first_height, self.shown_height + 1)) - self.archived_heights
        with ThreadPoolExecutor(ARCHIVER_THREAD_COUNT) as executor:
            list(executor.map(self.archive_block, sorted(heights)))

    def run_archiver(self) -> None:
        """Follows the chain, because retention deletes blocks before the final reads."""
        while not self.stop_event.wait(0.2):
            self.archive_shown_blocks()

    def read_final_state(self, node: int, final_height: int, sample_size: int | None = None) -> None:
        """Reads every header that `node` claims to have, a share of the bodies and confirmed
        transactions, all transactions that it accepted, and all own accounts.

        `sample_size` limits the blocks and the transactions to that many each.
        """

        def draw_sample(items: list[Json]) -> list[Json]:
            return random.sample(items, min(sample_size, len(items))) if sample_size else items

        connection = Connection(self.network, node, timeout=10)
        status = connection.call_method("getStatus").result
        if status is None:
            self.network.record_expectation(f"node {node} answers after the last fault", False)
            return
        heights = range(max(status["earliestHeight"], self.record.first_height), final_height)
        for height in [*draw_sample(list(heights)), final_height]:
            detail = "transactionIds" if height % len(self.network.nodes) == node else "header"
            connection.call_method("getBlock", height=height, detail=detail, minHeight=final_height)
        answers = [
            call.result
            for call in self.record.calls
            if call.node == node and call.method == "sendTransaction"
        ]
        accepted_ids = {answer["id"] for answer in answers if answer}
        with self.lock:
            confirmed_ids = sorted(self.confirmed_ids)[node :: len(self.network.nodes)]
        for transaction_id in draw_sample(list(accepted_ids.union(confirmed_ids))):
            self.observe_answer(
                connection.call_method("getTransaction", id=transaction_id, minHeight=final_height)
            )
        for address in self.record.accounts:
            connection.call_method("getAccount", address=address, minHeight=final_height)
        connection.call_method("getEvidence")
        connection.call_method("getStatus")
