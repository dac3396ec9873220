"""JSON-RPC clients that record every call. They judge nothing: verdicts.py does, from the record."""

import json
import random
import sys
import threading
import time
from base64 import b64encode
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from http.client import HTTPConnection, HTTPException

from nacl.signing import SigningKey

from block_bodies import encode_session_entries, list_session_entries
from formats import Json, build_committee, derive_test_key, encode_address, hash_bytes
from record import Call, Network, Record, Transaction, build_transfer_operation
from transactions import Envelope, encode_payload, sign_envelope

OWN_ACCOUNT_COUNT = 8
FUNDING_ACCOUNT_INDEX = 9_999
FUNDING_KEY = derive_test_key("account", FUNDING_ACCOUNT_INDEX)
ARCHIVER_THREAD_COUNT = 16
MAX_THREAD_COUNT = 1024
INITIAL_BALANCE = 1000
MAX_AMOUNT = 600
"""Large enough that many transfers fail, so that the balances depend on the order."""
WINDOW_SECONDS = (1.2, 3, 30, 119)


def intern_certificate(answer: Json) -> Json:
    """Equal certified headers share one string, which is 12 KB with 100 validators."""
    if isinstance(answer.get("certifiedHeader"), str):
        answer["certifiedHeader"] = sys.intern(answer["certifiedHeader"])
    return answer


def parse_response(text: str | bytes) -> tuple[Json, str | None]:
    """Returns the result or the name of the error of a response or a notification."""
    response = json.loads(text, object_hook=intern_certificate)
    is_notification = "params" in response
    if is_notification:
        response = response["params"]["result"]
    if error := response.get("error"):
        return None, error.get("data", {}).get("name", error["message"])
    return response if is_notification else response["result"], None


def get_address(key: SigningKey) -> str:
    return encode_address(bytes(key.verify_key))


class Connection:
    def __init__(self, network: Network, node: int, timeout: float = 2.0) -> None:
        self.record, self.node = network.record, node
        self.http = HTTPConnection(*network.endpoints[node], timeout=timeout)

    def call_method(self, method: str, **parameters: Json) -> Call:
        body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters})
        sent_at, result, error = time.monotonic(), None, None
        try:
            self.http.request("POST", "/", body.encode(), {"Content-Type": "application/json"})
            result, error = parse_response(self.http.getresponse().read())
        except (OSError, HTTPException):
            self.http.close()
            error = "Unreachable"
        call = Call(self.node, method, parameters, sent_at, time.monotonic(), result, error)
        self.record.calls.append(call)
        return call


