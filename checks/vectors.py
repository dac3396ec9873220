"""Holds the files in vectors/ against the independent verifier. Exits non-zero at the first difference."""

import json
from base64 import b64decode
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from nacl.signing import SigningKey

import block_proofs
import charges
import execution_vectors
import formats
import links
import transactions
import validator_sets
from formats import Committee, InvalidAnswerError, Json

DIRECTORY = Path(__file__).resolve().parents[1] / "vectors"


def read_vectors(name: str) -> Json:
    return json.loads((DIRECTORY / name).read_bytes())


def require_equal(name: str, actual: Json, expected: Json) -> None:
    if actual != expected:
        raise AssertionError(f"{name}: expected {expected!r}, found {actual!r}")


def check_cases(cases: list[Json], verify: Callable[[Json], Json]) -> None:
    """A rejection corresponds to an `expected` of null, and a result of `None` to true."""
    for case in cases:
        try:
            actual = verify(case) or True
        except InvalidAnswerError:
            actual = None
        require_equal(case["name"], actual, case["expected"])


def check_signing(committee: Committee, vectors: Json) -> None:
    key = SigningKey(bytes.fromhex(vectors["secretKey"]))
    require_equal("chainId", committee.epoch_id.hex(), vectors["chainId"])
    require_equal("address", formats.encode_address(bytes(key.verify_key)), vectors["address"])

    def verify_transaction(case: Json) -> str:
        transactions.verify_transaction(committee.epoch_id, b64decode(case["transaction"]))
        return formats.hash_bytes(b64decode(case["transaction"])).hex()

    for case in [*vectors["signing"], *vectors["sessionSigning"]]:
        nonce, after = (case["nonce"], None) if "nonce" in case else (case["sessionId"], case["after"] or 0)
        fields = bytes(key.verify_key), int(nonce), case["validFrom"], case["expiresAt"], after
        payload = transactions.encode_payload(case["payload"] or transactions.SKIP_PAYLOAD)
        message = transactions.encode_envelope(transactions.Envelope(*fields, payload))
        signed_bytes = formats.build_signed_bytes(transactions.TRANSACTION_TAG, committee.epoch_id, message)
        actual = (signed_bytes.hex(), message + key.sign(signed_bytes).signature, verify_transaction(case))
        require_equal(case["name"], actual, (case["signedBytes"], b64decode(case["transaction"]), case["id"]))
    check_cases(vectors["transactions"], verify_transaction)
    check_cases(vectors["addresses"], lambda case: formats.decode_address(case["address"]).hex())


def check_proofs(committee: Committee, vectors: Json) -> None:
    commit = formats.verify_certified_header(committee, vectors["certifiedHeader"])

    def verify_header(case: Json) -> Json:
        found = formats.verify_certified_header(committee, case["certifiedHeader"])
        return {
            "height": found.height,
            "time": found.time,
            "blockId": found.block_id.hex(),
            "stateRoot": found.state_root.hex(),
            "receiptsRoot": found.receipts_root.hex(),
            "eventsRoot": found.events_root.hex(),
        }

    def verify_account(case: Json) -> Json:
        owner = formats.decode_address(case["address"])
        free, held, _ = formats.verify_balance_record(commit.state_root, owner, case["proof"], asset=0)
        return {"asset": 0, "free": str(free), "held": str(held)}

    check_cases(vectors["headers"], verify_header)
    check_cases(vectors["idLists"], lambda c: formats.verify_transaction_ids(commit, c["transactionIds"]))
    check_cases(vectors["receipts"], lambda c: formats.verify_receipts(commit, c["transactions"], c["proof"]))
    check_cases(vectors["accounts"], verify_account)
    check_cases(
        vectors["events"],
        lambda case: formats.verify_events(commit, case["market"], b64decode(case["events"]), case["proof"]),
    )


def verify_page(committee: Committee, case: Json) -> Json:
    address, page = case["address"], case["page"]
    newest = links.parse_cursor(case["cursor"])
    if case["cursor"] is None:
        commit = formats.verify_certified_header(committee, page["heads"]["certifiedHeader"])
        newest = links.verify_heads(commit.state_root, address, page["heads"]["proof"]).history
    fees: list[int | None] = []
    for batch in page["batches"]:
        confirmation = batch["confirmations"]
        commit = formats.verify_certified_header(committee, confirmation["certifiedHeader"])
        formats.verify_receipts(commit, confirmation["transactions"], confirmation["proof"])
        claimed = confirmation["height"], [item["id"] for item in confirmation["transactions"]]
        ids = [formats.hash_bytes(b64decode(item)).hex() for item in batch["transactions"]]
        formats.require_valid(claimed == (commit.height, ids), "the height or the transactions differ")
        fees += [item.fee if item else None for item in charges.verify_charges(commit, address, batch)[::-1]]
    positions = [f"{height}:{index}" for (height, index), _ in links.verify_page(address, newest, page)]
    return {"positions": positions[::-1], "fees": fees, "nextCursor": page["nextCursor"]}


def verify_decisions(committee: Committee, case: Json) -> Json:
    first_height, leaves = block_proofs.verify_block_proof(committee, case["proof"])
    for item in case["decisions"]:
        leaf = block_proofs.compute_leaf(bytes.fromhex(item["blockId"]), bytes.fromhex(item["resultHash"]))
        formats.require_valid(leaves.get(item["height"]) == leaf, f"height {item['height']} has another leaf")
    return {"firstHeight": first_height}


def follow_changes(case: Json) -> Json:
    first = committee = formats.build_committee(case["genesis"])
    for proof in case["proofs"]:
        committee = validator_sets.verify_change_proof(committee, proof).next_committee
    # This verifier omits the regions, so it compares the other fields of the set.
    validators = (case["expected"] or case["genesis"])["validators"]
    expected = formats.build_committee(case["genesis"] | {"validators": validators})
    require_equal(
        case["name"], committee, replace(expected, epoch=committee.epoch, epoch_id=committee.epoch_id)
    )
    return {"chainId": first.epoch_id.hex(), "epochId": committee.epoch_id.hex(), "validators": validators}


def check_vectors() -> None:
    committee = formats.build_committee(read_vectors("genesis.json"))
    check_signing(committee, read_vectors("signing.json"))
    check_proofs(committee, read_vectors("proofs.json"))
    check_cases(
        read_vectors("block_proofs.json")["blockProofs"], lambda case: verify_decisions(committee, case)
    )
    check_cases(read_vectors("history.json")["history"], lambda case: verify_page(committee, case))
    check_cases(read_vectors("changes.json")["changes"], follow_changes)
    for comparison in execution_vectors.list_comparisons(read_vectors("execution.json")["blocks"]):
        require_equal(*comparison)


if __name__ == "__main__":
    check_vectors()
    print("all vectors hold")
