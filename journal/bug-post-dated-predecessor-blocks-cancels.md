# A predecessor without sends left blocked its signer

**Found by** a model tester of the fix for [signer order](bug-reorder-at-failover-in-overload.md), which caused it.

**Symptom.** Moves of its stream had used up the `max_send_count` of a post-dated transaction. After its endpoints had restarted, all transactions of the signer,
cancels included, got `PredecessorMissing` until it committed.

**Cause.** It was still named as a predecessor, but no longer sent.

**Fix.** When a node lacks a predecessor, each earlier transaction of the stream gets one more send.

**Test.** `predecessor_that_a_node_lacks_is_sent_beyond_max_send_count`.

**Cost.** Such a transaction is sent more than `max_send_count` times: at most twice for each successor.
