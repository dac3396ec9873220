"""Pay an invoice exactly once, whichever of the node and this process dies, and whenever.

The signed transaction is stored before it is sent. Every retry, also in a later process, sends the stored
bytes, and the chain executes them at most once. A second transaction is signed only after a proof that the
first has expired. Running the same command again prints the same result and charges nothing.

    python examples/checkout.py --key alice.key --to jq1... --amount 500 --invoice order-17
"""

import argparse
import os
import sqlite3
import sys
import time
from contextlib import closing
from pathlib import Path

import jonquil

RETRY_INTERVAL_SECONDS = 0.5


class PaymentStore:
    """The current transaction of each invoice. Each write is durable before it returns."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self.connection = connection
        connection.isolation_level = None
        connection.execute("PRAGMA synchronous = EXTRA")
        connection.execute("CREATE TABLE IF NOT EXISTS payments (invoice TEXT PRIMARY KEY, signed BLOB)")

    def store_transaction(
        self, invoice: str, candidate: jonquil.Transaction, expired: jonquil.Transaction | None
    ) -> jonquil.Transaction:
        """Store `candidate` if `invoice` has no transaction or has `expired`, and return the stored one.

        It is one compare-and-swap, so concurrent processes agree on the transaction.
        """
        self.connection.execute(
            "INSERT INTO payments VALUES (?, ?) "
            "ON CONFLICT DO UPDATE SET signed = excluded.signed WHERE signed = ?",
            (invoice, candidate.to_bytes(), expired and expired.to_bytes()),
        )
        rows = self.connection.execute("SELECT signed FROM payments WHERE invoice = ?", (invoice,))
        return jonquil.Transaction.from_bytes(rows.fetchall()[0][0])


def pay_invoice(
    client: jonquil.Client,
    signer: jonquil.Signer,
    store: PaymentStore,
    invoice: str,
    transfer: jonquil.Transfer,
    *,
    lifetime: float,
    timeout: float,
) -> jonquil.Confirmation:
    """Retry until the payment is confirmed. Raise the last error after `timeout` seconds."""
    deadline, expired = time.monotonic() + timeout, None
    while True:
        try:
            # Signing would verify the time too, but over a connection of its own.
            client.fetch_time_us()
            candidate = signer.sign_operation(transfer, memo=invoice, lifetime=lifetime)
            transaction = store.store_transaction(invoice, candidate, expired)
            if (transaction.signer, transaction.operation) != (candidate.signer, candidate.operation):
                raise ValueError(f"invoice {invoice!r} is already stored with another payer, payee or amount")
            # A concurrent process may have read the stored bytes and sent them.
            return client.resubmit_transaction(transaction)
        except (jonquil.SubmissionError, jonquil.UnverifiedClockError) as error:
            if time.monotonic() >= deadline:
                raise
            print(f"retrying: {error}", file=sys.stderr)
            if isinstance(error, jonquil.TransactionExpiredError):
                expired = transaction
            time.sleep(RETRY_INTERVAL_SECONDS)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    genesis = os.environ.get("JONQUIL_GENESIS")
    parser.add_argument("--genesis", type=Path, default=genesis, required=genesis is None)
    parser.add_argument("--endpoints", default=os.environ.get("JONQUIL_ENDPOINTS", "127.0.0.1:14001"))
    parser.add_argument("--key", type=Path, required=True, help="key file of the payer")
    parser.add_argument("--to", required=True, help="address of the payee")
    parser.add_argument("--amount", type=int, required=True)
    parser.add_argument("--invoice", required=True, help="unique for each payment; it is the memo")
    parser.add_argument("--database", type=Path, default=Path("checkout.sqlite"))
    parser.add_argument("--lifetime", type=float, default=25, help="seconds until a transaction expires")
    parser.add_argument("--timeout", type=float, default=120, help="seconds after which no retry starts")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    transfer = jonquil.Transfer(to=arguments.to, amount=arguments.amount)
    with (
        jonquil.Client(arguments.genesis, arguments.endpoints) as client,
        closing(sqlite3.connect(arguments.database)) as connection,
    ):
        signer = jonquil.Signer(jonquil.SigningKey.read_file(arguments.key), client.chain_id)
        store = PaymentStore(connection)
        limits = {"lifetime": arguments.lifetime, "timeout": arguments.timeout}
        confirmation = pay_invoice(client, signer, store, arguments.invoice, transfer, **limits)
    if confirmation.failure_reason is not None:
        sys.exit(f"the payment failed: {confirmation.failure_reason}")
    print(f"paid at height {confirmation.height} by transaction {confirmation.transaction_id}")


if __name__ == "__main__":
    try:
        main()
    except (OSError, ValueError) as error:
        sys.exit(f"error: {error}")
    except jonquil.SubmissionError as error:
        sys.exit(f"{error}\nthe payment may have executed; run the same command again to find out")
    except KeyboardInterrupt:
        sys.exit("interrupted: the payment may have executed; run the same command again to find out")
