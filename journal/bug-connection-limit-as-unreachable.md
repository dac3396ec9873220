# The library reported a node's connection limit as `Unreachable`

**Found by:** A model developer.

**Symptom:** Past `client_connections`, a node answers the WebSocket handshake with HTTP 429 and a `RateLimited` body. The library reported `Unreachable`,
without the limit's name or `retryAfterMs`.

**Cause:** Every failed handshake became `ClientError::Unreachable`, and the transport reports only the status code.

**Fix:** The library keeps the first bytes of the response, and reports its error as `ConnectionRefused`, or in Python as `RateLimitedError`. A plain `Rpc` error
would have counted as an attempt of the read or submission, so a few full nodes could have hidden a free one.

**Test:** `connections_and_subscriptions_are_limited_until_one_ends` and `endpoints_at_their_connection_limit_use_up_no_attempt_of_a_read_or_a_submission` in
`crates/rpc/tests/end_to_end/rate_limits.rs`.

**Cost:** A new variant of `ClientError`, and at most 1 KiB per connection.
