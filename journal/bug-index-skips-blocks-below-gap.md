# The index skipped stored blocks below a gap

**Found** by a model tester of the storage. After an outage and a restart, no node confirmed payments whose blocks one node stored.

**Cause.** The index kept one range of missing heights and filled it only from the top. A height that no peer had hid every stored block below it.

**Fix.** The gaps are two sets of ranges, for transactions and for traders. The writer indexes the highest height of either that the block log has.
A damaged block below a gap does not fail lookups, because the index claims nothing there.

**Test.** `blocks_below_a_gap_are_indexed` in `crates/rpc/tests/end_to_end/index_coverage.rs`.

**Cost.** The index also stores the blocks below a gap, and needs a new format, which the first start rebuilds.
