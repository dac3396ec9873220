# A checkpoint was closed while its history was being read

**Found by:** A model tester, who tried to break [the leases of checkpoints](bug-evicted-checkpoint.md).

**Symptom:** A follower that needed over 60 s for a snapshot's history lost that checkpoint when others joined, and downloaded everything again.

**Cause:** Only a chunk renewed the lease, but a restore fetches the whole history between its first two chunks.

**Fix:** A request for a block up to the leased checkpoint renews the lease too.

**Test:** `checkpoint_stays_open_while_its_history_is_read_and_closes_without_a_request` in `crates/workers/tests`.

**Cost:** None.
