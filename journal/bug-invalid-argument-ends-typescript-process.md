# A wrong argument ended a TypeScript process

**Found by:** A model tester of the connectors.

**Symptom:** `submitTransaction` of a `structuredClone`, or `resolveTransaction` of a stored text, never settled, and the process ended despite the caller's `try`.

**Cause:** The first use of the argument was in a background task.

**Fix:** Both methods throw a `TypeError` unless the argument is a `Transaction`.

**Test:** "throws for a copy of a transaction" in `typescript/test/unit/submission.test.js`.

**Cost:** A `Transaction` of a second installed copy of the package is refused too.
