# A stream from a future height failed on a healthy chain

**Found by:** A model's reading of the TypeScript client; a model tester then showed it.

**Symptom:** A stream whose `fromHeight` was more than `streamTimeoutMs` ahead threw `NodeBehind`.

**Cause:** Nodes accept only the next height, and the stream counted their refusals as an outage.

**Fix:** Once every endpoint has failed, the stream reads the latest block. While that is current and below the parent of its height, it waits, and no timeout runs.

**Test:** "waits for a future height while the chain advances, and throws in a stall" in `typescript/test/unit/reads.test.js`.

**Cost:** Five reads a second while it waits.
