# After a restart, the backfill of old blocks gained one height a second

**Found by:** A model tester of upgrades, with `checks/reproductions/restart-slows-backfill-of-old-blocks`.

**Symptom:** A new validator with an archive was stopped for 20 s while it fetched a retired epoch from before the accumulator. It then counted honest pages as invalid, and never became ready.

**Cause:** The blocks above the backfill's target name its ID and its result. The archiver had deleted them, and the backfill read only the block log. Each pass then stored one block, which was deleted before the next.

**Fix:** Below the accumulator, it reads those blocks from the node's archive. [Peers that serve archived headers](bug-archived-headers-not-served.md) would also end the stall, but their word is weaker than a parent ID, and a follower with a checkpoint does not accept it.

**Test:** `archived_blocks_prove_the_heights_below_them`.

**Cost:** Up to 13 reads of the archive at the start of such a gap.
