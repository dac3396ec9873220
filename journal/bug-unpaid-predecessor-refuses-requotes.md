# An invalid transaction that could be pending got its signer's valid ones refused

**Found by** a model tester of the fix for [signer order](bug-reorder-at-failover-in-overload.md), which caused it.

**Symptom.** After an unpaid payment and a cancel, orders got `PredecessorMissing`. So did all payments after a transaction with a used nonce whose reply was
lost (`used-nonce-predecessor-blocks-signer`).

**Cause.** The invalid transaction remained a predecessor until its window ended, although a cancel had passed it, or it could never execute.

**Fix.** Once a removal has passed it, or its successor could pay in the call that refused it, it is neither resent nor named.

**Tests.** `only_a_removal_passes_an_invalid_transaction_that_may_be_pending` and `transaction_that_can_pay_passes_an_invalid_one_which_is_not_resent`.

**Cost.** It expires. If a failed node still holds it and it becomes valid again, it can execute late.
