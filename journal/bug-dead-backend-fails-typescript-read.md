# One dead backend failed a TypeScript read

**Found by:** A model tester, as a lead from the [Rust fix](bug-read-ends-at-failed-backend.md).

**Symptom:** The only endpoint was HAProxy with two followers. One was paused or killed, and not marked as down. Of six new clients, three failed their read with `UnreachableError`, and no Python client did.
With `option redispatch 1`, a killed backend failed no read.

**Cause:** A read was repeated after a lost response, but not after a failed handshake.

**Fix:** A client with one endpoint repeats a read once after a failed handshake, 200 ms later.

**Cost:** If that endpoint is down, the read fails 200 ms later. If it is silent, the wait doubles: a model tester measured 8.2 s instead of 4.0 s for a state read or stream, and 36 s instead of 18 s for a history, whose first page has the bulk timeout.

**Limits:** The second connection can reach the dead backend too. A client with several endpoints dials each once, because a repetition would double its wait in an outage. A false answer is not repeated at the same endpoint, which counts as faulty.

**Tests:** The two tests of failed handshakes in `lagging-backends.test.js`, and `checks/reproductions/dead-backend-fails-typescript-read`.
