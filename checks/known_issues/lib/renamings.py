"""Checks of leading cancels: an account with the open order 1, behind a node that refuses by memo."""

import asyncio
import base64
import itertools
import json
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator, Sequence
from typing import NoReturn

from websockets.asyncio.server import ServerConnection

import jonquil

from .clients import build_bid, create_test_signer, run_node_program
from .exchange import SESSION_ENVELOPE
from .network import (
    PROXY_PORT_OFFSET,
    CheckResult,
    Json,
    Network,
    compute_transaction_id,
    require_condition,
    run_check,
)
from .websocket_proxy import start_websocket_proxy

SIGNATURE_BYTES = 64
MEMPOOL_FULL = {
    "error": {"code": 1003, "message": "no room", "data": {"name": "MempoolFull", "retry": "later"}}
}
REFUSED_MEMO = "refuse"
# The proxy refuses each transaction with `REFUSED_MEMO`, except these.
accepted_ids: set[str] = set()
# The proxy answers `pending` to a transaction with this memo, and drops it.
LOST_MEMO = "lose"


def filter_transaction(encoded: str) -> Json:
    """Returns the result item of the proxy for `encoded`, or None if the node gets the transaction."""
    content, transaction_id = base64.b64decode(encoded), compute_transaction_id(encoded)
    is_skip = len(content) == SESSION_ENVELOPE.size + SIGNATURE_BYTES
    memo = "" if is_skip else jonquil.Transaction.from_bytes(content).memo.decode()
    if memo == LOST_MEMO:
        return {"result": {"id": transaction_id, "status": "pending", "height": 1, "wasPending": True}}
    return MEMPOOL_FULL if memo == REFUSED_MEMO and transaction_id not in accepted_ids else None


def start_submission_proxy(network: Network) -> str:
    """Returns the endpoint of a proxy of node 0 that applies `filter_transaction`."""
    open_calls: dict[tuple[ServerConnection, Json], list[Json]] = {}
    sequence_numbers: dict[ServerConnection, Iterator[int]] = defaultdict(itertools.count)

    async def filter_request(client: ServerConnection, request: Json) -> bool:
        if request.get("method") != "sendTransactions":
            return True
        transactions = request["params"]["transactions"]
        results = list(map(filter_transaction, transactions))
        forwarded = [item for item, result in zip(transactions, results, strict=True) if result is None]
        if not forwarded:
            await client.send(json.dumps({"jsonrpc": "2.0", "id": request["id"], "result": results}))
            return False
        request["params"] = {"transactions": forwarded, "sequence": next(sequence_numbers[client])}
        open_calls[client, request["id"]] = results
        return True

    async def merge_results(client: ServerConnection, _request: Json, message: Json) -> None:
        results = open_calls.pop((client, message.get("id")), None)
        if results is not None and "result" in message:
            node_results = iter(message["result"])
            message["result"] = [next(node_results) if item is None else item for item in results]
        await client.send(json.dumps(message))

    port = network.base_port + PROXY_PORT_OFFSET
    return start_websocket_proxy(port, network.get_rpc_port(0), merge_results, filter_request)


def require_success(result: object, description: str) -> None:
    is_success = isinstance(result, jonquil.Confirmation) and result.failure_reason is None
    require_condition(is_success, f"{description}: expected a successful confirmation, found {result!r}")


def describe_outcome(result: object) -> str:
    if isinstance(result, jonquil.Confirmation):
        return f"confirmed at {result.height}" + (
            f" ({result.failure_reason})" if result.failure_reason else ""
        )
    return type(result).__name__


async def submit_and_catch(client: jonquil.AsyncClient, transaction: jonquil.Transaction) -> object:
    """Returns the confirmation or the `SubmissionError`."""
    try:
        return await client.submit_transaction(transaction)
    except jonquil.SubmissionError as error:
        return error


def build_renaming(old_id: int, new_id: int) -> jonquil.Replace:
    return jonquil.Replace(market=0, order_id=old_id, new_order_id=new_id, price=2, quantity=1)


class Account:
    def __init__(self, network: Network, endpoint: str, account_index: int) -> None:
        self.client = jonquil.AsyncClient(network.homes[0] / "genesis.json", [endpoint])
        self.signer = create_test_signer(self.client, account_index)
        self.payment = jonquil.Transfer(to=create_test_signer(self.client, 0).address, asset=0, amount=1)

    def submit_transaction(self, transaction: jonquil.Transaction) -> "asyncio.Task[object]":
        return asyncio.create_task(submit_and_catch(self.client, transaction))

    async def submit_operation(self, operation: jonquil.Operation) -> object:
        return await self.submit_transaction(self.signer.sign_operation(operation))

    async def submit_refused(self, operation: jonquil.Operation) -> jonquil.Transaction:
        transaction = self.signer.sign_operation(operation, memo=REFUSED_MEMO)
        outcome = await self.submit_transaction(transaction)
        require_condition(
            isinstance(outcome, jonquil.TransactionRefusedError),
            f"expected a refusal, found {describe_outcome(outcome)}",
        )
        return transaction

    async def list_order_ids(self) -> list[int]:
        await asyncio.sleep(1)
        return [order.order_id for order in (await self.client.get_open_orders(self.signer.address)).orders]


# Returns whether the result is wrong.
Case = Callable[[Account], Awaitable[bool]]

TYPESCRIPT_PROLOGUE = """
const key = await jonquil.SigningKey.deriveTestAccount(999), session = client.openSession(key);
const buildBid = (orderId) => ({ op: "place", market: 0, orderId, side: "buy", price: 1n, quantity: 1n });
const buildCancel = (orderId) => ({ op: "cancel", market: 0, orderId });
const buildRenaming = (orderId, newOrderId) =>
  ({ op: "replace", market: 0, orderId, newOrderId, price: 2n, quantity: 1n });
const sleepFor = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
const listOrderIds = async () => {
  await sleepFor(1000);
  return (await client.getOpenOrders(key.address)).value.map((it) => Number(it.orderId));
};
await session.submitOperation(buildBid(1n));
"""


def run_cases(figure_name: str, cases: Sequence[Case], typescript_source: str = "") -> NoReturn:
    """The last line of `typescript_source` is a JSON object with `isWrong`."""

    async def run_case(network: Network, endpoint: str, account_index: int, case: Case) -> bool:
        account = Account(network, endpoint, account_index)
        require_success(await account.submit_operation(build_bid(1)), "order 1")
        return await case(account)

    async def count_wrong_results(network: Network, endpoint: str) -> int:
        return sum(
            await asyncio.gather(
                *(run_case(network, endpoint, index, case) for index, case in enumerate(cases, 1))
            )
        )

    def check_cases(network: Network) -> CheckResult:
        network.create_testnet(4, "--block-interval", "400ms")
        network.start_nodes()
        endpoint = start_submission_proxy(network)
        wrong_count = asyncio.run(count_wrong_results(network, endpoint))
        if typescript_source:
            result = run_node_program(network, [endpoint], TYPESCRIPT_PROLOGUE + typescript_source)
            print(f"TypeScript: {result}")
            wrong_count += result["isWrong"]
        return wrong_count == 0, wrong_count

    run_check(figure_name, check_cases)
