# A returned change proof made a lagging node refuse its stored history

**Found by:** A model tester of the clients, in the fix of `bug-read-precedes-shown-change-proof.md`.

**Symptom:** An archive follower that was far behind a change answered every `getBlock` and `getTransaction` with `NodeBehind` after one `getValidatorChanges`.

**Cause:** The proof raised the height that all reads wait for, also those of a fixed old height.

**Fix:** The height of the proof is separate, and only `check_recency`, which each read of the latest state calls, enforces it.

**Test:** `stored_blocks_stay_readable_below_a_returned_change_proof`.

**Wrong guess:** That a node reaches such a proof within moments. Its upstreams may have deleted the blocks in between.
