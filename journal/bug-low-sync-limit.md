# A low feed limit starved block sync

**Found by:** A model tester's lead: with `feed.sync_bytes_per_second = 140000` a follower barely caught up.

**Cause:** Each response was charged 8 KiB on top of its size, so that limit allowed about 15 small blocks a second, which is no more than a busy chain commits.

**Fix:** The overhead is at most 1/4,000 of the limit, so it still bounds the disk reads, but does not dominate a low limit.

**Test:** `low_sync_limit_is_spent_on_the_bytes_of_small_blocks` in `crates/follower/src/feed/server.rs`.

**Cost:** A limit below 33 MB/s allows up to 4,000 small reads a second.
