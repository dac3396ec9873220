# A failed overwrite destroyed a saved checkpoint

**Found by:** A model tester of the archive. [The overwrite in place](bug-saved-checkpoint-locks-out-its-reader.md) caused it.

**Symptom:** On a full disk, `--save-checkpoint` left truncated JSON in a file with an ACL, if the new checkpoint needed one more page.

**Cause:** The write changed the first bytes before the disk had allocated the last ones.

**Fix:** The save first writes and syncs the old content again, padded with spaces to the new length. That write changes no value wherever it fails. Only then does it write the new content. After any failure it writes the old content back.

**Rejected:** To allocate only the added bytes, because a file size limit can also stop a write within the old length. To refuse every overwrite, because a save would then always fail for a mount point, in a read-only directory, or for another user's file.

**Cost:** One more write and sync. A [write-only file](bug-install-locks-out-config-reader.md) has less protection. The overwrite is still not atomic: a concurrent reader may see a mixture, and a power loss or a disk that fails both later writes may leave one.

**Test:** `set_changes_under_load_without_a_halt`, and the script `failed-save-destroys-checkpoint-with-acl`, which needs root.
