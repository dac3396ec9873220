# A rate limit refused unsubscribes

**Found** by a model tester of the clients: closed streams still counted against `client_subscriptions`.

**Cause.** An unsubscribe was charged as a request, and no client repeats it.

**Fix.** It is exempt. It costs the node no more than its refusal did.

**Test.** `an_unsubscribe_is_not_rate_limited` in `crates/rpc/tests/end_to_end/rate_limits.rs`.

**Cost.** None.
