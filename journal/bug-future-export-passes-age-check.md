# `recover vote-log` took an export with a time in the future

**Found by:** A model's reading of the [check for outdated exports](bug-stale-export-counts-toward-coverage.md). The test below reproduces it.

**Symptom:** An export from a host whose clock was ahead passed for newer than the blocks that followed it, and had an age of 0.

**Cause:** `exportedAt` had no upper bound.

**Fix:** An export more than 10 s ahead of the system clock is refused. Once the clock has passed its time, nothing shows the error.

**Test:** `export_with_a_future_time_is_refused` in `crates/cli/tests/operations`.

**Cost:** Operators must correct their clocks before a rebuild, as the chain requires anyway.
