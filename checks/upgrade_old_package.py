"""Uses the Python package of the previous release on an upgraded node. Arguments: GENESIS ENDPOINT."""

import sys
from collections.abc import Callable

import jonquil


def check_payment(client: jonquil.Client, signer: jonquil.Signer) -> None:
    payee = jonquil.SigningKey.generate_random().address
    expected = client.get_account(signer.address).get_balance().free - 500 - client.get_parameters().fee
    confirmation = client.submit_transaction(signer.sign_operation(jonquil.Transfer(to=payee, amount=500)))
    assert confirmation.failure_reason is None, confirmation
    balances = [client.get_account(address).get_balance().free for address in (signer.address, payee)]
    assert balances == [expected, 500], f"{balances=}, expected {[expected, 500]}"


def check_unknown_reason(client: jonquil.Client, signer: jonquil.Signer) -> None:
    """A voided order has a reason that rules version 5 added. Its transaction has executed and paid a fee."""
    place = jonquil.Place(market=0, order_id=2**63, side="buy", price=1, quantity=1)
    # The nonce keeps it out of the session, which would skip it for the cancel.
    order = signer.sign_operation(place, lifetime=8, nonce=1)
    client.submit_transaction(signer.sign_operation(jonquil.Cancel(market=0, order_id=place.order_id)))
    calls: dict[str, Callable[[], object]] = {
        "submit_transaction": lambda: client.submit_transaction(order),
        "submit_transactions": lambda: client.submit_transactions([order])[0],
        "resolve_transaction": lambda: client.resolve_transaction(order),
        "resubmit_transaction": lambda: client.resubmit_transaction(order),
        "get_transaction": lambda: client.get_transaction(order.id),
    }
    for name, call_method in calls.items():
        try:
            outcome = call_method()
        except (ValueError, jonquil.JonquilError) as error:
            outcome = error
        print(f"    {name}: {outcome!r:.150}")
        denials = jonquil.TransactionExpiredError | jonquil.TransactionRefusedError | str
        assert not isinstance(outcome, denials), f"{name} denies the executed transaction {order.id}"


if __name__ == "__main__":
    with jonquil.Client(sys.argv[1], sys.argv[2]) as client:
        signer = jonquil.Signer(jonquil.SigningKey.derive_test_account(1), client.chain_id)
        for check in check_payment, check_unknown_reason, check_payment:
            check(client, signer)
