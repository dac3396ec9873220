"""A client follows a change of the validator set, or starts after it from a checkpoint."""

import os
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

import jonquil
from localnet import BINARY, TIMEOUT_SECONDS, Localnet


def test_client_follows_the_removal_of_a_validator(tmp_path: Path, recipient: str) -> None:
    with ExitStack() as stack:
        localnet = Localnet(stack, tmp_path / "net", "--block-interval", "100ms")
        environment = os.environ | {
            "JONQUIL_GENESIS": localnet.genesis,
            "JONQUIL_ENDPOINTS": localnet.endpoints[0],
            "JONQUIL_STATE_DIR": str(tmp_path),
        }

        def run_command(*arguments: str) -> None:
            command = [BINARY, "validators", *arguments]
            subprocess.run(command, cwd=tmp_path, env=environment, timeout=TIMEOUT_SECONDS, check=True)

        client = stack.enter_context(localnet.create_client(0))
        stream = client.subscribe_blocks(from_height=1)
        run_command("propose", "--remove", "validator-3", "--output", "change.json")
        approvals = [f"{index}.approval" for index in range(3)]
        for home, approval in zip(localnet.homes, approvals, strict=False):
            run_command("sign", "change.json", "--key", f"{home}/validator.key", "--output", approval)
        run_command("submit", "change.json", *approvals)

        signer = jonquil.Signer(localnet.allocate_key(), client.chain_id)
        paid = client.submit_transaction(signer.sign_operation(jonquil.Transfer(to=recipient, amount=5)))
        assert [stream.receive_update().height for _ in range(paid.height)] == list(range(1, paid.height + 1))

        path = tmp_path / "checkpoint.json"
        path.write_text(client.fetch_checkpoint())
        with jonquil.Client(localnet.genesis, localnet.endpoints[0], trusted_checkpoint=path) as restarted:
            assert restarted.get_account(recipient).get_balance().free == 5
            with pytest.raises(jonquil.VerificationError, match="precedes the trusted checkpoint"):
                restarted.get_block(1)
