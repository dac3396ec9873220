# A follower refused a cancel behind a payment that had been removed as unpaid

**Found by** a model tester of the fix for the [follower's order](bug-follower-reorders-after-upstream-failure.md).

**Symptom.** On an idle chain, a cancel without `predecessors` got `RateLimited` for about 0.8 s after the validators had removed its signer's payment.

**Cause.** The follower retried once. That retry carried the payment, which the cancel still named, and only its refusal took the payment out of the order.

**Fix.** A transaction has three retries, one for each way in which its predecessor can be missing.

**Test.** `a_lost_predecessor_is_resent_and_holds_back_nothing_after_a_final_refusal`, and `checks/reproductions/follower-refuses-cancel-after-unpaid`.

**Cost.** Such a cancel takes three passes over the upstreams.
