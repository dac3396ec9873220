# A parameter change reordered one signer's transactions

**Found by** a model tester of the core.

**Symptom.** Without any fault, a payment executed before its predecessor right after a change.

**Cause.** A new epoch discards the queued gossip and the batches in transit. The origin published again only what it had admitted since it saw the
pending change, and at most 16,384 transactions. An origin that never saw it published nothing again.

**Fix.** The gossip of a new epoch starts with all own transactions that are still pending, in order, taken from the batches that the origin keeps for pulls.

**Test.** `new_epoch_starts_with_all_own_pending_transactions_in_order`.

**Cost.** Each change repeats at most about one admission window of gossip. Receivers verify only what they lack.
