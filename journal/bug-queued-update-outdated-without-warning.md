# A Python stream returned an outdated update without a warning

**Found by:** A model tester of the libraries. Its script was lost, and the test below reproduced the report.

**Symptom:** A program stopped reading a stream for longer than `max_block_age`. Its next updates were that old, and issued no `OutdatedStateWarning`.

**Cause:** A task receives up to 64 updates ahead of the program. It judged the age of each when it queued it.

**Fix:** The task stores the time at which the update becomes outdated, and the conversion to Python compares that with the clock. Rust has no such queue of verified updates: `get_outdated_header` reads the clock when it is called.

**Test:** `test_update_that_becomes_outdated_in_the_queue_warns` in `python/tests/test_outdated_reads.py`.

**Cost:** One allocation and one clock reading per update. A program that reads too slowly now gets the warning.
