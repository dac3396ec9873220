# A late request executes a transaction that a later one has passed

**Found by** a model developer, as a cost of the [signer order](bug-reorder-at-failover-in-overload.md). **It is still open.**

**Symptom.** A paused validator holds a payment and a cancel-all. The next one refuses the payment, which cannot pay its fee, and commits the cancel. The first
resumes, and the payment executes after the cancel.

**Cause.** The library lets a later transaction pass an invalid one, and cannot withdraw the send that is still under way. That is valid once the cancel has freed the balance.

**What was tried.** The node that resumes executes the cancel, and can refuse what has a smaller `valid_from`. That passed the script, but it cannot tell a late request from a new one, and
[refused funded payments](bug-funded-payment-refused-after-cancel.md), so it was undone. It also missed [deposits](bug-deposit-revives-passed-payment.md) and [released nonces](bug-released-nonce-revives-passed-payment.md).

**Possible fix, drafted but not finished.** Each send states a deadline in the node's monotonic clock, which the library samples from `getStatus`, so that no clock offset matters. The node admits nothing
after it, and a transaction is passed only for a refusal that was requested after the deadlines of all its unanswered sends. It should cover all three, and delay such a cancel by about a request timeout.
The deadline must grow with an endpoint's response time, or a slow link gets nothing admitted. The draft passed the router's random tests, but failed two other tests and never ran on real nodes.
It had no deadline between a follower and its upstream, or between the RPC server and the engine.

**Test.** `checks/reproductions/invalid-transaction-executes-after-cancel`. It also accepts a refusal of the payment, and then verifies its expiry.

**Cost.** None, since nothing remains changed.
