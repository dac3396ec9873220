# A failed upload made a new validator ready before its archive was filled

**Found by:** A model tester of [the wait for uploads](bug-ready-before-uploads-end.md).

**Symptom:** A validator with an empty disk uploaded one bundle, and a later upload failed. `/readyz` was 200, also after a restart, while its archive lacked 256 or 512 of the first 1,024 heights.

**Cause:** A failed upload ended the wait on every node with an archived block, so that an archive's outage [does not keep an established validator unready](bug-upload-wait-outlasts-archive-fault.md). Nothing told a new node's first fill from the gap of a later restore.

**Fix:** A start with no stored and no archived block atomically writes `archived/fill.pending`, before the engine runs. While that record is set, a failed upload does not end the wait. The archiver clears it once the engine is caught up, has a block, and reports no pending backfill, which is the condition of `/readyz`. So a node that has been ready does not have it, and a node that starts at the genesis clears it after its first blocks. A missing or damaged file, as after an upgrade, gives the earlier behaviour.

**Rejected:** To clear the record when no height is missing. That holds before the restore, and never on a chain that has lost history.

**Test:** `failed_upload_ends_the_wait_only_after_the_first_fill`, `backfill_is_finished_only_on_a_current_node_with_a_block`, and the script `ready-after-restart-with-failing-uploads`.

**Cost:** One more file. A node with a new disk is unready while the upload of a backfilled bundle fails, also if it has imported its old archive.

**Limit:** An unreadable bundle still ends the wait. So does a failed upload after the first success of an old node that gets its first archive. The record is cleared at the archiver's next turn, so a node that stops or falls behind before that turn still counts as new.
