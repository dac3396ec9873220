# A new disk was ready while its index lacked the blocks that a bucket had refused

**Found by:** A model tester of the archive, with `checks/reproductions/throttled-import-reports-ready`.

**Symptom:** A bucket answered the reads of data objects with 403 during an import. `/readyz` was 200, and 6 s after the bucket had recovered, 31 of 38 lookups of confirmed payments were still `InternalError`.

**Cause:** The index recorded each refused block as unreadable, and retried those one at a time. Readiness ignored the unreadable heights, on the assumption that the backfill waits for them. It does not for a height that the node counts as available.

**Fix:** An error response is handled as an unreachable archive, so the heights stay gaps and are indexed in batches later. For every other read error, readiness waits for each unreadable height that the node counts as available.

**Tests:** `archived_blocks_count_as_unindexed_while_the_bucket_refuses_their_reads`, and two new assertions in `a_repaired_segment_is_indexed_without_a_pause_after_each_block`. Both failed before.

**Cost:** An object that a bucket refuses permanently delays the index of the lower archived blocks. An archived file with a read error that the index needs and no peer has keeps the node unready until the operator replaces or deletes it.
