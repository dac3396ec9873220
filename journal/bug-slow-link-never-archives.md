# A full object never passed a slow link to the bucket

**Found by:** A model tester that tried public bug reports on the unchanged programs.

**Symptom:** Below about 4.5 Mbit/s, one data object of 16 MiB was retried without end, and no later bundle was archived. By reading, a large block was never
served either.

**Cause:** Each request had a fixed timeout, and `object_store` added its own.

**Fix:** A download restarts its timeout with each chunk. `object_store` does not report the progress of an upload, so that gets 1 s for each 16 kB, and the TCP
user timeout of `reqwest` ends one whose link is dead.

**Test:** `read_that_makes_progress_outlasts_the_timeout` in `crates/archive/tests/locations.rs`, and `upload_of_a_full_object_outlasts_the_timeout` in
`crates/archive/src/deadline.rs`.

**Cost:** A server that receives a full object and never answers delays the archiver by 18 minutes.
