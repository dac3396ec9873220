# The library reports a node's connection limit as `Unreachable`

**Found by** a model developer.

**Symptom.** Past `client_connections`, a node answers the WebSocket handshake with HTTP 429 and a `RateLimited` body. The library reports `Unreachable`, with
the status code only in its message, and without the limit's name or `retryAfterMs`. `connection-limit-as-unreachable` failed in 3 of 3 runs.

**Cause.** `Connector::open_connection` maps every failed handshake to `ClientError::Unreachable`.

**Why it stays open.** No fix has been tried. The router takes `RateLimited` for a lack of capacity and `Unreachable` for a fault, so the other error
would also change the failover.
