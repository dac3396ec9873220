# An unpaid transaction blocked the revocations of its account

**Found by** a model tester of the fix for [signer order](bug-reorder-at-failover-in-overload.md), which caused it.

**Symptom.** A payment was accepted and then removed as unpaid. Every `RevokeKey` got `PredecessorMissing` until that payment's window ended.

**Cause.** Only cancels could pass an invalid transaction, although a revocation needs no balance either.

**Fix.** The library uses the exchange's own definition of a removal.

**Test.** `only_a_removal_passes_an_invalid_transaction_that_may_be_pending`.

**Cost.** That payment is not resent, and expires. Only if a failed node still holds it, and the account is funded again within the window, can it execute late.
