# A TypeScript session skipped payments at a rate-limiting endpoint

**Found by** a model tester of the clients.

**Symptom.** The first endpoint admitted two transactions a second, and the second was healthy. With a payment and a cancel every 250 ms, 25 of 80 payments expired. Python confirmed all.

**Cause.** The send queue treated `RateLimited` as flow control, and retried the same endpoint until `resendTimeoutMs`. A cancel passes an unaccepted payment after 400 ms.

**Fix.** After `RateLimited`, the session fails over once a cancel or revocation has [waited 200 ms](bug-brief-rate-limit-expires-typescript-payments.md) behind an unaccepted order or payment. Without one it pauses, as before.
The next endpoint must not be suspended, have failed or refused a send of the session within 1 s, or have been tried since the last confirmation.
The second condition bounds the load if every endpoint refuses. The third keeps slow refusals from restarting the resend timeout without end.

**Result.** Confirmed payments with two followers, in one run each. The session submits a payment and a cancel every 20 ms, and a limit is 60 transactions a second.
The table is of a failover without that wait. With it, a second endpoint without a limit or with the same limit also gave 1,000.

| Second follower | Before | After |
|---|---|---|
| Has no limit | 98 of 1,000 | 1,000 |
| Has the same limit | 99 | 1,000 |
| Is killed | 98 | 97 |
| Is paused | 101 | 80 |

**Cost.** If the next endpoint becomes silent after its [probe](bug-brief-rate-limit-expires-typescript-payments.md#silent-standby), the cancel waits there for the resend timeout.

**Tests.** "a rate limit before a cancel" in `submission.test.js`, and `checks/reproductions/rate-limited-follower-expires-typescript-payments`.
