# A follower's resend dropped the chain sum

**Found by** a model tester of the [chain sums](bug-reorder-after-lost-refusal.md).

**Symptom.** A follower's upstream paused during a call with a payment, a confirmed transaction and a second payment. The second payment executed 2 to 6 s before the first.

**Causes.** The follower resent the second payment without its chain sum, so the confirmed transaction satisfied it. The first was stuck behind a post-dated transaction, which it named and which nobody resent.

**Fix.** A resend keeps the sum. The library's copy of an overdue transaction names no post-dated one.

**Tests.** `a_resend_keeps_the_chain_sum_of_its_predecessor` and `copy_names_no_post_dated_transaction`; `checks/reproductions/follower-resend-drops-chain-sum`.

**Cost.** If the predecessor has committed meanwhile, another upstream refuses the follower's resend, and the transaction waits for its client's: 1 s with the library. A copy passes over all post-dated entries before it.
