# With a fast clock, a TypeScript stream from a future height threw

**Found by:** A model tester of the clients' record.

**Symptom:** With a clock 8 s ahead, the stream threw `NodeBehind` after 30 s, although the chain advanced.

**Cause:** The [earlier fix](bug-future-height-ends-stream.md) took only a block that is current by the local clock for progress.

**Fix:** A rise of the verified height below the stream's first height also restarts the timeout.

**Test:** "waits for a future height while the chain advances", at 8000 ms, in `typescript/test/unit/reads.test.js`.
