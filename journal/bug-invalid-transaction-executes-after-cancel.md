# A transaction that was refused as unpaid executed after a later cancel

**Found by** a model developer, as a cost of the [signer order](bug-reorder-at-failover-in-overload.md).

**Symptom.** A paused validator held a payment and a cancel-all. The next one refused the payment, which could not pay its fee, and committed the cancel. The first
resumed, and the payment executed after the cancel.

**Cause.** The library lets a cancel pass an unpaid transaction, and cannot withdraw the copy at the paused node. That was valid once the cancel had freed the balance.

**Fix.** The node that resumes executes the cancel, and so [learns that the payment was passed](bug-unpaid-payment-executes-after-later-ones.md). That file has the unit test and the cost.

**Test.** `checks/reproductions/invalid-transaction-executes-after-cancel`. It now also accepts a refusal of the payment, and then verifies its expiry.

**Cost.** None of its own.