class Clients:
    """One thread per node. They share the highest height shown, as one client that fails over would."""

    reads_bodies = False
    """Whether the archiver downloads every block, so that the sessions of the load are checked too."""

    def __init__(self, network: Network, round_interval: float = 0.2, archive_timeout: float = 0.5) -> None:
        self.network, self.record = network, network.record
        self.round_interval, self.archive_timeout = round_interval, archive_timeout
        self.chain_id = build_committee(self.record.genesis).epoch_id
        keys = [SigningKey.generate() for _ in range(OWN_ACCOUNT_COUNT)]
        self.keys = {get_address(key): key for key in keys}
        self.record.accounts = list(self.keys)
        self.shown_height = 0
        self.archived_heights: set[int] = set()
        self.confirmed_ids: set[str] = set()
        self.statuses: dict[int, Call] = {}
        self.lock, self.stop_event = threading.Lock(), threading.Event()
        self.executor = ThreadPoolExecutor(MAX_THREAD_COUNT)
        self.futures: list[Future[None]] = []
        self.transfers: list[Transaction] = []
        """The transactions of `keys`, and those that fund them."""

    def start_thread(self, target: Callable[[], None]) -> None:
        self.futures.append(self.executor.submit(target))

    def start_threads(self) -> None:
        for node in self.network.nodes:
            self.start_thread(partial(self.run_client, node))
        self.start_thread(self.run_waiting_client)
        self.start_thread(self.run_archiver)

    def stop_threads(self) -> None:
        self.stop_event.set()
        for future in self.futures:
            future.result()

    def build_transaction(
        self,
        key: SigningKey,
        payload: Json,
        seconds: float,
        nonce: int | None = None,
        is_forged: bool = False,
        *,
        after: int | None = None,
        valid_from: int | None = None,
    ) -> Transaction:
        """`seconds` is the length of the validity window. With `after`, `nonce` is the ID of a session."""
        valid_from = valid_from or max(time.time_ns() // 1000 - 1_000_000, (after or 0) + 1)
        window = valid_from, valid_from + int(seconds * 1e6)
        nonce = random.getrandbits(64) if nonce is None else nonce
        envelope = Envelope(bytes(key.verify_key), nonce, *window, after, encode_payload(payload))
        data = sign_envelope(key, bytes(32) if is_forged else self.chain_id, envelope)
        identity = hash_bytes(data).hex(), b64encode(data).decode(), get_address(key)
        flags = is_forged, key == FUNDING_KEY
        transaction = Transaction(*identity, payload, nonce, *window, time.monotonic(), *flags, after)
        self.record.transactions.append(transaction)
        return transaction

    def list_fundings(self) -> list[Json]:
        return [build_transfer_operation(address, INITIAL_BALANCE) for address in self.keys]

    def submit_operation(self, key: SigningKey, operation: Json, seconds: float, nodes: list[int]) -> None:
        """Sends one transaction to each of `nodes`, in order."""
        transaction = self.build_transaction(key, {"operation": operation}, seconds)
        self.transfers.append(transaction)
        for node in nodes:
            Connection(self.network, node).call_method("sendTransaction", transaction=transaction.encoded)

    def fund_accounts(self, nodes: list[int]) -> None:
        for operation in self.list_fundings():
            self.submit_operation(FUNDING_KEY, operation, 30, nodes)

    def submit_transfer(self, nodes: list[int]) -> None:
        address, key = next(iter(self.keys.items()))
        self.submit_operation(key, build_transfer_operation(address, 1), 3, nodes)

    def draw_transfer(self, generator: random.Random) -> Transaction:
        """One in ten reuses the signer and the nonce of a recent transfer, and one in twenty is forged."""
        sender, recipient = generator.choices(self.record.accounts, k=2)
        nonce, recent = None, self.transfers[-10:]
        if recent and generator.random() < 0.1 and (rival := generator.choice(recent)).signer in self.keys:
            sender, nonce = rival.signer, rival.nonce
        payload = {"operation": build_transfer_operation(recipient, generator.randint(1, MAX_AMOUNT))}
        seconds, is_forged = generator.choice(WINDOW_SECONDS), generator.random() < 0.05
        transfer = self.build_transaction(self.keys[sender], payload, seconds, nonce, is_forged)
        self.transfers.append(transfer)
        return transfer

    def observe_height(self, height: int) -> None:
        with self.lock:
            self.shown_height = max(self.shown_height, height)

    def call_node(self, connection: Connection, method: str, **parameters: Json) -> Call:
        """Also remembers the certified height and the confirmation in the answer."""
        call = connection.call_method(method, **parameters)
        certified = call.result and call.result.get("confirmation", call.result)
        if certified and "certifiedHeader" in certified:
            self.observe_height(certified["height"])
            if "transactions" in certified:
                with self.lock:
                    self.confirmed_ids.add(call.result["id"])
        elif certified and "heads" in certified:
            self.observe_height(certified["heads"]["height"])
        return call

    def run_client(self, node: int) -> None:
        connection, generator = Connection(self.network, node), random.Random(node)

        def call_method(method: str, **parameters: Json) -> None:
            if not self.stop_event.is_set():
                self.call_node(connection, method, **parameters)

        delay = generator.uniform(0, self.round_interval)
        while not self.stop_event.wait(delay):
            status = self.statuses[node] = connection.call_method("getStatus")
            # A short delay lets the first calls arrive while a restarted node is still recovering.
            delay = self.round_interval * (0.15 if status.error else 1)
            if status.error:
                continue
            call_method("getAccount", address=generator.choice(self.record.accounts))
            call_method("sendTransaction", transaction=self.draw_transfer(generator).encoded)
            recent, transactions = self.transfers[-100:], self.record.transactions
            call_method("getTransaction", id=generator.choice(recent).id, minHeight=self.shown_height)
            call_method(
                "getAccount", address=generator.choice(self.record.accounts), minHeight=self.shown_height
            )
            earlier = generator.choice(generator.choice([recent, transactions]))
            call_method("sendTransaction", transaction=earlier.encoded)
            call_method("getTransaction", id=generator.choice(transactions).id)

    def list_answering_nodes(self) -> list[int]:
        return [call.node for call in list(self.statuses.values()) if call.result]

    def run_waiting_client(self) -> None:
        """Sends new and earlier transfers with `sendTransactionAndWait`, each to a random node."""
        generator = random.Random(-1)
        while not self.stop_event.wait(self.round_interval / 2):
            if nodes := self.list_answering_nodes():
                for transfer in self.draw_transfer(generator), *generator.choices(self.transfers, k=3):
                    self.send_and_wait(Connection(self.network, generator.choice(nodes)), transfer)

    def send_and_wait(self, connection: Connection, transaction: Transaction) -> None:
        # `check_statuses` judges a refusal by the height of the preceding status.
        if connection.call_method("getStatus").result:
            parameters = {"transaction": transaction.encoded, "timeoutMs": 1000}
            self.call_node(connection, "sendTransactionAndWait", **parameters)

    def archive_body(self, node: int, block: Json) -> bool:
        """Returns whether `node` served the body. Only its session entries fit in the record."""
        connection = Connection(Network(self.network.endpoints, Record(genesis=None)), node)
        if body := connection.call_method("getBlock", height=block["height"], detail="full").result:
            entries = list_session_entries(body["contents"], block["transactionIds"])
            self.record.session_entries.append((block["height"], encode_session_entries(entries)))
        return bool(body)

    def archive_block(self, height: int) -> None:
        """Fetches the transaction IDs at `height` from any node that answers and has not pruned it."""
        statuses = [call for call in list(self.statuses.values()) if call.result]
        nodes = [call.node for call in statuses if call.result["earliestHeight"] <= height]
        for node in random.sample(nodes, len(nodes)):
            connection = Connection(self.network, node, self.archive_timeout)
            block = connection.call_method("getBlock", height=height, detail="transactionIds").result
            if block and (not self.reads_bodies or self.archive_body(node, block)):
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
            self.call_node(connection, "getTransaction", id=transaction_id, minHeight=final_height)
        for address in self.record.accounts:
            connection.call_method("getAccount", address=address, minHeight=final_height)
        connection.call_method("getEvidence")
        connection.call_method("getValidatorChanges", fromEpoch=0)
        connection.call_method("getStatus")
