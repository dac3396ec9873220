# A compaction of the index rewrites old entries

**Found** in a scaled run ([execution-cost.md](execution-cost.md)). In `index-compaction-rewrites-history`, about 600 new
transfers cost the index 2,497 kB of writes after a history of 100,000, and 104 kB after one of 1,000. That history fits in level
1, so the script shows the mechanism and not the cost of a long chain.

**Cause.** The keys are random, so each compaction of level 0 rewrites all of level 1 (`crates/rpc/src/index/store.rs`).

**Why it stays open.** An index that is partitioned by height would bound the cost. That is a new format, and a lookup by ID would
have to search several partitions.

**Test.** `checks/known_issues/index-compaction-rewrites-history`.

**Cost.** None, since nothing was changed.
