"""Judges the answers that nodes have given to the client without a library."""

from base64 import b64decode
from collections import defaultdict

import formats
from block_proofs import compute_leaf, verify_block_proof
from formats import Commit, Json
from links import parse_cursor

from .chain import normalize_value, parse_charges
from .judge import Judge, RunningMaximum

ORDER_FIELDS = "orderId", "market", "side", "price", "quantity", "timeInForce"
MAX_ACCEPTANCE_SECONDS = 4
"""From the last block before a stall."""
MAX_NOTIFICATION_LAG = 20
MAX_NOTIFICATION_SECONDS = 3


def compute_id(transaction: str) -> str:
    return formats.hash_bytes(b64decode(transaction)).hex()


def compute_commit_leaf(commit: Commit) -> bytes:
    result = commit.state_root + commit.receipts_root + commit.events_root
    return compute_leaf(commit.block_id, formats.hash_value("result", result))


def get_error_name(answer: Json) -> str:
    return str(answer["error"].get("data", {}).get("name", answer["error"]["code"]))


def convert_row(row: Json, *names: str) -> Json:
    return row and [normalize_value(row[name]) for name in names]


def convert_state(method: str, value: Json) -> tuple[str, Json]:
    """Returns the topic, and the value in the form of `Chain.get_value`."""
    match method:
        case "getAccount":
            return "account", [convert_row(it, "asset", "free", "held") for it in value["balances"]]
        case "getOrderBook":
            sides = value["bids"], value["asks"]
            return "book", [
                [convert_row(it, "price", "quantity", "orderCount") for it in side] for side in sides
            ]
        case "getOpenOrders":
            return "orders", [convert_row(it, *ORDER_FIELDS) for it in value["orders"]]
        case "getOrder":
            return "order", convert_row(value["order"], *ORDER_FIELDS)
        case "getAllowance":
            return "allowance", convert_row(value["allowance"], "limit", "fees", "deposits")
    return "deadline", normalize_value(value["deadline"])


def convert_batch(topic: str, address: str, batch: Json) -> list[Json]:
    """Returns the items of one block of a history or a stream, in the form of `Chain.list_items`."""
    if topic == "history":
        height, entries = batch["confirmations"]["height"], batch["confirmations"]["transactions"]
        return [
            [height, it["index"], it["id"], *parse_charges(value)]
            for it, value in zip(entries, batch["value"], strict=True)
        ]
    return [
        [batch["height"], market["market"], *convert_row(end, "orderId", "reason", "remainingQuantity")]
        for market in batch["markets"]
        for end in market["orderEnds"]["value"]
        if end["owner"] == address
    ]


