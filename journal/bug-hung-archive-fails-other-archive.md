# One hung or silent archive failed the reads of another

**Found by:** A model tester that tried public bug reports on the unchanged programs.

**Symptom:** With a hung mount, every archived block was `InternalError` after about 70 s. With a silent first bucket, 4 of 20 queries timed out. The second
archive was intact.

**Cause:** All archives shared 16 blocking threads, of which each request to the hung mount kept one. A read waited 5 s for the first archive, and a client only
1.5 s.

**Fix:** Each archive has its own threads. A read gives each archive 0.5 s first, returns to the slow ones only without another copy, and tries a recently
failed one last.

**Test:** `slow_location_is_awaited_only_if_no_other_has_the_object` in `crates/archive/tests/archiver.rs`. The separate threads were checked only with a
preloaded library that hangs the system calls.

**Cost:** Two more threads for each further archive.
