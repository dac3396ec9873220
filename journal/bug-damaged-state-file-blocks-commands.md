# A damaged state file blocked every command of its signer

**Found by:** A model tester of [former IDs](bug-former-ids-second-version.md).

**Symptom:** With an empty or truncated `.orders` or `.renamings` file, each `tx` command failed until the user deleted it, also a cancel.

**Cause:** A parse error ended the command. The files are replaced by a synced copy, so the damage needs a disk that loses synced data, or an interrupted copy of the directory.

**Fix:** The command warns and resets the file. Its content is lost either way, and the effect is that of a command on another machine. The rename is now synced too: a power loss could undo the record of a renaming that was already sent.

**Test:** `damaged_state_files_block_no_cancel`. **Cost:** One more `fsync` for each write.

**Zero-filled numbers:** A `.height` or `.valid_from` file of zero bytes blocked every command too. A power loss during its first write can leave that, before any result is printed, so it now counts as the empty file does.
Other damage stays an error, because `.height` keeps reads from going back. The test is `zero_filled_file_counts_as_empty_and_other_damage_is_an_error`.
