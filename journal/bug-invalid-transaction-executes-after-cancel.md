# A late request executes a transaction that a later one has passed

**Found by** a model developer, as a cost of the [signer order](bug-reorder-at-failover-in-overload.md). **It is still open.**

**Symptom.** A paused validator holds a payment and a cancel-all. The next one refuses the payment, which cannot pay its fee, and commits the cancel. The first
resumes, and the payment executes after the cancel.

**Cause.** The library lets a later transaction pass an invalid one, and cannot withdraw the send that is still under way. That is valid once the cancel has freed the balance.

**What was tried.** The node that resumes executes the cancel, and can refuse what has a smaller `valid_from`. That passed the script, but it cannot tell a late request from a new one, and
[refused funded payments](bug-funded-payment-refused-after-cancel.md), so it was undone. It also missed [deposits](bug-deposit-revives-passed-payment.md) and [released nonces](bug-released-nonce-revives-passed-payment.md).

**Possible fix, not tried.** Each send states the last block time at which a node may admit it, and a transaction is passed only after that time. It would cover all three, and delay such a cancel by about a request timeout.

**Test.** `checks/known_issues/invalid-transaction-executes-after-cancel`. It also accepts a refusal of the payment, and then verifies its expiry.

**Cost.** None, since nothing remains changed.
