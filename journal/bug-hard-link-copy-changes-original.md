# Opening a copy of hard links changed the original home

**Found by:** A model's reading of the code; tests confirmed both cases.

**Symptom:** After `recover export-votes` on a `cp -al` copy, the original counted as rolled back. If the copy included a `votes.log.tmp` that a crash had left, its
start also overwrote the original's vote log.

**Cause:** Every command opened the log as a node does, which rewrites it and retires the marker that both directories share. And a temporary file was created by
truncating the existing one, whose inode the original had since published as `votes.log`.

**Fix:** The `recover` commands touch the marker only when they adopt or rebuild. An export makes its votes durable by a copy of the file. Each new file gets a new inode.

A node that starts on such a copy still retires the marker, and must: nothing distinguishes the two directories, so the first that starts continues the log, and the other is then old.

**Test:** `commands_that_only_read_a_backup_of_hard_links_leave_the_original_vote_log_intact` in `crates/cli/tests/operations`;
`start_of_a_backup_of_hard_links_does_not_overwrite_the_original_log` in `crates/storage/tests`.

**Cost:** One `unlink` per new file.
