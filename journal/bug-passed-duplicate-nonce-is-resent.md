# The library resent a duplicate nonce that a later payment had passed

**Found by** a model tester of the [predecessors](bug-reorder-at-failover-in-overload.md), which caused it.

**Symptom.** In a failover, a payment that repeated an unresolved nonce with a longer window executed about 28 heights after its successor.

**Cause.** Successors skipped a duplicate, but it was still resent, and became valid when the window of the first ended.

**Fix.** Whatever a send skips is [passed](signer-order.md). A duplicate names the holder of its nonce, so no node admits it. It joins the order if the holder fails before a successor is sent.

**Test.** `passed_duplicate_is_sent_only_so_that_no_node_can_admit_it`, and `checks/reproductions/passed-duplicate-nonce-is-resent`.

**Cost.** A passed duplicate is refused or expires, even if the holder of its nonce is refused too. A removal is never treated as a duplicate, so one with a repeated nonce delays its successors by a resend.
