# A passed payment gets its signer's next one refused

**Found by** a model tester of the [signer order](signer-order.md). It needs no fault.

**Symptom.** A trader sent a bid that held its whole balance, a payment of 970 and a cancel-all. After the cancel's confirmation 980 were free, and a payment of 100 was refused
with `InvalidTransaction`, for 14 of 20 traders.

**Cause.** No honest proposer includes the [passed payment](bug-unpaid-payment-executes-after-later-ones.md), but its origin dropped it only in an own draft. Until then
it reserved its amount there.

**Fix.** Each pool [drops it at the commit](bug-presigned-payment-after-cancel-expires.md) of the cancel.

**Tests.** `passed_transfer_reserves_nothing_after_the_commit_of_the_removal`, and `checks/reproductions/passed-payment-reserves-balance`.

**Cost.** Such a commit moves the earlier arrivals into their accounts' queues.
