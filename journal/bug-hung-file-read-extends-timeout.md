# A hung read of a file held a client for minutes

**Found by:** A model tester of the operator's tools, on the unchanged programs.

**Symptom:** In the first of two directory archives, `open` succeeded and `read` hung. Lookups got no answer within 20 s, although the second archive was intact.

**Cause:** A file was read in one call, whose timeout grew by 1 s for each 16 kB, also the short one before the next archive.

**Fix:** A file is read in chunks of 64 KiB, and each restarts the plain timeout.

**Test:** `size_of_a_file_does_not_extend_the_timeout_of_a_hung_read`.

**Cost:** One hand-over between threads for each chunk.
