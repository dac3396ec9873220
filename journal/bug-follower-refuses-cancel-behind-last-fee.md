# A follower refused a cancel behind a pending transaction

**Found by** a model tester of the clients. It needs no fault.

**Symptom.** On a chain with a fee, a trader without a free balance sent a cancel and a cancel-all without waiting. Through a follower with three upstreams,
the cancel-all was refused for 18 of 20 traders, and an order stayed open.

**Cause.** The first upstream answered `InsufficientFee`, which a fee hold retries after the next block. The follower also asked the next upstream, which gossip had not yet
brought the cancel. Its `PredecessorMissing` replaced the first refusal, and so ended the hold.

**Fix.** `PredecessorMissing` does not replace `InsufficientFee`. That makes no refusal final: the hold requires that the follower's own state cannot pay.

**Tests.** `an_upstream_without_the_predecessor_does_not_end_a_fee_hold` fails without the fix. `checks/reproductions/follower-refuses-cancel-behind-last-fee` passed five times, with its variants.

**Cost.** If the first refusal is false and the predecessor is really missing, the client gets its error at the end of the hold, after up to 1.25 s.

**Lead, by reading.** A lagging upstream's `InsufficientFee` now reaches `record_refusal` also when the next upstream lacks the predecessor, so a successor might pass a funded transaction.
Replacing the result after that step of `complete_batch`, instead of in `is_superseded`, would avoid it.
