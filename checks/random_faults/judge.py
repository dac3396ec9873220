"""What the events of a record have shown so far, and the comparisons that all clients share."""

import json
from bisect import bisect_left
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from formats import Json
from record import Transaction

from .chain import Chain, normalize_value, read_lines


@dataclass(frozen=True)
class Recording:
    setup: Json
    faults: list[Json]
    events: list[Json]
    """Of all clients, by their `end`."""
    chain: Chain


def read_recording(directory: Path) -> Recording:
    events = [event for path in sorted(directory.glob("client-*.jsonl")) for event in read_lines(path)]
    events.sort(key=lambda event: event["end"])
    setup = json.loads((directory / "setup.json").read_text())
    return Recording(setup, read_lines(directory / "faults.jsonl"), events, Chain(directory))


@dataclass
class RunningMaximum:
    times: list[float] = field(default_factory=lambda: [0])
    heights: list[int] = field(default_factory=lambda: [0])

    def add_height(self, time: float, height: int) -> None:
        if height > self.heights[-1]:
            self.times.append(time)
            self.heights.append(height)

    def get_height(self, time: float) -> int:
        """Returns the highest height that was added before `time`."""
        return self.heights[bisect_left(self.times, time) - 1]


class Judge:
    def __init__(self, recording: Recording) -> None:
        self.chain, self.faults = recording.chain, recording.faults
        self.byzantine_nodes: list[int] = recording.setup["byzantine_nodes"]
        self.falsifies_answers = bool(recording.setup["falsification_rate"])
        self.trusts_claims = not self.byzantine_nodes and not self.falsifies_answers
        """Whether no library can have met a false refusal or status."""
        self.violations: dict[str, list[Json]] = defaultdict(list)
        self.counts: Counter[str] = Counter()
        self.confirmed = RunningMaximum()
        self.shown: dict[Json, RunningMaximum] = defaultdict(RunningMaximum)
        """By client, or by process of a node."""
        self.stream_heights: dict[str, int] = {}
        self.signed: dict[str, tuple[Json, Transaction]] = {}
        self.outcomes: dict[str, list[Json]] = defaultdict(list)

    def report_violation(self, kind: str, *evidence: Json) -> None:
        self.violations[kind].append(evidence)

    def require_equal(self, kind: str, actual: Json, expected: Json, event: Json) -> None:
        if actual != expected:
            self.report_violation(kind, {"expected": expected, "actual": actual}, event)

    def check_confirmation(self, event: Json, key: str, height: int, index: int, receipt: Json) -> None:
        position = self.chain.positions.get(key)
        self.require_equal("a confirmed transaction is not at its position", (height, index), position, event)
        self.require_equal("a receipt differs", normalize_value(receipt), self.chain.receipts.get(key), event)
        self.confirmed.add_height(event["end"], height)

    def check_state(self, event: Json, topic: str, query: Json, height: int, value: Json) -> None:
        value = [row for row in value if any(row[1:])] if topic == "account" else value
        if height <= self.chain.height:
            self.require_equal(
                f"a read of {topic} differs", value, self.chain.get_value(topic, query, height), event
            )

    def check_update(self, event: Json, height: int, value: Json) -> None:
        topic, last_height = (
            event["topic"],
            self.stream_heights.get(event["stream"], (event["fromHeight"] or 1) - 1),
        )
        self.stream_heights[event["stream"]] = height
        # A new snapshot of a book may have the height of the last update.
        if height < last_height + (topic != "book"):
            self.report_violation("a stream repeats a height", event)
        elif topic == "book":
            self.check_state(event, topic, event, height, value)
        else:
            value = sorted(value) if topic in ("order_history", "fees") else value
            expected = self.chain.list_items(topic, event["subject"], range(last_height + 1, height + 1))
            self.require_equal(f"a stream of {topic} differs", value, expected, event)
