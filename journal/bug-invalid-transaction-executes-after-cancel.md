# A transaction that was refused as invalid can execute after a later cancel

**Found by** a model developer, as a cost of the [signer order](bug-reorder-at-failover-in-overload.md).

**Symptom.** A paused validator holds a payment and a cancel-all. The next one refuses the payment, which cannot pay its fee, and commits the cancel. The first
resumes, and the payment executes after the cancel. `invalid-transaction-executes-after-cancel` failed in 3 of 3 runs.

**Cause.** The library lets a cancel pass an invalid predecessor, and stops resending that one. It cannot withdraw the copy at the failed node, which is valid
once the cancel has freed the balance.

**Why it stays open.** Otherwise an account without a free balance could not cancel until the payment's window ends. The chain has no rule that voids an earlier payment.
