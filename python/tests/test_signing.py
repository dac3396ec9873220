"""Keys, signing and argument checks, without a cluster."""

import json
import pickle
import random
import re
import stat
from base64 import b64decode
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest

import jonquil
import vectors
from jonquil import (
    Batch,
    Cancel,
    CancelAll,
    GrantKey,
    Place,
    Replace,
    RevokeKey,
    Signer,
    SigningKey,
    Transaction,
    Transfer,
)

KEY = SigningKey.derive_test_account(1)
SIGNER = Signer(KEY, "ab" * 32)
ORDER = Place(market=0, order_id=1, side="buy", price=2, quantity=3)
# Between the envelope and the signature of version 1.
PAYLOAD_SLICE = slice(57, -64)


def generate_operation(generator: random.Random) -> jonquil.Operation:
    a, b, c, d = (generator.choice([0, 2**64 - 1, generator.getrandbits(64)]) for _ in range(4))
    index = generator.getrandbits(16)
    address = SigningKey.from_bytes(generator.randbytes(32)).address
    items: list[jonquil.BatchItem] = [
        CancelAll(market=generator.choice([None, index]), from_order_id=a),
        Place(market=index, order_id=a, side="sell", price=b, quantity=c, time_in_force="post_only"),
        Replace(market=index, order_id=a, price=c, quantity=d, post_only=a > b),
        Cancel(market=index, order_id=a),
        jonquil.Reduce(market=index, order_id=a, quantity=b),
        jonquil.ScheduleCancel(deadline_us=generator.choice([None, a])),
    ]
    batch = Batch(tuple(generator.choices(items, k=generator.randint(1, 100))), "all_or_nothing")
    transfer = Transfer(to=address, asset=index, amount=a)
    operations: list[jonquil.Operation] = [*items, batch, transfer, GrantKey(address), RevokeKey(address)]
    operations += [jonquil.Mint(to=address, asset=index, amount=a), jonquil.Burn(asset=index, amount=a)]
    return generator.choice(operations)


def test_operations_survive_serialization() -> None:
    generator = random.Random(0)
    for _ in range(500):
        operation, memo = generate_operation(generator), generator.randbytes(generator.randrange(100))
        signed = SIGNER.sign_operation(operation, memo=memo)
        restored = Transaction.from_bytes(signed.to_bytes())
        assert (restored.operation, restored.memo, restored.signer) == (operation, memo, KEY.address)
        assert {signed, restored, pickle.loads(pickle.dumps(signed))} == {signed}


def test_replacement_keeps_its_order_id_by_default() -> None:
    operation = replace(Replace(market=0, order_id=1, price=2, quantity=3), order_id=7)
    decoded = SIGNER.sign_operation(operation).operation
    assert isinstance(decoded, Replace) and (decoded.order_id, decoded.new_order_id) == (7, 7)
    assert {decoded} == {operation} != {replace(operation, new_order_id=0)}


def test_new_order_id_and_post_dated_order_are_refused() -> None:
    for signer in (SIGNER, SIGNER.open_session()):
        with pytest.raises(ValueError, match="an order keeps its ID"):
            signer.sign_operation(Batch([Replace(market=0, order_id=1, new_order_id=2, price=1, quantity=1)]))
        for operation in (ORDER, jonquil.ScheduleCancel.from_timeout(60, SIGNER)):
            with pytest.raises(ValueError, match="cannot be post-dated"):
                signer.sign_operation(operation, valid_from_us=SIGNER.get_time_us() + 10**7)


def test_every_kind_of_block_content_decodes() -> None:
    vectors = json.loads((Path(__file__).parents[2] / "vectors/contents.json").read_text())
    for case in (case for block in vectors["blocks"] for case in block["transactions"]):
        transaction, payload = (
            Transaction.from_bytes(b64decode(case["transaction"])),
            case["expected"]["payload"],
        )
        assert (transaction.is_skip, transaction.operation is None) == (
            case["expected"]["isSkip"],
            not payload,
        )
        payload = payload or {"memo": ""}
        assert (transaction.memo.hex(), transaction.sponsor) == (payload["memo"], payload.get("sponsor"))
        assert (transaction.delegation is not None) == ("delegation" in payload)
        former_ids = (jonquil.FormerId(0, 0, 8, 2**64 - 1),) if case["name"] == "former ID" else ()
        assert transaction.former_ids == former_ids


