# Dropped transactions made a node refuse all users

**Found** by a model tester of the RPC server: 2.3 million post-dated transfers that the mempool had dropped caused `MempoolFull` for everyone.

**Cause.** The tracker keeps an accepted transaction until it expires, and refused new ones at its limit.

**Fix.** The tracker never refuses. It evicts from the client with the most entries. A report of each drop from the mempool lost, because a follower
has no mempool and would keep the bug.

**Test.** `a_full_tracker_evicts_only_from_the_client_with_the_most_transactions` in `crates/rpc/src/submission/tracker.rs`.

**Cost.** An evicted transaction is `unknown` until it commits, and its subscribers are disconnected. An entry has 24 more bytes.
