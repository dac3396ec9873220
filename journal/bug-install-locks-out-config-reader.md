# `genesis install` locked a reader out of `config.toml`, and a write-only checkpoint could not be saved

**Found by:** A model's reading of [the overwrite of checkpoints](bug-failed-overwrite-destroys-checkpoint.md). A script then showed both on the unchanged programs.

**Symptom:** An install by another user than root exited with 0, and the node's user could no longer read `config.toml`, which it had owned or had an ACL entry for. `--save-checkpoint` failed with "Permission denied" for a write-only file with a hard link, which e1ff64c6 could save.

**Cause:** Only the save of a checkpoint [tested whether a rename keeps the access](bug-saved-checkpoint-locks-out-its-reader.md). Its overwrite had to read the old content.

**Fix:** `replace_file` has that test and the overwrite, for all its callers. A write-only file is extended with spaces before the new content is written, and a file size limit below the new length fails before any write.

**Rejected:** To overwrite a `config.toml` for its hard link too. That would change a backup of hard links.

**Test:** `replacement_keeps_the_acl`, and the script `rewritten-file-loses-its-access`, which needs root. 4 of its 5 cases failed before.

**Cost:** Such an overwrite of a home's file is not atomic. The command fails if it can neither keep the access nor write the file, unless everyone may read it or [only root would lose its ownership](bug-install-refuses-config-of-root.md). An I/O error during the last write of a write-only file can leave a mixture.
