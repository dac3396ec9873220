# Validators of new operators became ready without the archived history

**Found by:** Two model testers of the operator's tools, on the unchanged programs.

**Symptom:** Validators with empty archives replaced those of other operators, and were ready in 4 s. Once the old ones had stopped as the manual allows, no node had the old receipts.
An archive follower also stayed incomplete behind an upstream whose `jonquil_earliest_height` was 1.

**Cause:** Backfill pages came only from the block log. A node so denied every height that it had archived and deleted, and a denial by all ends a backfill.

**Fix:** Such a page is read from the archive, with one request for each data object, and verified against the certified headers. An archive that fails gives no denial.
The feed reads it outside its shared locks, so block sync does not wait for a bucket.

**Missed at first:** An archive follower restores no snapshot, so it still stalled behind such an upstream, as a second model tester showed. The feed now also reads single blocks from the archive, with the read-ahead of streams.

**Rejected:** A metric for the lowest local height, and a step in the manual that copies another operator's objects. Every gate of the manual would still have passed without that step.

**Regression:** Under `backfill_bytes_per_second`, those pages took most of the rate from the tiles, without which a new node cannot import a shared archive. The fetch of gaps now waits for the first pass over the tiles, and for any later one that gains hashes,
as `gap_of_the_archive_waits_while_the_upload_backlog_is_full` checks.

**Test:** `archived_height_is_served_and_never_denied` and `descending_commits_keep_their_limits_and_are_verified`.

**Cost:** A peer can make a node download its bucket, at up to the 48 MB/s that it serves. On a validator, a slow archive delays the pages of other peers.
A new node with an empty archive is ready only once it has fetched the whole history; a copy of the objects is faster.
