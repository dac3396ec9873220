# The lookups of one read barrier overflowed the queue of disk reads

**Found by:** A model tester of the read barrier.

**Symptom:** At 6,000 evenly paced lookups a second for an unknown ID, 4 to 13% got `RateLimited`.

**Cause:** All calls of one [barrier](bug-denial-before-partition-is-noticed.md) resume together, and each queued a second search of the whole index.

**Fix:** The second search covers only the new blocks, in memory. If the index has just written them to the disk, at most 32 such searches run, and the
others wait.

**Test:** `the_lookups_that_one_read_barrier_resumes_overflow_no_queue` in `crates/rpc/tests/end_to_end/negative_answers.rs`.

**Cost:** None.
