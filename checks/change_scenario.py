"""Fault schedules that replace every validator of the genesis, or change parameters, while nodes crash."""

import random
import signal
import time
from base64 import b64encode

from clients import Connection, get_address
from cluster import OWN_MARKETS
from formats import Committee, build_committee, decode_address
from run import LOAD_RATE, Run
from settings import Settings, encode_settings
from subscribers import generate_keys
from validator_sets import encode_change, find_validator_key, sign_change, verify_change_proof


class Operators:
    """Approve and submit changes, and follow their proofs."""

    def __init__(self, run: Run) -> None:
        self.run, self.cluster, self.record = run, run.cluster, run.cluster.record
        self.committees = [build_committee(self.record.genesis)]
        self.public_keys = [*self.committees[0].public_keys, *map(decode_address, self.record.added_secrets)]

    def build_change(self, removed: list[int], added: list[int]) -> bytes:
        records = [self.cluster.read_validator_record(node) for node in added]
        return encode_change(self.committees[-1], [self.public_keys[node] for node in removed], records)

    def approve_change(self, change: bytes, committee: Committee, missing_count: int = 0) -> str:
        """Signs with a random quorum of `committee`, less `missing_count` signers."""
        size = len(committee.public_keys)
        signers = random.sample(range(size), 2 * size // 3 + 1 - missing_count)
        keys = {index: find_validator_key(self.record, committee.public_keys[index]) for index in signers}
        return b64encode(sign_change(change, keys)).decode()

    def send_change(self, signed_change: str) -> None:
        for node in self.run.get_honest_nodes():
            Connection(self.cluster, node, timeout=0.5).call_method(
                "sendValidatorChange", change=signed_change
            )

    def read_next_committee(self) -> bool:
        for node in self.run.get_honest_nodes():
            connection, committee = Connection(self.cluster, node, timeout=0.5), self.committees[-1]
            answer = connection.call_method("getValidatorChanges", fromEpoch=committee.epoch).result
            if answer and answer["proofs"]:
                self.committees.append(verify_change_proof(committee, answer["proofs"][0]).next_committee)
                return True
        return False

    def commit_change(
        self, removed: list[int], added: list[int], killed: list[int], settings: Settings | None = None
    ) -> None:
        """Kills and restarts `killed` at a random time while the change is voted on."""
        change = self.build_change(removed, added) + (encode_settings(settings) if settings else b"")
        self.record.approved_changes.append(change.hex())
        signed_change = self.approve_change(change, self.committees[-1])
        self.send_change(signed_change)
        time.sleep(random.uniform(0.1, 0.7))
        self.run.restart_nodes(killed)

        def is_committed() -> bool:
            self.send_change(signed_change)
            return self.read_next_committee()

        description = "parameters change" if settings else f"{removed} leave and {added} join"
        self.run.wait_until(f"{description} while {killed} are killed", is_committed)
        self.cluster.retired_nodes.update(removed)

    def send_unapproved_changes(self, removed: list[int]) -> None:
        """Sends a change with one approval too few, and with those of the genesis set once that has left."""
        change = self.build_change(removed, [])
        self.send_change(self.approve_change(change, self.committees[-1], missing_count=1))
        if set(self.committees[0].public_keys).isdisjoint(self.committees[-1].public_keys):
            self.send_change(self.approve_change(change, self.committees[0]))
            self.send_change(
                self.approve_change(
                    encode_change(self.committees[0], [self.public_keys[3]], []), self.committees[0]
                )
            )
        self.run.wait_for_progress("changes without a quorum of approvals")


def run_changes(run: Run) -> None:
    """Validators 0 to 3 are replaced by 4 to 7, and keep running."""
    cluster, operators = run.cluster, Operators(run)
    cluster.configure_storage(checkpoint_seconds=6.4)
    cluster.start_nodes([0, 1, 2, 3])
    run.start_traffic()
    operators.send_unapproved_changes(removed=[3])
    cluster.start_nodes([4])
    operators.commit_change(removed=[], added=[4], killed=[1])
    run.wait_for_progress("5 validators")
    cluster.kill_nodes([2])
    cluster.start_nodes([5])
    operators.commit_change(removed=[0], added=[5], killed=[])
    run.wait_for_progress("a rotation while 1 of 5 is down")
    cluster.start_nodes([2])
    run.wait_for_progress("a validator that missed the change")
    cluster.start_load(LOAD_RATE, [3, 4, 5])
    cluster.start_nodes([6, 7])
    operators.commit_change(removed=[1], added=[6], killed=list(cluster.processes))
    run.wait_for_progress("a rotation while all are killed", excluded=[7])
    cluster.kill_nodes([4])
    cluster.erase_disk(4)
    cluster.start_nodes([4])
    run.wait_for_progress("an empty disk in epoch 3", excluded=[7])
    operators.commit_change(removed=[2, 3], added=[7], killed=[3, 5])
    run.wait_for_progress("no validator of the genesis remains", chain_seconds=5)
    operators.send_unapproved_changes(removed=[7])

    # Only the retired validators run, and they are the whole set of the genesis.
    cluster.send_signal([4, 5, 6, 7], signal.SIGSTOP)
    run.restart_nodes([0, 1, 2, 3])
    run.hold_stall(paused=[4, 5, 6, 7])
    cluster.send_signal([4, 5, 6, 7], signal.SIGCONT)
    run.wait_for_progress("the new set resumed")
    run.restart_nodes([4, 5, 6, 7])
    run.wait_for_progress("the new set killed")


def run_parameter_changes(run: Run) -> None:
    """Issuers, sizes, fee, deposit and block interval change while the traders mint, burn and trade."""
    cluster, operators, traders = run.cluster, Operators(run), run.cluster.record.traders
    cluster.start_nodes(cluster.nodes)
    run.start_traffic()
    first, second = OWN_MARKETS
    issued_assets = (first + 1, "FIRST", 2, traders[0]), (second + 1, "SECOND", 0, traders[1])
    fee_accounts = run.clients.fee_accounts = list(map(get_address, generate_keys(2)))
    steps: list[tuple[Settings, list[int]]] = [
        (Settings(assets=issued_assets, markets=((first, 2, 1),)), [1]),
        (
            Settings(
                250_000,
                ((second + 2, "THIRD", 8, None),),
                ((second + 1, 5, 5), (second, 1, 2)),
                fee=3,
                fee_account=fee_accounts[0],
                deposit=5,
            ),
            cluster.nodes,
        ),
        (
            Settings(
                50_000,
                ((first + 1, "FIRST", 2, traders[2]),),
                ((first, 1, 1),),
                fee=1,
                fee_account=fee_accounts[1],
                deposit=2,
            ),
            [],
        ),
    ]
    for settings, killed in steps:
        operators.commit_change([], [], killed, settings)
        run.wait_for_progress("new parameters", block_count=75)
    cluster.kill_nodes([2])
    cluster.erase_disk(2)
    cluster.start_nodes([2])
    run.wait_for_progress("an empty disk in epoch 3", block_count=188)
