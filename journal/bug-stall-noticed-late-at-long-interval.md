# A stall was noticed late at a long block interval

**Found by:** A model developer of the scripts for open bugs, from a reading of the code and the journal.

**Symptom:** At an interval of 3 s, two of four validators halted but stayed connected. A validator and its follower accepted payments for 12 s.

**Cause:** While a quorum was reachable, only `compute_stall_timeout` detected a stall, and it was four intervals.

**Fix:** That timeout ends at most 2 s after the next block is due. Heartbeats say that a validator has halted, and such a peer counts toward no
quorum once a block is due. [A later fix](bug-stall-noticed-late-at-longest-interval.md) notices such peers before that time.

**Test:** `crates/engine/tests/signing_guard/stalls.rs`.

**Cost:** At intervals above 667 ms, a block that is more than 2 s late makes nodes refuse submissions until it commits, as at short intervals. One
more byte in each heartbeat.