class RpcVerdicts:
    def __init__(self, judge: Judge) -> None:
        self.judge, self.chain = judge, judge.chain
        self.fee_refusals: list[tuple[str, Json]] = []
        self.early_receipts: dict[tuple[int, int], list[Json]] = defaultdict(list)
        """By connection and height."""
        self.sent_ids: list[tuple[str, Json]] = []
        """What was sent on a subscribed connection, with the call."""
        self.notified_ids: dict[int, set[str]] = defaultdict(set)
        self.notified_heights: dict[int, RunningMaximum] = defaultdict(RunningMaximum)

    def get_shown_heights(self, node: int, time: float) -> RunningMaximum:
        """Returns those of the process that `node` had at `time`."""
        start_count = sum(
            it["name"] == "start" and it["node"] == node and it["time"] < time for it in self.judge.faults
        )
        return self.judge.shown[node, start_count]

    def check_headers(self, event: Json, value: Json) -> int:
        """Verifies each certificate in `value`, and returns the highest height."""
        members = value.values() if isinstance(value, dict) else value if isinstance(value, list) else []
        height = max((self.check_headers(event, member) for member in members), default=0)
        if isinstance(value, dict) and "certifiedHeader" in value:
            try:
                commit = self.chain.verify_header(value)
                if value.get("transactions") and "proof" in value:
                    formats.verify_receipts(commit, value["transactions"], value["proof"])
            except formats.InvalidAnswerError as error:
                self.judge.report_violation("a proof is invalid", str(error), event)
                return height
            self.judge.require_equal(
                "a node has certified another block", commit, self.chain.commits.get(commit.height), event
            )
            height = max(height, commit.height)
        return height

    def check_decoded_members(self, event: Json, key: str, value: Json, *further_names: str) -> None:
        outcome, names = self.chain.outcomes[key], ("signer", "payer", "payload", "memoText", *further_names)
        expected = {name: outcome.get(name) for name in names}
        expected |= {
            "receipt": outcome["outcome"],
            "time": self.chain.commits[self.chain.positions[key][0]].time,
        }
        self.judge.require_equal(
            "decoded members differ", {name: value.get(name) for name in expected}, expected, event
        )

    def check_status(self, event: Json, key: str, answer: Json) -> None:
        """`answer` has the `result` or the `error` of a submission or a lookup of the transaction `key`."""
        judge, result = self.judge, answer.get("result")
        status = result["status"] if result else get_error_name(answer)
        judge.counts[f"raw {event['method']} {status}"] += 1
        if status == "confirmed":
            [entry] = [it for it in result["confirmation"]["transactions"] if it["id"] == key]
            judge.check_confirmation(event, key, result["height"], entry["index"], entry["outcome"])
            if result.get("value") and key in self.chain.positions:
                self.check_decoded_members(event, key, result["value"], "fee", "deposit", "refund")
        elif event["node"] not in judge.byzantine_nodes:
            self.check_claim(event, key, status, answer)

    def check_claim(self, event: Json, key: str, status: str, answer: Json) -> None:
        judge, chain = self.judge, self.chain
        height = chain.find_height((event["end"] + 1) * 1e6)
        is_accepted = status == "pending" and event["method"] in ("sendTransaction", "sendTransactions")
        if (
            is_accepted
            and 0 < height < chain.height
            and event["start"] - chain.commits[height].time / 1e6 > MAX_ACCEPTANCE_SECONDS
        ):
            judge.report_violation("a node accepts a submission in a stall", event, height)
        if status == "InvalidTransaction" and "below the fee" in answer["error"]["message"]:
            self.fee_refusals.append((key, event))
        position, confirmed_height = chain.positions.get(key), judge.confirmed.get_height(event["start"])
        # In a call of several transactions, a session's later ones get `PredecessorMissing` without a search.
        is_refusal = status == "InvalidTransaction" or (
            status == "PredecessorMissing" and "connection" not in event
        )
        if status == "expired" and position:
            judge.report_violation("an expired transaction has executed", event, position)
        elif status in ("pending", "unknown") and position and position[0] <= answer["result"]["height"]:
            judge.report_violation(f"a transaction is {status} at a height that includes it", event, position)
        elif status == "unknown" and answer["result"]["height"] < confirmed_height:
            judge.report_violation(
                "a transaction is unknown below a confirmed height", event, confirmed_height
            )
        elif is_refusal and position and position[0] <= confirmed_height:
            judge.report_violation("the resend of a confirmed transaction is refused", event, position)

    def check_page(self, event: Json) -> None:
        topic = "history" if event["method"] == "getAccountHistory" else "order_history"
        page, address = event["result"], event["params"]["address"]
        actual = sorted(item for batch in page["batches"] for item in convert_batch(topic, address, batch))
        expected = self.chain.list_items(
            topic, address, self.chain.resolve_range(event["params"], page["height"])
        )
        expected = [item for item in expected if tuple(item[:2]) > parse_cursor(page["nextCursor"])]
        self.judge.require_equal(f"a page of {topic} differs", actual, expected, event)
        for batch in page["batches"] if topic == "history" else []:
            for entry, value in zip(batch["confirmations"]["transactions"], batch["value"], strict=True):
                self.check_decoded_members(event, entry["id"], value)

    def check_read(self, event: Json) -> None:
        judge, chain, parameters, result = self.judge, self.chain, event["params"], event["result"]
        if event["method"] == "getBlockProof":
            _, leaves = verify_block_proof(chain.get_committee(result["height"]), result["proof"])
            expected = {
                it: compute_commit_leaf(chain.commits[it])
                for it in parameters["heights"]
                if it < result["height"]
            }
            return judge.require_equal("a block proof differs", leaves, expected, event)
        if event["method"] == "getHeightAtTime":
            height = chain.find_height(parameters["time"])
            height = height if result["nextBlock"] else min(height, result["height"])
            return judge.require_equal("the height at a time is wrong", result["height"], height, event)
        shown_height = self.get_shown_heights(event["node"], event["start"]).get_height(event["start"])
        if result["height"] < max(parameters.get("minHeight", 0), shown_height):
            judge.report_violation(
                "a read is below minHeight or a height that its node has shown", event, shown_height
            )
        if "History" in event["method"]:
            return self.check_page(event)
        topic, value = convert_state(event["method"], result["value"])
        query = parameters | {"subject": parameters.get("address", parameters.get("market"))}
        judge.check_state(event, topic, query, result["height"], value)

    def check_call(self, event: Json) -> None:
        method, parameters, result = event["method"], event["params"], event.get("result")
        if method == "sendTransactions":
            for transaction, answer in zip(parameters["transactions"], result or [], strict=False):
                self.check_status(event, key := compute_id(transaction), answer)
                if answer.get("result", {}).get("status") == "confirmed":
                    self.notified_ids[event["connection"]].add(key)
                elif transaction == parameters["transactions"][-1]:
                    self.sent_ids.append((key, event))
        elif "Transaction" in method and (result or "error" in event):
            self.check_status(event, parameters.get("id") or compute_id(parameters["transaction"]), event)
        elif result:
            self.judge.counts[f"raw {method}"] += 1
            self.check_read(event)
        self.get_shown_heights(event["node"], event["start"]).add_height(
            event["end"], self.check_headers(event, result)
        )

    def check_notification(self, event: Json) -> None:
        result, connection = event["result"], event["connection"]
        if "unproven" in result:
            self.early_receipts[connection, result["height"]].append(result)
        elif "transactions" in result:
            height, entries = result["height"], list(result["transactions"])
            for early in self.early_receipts.pop((connection, height), []):
                if early["unproven"]["receiptsRoot"] == self.chain.commits[height].receipts_root.hex():
                    entries += early["transactions"]
            for entry in entries:
                self.judge.check_confirmation(event, entry["id"], height, entry["index"], entry["outcome"])
                self.notified_ids[connection].add(entry["id"])
            shown_heights = self.get_shown_heights(event["node"], event["end"] - MAX_NOTIFICATION_SECONDS)
            shown_heights.add_height(event["end"], self.check_headers(event, result))
            self.notified_heights[connection].add_height(event["end"], height)

    def check_update(self, event: Json) -> None:
        if "error" not in (result := event["result"]):
            batch = result.get("account") or result.get("events")
            items = convert_batch(event["topic"], event["subject"], batch) if batch else []
            self.judge.check_update(event, self.check_headers(event, result), items)

    def check_stored_block(self, event: Json) -> None:
        if event["node"] in self.judge.byzantine_nodes:
            return
        if event["blockId"]:
            expected = self.chain.commits[event["height"]].block_id.hex()
            self.judge.require_equal("a node has stored another block", event["blockId"], expected, event)
        elif event["error"] and event["isInRange"]:
            is_damaged = any(
                it["name"] == "damage" and it["node"] == event["node"] and it["time"] < event["end"]
                for it in self.judge.faults
            )
            if get_error_name(event) not in ["RateLimited"] + ["InternalError"] * is_damaged:
                self.judge.report_violation("a block of the stated range is not readable", event)

    def check_funded_spend(self, event: Json) -> None:
        if (
            event["error"]
            and get_error_name(event) == "InvalidTransaction"
            and not self.judge.byzantine_nodes
        ):
            self.judge.report_violation("a key that has just been funded is refused", event)

    def check_subscriptions(self) -> None:
        """Call it after the last event."""
        for key, event in self.sent_ids:
            connection, position = event["connection"], self.chain.positions.get(key)
            if (
                not position
                or key in self.notified_ids[connection]
                or event["node"] in self.judge.byzantine_nodes
            ):
                continue
            is_registered = (
                self.chain.commits[position[0]].time / 1e6 > event["end"] or "result" in event["result"][-1]
            )
            if (
                is_registered
                and position[0] + MAX_NOTIFICATION_LAG < self.notified_heights[connection].heights[-1]
            ):
                self.judge.report_violation("a subscribed connection has no confirmation", event, position)
