# `--save-checkpoint X` destroyed an existing `X.tmp`

**Found by:** A model tester of [the atomic save](bug-failed-save-destroys-checkpoint.md), which caused it.

**Cause:** `replace_file` used that fixed name, which had been harmless inside a node's home.

**Fix:** It creates a file with a random name, and removes that after an error.

**Cost:** A process that is killed during the write leaves a hidden file. A hard link to `X` keeps the previous content, as with any atomic replacement.

**Test:** `replacement_changes_no_other_file`.
