# Unpaid orders got another signer's payments refused

**Found by** a model tester of the clients. It needed no fault.

**Symptom.** One client with a follower as its endpoint served makers that could not pay their fees. Up to 36 payments of a funded signer failed with `QueueFull`, below 1,000 tx/s.

**Cause.** The [fee hold](bug-fee-hold-reorders-payments.md) answered an overtaken transaction with `RateLimited`. The library took that for an overload of the node, and shed its other signers.

**Fix.** The answer is `PredecessorMissing`, which concerns only one signer.

**Test.** `a_held_transaction_that_a_later_one_has_overtaken_is_not_reported_as_an_overload`, and `checks/reproductions/unpaid-orders-refuse-other-signer`.

**Cost.** A caller that named no predecessor could get that error, which [broke the released library](bug-old-library-rejects-predecessor-missing.md).
