# A pruned block was served from a cache

**Found** by the `retention` scenario of `.ci/run`, which failed now and then: `getBlock` returned a deleted block instead of `HistoryPruned`.

**Cause.** The RPC server's three block caches did not know of retention. A block that a lookup had loaded before the deletion stayed
readable until it was evicted, so the answer depended on earlier reads.

**Fix.** A cached block is used only if `Backend::is_pruned` is false for its height. Evicting at each deletion lost, because retention runs on
another thread and would leave a window. The check is on the notification path, so it first asks the set of available heights, and visits the
segments only for a height below all of them.

**Test.** `a_pruned_block_is_served_from_no_cache` in `crates/rpc/tests/end_to_end/history.rs`.

**Cost.** One check of the available heights for each read from the cache.
