"""Verifies every answer of a record, and keeps the facts that certificates and proofs show."""

from base64 import b64decode
from copy import copy
from dataclasses import dataclass

import formats
from formats import Commit, InvalidAnswerError, Json, require_valid
from record import Call, Record


@dataclass(frozen=True)
class Confirmation:
    call: Call
    id: str
    position: tuple[int, int]
    """The height, and the index in the block."""
    receipt: bytes


class History:
    def __init__(self, record: Record) -> None:
        self.record, self.committee = record, formats.build_committee(record.genesis)
        self.transfers = {transfer.id: transfer for transfer in record.transfers}
        self.submitted_ids = {transfer.encoded: transfer.id for transfer in record.transfers}
        self.invalid_answers: list[str] = []
        self.commits: list[tuple[Call, Commit]] = []
        self.blocks: dict[int, tuple[Commit, list[str]]] = {}
        self.confirmations: list[Confirmation] = []
        self.balances: list[tuple[Call, int, tuple[int, int]]] = []
        self.equivocators: set[int] = set()
        self.own_positions: dict[str, tuple[int, int]] = {}
        """The own transfers in the chain, in execution order."""
        self.own_indexes: dict[int, list[tuple[int, str]]] = {}
        self.add_calls(record.calls)

    def apply_mutation(self, record: Record) -> "History":
        """Returns the history of `record`. Calls that it only appends are verified without the others."""
        call_count = len(self.record.calls)
        if record.calls[:call_count] != self.record.calls:
            return History(record)
        history = copy(self)
        vars(history).update({name: copy(value) for name, value in vars(self).items()})
        history.record, history.transfers = record, {transfer.id: transfer for transfer in record.transfers}
        history.add_calls(record.calls[call_count:])
        return history

    def add_calls(self, calls: list[Call]) -> None:
        for call in calls:
            try:
                if call.error is None:
                    self.verify_answer(call)
            except (InvalidAnswerError, KeyError, ValueError) as error:
                self.invalid_answers.append(f"{describe_call(call)}: {error!r}")
        self.own_positions = {
            transaction_id: (height, index)
            for height, items in sorted(self.own_indexes.items())
            for index, transaction_id in items
        }

    def get_transaction_id(self, call: Call) -> str | None:
        return call.parameters.get("id") or self.submitted_ids.get(call.parameters.get("transaction"))

    def verify_commit(self, call: Call, answer: Json) -> Commit:
        commit = formats.verify_certified_header(self.committee, answer["certifiedHeader"])
        require_valid(commit.height == answer["height"], "height differs from the certificate")
        self.commits.append((call, commit))
        return commit

    def verify_answer(self, call: Call) -> None:
        result = call.result
        if call.method == "getBlock":
            commit = self.verify_commit(call, result)
            claimed = call.parameters["height"], result["blockId"], result["stateRoot"]
            certified = commit.height, commit.block_id.hex(), commit.state_root.hex()
            require_valid(claimed == certified, "height, blockId or stateRoot differs from the certificate")
            if call.parameters.get("detail") == "transactionIds":
                formats.verify_transaction_ids(commit, result["transactionIds"])
                self.blocks[commit.height] = commit, result["transactionIds"]
                items = enumerate(result["transactionIds"])
                self.own_indexes[commit.height] = [item for item in items if item[1] in self.transfers]
        elif call.method == "getAccount":
            commit, owner = (
                self.verify_commit(call, result),
                formats.decode_address(call.parameters["address"]),
            )
            balance = formats.verify_balance(commit.state_root, owner, result["proof"])
            values = [(int(item["free"]), int(item["held"])) for item in result["value"]["balances"]]
            require_valid((values or [(0, 0)]) == [balance], "value differs from the proof")
            self.balances.append((call, commit.height, balance))
        elif call.method == "getEvidence":
            self.equivocators |= {formats.verify_evidence(self.committee, item["votes"]) for item in result}
        elif result.get("status") == "confirmed":
            batch = result["confirmation"]
            commit, (item,) = self.verify_commit(call, batch), batch["transactions"]
            require_valid(item["id"] == self.get_transaction_id(call), "it confirms another transaction")
            receipt = b64decode(item["receipt"])
            formats.verify_receipts(commit, [item], batch["proof"])
            self.confirmations.append(Confirmation(call, item["id"], (commit.height, item["index"]), receipt))


def describe_call(call: Call) -> str:
    return f"node {call.node} {call.method} at {call.sent_at:.3f}"
