# No node could fetch a retired epoch from before the accumulator that its peers had only in archives

**Found by:** A model tester of upgrades, with `archived-old-epoch-never-backfills` and `archive-follower-cannot-sync-old-epochs` in `checks/reproductions`.

**Symptom:** On a chain with a validator change before rules version 5, a new validator's backfill stopped at the end of that epoch for good, and counted honest pages as invalid. After the validators' disks had been replaced, an archive follower stayed at height 0.

**Cause:** Below the accumulator a node asks its peers for the certificate of each result that no block names, and for the headers that link an epoch. Peers read those only from the block log and `data/headers`.
That has one certificate in 512, and an import does not write it.

**Fix:** They also read the archive's manifests. A validator does so on the thread for pages, and a feed outside its lock, so that a slow archive delays no block sync.

**Test:** `archived_headers_are_served_with_their_certificates`.

**Cost:** Such a request counts as at least 256 kB toward the peer's rate limit, and may wait behind a page.
