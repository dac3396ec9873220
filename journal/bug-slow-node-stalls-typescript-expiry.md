# A slow node held a TypeScript expiry for minutes

**Found by:** A model tester of the connectors.

**Symptom:** A faulty first node answered each ID list after 15 s, just within the timeout. An expiry that takes 0.24 s had no outcome after 45 s.

**Cause:** Only a failed call changed the endpoint.

**Fix:** As in Rust, a scan moves to the next endpoint after twice `requestTimeoutMs`, and doubles that once it has used all. The open calls continue, so an honest
node on a slow link loses no transfer.

**Test:** "an expiry asks the next node for the ID lists before those of a slow node time out" in `typescript/test/unit/submission.test.js`.

**Cost:** Up to 16 lists are requested twice at each move.
