# False processing times got honest proposers skipped

**Found by:** A model's reading of the project's records.

**Symptom:** If a third of the validators reported a time of zero, up to a fifth of all counted as slow.

**Cause:** The reference was the median of all reports, which `f` liars could move down to the fastest quarter of the honest ones.

**Fix:** The reference is the report of rank `n - f`, which is never below the median of the honest ones.

**Test:** `false_reports_of_a_third_make_no_other_validator_slow` in `crates/engine/src/speeds.rs`, with a wider spread.

**Cost:** If more than `f` validators are slow, fewer or none of them are skipped.
