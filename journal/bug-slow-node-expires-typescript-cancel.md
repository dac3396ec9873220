# A slow node held a TypeScript session until its cancel expired

**Found by:** A model tester of the connectors.

**Symptom:** A faulty first node accepted 60 orders and a cancel-all, and forwarded one every 600 ms. The three honest endpoints got nothing, and the cancel-all expired.

**Cause:** Each confirmation restarted the timeout of the oldest transaction. The same timeout never passed if every window was shorter, because the oldest transaction kept changing.

**Fix:** The timeout runs from that transaction's own send, or from that of one that has expired at this node since the last confirmation.
Only a transaction that was submitted after the last timeout resets its doubling, so an honest node with a backlog is not left every second.

**Tests:** "the next endpoint is used" in `typescript/test/unit/abandonment.test.js`.

**Cost:** A backlog that an honest node needs over 1 s for is sent to another endpoint too, after 1, 2 and 4 s and then every 8 s.
