# Padded notifications froze a TypeScript stream

**Found by:** A model tester of the connectors.

**Symptom:** A faulty node sent a block every 3 s, and padded every third to 64 MiB. The stream had 13 of 490 blocks after 40 s, beside three current endpoints.

**Cause:** A full queue ends a subscription without an error, and the measure of the node's lag began again with each subscription.

**Fix:** The stream keeps that measure for as long as its endpoint stays the same.

**Test:** "leaves a slow node that overflows each subscription" in `typescript/test/unit/reads.test.js`.
