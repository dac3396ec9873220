# A lagging validator refused the resend of a confirmed skip for good

**Found by:** A model tester of the core, next to `bug-resend-of-confirmed-transaction-refused.md`.

**Symptom:** A skip that had committed during a validator's pause, and was resent alone as it resumed, got `InvalidTransaction` in 7 of 8 trials.

**Cause:** The read barrier of that fix covered only `PredecessorMissing`, and not `SkipWithoutSuccessor`.

**Fix:** It covers both.

**Test:** `a_lagging_node_does_not_refuse_a_committed_skip`.

**Cost:** Without a subscription, that refusal takes a round trip to a quorum.

## Beside another skip of its position

A model tester's record showed the same for a skip whose position had another one in the lagging pool: `NonceConflict`, in 4 of 8 trials. Other transactions are held until a barrier for that refusal, but a skip is
never held alone. It now passes the same barrier as the two refusals above. The test is `a_lagging_node_with_another_skip_of_that_position_does_not_refuse_a_committed_one`.
