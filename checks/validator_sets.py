"""The validator set changes of docs/formats.md, implemented without any code of the product."""

import struct
from base64 import b64decode
from dataclasses import dataclass
from functools import cache

from nacl.signing import SigningKey

import formats
from formats import Committee, Json, Reader, encode_string, hash_value, require_valid
from record import Record
from settings import Settings, read_settings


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


def read_added_key(reader: Reader) -> bytes:
    reader.read(reader.read_integer())
    public_key: bytes = reader.read_fields("32s")[0]
    for _ in ("region", "peer_address"):
        reader.read(reader.read_integer())
    return public_key


def read_change(reader: Reader) -> tuple[tuple[int, bytes], list[bytes], list[bytes], Settings]:
    """Returns the epoch with its ID, the removed keys, the added keys and the settings."""
    epoch, removed_keys = reader.read_fields("<I32s"), reader.read_hashes()
    added_keys = [read_added_key(reader) for _ in range(reader.read_integer())]
    return (
        epoch,
        removed_keys,
        added_keys,
        Settings() if removed_keys or added_keys else read_settings(reader),
    )


@cache
def verify_change_proof(committee: Committee, encoded: str) -> ChangeProof:
    reader = Reader(b64decode(encoded))
    epoch, removed_keys, added_keys, settings = read_change(reader)
    has_epoch = epoch == (committee.epoch, committee.epoch_id)
    require_valid(has_epoch, f"the change is not of epoch {committee.epoch}")
    change = reader.getvalue()[: reader.tell()]
    remainder_hash, header = reader.read_fields(f"32s{formats.HEADER_BYTES}s")
    metadata_hash = hash_value("change metadata", change + remainder_hash)
    require_valid(header[-32:] == metadata_hash, "the header does not contain the change")
    formats.verify_certificate(committee, header, reader)
    public_keys = (*(key for key in committee.public_keys if key not in removed_keys), *added_keys)
    epoch_id = hash_value("epoch", change + header[:8])
    next_committee = Committee(epoch_id, public_keys, committee.epoch + 1)
    height = int.from_bytes(header[:8], "little")
    return ChangeProof(change, height, hash_value("header", header), next_committee, settings)
