# A read of all open orders delays commits

**Found** by a model's review of the project's records. In `open-orders-delay-blocks`, one validator commits every 10 ms. During a
`getOpenOrders` with `all` for 250,000 orders, the median of the longest gap was 55 to 78 ms in three runs on a loaded machine,
and 14 to 16 ms during reads of pages.

**Cause.** `prove_query` in `crates/rpc/src/state.rs` builds the proof and the answer under the read lock of the committed state,
which a commit must write. The time budget bounds the sum of such reads, and not one of them.

**Why it stays open.** The list must be of one height, so the lock cannot be released between its parts. A fix needs a snapshot of
the state that outlives a commit; it was not tried.
