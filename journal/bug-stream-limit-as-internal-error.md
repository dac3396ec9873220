# The 1,025th stream on one endpoint failed as `InternalError`

**Found by** a model tester, in the client's code.

**Cause.** The node answers the JSON-RPC error -32006 without `data`, and the library took every such error for `InternalError`.

**Fix.** That code is `RateLimited`, like the limit on a client's subscriptions. The stream tries the other endpoints, and all again until `stream_timeout`.

**Test.** `subscription_limit_is_a_rate_limit`.

**Cost.** None.
