# One client disabled the submissions of a follower

**Found** by a model tester of the followers: refused transactions that were sent twice, or valid post-dated ones, filled the set of unconfirmed
transactions.

**Cause.** A duplicate during a delivery was answered `pending`, which kept even a refused transaction until its unchecked `valid_from`. Current and
post-dated transactions shared one limit.

**Fix.** A client's duplicate waits for the result of the open delivery. Post-dated transactions have their own limit, and `valid_from` postpones a
resend by at most 2 minutes, so an entry of a silent upstream ends too.

**Test.** `a_duplicate_shares_the_result_of_a_client_and_ends_a_cycle_at_once` and
`post_dated_transactions_have_their_own_limit_and_a_bounded_lifetime` in `crates/follower/src/forwarding/`.

**Cost.** Up to 256 MiB more memory.
