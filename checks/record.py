"""The record of one run: each call with its answer, and each fault. Times are monotonic seconds."""

import gzip
import json
from dataclasses import dataclass, field
from pathlib import Path

from formats import Json, parse_block_interval
from transactions import SKIP_PAYLOAD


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
    stream: str | None = None
    """Set for a notification. The subscriptions that resume one another have the same value."""


@dataclass(frozen=True)
class Transaction:
    id: str
    encoded: str
    signer: str
    payload: Json
    nonce: int
    """In version 2, the session ID."""
    valid_from: int
    expires_at: int
    signed_at: float
    is_forged: bool
    is_funding: bool
    """A transfer from an account of the genesis, whose balance is not modelled."""
    after: int | None = None
    """`None` in version 1, and 0 for a version 2 transaction without a predecessor."""

    @property
    def is_skip(self) -> bool:
        return bool(self.payload == SKIP_PAYLOAD)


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
    traders: list[str] = field(default_factory=list)
    index_nodes: list[int] = field(default_factory=list)
    """The nodes that are known to have an account index."""
    added_secrets: dict[str, str] = field(default_factory=dict)
    """The secret key in hex of each validator that is not in the genesis, by address, in node order."""
    approved_changes: list[str] = field(default_factory=list)
    """In hex, the validator set changes that were sent with the approvals of a quorum."""
    restores: list[tuple[int, int]] = field(default_factory=list)
    """A node that restored a snapshot, and a height that is not below that of the snapshot."""
    has_retention: bool = False
    first_height: int = 1
    """The first block whose transaction IDs are read. No own transaction is in an earlier block."""
    healed_at: float = 0.0
    calls: list[Call] = field(default_factory=list)
    transactions: list[Transaction] = field(default_factory=list)
    session_entries: list[tuple[int, str]] = field(default_factory=list)
    """Each height whose body was read, and its version 2 transactions in the encoding of block_bodies.py."""
    stalls: list[Stall] = field(default_factory=list)
    expectations: list[Expectation] = field(default_factory=list)
    starts: list[tuple[int, float, float]] = field(default_factory=list)
    """The node index, and the earliest and the latest possible time, of each process start."""
    omissions: list[str] = field(default_factory=list)
    """What this record cannot show."""

    def count_blocks(self, seconds: float) -> int:
        """Returns the number of block intervals in `seconds`."""
        return round(seconds * 1e6 / parse_block_interval(self.genesis))

    def get_restored_height(self, node: int) -> int:
        """Returns the height up to which `node` may lack receipts."""
        return max((height for item, height in self.restores if item == node), default=0)

    def is_excused_error(self, node: int, error: str, height: int) -> bool:
        """Whether `node` may answer a read of `height` with `error` after the last fault."""
        return error == "HistoryPruned" and (self.has_retention or height <= self.get_restored_height(node))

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


def build_transfer_operation(recipient: str, amount: int, asset: int = 0) -> Json:
    return {"op": "transfer", "to": recipient, "asset": asset, "amount": amount}


def get_notification_height(notification: Json) -> int:
    (content,) = notification.values()
    return int(content.get("confirmations", content)["height"])


def read_record(path: Path) -> Record:
    fields = json.loads(gzip.decompress(path.read_bytes()))
    item_types = {"calls": Call, "transactions": Transaction, "stalls": Stall, "expectations": Expectation}
    for name, item_type in item_types.items():
        fields[name] = [item_type(**item) for item in fields[name]]
    return Record(**fields)
