# `tx batch` exited with 0 although an item had failed

**Found by:** A model's comparison of two pages of the manual.

**Symptom:** `tx` promises 0 only for a confirmed success, but a `per_item` batch with a failed cancel gave 0.

**Cause:** The command checked only the batch's own receipt, which never fails in that mode.

**Fix:** It prints the results, and exits non-zero if an item failed or was stopped by a limit.

**Test:** The trade key test in `crates/cli/tests/end_to_end.rs`.

**Cost:** A script that tolerates failed items must now ignore that exit code, and must not repeat the batch.
