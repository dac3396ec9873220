"""Verifies every answer of a record, and keeps the facts that certificates and proofs show."""

from base64 import b64decode
from copy import copy
from dataclasses import dataclass
from functools import cached_property

import formats
import links
from block_bodies import decode_session_entries
from charges import Charges, verify_charges
from formats import Commit, Committee, InvalidAnswerError, Json, require_valid
from links import Heads, Link, Position
from market_model import FIRST_ORDER_ENDS_TOPIC
from record import Call, Record
from replay import Replay
from validator_sets import ChangeProof, verify_change_proof


@dataclass(frozen=True)
class Confirmation:
    call: Call
    id: str
    position: Position
    receipt: bytes
    """The result, without the links."""
    links: list[Link | None]
    """Of the sender, the recipient and the sponsor."""


class History:
    def __init__(self, record: Record) -> None:
        self.record, self.committees = record, [formats.build_committee(record.genesis)]
        self.transactions = {item.id: item for item in record.transactions}
        self.submitted_ids = {item.encoded: item.id for item in record.transactions}
        self.invalid_answers: list[str] = []
        self.commits: list[tuple[Call, Commit]] = []
        self.blocks: dict[int, tuple[Commit, list[str]]] = {}
        self.confirmations: list[Confirmation] = []
        self.balances: list[tuple[Call, int, dict[int, tuple[int, int]]]] = []
        """The height of each `getAccount` answer, and its free and held balances by asset."""
        self.heads: list[tuple[Call, int, Heads]] = []
        """The height and the proven heads of each account read, first page and `idle` notification."""
        self.charges: list[tuple[Call, str, Charges | None]] = []
        """The transaction ID and the proven charges of each history entry."""
        self.equivocators: set[bytes] = set()
        self.change_proofs: list[tuple[Call, ChangeProof]] = []
        self.changes: list[ChangeProof] = []
        """The first proof that was read of each epoch."""
        self.own_positions: dict[str, Position] = {}
        """The own transactions in the chain, in execution order."""
        self.own_indexes: dict[int, list[tuple[int, str]]] = {}
        self.skip_counts = {
            height: sum(entry.is_skip for entry in decode_session_entries(encoded))
            for height, encoded in record.session_entries
        }
        self.add_calls(record.calls)

    @cached_property
    def replay(self) -> Replay:
        times = {height: commit.time for height, (commit, _) in sorted(self.blocks.items())}
        charged_counts = {
            height: len(ids) - self.skip_counts.get(height, 0) for height, (_, ids) in self.blocks.items()
        }
        return Replay(
            self.own_positions,
            self.transactions,
            times,
            {item.height: item.settings for item in self.changes},
            charged_counts,
        )

    def apply_mutation(self, record: Record) -> "History":
        """Returns the history of `record`. The facts of omitted calls remain, unless it omits all."""
        if not record.calls:
            return History(record)
        history, kept_ids = copy(self), set(map(id, self.record.calls))
        vars(history).update({name: copy(value) for name, value in vars(self).items()})
        history.record, history.transactions = record, {item.id: item for item in record.transactions}
        history.add_calls([call for call in record.calls if id(call) not in kept_ids])
        if record.transactions is self.record.transactions and history.own_positions == self.own_positions:
            history.replay = self.replay
        else:
            vars(history).pop("replay", None)
        return history

    def add_calls(self, calls: list[Call]) -> None:
        # The change proofs determine which set must have signed each other answer.
        for call in sorted(calls, key=lambda call: call.method != "getValidatorChanges"):
            try:
                if call.error is None:
                    self.verify_answer(call)
            except (InvalidAnswerError, LookupError, ValueError) as error:
                self.invalid_answers.append(f"{describe_call(call)}: {error!r}")
        self.own_positions = {
            transaction_id: (height, index)
            for height, items in sorted(self.own_indexes.items())
            for index, transaction_id in items
        }

    def get_transaction_id(self, call: Call) -> str | None:
        return call.parameters.get("id") or self.submitted_ids.get(call.parameters.get("transaction"))

    def get_committee(self, height: int) -> Committee:
        return self.committees[sum(change.height < height for change in self.changes)]

    def get_height_at_healing(self) -> int:
        heights = (commit.height for call, commit in self.commits if call.sent_at < self.record.healed_at)
        return max(heights, default=0)

    def list_validator_keys(self) -> list[bytes]:
        """Returns the public key of each node that is or was a validator, in node order."""
        return [*self.committees[0].public_keys, *map(formats.decode_address, self.record.added_secrets)]

    def verify_commit(self, call: Call, answer: Json) -> Commit:
        commit = formats.verify_certified_header(
            self.get_committee(answer["height"]), answer["certifiedHeader"]
        )
        require_valid(commit.height == answer["height"], "height differs from the certificate")
        self.commits.append((call, commit))
        return commit

    def verify_block(self, call: Call, block: Json) -> None:
        commit = self.verify_commit(call, block)
        claimed = call.parameters.get("height", commit.height), block["blockId"], block["stateRoot"]
        certified = commit.height, commit.block_id.hex(), commit.state_root.hex()
        require_valid(claimed == certified, "height, blockId or stateRoot differs from the certificate")
        if call.parameters.get("detail") == "transactionIds":
            ids = block["transactionIds"]
            formats.verify_transaction_ids(commit, ids)
            self.blocks[commit.height] = commit, ids
            self.own_indexes[commit.height] = [
                item for item in enumerate(ids) if item[1] in self.transactions
            ]

    def verify_account(self, call: Call) -> None:
        commit, owner = (
            self.verify_commit(call, call.result),
            formats.decode_address(call.parameters["address"]),
        )
        items = call.result["value"]["balances"]
        balances = {0: (0, 0)} | {item["asset"]: (int(item["free"]), int(item["held"])) for item in items}
        for asset, balance in balances.items():
            proven = formats.verify_balance_record(commit.state_root, owner, call.result["proof"], asset)
            require_valid(balance == proven[:2], f"the value of asset {asset} differs from the proof")
        self.balances.append((call, commit.height, balances))
        self.heads.append((call, commit.height, self.verify_heads(call.parameters["address"], call.result)))

    def verify_heads(self, address: str, answer: Json) -> Heads:
        committee = self.get_committee(answer["height"])
        commit = formats.verify_certified_header(committee, answer["certifiedHeader"])
        return links.verify_heads(commit.state_root, address, answer["proof"])

    def verify_heads_answer(self, call: Call, answer: Json) -> None:
        commit, heads = (
            self.verify_commit(call, answer),
            self.verify_heads(call.parameters["address"], answer),
        )
        if "value" in answer:
            claimed = tuple(links.parse_cursor(answer["value"][name]) for name in Heads._fields)
            require_valid(claimed == heads, "the value of the heads differs from the proof")
        self.heads.append((call, commit.height, heads))

    def verify_confirmation(self, call: Call, batch: Json, expected_ids: list[str | None]) -> None:
        commit, items = self.verify_commit(call, batch), batch["transactions"]
        require_valid([item["id"] for item in items] == expected_ids, "it confirms other transactions")
        formats.verify_receipts(commit, items, batch["proof"])
        for item in items:
            position, (result, *item_links) = (
                (commit.height, item["index"]),
                links.parse_receipt(item["receipt"]),
            )
            self.confirmations.append(Confirmation(call, item["id"], position, result, item_links))

    def verify_account_batch(self, call: Call, batch: Json) -> None:
        ids = [self.submitted_ids.get(encoded) for encoded in batch["transactions"]]
        self.verify_confirmation(call, batch["confirmations"], ids)
        proven = verify_charges(self.commits[-1][1], call.parameters["address"], batch)
        items = batch["confirmations"]["transactions"]
        self.charges += [(call, item["id"], charges) for item, charges in zip(items, proven, strict=True)]
        if "value" in batch:
            claimed = [Charges(*(int(item[name]) for name in Charges._fields)) for item in batch["value"]]
            require_valid(claimed == proven, "the value of the charges differs from the proof")

    def verify_changes(self, call: Call) -> None:
        for epoch, encoded in enumerate(call.result["proofs"], call.parameters["fromEpoch"]):
            proof = verify_change_proof(self.committees[epoch], encoded)
            self.change_proofs.append((call, proof))
            if epoch == len(self.changes):
                self.changes.append(proof)
                self.committees.append(proof.next_committee)

    def verify_answer(self, call: Call) -> None:
        match call.method, call.result:
            case ("getBlock", block) | (_, {"block": block}):
                self.verify_block(call, block)
            case "getAccount", _:
                self.verify_account(call)
            case (
                "getOpenOrders"
                | "getOrder"
                | "getAllowance"
                | "getTradeKeys"
                | "getCancelDeadline"
                | "getParameters",
                answer,
            ) | (
                _,
                {"snapshot": answer},
            ):
                self.verify_commit(call, answer)
            case "getAccountHistory", {"batches": batches}:
                if "cursor" not in call.parameters:
                    self.verify_heads_answer(call, call.result["heads"])
                    is_consistent = call.result["height"] == call.result["heads"]["height"]
                    require_valid(is_consistent, "the height of the page differs from that of its heads")
                for batch in batches:
                    self.verify_account_batch(call, batch)
            case _, {"idle": answer}:
                self.verify_heads_answer(call, answer)
            case _, {"account": batch}:
                self.verify_account_batch(call, batch)
            case _, {"events": events}:
                commit = self.verify_commit(call, events)
                for item in events["markets"]:
                    formats.verify_events(commit, item["market"], b64decode(item["events"]), item["proof"])
                    if call.parameters.get("orderEnds"):
                        topic, ends = FIRST_ORDER_ENDS_TOPIC + item["market"], item["orderEnds"]["ends"]
                        formats.verify_events(commit, topic, b64decode(ends["events"]), ends["proof"])
            case "getValidatorChanges", _:
                self.verify_changes(call)
            case "getEvidence", items:
                for item in items:
                    committee = self.get_committee(item["height"])
                    self.equivocators.add(
                        committee.public_keys[formats.verify_evidence(committee, item["votes"])]
                    )
            case _, {"status": "confirmed"}:
                self.verify_confirmation(call, call.result["confirmation"], [self.get_transaction_id(call)])
                is_block_height = call.result["height"] == call.result["confirmation"]["height"]
                require_valid(is_block_height, "height differs from that of the confirmation")
                if call.method == "sendTransactionAndWait":
                    is_success = self.confirmations[-1].receipt[0] == 0
                    is_consistent = is_success == (call.result["outcome"]["result"] == "success")
                    require_valid(is_consistent, "outcome differs from the proven receipt")


def describe_call(call: Call) -> str:
    return f"node {call.node} {call.method} at {call.sent_at:.3f}"
