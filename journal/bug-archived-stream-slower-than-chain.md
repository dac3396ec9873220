# A stream from a distant bucket never reached the tip

**Found by:** A model tester that tried public bug reports on the unchanged programs.

**Symptom:** With a bucket 50 ms away, a book stream delivered 581 heights while the chain added 747, and the verification of an expiry ended with `unknown`.

**Cause:** Each block took one request.

**Fix:** A client's read just above a recent one fetches up to 4 MiB of the data object. Each block is still verified when it is read, and a damaged one is read
again on its own.

**Test:** `sequential_reads_share_requests_and_are_verified` in `crates/archive/tests/archiver.rs`.

**Cost:** About 32 MiB of memory. Descending reads, as of a history or an index rebuild, still take one request for each block.
