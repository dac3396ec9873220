# A lagging validator refused the resend of a confirmed skip for good

**Found by:** A model tester of the core, next to `bug-resend-of-confirmed-transaction-refused.md`.

**Symptom:** A skip that had committed during a validator's pause, and was resent alone as it resumed, got `InvalidTransaction` in 7 of 8 trials.

**Cause:** The read barrier of that fix covered only `PredecessorMissing`, and not `SkipWithoutSuccessor`.

**Fix:** It covers both.

**Test:** `a_lagging_node_does_not_refuse_a_committed_skip`.

**Cost:** Without a subscription, that refusal takes a round trip to a quorum.
