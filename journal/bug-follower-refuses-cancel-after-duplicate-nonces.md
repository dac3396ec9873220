# A follower refused a cancel behind four repeated nonces

**Found by** a model tester of the fix for the [follower's order](bug-follower-reorders-after-upstream-failure.md).

**Symptom.** One call without `predecessors` had four pairs of payments that shared a nonce, and a cancel-all. An idle follower answered the cancel with `RateLimited`.

**Cause.** Behind the first refusal the validator answers `PredecessorMissing` for everything, so each of the three retries found only one more conflict.

**Fix.** A transaction whose nonce an earlier one has at the follower names that one, and is itself no predecessor until that one is refused. Unlimited retries
would let one call cause hundreds of resends.

**Test.** `a_transaction_with_a_repeated_nonce_is_no_predecessor_until_the_first_is_refused`, and `checks/reproductions/follower-refuses-cancel-after-duplicate-nonces`.

**Cost.** One more map entry per unconfirmed transaction.
