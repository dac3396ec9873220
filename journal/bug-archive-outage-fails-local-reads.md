# Reads of a silent archive made reads of the local disk time out

**Found by:** A model tester that tried public bug reports on the unchanged programs.

**Symptom:** While one client requested archived blocks from a silent bucket, 5 of 20 lookups of local payments timed out.

**Cause:** An archive's read held one of the two permits of all disk reads for 5 s, and a stream also the lock of all streams.

**Fix:** A read that turns to an archive exchanges both for one of 16 other permits. It does not wait for one, so that the number of threads stays bounded.

**Test:** `a_hung_archive_delays_no_read_of_a_local_block` in `crates/rpc/tests/end_to_end/index_coverage.rs`.

**Cost:** Up to 16 more blocks are in memory at once. Beyond 16 hung reads, which needs five clients, local reads wait as before.
