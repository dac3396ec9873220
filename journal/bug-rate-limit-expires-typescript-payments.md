# A TypeScript session skips payments at a rate-limiting endpoint (open)

**Found by** a model tester of the clients.

**Symptom.** The first endpoint admitted two transactions a second, and the second was healthy. With a payment and a cancel every 250 ms, 25 of 80 payments expired. Python confirmed all.

**Cause.** The send queue treats `RateLimited` and `PredecessorMissing` as flow control, and retries the same endpoint until `resendTimeoutMs`. A cancel passes an unaccepted payment after 400 ms.

**Not tried.** A failover at the first refusal, as in Rust. It needs Rust's detection of an overload too, because it multiplies the load if every endpoint refuses.

**Test.** `checks/known_issues/rate-limited-follower-expires-typescript-payments`.
