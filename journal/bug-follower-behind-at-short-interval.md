# A follower never caught up at a block interval of a few milliseconds

**Found by:** A model tester, on the unchanged programs.

**Symptom:** After a pause of 2 s on a chain of 380 blocks a second, a follower with one upstream fell further behind for good.

**Cause:** A node sent one peer at most 200 requests a second, each for one block, whatever the interval.

**Fix:** Below 20 ms, the limits on requesting and serving rise with the block rate.

**Test:** `one_peer_supplies_blocks_faster_than_a_short_block_interval` in `crates/engine/tests/sync`.

**Cost:** None.
