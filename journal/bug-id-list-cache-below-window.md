# The cache of ID lists was smaller than a validity window

**Found by:** A model tester of the clients, by reading.

**Symptom:** Below a block interval of 30 ms, a window can have more than 4,096 blocks. A scan that a rate limit interrupts would then evict its own first lists, and never end.
Only the eviction was reproduced.

**Cause:** The limit on the number of lists did not follow from the longest window.

**Fix:** It is the number of blocks in that window at an interval of 1 ms.

**Test:** `the_cache_holds_the_longest_window_at_a_short_interval` in `crates/client/src/id_lists.rs`.

**Cost:** Up to about 12 MB more in a client that verifies expiries.
