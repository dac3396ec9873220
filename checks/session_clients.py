"""A recording client that signs pipelines in client sessions, and sends them in adverse orders."""

import random
from collections.abc import Iterator

from clients import MAX_AMOUNT, Clients, Connection
from record import Transaction, build_transfer_operation
from transactions import SKIP_PAYLOAD

PIPELINE_INTERVAL_SECONDS = 0.3
PIPELINE_LENGTH = 3
PIPELINES_PER_SESSION = 4
WINDOW_SECONDS = 30


class SessionClient:
    def __init__(self, clients: Clients) -> None:
        self.clients, self.generator = clients, random.Random("sessions")

    def sign_pipeline(self, signer: str, session_id: int) -> list[Transaction]:
        """The first transfer has no predecessor, so it supersedes what is pending of earlier pipelines."""
        clients, pipeline = self.clients, list[Transaction]()
        for _ in range(PIPELINE_LENGTH):
            recipient = self.generator.choice(clients.record.accounts)
            payload = {
                "operation": build_transfer_operation(recipient, self.generator.randint(1, MAX_AMOUNT))
            }
            after = pipeline[-1].valid_from if pipeline else 0
            key = clients.keys[signer]
            pipeline.append(clients.build_transaction(key, payload, WINDOW_SECONDS, session_id, after=after))
        return pipeline

    def sign_skip(self, skipped: Transaction) -> Transaction:
        key = self.clients.keys[skipped.signer]
        return self.clients.build_transaction(
            key,
            SKIP_PAYLOAD,
            WINDOW_SECONDS,
            skipped.nonce,
            after=skipped.after,
            valid_from=skipped.valid_from,
        )

    def draw_calls(self, pipeline: list[Transaction]) -> list[list[Transaction]]:
        """Returns the transactions of each call. Every call goes to a random node."""
        first, middle, last = pipeline
        match self.generator.choice(["ordered", "reversed", "skipped", "raced", "gap"]):
            case "reversed":
                return [[last], [middle], [first], pipeline]
            case "skipped":
                return [[first, self.sign_skip(middle), last], [middle]]
            case "raced":
                return [[first, middle], [first, self.sign_skip(middle), last]]
            case "gap":
                return [[first, last]]
        return [pipeline]

    def generate_pipelines(self) -> Iterator[list[Transaction]]:
        while True:
            signer, session_id = self.generator.choice(self.clients.record.accounts), random.getrandbits(64)
            for _ in range(PIPELINES_PER_SESSION):
                yield self.sign_pipeline(signer, session_id)

    def send_pipelines(self) -> None:
        clients, pipelines = self.clients, self.generate_pipelines()
        while not clients.stop_event.wait(PIPELINE_INTERVAL_SECONDS):
            if nodes := clients.list_answering_nodes():
                pipeline = next(pipelines)
                for transactions in self.draw_calls(pipeline):
                    connection = Connection(clients.network, self.generator.choice(nodes))
                    encodings = [transaction.encoded for transaction in transactions]
                    connection.call_method("sendTransactions", transactions=encodings)
                # The other clients resend these, read their statuses, and use their session ID as a nonce.
                clients.transfers += pipeline
