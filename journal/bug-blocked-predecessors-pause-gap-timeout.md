# Predecessors that never execute kept a free backlog in every pool

**Found by:** A model tester of the core, on the unchanged programs, while it checked the first fix of the gap timers.

**Symptom:** A client put a blocked transaction into the gap of its session twice a second. Up to 252,000 successors stayed in a pool for no fee, and the
median confirmation of other accounts rose from 39 ms to 136-193 ms.

**Cause:** Any pending entry in the gap paused the timeout of the successor, also one that was blocked or expired. Overlapping ones paused it for good.

**Fix:** An entry gets one deadline, 2 s after it is first blocked or loses the entry before it. A pending predecessor only suspends that deadline. Once it has
passed, the next uncommitted removal or replacement of the previous entry evicts the entry, and passes the deadline on. A commit that releases the entry clears it.

Counting only unblocked entries as predecessors was the first idea. A stream of expired ones, or of replacements at one position, defeats it.

**Test:** `predecessors_that_never_execute_do_not_prolong_a_gap` in `crates/mempool/tests/pool/sessions.rs`.

**Cost:** A transaction that was once blocked, and whose predecessor expires more than 2 s later, leaves the pool at once with its successors, so its client must
resend them with the skip. A receiver still counts gossip as current that its origin has counted as post-dated, so only the deadline bounds that backlog.
