# A lost refusal can reorder a signer that repeats a nonce or shares a transaction

**Found by** a model developer of the [signer order](bug-reorder-at-failover-in-overload.md).

**Symptom.** A node refuses a payment with `RateLimited`, and the reply is lost. The signer's next payment executes first, although every node is honest. That needs
an earlier unresolved transaction with the first payment's nonce, or one between the payments that another client has sent (`--shared-bytes`).
`reorder-after-lost-refusal` failed in 3 of 3 runs of each.

**Cause.** Each send names only one predecessor. The library never names a transaction with a duplicate nonce, so nothing waits for it. And a node takes a
committed predecessor as proof of all earlier ones, although another client may have sent it without naming any.

**Why it stays open.** Duplicates are skipped so that they do not [cost a round trip each](bug-burst-takes-round-trip-per-irregular-transaction.md). The
predecessor is not signed, so it does not bind another sender of the same bytes; signing it would change the transaction format.
