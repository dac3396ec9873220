# The library resends a duplicate nonce that a later payment has passed

**Found** by a model tester of the [predecessors](bug-reorder-at-failover-in-overload.md), of which it is a regression. **It is still open.**

**Symptom.** In a failover, a payment that repeated an unresolved nonce with a longer window executed about 28 heights after its successor.

**Cause, by reading.** `crates/client/src/routing/streams/predecessors.rs` skips a duplicate as a predecessor without marking it as passed.

**Possible fix, not tried.** Mark it, so that it is not resent.

**Test.** `checks/known_issues/passed-duplicate-nonce-is-resent`.

**Cost.** None, since nothing was changed.
