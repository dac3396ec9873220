# A rate-limited submission delayed the next by 500 ms

**Found** by a model tester of the clients, in the latency of a cancel.

**Cause.** A call that was refused whole never completed its `sequence`.

**Fix.** It does, after its predecessor.

**Test.** `a_rate_limited_submission_does_not_delay_its_successor` in `crates/rpc/tests/end_to_end/rate_limits.rs`.

**Cost.** The refusal of a numbered call waits for its predecessor.
