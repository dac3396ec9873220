"""The record of one run: each call with its answer, and each fault. Times are monotonic seconds."""

import gzip
import json
from dataclasses import dataclass, field
from pathlib import Path

from formats import Json


@dataclass(frozen=True)
class Call:
    node: int
    method: str
    parameters: Json
    sent_at: float
    received_at: float
    result: Json
    error: str | None
    """The name of the RPC error, or `Unreachable`."""


@dataclass(frozen=True)
class Transfer:
    id: str
    encoded: str
    sender: str
    recipient: str
    amount: int
    nonce: int
    valid_from: int
    expires_at: int
    signed_at: float
    is_forged: bool


@dataclass(frozen=True)
class Stall:
    """More than f validators were unreachable. `nodes` were honest and running."""

    started_at: float
    ended_at: float
    nodes: list[int]


@dataclass(frozen=True)
class Expectation:
    """An observation of a process or a disk, or a wait with a timeout."""

    description: str
    is_met: bool


@dataclass
class Record:
    genesis: Json
    liars: list[int] = field(default_factory=list)
    accounts: list[str] = field(default_factory=list)
    has_retention: bool = False
    damaged_nodes: list[int] = field(default_factory=list)
    """Nodes whose block log may still hold a damaged block, which a node does not fetch again."""
    first_height: int = 1
    """The first block whose transaction IDs are read. No own transaction is in an earlier block."""
    healed_at: float = 0.0
    calls: list[Call] = field(default_factory=list)
    transfers: list[Transfer] = field(default_factory=list)
    stalls: list[Stall] = field(default_factory=list)
    expectations: list[Expectation] = field(default_factory=list)
    starts: list[tuple[int, float, float]] = field(default_factory=list)
    """The node index, and the earliest and the latest possible time, of each process start."""
    omissions: list[str] = field(default_factory=list)
    """What this record cannot show."""

    def write_file(self, path: Path) -> None:
        path.write_bytes(gzip.compress(json.dumps(self, default=vars).encode(), compresslevel=1))


@dataclass
class Network:
    """The RPC host and port of each node, and the record of the calls to them."""

    endpoints: list[tuple[str, int]]
    record: Record

    @property
    def nodes(self) -> list[int]:
        return list(range(len(self.endpoints)))

    def record_expectation(self, description: str, is_met: bool) -> None:
        self.record.expectations.append(Expectation(description, is_met))


def read_record(path: Path) -> Record:
    fields = json.loads(gzip.decompress(path.read_bytes()))
    item_types = {"calls": Call, "transfers": Transfer, "stalls": Stall, "expectations": Expectation}
    for name, item_type in item_types.items():
        fields[name] = [item_type(**item) for item in fields[name]]
    return Record(**fields)
