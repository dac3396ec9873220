# A retried index write claimed blocks that it lacked

**Found** by a model tester of the followers. After a full volume and a restart, a node answered `expired` and `unknown` for confirmed payments, for good.

**Cause.** A retry wrote the frozen run with the gaps of the time of the retry. Blocks that were backfilled in between had left the gaps, but
their entries were in the next run, which a restart discards.

**Fix.** The progress record is built once, when its run is frozen, and the retention height of compactions derives from that record. A corrupted
index cannot be told from a sound one, so the format version is now 4 and every earlier index is rebuilt. The code that adopted the tables of 0.1.0 is gone.

The same mistake was in the retry of unreadable blocks: one that the log no longer had was forgotten instead of becoming a gap.

**Cost.** One rebuild after the upgrade, during which a lookup that finds nothing gets `NodeBehind`.

**Test.** `a_retried_write_claims_no_block_that_was_backfilled_after_the_first_attempt` in `crates/rpc/tests/end_to_end/index_coverage.rs`. Its first
version passed on the old code, because the failure of a node's first run claims nothing: it takes the second.
