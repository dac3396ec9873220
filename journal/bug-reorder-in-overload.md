# An overload reordered one signer's transactions

**Found by** a model tester of the clients, and by a model's reading of the surge benchmarks.

**Symptom.** At 100,000 tx/s on four validators, confirmed payments executed before their predecessors.

**Causes.** The code had three. The script does not tell them apart.

1. [Late or dropped gossip](bug-reorder-after-restart.md) was overtaken.
2. After a failover, the new origin did not publish the resent transactions that it already had. Its later ones could reach a proposer first.
3. A submission that timed out was refused, while the signer's later ones stayed in the queue and were accepted. The refused one could be pending elsewhere.

**Fix.** Before a signer's new transaction, an origin publishes a copy of that signer's resent ones, once. A refusal from the queue also refuses the
signer's later submissions in it.

**Tests.** `resends_of_another_origins_transactions_are_published_once_before_a_new_one` and `timeout_also_refuses_the_later_submissions_of_the_signer`.

**Cost.** A failover repeats the gossip of the pending transactions. In an overload, a cancel is refused if an earlier submission of its signer has waited 600 ms.

**Successor.** A failover in an overload still reordered a signer, until each send [named its predecessor](bug-reorder-at-failover-in-overload.md).
