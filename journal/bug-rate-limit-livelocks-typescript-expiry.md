# A rate limit kept a TypeScript client from verifying expiries

**Found by:** A model tester of the connectors, as a lead: behind a limit of 40 requests a second, 62 submissions had no outcome for 170 s.

**Symptom:** A mock node had that limit, and other calls used 15 or 30 of the 40. Of 60 transactions whose window had 200 blocks, all 55 absent ones became `unknown`, after 52 and 31 s.

**Cause:** A scan requested 16 ID lists at once, and discarded all if one was refused. Each failed scan then made 16 lookups, which took the tokens of the next one. `expiryTimeoutMs` applied only between scans.
The tester's guess, slow lookups, was [another bug](bug-slow-node-holds-call-loops.md).

**Fix:** A scan keeps the lists that have arrived, and repeats the other calls for as long as some succeed. A transaction gets three lookups per `expiryTimeoutMs` after failed scans.
A timer applies that timeout when no search progresses; a pause of the process restarts it.

**Rejected:** Retrying for as long as the error is `RateLimited`. A faulty node could then hold the scanner at a pruned window.

**Result:** All 60 outcomes were verified, in 11 and 23 s, in one run each. The tester's run behind HAProxy was not repeated.

**Tests:** The last two tests of `typescript/test/unit/slow-endpoints.test.js`.
