# A restored TypeScript transaction was `refused`

**Found by:** A model tester of the clients.

**Symptom:** A program submitted `Transaction.fromBase64` of a stored transaction while its first submission to the same client was open, and nodes refused it. The copy got `refused` instead of a verified outcome.

**Cause:** The copy joined the open submission, which kept its own flag that no other channel had the bytes.

**Fix:** A copy sets that flag, so both wait for the verified outcome. Rust already gives such a copy `Unknown`.

**Test:** "is not reported for a restored copy that joins the first submission" in `typescript/test/unit/submission.test.js`.

**Cost:** The first submission then waits for the end of its window too.
