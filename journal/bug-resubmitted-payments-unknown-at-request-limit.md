# Resubmitted payments were `Unknown` at a follower's request rate

**Found by:** A model tester of the fix for [payments of many old blocks](bug-resubmitted-payments-unknown-beyond-block-cache.md).

**Symptom:** A restarted program submitted 900 confirmed payments to a follower with the default limits. About 210 were `Unknown`.

**Cause:** The library fetched each omitted confirmation with a call of its own, exceeded the client's request rate, and ignored the `retryAfterMs` of those refusals.

**Fix:** It waits for that time, and repeats the call.

**Test:** `resubmitted_payments_of_more_old_blocks_than_one_call_loads_are_confirmed`, whose lookups exceed the request rate, and `checks/reproductions/resubmitted-payments-unknown-at-request-limit`.

**Cost:** Such a list is answered only as fast as the request rate allows.
