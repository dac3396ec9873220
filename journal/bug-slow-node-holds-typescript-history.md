# A slow node could hold a TypeScript history

**Found by:** A model tester of the connectors, as an untried lead.

**Symptom:** A node that answered each page just within its timeout of 16 s, with a single entry, served the whole history although other endpoints were fast.

**Cause:** Each page went to the preferred endpoint, and only an error moved it.

**Fix:** The history continues at the next endpoint once one has taken over `requestTimeoutMs` for `pageSize` entries. No transfer is interrupted, so a slow link loses nothing.

**Test:** "a history leaves a node that is slow to serve its pages" in `typescript/test/nodes/lying-proxy.test.js`.
