# A cancel was refused for its fee behind a pending transaction

**Found by** a model tester of the clients.

**Symptom.** An account without a free balance sent a cancel and a cancel-all, or spent its last fee on a replacement and then cancelled that. The second was refused finally, and the orders filled.

**Cause.** The first had claimed the order or reserved the balance. The [fee hold](../docs/rpc.md#fee-hold) ended at the read barrier, before the first committed.

**Fix.** The refusal of a removal is final only if the committed state cannot pay for it either, as on a follower. Otherwise it is retried after each block.
Admitting it at once was rejected: a useless cancel would then be accepted, and stay without an outcome until its window ends.

**Test.** `a_refusal_of_a_removal_is_final_only_if_the_committed_state_cannot_pay`.

**Cost.** Such a cancel executes a few blocks after its predecessor. If that takes over 1.25 s, the answer is `RateLimited`. A removal that is refused finally has its signature checked once more.