def test_window_and_memo_follow_the_arguments() -> None:
    transaction = SIGNER.sign_operation(ORDER, memo="é", nonce=9, valid_from_us=100, lifetime=2)
    assert (transaction.valid_from_us, transaction.expires_at_us) == (100, 2_000_100)
    assert (transaction.nonce, transaction.memo) == (9, "é".encode())
    assert SIGNER.sign_operation(ORDER) != SIGNER.sign_operation(ORDER)


@pytest.mark.parametrize(
    ("field", "value", "error_class"),
    [
        ("price", -1, ValueError),
        ("price", 2**64, ValueError),
        ("price", 1.5, TypeError),
        ("quantity", "3", TypeError),
        ("market", 2**16, ValueError),
        ("side", "bid", ValueError),
    ],
)
def test_invalid_field_is_named(field: str, value: Any, error_class: type[Exception]) -> None:
    with pytest.raises(error_class, match=f"^{field}: "):
        SIGNER.sign_operation(replace(ORDER, **{field: value}))


def test_limits_are_checked_before_sending() -> None:
    with pytest.raises(ValueError, match="memo of 4097 bytes"):
        SIGNER.sign_operation(ORDER, memo=bytes(4097))
    with pytest.raises(ValueError, match="expires_at"):
        SIGNER.sign_operation(ORDER, lifetime=1000)
    with pytest.raises(ValueError, match="1 to 221 items"):
        SIGNER.sign_operation(Batch([ORDER] * 222))
    cycle: list[Any] = []
    cycle.append(Batch(cycle))
    with pytest.raises(ValueError, match="cannot contain a batch"):
        SIGNER.sign_operation(cycle[0])
    with pytest.raises(ValueError, match="shorter than"):
        Transaction.from_bytes(b"\1")
    with pytest.raises(TypeError, match="expected an operation"):
        SIGNER.sign_operation({"op": "cancel"})  # type: ignore[arg-type]


def test_key_file_is_private_and_never_overwritten(tmp_path: Path) -> None:
    path = tmp_path / "alice.key"
    with pytest.raises(FileNotFoundError, match=r"alice\.key"):
        SigningKey.read_file(path)
    KEY.write_file(path)
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    with pytest.raises(FileExistsError):
        SigningKey.generate_random().write_file(path)
    assert repr(SigningKey.read_file(path)) == f"SigningKey({KEY.address})"


def test_independent_verifier_agrees_with_the_vectors() -> None:
    vectors.check_vectors()


def test_package_reproduces_the_signing_vectors() -> None:
    published = vectors.read_vectors("signing.json")
    key = SigningKey.from_bytes(bytes.fromhex(published["secretKey"]))
    for case in published["signing"]:
        expected = Transaction.from_bytes(b64decode(case["transaction"]))
        assert expected.operation is not None
        # The time of the vectors may be in the future, which only payments and removals allow.
        is_order = re.search(r"'op': '(place|replace|schedule_cancel)'", str(case["payload"]))
        actual = Signer(
            key, published["chainId"], delegation=expected.delegation, sponsor=expected.sponsor
        ).sign_operation(
            expected.operation,
            memo=bytes.fromhex(case["payload"]["memo"]),
            nonce=int(case["nonce"]),
            valid_from_us=0 if is_order else case["validFrom"],
            lifetime=(case["expiresAt"] - case["validFrom"]) / 10**6,
        )
        assert actual.to_bytes()[PAYLOAD_SLICE] == expected.to_bytes()[PAYLOAD_SLICE]
        assert is_order or actual.id == case["id"]


def test_valid_from_increases_across_signers_of_one_key() -> None:
    key = jonquil.SigningKey.generate_random()
    signers = [jonquil.Signer(key, "ab" * 32) for _ in range(2)]
    operation = jonquil.Transfer(to=key.address, amount=1)
    times = [signer.sign_operation(operation).valid_from_us for signer in signers * 100]
    assert times == sorted(set(times))
