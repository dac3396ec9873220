# A restart ended the refill of a follower's lost archive

**Found by:** A model tester of the operator's tools, on the unchanged programs.

**Symptom:** A follower without `archive = true` fetched the heights that its archive had lost, and was restarted meanwhile. It then fetched no more of them, and `/readyz` was 200 although the lookups of older payments failed.

**Cause:** Its gaps begin at the lowest height that it has stored or archived, and only the process remembered that height after the loss.

**Fix:** Before the catalog removes lost heights, it atomically and durably records the lowest in the new file `archived/lost.height`. A start and `recover blocks` count the gaps from there. A missing or damaged file gives the earlier behaviour.

**Rejected:** To derive that height from the digests that the catalog keeps for lost bundles. That passed the script, but is exact only to a bundle: a restart could still forget 255 heights, or ask for as many that the follower never had.

**Test:** `start_of_the_lost_bundles_outlasts_a_restart`, `follower_misses_the_heights_that_its_archive_lost_before_the_start`, `import_of_a_follower_counts_the_lost_heights_of_its_archive_as_missing`, and the script `restart-ends-refill-of-follower-archive`.

**Cost:** One more file, which exists only after a loss. A restart no longer makes a follower forget heights that no upstream has; deleting that file does. The file never expires and denials are not stored, so after a permanent loss each start waits for all upstreams again: while one is down, `/readyz` is 503 `backfilling`. A model tester of the archive showed this, and that deleting the file ends it.
