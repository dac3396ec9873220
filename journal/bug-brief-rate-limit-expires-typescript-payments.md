# A brief rate limit expired TypeScript payments at a slow standby

**Found by** a model tester of the [failover at a rate limit](bug-rate-limit-expires-typescript-payments.md), which caused it.

**Symptom.** The first endpoint admitted 100 transactions a second, and a session submitted 110 payments and a cancel. If the second endpoint was paused, 10 payments expired. At a round trip of 150 to 300 ms, one did. Commit e1ff64c6 confirmed all.

**Cause.** The session failed over at the first `RateLimited`, although the limit ended after about 110 ms. The 400 ms after which a cancel passes unaccepted payments elapsed during the handshake with the standby.

**Fix.** The session fails over only once the removal has waited 200 ms, half of `MAX_REMOVAL_WAIT_MS`. The submitter checks each queue every 50 ms, so that needs no timer of its own.

**Cost.** At a lasting limit, the next endpoint has 150 to 200 ms to accept the payments, instead of 400 ms.

**Tests.** "if it ends after 150 ms" in `submission.test.js`, and `checks/reproductions/brief-rate-limit-expires-payments-at-slow-standby`.

## Open

The fix narrows the regression, and does not remove it. A limit that ends after 200 to 400 ms still causes a failover, without evidence that the standby answers.
The table has the expired payments of that script with four bursts of 130, in one run each. Only the first burst was affected.

| Standby | Commit e1ff64c6 | Now |
|---|---|---|
| Paused | 0 | 30, and the cancel takes 1.5 s instead of 0.4 s |
| Round trip of 200 ms | 0 | 1, and the cancel takes 1.0 s |

**Not tried.** Opening the standby's connection at the first refusal, and failing over only once it has answered.

**Expected failure.** "if it ends after 300 ms" in `submission.test.js`.
