# A brief rate limit expired TypeScript payments at a refusing standby

**Found by** a model tester of the [failover at a rate limit](bug-rate-limit-expires-typescript-payments.md), which caused it.

**Symptom.** The first endpoint admitted 100 transactions a second, and a session submitted 128 payments and a cancel. The standby had lost its upstream, or refused transactions as invalid. All 28 limited payments expired. Commit e1ff64c6 confirmed them.

**Cause.** Such a standby answers the [probe](bug-brief-rate-limit-expires-typescript-payments.md#silent-standby), so the session failed over after 200 ms. After the refusal, every endpoint had been tried, and the session paused for 200 ms. That sum is `MAX_REMOVAL_WAIT_MS`, so the cancel passed the payments.

**Fix.** After a failover at a rate limit, the session omits the next such pause, unless a confirmation comes first.

**Wrong guess.** That alone permits a resend loop without pauses, if the standby accepts and disconnects, because only errors counted for `MIN_ERROR_AGE_MS`. The end of such an attempt now counts too, so each standby causes at most one omitted pause a second.

**Three endpoints.** Another model tester found that the session then tried a silent third endpoint before it returned, and all 28 payments expired. The failover now counts each endpoint that it has excluded as tried.

**Tests.** "returns without a pause", "causes no resend loop" and "without trying a silent one" in `submission.test.js`. The scripts `rate-limit-fails-over-to-partitioned-standby`, also with `STANDBY=refusing`, and `refusing-standby-leads-to-silent-endpoint` need idle cores, as their bursts take about 290 of the 400 ms.
