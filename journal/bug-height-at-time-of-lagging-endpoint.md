# A lagging endpoint gave a wrong height for a past time

**Found by:** A model tester of the clients' record.

**Symptom:** With a follower 2 s behind as the first endpoint, Python's `get_height_at_time` and `query block --at-time` returned its tip, 99 instead of 119, without notice.

**Cause:** The client accepted "no later block" from one node unless that answer was over 5 s old. Rust and TypeScript returned the header that shows this, but Python and the command dropped it.

**Fix:** If the local clock has passed the time, all libraries repeat the read until a block makes the result final. Otherwise the answer becomes outdated, which asks the other endpoints and is reported.
The command also says when its block is the latest. Histories and expiry scans need no final conversion, and do not wait.

Asking every endpoint was rejected: it does not help if all lag, and a silent one would delay each call. A warning for every result that is not final would fail `get_height_at_time(now)` with warnings as errors.
A time that a slow local clock has not reached still gives the latest height of one node, like any future time.

**Test:** `height_at_a_past_time_waits_for_a_node_that_lags`, and "of the height at a past time" in `typescript/test/unit/reads.test.js`.

**Cost:** A conversion of the present waits for the next block, for the endpoint's lag, or in a stall for up to `max_block_age`.
