# `/readyz` was 200 before a new validator's uploads had ended

**Found by:** A model tester of the operator's tools.

**Symptom:** At the first 200 of a validator with an empty disk and an empty archive, that archive lacked 512 of 3,328 old heights. No block was lost, because the disk keeps them until every archive has them, but the archive was no second copy yet.

**Cause:** A height stopped being missing once it was on the disk.

**Fix:** The backfill is pending while the archive lacks a backfilled height of a complete bundle. A partial bundle does not count, because only its deletion uploads it.

**Rejected:**

- A limit on `jonquil_archive_pending_blocks`. An archive's outage would make every node unready.
- The same condition without state. The commit that completes the bundle of the snapshot would fail `/readyz` until its upload. So only a start or a newly fetched height begins the wait.
- A wait through failed uploads on every node. One that restores a snapshot or repairs a block during an archive's outage would stay unready, and stop a rolling restart. So a failed upload ends the wait, unless the node has no archived block ([details](bug-upload-wait-outlasts-archive-fault.md)).

**Test:** `backfill_awaits_the_upload_of_each_complete_bundle_with_a_fetched_block`, and the script `ready-before-new-archive-is-filled`.

**Cost:** A new node is ready later, and not while all its uploads fail. An old node that gets its first archive is unready until it has uploaded all blocks up to the last that it once backfilled.

**Limit:** A failed upload [also ended the wait of a new node](bug-failed-upload-ends-first-fill.md). Blocks that a node executes itself are not awaited. It does that on a chain below `snapshot_threshold`, and a model tester saw it at twice that height too.
