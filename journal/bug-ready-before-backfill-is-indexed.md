# A new disk was ready before it had indexed its history

**Found by:** A model tester of the archive, with `checks/reproductions/replace-everything`.

**Symptom:** A validator with an archive and a new disk answered `HistoryPruned` for confirmed payments while `/readyz` was 200. Replacing the disks in turn could leave no node that finds an old payment.

**Cause:** After a restore the transaction index passes the absent heights, and records them as gaps. It indexes them once the backfill or the import has supplied them, on a thread of low priority.
`/readyz` waited for the blocks, and for a rebuild above the indexed height, but not for those gaps. The first guess, that the backfill did not wait for archived heights, was [another bug](bug-ready-before-backfill-loses-block.md).

**Fix:** `/readyz` of a validator or an archive follower says `indexing` while a gap of the index has a stored or archived block.

An import verifies only manifests. This also makes a new disk read their data before it is ready, so a damaged object is queued for repair.

**Tests:** `an_unreachable_archive_delays_only_the_index_of_its_own_blocks` and `readiness_needs_a_recent_vote_and_a_finished_backfill`.

**Cost:** A new disk is ready only after it has read the whole archive once, and not while that is unreachable. It votes, and `/healthz` is 200, before that.
