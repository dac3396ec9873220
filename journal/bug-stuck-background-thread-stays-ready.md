# `/readyz` was 200 while a thread that no vote needs was stuck

**Found by:** A model's review of the journal. A test that stops the threads with `ptrace` then showed it.

**Symptom:** A node that wrote no checkpoint, repaired no block, or served no peer was ready, so the manual allowed replacing the disk of another. One whose RPC threads were all stuck also passed `/healthz`.

**Cause:** Those threads had no heartbeat.

**Fix:** Each records one. After 30 s `/readyz` fails, and for RPC also `/healthz`. The 3 s of the other threads would be false alarms, because these have a low priority and may wait for an archive.
One task records the beat of all RPC threads, since any of them can take over the connections of another. The archiver has timeouts and alerts of its own.

**Test:** `readiness_fails_while_a_thread_that_no_vote_needs_is_stuck`.

**Cost:** Four wake-ups a second per idle thread. A node is not ready during a job above 30 s, unless [an archive makes progress](bug-slow-archive-blocks-serving-thread.md) in it.
