# A TypeScript session sends copies instead of failing over on suspicion

**Problem.** A session left a rate-limited endpoint if a cancel had waited 200 ms and a standby had answered a probe. Five fixes each added a condition, and each left [a standby that made things worse](bug-brief-rate-limit-expires-typescript-payments.md).
After the last, a third endpoint that answered its probe after the failover was never used, and the payment expired (9 of 9 with mock nodes). The resend timeout had the same flaw: a faulty standby's refusal revoked the acceptance of a payment, which the next cancel then passed.

**Cause.** The session gave up its endpoint before it knew that the next one was better. No probe can show that.

**Design** (`submission/copies.ts`). The session stays, and keeps resending. Standbys get copies, at once if a cancel waits behind a rate-limited transaction, and otherwise after the resend timeout, then [only of the oldest](typescript-bounded-recovery.md#what-failed).

- A failed copy only removes its standby for 1 s. It ends no transaction, revokes no acceptance, and counts as no attempt.
- The session moves when a transaction is confirmed that a standby has accepted, or has proven first, and that the active endpoint has not accepted, or not confirmed in time. If no standby takes the copies, the active endpoint gets them again. A second timeout is the endpoint's own failure.
- A cancel waits 1 s instead of 400 ms for a transaction whose copy is unanswered or accepted.

The probes, their ages, the exclusions and the exception from the pause are deleted.

| Alternative | Why not |
|---|---|
| Keep the excluded endpoints on the attempt | A sixth condition. It did not help a third endpoint that takes 450 ms |
| Copies with the 400 ms unchanged | The skip then races the copy at such an endpoint |
| An accepted copy counts as an acceptance | A standby that drops transactions would hold each cancel for 2 s |
| Copies to all standbys at once | A brief limit would multiply the uplink's traffic by the number of endpoints |

**Wrong guess.** The first version kept the copies with the attempt. At a move, a later payment that the new endpoint already held then counted as unaccepted, and the cancel passed it. They are now counted on the transaction.

**A regression,** found by a model tester: behind four endpoints that answer `pending` and drop it, a payment expired without reaching the fifth. Each failover restarted the copies at the front of the list, and three such standbys excluded any other.
Endpoints that have not had the session's transactions now go first, a fourth standby replaces the oldest, and the session moves to the standby that has proven the transaction, before one that has only accepted it. The payment is confirmed after 8.5 s (commit 8ed013ae: 15.7 s).

**Cost.** Only if the limit lasts, and a standby is silent or drops transactions, does the cancel wait for up to 1 s. A copied transaction may have spread, so it ends as `expired` instead of `refused`.

**Tests.** "a rate limit before a cancel" and "the active endpoint" in `submission.test.js`. The scripts of the five earlier fixes pass unchanged.
