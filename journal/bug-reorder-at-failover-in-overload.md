# A failover in an overload reordered one signer's transactions

**Found by** a model tester of the fix for the [overload](bug-reorder-in-overload.md).

**Symptom.** With regional latency, 40,000 tx/s and clients with four endpoints, a few confirmed payments executed up to 10 blocks after later ones.

**Cause.** A node decides on each transaction by itself, so it can refuse one and accept the next. If the first may be pending elsewhere, or the answers are lost or
late, it executes second. That happened within one resend, across its calls, with the copy of an overdue transaction, and past one that had used up `max_send_count`.

**Invariant.** No node is sent a transaction that it could admit before an earlier one of its signer that may still execute.

**Fix.** Each send names the nonce, and [now also `expires_at`](bug-used-nonce-predecessor-reorders.md), of the signer's previous unresolved transaction, and a node admits it only after that one. Otherwise it answers
`PredecessorMissing`, and the library resends the stream or reports that refusal. The holds after a move are gone. A fix in the client alone needs one transaction in
flight per signer, which takes seconds for a market maker after a failover.

**Tests.** `random_faults` in `crates/client/tests/routing` runs the router against nodes that refuse, pause, crash and lose replies; 10,000 seeds of each
test passed once, and the earlier router fails at seed 1. `resend_order` has the single rules.

**Cost.** A nonce per transaction in the call. After a refusal, the signer's transactions in flight are refused too, and its new ones wait for those answers, which
delays a cancel by up to two round trips. The library needs nodes that know `predecessors`. A cancel or revocation still passes a transaction that may be pending and that
nodes refuse as invalid, since an account without a balance could otherwise not cancel until that window ends. So does a transaction that can pay in the same call, which shows
that the other is invalid for good, as for a used nonce.
