# A stopping node left a waiting `sendTransactionAndWait` without an answer

**Found by:** A model reviewer of the journal, among the limits of [rolling restarts](load-balancers.md).

**Symptom:** A call whose transaction was still pending 5 s after the stop lost its connection without a response.

**Cause:** The drain has a timeout of 5 s, `timeoutMs` allows 60 s, and the call did not learn of the drain.

**Fix:** After 4.5 s of the drain, the call returns `pending`. One that is still held before its admission, or is in a lookup, gets `InternalError`, whose `retry` is `otherNode`. Both tell the caller to repeat it.

**Cost:** A transaction that commits in the last 500 ms of the drain needs that repetition too.

**Test:** `stopping_node_answers_a_call_whose_wait_would_outlast_the_drain`.
