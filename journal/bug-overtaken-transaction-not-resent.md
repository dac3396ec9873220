# A transaction that a later one overtakes in a failover is not resent

**Found** in the work on the client's routing ([client-routing.md](client-routing.md)). In `overtaken-transaction-not-resent`, the
first endpoint fails with two payments, and the second refuses the first and accepts the later one. The first is reported as
expired after 25 s. If both are refused once, both are confirmed after 1.2 s.

**Cause.** `settle_stream` in `crates/client/src/routing/streams/replies.rs` abandons an overtaken transaction. The failed node
may hold it, so it cannot be reported as refused.

**Why it stays open.** A resend would admit it after its successor. Only the end of its window proves that it will not execute.
Sending one transaction of a signer at a time after a failover would avoid the case, at a round trip each; that was not tried.
