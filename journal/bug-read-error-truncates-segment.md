# One failed read at a start erased the rest of a segment

**Found by:** A model tester, on the unchanged programs.

**Symptom:** After one `EIO` during a start, the active segment ended at that offset, and the only copies of confirmed payments were gone.

**Cause:** `EIO` counted as damage, and a start replaced each file by its frames up to the first damaged one. `validators.dat`, `evidence.dat` and
`chain.id` took the same path.

**Fix:** A failed open or read is tried three times, and is then an error of its own. A start fails on it if it must copy that file. Any other block or
checkpoint is skipped and kept. A damaged small file is copied aside before anything replaces it.

**Test:** `read_errors_at_a_start_lose_no_commit` in `crates/workers/tests`; `small_file_is_never_replaced_without_a_copy` and
`unreadable_undecided_body_postpones_the_rotation` in `crates/storage/tests`.

**Cost:** A permanently unreadable sector in a small file or in a segment without an index needs an operator.
