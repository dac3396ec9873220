# A restart ended the refill of a follower's lost archive

**Found by:** A model tester of the operator's tools, on the unchanged programs.

**Symptom:** A follower without `archive = true` fetched the heights that its archive had lost, and was restarted meanwhile. It then fetched no more of them, and `/readyz` was 200 although the lookups of older payments failed.

**Cause:** Its gaps begin at the lowest height that it has stored or archived, and only the process remembered that height after the loss.

**Fix:** The catalog already keeps the digest of a lost bundle. If the lowest bundle with a digest has no archived height, a start counts the gaps from the first height of that bundle.

**Test:** `start_of_the_lost_bundles_outlasts_a_restart`, `follower_misses_the_heights_that_its_archive_lost_before_the_start`, and the script `restart-ends-refill-of-follower-archive`.

**Cost:** If the follower's history began within that bundle, it asks for up to 255 heights that it never had. A restart no longer makes it forget heights that no upstream has; deleting `data/archived` does.

**Limit:** If the lowest bundle has kept or regained only its upper heights, a restart still forgets the lower ones, which are at most 255. `recover blocks` copies the lost heights of such a follower, but counts as missing only those above its lowest remaining one.
