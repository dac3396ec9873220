# Deleted checkpoints stayed open after their readers had left

**Found by:** A model tester, who tried to break [the leases of checkpoints](bug-evicted-checkpoint.md).

**Symptom:** Four deleted checkpoints occupied the disk 90 s after the last request, and would have until the next restore.

**Cause:** A serving worker closed checkpoints only when it opened another.

**Fix:** The checkpoint worker expires the leases of all serving workers after each checkpoint. One that has had no request for a manifest or a chunk for 60 s closes every deleted checkpoint without a lease.

**Test:** `checkpoint_stays_open_while_its_history_is_read_and_closes_without_a_request` in `crates/workers/tests`.

**Cost:** A lease lasts up to two checkpoint intervals longer than 60 s, and the checkpoint worker may wait for the read of one chunk.
