# A distant follower's refusal for the fee came after the library's timeout

**Found by:** A model tester of the read barrier.

**Symptom:** With a round trip of 540 ms to the upstream, an unfunded payer got `TransactionExpiredError` after the whole window instead of a refusal.

**Cause:** The submission, the [barrier](bug-paid-user-refused-with-slow-clock.md) and a second submission took three round trips in series.

**Fix:** A follower submits again only if its own state can pay, so a final refusal takes two round trips.

**Test:** `a_follower_asks_its_upstream_once_about_a_transaction_that_its_own_state_cannot_pay_for` in `crates/rpc/tests/end_to_end/fee_hold.rs`.

**Cost:** A payment counts once the follower has its block, and not as soon as the upstream has. A refusal for a nonce still takes three round trips.
