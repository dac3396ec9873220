"""The validator set changes of docs/formats.md, implemented without any code of the product."""

import struct
from base64 import b64decode
from dataclasses import dataclass
from functools import cache

from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

import formats
from formats import Committee, Json, Reader, encode_string, hash_value, require_valid
from record import Record
from settings import Settings, read_settings

VERSION_2_MARKER = 2**32 - 1


@dataclass(frozen=True)
class Change:
    epoch: int
    epoch_id: bytes
    removed_keys: list[bytes]
    added: list[tuple[bytes, str]]
    """The voting key and the name of each added validator."""
    settings: Settings | None
    assignments: list[tuple[bytes, bytes]] | None
    """Voting keys with their governance keys; `None` in version 1."""


@dataclass(frozen=True)
class ChangeProof:
    change: bytes
    height: int
    """The last height of the old set."""
    block_id: bytes
    next_committee: Committee
    settings: Settings


def find_validator_key(record: Record, public_key: bytes) -> SigningKey:
    address = formats.encode_address(public_key)
    if address in record.added_secrets:
        return SigningKey(bytes.fromhex(record.added_secrets[address]))
    addresses = [validator["public_key"] for validator in record.genesis["validators"]]
    return formats.derive_test_key("validator", addresses.index(address))


def encode_change(committee: Committee, removed_keys: list[bytes], added_records: list[Json]) -> bytes:
    """`added_records` have the members of a `validator.json`."""
    encoding = struct.pack("<I32sI", committee.epoch, committee.epoch_id, len(removed_keys))
    encoding += b"".join(removed_keys) + struct.pack("<I", len(added_records))
    for item in added_records:
        encoding += encode_string(item["name"]) + formats.decode_address(item["public_key"])
        encoding += encode_string(item["region"]) + encode_string(item["peer_address"])
    return encoding


def sign_change(change: bytes, keys: dict[int, SigningKey]) -> bytes:
    """Returns the `change` of `sendValidatorChange`. `keys` are by signer index."""
    signed_bytes = formats.build_signed_bytes(b"jonquil/validator-change", change[4:36], change)
    approvals = [
        struct.pack("<H", index) + keys[index].sign(signed_bytes).signature for index in sorted(keys)
    ]
    return change + struct.pack("<I", len(approvals)) + b"".join(approvals)


def read_added_validator(reader: Reader) -> tuple[bytes, str]:
    name = reader.read(reader.read_integer()).decode()
    public_key: bytes = reader.read_fields("32s")[0]
    for _ in ("region", "peer_address"):
        reader.read(reader.read_integer())
    return public_key, name


def read_change(reader: Reader) -> Change:
    first_field = reader.read_integer()
    is_version_2 = first_field == VERSION_2_MARKER
    epoch = reader.read_integer() if is_version_2 else first_field
    epoch_id, removed_keys = reader.read_fields("32s")[0], reader.read_hashes()
    added = [read_added_validator(reader) for _ in range(reader.read_integer())]
    has_settings = (is_version_2 or not (removed_keys or added)) and reader.read_integer("B")
    settings = read_settings(reader) if has_settings else None
    pairs = [reader.read_fields("32s32s") for _ in range(reader.read_integer())] if is_version_2 else None
    has_keys = bool(removed_keys or added or pairs)
    require_valid(has_keys == (settings is None), "the change must have either keys or parameters")
    return Change(epoch, epoch_id, removed_keys, added, settings, pairs)


def build_next_committee(committee: Committee, change: Change, epoch_id: bytes) -> Committee:
    current = zip(committee.public_keys, committee.names, committee.governance_keys, strict=True)
    rows = [row for row in current if row[0] not in change.removed_keys]
    rows += [(key, name, None) for key, name in change.added]
    public_keys, assignments = tuple(row[0] for row in rows), dict(change.assignments or [])
    is_assignable = len(assignments.keys() & public_keys) == len(change.assignments or [])
    require_valid(is_assignable, "an assignment is repeated or names no validator")
    governance_keys = tuple(assignments.get(key, old_key) for key, _, old_key in rows)
    all_keys = [*public_keys, *filter(None, governance_keys)]
    require_valid(len(set(all_keys)) == len(all_keys), "the next set has a key twice")
    return Committee(
        epoch_id, public_keys, committee.epoch + 1, tuple(row[1] for row in rows), governance_keys
    )


def verify_approvals(committee: Committee, encoded_change: bytes, reader: Reader) -> set[int]:
    """Returns the signer indexes."""
    pairs = [reader.read_fields("<H64s") for _ in range(reader.read_integer())]
    require_valid(sorted(dict(pairs).items()) == pairs, "the approvals are not in strictly ascending order")
    require_valid(3 * len(pairs) > 2 * len(committee.public_keys), f"{len(pairs)} approvals are not a quorum")
    signed_bytes = formats.build_signed_bytes(b"jonquil/validator-change", committee.epoch_id, encoded_change)
    for signer, signature in pairs:
        try:
            VerifyKey(committee.governance_keys[signer] or committee.public_keys[signer]).verify(
                signed_bytes, signature
            )
        except (BadSignatureError, IndexError) as error:
            raise formats.InvalidAnswerError(f"the approval of validator {signer} is invalid") from error
    return {signer for signer, _ in pairs}


def list_required_approvers(old: Committee, new: Committee, change: Change) -> set[int]:
    new_keys, approvers = dict(zip(new.public_keys, new.governance_keys, strict=True)), set()
    for index, old_key in enumerate(old.governance_keys):
        is_dropped = old_key and change.added and old_key not in new.governance_keys
        if is_dropped or new_keys.get(old.public_keys[index], old_key) != old_key:
            approvers.add(index)
    return approvers


@cache
def verify_change_proof(committee: Committee, encoded: str) -> ChangeProof:
    reader = Reader(b64decode(encoded))
    change = read_change(reader)
    has_epoch = (change.epoch, change.epoch_id) == (committee.epoch, committee.epoch_id)
    require_valid(has_epoch, f"the change is not of epoch {committee.epoch}")
    encoded_change = reader.getvalue()[: reader.tell()]
    remainder_hash, header = reader.read_fields(f"32s{formats.HEADER_BYTES}s")
    metadata_hash = hash_value("change metadata", encoded_change + remainder_hash)
    require_valid(header[-32:] == metadata_hash, "the header does not contain the change")
    certificate_start = reader.tell()
    formats.read_vote(reader)
    reader.read(struct.calcsize("<H64s") * reader.read_integer())
    formats.verify_certificate(
        committee, header, Reader(reader.getvalue()[certificate_start : reader.tell()])
    )
    next_committee = build_next_committee(committee, change, hash_value("epoch", encoded_change + header[:8]))
    if change.assignments is None:
        require_valid(not any(committee.governance_keys), "a set with governance keys requires version 2")
    else:
        signers = verify_approvals(committee, encoded_change, reader)
        missing = list_required_approvers(committee, next_committee, change) - signers
        require_valid(not missing, f"the validators {missing} did not approve their new governance keys")
    reader.require_end()
    height, block_id = int.from_bytes(header[:8], "little"), hash_value("header", header)
    return ChangeProof(encoded_change, height, block_id, next_committee, change.settings or Settings())
