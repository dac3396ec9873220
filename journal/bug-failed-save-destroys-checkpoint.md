# A failed `--save-checkpoint` destroyed the previous checkpoint

**Found by:** A model tester, as a lead, and reproduced with a file size limit of 0.

**Symptom:** The command failed, and the checkpoint had 0 bytes instead of 832. The client had lost its trusted validator set.

**Cause:** The file was truncated and then written.

**Fix:** An existing checkpoint is replaced by a rename, and keeps its mode, its owner and a symbolic link to it. A pipe, a mount point or a file in a read-only directory is still written in place.
Changes, approvals and reports are too, because their commands can create them again.

**Test:** `set_changes_under_load_without_a_halt`.
