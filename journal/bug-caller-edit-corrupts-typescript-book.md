# A caller's edit corrupted later TypeScript books

**Found by:** A model tester of the connectors.

**Symptom:** After a caller had made the quantities of a `subscribeBook` update cumulative, later verified books had 20, 30 and 40 for a level of 10.

**Cause:** Each update had its own arrays, but shared their levels with the stream.

**Fix:** Each update has its own levels. The other results that the client keeps are frozen (headers) or already copied (validators).

**Test:** "a caller's edit of a book does not reach the later ones" in `typescript/test/nodes/exchange.test.js`.

**Cost:** Up to 2,000 small objects per update.
