# A brief rate limit expired TypeScript payments at a slow standby

**Found by** a model tester of the [failover at a rate limit](bug-rate-limit-expires-typescript-payments.md), which caused it.

**Symptom.** The first endpoint admitted 100 transactions a second, and a session submitted 110 payments and a cancel. If the second endpoint was paused, 10 payments expired. At a round trip of 150 to 300 ms, one did. Commit e1ff64c6 confirmed all.

**Cause.** The session failed over at the first `RateLimited`, although the limit ended after about 110 ms. The 400 ms after which a cancel passes unaccepted payments elapsed during the handshake with the standby.

**Fix.** The session fails over only once the removal has waited 200 ms, half of `MAX_REMOVAL_WAIT_MS`. The submitter checks each queue every 50 ms, so that needs no timer of its own.

**Cost.** At a lasting limit, the next endpoint has 150 to 200 ms to accept the payments, instead of 400 ms.

**Tests.** "if it ends after 150 ms" in `submission.test.js`, and `checks/reproductions/brief-rate-limit-expires-payments-at-slow-standby`.

## Silent standby

With that fix alone, a limit that ended after 200 to 400 ms still caused a failover, without evidence that the standby answers.

**Fix.** Once a removal waits behind a rate-limited transaction, the session sends `getBlock` to each candidate. It fails over only to one that has answered within the last second. An open connection would be no evidence, because its node may have stopped since.
The 200 ms wait stays, because a distant standby answers too.

**Result.** Expired payments of that script in four bursts (`BURST_SIZE`), in one run each on a busy machine. The first endpoint alone cannot admit 150 within 400 ms. With the probe, none expired in bursts of 110 or with a healthy standby.

| Standby | Burst | Commit e1ff64c6 | Wait only | Wait and probe |
|---|---|---|---|---|
| Paused | 130 | 0 | 31 | 0 |
| Paused | 150 | 79 | 104 | 75 |
| Round trip of 200 ms | 130 | 0 | 1 | 1 |
| Round trip of 200 ms | 150 | 74 | 1 | 21 |

**Cost.** A session opens a connection to each candidate, and leaves for a distant one later, as in the last row. Under a lasting limit of two transactions a second with that standby, 3 of 40 payments expired instead of 2.
Each session sends its own probe. In one run, 999 sessions sent about 490 per burst, and a follower admits 500 requests a second by default. With a first endpoint of 300 transactions a second, 324 probes were rate-limited. No harm was shown.

**Test.** "at a silent standby if it ends after 300 ms" in `submission.test.js`.

## Open

[Copies](typescript-copies.md) have since replaced this failover, and ended both cases.

A standby that has answered the probe can still be too distant to accept the payments in time, as in the third row, or can stop within that second.
One that answers `pending` and drops the transactions expires nothing, but holds the session until the resend timeout: each cancel took 1.55 s instead of 0.36 s.

**Tried.** Measuring the round trip, and failing over only if two fit in the rest of the 400 ms. The session then stayed at the first endpoint in every burst of 150 (71 to 74 expired), and the lasting limit expired 7 to 9 of 40 payments.

**Expected failures.** "at a slow standby if it ends after 300 ms" and "at a standby that drops transactions" in `submission.test.js`.
