# A read of all open orders delayed commits

**Found by:** A model's review of the project's records.

**Symptom:** During a `getOpenOrders` with `all` for 250,000 orders, the median of the longest commit gap was 55 to 78 ms, against 14 to 16 ms during
reads of pages.

**Cause:** The proof and the answer were built under one hold of the read lock of the committed state, because the list must be of one height.

**Fix:** A `RangeProver` pins the height with an undo log of leaves and nodes, and takes the lock once per 10,000 orders. The answer is decoded from
the proof, outside the lock.

**Test:** `blocks_commit_between_the_parts_of_a_long_list` in `crates/rpc/tests/end_to_end/open_orders.rs`, and
`a_range_prover_keeps_its_height_while_the_entries_and_the_depth_change` in `crates/state/tests/snapshots.rs`.

**Cost:** A commit during such a read saves what it overwrites. Without `proofOnly`, the node hashes the proof once, within the same time budget.
