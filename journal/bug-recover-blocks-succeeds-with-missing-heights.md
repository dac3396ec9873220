# `recover blocks` reported success while heights were missing

**Found by:** A model tester of the archive, on the unchanged programs.

**Symptom:** The command exited with 0 although the source lacked the missing heights, so a script could delete the wrong copy.

**Cause:** Only its text had the number.

**Fix:** It prints the same report, and then exits with 1 if that number is not 0.

**Test:** `blocks_are_imported_from_another_data_directory` in `crates/cli/tests/operations/offline_recovery.rs`, which had required the exit code 0.
