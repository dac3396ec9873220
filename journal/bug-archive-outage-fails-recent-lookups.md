# An archive outage failed lookups that need only local blocks

**Found by:** A model tester of the archive, on the unchanged programs.

**Symptom:** After a restart during an outage, `getTransaction` with a current `validFrom` got `InternalError` on a node whose history starts above height 1.

**Cause:** Each lookup compared `validFrom` with the time of the first block of the whole history, which is archived.

**Fix:** It compares with the earliest local block first, and reads the archive only for an older window of a transaction that it has not found.

**Test:** `an_unreachable_archive_fails_no_lookup_of_a_recent_window` in `crates/rpc/tests/end_to_end/index_coverage.rs`.
