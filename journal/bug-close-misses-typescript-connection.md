# Closing a TypeScript client missed a replaced connection

**Found by:** A model tester of the connectors, as an untried lead.

**Symptom:** After `close()`, a read stayed pending until its timeout of up to 16 s, and kept the process alive.

**Cause:** An endpoint forgot a connection that it had replaced while that still awaited answers.

**Fix:** It keeps such connections until they close.

**Test:** "on a replaced connection throws when the client closes" in `typescript/test/unit/reads.test.js`.
