# Lookups failed for minutes after a repaired segment

**Found** by a model tester of the followers.

**Cause.** The writer retried one unreadable height per step and did not count that as progress, so it slept 100 ms after each. It also always
retried the lowest, so one lasting failure blocked the others.

**Fix.** Every 5 s it passes over all unreadable heights, without a pause.

**Test.** `a_repaired_segment_is_indexed_without_a_pause_after_each_block` in `crates/rpc/tests/end_to_end/index_coverage.rs`.

**Cost.** One failed read for each unreadable height every 5 s.
