"""Histories, fills and fee incomes add up to the balances, with deposits and across a fee change."""

from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import jonquil
from jonquil import Cancel, Place, Transfer
from localnet import Localnet
from test_validator_changes import commit_change


def sum_statement(client: jonquil.Client, address: str, height: int) -> Counter[int]:
    totals: Counter[int] = Counter()
    for entry in client.get_account_history(address).entries:
        assert entry.fee is not None
        totals[0] -= entry.fee
        operation = entry.transaction.operation
        if isinstance(operation, Transfer) and not entry.confirmation.failure_reason:
            totals[operation.asset] += operation.amount if operation.to == address else -operation.amount
    with client.subscribe_account_fills(address, from_height=1) as fills:
        while (update := fills.receive_update()).height <= height:
            for fill in update.items:
                is_buyer = (fill.trade.maker == address) == (fill.trade.maker_side == "buy")
                bought = fill.trade.quantity if is_buyer else -fill.trade.quantity
                totals.update({fill.market + 1: bought, 0: -bought * fill.trade.price})
    with client.subscribe_fees(from_height=1) as fees:
        while (incomes := fees.receive_update()).height <= height:
            totals.update({item.asset: item.amount for item in incomes.items if item.account == address})
    return totals


def test_statement_equals_the_balance(tmp_path: Path) -> None:
    with ExitStack() as stack:
        localnet = Localnet(stack, tmp_path / "net", "--fee", "1")
        client = stack.enter_context(localnet.create_client())
        assert client.get_parameters().deposit == 100
        bank = jonquil.Signer(localnet.allocate_key(), client.chain_id)
        user = jonquil.Signer(jonquil.SigningKey.generate_random(), client.chain_id)
        client.submit_transaction(bank.sign_operation(Transfer(to=user.address, amount=1000)))
        client.submit_transaction(user.sign_operation(Transfer(to=bank.address, amount=10)))
        market = len(client.get_parameters().assets) - 1
        listing = f"--asset=symbol=GOLD,decimals=0,issuer={bank.address}", "--market=asset=GOLD,tick=1,lot=1"
        commit_change(localnet, tmp_path, "parameters", "--fee=3", "--deposit=70", *listing)
        steps: list[tuple[jonquil.Signer, jonquil.Operation]] = [
            (bank, jonquil.Mint(to=bank.address, asset=market + 1, amount=2)),
            (user, Place(market=market, order_id=1, side="buy", price=7, quantity=5)),
            (user, Place(market=market, order_id=2, side="buy", price=7, quantity=5)),
            (bank, Place(market=market, order_id=1, side="sell", price=7, quantity=2)),
            (user, Cancel(market=market, order_id=1)),
        ]
        results = [client.submit_transaction(signer.sign_operation(operation)) for signer, operation in steps]
        assert [result.failure_reason for result in results] == [
            None,
            None,
            "insufficient_deposit",
            None,
            None,
        ]

        entries = client.get_account_history(user.address).entries[::-1]
        expected = [(0, 0, 0), (1, 0, 0), (3, 630, 0), (3, 0, 0), (3, 0, 560)]
        assert [(entry.fee, entry.deposit, entry.refund) for entry in entries] == expected
        for address in user.address, client.get_parameters().fee_account:
            account = client.get_account(address)
            totals = {balance.asset: balance.free + balance.held for balance in account.balances}
            assert dict(sum_statement(client, address, account.height)) == totals


def test_sponsored_cancel_states_the_refund_of_its_account(tmp_path: Path) -> None:
    with ExitStack() as stack:
        localnet = Localnet(stack, tmp_path / "net", "--fee", "1")
        client = stack.enter_context(localnet.create_client())
        key, sponsor = localnet.allocate_key(), jonquil.Signer(localnet.allocate_key(), client.chain_id)
        steps: list[tuple[jonquil.Signer, jonquil.Operation]] = [
            (sponsor, jonquil.GrantAllowance(account=key.address, limit=10)),
            (
                jonquil.Signer(key, client.chain_id),
                Place(market=0, order_id=1, side="buy", price=1, quantity=1),
            ),
            (jonquil.Signer(key, client.chain_id, sponsor=sponsor.address), Cancel(market=0, order_id=1)),
        ]
        for signer, operation in steps:
            assert client.submit_transaction(signer.sign_operation(operation)).failure_reason is None
        cancel, place = client.get_account_history(key.address).entries
        assert place.deposit
        assert (cancel.fee, cancel.deposit, cancel.refund) == (0, 0, place.deposit)
        entry = client.get_account_history(sponsor.address).entries[0]
        assert (entry.fee, entry.deposit, entry.refund) == (1, 0, 0)
