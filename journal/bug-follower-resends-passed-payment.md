# A follower resent an unpaid payment that a cancel had passed

**Found by** a model tester of the followers. It needed no fault.

**Symptom.** A payment that was dropped as unpaid executed about 26 heights after the signer's cancel-all and second payment.

**Cause.** A final refusal took a `pending` transaction out of the order, but its resends went on. The same held for one that repeated a nonce.

**Fix.** It stays in the order until a later transaction [passes](signer-order.md) it, and is then forgotten.

**Tests.** `a_refused_transaction_is_not_resent_once_its_submitter_has_passed_it` and `random_tests`; `checks/reproductions/follower-resends-passed-payment`.

**Cost.** The first successor of such a transaction takes up to three passes over the upstreams, because a deposit may have made it valid.
