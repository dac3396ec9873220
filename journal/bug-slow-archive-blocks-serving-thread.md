# A peer's backfill from a slow bucket made every serving validator `blocked`

**Found by** a model tester of the [background heartbeats](bug-stuck-background-thread-stays-ready.md).

**Symptom.** With a bucket at 100 kB/s and pages of 4 MiB, `/readyz` of all three serving validators said that `serving-pages` had made no progress for 30 s. The backfill was advancing.

**Cause.** The thread recorded one beat per request, and one read from the archive took 40 s.

**Fix.** The progress that extends the timeout of an archive request also records a beat, on every background thread.

**Tests.** `archive_read_records_beats_of_a_background_thread` and the script `slow-archive-blocks-serving-thread` fail without the fix. `read_reports_progress_for_each_chunk` covers the beats inside one read.

**Cost.** One uncontended lock per received chunk.
