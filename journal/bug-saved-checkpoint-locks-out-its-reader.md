# `--save-checkpoint` locked a reader out of the file

**Found by:** A model tester of the operator's tools. [The atomic save](bug-failed-save-destroys-checkpoint.md) caused it.

**Symptom:** A save by another user than root exited with 0, and a follower could no longer read its `trusted_checkpoint`. In a rootless container the save failed with "Invalid argument".

**Cause:** A rename installs a new file. That has no ACL of the old one, and its owner and group only if the user may set them.

**Wrong guess:** That keeping the group suffices. A reader may have its access as the owner or by an ACL entry, and the saving user may be outside the group.

**Fix:** The save renames only if a new file can get the owner and the group, neither file has an ACL, and the old one has no second hard link. Otherwise it overwrites the file, and truncates it only after the write.

**Cost:** Such a save is not atomic. A [failed write](bug-failed-overwrite-destroys-checkpoint.md) keeps the old content, but a concurrent reader or a power loss may see a mixture.

**Test:** `set_changes_under_load_without_a_halt`, and the script `saved-checkpoint-locks-out-its-reader`, which needs root.
