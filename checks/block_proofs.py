"""The block proofs of docs/formats.md, implemented without any code of the product."""

import struct
from base64 import b64decode, b64encode

import formats
from formats import Committee, Reader, require_valid

ACCUMULATOR_KEY = b"\xffblocks"


def compute_leaf(block_id: bytes, result_hash: bytes) -> bytes:
    return formats.hash_bytes(b"\0" + block_id + result_hash)


def verify_block_proof(committee: Committee, encoded: str) -> tuple[int, dict[int, bytes]]:
    """Returns the first height of the accumulator, and the proven leaves by height."""
    reader = Reader(b64decode(encoded))
    reader.read_fields(f"{formats.HEADER_BYTES}s96s")
    formats.read_vote(reader)
    reader.read(struct.calcsize("<H64s") * reader.read_integer())
    anchor = formats.verify_certified_header(
        committee, b64encode(reader.getvalue()[: reader.tell()]).decode()
    )
    value = formats.verify_state_value(anchor.state_root, ACCUMULATOR_KEY, reader)
    first_height, root = (anchor.height, b"") if value is None else struct.unpack("<Q32s", value)
    leaves = [reader.read_fields("<Q32s") for _ in range(reader.read_integer())]
    siblings = reader.read_siblings()
    require_valid(all(height >= first_height for height, _ in leaves), "a leaf precedes the accumulator")
    if leaves:
        indexed_leaves = [(height - first_height, leaf) for height, leaf in leaves]
        actual_root = formats.combine_leaf_hashes(indexed_leaves, anchor.height - first_height, siblings)
        require_valid(actual_root == root, "the leaves do not match the accumulator")
    return first_height, dict(leaves)
