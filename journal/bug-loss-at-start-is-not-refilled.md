# A follower that found a loss at its start sometimes did not refill it

**Found by:** A model tester of the archive, in 2 of 30 starts on busy cores.

**Symptom:** The lowest bundle was lost while a follower without `archive = true` was stopped. After the start, `/readyz` was 200 and lookups got `HistoryPruned` until the next restart, although the upstream had the blocks.

**Cause:** Its gaps begin at the lowest height that the backfill has seen stored or archived. The archiver's thread could remove the lost heights from the catalog before the backfill's first job, and the start had already read [the lowest lost height](bug-restart-ends-refill-of-follower-archive.md).

**Fix:** `BackfillWorker::attach_archive` records the lowest archived height. It runs before the archiver's thread exists.

**Test:** `follower_misses_the_heights_that_its_archive_loses_before_the_first_job`, and the script `loss-at-start-is-not-refilled`.
