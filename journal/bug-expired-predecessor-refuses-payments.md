# An expired transaction made the library refuse its signer's next ones

**Found by** a model tester of the fix for [signer order](bug-reorder-at-failover-in-overload.md), which caused it.

**Symptom.** After a transaction with a lifetime of 20 ms had expired, all later ones got `PredecessorMissing` for 1.5 s.

**Cause.** The router keeps an entry for at least `request_timeout`, and named it as a predecessor. With a local clock that is behind, it kept it longer.

**Fix.** A transaction is no predecessor once the local clock or a verified block has passed its window. Before that, a successor passes it as invalid.

**Test.** `transaction_whose_window_has_ended_is_no_predecessor`.

**Cost.** A local clock that is ahead ends the order of a transaction that much early.
