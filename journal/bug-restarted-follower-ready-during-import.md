# A follower that restarted during its first import was ready at once

**Found by:** A model tester of the operator's tools, on the unchanged programs.

**Symptom:** A new follower was restarted after it had imported some bundles. `/readyz` was 200, and all 10 lookups of older payments failed with `HistoryPruned`.

**Cause:** An import counted as the first only if the follower had no archived block below its stored ones, which the first imported bundle ends. Also, a search that ran before the first write of the process saw a synced height of 0, and so found nothing to import.

**Fix:** After a start, the follower lists the bundles below its lowest height. Until a listing shows none that its catalog has never had, an unfinished import keeps it unready. Before the first write, a search begins at the last stored height.

**Rejected:**

- To await the search after every start. A search needs all archives, so the outage of one would keep every restarted follower unready. The new listing needs only one archive.
- A record on the disk, which the archive's content makes unnecessary.

**Test:** `interrupted_import_is_found_and_resumes_before_the_first_write`, `outage_of_one_archive_suggests_no_interrupted_import`, `restarted_follower_awaits_the_rest_of_its_first_import`, and the script `restarted-follower-ready-during-import`.

**Cost:** A follower whose history begins above height 1 is ready after one more listing of each archive. If an archive lists an older bundle that it cannot import, such as a damaged one, it is unready after a start until every archive has answered.

**Limit:** If only an unreachable archive has the older bundles, a restarted follower does not wait for them.
