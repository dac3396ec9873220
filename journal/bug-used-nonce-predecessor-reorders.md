# A transaction with a used nonce let its successor overtake an earlier one

**Found by** a model tester of the [predecessors](bug-reorder-at-failover-in-overload.md).

**Symptom.** A signer submitted a payment, a transaction whose nonce had already committed in other bytes, and a second payment. After a failover the second executed first.

**Cause.** A predecessor was only a nonce, so the committed transaction satisfied the second payment.

**Fix.** A predecessor also has `expires_at`, which the replay set keeps.

**Test.** `another_transaction_with_the_nonce_of_the_predecessor_does_not_replace_it`, and `checks/reproductions/used-nonce-predecessor-reorders`.

**Cost.** 17 more bytes per predecessor in JSON, and 9 in the feed.

**Not covered.** Two transactions with the same nonce and the same `expires_at`. Telling those apart needs the IDs of committed transactions, which the engine does not keep.

**Later.** In a [client session](client-sessions-chain.md), this case reorders nothing.
