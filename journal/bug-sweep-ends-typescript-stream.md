# A large block ended a TypeScript stream on a slow link

**Found by:** A model tester of the connectors, with honest nodes.

**Symptom:** At 10 Mbit/s, the notification of a sweep of 50,000 orders needs 6 s. It timed out on every endpoint, and the stream threw.

**Cause:** The timeout of 4 s counted whole messages, and never grew.

**Fix:** It doubles after each timeout without an update, within what remains of `streamTimeoutMs`.

**Test:** "gets a notification that takes longer than the first timeout from every node" in `typescript/test/unit/reads.test.js`.

**Cost:** A second silent endpoint in a row is left after 8 s, and a third after 16 s.

**Remains:** A client has one connection per endpoint. Another call that times out behind the notification closes it, and the transfer starts again.
