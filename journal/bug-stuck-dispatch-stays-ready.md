# `/readyz` was 200 while the node confirmed nothing

**Found by:** A model tester of floods, with [a flood of subscribers](bug-shared-receipt-stalls-confirmations.md).

**Symptom:** The dispatch thread spent 25 s on one block. Committed payments timed out as `pending`, and both health checks passed.

**Cause:** The watchdog had no heartbeat of that thread.

**Fix:** The thread records when it last started a job or finished a block. After 3 s without either, `/healthz` and `/readyz` answer `blocked`.

**Test:** `the_heartbeat_of_the_dispatch_ages_while_it_cannot_finish_a_block`.

**Cost:** None.
