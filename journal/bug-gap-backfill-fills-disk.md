# The fetch of an archive's gaps filled the disk after a start

**Found by:** A model tester of the operator's tools, on the unchanged programs.

**Symptom:** A node with `retained_blocks` got an empty archive and restarted. It fetched and uploaded the old blocks, deleted none, and exited with a full disk.

**Cause:** The fetch paused only for blocks that awaited their upload. Retention allowed the first deletion at the first checkpoint after the start, which can be many minutes later.

**Fix:** A fetched block counts against the limit until it is deleted. With an archive, a start applies the retention of its checkpoint, so that the fetch does not wait for the next one.
`recover prune` reserves room for that backlog, at the size of the recent blocks.

**Test:** `gap_of_the_archive_waits_while_the_upload_backlog_is_full` and `deletion_of_archived_blocks_resumes_at_a_start`.

**Cost:** The fetch is no faster than the deletion, which reads every copy again.
