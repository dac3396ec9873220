# An archive object counted as a copy after its fsync had failed

**Found by:** A model tester of the archive, on the unchanged programs.

**Symptom:** One fsync of a bundle's directory failed. The node deleted the segment later, and a power loss of the archive then lost the manifest.

**Cause:** The retry read the object from the page cache, and so wrote and synced nothing. A kill after the rename, or an operator's `cp`, had the same effect.

**Fix:** Each upload, deletion and `recover prune` fsyncs the object and its directories, whether or not it existed.

**Test:** `existing_object_is_synced_before_it_counts_as_a_copy` in `crates/archive/tests/archiver.rs`.

**Cost:** Six fsyncs for each object of a directory, at its upload and at its deletion.
