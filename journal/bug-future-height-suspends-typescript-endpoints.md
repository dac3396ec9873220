# A future height suspended TypeScript endpoints

**Found by:** A model tester of the connectors, as an untried lead.

**Symptom:** A history with a future `toHeight`, or `getBlock` of such a height, suspended each healthy endpoint and replaced its connection. Later reads went to whichever node had given another error.

**Cause:** Every `NodeBehind` counted as a fault, also for a height that the caller had chosen.

**Fix:** The error records the height that its call required, also that of a subscription. It is a fault only if the client has verified that height.

**Test:** "of a future height suspends no endpoint" in `typescript/test/unit/unproven-claims.test.js`.
