# Blocks that overflowed the dispatch queue were never dispatched

**Found** by a model tester of the RPC server: a follower that had caught up sent no confirmation for some payments, and denied those of its last
block while the chain was halted.

**Cause.** A full queue dropped the block, and nothing read it again.

**Fix.** The dispatch thread (`crates/rpc/src/dispatch.rs`) has a cursor, and reads each height that missed the queue from the block log. Blocking the
execution thread instead would let clients slow consensus.

**Test.** `blocks_that_overflow_the_queue_are_dispatched_without_a_later_block` in `crates/rpc/tests/end_to_end/dispatch.rs`.

**Cost.** A backlog is read from the disk. Watchers still get only the last certificate of such a range, because sending all could keep the dispatch
behind for good.
