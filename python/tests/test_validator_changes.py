"""A client follows changes of the validator set and the parameters, or starts from a checkpoint."""

import os
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

import jonquil
from localnet import BINARY, TIMEOUT_SECONDS, Localnet, wait_until


def commit_change(localnet: Localnet, directory: Path, kind: str, *options: str) -> None:
    environment = os.environ | {
        "JONQUIL_GENESIS": localnet.genesis,
        "JONQUIL_ENDPOINTS": localnet.endpoints[0],
        "JONQUIL_STATE_DIR": str(directory),
    }

    def run_command(*arguments: str) -> None:
        command = [BINARY, kind, *arguments]
        subprocess.run(command, cwd=directory, env=environment, timeout=TIMEOUT_SECONDS, check=True)

    run_command("propose", *options, "--output", "change.json")
    approvals = [f"{index}.approval" for index in range(3)]
    for home, approval in zip(localnet.homes, approvals, strict=False):
        run_command("sign", "change.json", "--key", f"{home}/validator.key", "--output", approval)
    run_command("submit", "change.json", *approvals)


def test_new_issuer_mints_and_burns(tmp_path: Path) -> None:
    with ExitStack() as stack:
        localnet = Localnet(stack, tmp_path / "net", "--block-interval", "100ms")
        client = stack.enter_context(localnet.create_client())
        issuer, old = jonquil.Signer(localnet.allocate_key(), client.chain_id), client.get_parameters()
        assert old.block_interval_us == 100_000
        options = [
            f"--asset=symbol=GOLD,decimals=3,issuer={issuer.address}",
            "--market=asset=GOLD,tick=5,lot=2",
        ]
        commit_change(localnet, tmp_path, "parameters", *options, "--fee=1")
        asset = len(old.assets)
        client.submit_transaction(
            issuer.sign_operation(jonquil.Mint(to=issuer.address, asset=asset, amount=9))
        )
        client.submit_transaction(issuer.sign_operation(jonquil.Burn(asset=asset, amount=2)))
        new = client.get_parameters()
        assert new.assets == (*old.assets, jonquil.Asset(asset, "GOLD", 3, issuer.address, 7))
        assert (new.markets, new.fee) == ((*old.markets, jonquil.Market(asset - 1, 5, 2)), 1)


def test_parameter_change_shares_files_with_the_command_line(tmp_path: Path, recipient: str) -> None:
    with ExitStack() as stack:
        localnet = Localnet(stack, tmp_path / "net", "--block-interval", "100ms")
        client, change = stack.enter_context(localnet.create_client()), tmp_path / "change.json"
        asset = jonquil.Asset(len(client.get_parameters().assets), "GOLD", 3, recipient, supply=0)
        market = jonquil.Market(asset.asset - 1, tick_size=5, lot_size=2)
        with pytest.raises(ValueError, match="an asset that does not exist"):
            client.propose_parameter_change(change, markets=[market])
        with pytest.raises(ValueError, match="at least one setting"):
            client.propose_parameter_change(change)
        with pytest.raises(TypeError, match="unknown setting"):
            client.propose_parameter_change(change, fees=1)  # type: ignore[call-arg]
        with pytest.raises(FileNotFoundError):
            client.submit_change(change, [])

        description = client.propose_parameter_change(
            change,
            markets=[market],
            assets=[asset],
            fee=2,
            fee_account=recipient,
            max_state_entries=9_000_000,
            max_account_orders=77,
            block_interval=0.12,
        )
        assert "set fee to 2" in description
        assert jonquil.describe_change(change) == description
        keys = [f"{home}/validator.key" for home in localnet.homes]
        approvals = [tmp_path / f"{index}.approval" for index in range(3)]
        for index in range(2):
            assert (
                jonquil.SigningKey.read_file(keys[index]).sign_change(change, approvals[index]) == description
            )
        with pytest.raises(ValueError, match="2 approvals, but needs 3"):
            client.submit_change(change, approvals[:2])
        command = [BINARY, "parameters", "sign", str(change), "--key", keys[2], "--output", str(approvals[2])]
        subprocess.run(command, timeout=TIMEOUT_SECONDS, check=True)

        new = client.submit_change(change, approvals)
        assert (new.assets[-1], new.markets[-1], new.fee, new.fee_account) == (asset, market, 2, recipient)
        assert (new.max_state_entries, new.max_account_orders) == (9_000_000, 77)
        assert new.block_interval_us == 120_000


def test_client_follows_the_removal_of_a_validator(tmp_path: Path, recipient: str) -> None:
    with ExitStack() as stack:
        localnet = Localnet(stack, tmp_path / "net", "--block-interval", "100ms")
        client = stack.enter_context(localnet.create_client(0))
        stream = client.subscribe_blocks(from_height=1)
        commit_change(localnet, tmp_path, "validators", "--remove", "validator-3")

        signer = jonquil.Signer(localnet.allocate_key(), client.chain_id)
        paid = client.submit_transaction(signer.sign_operation(jonquil.Transfer(to=recipient, amount=5)))
        assert [stream.receive_update().height for _ in range(paid.height)] == list(range(1, paid.height + 1))

        path = tmp_path / "checkpoint.json"
        path.write_text(client.fetch_checkpoint())
        with jonquil.Client(localnet.genesis, localnet.endpoints[0], trusted_checkpoint=path) as restarted:
            assert restarted.get_account(recipient).get_balance().free == 5
            assert restarted.get_block(1).block_id == client.get_block(1).block_id


def test_adopted_governance_key_replaces_the_voting_key(tmp_path: Path) -> None:
    with ExitStack() as stack:
        localnet = Localnet(stack, tmp_path / "net", "--block-interval", "100ms")
        client, change = stack.enter_context(localnet.create_client()), tmp_path / "change.json"
        keys = [jonquil.SigningKey.read_file(f"{home}/validator.key") for home in localnet.homes]
        governance_key, checkpoint = localnet.allocate_key(), tmp_path / "checkpoint.json"

        def submit_with_keys(*signers: jonquil.SigningKey) -> int:
            approvals = [tmp_path / f"{key.address}.approval" for key in signers]
            for key, approval in zip(signers, approvals, strict=True):
                key.sign_change(change, approval)
            return client.submit_change(change, approvals).fee

        description = client.propose_validator_change(
            change, governance_keys={"validator-0": governance_key.address}
        )
        assert f'("validator-0") to {governance_key.address}' in description
        checkpoint.write_text(client.fetch_checkpoint())
        assert jonquil.describe_change(change, checkpoint=checkpoint) == description
        submit_with_keys(governance_key, *keys[:3])

        client.propose_parameter_change(change, fee=3)
        checkpoint.write_text(client.fetch_checkpoint())
        with pytest.raises(ValueError, match="only with its governance key"):
            keys[0].sign_change(change, tmp_path / "refused.approval", checkpoint=checkpoint)
        with pytest.raises(ValueError, match="only with its governance key"):
            submit_with_keys(*keys[:3])
        assert submit_with_keys(governance_key, *keys[1:3]) == 3


def test_activity_comes_from_a_validator_if_one_answers(localnet: Localnet) -> None:
    with localnet.create_client(4) as follower, localnet.create_client(4, 0) as both:
        wait_until(lambda: both.get_validator_activity().failures_to_stall == 2)
        wait_until(lambda: all(it.state == "voting" for it in follower.get_validator_activity().validators))
        report = follower.get_validator_activity()
        assert report.failures_to_stall is None
        assert sum(it.proposal_count for it in report.validators) == report.block_count > 0
