# One node could hide a transaction from a TypeScript lookup

**Found by:** A model tester of the connectors, as an untried lead.

**Symptom:** `getConfirmation` and `getTransaction` returned `undefined` for an executed transaction if the first endpoint denied it, although an honest one followed.

**Cause:** A denial counted as a result, and only errors moved a read.

**Fix:** After a denial, all other endpoints are asked at once, and the first proven confirmation counts. One that times out gets the bulk timeout if it answers a call for its latest header.

**Cost:** The lookup of an absent transaction makes one call per endpoint, and waits for the timeouts of a silent one.

**Tests:** "a lookup" in `typescript/test/unit/unproven-claims.test.js`.
