# Submitting a confirmed transaction again abandoned the signer's pending ones

**Found by** a model tester of the clients' records.

**Symptom.** In a stall, the application resubmitted an old payment. A pending one was then never resent, and expired while a later one executed.

**Cause.** The resubmission took the last position of the stream, and its confirmation made the earlier entries count as overtaken. As a
[predecessor](bug-reorder-at-failover-in-overload.md), its committed nonce would also have let the next transaction pass them.

**Fix.** Only a transaction that a node accepts as new overtakes the earlier ones, and the next transaction has a [chain sum](bug-reorder-after-lost-refusal.md).

**Test.** `old_resubmission_neither_abandons_nor_hides_a_pending_transaction`.

**Cost.** That of the chain sum.
